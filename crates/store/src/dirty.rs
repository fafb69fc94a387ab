//! Changes to chunks that no checkpoint covers yet, in generations.
//!
//! Only the newest generation takes changes. A closed one stands still, so its checkpoint can
//! take its time and yet be exact. A block written twice in a generation goes to its extent once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ChunkKey};
use ballast_wire::Checksum;
use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::layout::{Extent, Place};
use crate::sparse::Sparse;

#[derive(Clone, Debug)]
pub struct Block {
    pub sum: Checksum,
    /// What is not in the extent yet, if anything is not.
    pub bytes: Option<Bytes>,
    /// The bytes reach their extent before their record is durable. To write them again would put
    /// them at risk, since the journal does not hold them.
    pub is_placed: bool,
}

impl Block {
    /// One whose bytes are in its extent, if it has any.
    pub fn stored(sum: Checksum) -> Self {
        Self { sum, bytes: None, is_placed: false }
    }
}

#[derive(Debug, Default)]
pub struct Generation {
    /// Extents that changed hands. That came before any of `blocks`, and gave every block this sum.
    pub emptied: BTreeMap<Extent, Checksum>,
    /// By position in their extents. None of these is empty.
    pub blocks: FxHashMap<Extent, Sparse<Block>>,
    /// How many blocks it has been given, less those that it lost before it was closed.
    pub block_count: usize,
    /// The chunks that changed, with where their packed bodies lie in `bodies`.
    touched: FxHashMap<ChunkKey, Touched>,
    bodies: Vec<u8>,
    /// Those of them that ceased to exist, if only for a time.
    removed: Vec<ChunkKey>,
}

/// A chunk as it was when the generation began, and as it is at its end.
#[derive(Clone, Debug)]
struct Touched {
    before: Range<u32>,
    after: Range<u32>,
}

impl Generation {
    pub fn touched(&self) -> impl Iterator<Item = ChunkKey> {
        self.touched.keys().copied()
    }

    /// The packed body that the generation left a chunk with, if it touched that chunk.
    pub fn body_after(&self, key: ChunkKey) -> Option<&[u8]> {
        self.touched.get(&key).map(|touched| self.body(&touched.after))
    }

    fn forget(&mut self, first: Place, data: &Bytes, is_placed: bool) {
        let Some(blocks) = self.blocks.get_mut(&first.extent()) else { return };
        for (written, at) in data.chunks_exact(BLOCK_SIZE).zip(first.within_extent()..) {
            if let Some(block) = blocks.get_mut(at).filter(|block| block.is_placed == is_placed) {
                // A later change to the block has other memory, and is still to be written.
                block.bytes.take_if(|bytes| bytes.as_ptr() == written.as_ptr());
            }
        }
    }

    fn body(&self, at: &Range<u32>) -> &[u8] {
        &self.bodies[at.start as usize..at.end as usize]
    }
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
        // It is likely to be as large as the last, and a table pauses when it grows.
        let (chunks, bytes) = (self.open().touched.len(), self.open().bodies.len());
        let touched = FxHashMap::with_capacity_and_hasher(chunks, FxBuildHasher);
        let bodies = Vec::with_capacity(bytes + bytes / 8);
        let blocks = FxHashMap::with_capacity_and_hasher(self.open().blocks.len(), FxBuildHasher);
        self.generations.push_back(Generation { blocks, touched, bodies, ..Generation::default() });
    }

    /// Returns the number of the generation.
    pub fn retire(&mut self) -> u64 {
        assert!(self.generations.len() > 1, "the open generation is never checkpointed");
        self.generations.pop_front();
        self.retired += 1;
        self.retired - 1
    }

    /// The bodies are packed.
    pub fn touch(&mut self, key: ChunkKey, before: &[u8], after: &[u8]) {
        let Generation { touched, bodies, .. } = self.open();
        let mut keep = |body: &[u8]| {
            bodies.extend_from_slice(body);
            (bodies.len() - body.len()).exact::<u32>()..bodies.len().exact::<u32>()
        };
        let touched =
            touched.entry(key).or_insert_with(|| Touched { before: keep(before), after: 0..0 });
        if touched.after.len() == after.len() {
            bodies[touched.after.start as usize..][..after.len()].copy_from_slice(after);
        } else {
            touched.after = keep(after);
        }
    }

    pub fn note_removal(&mut self, key: ChunkKey) {
        self.open().removed.push(key);
    }

    /// The blocks are consecutive, and lie in one extent.
    pub fn put(&mut self, first: Place, blocks: impl Iterator<Item = Block>) {
        let open = self.open();
        let own = open.blocks.entry(first.extent()).or_default();
        own.reserve(blocks.size_hint().0);
        for (block, at) in blocks.zip(first.within_extent()..) {
            open.block_count += usize::from(own.insert(at, block));
        }
        assert!(!own.is_empty(), "a change has a block");
    }

    pub fn empty(&mut self, extent: Extent, background: Checksum) {
        let open = self.open();
        open.emptied.insert(extent, background);
        open.block_count -= open.blocks.remove(&extent).map_or(0, |blocks| blocks.len());
    }

    /// The chunk's packed body when the oldest generation was closed, if it has changed since.
    pub fn at_boundary(&self, key: ChunkKey) -> Option<&[u8]> {
        let mut later = self.generations.iter().skip(1);
        later.find_map(|it| it.touched.get(&key).map(|touched| it.body(&touched.before)))
    }

    /// The chunks that have been removed since then.
    pub fn removed_since_boundary(&self) -> Vec<ChunkKey> {
        self.generations.iter().skip(1).flat_map(|later| &later.removed).copied().collect()
    }

    /// Keeps the generations before `number` from writing `places`.
    pub fn supersede(&mut self, number: u64, places: Range<Place>) {
        let (extent, positions) = Place::within_one_extent(places);
        for generation in self.generations.iter_mut().take((number - self.retired).exact::<usize>())
        {
            if let Some(blocks) = generation.blocks.get_mut(&extent) {
                blocks.range_mut(positions.clone()).iter_mut().for_each(|block| block.bytes = None);
            }
        }
    }

    /// Generation `number` need not write `data` at `first`, nor keep it: it is there already.
    pub fn forget_bytes(&mut self, number: u64, first: Place, data: &Bytes) {
        self.generations[(number - self.retired).exact::<usize>()].forget(first, data, false);
    }

    /// Likewise for an entry that has filled `extent`, and may have been applied on its way there.
    pub fn forget_placed(&mut self, extent: Extent, data: &Bytes) {
        self.generations.iter_mut().for_each(|it| it.forget(extent.place(0), data, true));
    }

    fn open(&mut self) -> &mut Generation {
        self.generations.back_mut().expect("one is always open")
    }
}
