//! The snapshots that were deleted lately, as runs of numbers.
//!
//! A night's snapshots are numbered one after another, and are later deleted together. So however
//! many they are, they take one run. A run has the epoch of its latest deletion, which is enough for
//! a restore, as it does no harm to repeat an earlier one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, MAX_REWRITES, VolumeId};

/// Up to [`MAX_REWRITES`] runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedSnapshots {
    /// No deletion that is later than this has been forgotten.
    horizon: Epoch,
    latest: Epoch,
    /// From each run's first number to its last, and its epoch.
    runs: BTreeMap<u32, (u32, Epoch)>,
}

impl DeletedSnapshots {
    /// Joins the runs that it touches, and forgets the oldest if there are then too many.
    pub(crate) fn insert(&mut self, mut first: u32, mut last: u32, mut epoch: Epoch) {
        self.latest = self.latest.max(epoch);
        while let Some((&start, &(end, at))) =
            self.runs.range(..=last.saturating_add(1)).next_back()
            && end.saturating_add(1) >= first
        {
            self.runs.remove(&start);
            (first, last, epoch) = (first.min(start), last.max(end), epoch.max(at));
        }
        self.runs.insert(first, (last, epoch));
        if self.runs.len() > MAX_REWRITES {
            let oldest = self.runs.iter().map(|(start, (_, at))| (*at, *start)).min();
            let (at, start) = oldest.expect("there are many");
            self.runs.remove(&start);
            self.horizon = self.horizon.max(at);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        (self.horizon, self.latest) =
            (self.horizon.max(other.horizon), self.latest.max(other.latest));
        other.runs.iter().for_each(|(&first, &(last, epoch))| self.insert(first, last, epoch));
    }

    pub(crate) fn latest(&self) -> Epoch {
        self.latest
    }

    /// The runs that have grown since `epoch`.
    pub(crate) fn after(&self, epoch: Epoch) -> Self {
        let later = self.runs.iter().filter(|(_, (_, at))| *at > epoch);
        Self { runs: later.map(|(first, run)| (*first, *run)).collect(), ..*self }
    }

    /// Whether every deletion after `epoch` is here.
    pub fn reaches(&self, epoch: Epoch) -> bool {
        self.horizon <= epoch
    }

    /// Whether this snapshot is known to be gone.
    pub fn contains(&self, snapshot: VolumeId) -> bool {
        self.runs.range(..=snapshot.0).next_back().is_some_and(|(_, run)| snapshot.0 <= run.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_touch_or_overlap_become_one_with_the_latest_epoch() {
        let mut deleted = DeletedSnapshots::default();
        for (epoch, (first, last)) in (1..).zip([(9, 9), (3, 3), (1, 1), (2, 2), (6, 6), (3, 5)]) {
            deleted.insert(first, last, Epoch(epoch));
        }
        assert_eq!(deleted.runs, BTreeMap::from([(1, (6, Epoch(6))), (9, (9, Epoch(1)))]));
        assert!(deleted.contains(VolumeId(9)) && !deleted.after(Epoch(1)).contains(VolumeId(9)));
    }
}
