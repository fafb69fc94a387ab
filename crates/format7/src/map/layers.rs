//! Layers: how one volume's chunks hold its present and all of its snapshots.
//!
//! A layer is numbered above every layer that lies beneath it. So a set of numbers says all that a
//! node needs to know: each block comes from the highest layer of the set that has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::map::{Epoch, VolumeId};

/// A set of one volume's layers, as rising ranges from first to last. Only a rollback makes a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerSet(pub Vec<(u32, u32)>);

impl LayerSet {
    /// Every layer from the bottom up to `top`.
    pub(crate) fn up_to(top: u32) -> Self {
        Self(vec![(0, top)])
    }

    /// Adds the layers from `first` to `last`, which lie above all that are in the set.
    pub(crate) fn extend(&mut self, first: u32, last: u32) {
        assert!(first <= last && self.top().is_none_or(|top| top < first));
        match self.0.last_mut() {
            Some((_, end)) if *end + 1 == first => *end = last,
            _ => self.0.push((first, last)),
        }
    }

    /// Whether `layer` is in the set.
    pub(crate) fn contains(&self, layer: u32) -> bool {
        let at = self.0.partition_point(|&(_, last)| last < layer);
        self.0.get(at).is_some_and(|&(first, _)| first <= layer)
    }

    /// The lowest layer.
    pub(crate) fn bottom(&self) -> Option<u32> {
        self.0.first().map(|&(first, _)| first)
    }

    /// The highest layer.
    pub(crate) fn top(&self) -> Option<u32> {
        self.0.last().map(|&(_, last)| last)
    }

    /// The first and last layer of each range.
    pub(crate) fn ranges(&self) -> &[(u32, u32)] {
        &self.0
    }

    /// Cuts the layers of `sets` into rising ranges, none of which any set holds only a part of.
    pub(crate) fn pieces<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Vec<(u32, u32)> {
        let ranges = sets.into_iter().flat_map(|set| &set.0);
        let mut cuts: Vec<u32> = ranges.flat_map(|&(first, last)| [first, last + 1]).collect();
        cuts.sort_unstable();
        cuts.dedup();
        cuts.windows(2).map(|pair| (pair[0], pair[1] - 1)).collect()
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
    pub(crate) fn new(last: u32, views: &[&LayerSet]) -> Self {
        let all = LayerSet::up_to(last);
        let mut classes = BTreeMap::<_, LayerSet>::new();
        for (first, last) in LayerSet::pieces(views.iter().copied().chain([&all])) {
            // In a tree, two sets of readers that share one are nested: one and a count name a set.
            let mut readers = views.iter().enumerate().filter(|(_, view)| view.contains(first));
            let class = readers.next().map(|(reader, _)| (reader, readers.count()));
            classes.entry(class).or_default().extend(first, last);
        }
        let dead = classes.remove(&None).unwrap_or_default();
        Self { dead, runs: classes.into_values().filter(|run| run.bottom() < run.top()).collect() }
    }
}
