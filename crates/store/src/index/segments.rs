//! Where a chunk's segments are, laid out as in its packed body, so that packing is a copy.

use ballast_map::CHUNK_SEGMENTS;

use crate::layout::Extent;
use crate::sparse::positions;

/// Where one segment of a chunk is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mapping {
    /// Every block is a hole.
    #[default]
    Absent,
    /// Every block is zeroed.
    Zeroed,
    Stored(Extent),
}

impl Mapping {
    pub fn extent(self) -> Option<Extent> {
        if let Self::Stored(extent) = self { Some(extent) } else { None }
    }
}

/// By default, every one is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Segments {
    /// A bit for each segment. None is in both.
    stored: u16,
    zeroed: u16,
    /// Those of the stored ones, in order and lowest byte first, and then zeroes.
    extents: [[u8; 4]; CHUNK_SEGMENTS],
}

impl Segments {
    /// Returns nothing if `extents` is too short.
    #[inline]
    pub(super) fn new(stored: u16, zeroed: u16, extents: &[u8]) -> Option<Self> {
        let mut segments = Self { stored, zeroed: zeroed & !stored, ..Self::default() };
        let extents = extents.as_chunks().0.get(..stored.count_ones() as usize)?;
        segments.extents[..extents.len()].copy_from_slice(extents);
        Some(segments)
    }

    /// What [`Segments::new`] takes.
    pub(super) fn parts(&self) -> (u16, u16, &[u8]) {
        (self.stored, self.zeroed, self.extents[..self.stored.count_ones() as usize].as_flattened())
    }

    pub fn are_all_absent(&self) -> bool {
        self.stored | self.zeroed == 0
    }

    pub fn get(&self, segment: u8) -> Mapping {
        let (bit, rank) = self.locate(segment);
        if self.stored & bit != 0 {
            Mapping::Stored(Extent(u32::from_le_bytes(self.extents[rank])))
        } else {
            self.uniform(bit)
        }
    }

    pub fn all(&self) -> [Mapping; CHUNK_SEGMENTS] {
        let mut all = std::array::from_fn(|at| self.uniform(1 << at));
        self.stored().for_each(|(at, extent)| all[usize::from(at)] = Mapping::Stored(extent));
        all
    }

    /// In order.
    pub fn stored(&self) -> impl Iterator<Item = (u8, Extent)> {
        let extents = self.extents.iter().map(|bytes| Extent(u32::from_le_bytes(*bytes)));
        positions(self.stored.into()).zip(extents)
    }

    /// Returns what the segment was.
    pub fn replace(&mut self, segment: u8, new: Mapping) -> Mapping {
        let (old, (bit, rank)) = (self.get(segment), self.locate(segment));
        if old.extent().is_some() {
            self.extents[rank] = [0; 4];
            self.extents[rank..].rotate_left(1);
        }
        (self.stored, self.zeroed) = (self.stored & !bit, self.zeroed & !bit);
        match new {
            Mapping::Absent => {}
            Mapping::Zeroed => self.zeroed |= bit,
            Mapping::Stored(extent) => {
                self.stored |= bit;
                self.extents[rank..].rotate_right(1);
                self.extents[rank] = extent.0.to_le_bytes();
            }
        }
        old
    }

    /// The segment's bit, and how many stored ones come before it.
    fn locate(&self, segment: u8) -> (u16, usize) {
        let bit = 1_u16.checked_shl(segment.into()).expect("the chunk has such a segment");
        (bit, (self.stored & (bit - 1)).count_ones() as usize)
    }

    /// For a segment that is not stored.
    fn uniform(&self, bit: u16) -> Mapping {
        if self.zeroed & bit == 0 { Mapping::Absent } else { Mapping::Zeroed }
    }
}

#[cfg(test)]
mod tests {
    use ballast_cast::Cast;
    use ballast_wire::Position;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::index::{Chunk, packed};

    #[test]
    fn segments_behave_as_an_array_does_and_survive_packing() {
        let (mut segments, mut model) = (Segments::default(), [Mapping::Absent; CHUNK_SEGMENTS]);
        let mut rng = StdRng::seed_from_u64(1);
        for step in 0..20_000 {
            let at = rng.random_range(0..CHUNK_SEGMENTS);
            let kinds = [Mapping::Absent, Mapping::Zeroed, Mapping::Stored(Extent(rng.random()))];
            let kind = if rng.random_bool(0.9) { step / 200 % 3 } else { rng.random_range(0..3) };
            let old = std::mem::replace(&mut model[at], kinds[kind]);
            assert_eq!((segments.replace(at.exact(), kinds[kind]), segments.all()), (old, model));
            let chunk = Chunk { version: Position::UNSYNCED, segments };
            assert_eq!(packed::unpack(&packed::pack(&chunk)), Some(chunk));
        }
    }
}
