//! Finding, without I/O, which of a chunk's layers a read has to ask.
//!
//! A layer is mostly a few blocks in each segment, and their checksums are mostly in memory, where a
//! hole shows as one. So a read beneath a hundred layers usually comes down to one read of one.

use ballast_map::{ChunkKey, LayerSet, Span};
use ballast_wire::Checksum;
use smallvec::{SmallVec, smallvec};

use crate::Store;
use crate::dirty::Block;
use crate::index::{Chunk, Mapping, unpack};
use crate::read::{Source, recall};

/// The layers that may be the highest to have one of a read's blocks.
#[derive(Debug, Default)]
pub struct Suppliers {
    /// Highest first.
    pub layers: SmallVec<[u32; 4]>,
    /// For how many of them only the disk can say.
    pub uncertain: usize,
    /// Layers beneath the last of them may supply blocks too.
    pub is_partial: bool,
}

/// No more layers are named than this many for which only the disk can say.
const MAX_UNCERTAIN: usize = 16;

impl Store {
    /// Which of `layers`, of those `beneath` some layer, supply `span` of the chunk. That holds until
    /// the store next changes.
    pub fn suppliers(
        &self,
        key: ChunkKey,
        layers: &LayerSet,
        beneath: u32,
        span: Span,
    ) -> Suppliers {
        let all =
            self.core.state.index.packed_layers(key).take_while(|(key, _)| key.layer < beneath);
        let stack: SmallVec<[_; 8]> = all.filter(|(key, _)| layers.contains(key.layer)).collect();
        let mut suppliers = Suppliers::default();
        let mut is_missing: SmallVec<[bool; 64]> = smallvec![true; span.count.into()];
        for (key, body) in stack.iter().rev() {
            let (mut is_supplier, mut may_be_supplier) = (false, false);
            for (is_missing, block) in is_missing.iter_mut().zip(self.recall(&unpack(body), span)) {
                match block {
                    Some(Block { sum: Checksum::HOLE, .. }) => {}
                    Some(_) => is_supplier |= std::mem::take(is_missing),
                    None => may_be_supplier |= *is_missing,
                }
            }
            if is_supplier || may_be_supplier {
                suppliers.layers.push(key.layer);
                suppliers.uncertain += usize::from(!is_supplier);
                if !is_missing.contains(&true) {
                    break;
                }
                if suppliers.uncertain == MAX_UNCERTAIN {
                    suppliers.is_partial = true;
                    break;
                }
            }
        }
        suppliers
    }

    /// A bit for each block of `segment` that memory shows to be a hole in all of `layers`.
    pub fn absent_blocks(&self, key: ChunkKey, layers: &LayerSet, segment: u8) -> u64 {
        let all = self.core.state.index.packed_layers(key);
        let mut absent = u64::MAX;
        // The lowest is the likeliest to have them all.
        for (_, body) in all.filter(|(key, _)| layers.contains(key.layer)) {
            for (at, block) in self.recall(&unpack(body), Span::segment(segment)).iter().enumerate()
            {
                if block.as_ref().is_none_or(|block| block.sum != Checksum::HOLE) {
                    absent &= !(1 << at);
                }
            }
            if absent == 0 {
                break;
            }
        }
        absent
    }

    /// A bit for each block of one layer's `segment` that memory shows to be a hole or a mask, if it has any.
    pub fn blank_blocks(&self, key: ChunkKey, segment: u8) -> u64 {
        let blocks = self.recall(&self.core.state.index.get(key), Span::segment(segment));
        let is_blank = |block: &Option<Block>| block.as_ref().is_some_and(|it| it.sum.is_blank());
        blocks.iter().enumerate().filter(|it| is_blank(it.1)).map(|(at, _)| 1 << at).sum()
    }

    /// What memory knows of each block. Empty if all their segments are absent.
    fn recall(&self, chunk: &Chunk, span: Span) -> SmallVec<[Option<Block>; 1]> {
        let mapping = |segment: u8| chunk.segments.get(segment);
        if span.segments().all(|(segment, _)| mapping(segment) == Mapping::Absent) {
            return SmallVec::new();
        }
        let mut blocks: SmallVec<_> = smallvec![None; span.count.into()];
        for (segment, part) in span.segments() {
            let own = &mut blocks[(part.first - span.first).into()..][..part.count.into()];
            match mapping(segment) {
                Mapping::Stored(extent) => {
                    recall(own, extent.place(part.first), Source::Cache, &self.core);
                }
                uniform => own.fill(Some(Block::stored(uniform.background()))),
            }
        }
        blocks
    }
}
