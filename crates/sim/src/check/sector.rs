//! What guests write: each sector names its write and its own address, over and over.
//!
//! It ends in its own CRC-64, as the pages of some formats do. All such sectors have the same CRC.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_history::{SECTORS, Stamp};
use ballast_map::CHUNK_BLOCKS;
use ballast_store::testing::end_in_own_crc;
use bytes::Bytes;

pub const SECTOR_SIZE: usize = 512;
/// How many sectors a block has.
pub const BLOCK_SECTORS: u64 = SECTORS as u64;
/// How many sectors a chunk has.
pub const CHUNK_SECTORS: u64 = BLOCK_SECTORS * CHUNK_BLOCKS as u64;

/// The bytes that the write with this stamp puts in these sectors.
pub fn fill(stamp: Stamp, sectors: Range<u64>) -> Bytes {
    let mut data = Vec::with_capacity((sectors.end - sectors.start).exact::<usize>() * SECTOR_SIZE);
    sectors.for_each(|sector| data.extend_from_slice(&contents(stamp, sector)));
    data.into()
}

/// The stamps of the sectors in `data`, of which the first has the number `first`.
pub fn stamps(first: u64, data: &[u8]) -> impl Iterator<Item = Stamp> {
    data.chunks(SECTOR_SIZE).zip(first..).map(|(bytes, sector)| {
        let stamp = Stamp(u64::from_le_bytes(*bytes.first_chunk().expect("a whole sector")));
        let sound = bytes == contents(stamp, sector);
        assert!(sound, "sector {sector} holds bytes that nobody wrote there");
        stamp
    })
}

fn contents(stamp: Stamp, sector: u64) -> [u8; SECTOR_SIZE] {
    let mut bytes = [0; SECTOR_SIZE];
    if stamp != Stamp::ZEROES {
        bytes
            .as_chunks_mut()
            .0
            .fill((u128::from(sector) << 64 | u128::from(stamp.0)).to_le_bytes());
        end_in_own_crc(&mut bytes);
    }
    bytes
}
