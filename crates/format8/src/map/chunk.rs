//! How a volume is cut up: blocks, chunks, and the group that a chunk hashes to.

use serde::{Deserialize, Serialize};

use crate::map::VolumeId;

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
