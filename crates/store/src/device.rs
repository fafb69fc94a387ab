//! The disk as the store sees it. Offsets, lengths and buffers are all aligned to a block.

use std::io;

use bytes::Bytes;

/// Blocking access, for formatting and recovery only.
pub trait Device {
    fn size(&self) -> u64;
    /// The result is aligned in memory.
    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes>;
    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Makes every completed write durable.
    fn flush(&mut self) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IoId(pub u64);

/// Operations in flight together may complete, and reach the medium, in any order.
#[derive(Clone, Debug)]
pub struct Io {
    pub id: IoId,
    pub op: IoOp,
}

#[derive(Clone, Debug)]
pub enum IoOp {
    Read {
        offset: u64,
        len: usize,
    },
    /// `parts` lie end to end on the disk. A durable write makes only itself durable.
    Write {
        offset: u64,
        parts: Vec<Bytes>,
        durable: bool,
    },
    /// Makes durable every write that completed before it was issued.
    Flush,
}

/// The bytes of a read, aligned in memory; empty for a write or a flush.
pub type IoResult = io::Result<Bytes>;
