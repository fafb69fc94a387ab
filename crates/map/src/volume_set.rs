//! A set of volumes that stays small when they come in runs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// Runs of ids, first to last. The set of deleted volumes has at most one run for each live one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSet(BTreeMap<u32, u32>);

impl VolumeSet {
    /// Whether the volume is in the set.
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.0.range(..=volume.0).next_back().is_some_and(|(_, &last)| volume.0 <= last)
    }

    /// Adds a volume, and joins the runs on either side of it.
    pub fn insert(&mut self, volume: VolumeId) {
        if self.contains(volume) {
            return;
        }
        let id = volume.0;
        let last = id.checked_add(1).and_then(|next| self.0.remove(&next)).unwrap_or(id);
        match self.0.range_mut(..id).next_back() {
            Some((_, end)) if *end + 1 == id => *end = last,
            _ => drop(self.0.insert(id, last)),
        }
    }

    /// Whether the set has no volume.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
    }
}
