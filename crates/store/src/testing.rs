//! A disk in memory that is as unkind as a real one may be.
//!
//! It has a volatile cache, and completes operations in whatever order the test chooses. A power
//! cut tears its writes by the sector, and may garble the sectors that were being written. A sector
//! may become unreadable, and stays so until it is written. Reads may go wrong in passing. It is sparse,
//! and clones share blocks.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, mix};
use bytes::Bytes;

use crate::device::{Device, Io, IoClass, IoId, IoOp, IoResult, MIN_SECTOR_SIZE, aligned};
use crate::layout::{Layout, Page, Place, Shape};
use crate::{Config, Store};

const BLOCK: u64 = BLOCK_SIZE as u64;
const SECTOR: u64 = MIN_SECTOR_SIZE as u64;
static ZEROES: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Ends a sector with the CRC-64 of the rest, as some guests' formats do. A CRC can tell no two such
/// sectors apart, nor any blocks that are made of them.
pub fn end_in_own_crc(sector: &mut [u8]) {
    let (rest, end) = sector.split_last_chunk_mut().expect("it is longer than a CRC");
    *end = crate::frame::crc(rest).to_le_bytes();
}

/// One bit for each 512 bytes of a block.
type Sectors = u8;

/// Edits a root, or the first block of a frame, and makes its CRCs right again, as only a forger or
/// a bug could. Returns false for any other block.
pub fn rechecksum(block: &mut [u8], mut edit: impl FnMut(&mut Vec<u8>)) -> bool {
    crate::root::rechecksum(block, &mut edit)
        .or_else(|| crate::frame::rechecksum(block, edit))
        .is_some()
}

/// Where each part of a store begins.
#[derive(Clone, Copy, Debug)]
pub struct Areas {
    /// Before it lie the roots, the journal and the logs.
    pub image: u64,
    /// The checksum pages.
    pub pages: u64,
    /// Their twins, in the same order.
    pub twins: u64,
    /// Tenants' blocks.
    pub data: u64,
}

/// For a disk of this size that has never grown.
pub fn areas(disk_bytes: u64, config: &Config) -> Areas {
    let shape = Shape::filling(disk_bytes, BLOCK_SIZE, config.journal_bytes);
    let layout = Layout::new(shape.expect("the disk is large enough"));
    let [pages, twins] = layout.offsets_of_page(Page::default(), 0);
    Areas { image: layout.image().start, pages, twins, data: layout.offset_of(Place(0)) }
}

/// Where each side of every checksum page is, with its twin, however the store has grown.
pub fn twins(store: &Store) -> Vec<[u64; 2]> {
    let layout = &store.core.layout;
    let pages: BTreeSet<_> = layout.extents().map(|extent| layout.page_of(extent)).collect();
    let sides = |page| [0, 1].map(|side| layout.offsets_of_page(page, side));
    pages.into_iter().flat_map(sides).collect()
}

/// What becomes of a write that the disk reports as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// It lands nowhere.
    Lost,
    /// It lands at this offset instead.
    Misdirected(u64),
}

/// Some reads in a row that go wrong, though all that is stored stays right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    /// So many reads go well first.
    pub after: u64,
    /// It ends after so many more,
    pub reads: u64,
    /// or once its reader has paused for this long.
    pub lasts: Duration,
    /// What becomes of each.
    pub misread: Misread,
}

/// What becomes of a read in an [`Outage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misread {
    /// It gives an error.
    Fails,
    /// This bit is wrong, counted round the sectors that are not all zeroes.
    Flips(u64),
    /// Every bit is.
    Garbles,
    /// It gives zeroes.
    Blank,
}

impl Outage {
    /// One that begins within the reads that open a small store.
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice(seed);
        let misread =
            [Misread::Fails, Misread::Flips(dice.roll()), Misread::Garbles, Misread::Blank];
        let misread = misread[usize::from(dice.byte() % 4)];
        let most = if misread == Misread::Fails { 200 } else { 3 };
        let (after, reads) = (dice.roll() % 12, 1 + dice.roll() % most);
        Self { after, reads, lasts: Duration::from_secs(3), misread }
    }
}

impl Misread {
    fn spoil(self, bytes: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Fails => return Err(io::Error::other("a read has failed in passing")),
            Self::Flips(bit) => {
                let sectors = bytes.chunks_mut(MIN_SECTOR_SIZE);
                let mut used: Vec<_> = sectors.filter(|it| **it != ZEROES[..it.len()]).collect();
                if let Some(sector) = (bit / 8 / SECTOR).checked_rem(used.len() as u64) {
                    used[sector.exact::<usize>()][(bit / 8 % SECTOR) as usize] ^= 1 << (bit % 8);
                }
            }
            Self::Garbles => bytes.iter_mut().for_each(|byte| *byte = !*byte),
            Self::Blank => bytes.fill(0),
        }
        Ok(())
    }
}

/// The disk, with its cache and the operations in flight.
#[derive(Clone, Debug)]
pub struct SimDisk {
    size: u64,
    sector_size: usize,
    /// What survives a power cut, by block number.
    medium: BTreeMap<u64, Bytes>,
    /// Completed writes that are not durable yet, oldest first for each block.
    cache: BTreeMap<u64, Vec<Cached>>,
    /// With the value of `writes` when each was submitted, which is what a flush covers.
    in_flight: BTreeMap<IoId, (IoOp, u64)>,
    writes: u64,
    write_fault: Option<WriteFault>,
    outage: Option<Outage>,
    unreadable: BTreeMap<u64, Sectors>,
    /// The blocks that a fault has ever touched.
    harmed: BTreeSet<u64>,
}

#[derive(Clone, Debug)]
struct Cached {
    write: u64,
    /// A whole block, of which only `sectors` count.
    bytes: Bytes,
    sectors: Sectors,
}

impl SimDisk {
    /// A blank disk with sectors of 4 KiB. It still tears them by 512 bytes.
    pub fn new(size: u64) -> Self {
        Self::with_sectors(size, BLOCK_SIZE)
    }

    /// A blank disk with sectors of this size.
    pub fn with_sectors(size: u64, sector_size: usize) -> Self {
        let (medium, cache, in_flight, unreadable, harmed) = Default::default();
        let (writes, write_fault) = (0, None);
        Self {
            size,
            sector_size,
            medium,
            cache,
            in_flight,
            writes,
            write_fault,
            outage: None,
            unreadable,
            harmed,
        }
    }

    /// Makes the disk larger.
    pub fn grow(&mut self, bytes: u64) {
        self.size += bytes;
    }

    /// Starts an operation, which has no effect until it is completed or the power is cut.
    pub fn submit(&mut self, io: Io) {
        assert!(self.in_flight.insert(io.id, (io.op, self.writes)).is_none(), "id in use");
    }

    /// In the order of their ids.
    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = IoId> {
        self.in_flight.keys().copied()
    }

    /// Carries out an operation that is in flight.
    pub fn complete(&mut self, id: IoId) -> IoResult {
        let (op, writes_before) = self.in_flight.remove(&id).expect("it was submitted");
        match op {
            IoOp::Read { offset, len } => return self.read(offset, len),
            IoOp::Write { offset, parts, durable } => self.put(offset, &parts, durable),
            IoOp::Flush => self.settle(writes_before),
            IoOp::Discard { offset, len } => self.discard(offset / BLOCK..(offset + len) / BLOCK),
        }
        Ok(Bytes::new())
    }

    /// Ends an operation with an error and no effect.
    pub fn fail(&mut self, id: IoId) -> IoResult {
        self.in_flight.remove(&id).expect("it was submitted");
        Err(io::Error::other("injected error"))
    }

    /// Each sector that is in flight or only in the cache is kept, undone or garbled. The seed also
    /// chooses among keeping all, none, whole blocks and single sectors, and how many are garbled.
    pub fn power_cut(&mut self, seed: u64) {
        self.kill(|_| true);
        let mut dice = Dice(seed);
        let style = dice.roll() % 6;
        let garbles_one_in = [u64::MAX, u64::MAX, 8, 1][usize::from(dice.byte() % 4)];
        for (block, versions) in std::mem::take(&mut self.cache) {
            let unsettled = versions.iter().fold(0, |all, cached| all | cached.sectors);
            for Cached { bytes, sectors, .. } in versions {
                let kept = match style {
                    0 => 0,
                    1 => u8::MAX,
                    2 | 3 => u8::MAX * (dice.byte() % 2),
                    4 => dice.byte() | dice.byte() | dice.byte() | dice.byte(),
                    _ => dice.byte(),
                };
                self.store(block, &bytes, kept & sectors);
            }
            if dice.roll().is_multiple_of(garbles_one_in) {
                self.garble(block, unsettled, &mut dice);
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

    /// The next write is reported as done, whatever becomes of it.
    pub fn mishandle_next_write(&mut self, write_fault: WriteFault) {
        self.write_fault = Some(write_fault);
    }

    /// Takes back [`SimDisk::mishandle_next_write`], if no write has come since.
    pub fn forget_mishap(&mut self) {
        self.write_fault = None;
    }

    /// Replaces the outage that is to come, or is under way.
    pub fn set_outage(&mut self, outage: Option<Outage>) {
        self.outage = outage;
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

    /// A latent error: every read of the sector at `offset` fails, until it is written.
    pub fn spoil_sector(&mut self, offset: u64) {
        let first = offset - offset % self.sector_size as u64;
        for (block, sectors) in cover(first, self.sector_size) {
            *self.unreadable.entry(block).or_default() |= sectors;
            self.harmed.insert(block);
        }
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

    /// As a read sees it.
    fn block(&self, block: u64) -> Cow<'_, [u8]> {
        let on_medium = self.medium.get(&block).map_or(&ZEROES[..], |bytes| bytes);
        let cached = self.cache.get(&block).into_iter().flatten();
        cached.fold(on_medium.into(), |old, new| match new.sectors {
            Sectors::MAX => new.bytes[..].into(),
            sectors => Vec::from(overlay(&old, &new.bytes, sectors)).into(),
        })
    }

    fn put(&mut self, mut offset: u64, parts: &[impl AsRef<[u8]>], durable: bool) {
        let len = parts.iter().map(|part| part.as_ref().len()).sum();
        self.check_range(offset, len);
        if let Some(write_fault) = self.write_fault.take() {
            self.harmed.extend(cover(offset, len).map(|(block, _)| block));
            let WriteFault::Misdirected(elsewhere) = write_fault else { return };
            offset = elsewhere.min(self.size - len as u64);
            self.harmed.extend(cover(offset, len).map(|(block, _)| block));
        }
        self.writes += 1;
        let mut padded = whole_blocks(offset, len, parts);
        for (block, sectors) in cover(offset, len) {
            let bytes = padded.split_to(BLOCK_SIZE);
            self.unreadable.entry(block).and_modify(|bad| *bad &= !sectors);
            if durable {
                let older = self.cache.get_mut(&block).into_iter().flatten();
                older.for_each(|cached| cached.sectors &= !sectors);
                self.store(block, &bytes, sectors);
            } else {
                let cached = Cached { write: self.writes, bytes, sectors };
                self.cache.entry(block).or_default().push(cached);
            }
        }
    }

    /// Makes the first `writes` writes durable.
    fn settle(&mut self, writes: u64) {
        for (block, mut versions) in std::mem::take(&mut self.cache) {
            for Cached { bytes, sectors, .. } in versions.extract_if(.., |it| it.write <= writes) {
                self.store(block, &bytes, sectors);
            }
            if !versions.is_empty() {
                self.cache.insert(block, versions);
            }
        }
    }

    fn discard(&mut self, blocks: Range<u64>) {
        self.medium.extract_if(blocks.clone(), |_, _| true).for_each(drop);
        self.cache.extract_if(blocks, |_, _| true).for_each(drop);
    }

    fn store(&mut self, block: u64, bytes: &Bytes, sectors: Sectors) {
        if sectors != 0 {
            let old = self.medium.entry(block).or_insert(Bytes::from_static(&ZEROES));
            *old = overlay(old, bytes, sectors);
        }
    }

    /// Leaves sectors that were being written neither old nor new: full of noise, or unreadable.
    fn garble(&mut self, block: u64, unsettled: Sectors, dice: &mut Dice) {
        let sectors = match self.sector_size {
            BLOCK_SIZE => unsettled,
            _ => unsettled & (dice.byte() | dice.byte()),
        };
        let noise = dice.roll().to_le_bytes().repeat(BLOCK_SIZE / size_of::<u64>());
        self.store(block, &noise.into(), sectors);
        if dice.roll().is_multiple_of(2) {
            *self.unreadable.entry(block).or_default() |= sectors;
        }
    }

    fn check_range(&self, offset: u64, len: usize) {
        let is_aligned = |bytes: u64| bytes.is_multiple_of(self.sector_size as u64);
        assert!(is_aligned(offset) && is_aligned(len as u64), "unaligned");
        assert!(offset + len as u64 <= self.size, "past the end of the disk");
    }
}

impl Device for SimDisk {
    fn size(&self) -> u64 {
        self.size
    }

    fn sector_size(&self) -> usize {
        self.sector_size
    }

    fn can_discard(&self) -> bool {
        true
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.check_range(offset, len);
        let mut buffer = aligned(len);
        for (block, sectors) in cover(offset, len) {
            if self.unreadable.get(&block).is_some_and(|bad| bad & sectors != 0) {
                return Err(io::Error::other("a sector is unreadable"));
            }
            let skip = sectors.trailing_zeros() as usize * MIN_SECTOR_SIZE;
            let len = sectors.count_ones() as usize * MIN_SECTOR_SIZE;
            let bytes = self.block(block);
            buffer.extend_from_slice(&bytes[skip..skip + len]);
        }
        match &mut self.outage {
            Some(Outage { after: after @ 1.., .. }) => *after -= 1,
            Some(Outage { reads: reads @ 1.., misread, .. }) => {
                *reads -= 1;
                misread.spoil(&mut buffer)?;
            }
            _ => {}
        }
        Ok(buffer.freeze())
    }

    fn pause(&mut self, time: Duration) -> io::Result<()> {
        if let Some(outage) = self.outage.as_mut().filter(|it| it.after == 0) {
            outage.lasts = outage.lasts.saturating_sub(time);
        }
        self.outage.take_if(|it| it.lasts.is_zero());
        Ok(())
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.put(offset, &[data], false);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.settle(self.writes);
        Ok(())
    }

    fn discard(&mut self, offset: u64, len: u64) -> io::Result<()> {
        let id = IoId(u64::MAX);
        self.submit(Io { id, class: IoClass::Background, op: IoOp::Discard { offset, len } });
        self.complete(id).map(drop)
    }
}

/// The blocks that a range touches, and which of their sectors.
fn cover(offset: u64, len: usize) -> impl Iterator<Item = (u64, Sectors)> {
    let end = offset + len as u64;
    (offset / BLOCK..end.div_ceil(BLOCK)).map(move |block| {
        let before = offset.saturating_sub(block * BLOCK) / SECTOR;
        let after = ((block + 1) * BLOCK).saturating_sub(end) / SECTOR;
        (block, Sectors::MAX << before & Sectors::MAX >> after)
    })
}

/// The block `old`, with these sectors taken from `new`.
fn overlay(old: &[u8], new: &Bytes, sectors: Sectors) -> Bytes {
    if sectors == Sectors::MAX {
        return new.clone();
    }
    let mut block = old.to_vec();
    let pairs = block.chunks_mut(MIN_SECTOR_SIZE).zip(new.chunks(MIN_SECTOR_SIZE)).enumerate();
    for (_, (old, new)) in pairs.filter(|(at, _)| sectors >> at & 1 == 1) {
        old.copy_from_slice(new);
    }
    block.into()
}

/// The `len` bytes of `parts`, which are to be written at `offset`, with zeroes to fill their blocks.
fn whole_blocks(offset: u64, len: usize, parts: &[impl AsRef<[u8]>]) -> Bytes {
    let before = (offset % BLOCK) as usize;
    let padded_len = (before + len).next_multiple_of(BLOCK_SIZE);
    let mut padded = Vec::with_capacity(padded_len);
    padded.resize(before, 0);
    parts.iter().for_each(|part| padded.extend_from_slice(part.as_ref()));
    padded.resize(padded_len, 0);
    padded.into()
}

/// SplitMix64: enough randomness to tear sectors, with no dependency.
struct Dice(u64);

impl Dice {
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    fn byte(&mut self) -> u8 {
        self.roll().to_le_bytes()[0]
    }
}
