//! A checkpoint's first step: write a generation's blocks to their extents, in the order of the disk.
//!
//! A block leaves the generation, and its checksum joins the loose ones, only when its write is
//! done. Until then readers find it in memory.

use std::ops::Range;

use ballast_cast::Cast;

use crate::Core;
use crate::layout::Place;
use crate::ops::Purpose;
use crate::pacing;

#[derive(Debug, Default)]
pub struct Drain {
    cursor: Place,
    in_flight: Vec<Range<Place>>,
    load: usize,
}

impl Drain {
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

    /// Does or starts a little, and says how many extents or blocks: none if all is under way.
    pub fn step(&mut self, depth: usize, core: &mut Core) -> usize {
        let generation = core.state.dirty.oldest();
        if let Some((extent, background)) = generation.emptied.pop_first() {
            core.sums.empty(extent, background);
            return 1;
        }
        let mut blocks = generation.blocks.range(self.cursor..).peekable();
        let Some(&(&first, _)) = blocks.peek() else { return 0 };
        let run = blocks.take(pacing::drain_blocks(depth).min(first.left_in_extent())).enumerate();
        let parts: Vec<_> = run
            .map_while(|(at, (&place, block))| {
                block.bytes.as_ref().filter(|_| place == first.plus(at) && !block.is_placed)
            })
            .cloned()
            .collect();
        let count = parts.len().max(1);
        self.cursor = first.plus(count);
        if parts.is_empty() {
            Self::settle(first..self.cursor, core);
        } else {
            core.ops.write(Purpose::Drain(first), core.layout.offset_of(first), parts);
            self.in_flight.push(first..self.cursor);
            self.load += pacing::cost(count);
        }
        count
    }

    pub fn handle_written(&mut self, first: Place, core: &mut Core) {
        let at = self.in_flight.iter().position(|places| places.start == first);
        let places = self.in_flight.swap_remove(at.expect("it is in flight"));
        self.load -= pacing::cost((places.end.0 - first.0).exact::<usize>());
        Self::settle(places, core);
    }

    fn settle(places: Range<Place>, core: &mut Core) {
        for (place, block) in core.state.dirty.oldest().blocks.extract_if(places, |_, _| true) {
            core.sums.put(place, block.sum);
        }
    }
}
