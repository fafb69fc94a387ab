//! What the transports that guests speak ask of a gateway, and what it tells them.

use std::ops::Range;

use ballast_map::Epoch;
use ballast_wire::control::{Arrival, AttachError, Listing, Tenure};
use bytes::Bytes;
use smallvec::SmallVec;

/// The longest read or write. Zeroing and block status have no such limit.
pub const MAX_BYTES: u32 = 32 << 20;

/// One connection's use of one volume. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Pairs a question about the catalogue with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Offsets and lengths are in bytes, and need no alignment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Reads a range.
    Read {
        /// Where it begins.
        offset: u64,
        /// How long it is.
        len: u32,
    },
    /// `data` must not change once it is submitted.
    Write {
        /// Where it goes.
        offset: u64,
        /// What to write.
        data: Bytes,
    },
    /// Serves for trim too: the range reads as zeroes afterwards, and whole blocks become holes.
    Zero {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
    /// Writes zeroes that keep their space. It may be of any length, and holds no memory.
    Fill {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
    /// Makes a block read as damaged. Only a flattening may.
    Damage {
        /// Where the block begins.
        offset: u64,
    },
    /// Done at once, since every write is durable before it is answered.
    Flush,
    /// Tells holes from data. The answer may cover less than was asked, but at least a byte.
    Status {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
    /// Waits as a [`Command::Status`] would, but is no sign that its client is copying the disk.
    Survey {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
    /// As [`Command::Survey`], but it also waits until the range's groups take writes. It changes no data.
    SurveyToWrite {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
    /// Asks for the right to write, and waits for it, as a write would. It changes no data.
    Knock {
        /// Whether that write would be of zeroes.
        is_zeroes: bool,
    },
}

impl Command {
    pub(crate) fn is_write(&self) -> bool {
        !matches!(
            self,
            Self::Read { .. }
                | Self::Status { .. }
                | Self::Survey { .. }
                | Self::SurveyToWrite { .. }
                | Self::Flush
                | Self::Knock { .. }
        )
    }

    /// The bytes that it concerns, which may lie beyond the volume.
    pub fn range(&self) -> Range<u64> {
        let (offset, len) = match *self {
            Self::Read { offset, len } => (offset, len.into()),
            Self::Write { offset, ref data } => (offset, data.len() as u64),
            Self::Zero { offset, len }
            | Self::Fill { offset, len }
            | Self::Status { offset, len }
            | Self::Survey { offset, len }
            | Self::SurveyToWrite { offset, len } => (offset, len),
            Self::Damage { offset } => (offset, crate::path::divide::BLOCK),
            Self::Flush | Self::Knock { .. } => (0, 0),
        };
        offset..offset.saturating_add(len)
    }
}

/// A run of a volume's bytes, in order from the offset that was asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    /// Verified, and still in the buffer that it arrived in.
    Data(Bytes),
    /// So many bytes that read as zeroes.
    Hole(u32),
}

/// A run of a volume's bytes that is all hole or all data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Its length in bytes.
    pub len: u64,
    /// Whether it takes no space, and reads as zeroes.
    pub is_hole: bool,
}

/// What a command that succeeded returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has taken effect, and is durable.
    Done,
    /// What a read found.
    Read(SmallVec<[Segment; 1]>),
    /// Which parts of the range are holes, in order from its start.
    Status(Vec<Extent>),
}

/// A write that fails may have changed part of its range, but nothing of it can land afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// The range is not within the volume.
    #[error("the request reaches past the end of the volume")]
    OutOfRange,
    /// The length is not one that a command may have.
    #[error("the request is empty, or longer than 32 MiB")]
    BadLength,
    /// The write needs space that some copy's disk does not have.
    #[error("the cluster is full")]
    NoSpace,
    /// Every copy of a block in the range is damaged.
    #[error("no good copy of a block is left")]
    Unreadable,
    /// The same, and the search for one is over. Only a flattening is told the difference.
    #[error("no good copy of a block is left")]
    Hopeless,
    /// The volume has been deleted, or is no longer granted to this gateway, or another may write it.
    #[error("the volume is no longer open to this gateway")]
    Denied,
    /// The command would change a snapshot.
    #[error("a snapshot cannot be written")]
    ReadOnly,
}

/// What a client that opens a volume is to those that have had it before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opener {
    /// It may be the successor of any of them.
    Newcomer,
    /// It is one more connection of a client that has the volume open, or it succeeds nobody.
    Companion,
    /// It has come through a reload, and must find the volume as it left it.
    Resumed(Tenure),
}

/// What a client learns when it opens a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The volume's size in bytes.
    pub size: u64,
    /// What to resume after a reload.
    pub tenure: Tenure,
}

/// What a gateway has to tell the transport that a guest speaks.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// After an error the client is forgotten.
    Opened {
        /// The client that asked to open a volume.
        client: ClientId,
        /// The volume, or why it cannot be had.
        result: Result<Opened, AttachError>,
    },
    /// A command has ended.
    Completed {
        /// The client that submitted it.
        client: ClientId,
        /// The tag that it was submitted with.
        tag: u64,
        /// What it returns, or why it failed.
        result: Result<Answer, CommandError>,
    },
    /// An open volume has grown.
    Resized {
        /// A client that has it open.
        client: ClientId,
        /// Its new size in bytes.
        size: u64,
    },
    /// The volume now names other NVMe hosts.
    HostsChanged {
        /// Its grant has them.
        client: ClientId,
    },
    /// A migration's target would write for the first time, which takes the volume from its source.
    /// The write waits for [`Gateway::name_writer`](crate::Gateway::name_writer).
    TakingOver {
        /// The client that has sent it.
        client: ClientId,
    },
    /// The cluster has ended this gateway's incarnation, or the client's attachment. The client is
    /// forgotten, and its connection must be cut with no answer to what is outstanding, which may or
    /// may not have taken effect.
    Dropped {
        /// The client that is dropped.
        client: ClientId,
    },
    /// A shared volume has a newcomer on another lane, which waits for
    /// [`Gateway::make_way`](crate::Gateway::make_way).
    Arrived {
        /// The volume's name.
        volume: String,
        /// Who waits.
        arrival: Arrival,
    },
    /// An operator would delete a volume that has clients. Any that have died should be closed.
    Wanted {
        /// The volume's name.
        volume: String,
    },
    /// A client no longer [has a door of its own](crate::Gateway::has_own_door).
    OwnDoorOpened {
        /// Which client.
        client: ClientId,
    },
    /// A newcomer has gone ahead of a write that waited for its door. That now waits until the client has
    /// shown that it outlived the last arrival, and [`Gateway::note_alive`](crate::Gateway::note_alive)
    /// has been called.
    Doubted {
        /// Whose write it is.
        client: ClientId,
    },
    /// Answers [`Gateway::list`](crate::Gateway::list).
    Listed {
        /// What that call returned.
        ticket: Ticket,
        /// The volumes that this gateway may open.
        result: Result<Vec<Listing>, AttachError>,
    },
    /// Answers a question about one volume's size.
    Described {
        /// Names the question.
        ticket: Ticket,
        /// The volume, or why it cannot be had.
        result: Result<Listing, AttachError>,
    },
    /// Answers [`Gateway::ask_last_arrival`](crate::Gateway::ask_last_arrival).
    LastArrival {
        /// What that call returned.
        ticket: Ticket,
        /// No newcomer has been let in under a later map.
        result: Result<Epoch, AttachError>,
    },
    /// The byte ranges in which two snapshots may differ, in order.
    Diffed {
        /// Names the question.
        ticket: Ticket,
        /// The ranges, or why they cannot be had.
        result: Result<Vec<Range<u64>>, AttachError>,
    },
}

impl Segment {
    /// How many of the volume's bytes it stands for.
    #[expect(clippy::len_without_is_empty, reason = "segments are never empty")]
    pub fn len(&self) -> usize {
        match self {
            Self::Data(bytes) => bytes.len(),
            Self::Hole(len) => *len as usize,
        }
    }
}

impl Event {
    /// The client that it is for, if it is for one.
    pub fn client(&self) -> Option<ClientId> {
        match *self {
            Self::Opened { client, .. }
            | Self::Completed { client, .. }
            | Self::Resized { client, .. }
            | Self::HostsChanged { client }
            | Self::TakingOver { client }
            | Self::Doubted { client }
            | Self::OwnDoorOpened { client }
            | Self::Dropped { client } => Some(client),
            Self::Arrived { .. }
            | Self::Wanted { .. }
            | Self::Listed { .. }
            | Self::Described { .. }
            | Self::LastArrival { .. }
            | Self::Diffed { .. } => None,
        }
    }
}
