//! The checksum of every block, as of the checkpoint being written.
//!
//! Checksums lie in pages of one sector, apart from the data. Memory and the image hold a *digest* for
//! each extent, a CRC of its checksums, so a page that is stale or misplaced fails just as a rotten
//! one does, even if its data is stale to match. A page has two sides and is rewritten on the other,
//! so a torn write never touches the side that the root vouches for.
//!
//! Every page is written twice, and its *twin* is read if it fails. Other nodes cannot stand in for
//! that: one that has missed a write to the chunk has checksums that nothing shows to be current.
//!
//! A new checksum does not go to its page at once, which would cost a read and a write for each
//! random write. It stays *loose*, in memory and in the image, until the page has gathered enough.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::SEGMENT_BLOCKS;
use ballast_wire::Checksum;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::frame::crc;
use crate::layout::{Extent, SUMS_BYTES};
use crate::sparse::{POSITIONS, Sparse};

/// An extent with this many loose checksums is worth rewriting the page for.
const RIPE: usize = 32;
/// What having any loose checksums costs an extent in memory, counted in checksums.
const EXTENT_WEIGHT: usize = 4;

/// Beyond this, a page with a damaged twin waits until it is read again.
const MAX_FLAWED: usize = 1 << 16;

/// The lowest bit is the page's side. The rest is the CRC, or else it is the checksum that every
/// block has, a hole's or a zeroed one's, and the page is not to be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] pub u32);

impl Digest {
    #[expect(clippy::cast_possible_truncation, reason = "a small constant")]
    const MIN_CRC: u32 = Checksum::ZEROED.0 as u32 + 1;

    /// For checksums that lie on this side.
    pub fn of(sums: &[u8], side: usize) -> Self {
        Self(((crc(sums) >> 33) as u32).max(Self::MIN_CRC) << 1).on_side(side)
    }

    /// The checksum of every block that has no loose one, if the page has nothing to say.
    pub fn background(self) -> Option<Checksum> {
        (self.0 >> 1 < Self::MIN_CRC).then_some(Checksum(u64::from(self.0 >> 1)))
    }

    pub fn side(self) -> usize {
        (self.0 & 1) as usize
    }

    pub fn on_side(self, side: usize) -> Self {
        Self(self.0 & !1 | u32::from(side == 1))
    }

    pub fn matches(self, sums: &[u8]) -> bool {
        sums.len() == SUMS_BYTES && self == Self::of(sums, self.side())
    }
}

pub fn sum_in(sums: &[u8], at: u8) -> Checksum {
    Checksum(u64::from_le_bytes(sums.as_chunks().0[usize::from(at)]))
}

/// By position in the extent. On a large disk most extents never get a second.
pub type Loose = Sparse<Checksum>;
/// Loose checksums with their positions, as they came.
type Added = SmallVec<[(u8, Checksum); 1]>;

/// What has become of one extent's checksums since the last checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub extent: Extent,
    /// A new one, which also ends the earlier loose checksums.
    pub digest: Option<Digest>,
    pub loose: Added,
}

#[derive(Debug)]
pub struct Sums {
    /// As plain numbers, so that those of unused extents take no real memory.
    digests: Vec<u32>,
    /// In rows of consecutive extents, as far as the highest that has had any.
    loose: Vec<Sparse<Loose>>,
    /// What an extent has that has none.
    none: Loose,
    ripe: BTreeSet<Extent>,
    /// Those whose checksums were found in only one of the twins.
    flawed: BTreeSet<Extent>,
    weight: usize,
    /// The new digest and loose checksums of each, as in a [`Change`].
    changed: BTreeMap<Extent, (Option<Digest>, Added)>,
}

/// The row of an extent's loose checksums, and their position in it.
fn row_of(Extent(number): Extent) -> (usize, u8) {
    let row = number / u32::from(POSITIONS);
    (row as usize, number.to_le_bytes()[0] % POSITIONS)
}

fn weight_of(loose: &Loose) -> usize {
    if loose.is_empty() { 0 } else { loose.len() + EXTENT_WEIGHT }
}

impl Sums {
    pub fn new(extents: u32) -> Self {
        let (none, ripe, flawed, changed) = Default::default();
        let loose = Vec::with_capacity(row_of(Extent(extents)).0 + 1);
        Self { digests: vec![0; extents as usize], loose, none, ripe, flawed, weight: 0, changed }
    }

    pub fn digest(&self, extent: Extent) -> Digest {
        Digest(self.digests[extent.0 as usize])
    }

    pub fn loose(&self, extent: Extent) -> &Loose {
        let (row, at) = row_of(extent);
        self.loose.get(row).and_then(|row| row.get(at)).unwrap_or(&self.none)
    }

    /// Whether the page on the disk has anything left to say of the extent.
    pub fn needs_page(&self, extent: Extent) -> bool {
        self.digest(extent).background().is_none()
            && self.loose(extent).len() < usize::from(SEGMENT_BLOCKS)
    }

    /// The memory that loose checksums take, counted in checksums.
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn weight_of(&self, extent: Extent) -> usize {
        weight_of(self.loose(extent))
    }

    pub fn first_ripe(&self) -> Option<Extent> {
        self.ripe.first().copied()
    }

    pub fn pop_ripe(&mut self) -> Option<Extent> {
        self.ripe.pop_first()
    }

    /// Has the next checkpoint write the extent's page again.
    pub fn note_flawed(&mut self, extent: Extent) {
        if self.flawed.len() < MAX_FLAWED && self.flawed.insert(extent) {
            tracing::warn!(extent = extent.0, "a checksum page is damaged, but its twin is sound");
        }
    }

    pub fn has_flawed(&self) -> bool {
        !self.flawed.is_empty()
    }

    /// Only as a checkpoint begins, or reads could keep it from ending.
    pub fn ripen_flawed(&mut self) {
        self.ripe.append(&mut self.flawed);
    }

    /// The extents with loose checksums from `first` on, going round once.
    pub fn loose_from(&self, first: Extent) -> impl Iterator<Item = Extent> {
        let earlier = self.loose_in(Extent(0)..first);
        self.loose_in(first..Extent(u32::MAX)).chain(earlier).map(|(extent, _)| extent)
    }

    /// The loose checksums of some consecutive extents.
    pub fn loose_in(&self, extents: Range<Extent>) -> impl Iterator<Item = (Extent, &Loose)> {
        let Range { start, end } = extents;
        let firsts = (start.0 - start.0 % u32::from(POSITIONS)..end.0).step_by(POSITIONS.into());
        let rows = firsts.zip(self.loose.iter().skip(row_of(start).0));
        let all = rows.flat_map(|(first, row)| {
            row.iter().map(move |(at, loose)| (Extent(first + u32::from(at)), loose))
        });
        all.filter(move |(extent, _)| (start..end).contains(extent))
    }

    pub fn digests_of(&self, extents: Range<Extent>) -> &[u32] {
        &self.digests[extents.start.0 as usize..extents.end.0 as usize]
    }

    /// Takes new checksums for some of the extent's blocks.
    pub fn put(&mut self, extent: Extent, sums: impl Iterator<Item = (u8, Checksum)>) {
        let sums: Added = sums.collect();
        self.load_sums(extent, &sums);
        self.changed.entry(extent).or_default().1.extend_from_slice(&sums);
    }

    /// Gives every block of the extent this checksum, which has no bytes.
    pub fn empty(&mut self, extent: Extent, background: Checksum) {
        let digest = Digest(background.0.exact::<u32>() << 1).on_side(self.digest(extent).side());
        if digest != self.digest(extent) || !self.loose(extent).is_empty() {
            self.set(extent, digest);
        }
    }

    /// The digest takes the place of the extent's loose checksums.
    pub fn set(&mut self, extent: Extent, digest: Digest) {
        self.load_digest(extent, digest);
        self.changed.insert(extent, (Some(digest), Added::new()));
    }

    /// For the image.
    pub fn pop_change(&mut self) -> Option<Change> {
        self.changed.pop_first().map(|(extent, (digest, loose))| Change { extent, digest, loose })
    }

    /// [`Sums::put`], for what the image holds already.
    pub fn load_sums(&mut self, extent: Extent, sums: &[(u8, Checksum)]) {
        assert!(!sums.is_empty(), "only an extent that has some is in a row");
        let (row, at) = row_of(extent);
        if row >= self.loose.len() {
            self.loose.resize_with(row + 1, Sparse::default);
        }
        let loose = self.loose[row].get_or_default(at);
        self.weight -= weight_of(loose);
        loose.reserve(sums.len());
        sums.iter().for_each(|&(at, sum)| _ = loose.insert(at, sum));
        self.weight += weight_of(loose);
        if loose.len() >= RIPE {
            self.ripe.insert(extent);
        }
    }

    /// [`Sums::set`], for what the image holds already.
    pub fn load_digest(&mut self, extent: Extent, digest: Digest) {
        self.digests[extent.0 as usize] = digest.0;
        let (row, at) = row_of(extent);
        if let Some(loose) = self.loose.get_mut(row).and_then(|row| row.remove(at)) {
            self.weight -= weight_of(&loose);
            self.ripe.remove(&extent);
        }
    }

    /// The same for consecutive extents.
    pub fn load_digests(&mut self, first: Extent, digests: &[[u8; 4]]) {
        let end = Extent(first.0 + digests.len().clamped::<u32>());
        for extent in self.loose_in(first..end).map(|(extent, _)| extent).collect::<Vec<_>>() {
            self.load_digest(extent, Digest::default());
        }
        for (own, digest) in self.digests[first.0 as usize..].iter_mut().zip(digests) {
            *own = u32::from_le_bytes(*digest);
        }
    }
}
