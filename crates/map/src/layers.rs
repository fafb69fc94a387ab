//! Layers: how one volume's chunks hold its present and all of its snapshots.
//!
//! A layer is numbered above every layer that lies beneath it. So a set of numbers says all that a
//! node needs to know: each block comes from the highest layer of the set that has it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, VolumeId};

/// A set of one volume's layers, as rising ranges from first to last. Only a rollback makes a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerSet(Vec<(u32, u32)>);

impl LayerSet {
    /// Every layer from the bottom up to `top`.
    pub fn up_to(top: u32) -> Self {
        Self(vec![(0, top)])
    }

    /// Adds the layers from `first` to `last`, which lie above all that are in the set.
    pub fn extend(&mut self, first: u32, last: u32) {
        assert!(first <= last && self.top().is_none_or(|top| top < first));
        match self.0.last_mut() {
            Some((_, end)) if *end + 1 == first => *end = last,
            _ => self.0.push((first, last)),
        }
    }

    /// Whether `layer` is in the set.
    pub fn contains(&self, layer: u32) -> bool {
        let at = self.0.partition_point(|&(_, last)| last < layer);
        self.0.get(at).is_some_and(|&(first, _)| first <= layer)
    }

    /// The lowest layer.
    pub fn bottom(&self) -> Option<u32> {
        self.0.first().map(|&(first, _)| first)
    }

    /// The highest layer.
    pub fn top(&self) -> Option<u32> {
        self.0.last().map(|&(_, last)| last)
    }

    /// The first and last layer of each range.
    pub fn ranges(&self) -> &[(u32, u32)] {
        &self.0
    }

    /// The layers that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |own, others| own && !others)
    }

    /// The lowest layer that is not in `other`, where both are views of one volume. Those share all
    /// their layers up to a fork and none after it, so the fork is found by halving.
    pub fn lowest_without(&self, other: &Self) -> Option<u32> {
        let (mut shared, mut end) = (0, self.0.len().min(other.0.len()));
        while shared < end {
            let middle = shared.midpoint(end);
            (shared, end) = if self.0[middle] == other.0[middle] {
                (middle + 1, end)
            } else {
                (shared, middle)
            };
        }
        let at_fork = |set: &Self| Self(set.0[shared..].iter().copied().take(2).collect());
        at_fork(self).without(&at_fork(other)).bottom()
    }

    /// The layers that are in one set and not in both.
    pub fn differing(&self, other: &Self) -> Self {
        self.combine(other, |own, others| own != others)
    }

    /// Cuts the layers of `sets` into rising ranges, none of which any set holds only a part of.
    pub fn pieces<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Vec<(u32, u32)> {
        let ranges = sets.into_iter().flat_map(|set| &set.0);
        let mut cuts: Vec<u32> = ranges.flat_map(|&(first, last)| [first, last + 1]).collect();
        cuts.sort_unstable();
        cuts.dedup();
        cuts.windows(2).map(|pair| (pair[0], pair[1] - 1)).collect()
    }

    fn combine(&self, other: &Self, keeps: impl Fn(bool, bool) -> bool) -> Self {
        let mut kept = Self::default();
        for (first, last) in Self::pieces([self, other]) {
            if keeps(self.contains(first), other.contains(first)) {
                kept.extend(first, last);
            }
        }
        kept
    }
}

/// The space that primaries are to win back just now, after deletions and rollbacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reclaim {
    /// Names this round of the work: the epoch at which it began.
    pub round: Epoch,
    /// Empty when there is nothing to do.
    pub plans: BTreeMap<VolumeId, ReclaimPlan>,
}

/// What can be done to one volume's layers without any reader seeing a change. It stays safe for
/// ever, since a new snapshot or a rollback only ever adds a layer to a set that exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReclaimPlan {
    /// Layers that nobody reads.
    pub dead: LayerSet,
    /// Whoever reads one layer of a run reads them all, so they can be merged into one.
    pub runs: Vec<LayerSet>,
}

impl ReclaimPlan {
    /// The plan for the layers up to `last`, if only these `views` of them are still read.
    pub fn new(last: u32, views: &[&LayerSet]) -> Self {
        let all = LayerSet::up_to(last);
        let mut classes = BTreeMap::<_, LayerSet>::new();
        // Monitors do this as they apply a deletion, and a volume may have a view for each of its
        // clones. So the readers are followed in one sweep, from where each begins and ceases to read.
        let mut borders = Vec::new();
        for (reader, view) in views.iter().enumerate() {
            borders.extend(
                view.0.iter().flat_map(|&(first, last)| [(first, reader), (last + 1, reader)]),
            );
        }
        borders.sort_unstable();
        let (mut borders, mut readers) = (borders.into_iter().peekable(), BTreeSet::new());
        for (first, last) in LayerSet::pieces(views.iter().copied().chain([&all])) {
            while let Some((_, reader)) = borders.next_if(|(layer, _)| *layer <= first) {
                if !readers.remove(&reader) {
                    readers.insert(reader);
                }
            }
            // In a tree, two sets of readers that share one are nested: one and a count name a set.
            let class = readers.first().map(|reader| (*reader, readers.len()));
            classes.entry(class).or_default().extend(first, last);
        }
        let dead = classes.remove(&None).unwrap_or_default();
        Self { dead, runs: classes.into_values().filter(|run| run.bottom() < run.top()).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(ranges: &[(u32, u32)]) -> LayerSet {
        LayerSet(ranges.to_vec())
    }

    #[test]
    fn branches_differ_by_what_each_added() {
        let (one, other) = (set(&[(0, 3)]), set(&[(0, 1), (5, 6)]));
        assert_eq!(one.differing(&other), set(&[(2, 3), (5, 6)]));
        assert_eq!(other.without(&one), set(&[(5, 6)]));
        assert!(other.contains(5) && !other.contains(4) && !other.contains(7));
    }

    /// A plan is part of the monitors' state, so it must be release 0.3's, down to the order of its runs.
    #[test]
    fn the_sweep_gives_the_plan_that_counting_each_layers_readers_does() {
        for seed in 0..2000 {
            let dice =
                |step: u32| usize::try_from(crate::mix(seed << 8 | u64::from(step)) >> 40).unwrap();
            let mut tree = vec![LayerSet::up_to(0)];
            for layer in 1..30 {
                let mut view = tree[tree.len() - 1 - dice(layer) % tree.len().min(4)].clone();
                view.extend(layer, layer);
                tree.push(view);
            }
            let views = Vec::from_iter(
                (100..100 + seed % 9).map(|it| &tree[dice(it.try_into().unwrap()) % 30]),
            );
            let mut classes = BTreeMap::<_, LayerSet>::new();
            for layer in 0..30 {
                let mut readers = (0..views.len()).filter(|it| views[*it].contains(layer));
                let class = readers.next().map(|first| (first, readers.count()));
                classes.entry(class).or_default().extend(layer, layer);
            }
            let dead = classes.remove(&None).unwrap_or_default();
            let runs = classes.into_values().filter(|run| run.bottom() < run.top()).collect();
            assert_eq!(ReclaimPlan::new(29, &views), ReclaimPlan { dead, runs });
        }
    }

    /// Counting would take 90 billion steps.
    #[test]
    fn a_plan_for_very_many_views_is_made_at_once() {
        let views = Vec::from_iter((0..300_000).map(|it| LayerSet::up_to(2 * it + 1)));
        let began = std::time::Instant::now();
        assert_eq!(ReclaimPlan::new(599_999, &Vec::from_iter(&views)).runs.len(), views.len());
        assert!(began.elapsed().as_secs() < 20);
    }

    #[test]
    fn a_layer_beneath_a_fork_is_merged_with_neither_branch() {
        let (snapshot, head) = (set(&[(0, 3)]), set(&[(0, 1), (5, 5)]));
        let plan = ReclaimPlan::new(5, &[&snapshot, &head]);
        assert_eq!(plan.dead, set(&[(4, 4)]));
        assert_eq!(plan.runs, [set(&[(2, 3)]), set(&[(0, 1)])]);

        let plan = ReclaimPlan::new(5, &[&head]);
        assert_eq!((plan.dead, plan.runs), (set(&[(2, 4)]), vec![head]));
    }
}
