//! Commands and their completions, whichever queue they are on.

use ballast_gateway::Segment;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::fields::Fields;

pub(crate) const ENTRY_LEN: usize = 64;
const FABRICS: u8 = 0x7f;

/// A command, with all the data that the host sends for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Capsule {
    pub(crate) entry: Entry,
    pub(crate) data: Bytes,
}

/// What the answer to a command needs to know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) id: u16,
    /// How many bytes the host expects back.
    pub(crate) reply_len: u32,
}

/// What a command that has succeeded returns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    /// The first eight bytes of the completion.
    pub(crate) value: u64,
    /// No longer than the host expects. If it is shorter, zeroes follow.
    pub(crate) data: SmallVec<[Segment; 1]>,
}

/// Why a command failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Status {
    /// No command has this opcode here.
    #[error("unknown command")]
    InvalidOpcode,
    /// Also for a page, feature or property that we do not have.
    #[error("a field of the command is not valid")]
    InvalidField,
    /// Only namespace 1 exists.
    #[error("no such namespace")]
    InvalidNamespace,
    /// It comes before the command that must precede it, or comes twice.
    #[error("the command is out of sequence")]
    OutOfSequence,
    /// The data is not as long as the command says, or longer than [`MAX_BYTES`](crate::MAX_BYTES).
    #[error("the length of the command's data is wrong")]
    DataLength,
    /// The data is neither in the capsule nor to be asked for.
    #[error("the command's data is described in an unknown way")]
    DataDescriptor,
    /// The host sends the command again.
    #[error("the data does not match its digest")]
    DataDigest,
    /// The volume is a snapshot.
    #[error("a snapshot cannot be written")]
    WriteProtected,
    /// Nothing of it was done.
    #[error("the range goes past the end of the volume")]
    OutOfRange,
    /// Linux reports it as `ENOSPC`.
    #[error("the cluster is full")]
    CapacityExceeded,
    /// Linux reports it as a medium error.
    #[error("no good copy of a block is left")]
    Unreadable,
    /// The volume's grant has been withdrawn.
    #[error("the volume may no longer be used through this gateway")]
    AccessDenied,
    /// One request for events is enough.
    #[error("too many requests for events")]
    EventLimit,
    /// The host connects again later.
    #[error("the volume cannot be opened just now")]
    Busy,
    /// The queue's number or size is wrong, or it has no controller. The host may start afresh.
    #[error("no such queue or controller")]
    InvalidQueue,
    /// Also for a volume that does not exist, so that a stranger learns nothing.
    #[error("the host may not connect to this subsystem")]
    InvalidHost,
    /// The host has yet to show that it knows its secret.
    #[error("the host has not been authenticated")]
    AuthenticationRequired,
}

/// A submission queue entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry(pub [u8; ENTRY_LEN]);

/// Which way a command's data goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Neither,
    FromHost,
    ToHost,
}

impl Ticket {
    /// Whether the command, if it succeeds, sends data to the host.
    pub fn returns_data(self) -> bool {
        self.reply_len > 0
    }
}

impl Entry {
    pub fn opcode(&self) -> u8 {
        self.0[0]
    }

    pub fn id(&self) -> u16 {
        self.0.u16_at(2)
    }

    /// Which command of the fabric it is, if it is one.
    pub fn fabrics_type(&self) -> Option<u8> {
        (self.opcode() == FABRICS).then_some(self.0[4])
    }

    pub fn namespace(&self) -> u32 {
        self.0.u32_at(4)
    }

    /// The command's own words are numbers 10 to 15.
    pub fn dword(&self, number: usize) -> u32 {
        self.0.u32_at(4 * number)
    }

    pub fn data_len(&self) -> u32 {
        self.0.u32_at(32)
    }

    pub fn direction(&self) -> Direction {
        match self.fabrics_type().unwrap_or(self.opcode()) & 0b11 {
            0b01 => Direction::FromHost,
            0b10 => Direction::ToHost,
            _ => Direction::Neither,
        }
    }

    pub fn ticket(&self) -> Ticket {
        let reply_len = if self.direction() == Direction::ToHost { self.data_len() } else { 0 };
        Ticket { id: self.id(), reply_len }
    }
}

impl Capsule {
    /// For [`Queue::answer`](crate::Queue::answer).
    pub fn ticket(&self) -> Ticket {
        self.entry.ticket()
    }

    /// How many bytes of data it moves, either way.
    pub fn data_len(&self) -> usize {
        self.data.len() + self.ticket().reply_len as usize
    }

    /// As much of `bytes` as the host has asked for.
    pub(crate) fn reply_with(&self, bytes: impl Into<Bytes>) -> Reply {
        let mut bytes: Bytes = bytes.into();
        bytes.truncate(self.ticket().reply_len as usize);
        Reply { value: 0, data: [Segment::Data(bytes)].into() }
    }
}

impl Reply {
    pub(crate) fn value(value: impl Into<u64>) -> Self {
        Self { value: value.into(), ..Self::default() }
    }
}

impl Status {
    /// The status field of a completion, without its phase bit.
    pub(crate) fn code(self) -> u16 {
        const DO_NOT_RETRY: u16 = 0x4000;
        match self {
            Self::InvalidOpcode => DO_NOT_RETRY | 0x001,
            Self::InvalidField => DO_NOT_RETRY | 0x002,
            Self::InvalidNamespace => DO_NOT_RETRY | 0x00b,
            Self::OutOfSequence => DO_NOT_RETRY | 0x00c,
            Self::DataLength => DO_NOT_RETRY | 0x00f,
            Self::DataDescriptor => DO_NOT_RETRY | 0x011,
            Self::WriteProtected => DO_NOT_RETRY | 0x020,
            Self::DataDigest => 0x022,
            Self::OutOfRange => DO_NOT_RETRY | 0x080,
            Self::CapacityExceeded => DO_NOT_RETRY | 0x081,
            Self::EventLimit => DO_NOT_RETRY | 0x105,
            Self::Busy => 0x181,
            Self::InvalidQueue => 0x182,
            Self::InvalidHost => DO_NOT_RETRY | 0x184,
            Self::AuthenticationRequired => DO_NOT_RETRY | 0x191,
            Self::Unreadable => DO_NOT_RETRY | 0x281,
            Self::AccessDenied => DO_NOT_RETRY | 0x286,
        }
    }
}
