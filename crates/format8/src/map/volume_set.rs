//! A set of volumes that stays small when they come in runs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::map::VolumeId;

/// Runs of ids, first to last. The set of deleted volumes has at most one run for each live one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSet(BTreeMap<u64, u64>);

/// Consecutive ids.
pub type Run = RangeInclusive<u64>;

impl VolumeSet {
    /// Whether the volume is in the set.
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.covers(&(volume.0..=volume.0))
    }

    /// Whether all of `run` is.
    pub fn covers(&self, run: &Run) -> bool {
        self.0.range(..=run.start()).next_back().is_some_and(|(_, last)| run.end() <= last)
    }

    /// Adds a volume.
    pub fn insert(&mut self, volume: VolumeId) {
        self.insert_run(volume.0..=volume.0);
    }

    /// Joins the runs that it overlaps or touches.
    fn insert_run(&mut self, run: Run) {
        let (mut first, mut last) = run.into_inner();
        while let Some((&start, &end)) = self.0.range(..=last.saturating_add(1)).next_back()
            && end.saturating_add(1) >= first
        {
            self.0.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.0.insert(first, last);
    }

    /// In rising order.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.0.iter().map(|(first, last)| *first..=*last)
    }

    /// Whether the set has no volume.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Extend<Run> for VolumeSet {
    fn extend<I: IntoIterator<Item = Run>>(&mut self, runs: I) {
        for run in runs {
            if !self.covers(&run) {
                self.insert_run(run);
            }
        }
    }
}

impl FromIterator<VolumeId> for VolumeSet {
    fn from_iter<I: IntoIterator<Item = VolumeId>>(volumes: I) -> Self {
        let mut set = Self::default();
        volumes.into_iter().for_each(|volume| set.insert(volume));
        set
    }
}
