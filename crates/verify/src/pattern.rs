//! Data that says which write it came from, and proves it.
//!
//! A sector opens with its write's stamp. The rest is noise drawn from that stamp, the volume and
//! the sector's address, so it does not compress, and a flipped bit or a misplaced sector shows.

use ballast_cast::Cast;
use ballast_history::Stamp;

/// The size of a sector, each of which carries its own proof.
pub const SECTOR: usize = 512;
/// The size of a block, the unit that Ballast keeps linearizable.
pub const BLOCK: usize = 4096;
const SIGNATURE: [u8; 4] = *b"\xb1\xa5\x7d\x0c";

const HEADER: usize = 16;

/// What a sector is found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// Exactly what the write with this stamp put at this address.
    Intact(Stamp),
    /// It has the signature, but is not what that write put at this address.
    Damaged,
    /// Another program's data.
    Foreign,
}

/// The data of one volume, which differs from every other's.
#[derive(Clone, Copy, Debug)]
pub struct Pattern {
    volume: u64,
}

impl Pattern {
    /// The pattern of the volume with this name.
    pub fn of(volume: &str) -> Self {
        Self { volume: volume.bytes().fold(1, |key, byte| scramble(key ^ u64::from(byte))) }
    }

    /// Fills `data` with what the write with this stamp puts at `offset`.
    pub fn fill(self, offset: u64, stamp: Stamp, data: &mut [u8]) {
        for (sector, offset) in data.chunks_exact_mut(SECTOR).zip((offset..).step_by(SECTOR)) {
            let (header, body) = sector.split_at_mut(HEADER);
            header.copy_from_slice(&header_for(offset, stamp));
            for (word, noise) in body.chunks_exact_mut(8).zip(self.noise(offset, stamp)) {
                word.copy_from_slice(&noise);
            }
        }
    }

    /// What each sector holds.
    pub fn identify(self, offset: u64, data: &[u8]) -> impl Iterator<Item = Content> {
        let sectors = data.as_chunks::<SECTOR>().0.iter().zip((offset..).step_by(SECTOR));
        sectors.map(move |(sector, offset)| self.identify_sector(offset, sector))
    }

    /// Where in its volume a sector that was found on a disk says that it belongs.
    pub fn claimed_offset(sector: &[u8]) -> Option<u64> {
        let number = sector.strip_prefix(&SIGNATURE)?.first_chunk()?;
        Some(u64::from(u32::from_le_bytes(*number)) * SECTOR as u64)
    }

    fn identify_sector(self, offset: u64, sector: &[u8; SECTOR]) -> Content {
        if !sector.starts_with(&SIGNATURE) {
            let is_zero = *sector == [0; SECTOR];
            return if is_zero { Content::Intact(Stamp::ZEROES) } else { Content::Foreign };
        }
        let words = sector.as_chunks::<8>().0;
        let stamp = Stamp(u64::from_le_bytes(words[1]));
        let intact = sector[..HEADER] == header_for(offset, stamp)
            && words[2..].iter().zip(self.noise(offset, stamp)).all(|(word, noise)| *word == noise);
        if intact { Content::Intact(stamp) } else { Content::Damaged }
    }

    fn noise(self, offset: u64, stamp: Stamp) -> impl Iterator<Item = [u8; 8]> {
        let seed = scramble(scramble(self.volume ^ offset) ^ stamp.0);
        (1u64..).map(move |n| scramble(seed.wrapping_add(n.wrapping_mul(STRIDE))).to_le_bytes())
    }
}

fn header_for(offset: u64, stamp: Stamp) -> [u8; HEADER] {
    let mut header = [0; HEADER];
    header[..4].copy_from_slice(&SIGNATURE);
    header[4..8].copy_from_slice(&(offset / SECTOR as u64).wrapped::<u32>().to_le_bytes());
    header[8..].copy_from_slice(&stamp.0.to_le_bytes());
    header
}

const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// One wide multiplication, folded: a generator's thread makes gigabytes of this a second.
fn scramble(word: u64) -> u64 {
    let product = u128::from(word ^ STRIDE) * u128::from(word ^ 0xe703_7ed1_a0b4_28db);
    product.wrapped::<u64>() ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identify(volume: &str, offset: u64, data: &[u8]) -> Vec<Content> {
        Pattern::of(volume).identify(offset, data).collect()
    }

    #[test]
    fn a_sector_is_intact_only_unchanged_and_in_its_place() {
        let mut data = [0; SECTOR];
        assert_eq!(identify("a", 512, &data), [Content::Intact(Stamp::ZEROES)]);
        Pattern::of("a").fill(512, Stamp(7), &mut data);
        assert_eq!(identify("a", 512, &data), [Content::Intact(Stamp(7))]);
        assert_eq!(identify("a", 1024, &data), [Content::Damaged]);
        assert_eq!(identify("b", 512, &data), [Content::Damaged]);
        for bit in 0..8 * SECTOR {
            let mut flipped = data;
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(identify("a", 512, &flipped)[0], Content::Intact(_)));
        }
    }
}
