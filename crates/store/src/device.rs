//! The disk as the store sees it. Offsets and lengths are whole sectors.

use std::io;
use std::time::Duration;

use ballast_map::BLOCK_SIZE;
use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;

/// No disk has smaller sectors.
pub const MIN_SECTOR_SIZE: usize = 512;

/// Blocking access, for formatting and recovery only.
pub trait Device {
    /// The disk's size in bytes.
    fn size(&self) -> u64;
    /// The least that can be written without putting its neighbours at risk: 512 bytes, or a block.
    fn sector_size(&self) -> usize {
        BLOCK_SIZE
    }
    /// Whether [`IoOp::Discard`] gives anything back.
    fn can_discard(&self) -> bool {
        false
    }
    /// Where the first block from `offset` on begins that is not known to be in a file's hole.
    fn skip_holes(&self, offset: u64) -> u64 {
        offset
    }
    /// The result is aligned in memory.
    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes>;
    /// Lets `time` go by, so that a fault may pass, and has later reads come from the disk and no cache.
    fn pause(&mut self, _time: Duration) -> io::Result<()> {
        Ok(())
    }
    /// Writes `data`, which need not be durable before the next flush.
    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Makes every completed write durable.
    fn flush(&mut self) -> io::Result<()>;
    /// Does what [`IoOp::Discard`] does.
    fn discard(&mut self, _offset: u64, _len: u64) -> io::Result<()> {
        Ok(())
    }
    /// Says that a range will take many durable writes. The device may zero it, if that speeds them.
    fn prepare(&mut self, _offset: u64, _len: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Names an operation until it has completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IoId(pub u64);

/// Operations in flight together may complete, and reach the medium, in any order.
#[derive(Clone, Debug)]
pub struct Io {
    /// What its completion must be reported under.
    pub id: IoId,
    /// What it is for, by which the scheduler ranks it.
    pub class: IoClass,
    /// What the disk is to do.
    pub op: IoOp,
}

/// Who waits for an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IoClass {
    /// An append, which writes wait for.
    Journal,
    /// Part of a client's read.
    Read,
    /// Committed changes on their way from the journal to their places. Nobody waits.
    Apply,
    /// Repair, scrub, and giving space back.
    Background,
}

/// What one write carries. A lone request's batch, of a header and a block, takes no allocation.
pub type Parts = SmallVec<[Bytes; 2]>;

/// One operation on a disk. Offsets and lengths are in bytes.
#[derive(Clone, Debug)]
pub enum IoOp {
    /// Reads a range.
    Read {
        /// Where it begins.
        offset: u64,
        /// How long it is.
        len: usize,
    },
    /// `parts` are whole sectors, and lie end to end on the disk. Those of large writes and of
    /// rebuilds may be unaligned in memory. A durable write makes only itself durable.
    Write {
        /// Where the first part goes.
        offset: u64,
        /// What to write.
        parts: Parts,
        /// Whether it must be on stable storage when it completes.
        durable: bool,
    },
    /// Makes durable every write that completed before it was issued.
    Flush,
    /// Tells the device that a range is no longer in use. It may then read as anything.
    Discard {
        /// Where the range begins.
        offset: u64,
        /// How long it is.
        len: u64,
    },
}

impl IoOp {
    /// How many bytes it moves.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Read { len, .. } => *len,
            Self::Write { parts, .. } => parts.iter().map(Bytes::len).sum(),
            Self::Flush | Self::Discard { .. } => 0,
        }
    }
}

/// The bytes of a read, aligned in memory; empty for a write or a flush.
pub type IoResult = io::Result<Bytes>;

/// An empty buffer that starts on a block boundary. It stays there while it holds at most
/// `capacity` bytes.
pub fn aligned(capacity: usize) -> BytesMut {
    align(BytesMut::with_capacity(capacity + BLOCK_SIZE))
}

/// Moves the start of an empty buffer up to a block boundary.
pub(crate) fn align(mut buffer: BytesMut) -> BytesMut {
    let skip = buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    buffer.resize(skip, 0);
    buffer.advance(skip);
    buffer
}

/// `len` zeroes, starting on a block boundary.
pub fn aligned_zeroes(len: usize) -> BytesMut {
    let mut buffer = aligned(len);
    buffer.resize(len, 0);
    buffer
}

/// Whether direct I/O to a disk with sectors of this size can use the memory as it is.
pub fn is_aligned(bytes: &[u8], sector_size: usize) -> bool {
    (bytes.as_ptr().addr() | bytes.len()).trailing_zeros() >= sector_size.ilog2()
}
