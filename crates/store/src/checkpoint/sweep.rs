//! The round that copies the whole index, and then every digest, into the image a little at a time.

use ballast_cast::Cast;
use ballast_map::ChunkKey;
use serde::{Deserialize, Serialize};

use super::image::{ImageItem, Run};
use crate::Core;
use crate::index::{HashRange, packed};
use crate::layout::Extent;

/// A mark says how far the sweep has come in all. Within a lap, the reversed hashes of the index
/// come first, and then the extents. A small, busy disk makes fifty laps a second, so marks wrap.
const LAP: u64 = 1 << 33;
const FIRST_EXTENT: u64 = 1 << 32;
/// An item takes the digests of up to this many extents, and ends sooner if it has many loose checksums.
const ITEM_EXTENTS: u32 = 128;
const ITEM_LOOSE_BYTES: usize = 400;

/// Where the sweep goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// Everything before this has been swept.
    pub mark: u64,
    /// The shard that begins there, if it has been swept in part, and its next key.
    within: Option<(HashRange, ChunkKey)>,
}

impl Sweep {
    /// At the start of a lap which is more than a lap beyond anything that `self` has written.
    pub fn afresh(self) -> Self {
        Self { mark: (self.mark / LAP * LAP).wrapping_add(2 * LAP), within: None }
    }

    /// Whether it has gone a whole lap beyond `mark`, which is less than 2^30 laps away.
    pub fn has_lapped(&self, mark: u64) -> bool {
        self.mark.wrapping_sub(mark).cast_signed() >= LAP.cast_signed()
    }

    /// Nothing from this mark on has been swept.
    pub fn untouched(&self) -> u64 {
        self.within.map_or(self.mark, |(shard, _)| self.mark / LAP * LAP + shard.end())
    }

    /// Moves on a little, and returns what it passed, if that was anything.
    pub fn step(&mut self, core: &Core) -> Option<ImageItem> {
        let (lap, at) = (self.mark / LAP * LAP, self.mark % LAP);
        match u32::try_from(at) {
            Ok(reversed) => self.step_index(lap, reversed, core),
            Err(_) => self.step_digests(lap, Extent((at - FIRST_EXTENT).clamped::<u32>()), core),
        }
    }

    fn step_index(&mut self, lap: u64, reversed: u32, core: &Core) -> Option<ImageItem> {
        let (index, within) = (&core.state.index, self.within.take());
        let Some(shard) = index.next_shard(reversed) else {
            self.mark = lap + FIRST_EXTENT;
            return None;
        };
        // A shard that has been divided meanwhile is begun again.
        let from = within.filter(|(old, _)| *old == shard).map(|(_, from)| from);
        let mut run = Run::default();
        self.mark = lap + shard.end();
        for (key, body) in index.in_shard(shard, from.unwrap_or_default()) {
            if run.is_full() {
                (self.mark, self.within) = (lap + u64::from(shard.start), Some((shard, key)));
                break;
            }
            let body = core.state.dirty.at_boundary(key).unwrap_or(body);
            if body != packed::REMOVED {
                run.push(key, body);
            }
        }
        run.finish().map(ImageItem::SweptChunks)
    }

    fn step_digests(&mut self, lap: u64, first: Extent, core: &Core) -> Option<ImageItem> {
        let mut end = Extent(first.0.saturating_add(ITEM_EXTENTS).min(core.sums_end().0));
        if first >= end {
            self.mark = lap.wrapping_add(LAP);
            return None;
        }
        let mut loose = Vec::with_capacity(2 * ITEM_LOOSE_BYTES);
        for (extent, sums) in core.sums.loose_in(first..end) {
            if loose.len() >= ITEM_LOOSE_BYTES {
                end = extent;
                break;
            }
            for (at, sum) in sums.iter() {
                loose.extend_from_slice(&[(extent.0 - first.0).exact::<u8>(), at]);
                loose.extend_from_slice(&sum.0.to_le_bytes());
            }
        }
        self.mark = lap + FIRST_EXTENT + u64::from(end.0);
        let digests: Vec<_> =
            core.sums.digests_of(first..end).iter().map(|it| it.to_le_bytes()).collect();
        Some(ImageItem::SweptSums {
            first,
            digests: digests.into_flattened().into(),
            loose: loose.into(),
        })
    }
}
