//! A checkpoint's first step: write a generation's blocks to their extents, in the order of the disk.
//!
//! A block leaves the generation, and its checksum joins the loose ones, only when its write is
//! done. Until then readers find it in memory.

use std::ops::Range;

use ballast_cast::Cast;

use crate::Core;
use crate::device::Parts;
use crate::dirty::{Block, Generation};
use crate::layout::{Extent, Place};
use crate::ops::Purpose;
use crate::pacing;
use crate::sparse::POSITIONS;

#[derive(Debug, Default)]
pub struct Drain {
    /// Those that have blocks which are yet to be started. The next is last.
    extents: Vec<Extent>,
    /// Where the next goes on.
    cursor: u8,
    in_flight: Vec<Range<Place>>,
    load: usize,
    /// The blocks whose writes have been started, and the blocks and extents that needed none.
    written: usize,
    settled: usize,
}

impl Drain {
    pub fn new(generation: &Generation) -> Self {
        let mut extents: Vec<_> = generation.blocks.keys().copied().collect();
        extents.sort_unstable_by(|one, other| other.cmp(one));
        Self { extents, ..Self::default() }
    }

    /// The work that it has to do, in the units of [`pacing::work`].
    pub fn total(generation: &Generation) -> u64 {
        let blocks = generation.blocks.values().flat_map(|it| it.range(0..POSITIONS));
        let written = blocks.filter(|(_, block)| is_unwritten(block)).count();
        pacing::work(written, generation.emptied.len() + generation.block_count - written)
    }

    /// How much of that it has done or started.
    pub fn done(&self) -> u64 {
        pacing::work(self.written, self.settled)
    }

    pub fn in_flight(&self) -> &[Range<Place>] {
        &self.in_flight
    }

    pub fn load(&self) -> usize {
        self.load
    }

    pub fn is_done(core: &mut Core) -> bool {
        let generation = core.state.dirty.oldest();
        generation.emptied.is_empty() && generation.blocks.is_empty()
    }

    /// Does or starts a little, unless all is under way. Says whether it did.
    pub fn step(&mut self, depth: usize, core: &mut Core) -> bool {
        let generation = core.state.dirty.oldest();
        if let Some((extent, background)) = generation.emptied.pop_first() {
            core.sums.empty(extent, background);
            self.settled += 1;
            return true;
        }
        let Some(&extent) = self.extents.last() else { return false };
        let mut blocks = generation.blocks[&extent].range(self.cursor..POSITIONS).peekable();
        let &(start, block) = blocks.peek().expect("an extent is dropped with its last block");
        let (first, must_write) = (extent.place(start.into()), is_unwritten(block));
        let max_blocks = if must_write { pacing::drain_blocks(depth) } else { POSITIONS.into() };
        let (mut parts, mut end) = (Parts::new(), start);
        while usize::from(end - start) < max_blocks
            && let Some((_, block)) =
                blocks.next_if(|(at, block)| *at == end && is_unwritten(block) == must_write)
        {
            parts.extend(block.bytes.as_ref().filter(|_| must_write).cloned());
            end += 1;
        }
        self.cursor = if blocks.peek().is_some() { end } else { 0 };
        self.extents.pop_if(|_| self.cursor == 0);
        drop(blocks);
        let count = usize::from(end - start);
        let places = first..first.plus(count);
        if must_write {
            core.ops.write(Purpose::Drain(first), core.layout.offset_of(first), parts);
            self.in_flight.push(places);
            self.load += pacing::cost(count);
            self.written += count;
        } else {
            Self::settle(places, core);
            self.settled += count;
        }
        true
    }

    pub fn handle_written(&mut self, first: Place, core: &mut Core) {
        let at = self.in_flight.iter().position(|places| places.start == first);
        let places = self.in_flight.swap_remove(at.expect("it is in flight"));
        self.load -= pacing::cost((places.end.0 - first.0).exact::<usize>());
        Self::settle(places, core);
    }

    fn settle(places: Range<Place>, core: &mut Core) {
        let (extent, positions) = Place::within_one_extent(places);
        let all = &mut core.state.dirty.oldest().blocks;
        let blocks = all.get_mut(&extent).expect("they leave only when they are settled");
        core.sums.put(extent, blocks.drain(positions).map(|(at, block)| (at, block.sum)));
        if blocks.is_empty() {
            all.remove(&extent);
        }
    }
}

fn is_unwritten(block: &Block) -> bool {
    block.bytes.is_some() && !block.is_placed
}
