//! A flattened clone's parent is kept until the copy is as safe as the parent was. From format 9 on.
//!
//! While a node is away the copy is made on two disks. If a block rots on both, the one good copy is
//! that node's of the parent. No view has such a parent in it, and to keep it only puts off its freeing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::tree::Parent;
use crate::map::VolumeId;
use crate::state::State;

/// The parent of each such clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Originals(BTreeMap<VolumeId, Parent>);

impl Originals {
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
}
