//! A disk in memory that is as unkind as a real one may be.
//!
//! It has a volatile cache, completes operations in whatever order the test chooses, and tears
//! them by the sector when its power is cut. It is sparse, and clones share their blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ballast_map::BLOCK_SIZE;
use bytes::Bytes;

use crate::device::{Device, Io, IoId, IoOp, IoResult, aligned};

const BLOCK: u64 = BLOCK_SIZE as u64;
const SECTOR_SIZE: usize = 512;
static ZEROES: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Edits a root, or the first block of a frame, and makes its CRCs right again, as only a forger or
/// a bug could. Returns false for any other block.
pub fn reseal(block: &mut [u8], mut edit: impl FnMut(&mut Vec<u8>)) -> bool {
    crate::root::reseal(block, &mut edit).or_else(|| crate::frame::reseal(block, edit)).is_some()
}

/// What becomes of a write that the disk reports as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Lost,
    /// It lands at this offset instead.
    Misdirected(u64),
}

#[derive(Clone, Debug, Default)]
pub struct SimDisk {
    size: u64,
    /// What survives a power cut, by block number.
    medium: BTreeMap<u64, Bytes>,
    /// Completed writes that are not durable yet, oldest first for each block.
    cache: BTreeMap<u64, Vec<Cached>>,
    /// With the value of `writes` when each was submitted, which is what a flush covers.
    in_flight: BTreeMap<IoId, (IoOp, u64)>,
    writes: u64,
    mishap: Option<Mishap>,
    /// The blocks that a fault has ever touched.
    harmed: BTreeSet<u64>,
}

#[derive(Clone, Debug)]
struct Cached {
    write: u64,
    bytes: Bytes,
}

impl SimDisk {
    pub fn new(size: u64) -> Self {
        Self { size, ..Self::default() }
    }

    /// Starts an operation, which has no effect until it is completed or the power is cut.
    pub fn submit(&mut self, io: Io) {
        assert!(self.in_flight.insert(io.id, (io.op, self.writes)).is_none(), "id in use");
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = IoId> {
        self.in_flight.keys().copied()
    }

    pub fn complete(&mut self, id: IoId) -> IoResult {
        let (op, writes_before) = self.in_flight.remove(&id).expect("it was submitted");
        match op {
            IoOp::Read { offset, len } => return self.read(offset, len),
            IoOp::Write { offset, parts, durable } => self.put(offset, &parts, durable),
            IoOp::Flush => self.settle(writes_before),
        }
        Ok(Bytes::new())
    }

    /// Ends an operation with an error and no effect.
    pub fn fail(&mut self, id: IoId) -> IoResult {
        self.in_flight.remove(&id).expect("it was submitted");
        Err(io::Error::other("injected error"))
    }

    /// Each sector that is in flight or only in the cache is kept or undone. The seed also chooses
    /// among keeping all, none, whole blocks and single sectors.
    pub fn power_cut(&mut self, seed: u64) {
        self.kill(|_| true);
        let mut dice = Dice(seed);
        let style = dice.roll() % 6;
        for (block, versions) in std::mem::take(&mut self.cache) {
            for Cached { bytes, .. } in versions {
                let kept = match style {
                    0 => 0,
                    1 => u8::MAX,
                    2 | 3 => u8::MAX * (dice.roll() % 2) as u8,
                    4 => (dice.roll() | dice.roll() | dice.roll() | dice.roll()) as u8,
                    _ => dice.roll() as u8,
                };
                self.tear(block, bytes, kept);
            }
        }
    }

    /// The process dies but the power stays on. The writes in flight that `lands` chooses reach
    /// the cache, and no further.
    pub fn kill(&mut self, mut lands: impl FnMut(IoId) -> bool) {
        for (id, (op, _)) in std::mem::take(&mut self.in_flight) {
            if let IoOp::Write { offset, parts, .. } = op
                && lands(id)
            {
                self.put(offset, &parts, false);
            }
        }
    }

    pub fn mishandle_next_write(&mut self, mishap: Mishap) {
        self.mishap = Some(mishap);
    }

    /// Takes back [`SimDisk::mishandle_next_write`], if no write has come since.
    pub fn forget_mishap(&mut self) {
        self.mishap = None;
    }

    /// `bit` counts from the byte at `offset`.
    pub fn flip_bit(&mut self, offset: u64, bit: u64) {
        let offset = offset + bit / 8;
        let block = offset / BLOCK;
        let mut bytes = self.block(block).to_vec();
        bytes[(offset % BLOCK) as usize] ^= 1 << (bit % 8);
        self.cache.remove(&block);
        self.medium.insert(block, bytes.into());
        self.harmed.insert(block);
    }

    /// Whether a fault has ever touched the block at `offset`.
    pub fn was_harmed(&self, offset: u64) -> bool {
        self.harmed.contains(&(offset / BLOCK))
    }

    /// The offsets of the blocks that were ever written, in order.
    pub fn written(&self) -> Vec<u64> {
        let blocks = self.medium.keys().chain(self.cache.keys());
        let mut offsets: Vec<u64> = blocks.map(|block| block * BLOCK).collect();
        offsets.sort_unstable();
        offsets.dedup();
        offsets
    }

    /// The offsets of the blocks that hold exactly these bytes.
    pub fn find(&self, bytes: &[u8]) -> Vec<u64> {
        self.written().into_iter().filter(|offset| self.block(offset / BLOCK) == bytes).collect()
    }

    fn block(&self, block: u64) -> &[u8] {
        let cached = self.cache.get(&block).and_then(|versions| versions.last());
        let bytes = cached.map(|cached| &cached.bytes).or_else(|| self.medium.get(&block));
        bytes.map_or(&ZEROES, |bytes| bytes)
    }

    fn put(&mut self, offset: u64, parts: &[Bytes], durable: bool) {
        let len: usize = parts.iter().map(Bytes::len).sum();
        self.check_range(offset, len);
        let mut first = offset / BLOCK;
        if let Some(mishap) = self.mishap.take() {
            self.harmed.extend((first..).take(len / BLOCK_SIZE));
            let Mishap::Misdirected(elsewhere) = mishap else { return };
            first = elsewhere.min(self.size - len as u64) / BLOCK;
            self.harmed.extend((first..).take(len / BLOCK_SIZE));
        }
        self.writes += 1;
        let blocks = parts.iter().flat_map(|part| part.chunks(BLOCK_SIZE));
        for (bytes, block) in blocks.zip(first..) {
            let bytes = Bytes::copy_from_slice(bytes);
            if durable {
                self.cache.remove(&block);
                self.medium.insert(block, bytes);
            } else {
                self.cache.entry(block).or_default().push(Cached { write: self.writes, bytes });
            }
        }
    }

    /// Makes the first `writes` writes durable.
    fn settle(&mut self, writes: u64) {
        self.cache.retain(|&block, versions| {
            let settled = versions.partition_point(|cached| cached.write <= writes);
            if let Some(last) = versions.drain(..settled).next_back() {
                self.medium.insert(block, last.bytes);
            }
            !versions.is_empty()
        });
    }

    /// Writes the sectors of `bytes` whose bit is set in `kept`.
    fn tear(&mut self, block: u64, bytes: Bytes, kept: u8) {
        if kept == 0 {
            return;
        }
        let mut torn = self.block(block).to_vec();
        let sectors = torn.chunks_mut(SECTOR_SIZE).zip(bytes.chunks(SECTOR_SIZE));
        for (_, (old, new)) in sectors.enumerate().filter(|(at, _)| kept >> at & 1 == 1) {
            old.copy_from_slice(new);
        }
        self.medium.insert(block, torn.into());
    }

    fn check_range(&self, offset: u64, len: usize) {
        assert!(offset.is_multiple_of(BLOCK) && len.is_multiple_of(BLOCK_SIZE), "unaligned");
        assert!(offset + len as u64 <= self.size, "past the end of the disk");
    }
}

impl Device for SimDisk {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.check_range(offset, len);
        let mut buffer = aligned(len);
        for block in (offset / BLOCK..).take(len / BLOCK_SIZE) {
            buffer.extend_from_slice(self.block(block));
        }
        Ok(buffer.freeze())
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.put(offset, &[Bytes::copy_from_slice(data)], false);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.settle(self.writes);
        Ok(())
    }
}

/// SplitMix64: enough randomness to tear sectors, with no dependency.
struct Dice(u64);

impl Dice {
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    }
}
