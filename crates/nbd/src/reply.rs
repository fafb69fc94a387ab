//! Replies, queued as slices for one vectored write.

use std::ops::{Deref, DerefMut};

use ballast_cast::Cast;
use ballast_wire::send_queue::{SendQueue, zeroes};
use bytes::Bytes;

use crate::request::{ALLOCATION_CONTEXT, CHANGES_CONTEXT, Ticket};

const SIMPLE_MAGIC: u32 = 0x6744_6698;
const CHUNK_MAGIC: u32 = 0x668e_33ef;
const HOLE_AND_ZERO: u32 = 0b11;

mod chunk {
    pub const NONE: u16 = 0;
    pub const DATA: u16 = 1;
    pub const HOLE: u16 = 2;
    pub const BLOCK_STATUS: u16 = 5;
    pub const ERROR: u16 = 1 << 15 | 1;
}

/// The bytes with which every reply of a session opens.
pub(crate) fn magic(structured: bool) -> [u8; 4] {
    if structured { CHUNK_MAGIC } else { SIMPLE_MAGIC }.to_be_bytes()
}

/// Why a request failed. A client with structured replies gets the words as well as the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The server has no such command.
    #[error("unknown command")]
    UnknownCommand,
    /// The request has a flag that its command does not take.
    #[error("a flag does not apply to this command")]
    UnknownFlag,
    /// Block status was asked for, but no context for it was chosen.
    #[error("base:allocation was not negotiated for this volume")]
    NoContext,
    /// The command needs a range, and its length is zero.
    #[error("the range is empty")]
    Empty,
    /// The request carries, or asks for, more than the server's limit.
    #[error("a read or write is at most 32 MiB")]
    TooLong,
    /// The range is not within the volume.
    #[error("the range goes past the end of the volume")]
    OutOfRange,
    /// The same for a write, to which the protocol gives another number.
    #[error("the write goes past the end of the volume")]
    WriteOutOfRange,
    /// A fast zeroing was asked for, and cannot be promised.
    #[error("zeroing without leaving a hole is no faster than writing")]
    NotFast,
    /// The write needs space that the cluster does not have.
    #[error("the cluster is full")]
    NoSpace,
    /// Every copy of a block in the range is damaged.
    #[error("no good copy of a block is left")]
    Unreadable,
    /// The volume has been deleted, or is no longer granted to this gateway.
    #[error("the volume may no longer be used through this gateway")]
    Denied,
    /// The request would change a snapshot.
    #[error("a snapshot cannot be written")]
    ReadOnly,
}

impl Failure {
    /// The protocol's numbers, which are Linux's.
    pub fn errno(self) -> u32 {
        match self {
            Self::Denied | Self::ReadOnly => 1,
            Self::Unreadable => 5,
            Self::NoSpace | Self::WriteOutOfRange => 28,
            Self::NotFast => 95,
            _ => 22,
        }
    }
}

/// Part of what a read found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// These bytes.
    Data(Bytes),
    /// So many bytes that read as zeroes.
    Hole(u32),
}

/// A run of bytes in the answer to block status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// How many bytes it has.
    pub len: u32,
    /// Whether it takes no space, and reads as zeroes.
    pub hole: bool,
}

/// The bytes that wait to go to one client.
#[derive(Debug, Default)]
pub struct Replies(SendQueue);

impl Replies {
    /// Answers a request that failed, or that has nothing to return.
    pub fn done(&mut self, ticket: Ticket, result: Result<(), Failure>) {
        match result {
            _ if !ticket.structured => self.simple(ticket, result.err().map_or(0, Failure::errno)),
            Ok(()) => self.chunk(ticket, chunk::NONE, 0, true),
            Err(failure) => {
                let message = failure.to_string();
                self.chunk(ticket, chunk::ERROR, 6 + message.len(), true);
                self.put(&failure.errno().to_be_bytes());
                self.put(&message.len().exact::<u16>().to_be_bytes());
                self.put(message.as_bytes());
            }
        }
    }

    /// Answers a read with non-empty `pieces` that cover its range, in order.
    pub fn read(&mut self, ticket: Ticket, pieces: impl IntoIterator<Item = Piece>) {
        let fragmented = ticket.structured && !ticket.in_one_piece;
        if !ticket.structured {
            self.simple(ticket, 0);
        } else if !fragmented {
            self.data_chunk(ticket, 0, ticket.len);
        }
        let mut at = 0;
        for piece in pieces {
            at += match piece {
                Piece::Hole(len) if fragmented => self.hole_chunk(ticket, at, len),
                Piece::Hole(len) => self.push(zeroes(len as usize)),
                Piece::Data(data) if fragmented => {
                    self.data_chunk(ticket, at, data.len().exact::<u32>());
                    self.push(data)
                }
                Piece::Data(data) => self.push(data),
            };
        }
        assert_eq!(at, ticket.len, "a read's pieces cover its range");
    }

    /// Answers a block status request with at least one extent, from the start of its range.
    pub fn extents(&mut self, ticket: Ticket, extents: &[Extent]) {
        let extents = if ticket.in_one_piece { &extents[..1] } else { extents };
        self.chunk(ticket, chunk::BLOCK_STATUS, 4 + 8 * extents.len(), true);
        self.put(&ALLOCATION_CONTEXT.to_be_bytes());
        for extent in extents {
            self.put(&extent.len.to_be_bytes());
            self.put(&(if extent.hole { HOLE_AND_ZERO } else { 0 }).to_be_bytes());
        }
    }

    /// The same for the context of changes: each run's length, and whether it may have changed.
    pub(crate) fn changes(&mut self, ticket: Ticket, runs: &[(u32, bool)], is_last: bool) {
        let runs = if ticket.in_one_piece { &runs[..1] } else { runs };
        self.chunk(ticket, chunk::BLOCK_STATUS, 4 + 8 * runs.len(), is_last);
        self.put(&CHANGES_CONTEXT.to_be_bytes());
        for &(len, is_changed) in runs {
            self.put(&len.to_be_bytes());
            self.put(&u32::from(is_changed).to_be_bytes());
        }
    }

    fn simple(&mut self, ticket: Ticket, errno: u32) {
        self.put(&SIMPLE_MAGIC.to_be_bytes());
        self.put(&errno.to_be_bytes());
        self.put(&ticket.cookie.to_be_bytes());
    }

    fn chunk(&mut self, ticket: Ticket, kind: u16, len: usize, last: bool) {
        self.put(&CHUNK_MAGIC.to_be_bytes());
        self.put(&u16::from(last).to_be_bytes());
        self.put(&kind.to_be_bytes());
        self.put(&ticket.cookie.to_be_bytes());
        self.put(&len.exact::<u32>().to_be_bytes());
    }

    fn data_chunk(&mut self, ticket: Ticket, at: u32, len: u32) {
        self.chunk(ticket, chunk::DATA, 8 + len as usize, at + len == ticket.len);
        self.put(&(ticket.offset + u64::from(at)).to_be_bytes());
    }

    fn hole_chunk(&mut self, ticket: Ticket, at: u32, len: u32) -> u32 {
        self.chunk(ticket, chunk::HOLE, 12, at + len == ticket.len);
        self.put(&(ticket.offset + u64::from(at)).to_be_bytes());
        self.put(&len.to_be_bytes());
        len
    }

    fn push(&mut self, data: Bytes) -> u32 {
        let len = data.len();
        self.0.push(data);
        len.exact()
    }
}

impl Deref for Replies {
    type Target = SendQueue;

    fn deref(&self) -> &SendQueue {
        &self.0
    }
}

impl DerefMut for Replies {
    fn deref_mut(&mut self) -> &mut SendQueue {
        &mut self.0
    }
}
