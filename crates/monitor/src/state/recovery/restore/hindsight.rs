//! Whether the best complete copy of a group can be taken for current.
//!
//! A member that has been dropped does not know it, and its copy stays complete. Only the backup, or the
//! members that went on without it, can say so.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ballast_map::{Group, GroupId, NodeId};
use ballast_wire::{CopyState, Position};

use super::Inventory;
use crate::state::{Doubts, State};

/// The backup's groups, as they were before the restore began to change them.
pub struct Hindsight {
    groups: Vec<(Group, Doubts)>,
    /// The nodes that may have lost copies since.
    forgetful: BTreeSet<NodeId>,
}

impl Hindsight {
    pub fn of(backup: &State, inventories: &[Inventory]) -> Self {
        let has_lost_its_disk = |it: &&Inventory| match backup.nodes.get(&it.node) {
            Some(node) => node.has_lost_its_disk(&it.boot),
            None => {
                it.copies.is_empty()
                    || it.has_blank_copies
                    || it.remnants.iter().any(|(_, state, _)| *state == CopyState::Incomplete)
            }
        };
        Self {
            groups: backup.map.groups.iter().cloned().zip(backup.doubts.iter().cloned()).collect(),
            forgetful: inventories.iter().filter(has_lost_its_disk).map(|it| it.node).collect(),
        }
    }

    /// `holders` have the group's complete copies, the furthest first.
    pub fn may_trust(&self, id: GroupId, holders: &[(Reverse<Position>, NodeId)]) -> bool {
        let Some(&(Reverse(best), _)) = holders.first() else { return true };
        let (group, doubts) = &self.groups[id.0 as usize % self.groups.len()];
        let was_member =
            holders.iter().any(|(_, it)| group.acting.contains(it) && !doubts.is_behind(*it));
        // The group may have moved to any of them.
        let silenced = self.forgetful.iter().filter(|node| holders.iter().all(|it| it.1 != **node));
        let may_have_been_dropped = silenced.count() > 1
            && holders.get(1).is_none_or(|(Reverse(last), _)| last.interval < best.interval);
        (was_member || best.interval > group.interval) && !may_have_been_dropped
    }
}
