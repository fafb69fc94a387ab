//! A flattened clone's parent is kept until the copy is as safe as the parent was.
//!
//! While a node is away the copy is made on two disks. If a block rots on both, the one good copy is
//! that node's of the parent. No view has such a parent in it, and to keep it only puts off its freeing.

use std::collections::BTreeMap;

use ballast_map::{LayerSet, VolumeId};
use serde::{Deserialize, Serialize};

use super::tree::Parent;
use crate::state::State;

/// The parent of each such clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Originals(BTreeMap<VolumeId, Parent>);

impl Originals {
    /// Those whose parents are kept.
    pub fn clones(&self) -> impl Iterator<Item = VolumeId> {
        self.0.keys().copied()
    }

    /// Whether the clone's parent is kept.
    pub fn are_kept_for(&self, clone: VolumeId) -> bool {
        self.0.contains_key(&clone)
    }

    pub(crate) fn include(&self, snapshot: VolumeId) -> bool {
        self.0.values().any(|parent| parent.snapshot == snapshot)
    }
}

impl State {
    pub(crate) fn keep_original(&mut self, clone: VolumeId) {
        self.tail.originals.0.extend(self.forest.trees[&clone].parent.map(|it| (clone, it)));
    }

    pub(crate) fn release_original(&mut self, clone: VolumeId) {
        if let Some(parent) = self.tail.originals.0.remove(&clone) {
            self.settle(parent.volume);
        }
    }

    /// The clones whose kept parents have been deleted, and so take room for nothing else.
    pub fn clones_with_deleted_originals(&self) -> impl Iterator<Item = VolumeId> {
        let is_deleted = |it: &Parent| {
            self.catalogue.get(it.snapshot).is_none()
                && self.forest.trees[&it.volume].snapshots[&it.snapshot].clones.is_empty()
        };
        self.tail.originals.0.iter().filter(move |(_, it)| is_deleted(it)).map(|(clone, _)| *clone)
    }

    /// The volume, layers and size of each snapshot that the clone was copied from, nearest first.
    pub fn originals_of(
        &self,
        clone: VolumeId,
    ) -> impl Iterator<Item = (VolumeId, &LayerSet, u64)> {
        let (kept, trees) = (&self.tail.originals.0, &self.forest.trees);
        let next = |it: &&Parent| kept.get(&it.volume).or(trees[&it.volume].parent.as_ref());
        std::iter::successors(kept.get(&clone), next).map(|it| {
            let snapshot = &trees[&it.volume].snapshots[&it.snapshot];
            (it.volume, &snapshot.layers, snapshot.size)
        })
    }
}
