//! Reading a chunk through its layers: each block comes from the highest that has it.
//!
//! The store says from memory which layers may supply the blocks, which is usually one. If it is unsure
//! of several, their checksums are read first, all as of one moment, and then the bytes of only those
//! that supply a block. A merge may move a block down between the two steps. It is then
//! missing from where it was, and the read begins again.

use ballast_map::{ChunkKey, LayerSet};
use ballast_store::{Layer, Segment, Store, Suppliers, Want};
use ballast_wire::{Blocks, Checksum, Position};
use smallvec::{SmallVec, smallvec};

use crate::context::Context;
use crate::reads::{LayeredRead, Numbers, Reader, Step, UnderWay};

/// With no more layers than this in doubt, it is quicker to read the bytes of them all.
const MAX_SPECULATIVE: usize = 1;
/// No chunk has this layer, so the store answers for it at once, with holes.
const NO_LAYER: u32 = u32::MAX;

/// The layers of the chunk that are in the set, lowest first.
pub(crate) fn of<'a>(
    store: &'a Store,
    key: ChunkKey,
    layers: &'a LayerSet,
) -> impl Iterator<Item = Layer> {
    store.layers(key).filter(|layer| layers.contains(layer.key.layer))
}

/// A bit for each segment in which none of `layers` has anything, leaving the tail aside.
pub(crate) fn absent_segments(store: &Store, key: ChunkKey, layers: &LayerSet) -> u16 {
    of(store, key, layers).fold(u16::MAX, |absent, layer| {
        let present = layer.segments.iter().enumerate().filter(|(_, it)| **it != Segment::Absent);
        present.fold(absent, |absent, (at, _)| absent & !(1 << at))
    })
}

/// Whether some layer of the chunk has missed an entry.
pub(crate) fn is_unsynced(store: &Store, key: ChunkKey) -> bool {
    let chunks = store.chunks_from(key.group(store.group_bits()), key.in_layer(0));
    let mut own = chunks.take_while(|(other, _)| other.in_layer(0) == key.in_layer(0));
    own.any(|(_, version)| version == Position::UNSYNCED)
}

impl LayeredRead {
    /// Its reader is given the blocks by [`handle_read`].
    pub fn begin(self, cx: &mut Context) {
        let Suppliers { layers: numbers, uncertain } =
            cx.store.suppliers(self.key, &self.stack.layers, self.span);
        if self.want == Want::Sums || uncertain <= MAX_SPECULATIVE || numbers.len() == 2 {
            self.begin_step(cx, &numbers, Step::Only);
        } else {
            self.begin_step(cx, &numbers.clone(), Step::Choosing(numbers));
        }
    }

    fn begin_step(self, cx: &mut Context, numbers: &[u32], step: Step) {
        let numbers = if numbers.is_empty() { &[NO_LAYER] } else { numbers };
        let want = if let Step::Choosing(_) = step { Want::Sums } else { self.want };
        let (token, is_background) = (cx.token(), self.reader.is_background());
        for (place, &layer) in numbers.iter().enumerate() {
            let key = self.key.in_layer(layer);
            let reader = Reader::Layer { token, place, key, is_background };
            cx.read(self.group, reader, key, self.span, want);
        }
        let found = smallvec![None; numbers.len()];
        cx.layered_reads.0.insert(token, UnderWay { read: self, step, found });
    }
}

/// Takes one layer's blocks. Returns the whole read once it is finished.
pub(crate) fn handle_read(
    cx: &mut Context,
    token: u64,
    place: usize,
    blocks: Blocks,
) -> Option<(Reader, Blocks)> {
    let under_way = cx.layered_reads.0.get_mut(&token)?;
    under_way.found[place] = Some(blocks);
    // Layers mostly answer in order, so the last is the likeliest to be missing.
    if under_way.found.iter().rev().any(Option::is_none) {
        return None;
    }
    let UnderWay { read, step, found } = cx.layered_reads.0.remove(&token)?;
    let found: SmallVec<[Blocks; 1]> = found.into_iter().flatten().collect();
    let supplier = |block: usize| found.iter().position(|it| it.sums[block] != Checksum::HOLE);
    let suppliers = (0..usize::from(read.span.count)).map(supplier);
    match step {
        Step::Choosing(numbers) => {
            let mut chosen: Vec<usize> = suppliers.clone().flatten().collect();
            chosen.sort_unstable();
            chosen.dedup();
            let places = suppliers.map(|it| it.and_then(|it| chosen.binary_search(&it).ok()));
            let numbers: Numbers = chosen.iter().map(|&place| numbers[place]).collect();
            read.begin_step(cx, &numbers, Step::Fetching(places.collect()));
            None
        }
        Step::Fetching(expected) if !suppliers.eq(expected.iter().copied()) => {
            read.begin(cx);
            None
        }
        Step::Only | Step::Fetching(_) => {
            let stacked =
                found.into_iter().reduce(|it, next| it.filled_from(&next, Checksum::HOLE));
            Some((read.reader, stacked.expect("every step reads a layer")))
        }
    }
}
