//! The member that a group of two last dropped.
//!
//! It holds writes that three members acknowledged, and that two old disks could otherwise take with
//! them. A disk that goes back so far is convicted by its mark, but only once the monitors have a mark
//! from after the drop. A member that restarts unproved before that has the group wait for the former
//! one. That is done by naming it a learner, alive or not: without a witness, peering hears them all.

use ballast_map::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Former {
    pub node: NodeId,
    pub dropped_in: Epoch,
    /// A member may have gone back to before the drop unseen, and the group has not been active since.
    pub may_be_needed: bool,
}

impl Former {
    /// A member has restarted unproved, and its last saved mark was sent under the map of `marked_in`.
    pub(super) fn note_unproved(&mut self, marked_in: Epoch) {
        self.may_be_needed |= marked_in < self.dropped_in;
    }
}
