//! Requests, from bytes to checked commands.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};

use crate::{Failure, Replies};

/// The most data in one read or write.
pub const MAX_BYTES: u32 = 32 << 20;
/// The id that the handshake gives to `base:allocation`.
pub(crate) const ALLOCATION_CONTEXT: u32 = 1;
/// And to the changes since an older snapshot.
pub(crate) const CHANGES_CONTEXT: u32 = 2;

/// The most that one answer to a block status request covers. The client asks again for the rest.
const MAX_STATUS_BYTES: u32 = 256 << 20;
/// At worst, an answer spends eight bytes on each block of 4 KiB.
const STATUS_RATIO: u32 = 512;

const MAGIC: u32 = 0x2560_9513;
const HEADER_LEN: usize = 28;

mod kind {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
    pub const BLOCK_STATUS: u16 = 7;
}

mod flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DONT_FRAGMENT: u16 = 1 << 2;
    pub const ONE_EXTENT: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;
}

/// A client's request, which has been checked.
#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    /// Its range, and what its reply needs.
    pub ticket: Ticket,
    /// What to do.
    pub command: Command,
}

/// What the reply to a request needs to know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// Where the range begins, in bytes.
    pub offset: u64,
    /// How many bytes it has.
    pub len: u32,
    pub(crate) cookie: u64,
    pub(crate) structured: bool,
    /// One chunk of data, or one extent.
    pub(crate) in_one_piece: bool,
}

/// What to do with the ticket's range, which is not empty and lies within the volume.
#[derive(Debug, PartialEq, Eq)]
pub enum Command {
    /// Read it.
    Read,
    /// Write these bytes to it.
    Write(Bytes),
    /// Make it read as zeroes, and free its space.
    Zero,
    /// The same, asked for as a trim.
    Trim,
    /// Make it read as zeroes, and keep space for it so that a later write cannot fail.
    Fill,
    /// Say which parts of it are holes.
    BlockStatus,
    /// Answer at once: a flush, an empty range, or a request that is refused.
    Answer(Result<(), Failure>),
    /// Answer the earlier requests, but not this one, and close.
    Disconnect,
}

/// A request began with this in place of the magic number, so the stream has lost its framing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a request has the magic number {0:#x}, so the stream cannot be followed")]
pub struct StreamError(u32);

#[derive(Clone, Copy)]
struct Header {
    flags: u16,
    kind: u16,
    cookie: u64,
    offset: u64,
    len: u32,
}

impl Header {
    fn parse(mut bytes: &[u8]) -> Result<Option<Self>, StreamError> {
        if bytes.len() < HEADER_LEN {
            return Ok(None);
        }
        match bytes.get_u32() {
            MAGIC => Ok(Some(Self {
                flags: bytes.get_u16(),
                kind: bytes.get_u16(),
                cookie: bytes.get_u64(),
                offset: bytes.get_u64(),
                len: bytes.get_u32(),
            })),
            other => Err(StreamError(other)),
        }
    }

    fn has(self, flags: u16) -> bool {
        self.flags & flags != 0
    }

    fn payload_len(self) -> usize {
        if self.kind == kind::WRITE { self.len as usize } else { 0 }
    }
}

/// The request with which a client disconnects.
pub fn goodbye() -> [u8; HEADER_LEN] {
    let mut header = [0; HEADER_LEN];
    header[..4].copy_from_slice(&MAGIC.to_be_bytes());
    header[6..8].copy_from_slice(&kind::DISCONNECT.to_be_bytes());
    header
}

/// A connection's transmission phase.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Session {
    size: u64,
    structured: bool,
    block_status: bool,
    /// Where the export may differ from the older snapshot that the client named, in order.
    changes: Option<Arc<[Range<u64>]>>,
    /// What is left of a refused write's payload, which is dropped as it comes.
    surplus: usize,
}

impl Session {
    /// A session on a volume of `size` bytes, with the extensions that were negotiated.
    pub fn new(size: u64, structured: bool, block_status: bool) -> Self {
        Self { size, structured, block_status, changes: None, surplus: 0 }
    }

    /// Takes out where the export may differ from an older snapshot, if the client has named one.
    pub fn take_changes(&mut self) -> Option<Arc<[Range<u64>]>> {
        self.changes.take()
    }

    /// Puts that in.
    pub fn with_changes(self, changes: Option<Arc<[Range<u64>]>>) -> Self {
        Self { changes, ..self }
    }

    /// Whether the answer to a block status request ends with [`Replies::extents`].
    pub fn wants_allocation(&self) -> bool {
        self.block_status
    }

    /// Begins the answer to a block status request with the changes, if the client chose those.
    pub fn answer_changes(&self, replies: &mut Replies, ticket: Ticket) {
        let Some(changes) = &self.changes else { return };
        let (mut at, end) = (ticket.offset, ticket.offset + u64::from(ticket.len));
        let later = changes[changes.partition_point(|it| it.end <= at)..].iter();
        let mut borders = later.flat_map(|it| [(it.start, false), (it.end, true)]);
        let mut runs = Vec::new();
        while at < end {
            let (border, is_changed) = borders.next().unwrap_or((end, false));
            let len = border.clamp(at, end) - at;
            runs.extend(
                (len > 0).then(|| (len.try_into().expect("it is in the request"), is_changed)),
            );
            at += len;
        }
        replies.changes(ticket, &runs, !self.block_status);
    }

    /// How much of a refused write's payload has yet to be read and dropped.
    pub fn surplus(&self) -> usize {
        self.surplus
    }

    /// The bytes with which every reply opens, whichever request it answers.
    pub fn reply_magic(&self) -> [u8; 4] {
        crate::reply::magic(self.structured)
    }

    /// How many bytes of data the next request will hold, going or coming, once its header is in
    /// `input`. This lets the driver find room before it reads a payload.
    pub fn peek(&mut self, input: &mut BytesMut) -> Result<Option<usize>, StreamError> {
        Ok(self.header(input)?.map(|header| match header.kind {
            kind::READ | kind::WRITE if self.check(header).is_ok() => header.len as usize,
            kind::BLOCK_STATUS => (self.ticket(header).len / STATUS_RATIO) as usize,
            _ => 0,
        }))
    }

    /// Where the request that [`Session::peek`] has seen begins, and whether it is a write.
    pub fn place(input: &[u8]) -> Option<(u64, bool)> {
        Header::parse(input).ok()?.map(|header| (header.offset, header.kind == kind::WRITE))
    }

    /// Takes the next request from `input`, if all of it is there.
    pub fn decode(&mut self, input: &mut BytesMut) -> Result<Option<Request>, StreamError> {
        let Some(header) = self.header(input)? else { return Ok(None) };
        let verdict = self.check(header);
        if verdict.is_ok() && input.len() < HEADER_LEN + header.payload_len() {
            input.reserve(HEADER_LEN + header.payload_len() - input.len());
            return Ok(None);
        }
        input.advance(HEADER_LEN);
        let command = match (header.kind, verdict) {
            (kind::DISCONNECT, _) => Command::Disconnect,
            (_, Err(failure)) => {
                self.surplus = header.payload_len();
                Command::Answer(Err(failure))
            }
            (kind, _) if kind == kind::FLUSH || header.len == 0 => Command::Answer(Ok(())),
            (kind::READ, _) => Command::Read,
            (kind::WRITE, _) => Command::Write(input.split_to(header.payload_len()).freeze()),
            (kind::BLOCK_STATUS, _) => Command::BlockStatus,
            _ if header.has(flag::NO_HOLE) => Command::Fill,
            (kind::TRIM, _) => Command::Trim,
            _ => Command::Zero,
        };
        Ok(Some(Request { ticket: self.ticket(header), command }))
    }

    fn header(&mut self, input: &mut BytesMut) -> Result<Option<Header>, StreamError> {
        if self.surplus > 0 {
            let dropped = self.surplus.min(input.len());
            input.advance(dropped);
            self.surplus -= dropped;
        }
        Header::parse(input)
    }

    fn check(&self, header: Header) -> Result<(), Failure> {
        let (flags, max_bytes) = match header.kind {
            kind::READ if self.structured => (flag::DONT_FRAGMENT, MAX_BYTES),
            kind::READ | kind::WRITE => (0, MAX_BYTES),
            kind::FLUSH | kind::TRIM => (0, u32::MAX),
            kind::WRITE_ZEROES => (flag::NO_HOLE | flag::FAST_ZERO, u32::MAX),
            kind::BLOCK_STATUS if !self.block_status && self.changes.is_none() => {
                return Err(Failure::NoContext);
            }
            kind::BLOCK_STATUS if header.len == 0 => return Err(Failure::Empty),
            kind::BLOCK_STATUS => (flag::ONE_EXTENT, u32::MAX),
            _ => return Err(Failure::UnknownCommand),
        };
        let end = header.offset.checked_add(header.len.into());
        if header.has(!(flags | flag::FUA)) {
            Err(Failure::UnknownFlag)
        } else if header.len > max_bytes {
            Err(Failure::TooLong)
        } else if end.is_none_or(|end| end > self.size) {
            let writes = matches!(header.kind, kind::WRITE | kind::WRITE_ZEROES);
            Err(if writes { Failure::WriteOutOfRange } else { Failure::OutOfRange })
        } else if header.has(flag::NO_HOLE) && header.has(flag::FAST_ZERO) {
            Err(Failure::NotFast)
        } else {
            Ok(())
        }
    }

    fn ticket(&self, header: Header) -> Ticket {
        let most = if header.kind == kind::BLOCK_STATUS { MAX_STATUS_BYTES } else { u32::MAX };
        Ticket {
            offset: header.offset,
            len: header.len.min(most),
            cookie: header.cookie,
            structured: self.structured,
            in_one_piece: header.has(flag::DONT_FRAGMENT | flag::ONE_EXTENT),
        }
    }
}
