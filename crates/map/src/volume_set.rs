//! A set of volumes that stays small when they come in runs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// Runs of [numbers](VolumeId::number), first to last. The set of deleted volumes has at most one run for each live one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSet(BTreeMap<u64, u64>);

/// Consecutive numbers.
pub type Run = RangeInclusive<u64>;

/// Runs in rising order, made small for a disk or a file: how far each starts from the end of the
/// last, and how far it goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(Vec<(u64, u64)>);

impl VolumeSet {
    /// Whether the volume is in the set.
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.covers(&run_of(volume))
    }

    /// Whether all of `run` is.
    pub fn covers(&self, run: &Run) -> bool {
        self.0.range(..=run.start()).next_back().is_some_and(|(_, last)| run.end() <= last)
    }

    /// Adds a volume.
    pub fn insert(&mut self, volume: VolumeId) {
        self.insert_run(run_of(volume));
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

fn run_of(volume: VolumeId) -> Run {
    volume.number().0..=volume.number().0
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

impl Runs {
    /// It ends early if they make no sense.
    pub fn iter(&self) -> impl Iterator<Item = Run> {
        self.0.iter().scan(0, |end: &mut u64, &(gap, length)| {
            let first = end.checked_add(gap)?;
            *end = first.checked_add(length)?;
            Some(first..=*end)
        })
    }

    /// What they take, at seven bits to the byte.
    pub fn bytes(&self) -> usize {
        let of = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
        self.0.iter().map(|&(gap, length)| of(gap) + of(length)).sum()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_merge_into_one_run() {
        let mut set = VolumeSet::default();
        for id in [3, 1, 5, 2, 2] {
            set.insert(VolumeId(id));
        }
        assert_eq!(set.0, BTreeMap::from([(1, 3), (5, 5)]));
        assert!(set.contains(VolumeId(2)) && !set.contains(VolumeId(4)));
        set.extend([9..=9, 20..=30, 2..=8]);
        assert!(set.runs().collect::<Runs>().iter().eq([1..=9, 20..=30]));
    }
}
