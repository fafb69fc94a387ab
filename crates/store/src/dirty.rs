//! Changes to chunks that no checkpoint covers yet, in generations.
//!
//! Only the newest generation takes changes. A closed one stands still, so its checkpoint can
//! take its time and yet be exact. A block written twice in a generation goes to its slot once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use ballast_map::BLOCK_SIZE;
use ballast_wire::Checksum;
use bytes::Bytes;

use crate::extents::Extents;
use crate::index::{Chunk, Index};
use crate::layout::{Extent, Place, SLOT_SEGMENTS, Segment, Slot};

#[derive(Clone, Debug)]
pub struct Block {
    pub sum: Checksum,
    /// What has yet to be written to the slot, if anything has.
    pub bytes: Option<Bytes>,
    /// The bytes reach their extent before their record is durable. To write them again would put
    /// them at risk, since the journal does not hold them.
    pub is_placed: bool,
}

#[derive(Debug, Default)]
pub struct Generation {
    /// Slots that were freed. That came before any of `blocks`, and made every block a hole.
    pub emptied: BTreeSet<Slot>,
    pub blocks: BTreeMap<Place, Block>,
    /// The slots that changed, with what each held when the generation began.
    pub touched: BTreeMap<Slot, Chunk>,
    /// The segments that moved, with where each was when the generation began.
    moved: BTreeMap<Segment, Extent>,
    /// Extents that went out of use. The last checkpoint still counts on them.
    released: Vec<Extent>,
}

#[derive(Debug)]
pub struct Dirty {
    /// Oldest first. The last is open.
    generations: VecDeque<Generation>,
    /// How many have been checkpointed, and so the number of the oldest.
    retired: u64,
}

impl Default for Dirty {
    fn default() -> Self {
        Self { generations: [Generation::default()].into(), retired: 0 }
    }
}

impl Dirty {
    pub fn oldest_number(&self) -> u64 {
        self.retired
    }

    pub fn open_number(&self) -> u64 {
        self.retired + self.generations.len() as u64 - 1
    }

    pub fn oldest(&mut self) -> &mut Generation {
        &mut self.generations[0]
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Generation> {
        self.generations.iter().rev()
    }

    pub fn close(&mut self) {
        self.generations.push_back(Generation::default());
    }

    /// Returns the extents that are now spare.
    pub fn retire(&mut self) -> Vec<Extent> {
        assert!(self.generations.len() > 1, "the open generation is never checkpointed");
        self.retired += 1;
        self.generations.pop_front().expect("just counted").released
    }

    pub fn touch(&mut self, slot: Slot, before: Chunk) {
        self.open().touched.entry(slot).or_insert(before);
    }

    pub fn note_move(&mut self, segment: Segment, from: Extent) {
        self.open().moved.entry(segment).or_insert(from);
        self.release(from);
    }

    pub fn release(&mut self, extent: Extent) {
        self.open().released.push(extent);
    }

    pub fn put(&mut self, place: Place, block: Block) {
        self.open().blocks.insert(place, block);
    }

    pub fn empty(&mut self, slot: Slot) {
        let open = self.open();
        open.emptied.insert(slot);
        open.blocks.extract_if(slot.places(), |_, _| true).for_each(drop);
    }

    /// What `slot` held when the oldest generation was closed, and where.
    pub fn slot_at_cut(
        &self,
        slot: Slot,
        index: &Index,
        extents: &Extents,
    ) -> (Chunk, [Extent; SLOT_SEGMENTS]) {
        let mut later = self.generations.iter().skip(1);
        match later.find_map(|generation| generation.touched.get(&slot)) {
            Some(&chunk) => (chunk, slot.segments().map(|at| self.extent_at_cut(at, extents))),
            None => (index.get(slot), slot.segments().map(|at| extents.of(at))),
        }
    }

    /// Where `segment` was when the oldest generation was closed.
    pub fn extent_at_cut(&self, segment: Segment, extents: &Extents) -> Extent {
        let mut later = self.generations.iter().skip(1);
        let before = later.find_map(|generation| generation.moved.get(&segment));
        before.copied().unwrap_or_else(|| extents.of(segment))
    }

    /// Keeps the generations before `number` from writing `places`.
    pub fn supersede(&mut self, number: u64, places: Range<Place>) {
        for generation in self.generations.iter_mut().take((number - self.retired) as usize) {
            generation.blocks.range_mut(places.clone()).for_each(|(_, block)| block.bytes = None);
        }
    }

    /// Generation `number` need not write `data` at `first`, nor keep it: it is there already.
    pub fn forget_bytes(&mut self, number: u64, first: Place, data: &Bytes) {
        let blocks = &mut self.generations[(number - self.retired) as usize].blocks;
        for (at, written) in data.chunks_exact(BLOCK_SIZE).enumerate() {
            if let Some(block) = blocks.get_mut(&first.plus(at)) {
                // A later change to the block has other memory, and is still to be written.
                block.bytes.take_if(|bytes| bytes.as_ptr() == written.as_ptr());
            }
        }
    }

    fn open(&mut self) -> &mut Generation {
        self.generations.back_mut().expect("one is always open")
    }
}
