//! Where things lie on the disk. Everything is counted in blocks.
//!
//! ```text
//! | roots | journal | overrun | image A | image B | checksum pages | extents ...
//! ```

use std::ops::Range;

use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS};
use ballast_wire::MOST_BLOCKS;
use serde::{Deserialize, Serialize};

pub const BLOCK: u64 = BLOCK_SIZE as u64;
const MIB: u64 = (1 << 20) / BLOCK;

/// The second is a prime, so that damage which repeats at a round stride misses one of them.
pub const ROOTS: [u64; 2] = [0, 251];
pub const HEAD_BLOCKS: u64 = MIB;
/// Twice the largest entry.
pub const LEAST_JOURNAL_BLOCKS: u64 = MIB / 2;
const MOST_JOURNAL_BLOCKS: u64 = 1024 * MIB;
/// Up to 256 TiB of a disk is used.
const SLOT_BITS: u32 = 26;

pub const PAGE_SUMS: u16 = (BLOCK_SIZE / size_of::<u64>()) as u16;
pub const SLOT_PAGES: usize = (CHUNK_BLOCKS / PAGE_SUMS) as usize;
/// The largest entry fills one.
pub const SEGMENT_BLOCKS: u16 = 64;
pub const SLOT_SEGMENTS: usize = (CHUNK_BLOCKS / SEGMENT_BLOCKS) as usize;
/// The most that an image spends on a slot, and on each of its loose checksums.
const IMAGE_SLOT_BYTES: u64 = 144;
const IMAGE_SUM_BYTES: u64 = 10;

/// Room for one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// One block of one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub u64);

/// The checksums of half a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Page(pub u64);

/// A sixteenth of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment(pub u32);

/// Room on the disk for one segment. Each segment starts out in the extent with its own number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent(pub u32);

impl Slot {
    pub fn segments(self) -> [Segment; SLOT_SEGMENTS] {
        std::array::from_fn(|at| self.place(at as u16 * SEGMENT_BLOCKS).segment())
    }

    pub fn place(self, block: u16) -> Place {
        Place(u64::from(self.0) * u64::from(CHUNK_BLOCKS) + u64::from(block))
    }

    pub fn places(self) -> Range<Place> {
        self.place(0)..self.place(CHUNK_BLOCKS)
    }

    pub fn pages(self) -> [Page; SLOT_PAGES] {
        [self.place(0).page(), self.place(PAGE_SUMS).page()]
    }
}

impl Place {
    pub fn segment(self) -> Segment {
        Segment((self.0 / u64::from(SEGMENT_BLOCKS)) as u32)
    }

    /// Counting this block.
    pub fn left_in_segment(self) -> usize {
        usize::from(SEGMENT_BLOCKS - self.within_page() % SEGMENT_BLOCKS)
    }

    pub fn page(self) -> Page {
        Page(self.0 / u64::from(PAGE_SUMS))
    }

    pub fn within_page(self) -> u16 {
        (self.0 % u64::from(PAGE_SUMS)) as u16
    }

    pub fn plus(self, blocks: usize) -> Self {
        Self(self.0 + blocks as u64)
    }
}

impl Page {
    pub fn slot(self) -> Slot {
        Slot((self.0 / SLOT_PAGES as u64) as u32)
    }
}

/// Fixed when the disk is formatted. All else follows from these two numbers, so the arithmetic
/// below is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub journal_blocks: u64,
    pub slots: u32,
}

impl Layout {
    pub fn new(journal_bytes: u64, slots: u32) -> Self {
        let blocks = (journal_bytes / BLOCK).clamp(LEAST_JOURNAL_BLOCKS, MOST_JOURNAL_BLOCKS);
        Self { journal_blocks: blocks, slots }
    }

    /// As many slots as fit, if any does.
    pub fn filling(disk_bytes: u64, journal_bytes: u64) -> Option<Self> {
        let fits = |slots| Self::new(journal_bytes, slots).disk_bytes() <= disk_bytes;
        let bits = (0..SLOT_BITS).rev().map(|bit| 1 << bit);
        let slots = bits.fold(0, |slots, bit| if fits(slots | bit) { slots | bit } else { slots });
        (slots > 0).then(|| Self::new(journal_bytes, slots))
    }

    pub fn is_valid(self) -> bool {
        (LEAST_JOURNAL_BLOCKS..=MOST_JOURNAL_BLOCKS).contains(&self.journal_blocks)
            && self.slots >> SLOT_BITS == 0
    }

    pub fn disk_bytes(self) -> u64 {
        self.offset_of_extent(Extent(self.extents()))
    }

    pub fn segments(self) -> u32 {
        self.slots * SLOT_SEGMENTS as u32
    }

    /// The spare ones are enough for full tails and a few checkpoints' worth of large writes.
    pub fn extents(self) -> u32 {
        let spare = (2 * self.journal_blocks + self.tail_blocks()) / u64::from(SEGMENT_BLOCKS);
        self.segments() + spare as u32
    }

    /// A checkpoint is due after this much of the journal.
    pub fn generation_blocks(self) -> u64 {
        self.journal_blocks / 4
    }

    /// A batch that starts near the end of the journal runs on past it, and so stays one write.
    pub fn most_batch_blocks(self) -> u64 {
        (self.journal_blocks * 5 / 8).min(4 * MIB)
    }

    pub fn tail_blocks(self) -> u64 {
        (self.journal_blocks / 4).clamp(MIB, 32 * MIB)
    }

    /// The budget, and one of the largest entries for each group. A group that writes has a slot.
    pub fn most_tail_blocks(self) -> u64 {
        self.tail_blocks() + u64::from(self.slots.min(256)) * u64::from(MOST_BLOCKS)
    }

    pub fn most_loose_sums(self) -> usize {
        (self.journal_blocks * 32) as usize
    }

    pub fn journal(self) -> Range<u64> {
        HEAD_BLOCKS..HEAD_BLOCKS + self.journal_blocks + self.most_batch_blocks()
    }

    /// Room for the whole index twice, for the longest tails, and a tail budget for request ids.
    pub fn image_blocks(self) -> u64 {
        let index = u64::from(self.slots) * IMAGE_SLOT_BYTES
            + self.most_loose_sums() as u64 * IMAGE_SUM_BYTES;
        2 * index.div_ceil(BLOCK) + self.most_tail_blocks() * 17 / 16 + self.tail_blocks()
    }

    /// Images take turns in two areas.
    pub fn image(self, number: u64) -> Range<u64> {
        let start = self.journal().end + number % 2 * self.image_blocks();
        start..start + self.image_blocks()
    }

    /// Each page has two sides, which take turns likewise.
    pub fn offset_of_page(self, page: Page, side: u64) -> u64 {
        (self.image(1).end + page.0 * 2 + side) * BLOCK
    }

    pub fn offset_of_extent(self, extent: Extent) -> u64 {
        (self.extents_start() + u64::from(extent.0) * u64::from(SEGMENT_BLOCKS)) * BLOCK
    }

    /// `extent` is that of the place's segment.
    pub fn offset_of(self, place: Place, extent: Extent) -> u64 {
        self.offset_of_extent(extent) + place.0 % u64::from(SEGMENT_BLOCKS) * BLOCK
    }

    fn extents_start(self) -> u64 {
        let pages = u64::from(self.slots) * SLOT_PAGES as u64 * 2;
        (self.image(1).end + pages).next_multiple_of(MIB)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    fn layout(size: u64) -> Option<Layout> {
        Layout::filling(size, Config::for_disk(size).journal_bytes)
    }

    #[test]
    fn every_size_fits_its_disk() {
        for (size, slots) in [(32 << 20, 2), (64 << 20, 9), (4 << 30, 930), (10 << 40, 2_610_000)] {
            let layout = layout(size).unwrap();
            assert!(layout.disk_bytes() <= size);
            assert!(layout.slots >= slots, "{size}: {layout:?}");
        }
        assert_eq!(layout(8 << 20), None);
    }
}
