//! Which extents are in use.
//!
//! An extent is in use while a segment is stored in it, or an entry in a tail will need it. One that
//! goes out of use is *cooling*: the last checkpoint still counts on it. Blocks that come through the
//! journal may have it at once, since generations reach the disk in order. Whatever is written before
//! its record is durable, a large entry or a discard, must wait until it is *clean*.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::extent_set::ExtentSet;
use crate::layout::{Extent, Layout};

/// The most extents that are passed to the device as trimmed at once.
const MAX_DISCARD_EXTENTS: u32 = 16;

/// Why an extent goes out of use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Its segment was trimmed or deleted, which the device should hear of.
    Trimmed,
    /// Another took its place. It will soon be written again.
    Replaced,
}

#[derive(Debug)]
pub struct Extents {
    capacity: u32,
    spare: u32,
    in_use: u32,
    /// Those in use by large entries that will replace another, and so count against the spare ones.
    borrowed: u32,
    clean: ExtentSet,
    /// With the generation that released each.
    cooling: BTreeMap<Extent, (u64, Release)>,
    /// The clean ones that the device has yet to hear of.
    trimmed: ExtentSet,
    /// None from this one on has ever been in use.
    high_water: u32,
}

impl Extents {
    /// Every extent is clean.
    pub fn new(layout: &Layout) -> Self {
        let (shape, extents) = (&layout.shape, layout.extents_end());
        let mut clean = ExtentSet::new(extents);
        layout.extents().for_each(|extent| clean.insert(extent));
        Self {
            capacity: shape.capacity(),
            spare: shape.spare_extents(),
            in_use: 0,
            borrowed: 0,
            clean,
            cooling: BTreeMap::new(),
            trimmed: ExtentSet::new(extents),
            high_water: 0,
        }
    }

    /// How many count against the capacity.
    pub fn used(&self) -> u32 {
        self.in_use - self.borrowed
    }

    pub fn available(&self) -> u32 {
        self.capacity.saturating_sub(self.used())
    }

    pub fn high_water(&self) -> Extent {
        Extent(self.high_water)
    }

    /// Extents below this have been in use before the store was opened, and may be owed a discard.
    pub fn raise_high_water(&mut self, to: u32) {
        self.high_water = self.high_water.max(to);
    }

    pub fn is_unused(&self, extent: Extent) -> bool {
        self.clean.contains(extent) || self.cooling.contains_key(&extent)
    }

    /// The lowest, which keeps a sparse file small.
    pub fn first_clean(&self) -> Option<Extent> {
        self.clean.first()
    }

    /// So many unused extents, which must be available. They stay unused until they are taken.
    pub fn choose(&mut self, count: usize) -> impl Iterator<Item = Extent> {
        let pop = || self.clean.first().inspect(|&extent| _ = self.clean.remove(extent));
        let clean: smallvec::SmallVec<[_; 2]> = std::iter::from_fn(pop).take(count).collect();
        clean.iter().for_each(|&extent| self.clean.insert(extent));
        clean.into_iter().chain(self.cooling.keys().copied()).take(count)
    }

    /// Says whether it was unused.
    pub fn take(&mut self, extent: Extent) -> bool {
        let was_unused = self.clean.remove(extent) || self.cooling.remove(&extent).is_some();
        if was_unused {
            self.trimmed.remove(extent);
            self.in_use += 1;
            self.high_water = self.high_water.max(extent.0 + 1);
        }
        was_unused
    }

    pub fn release(&mut self, extent: Extent, generation: u64, why: Release) {
        assert!(!self.is_unused(extent), "an extent is released once");
        self.in_use -= 1;
        self.cooling.insert(extent, (generation, why));
    }

    /// Whether another may be borrowed, and yet every available segment find an extent.
    pub fn can_borrow(&self) -> bool {
        self.borrowed + self.max_discard() < self.spare
    }

    pub fn borrow(&mut self) {
        self.borrowed += 1;
    }

    pub fn repay(&mut self) {
        self.borrowed -= 1;
    }

    /// The generation with this number has been checkpointed.
    pub fn cool(&mut self, generation: u64) {
        for (extent, (_, why)) in self.cooling.extract_if(.., |_, (at, _)| *at <= generation) {
            self.clean.insert(extent);
            if why == Release::Trimmed {
                self.trimmed.insert(extent);
            }
        }
    }

    /// No record says what the device has heard, so after a start it is told of every gap again.
    pub fn forget_discards(&mut self) {
        let gaps = (0..self.high_water).map(Extent).filter(|&extent| self.clean.contains(extent));
        gaps.for_each(|extent| self.trimmed.insert(extent));
    }

    /// Some trimmed extents that lie together, which nobody can have until [`Extents::end_discard`].
    pub fn begin_discard(&mut self, layout: &Layout) -> Option<Range<u32>> {
        let Extent(first) = self.trimmed.first()?;
        let limit = first + self.max_discard().min(layout.left_in_region(Extent(first)));
        let end = (first..limit).find(|&at| !self.trimmed.remove(Extent(at))).unwrap_or(limit);
        (first..end).for_each(|at| _ = self.clean.remove(Extent(at)));
        Some(first..end)
    }

    pub fn end_discard(&mut self, extents: Range<u32>) {
        extents.for_each(|at| self.clean.insert(Extent(at)));
    }

    fn max_discard(&self) -> u32 {
        MAX_DISCARD_EXTENTS.min(self.spare / 4)
    }
}
