//! Where things lie on the disk. Offsets and lengths are in bytes.
//!
//! ```text
//! | roots | journal | logs A | logs B | region | region ...
//! ```
//!
//! A disk is formatted with one region, and gains another each time that it grows:
//!
//! ```text
//! | image | checksum pages, side 0 | side 1 | their twins, side 0 | side 1 | extents ...
//! ```
//!
//! Only the last region's image is in use. It has room to describe the extents of them all.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, SEGMENT_BLOCKS, SEGMENT_SIZE};
use serde::{Deserialize, Serialize};

use crate::device::MIN_SECTOR_SIZE;

pub const BLOCK: u64 = BLOCK_SIZE as u64;
const MIB: u64 = 1 << 20;

/// The second is at a prime block, so that damage which repeats at a round stride misses one.
pub const ROOTS: [u64; 2] = [0, 251 * BLOCK];
pub const HEAD_BYTES: u64 = MIB;
/// Twice the largest entry.
pub const MIN_JOURNAL_BYTES: u64 = MIB / 2;
const MAX_JOURNAL_BYTES: u64 = 1024 * MIB;
/// Up to 256 TiB of a disk is used.
const SEGMENT_BITS: u32 = 30;
const MAX_REGIONS: usize = 16;

/// The checksums of one extent.
pub const SUMS_BYTES: usize = SEGMENT_BLOCKS as usize * size_of::<u64>();
/// A region's extents are numbered from a multiple of this, so that no page spans two regions.
#[expect(clippy::cast_possible_truncation, reason = "a small constant")]
const MAX_PAGE_EXTENTS: u32 = (BLOCK_SIZE / SUMS_BYTES) as u32;

/// The most that the image spends on an extent and its chunk, and on a loose checksum.
const IMAGE_EXTENT_BYTES: u64 = 50;
const IMAGE_SUM_BYTES: u64 = 12;
/// The image may hold three laps of its sweep and the changes among them, and then be replaced.
const IMAGE_LAPS: u64 = 5;
/// A frame that starts near the end of the image runs on past it.
const MAX_IMAGE_FRAME_BYTES: u64 = 64 << 10;

/// Room on the disk for one segment of a chunk.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Extent(pub u32);

/// One block of one extent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub u64);

/// One sector of checksums, named by the first of the extents that it covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Page(pub Extent);

impl Extent {
    /// The place of a chunk's `block`, if this extent holds its segment.
    pub fn place(self, block: u16) -> Place {
        Place(u64::from(self.0) * u64::from(SEGMENT_BLOCKS) + u64::from(block % SEGMENT_BLOCKS))
    }
}

impl Place {
    pub fn extent(self) -> Extent {
        Extent((self.0 / u64::from(SEGMENT_BLOCKS)).exact::<u32>())
    }

    pub fn within_extent(self) -> u8 {
        (self.0 % u64::from(SEGMENT_BLOCKS)).exact::<u8>()
    }

    /// The extent that some places all lie in, and their positions there.
    pub fn within_one_extent(Range { start, end }: Range<Self>) -> (Extent, Range<u8>) {
        let end = end.0 - start.extent().place(0).0;
        let end = u8::try_from(end).ok().filter(|&end| u16::from(end) <= SEGMENT_BLOCKS);
        (start.extent(), start.within_extent()..end.expect("they lie in one extent"))
    }

    pub fn plus(self, blocks: usize) -> Self {
        Self(self.0 + blocks as u64)
    }
}

/// What the root says of the layout. All else follows, so the arithmetic here is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub sector_size: usize,
    pub journal_bytes: u64,
    /// How many segments each region adds to the capacity, and then zeroes.
    segments: [u32; MAX_REGIONS],
}

impl Shape {
    pub fn new(sector_size: usize, journal_bytes: u64, capacity: u32) -> Self {
        let journal_bytes = journal_bytes.clamp(MIN_JOURNAL_BYTES, MAX_JOURNAL_BYTES);
        let mut segments = [0; MAX_REGIONS];
        segments[0] = capacity;
        Self { sector_size, journal_bytes: journal_bytes / BLOCK * BLOCK, segments }
    }

    /// With as many segments as fit, if any does.
    pub fn filling(disk_bytes: u64, sector_size: usize, journal_bytes: u64) -> Option<Self> {
        Self::largest(disk_bytes, 1, |capacity| Self::new(sector_size, journal_bytes, capacity))
    }

    /// With another region, if the disk has grown by enough to be worth one of the few there are.
    pub fn grown(self, disk_bytes: u64) -> Option<Self> {
        let region = self.segments.iter().position(|&segments| segments == 0)?;
        Self::largest(disk_bytes, self.capacity().div_ceil(64), |added| {
            let mut grown = self;
            grown.segments[region] = added;
            grown
        })
    }

    pub fn can_grow(&self) -> bool {
        self.segments.contains(&0)
    }

    pub fn is_valid(&self) -> bool {
        [MIN_SECTOR_SIZE, BLOCK_SIZE].contains(&self.sector_size)
            && (MIN_JOURNAL_BYTES..=MAX_JOURNAL_BYTES).contains(&self.journal_bytes)
            && self.journal_bytes.is_multiple_of(BLOCK)
            && self.segments[0] > 0
            && self.segments.iter().map(|&it| u64::from(it)).sum::<u64>() >> SEGMENT_BITS == 0
            && self.segments.is_sorted_by_key(|&segments| segments == 0)
    }

    /// In segments.
    pub fn capacity(&self) -> u32 {
        self.segments.iter().sum()
    }

    /// How many more extents there are than segments: enough for full tails and a few checkpoints'
    /// worth of large overwrites.
    pub fn spare_extents(&self) -> u32 {
        ((2 * self.journal_bytes + self.tail_bytes()) / SEGMENT_SIZE).clamped::<u32>()
    }

    /// A checkpoint is due after this much of the journal.
    pub fn generation_bytes(&self) -> u64 {
        self.journal_bytes / 4
    }

    /// A batch that starts near the end of the journal runs on past it, and so stays one write.
    pub fn max_batch_bytes(&self) -> u64 {
        (self.journal_bytes * 5 / 8).min(4 * MIB) / BLOCK * BLOCK
    }

    pub fn tail_bytes(&self) -> u64 {
        (self.journal_bytes / 4).clamp(MIB, 32 * MIB)
    }

    /// The budget, and one of the largest entries for each group that the disk is likely to hold.
    pub fn max_tail_bytes(&self) -> u64 {
        let groups = (self.segments[0] / 16).clamp(16, 256);
        self.tail_bytes() + u64::from(groups) * SEGMENT_SIZE
    }

    /// The room for request ids, and for the little else that logs hold. The largest disks are those of
    /// the largest clusters, which have the most gateways.
    pub fn request_bytes(&self) -> u64 {
        self.tail_bytes().max(self.journal_bytes.saturating_sub(128 * MIB))
    }

    /// The part of that little which is for the numbers of deleted volumes and snapshots.
    pub fn deletion_bytes(&self) -> usize {
        (self.request_bytes() / 16).max(120 << 10).clamped()
    }

    pub fn max_loose_sums(&self) -> usize {
        (self.journal_bytes / 128) as usize
    }

    pub fn journal(&self) -> Range<u64> {
        HEAD_BYTES..HEAD_BYTES + self.journal_bytes + self.max_batch_bytes()
    }

    /// Where the checkpoint with this number puts its logs: two areas take turns. Each has room for
    /// the longest tails, and for request ids.
    pub fn logs(&self, number: u64) -> Range<u64> {
        let len = (self.max_tail_bytes() * 17 / 16 + self.request_bytes()).next_multiple_of(BLOCK);
        let start = self.journal().end + number % 2 * len;
        start..start + len
    }

    /// The greatest of at least `least` that gives a shape which fits.
    fn largest(disk_bytes: u64, least: u32, shape: impl Fn(u32) -> Self) -> Option<Self> {
        let fits = |count| {
            let shape = shape(count);
            shape.is_valid() && Layout::new(shape).disk_bytes() <= disk_bytes
        };
        let bits = (0..SEGMENT_BITS).rev().map(|bit| 1 << bit);
        let count = bits.fold(0, |count, bit| if fits(count | bit) { count | bit } else { count });
        (count >= least).then(|| shape(count))
    }
}

/// A shape, with its regions worked out.
#[derive(Clone, Debug)]
pub struct Layout {
    pub shape: Shape,
    /// The shape's, which every write asks for.
    pub capacity: u32,
    pub max_tail_bytes: usize,
    regions: Vec<Region>,
}

#[derive(Clone, Debug)]
struct Region {
    image: Range<u64>,
    /// Where each side of the pages begins, and that of their twins.
    sides: [[u64; 2]; 2],
    data: u64,
    extents: Range<u32>,
}

impl Layout {
    pub fn new(shape: Shape) -> Self {
        let (mut start, mut first, mut regions) = (shape.logs(1).end, 0, Vec::new());
        for &segments in shape.segments.iter().take_while(|&&segments| segments > 0) {
            let count = segments + if first == 0 { shape.spare_extents() } else { 0 };
            let lap = u64::from(first + count) * IMAGE_EXTENT_BYTES
                + shape.max_loose_sums() as u64 * IMAGE_SUM_BYTES;
            let image = start..start + (IMAGE_LAPS * lap).next_multiple_of(BLOCK) + MIB;
            let side = u64::from(count.next_multiple_of(MAX_PAGE_EXTENTS)) * SUMS_BYTES as u64;
            let data = (image.end + 4 * side).next_multiple_of(MIB);
            let sides = [[0, 2], [1, 3]].map(|twins| twins.map(|at| image.end + at * side));
            regions.push(Region { image, sides, data, extents: first..first + count });
            start = data + u64::from(count) * SEGMENT_SIZE;
            first += count.next_multiple_of(MAX_PAGE_EXTENTS);
        }
        let (capacity, max_tail_bytes) = (shape.capacity(), shape.max_tail_bytes().exact());
        Self { shape, capacity, max_tail_bytes, regions }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.last().data + self.last().extents.len() as u64 * SEGMENT_SIZE
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.regions.iter().flat_map(|region| region.extents.clone()).map(Extent)
    }

    /// No extent has this number or a higher one, and no page covers one that does.
    pub fn extents_end(&self) -> u32 {
        self.last().extents.end.next_multiple_of(MAX_PAGE_EXTENTS)
    }

    /// The image's ring, and the room for a frame that runs past its end.
    pub fn image(&self) -> Range<u64> {
        self.last().image.clone()
    }

    /// The length of the ring alone.
    pub fn image_bytes(&self) -> u64 {
        self.image().end - self.image().start - MAX_IMAGE_FRAME_BYTES
    }

    pub fn page_of(&self, extent: Extent) -> Page {
        Page(Extent(extent.0 - extent.0 % self.page_extents()))
    }

    pub fn extents_of(&self, Page(first): Page) -> impl Iterator<Item = Extent> + use<> {
        (first.0..first.0 + self.page_extents()).map(Extent)
    }

    /// Where one side of the page is, and where its twin is.
    pub fn offsets_of_page(&self, Page(first): Page, side: usize) -> [u64; 2] {
        let region = self.region_of(first);
        let within = u64::from(first.0 - region.extents.start) * SUMS_BYTES as u64;
        region.sides[side].map(|start| start + within)
    }

    /// The checksums of `extent` within the bytes of its page, or nothing if those are missing.
    pub fn sums_in<'a>(&self, page: &'a [u8], extent: Extent) -> &'a [u8] {
        let at = (extent.0 % self.page_extents()) as usize;
        page.chunks(SUMS_BYTES).nth(at).unwrap_or_default()
    }

    pub fn offset_of(&self, place: Place) -> u64 {
        let region = self.region_of(place.extent());
        region.data + (place.0 - Extent(region.extents.start).place(0).0) * BLOCK
    }

    /// How many extents lie end to end on the disk, from this one on.
    pub fn left_in_region(&self, extent: Extent) -> u32 {
        self.region_of(extent).extents.end - extent.0
    }

    fn last(&self) -> &Region {
        self.regions.last().expect("there is always one")
    }

    fn page_extents(&self) -> u32 {
        (self.shape.sector_size / SUMS_BYTES).exact::<u32>()
    }

    fn region_of(&self, extent: Extent) -> &Region {
        let mut regions = self.regions.iter();
        regions.rfind(|region| region.extents.start <= extent.0).expect("the first starts at zero")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    fn shape(size: u64) -> Option<Shape> {
        Shape::filling(size, BLOCK_SIZE, Config::for_disk(size).journal_bytes)
    }

    #[test]
    fn every_size_fits_its_disk() {
        for (size, least) in [(64 << 20, 450), (1 << 30, 830), (4 << 30, 919), (10 << 40, 990)] {
            let shape = shape(size).unwrap();
            assert!(Layout::new(shape).disk_bytes() <= size);
            let share = u64::from(shape.capacity()) * SEGMENT_SIZE * 1000 / size;
            assert!(share >= least, "{size}: {share} parts in 1,000");
        }
        assert_eq!(shape(8 << 20), None);
    }

    #[test]
    fn growth_moves_nothing() {
        let old = shape(1 << 30).unwrap();
        assert_eq!(old.grown((1 << 30) + (4 << 20)), None);
        let (old, new) = (Layout::new(old), Layout::new(old.grown(3 << 30).unwrap()));
        assert!(new.image().start == old.disk_bytes() && new.disk_bytes() <= 3 << 30);
        let last = old.extents().last().unwrap();
        let (place, page) = (last.place(9), old.page_of(last));
        assert_eq!(old.offset_of(place), new.offset_of(place));
        assert_eq!(old.offsets_of_page(page, 1), new.offsets_of_page(page, 1));
    }
}
