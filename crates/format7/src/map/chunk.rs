//! Sizes, and the hash that placement uses.

/// The unit of atomicity and of checksums.
pub(crate) const BLOCK_SIZE: usize = 4096;

/// A chunk takes space on a disk by the segment, of this many blocks.
pub(crate) const SEGMENT_BLOCKS: u16 = 64;

/// In bytes.
pub(crate) const SEGMENT_SIZE: u64 = SEGMENT_BLOCKS as u64 * BLOCK_SIZE as u64;

/// The SplitMix64 finalizer.
pub(crate) fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
