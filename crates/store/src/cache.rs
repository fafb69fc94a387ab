//! A bounded cache of extents' checksums, which evicts by the clock algorithm.
//!
//! They are found only by their seal, so those that have been replaced are simply never found.

use rustc_hash::FxHashMap;

use crate::layout::{Extent, SUMS_BYTES};
use crate::sums::Seal;

#[derive(Debug)]
pub struct Cache {
    capacity: usize,
    lines: Vec<Line>,
    by_extent: FxHashMap<Extent, usize>,
    hand: usize,
}

#[derive(Debug)]
struct Line {
    extent: Extent,
    seal: Seal,
    was_used: bool,
    bytes: [u8; SUMS_BYTES],
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / SUMS_BYTES).max(1);
        let by_extent = FxHashMap::with_capacity_and_hasher(capacity, Default::default());
        Self { capacity, lines: Vec::with_capacity(capacity), by_extent, hand: 0 }
    }

    pub fn get(&mut self, extent: Extent, seal: Seal) -> Option<&[u8]> {
        let line = &mut self.lines[*self.by_extent.get(&extent)?];
        line.was_used = true;
        (line.seal == seal.on_side(line.seal.side())).then_some(&line.bytes)
    }

    pub fn insert(&mut self, extent: Extent, seal: Seal, bytes: &[u8]) {
        let bytes = bytes.try_into().expect("they are one extent's");
        let at = match self.by_extent.get(&extent) {
            Some(&at) => at,
            None if self.lines.len() < self.capacity => {
                self.by_extent.insert(extent, self.lines.len());
                return self.lines.push(Line { extent, seal, was_used: false, bytes });
            }
            None => {
                let at = self.evict();
                self.by_extent.insert(extent, at);
                at
            }
        };
        let line = &mut self.lines[at];
        (line.extent, line.seal) = (extent, seal);
        line.bytes = bytes;
    }

    fn evict(&mut self) -> usize {
        loop {
            self.hand = (self.hand + 1) % self.capacity;
            let line = &mut self.lines[self.hand];
            if !std::mem::take(&mut line.was_used) {
                self.by_extent.remove(&line.extent);
                return self.hand;
            }
        }
    }
}
