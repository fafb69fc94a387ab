//! What guests write: each sector names its write and its own address, over and over.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_history::{SECTORS, Stamp};
use ballast_map::CHUNK_BLOCKS;
use bytes::Bytes;

pub const SECTOR_SIZE: usize = 512;
/// How many sectors a block has.
pub const BLOCK_SECTORS: u64 = SECTORS as u64;
/// How many sectors a chunk has.
pub const CHUNK_SECTORS: u64 = BLOCK_SECTORS * CHUNK_BLOCKS as u64;

/// The bytes that the write with this stamp puts in these sectors.
pub fn fill(stamp: Stamp, sectors: Range<u64>) -> Bytes {
    let mut data = Vec::with_capacity((sectors.end - sectors.start).exact::<usize>() * SECTOR_SIZE);
    sectors.for_each(|sector| data.extend_from_slice(contents(stamp, sector).as_flattened()));
    data.into()
}

/// The stamps of the sectors in `data`, of which the first has the number `first`.
pub fn stamps(first: u64, data: &[u8]) -> impl Iterator<Item = Stamp> {
    data.chunks(SECTOR_SIZE).zip(first..).map(|(bytes, sector)| {
        let stamp = Stamp(u64::from_le_bytes(*bytes.first_chunk().expect("a whole sector")));
        let sound = bytes == contents(stamp, sector).as_flattened();
        assert!(sound, "sector {sector} holds bytes that nobody wrote there");
        stamp
    })
}

fn contents(stamp: Stamp, sector: u64) -> [[u8; 16]; SECTOR_SIZE / 16] {
    let address = if stamp == Stamp::ZEROES { 0 } else { sector };
    [(u128::from(address) << 64 | u128::from(stamp.0)).to_le_bytes(); _]
}
