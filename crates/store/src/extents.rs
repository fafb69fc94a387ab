//! Where each segment of each slot lies, so that a large write is written once.
//!
//! An entry that covers a whole segment goes to a *spare* extent instead of the journal, and
//! committing it exchanges that for the segment's own. The old extent is spare again after the next
//! checkpoint. Extents only ever change places, so there is nothing to clean, and a slot's
//! capacity never depends on what was written to it.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::ChunkKey;
use ballast_wire::{Entry, Op};

use crate::layout::{Extent, Layout, SEGMENT_BLOCKS, Segment};

/// The extents of entries in tails, by chunk and sequence: a split changes neither.
pub type Held = BTreeMap<(ChunkKey, u64), Holding>;

#[derive(Clone, Copy, Debug)]
pub struct Holding {
    pub extent: Extent,
    pub is_written: bool,
}

pub fn name_of(entry: &Entry) -> (ChunkKey, u64) {
    (entry.key, entry.position.sequence)
}

pub fn fills_a_segment(entry: &Entry) -> bool {
    matches!(&entry.op, Op::Write(blocks) if blocks.first.is_multiple_of(SEGMENT_BLOCKS)
        && blocks.sums.len() == usize::from(SEGMENT_BLOCKS)
        && blocks.sums.iter().all(|sum| sum.has_bytes()))
}

#[derive(Debug, Default)]
pub struct Extents {
    /// Each segment's number xor its extent's, so those that never moved take no real memory.
    moves: Vec<u32>,
    pub spare: BTreeSet<Extent>,
    pub held: Held,
}

impl Extents {
    /// None is spare until [`Extents::find_spares`].
    pub fn new(layout: Layout) -> Self {
        Self { moves: vec![0; layout.segments() as usize], ..Self::default() }
    }

    pub fn of(&self, segment: Segment) -> Extent {
        Extent(segment.0 ^ self.moves[segment.0 as usize])
    }

    /// Returns the segment's old extent.
    pub fn exchange(&mut self, segment: Segment, extent: Extent) -> Extent {
        let old = self.of(segment);
        if old != extent {
            self.moves[segment.0 as usize] = segment.0 ^ extent.0;
        }
        old
    }

    /// Says whether every segment had an extent to itself. Any that did not is given one.
    pub fn find_spares(&mut self, layout: Layout) -> bool {
        let mut used = vec![0_u64; layout.extents().div_ceil(64) as usize];
        let mut claim = |Extent(at)| {
            let (word, bit) = (&mut used[at as usize / 64], 1 << (at % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        let segments = (0..layout.segments()).map(Segment);
        let mut is_own = |extent: Extent| extent.0 < layout.extents() && claim(extent);
        let homeless: Vec<_> = segments.filter(|&segment| !is_own(self.of(segment))).collect();
        self.spare = (0..layout.extents()).map(Extent).filter(|&extent| claim(extent)).collect();
        for &segment in &homeless {
            let extent = self.spare.pop_first().expect("there are more extents than segments");
            self.exchange(segment, extent);
        }
        homeless.is_empty()
    }
}
