//! A set of volumes that stays small when they come in runs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::map::VolumeId;

/// Runs of ids, first to last. The set of deleted volumes has at most one run for each live one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSet(pub BTreeMap<u64, u64>);

/// Consecutive ids.
pub type Run = RangeInclusive<u64>;

/// Runs in rising order, made small for a disk or a file: how far each starts from the end of the
/// last, and how far it goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(pub Vec<(u64, u64)>);

impl VolumeSet {
    /// Whether all of `run` is.
    pub(crate) fn covers(&self, run: &Run) -> bool {
        self.0.range(..=run.start()).next_back().is_some_and(|(_, last)| run.end() <= last)
    }

    /// Adds a volume.
    pub(crate) fn insert(&mut self, volume: VolumeId) {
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

impl FromIterator<Run> for Runs {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let steps = runs.into_iter().scan(0, |end, run| {
            let (first, last) = run.into_inner();
            Some((first - std::mem::replace(end, last), last - first))
        });
        Self(steps.collect())
    }
}
