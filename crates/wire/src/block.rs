//! Blocks and the checksums that follow them from the gateway to the disk and back.

use std::fmt;

use ballast_map::{BLOCK_SIZE, ChunkKey, Span};
use bytes::Bytes;
use highway::{HighwayHash, HighwayHasher};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

/// The most blocks of data in one message or entry. Larger requests are cut up by the gateway, so
/// that a small request never waits long behind one.
pub const MAX_BLOCKS: u16 = 64;

/// The key of every [`Checksum`] in one cluster, for all its life. No guest may learn it.
///
/// The monitors draw it at the founding, and give it to each daemon as it boots. Every disk keeps
/// it too, so a disk can be read without them. The default stands for none yet.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumKey([u64; 4]);

impl ChecksumKey {
    /// Makes one from random bytes, and gives nothing away about their other uses.
    pub fn derive(seed: &[u8]) -> Self {
        let hash = Sha256::new().chain_update("ballast checksums").chain_update(seed).finalize();
        Self(std::array::from_fn(|at| u64::from_le_bytes(hash.as_chunks().0[at])))
    }

    /// Tells one founding from another, and gives nothing away. None if there is no key yet.
    pub fn fingerprint(&self) -> Option<Checksum> {
        (*self != Self::default()).then(|| Checksum::of(self, ChunkKey::default(), 0, &[]))
    }
}

impl fmt::Debug for ChecksumKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

/// A keyed hash of a block's address and bytes.
///
/// Catch-up, recovery and scrub take equal checksums for equal bytes in the right place. So it must
/// not be linear, as a CRC is, nor anything that a guest can work out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub u64);

impl Checksum {
    /// Never written, or trimmed: the block is absent. It shows what lies beneath it, or zeroes.
    pub const HOLE: Self = Self(0);
    /// The sender's copy failed verification, so it sends no bytes.
    pub const DAMAGED: Self = Self(1);
    /// The block reads as zeroes, whatever lies beneath it. It has no bytes.
    pub const ZEROED: Self = Self(2);

    /// The checksum of these bytes at this address, so that a misplaced block fails too.
    ///
    /// The layer is left out, since a merge moves blocks between layers. Stored data depends on the rest.
    pub fn of(secret: &ChecksumKey, key: ChunkKey, block: u16, bytes: &[u8]) -> Self {
        // As long as one packet of the hash, which then need not buffer the bytes.
        let address = [key.volume.0, key.index.into(), block.into(), bytes.len() as u64];
        let mut hasher = HighwayHasher::new(highway::Key(secret.0));
        hasher.append(address.map(u64::to_le_bytes).as_flattened());
        Self(hasher.hash64(bytes).max(Self::ZEROED.0 + 1))
    }

    /// Whether it is that of real bytes, and not the sign for a hole or a zeroed or damaged block.
    pub fn has_bytes(self) -> bool {
        self.0 > Self::ZEROED.0
    }

    /// Whether it is a hole or zeroed, and so reads as zeroes if nothing lies beneath it.
    pub fn is_blank(self) -> bool {
        self == Self::HOLE || self == Self::ZEROED
    }
}

/// Consecutive blocks of a chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    /// The first block's place in the chunk.
    pub first: u16,
    /// Each block's checksum.
    pub sums: SmallVec<[Checksum; 2]>,
    /// The blocks whose checksum [has bytes](Checksum::has_bytes), end to end. Empty if only the
    /// checksums were asked for.
    #[serde(skip)]
    pub data: Bytes,
}

impl Blocks {
    /// Checksums `data`, a whole number of blocks.
    pub fn checksummed(secret: &ChecksumKey, key: ChunkKey, first: u16, data: Bytes) -> Self {
        assert!(data.len().is_multiple_of(BLOCK_SIZE));
        let blocks = data.chunks_exact(BLOCK_SIZE).zip(first..);
        let sums = blocks.map(|(bytes, block)| Checksum::of(secret, key, block, bytes)).collect();
        Self { first, sums, data }
    }

    /// The blocks that it covers.
    pub fn span(&self) -> Span {
        Span { first: self.first, count: u16::try_from(self.sums.len()).unwrap_or(u16::MAX) }
    }

    /// Each block's number, checksum and bytes, which are empty for a hole or a damaged block.
    pub fn iter(&self) -> impl Iterator<Item = (u16, Checksum, &[u8])> {
        let mut bytes = self.data.chunks_exact(BLOCK_SIZE);
        self.sums.iter().zip(self.first..).map(move |(&sum, block)| {
            (block, sum, if sum.has_bytes() { bytes.next().unwrap_or_default() } else { &[] })
        })
    }

    /// Whether blocks that came from outside lie within a chunk and match their checksums.
    pub fn verify(&self, secret: &ChecksumKey, key: ChunkKey) -> bool {
        let present = self.sums.iter().filter(|sum| sum.has_bytes()).count();
        self.span().is_valid()
            && self.data.len() == present * BLOCK_SIZE
            && self.iter().all(|(at, sum, bytes)| {
                !sum.has_bytes() || sum == Checksum::of(secret, key, at, bytes)
            })
    }

    /// Whether these are fit to be written: few enough, all with bytes, and intact.
    pub fn is_writable(&self, secret: &ChecksumKey, key: ChunkKey) -> bool {
        self.sums.len() <= MAX_BLOCKS.into()
            && self.sums.iter().all(|sum| sum.has_bytes())
            && self.verify(secret, key)
    }

    /// These blocks, with a mark of damage in place of each that `is_chosen` by its number, checksum and bytes.
    pub fn damaged_where(&self, is_chosen: impl Fn(u16, Checksum, &[u8]) -> bool) -> Self {
        let (mut marked, mut data) = (Self { first: self.first, ..Self::default() }, Vec::new());
        for (at, sum, bytes) in self.iter() {
            if is_chosen(at, sum, bytes) {
                marked.sums.push(Checksum::DAMAGED);
            } else {
                marked.sums.push(sum);
                data.extend_from_slice(bytes);
            }
        }
        Self { data: data.into(), ..marked }
    }

    /// A bit for each block of the chunk's `segment` that is among these, and is no hole.
    pub fn written_in(&self, segment: u8) -> u64 {
        let written = self.iter().filter(|(_, sum, _)| *sum != Checksum::HOLE);
        written.fold(0, |bits, (block, ..)| bits | Span::block(block).mask_in(segment))
    }

    /// The checksums of `span`, which lies within these.
    pub fn sums_of(&self, span: Span) -> &[Checksum] {
        &self.sums[usize::from(span.first - self.first)..][..usize::from(span.count)]
    }

    /// The blocks of `span`, which lies within these. Shares their bytes.
    pub fn slice(&self, span: Span) -> Self {
        let bytes_in =
            |sums: &[Checksum]| sums.iter().filter(|sum| sum.has_bytes()).count() * BLOCK_SIZE;
        let (before, rest) = self.sums.split_at(usize::from(span.first - self.first));
        let sums = &rest[..usize::from(span.count)];
        let start = bytes_in(before);
        let has_data = !self.data.is_empty();
        let data =
            if has_data { self.data.slice(start..start + bytes_in(sums)) } else { Bytes::new() };
        Self { first: span.first, sums: sums.into(), data }
    }

    /// Blocks without bytes: all holes, all zeroed or all damaged.
    pub fn filled(span: Span, sum: Checksum) -> Self {
        Self {
            first: span.first,
            sums: SmallVec::from_elem(sum, span.count.into()),
            data: Bytes::new(),
        }
    }

    /// These blocks, with each whose checksum is `gap` taken from `other`, which has the same span.
    pub fn filled_from(self, other: &Self, gap: Checksum) -> Self {
        assert_eq!(self.span(), other.span());
        if !self.sums.contains(&gap) {
            return self;
        }
        if self.sums.iter().all(|sum| *sum == gap) {
            return other.clone();
        }
        let mut sums = SmallVec::new();
        let mut data = Vec::with_capacity(self.data.len() + other.data.len());
        for (own, others) in self.iter().zip(other.iter()) {
            let (_, sum, bytes) = if own.1 == gap { others } else { own };
            sums.push(sum);
            data.extend_from_slice(bytes);
        }
        Self { first: self.first, sums, data: data.into() }
    }

    /// The longest spans in which `class` says the same of every checksum, with what it says.
    pub fn runs<T: PartialEq>(
        &self,
        class: impl Fn(Checksum) -> T + Copy,
    ) -> impl Iterator<Item = (Span, T)> {
        let mut first = self.first;
        self.sums.chunk_by(move |a, b| class(*a) == class(*b)).map(move |run| {
            let span = Span { first, count: u16::try_from(run.len()).expect("it is in one chunk") };
            first += span.count;
            (span, class(run[0]))
        })
    }

    /// Whether any of them is marked damaged.
    pub fn is_damaged(&self) -> bool {
        self.sums.contains(&Checksum::DAMAGED)
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::VolumeId;

    use super::*;

    const KEY: ChunkKey = ChunkKey { volume: VolumeId(1), index: 2, layer: 0 };

    #[test]
    fn a_checksum_depends_on_the_key_and_the_address_but_not_on_the_layer() {
        let (secret, bytes) = (ChecksumKey::derive(b"one"), [7; BLOCK_SIZE]);
        let sum = Checksum::of(&secret, KEY, 3, &bytes);
        assert_eq!(sum, Checksum(12413007226392096103), "stored data depends on it");
        assert_eq!(sum, Checksum::of(&secret, KEY.in_layer(9), 3, &bytes));
        let others = [
            Checksum::of(&ChecksumKey::derive(b"two"), KEY, 3, &bytes),
            Checksum::of(&secret, ChunkKey { volume: VolumeId(2), ..KEY }, 3, &bytes),
            Checksum::of(&secret, ChunkKey { index: 3, ..KEY }, 3, &bytes),
            Checksum::of(&secret, KEY, 4, &bytes),
        ];
        assert!(!others.contains(&sum));
    }
}
