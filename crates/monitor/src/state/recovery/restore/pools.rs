//! Pools in a restore. A backup has those of its day, and the disks show any that have come since.

use std::cmp::Reverse;

use ballast_map::{PoolId, Rewrite, VolumeId};

use super::{Inventory, RestoreError, RestoreOptions};
use crate::state::State;

impl State {
    /// Puts each node that has joined since the backup in line for its pool.
    pub(super) fn recall_pools(&mut self, inventories: &[Inventory]) {
        // A later pool may have taken the number of one whose nodes are gone.
        self.forget_empty_pools();
        let mut all = Vec::from_iter(inventories);
        // Those whose disks have the pool's number go first.
        all.sort_by_key(|it| Reverse(it.pools_on_disk().next()));
        for inventory in all {
            if let Some(name) = &inventory.pool {
                self.promise_pool(inventory.node, name, inventory.pools_on_disk().next());
            }
        }
    }

    /// The inventories of each pool that has groups, once those that the backup lacks have been founded.
    pub(super) fn sort_into_pools(
        &mut self,
        inventories: &[Inventory],
        options: RestoreOptions,
    ) -> Result<Vec<(PoolId, Vec<Inventory>)>, RestoreError> {
        let is_astray = |it: &&Inventory| {
            let pool = self.map.pool_of(it.node);
            it.pools_on_disk().any(|other| other != pool)
                || it.pool.as_ref().is_some_and(|name| name != self.pool_name(pool))
        };
        if let Some(it) = inventories.iter().find(is_astray) {
            return Err(RestoreError::OtherPool(it.boot.name.clone()));
        }
        if self.map.groups.is_empty() {
            return Err(RestoreError::Unfit);
        }
        let moved_to = Vec::from_iter(self.map.rewrites.iter().filter_map(|it| match it {
            Rewrite::Moved { to, .. } => Some(to),
            _ => None,
        }));
        let mut all = Vec::new();
        for pool in self.pools() {
            let own = inventories.iter().filter(|it| self.map.pool_of(it.node) == pool);
            let own = Vec::from_iter(own.cloned());
            let had_groups =
                own.iter().any(|it| it.group_bits > 0 || it.pools_on_disk().count() > 0)
                    || options.give_up_lost_groups && moved_to.iter().any(|it| it.pool() == pool);
            if had_groups {
                // It is then split as far as the disks have been.
                self.found(pool, 1);
            }
            match self.map.is_founded(pool) {
                true if own.len() >= 2 => all.push((pool, own)),
                false if !had_groups => {}
                _ if self.has_pools() => {
                    return Err(RestoreError::TooFewOfPool(self.pool_name(pool).into()));
                }
                _ => return Err(RestoreError::Unfit),
            }
        }
        // Only the default pool can have volumes before it has groups, and none is moved there then.
        let is_homeless = |id: VolumeId| {
            !self.map.is_founded(id.pool())
                && (id.pool() != PoolId::DEFAULT || moved_to.contains(&id))
        };
        match self.catalogue.with_ids().find(|(id, _)| is_homeless(*id)) {
            Some((_, volume)) => Err(RestoreError::UnknownPool(volume.name.clone())),
            None => Ok(all),
        }
    }
}
