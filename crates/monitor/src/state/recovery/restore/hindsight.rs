//! Whether the best complete copy of a group can be taken for current.
//!
//! A member that has been dropped does not know it, and its copy stays complete. Only the backup, or the
//! members that went on without it, can say so.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ballast_cast::Cast;
use ballast_map::{ByGroup, Group, GroupId, NodeId, PoolId};
use ballast_wire::{CopyState, Position};

use super::Inventory;
use crate::state::{Doubts, State};

/// The backup's groups, as they were before the restore began to change them.
pub struct Hindsight {
    groups: ByGroup<Group>,
    doubts: ByGroup<Doubts>,
    /// The nodes that may have lost copies since.
    forgetful: BTreeSet<(PoolId, NodeId)>,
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
        let pool_of = |it: &Inventory| {
            let named = || it.pool.as_ref().and_then(|name| backup.find_pool(name).ok());
            let known = backup.pool_promised_to(it.node).or_else(|| it.pools_on_disk().next());
            // A blank newcomer to a new pool counts in none that the backup has.
            known.or_else(named).unwrap_or(PoolId(it.pool.as_ref().map_or(0, |_| PoolId::COUNT)))
        };
        Self {
            groups: backup.map.groups.clone(),
            doubts: backup.doubts.clone(),
            forgetful: inventories
                .iter()
                .filter(has_lost_its_disk)
                .map(|it| (pool_of(it), it.node))
                .collect(),
        }
    }

    /// `holders` have the group's complete copies, the furthest first.
    pub fn may_trust(&self, id: GroupId, holders: &[(Reverse<Position>, NodeId)]) -> bool {
        let Some(&(Reverse(best), _)) = holders.first() else { return true };
        // The backup says nothing of a pool that is newer.
        let bits = self.groups.of(id.pool()).len().checked_ilog2();
        let is_known_or_later = bits.is_none_or(|bits| {
            let then = id.ancestor(bits.exact());
            let (group, doubts) = (&self.groups[then], &self.doubts[then]);
            let was_member =
                holders.iter().any(|(_, it)| group.acting.contains(it) && !doubts.is_behind(*it));
            was_member || best.interval > group.interval
        });
        let may_be_own =
            |pool: PoolId| pool == id.pool() || bits.is_none() && pool.0 == PoolId::COUNT;
        // The group may have moved to any of them.
        let silenced = self
            .forgetful
            .iter()
            .filter(|(pool, node)| may_be_own(*pool) && holders.iter().all(|it| it.1 != *node));
        let may_have_been_dropped = silenced.count() > 1
            && holders.get(1).is_none_or(|(Reverse(last), _)| last.interval < best.interval);
        is_known_or_later && !may_have_been_dropped
    }
}
