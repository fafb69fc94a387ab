//! The extents that entries in tails will need, so that a commit never lacks space.
//!
//! An entry *claims* each segment that it will write. A claimed segment always has an extent: its own,
//! or one that the claim keeps for it. If it is trimmed first, the claim inherits its extent.
//!
//! An entry that fills a segment claims nothing. It *holds* a clean extent, to which its bytes go
//! instead of the journal, and its commit puts that in place of the segment's own.

use ballast_map::{ChunkKey, SEGMENT_BLOCKS};
use ballast_wire::{Entry, Op};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::layout::Extent;

/// A chunk, and the number of one of its segments.
pub type SegmentKey = (ChunkKey, u8);

/// The extents that a record takes, each for one segment of its chunk. Recovery must take the same.
pub type Grants = SmallVec<[(u8, Extent); 2]>;

#[derive(Clone, Debug, Default)]
pub struct Claims {
    pub segments: FxHashMap<SegmentKey, Claim>,
    /// By chunk and sequence: a split changes neither.
    pub held: FxHashMap<(ChunkKey, u64), Holding>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    pub entries: u32,
    /// Nothing while the segment is stored.
    pub extent: Option<Extent>,
}

#[derive(Clone, Copy, Debug)]
pub struct Holding {
    pub extent: Extent,
    pub is_written: bool,
    /// The extent has rotted, and the entry has another copy's bytes to put there when it is applied.
    pub is_restored: bool,
    /// The segment was stored when the entry came, so the entry needs no new space.
    pub is_borrowed: bool,
}

impl Claims {
    pub fn holding(&self, entry: &Entry) -> Option<Holding> {
        fills_a_segment(&entry.op).then(|| self.held.get(&name_of(entry)).copied())?
    }

    pub fn keeps_extent_for(&self, segment: SegmentKey) -> bool {
        self.segments.get(&segment).is_some_and(|claim| claim.extent.is_some())
    }
}

pub fn name_of(entry: &Entry) -> (ChunkKey, u64) {
    (entry.key, entry.position.sequence)
}

pub fn fills_a_segment(op: &Op) -> bool {
    matches!(op, Op::Write(blocks) if blocks.first.is_multiple_of(SEGMENT_BLOCKS)
        && blocks.sums.len() == usize::from(SEGMENT_BLOCKS)
        && blocks.sums.iter().all(|sum| sum.has_bytes()))
}
