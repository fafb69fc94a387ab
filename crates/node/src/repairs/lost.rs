//! The blocks that this node has given up, because no other node could supply them.

use std::collections::BTreeSet;

use ballast_map::{BLOCK_SIZE, ChunkKey, Span, VolumeSet};
use ballast_wire::{Blocks, Checksum};

const MAX_LOST: usize = 4096;

#[derive(Default)]
pub(crate) struct LostBlocks(BTreeSet<(ChunkKey, u16)>);

impl LostBlocks {
    /// A read may be waiting to hear of the block, so it is kept even at the cost of an older one.
    pub fn insert(&mut self, key: ChunkKey, block: u16) {
        if self.contains(key, block) {
            return;
        }
        if self.0.len() < MAX_LOST {
            let (volume, offset) = (key.volume, key.offset_of(block));
            tracing::error!(%volume, offset, bytes = BLOCK_SIZE, "no good copy is left");
        } else {
            self.0.pop_last();
        }
        self.0.insert((key, block));
    }

    pub fn contains(&self, key: ChunkKey, block: u16) -> bool {
        self.0.contains(&(key, block))
    }

    /// Whether one of the damaged `blocks` has been given up, in whichever layer of the chunk.
    pub fn covers_any(&self, key: ChunkKey, blocks: &Blocks) -> bool {
        let is_damaged = |block: u16| {
            let sum =
                block.checked_sub(blocks.first).and_then(|at| blocks.sums.get(usize::from(at)));
            sum == Some(&Checksum::DAMAGED)
        };
        let layers = (key.in_layer(0), 0)..=(key.in_layer(u32::MAX), u16::MAX);
        self.0.range(layers).any(|(_, block)| is_damaged(*block))
    }

    /// They have been written or mended.
    pub fn remove(&mut self, key: ChunkKey, span: Span) {
        if !self.0.is_empty() {
            span.blocks().for_each(|block| _ = self.0.remove(&(key, block)));
        }
    }

    pub fn remove_volumes(&mut self, deleted: &VolumeSet) {
        self.0.retain(|(key, _)| !deleted.contains(key.volume));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ChunkKey, u16)> {
        self.0.iter().copied()
    }
}
