//! Reading a chunk through its layers: each block comes from the highest that has it.
//!
//! The store says from memory which layers may supply the blocks, which is usually one. If it is unsure
//! of several, their checksums are read first, a few layers at a time from the top, and then the bytes
//! of only those that supply a block. A merge only moves blocks down, so that search misses none. But
//! one may have moved before its bytes are read. It is then missing from where it was, and the read
//! begins again.

use ballast_map::{ChunkKey, LayerSet};
use ballast_store::{Layer, Segment, Store, Suppliers, Want};
use ballast_wire::{Blocks, Checksum, Position};
use smallvec::{SmallVec, smallvec};

use crate::context::Context;
use crate::reads::{LayeredRead, Numbers, Reader, Search, Step, UnderWay};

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
        let suppliers = cx.store.suppliers(self.key, &self.stack.layers, NO_LAYER, self.span);
        let Suppliers { ref layers, uncertain, is_partial } = suppliers;
        if !is_partial
            && (self.want == Want::Sums || uncertain <= MAX_SPECULATIVE || layers.len() == 2)
        {
            self.begin_step(cx, layers, Step::Only);
        } else {
            let sums = Blocks::filled(self.span, Checksum::HOLE);
            let search = Search { sums, chosen: vec![None; self.span.count.into()] };
            self.search(cx, suppliers, search);
        }
    }

    fn search(self, cx: &mut Context, next: Suppliers, search: Search) {
        self.begin_step(cx, &next.layers.clone(), Step::Choosing(next, Box::new(search)));
    }

    fn fetch(self, cx: &mut Context, chosen: &[Option<u32>]) {
        let mut numbers: Numbers = chosen.iter().flatten().copied().collect();
        numbers.sort_unstable_by(|one, other| other.cmp(one));
        numbers.dedup();
        let places = chosen.iter().map(|layer| numbers.iter().position(|it| Some(*it) == *layer));
        self.begin_step(cx, &numbers, Step::Fetching(places.collect()));
    }

    fn begin_step(self, cx: &mut Context, numbers: &[u32], step: Step) {
        let numbers = if numbers.is_empty() { &[NO_LAYER] } else { numbers };
        let want = if let Step::Choosing(..) = step { Want::Sums } else { self.want };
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
        Step::Choosing(asked, mut search) => {
            for (chosen, place) in search.chosen.iter_mut().zip(suppliers) {
                *chosen = chosen.or(place.map(|place| asked.layers[place]));
            }
            search.sums =
                found.iter().fold(search.sums, |it, next| it.filled_from(next, Checksum::HOLE));
            match asked.layers.last() {
                Some(&lowest) if asked.is_partial && search.chosen.contains(&None) => {
                    let next = cx.store.suppliers(read.key, &read.stack.layers, lowest, read.span);
                    read.search(cx, next, *search);
                }
                _ if read.want == Want::Sums => return Some((read.reader, search.sums)),
                _ => read.fetch(cx, &search.chosen),
            }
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
