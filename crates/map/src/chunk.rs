//! How a volume is cut up: blocks, chunks, and the group that a chunk hashes to.

use std::ops::Range;

use ballast_cast::Cast;
use serde::{Deserialize, Serialize};

use crate::{GroupId, VolumeId};

/// The unit of atomicity and of checksums.
pub const BLOCK_SIZE: usize = 4096;
/// How many blocks a chunk has.
pub const CHUNK_BLOCKS: u16 = 1024;
/// The unit of placement.
pub const CHUNK_SIZE: u64 = CHUNK_BLOCKS as u64 * BLOCK_SIZE as u64;
/// A chunk takes space on a disk by the segment, of this many blocks.
pub const SEGMENT_BLOCKS: u16 = 64;
/// In bytes.
pub const SEGMENT_SIZE: u64 = SEGMENT_BLOCKS as u64 * BLOCK_SIZE as u64;
/// How many segments a chunk has.
pub const CHUNK_SEGMENTS: usize = (CHUNK_BLOCKS / SEGMENT_BLOCKS) as usize;

/// Names one layer of one chunk of a volume.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ChunkKey {
    /// The volume that it belongs to.
    pub volume: VolumeId,
    /// Its place in the volume, counted in chunks.
    pub index: u32,
    /// Zero until the volume has a snapshot. It is not hashed, so a chunk's layers share a group.
    pub layer: u32,
}

impl ChunkKey {
    /// The key of a chunk's bottom layer.
    pub fn new(volume: VolumeId, index: u32) -> Self {
        Self { volume, index, layer: 0 }
    }

    /// The chunk that holds byte `offset` of `volume`.
    pub fn at(volume: VolumeId, offset: u64) -> Self {
        Self::new(volume, u32::try_from(offset / CHUNK_SIZE).expect("volumes are under 16 PiB"))
    }

    /// The same chunk in another layer.
    pub fn in_layer(self, layer: u32) -> Self {
        Self { layer, ..self }
    }

    /// The first key after all the layers of this chunk.
    pub fn following(self) -> Self {
        match self.index.checked_add(1) {
            Some(index) => Self::new(self.volume, index),
            None => Self::new(VolumeId(self.volume.0.saturating_add(1)), 0),
        }
    }

    /// Where `block` of this chunk starts in its volume.
    pub fn offset_of(self, block: u16) -> u64 {
        u64::from(self.index) * CHUNK_SIZE + u64::from(block) * BLOCK_SIZE as u64
    }

    /// Stored data depends on this: it must never change.
    pub fn hash(self) -> u64 {
        mix(self.volume.0.rotate_left(32) ^ u64::from(self.index))
    }

    /// The chunk's group, where its pool has `1 << group_bits`.
    pub fn group(self, group_bits: u8) -> GroupId {
        self.volume.pool().group((self.hash() & ((1 << group_bits) - 1)).exact::<u32>())
    }
}

/// The SplitMix64 finalizer.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Consecutive blocks of one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The first block's place in the chunk.
    pub first: u16,
    /// How many blocks there are.
    pub count: u16,
}

impl Span {
    /// Every block of a chunk.
    pub const WHOLE: Self = Self { first: 0, count: CHUNK_BLOCKS };

    /// The span of one block.
    pub fn block(first: u16) -> Self {
        Self { first, count: 1 }
    }

    /// The whole of a chunk's segment with this number.
    pub fn segment(number: u8) -> Self {
        Self { first: u16::from(number) * SEGMENT_BLOCKS, count: SEGMENT_BLOCKS }
    }

    /// The number of each segment that a valid span touches, with the part that lies in it.
    pub fn segments(self) -> impl Iterator<Item = (u8, Self)> {
        let Range { start, end } = self.blocks();
        (start / SEGMENT_BLOCKS..end.div_ceil(SEGMENT_BLOCKS)).map(move |number| {
            let first = start.max(number * SEGMENT_BLOCKS);
            let count = end.min((number + 1) * SEGMENT_BLOCKS) - first;
            (u8::try_from(number).expect("the span is valid"), Self { first, count })
        })
    }

    /// Whether a span that came from outside is non-empty and lies within a chunk.
    pub fn is_valid(self) -> bool {
        self.count > 0 && self.first < CHUNK_BLOCKS && self.count <= CHUNK_BLOCKS - self.first
    }

    /// The blocks' places in the chunk.
    pub fn blocks(self) -> Range<u16> {
        self.first..self.first + self.count
    }

    /// Whether the two have a block in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.first < other.first + other.count && other.first < self.first + self.count
    }

    /// A bit for each of its blocks that lies in `segment`, by its place there.
    pub fn mask_in(self, segment: u8) -> u64 {
        let part = self.segments().find(|(at, _)| *at == segment);
        part.map_or(0, |(_, part)| {
            u64::MAX >> (SEGMENT_BLOCKS - part.count) << (part.first % SEGMENT_BLOCKS)
        })
    }
}
