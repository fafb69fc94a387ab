//! The blocks of snapshots that clones have lately read. They never change, so none goes stale.
//!
//! When hundreds of clones of one image boot together they all want the same few blocks, and this
//! is what keeps that from falling on the few nodes that have them.

use ballast_map::{BLOCK_SIZE, Span, VolumeId};
use ballast_wire::{Blocks, Checksum};
use bytes::Bytes;
use rustc_hash::FxHashMap;

/// Of each of the two generations: 32 MiB.
const GENERATION_BLOCKS: usize = 8192;

/// A snapshot, a chunk of it, and a block of that.
type Address = (VolumeId, u32, u16);

/// When the young generation is full it becomes the old one. A block that is used is made young.
#[derive(Default)]
pub struct Cache {
    young: FxHashMap<Address, (Checksum, Bytes)>,
    old: FxHashMap<Address, (Checksum, Bytes)>,
}

impl Cache {
    /// All of the span, or nothing.
    pub fn get(&mut self, snapshot: VolumeId, chunk: u32, span: Span) -> Option<Blocks> {
        let addresses = span.blocks().map(|block| (snapshot, chunk, block));
        let found = addresses.map(|address| self.touch(address)).collect::<Option<Vec<_>>>()?;
        let data = match &found[..] {
            [(_, only)] => only.clone(),
            all => all.iter().map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat().into(),
        };
        Some(Blocks { first: span.first, sums: found.iter().map(|(sum, _)| *sum).collect(), data })
    }

    /// An absent block is not kept if the snapshot `has_more` beneath it, since flattening would fill it.
    pub fn insert(&mut self, snapshot: VolumeId, chunk: u32, blocks: &Blocks, has_more: bool) {
        for (block, sum, bytes) in blocks.iter() {
            let sum = match sum {
                Checksum::HOLE if has_more => continue,
                Checksum::HOLE => Checksum::ZEROED,
                sum => sum,
            };
            assert_eq!(bytes.len(), if sum.has_bytes() { BLOCK_SIZE } else { 0 });
            // A copy, or one block would keep the whole buffer that it arrived in.
            self.put((snapshot, chunk, block), (sum, Bytes::copy_from_slice(bytes)));
        }
    }

    fn touch(&mut self, address: Address) -> Option<(Checksum, Bytes)> {
        if let Some(block) = self.young.get(&address) {
            return Some(block.clone());
        }
        let block = self.old.remove(&address)?;
        self.put(address, block.clone());
        Some(block)
    }

    fn put(&mut self, address: Address, block: (Checksum, Bytes)) {
        if self.young.len() >= GENERATION_BLOCKS {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(address, block);
    }
}
