//! Tells a migrated guest's first writes from a copy of what its source has read.
//!
//! A copy can write only what it has read, and in the same place. So while a migration's target
//! stands, the source's lane keeps a mark of each sector that it returns. A write with a mark that the
//! source lacks is no copy. Any other proves nothing, and so takes the volume from nobody.

use ballast_cast::Cast;
use ballast_map::ChunkKey;
use ballast_wire::{Checksum, ChecksumKey};

use crate::guest::Segment;

const SECTOR: usize = 512;
/// That is 1 MiB. After 4 GiB of reads, one new write of 4 KiB in forty is mistaken for a copy.
const WORDS: u64 = 1 << 17;

/// A Bloom filter, which may hold marks that it was never given.
pub struct Reads(Box<[u64]>);

impl Default for Reads {
    fn default() -> Self {
        Self(vec![0; WORDS.exact::<usize>()].into())
    }
}

impl Reads {
    pub fn note(&mut self, found: &[(u64, Segment)]) {
        for (offset, segment) in found {
            if let Segment::Data(bytes) = segment {
                marks(*offset, bytes).map(place).for_each(|(word, bit)| self.0[word] |= bit);
            }
        }
    }

    pub fn may_hold(&self, mark: u64) -> bool {
        let (word, bit) = place(mark);
        self.0[word] & bit != 0
    }
}

fn place(mark: u64) -> (usize, u64) {
    ((mark / 64 % WORDS).exact::<usize>(), 1 << (mark % 64))
}

/// One for each sector, or part of one. Zeroes have none, since a copy need not read a hole.
pub fn marks(offset: u64, bytes: &[u8]) -> impl Iterator<Item = u64> {
    let (sector, skew) = (offset / SECTOR as u64, (offset % SECTOR as u64).exact::<usize>());
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - skew));
    let sectors = [first].into_iter().chain(rest.chunks(SECTOR)).zip(sector..);
    sectors.filter(|(bytes, _)| bytes.iter().any(|it| *it != 0)).map(|(bytes, sector)| {
        Checksum::of(&ChecksumKey::default(), ChunkKey::default(), 0, bytes).0.wrapping_add(sector)
    })
}
