//! A flattened clone keeps its parent until the copy is as safe as the parent was. From format 9 on.
//!
//! While a node is away, the copy is made on two disks. If a block is lost on both, the one good copy is
//! that node's of the parent. So the clone stays linked until each of its groups has had three sound
//! members, and is flattened again if it loses a copied block before then.

use std::collections::BTreeSet;

use ballast_map::VolumeId;
use serde::{Deserialize, Serialize};

use super::State;

/// The clones that are in one of those two stages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    /// Their copies have yet to be seen on three sound members.
    pub unconfirmed: BTreeSet<VolumeId>,
    /// They are being flattened again. That is done once, since it may not mend the block.
    repeated: BTreeSet<VolumeId>,
}

impl Copies {
    pub(super) fn note_made(&mut self, clone: VolumeId, has_given_up_lost: bool) {
        if !self.repeated.remove(&clone) && !has_given_up_lost {
            self.unconfirmed.insert(clone);
        }
    }

    pub(super) fn forget(&mut self, clone: VolumeId) {
        self.unconfirmed.remove(&clone);
        self.repeated.remove(&clone);
    }
}

impl State {
    pub(super) fn confirm_copy(&mut self, clone: VolumeId) {
        if self.tail.copies.unconfirmed.remove(&clone) {
            self.settle(clone);
        }
    }

    /// After a salvage a parent may be older than its copy, and after a restore it may have been freed.
    pub(super) fn confirm_all_copies(&mut self) {
        self.forest.unsettled.append(&mut self.tail.copies.unconfirmed);
    }

    pub(super) fn copy_again(&mut self, clone: VolumeId) {
        if self.catalogue.get(clone).is_none() || self.catalogue.check_numbers(1).is_err() {
            self.confirm_copy(clone);
        } else if self.tail.copies.unconfirmed.remove(&clone) {
            self.tail.copies.repeated.insert(clone);
            self.set_is_copied(clone, false);
            self.begin_flattening(clone).expect("there is a number for its export");
        }
    }
}
