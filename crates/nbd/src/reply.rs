//! Replies, queued as slices for one vectored write.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::LazyLock;

use ballast_cast::Cast;
use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::request::{ALLOCATION_CONTEXT, CHANGES_CONTEXT, MAX_BYTES, Ticket};

const SIMPLE_MAGIC: u32 = 0x6744_6698;
const CHUNK_MAGIC: u32 = 0x668e_33ef;
const HOLE_AND_ZERO: u32 = 0b11;
/// Headers share buffers of this size, so that a reply rarely allocates.
const HEADERS_CAPACITY: usize = 4096;
const MAX_HEADER: usize = 32;

mod chunk {
    pub const NONE: u16 = 0;
    pub const DATA: u16 = 1;
    pub const HOLE: u16 = 2;
    pub const BLOCK_STATUS: u16 = 5;
    pub const ERROR: u16 = 1 << 15 | 1;
}

/// Up to [`MAX_BYTES`] of zeroes. The pages behind them are never written, and so cost nothing.
fn zeroes(len: usize) -> Bytes {
    static ZEROES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; MAX_BYTES as usize]);
    Bytes::from_static(&ZEROES[..len])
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

/// The bytes that wait to go to one client. [`Buf::chunks_vectored`] shows them all.
#[derive(Debug, Default)]
pub struct Replies {
    slices: VecDeque<Bytes>,
    slices_len: usize,
    /// What follows the last slice. Replies without data gather here, and go out as one slice.
    headers: BytesMut,
}

impl Replies {
    /// Answers a request that failed, or that has nothing to return.
    pub fn done(&mut self, ticket: Ticket, result: Result<(), Failure>) {
        match result {
            _ if !ticket.structured => self.simple(ticket, result.err().map_or(0, Failure::errno)),
            Ok(()) => self.chunk(ticket, chunk::NONE, 0, true),
            Err(failure) => {
                let message = failure.to_string();
                self.chunk(ticket, chunk::ERROR, 6 + message.len(), true);
                self.headers.put_u32(failure.errno());
                self.headers.put_u16(message.len().exact::<u16>());
                self.headers.put_slice(message.as_bytes());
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
        self.headers.put_u32(ALLOCATION_CONTEXT);
        for extent in extents {
            self.headers.put_u32(extent.len);
            self.headers.put_u32(if extent.hole { HOLE_AND_ZERO } else { 0 });
        }
    }

    /// The same for the context of changes: each run's length, and whether it may have changed.
    pub(crate) fn changes(&mut self, ticket: Ticket, runs: &[(u32, bool)], is_last: bool) {
        let runs = if ticket.in_one_piece { &runs[..1] } else { runs };
        self.chunk(ticket, chunk::BLOCK_STATUS, 4 + 8 * runs.len(), is_last);
        self.headers.put_u32(CHANGES_CONTEXT);
        for &(len, is_changed) in runs {
            self.headers.put_u32(len);
            self.headers.put_u32(is_changed.into());
        }
    }

    /// The first of the bytes that wait, without a copy: whole slices, up to `max_slices` or until
    /// they reach `max_bytes`. They stay here until [`Buf::advance`] passes them.
    pub fn share(&mut self, max_slices: usize, max_bytes: usize) -> Vec<Bytes> {
        self.end_headers();
        let mut before = 0;
        let fits = |slice: &&Bytes| {
            before += slice.len();
            before - slice.len() < max_bytes
        };
        self.slices.iter().take(max_slices).take_while(fits).cloned().collect()
    }

    fn simple(&mut self, ticket: Ticket, errno: u32) {
        self.make_room();
        self.headers.put_u32(SIMPLE_MAGIC);
        self.headers.put_u32(errno);
        self.headers.put_u64(ticket.cookie);
    }

    fn chunk(&mut self, ticket: Ticket, kind: u16, len: usize, last: bool) {
        self.make_room();
        self.headers.put_u32(CHUNK_MAGIC);
        self.headers.put_u16(last.into());
        self.headers.put_u16(kind);
        self.headers.put_u64(ticket.cookie);
        self.headers.put_u32(len.exact::<u32>());
    }

    fn data_chunk(&mut self, ticket: Ticket, at: u32, len: u32) {
        self.chunk(ticket, chunk::DATA, 8 + len as usize, at + len == ticket.len);
        self.headers.put_u64(ticket.offset + u64::from(at));
    }

    fn hole_chunk(&mut self, ticket: Ticket, at: u32, len: u32) -> u32 {
        self.chunk(ticket, chunk::HOLE, 12, at + len == ticket.len);
        self.headers.put_u64(ticket.offset + u64::from(at));
        self.headers.put_u32(len);
        len
    }

    fn make_room(&mut self) {
        if self.headers.capacity() - self.headers.len() < MAX_HEADER {
            self.headers.reserve(HEADERS_CAPACITY);
        }
    }

    fn push(&mut self, data: Bytes) -> u32 {
        let len = data.len();
        self.end_headers();
        self.slices_len += len;
        self.slices.push_back(data);
        len.exact::<u32>()
    }

    fn end_headers(&mut self) {
        if !self.headers.is_empty() {
            self.slices_len += self.headers.len();
            self.slices.push_back(self.headers.split().freeze());
        }
    }
}

impl Buf for Replies {
    fn remaining(&self) -> usize {
        self.slices_len + self.headers.len()
    }

    fn chunk(&self) -> &[u8] {
        self.slices.front().map_or(&self.headers, |slice| slice)
    }

    fn chunks_vectored<'a>(&'a self, places: &mut [IoSlice<'a>]) -> usize {
        let headers = Some(&self.headers[..]).filter(|headers| !headers.is_empty());
        let slices = self.slices.iter().map(|slice| &slice[..]).chain(headers);
        places.iter_mut().zip(slices).map(|(place, slice)| *place = IoSlice::new(slice)).count()
    }

    fn advance(&mut self, mut sent: usize) {
        while let Some(slice) = self.slices.front_mut() {
            let part = sent.min(slice.len());
            self.slices_len -= part;
            sent -= part;
            if part < slice.len() {
                return slice.advance(part);
            }
            self.slices.pop_front();
        }
        self.headers.advance(sent);
        // A buffer that has grown for a burst of errors or extents is not kept.
        if sent > HEADERS_CAPACITY && self.headers.is_empty() {
            self.headers = BytesMut::new();
        }
    }
}
