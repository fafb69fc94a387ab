//! Layers: how one volume's chunks hold its present and all of its snapshots.
//!
//! A layer is numbered above every layer that lies beneath it. So a set of numbers says all that a
//! node needs to know: each block comes from the highest layer of the set that has it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::map::{Epoch, VolumeId};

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

    /// Cuts the layers of `sets` into rising ranges, none of which any set holds only a part of.
    pub fn pieces<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Vec<(u32, u32)> {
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
