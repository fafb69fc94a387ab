//! What the transports that guests speak ask of a gateway, and what it tells them.

use std::ops::Range;

use ballast_wire::control::{AttachError, Listing};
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
    Read {
        offset: u64,
        len: u32,
    },
    /// `data` must not change once it is submitted.
    Write {
        offset: u64,
        data: Bytes,
    },
    /// Serves for trim too: the range reads as zeroes afterwards, and whole blocks become holes.
    Zero {
        offset: u64,
        len: u64,
    },
    /// Writes zeroes that keep their space. It may be of any length, and holds no memory.
    Fill {
        offset: u64,
        len: u64,
    },
    /// Done at once, since every write is durable before it is answered.
    Flush,
    /// Tells holes from data. The answer may cover less than was asked, but at least a byte.
    Status {
        offset: u64,
        len: u64,
    },
}

/// A run of a volume's bytes, in order from the offset that was asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    /// Verified, and still in the buffer that it arrived in.
    Data(Bytes),
    Hole(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub len: u64,
    pub is_hole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    Read(SmallVec<[Segment; 1]>),
    Status(Vec<Extent>),
}

/// A write that fails may have changed part of its range, but nothing of it can land afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("the request reaches past the end of the volume")]
    OutOfRange,
    #[error("the request is empty, or longer than 32 MiB")]
    BadLength,
    #[error("the cluster is full")]
    NoSpace,
    #[error("no good copy of a block is left")]
    Unreadable,
    #[error("the volume is no longer open to this gateway")]
    Denied,
    #[error("a snapshot cannot be written")]
    ReadOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// After an error the client is forgotten.
    Opened {
        client: ClientId,
        result: Result<Opened, AttachError>,
    },
    Completed {
        client: ClientId,
        tag: u64,
        result: Result<Answer, CommandError>,
    },
    Resized {
        client: ClientId,
        size: u64,
    },
    /// The cluster has ended this gateway's incarnation. The client is forgotten, and its connection
    /// must be cut with no answer to what is outstanding, which may or may not have taken effect.
    Dropped {
        client: ClientId,
    },
    Listed {
        ticket: Ticket,
        result: Result<Vec<Listing>, AttachError>,
    },
    Described {
        ticket: Ticket,
        result: Result<Listing, AttachError>,
    },
    /// The byte ranges in which two snapshots may differ, in order.
    Diffed {
        ticket: Ticket,
        result: Result<Vec<Range<u64>>, AttachError>,
    },
}

impl Segment {
    #[expect(clippy::len_without_is_empty, reason = "segments are never empty")]
    pub fn len(&self) -> usize {
        match self {
            Self::Data(bytes) => bytes.len(),
            Self::Hole(len) => *len as usize,
        }
    }
}

impl Event {
    pub fn client(&self) -> Option<ClientId> {
        match *self {
            Self::Opened { client, .. }
            | Self::Completed { client, .. }
            | Self::Resized { client, .. }
            | Self::Dropped { client } => Some(client),
            Self::Listed { .. } | Self::Described { .. } | Self::Diffed { .. } => None,
        }
    }
}
