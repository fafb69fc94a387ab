//! The snapshots that backups take, and keep so that the next can read only what has changed.
//!
//! A backup builds on such a snapshot without reading it, so it must be told if that may have changed.
//! Nobody watches a backup, so it never ends a gateway that is merely silent, which would drop its guests.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, Incarnation, VolumeId};
use ballast_wire::share::Weight;
use serde::{Deserialize, Serialize};

use crate::admin::{
    BackupAges, BackupOrder, BackupSnapshot, BackupSource, Error, Key, NewSnapshot, Order,
};
use crate::state::State;

/// A backup is a tenant with the least claim.
const WEIGHT: Weight = Weight(1);
const OLDEST_NAMED: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backups {
    /// The orders whose snapshots are still being taken.
    pub(super) pending: BTreeSet<Key>,
    /// By their own numbers, and so oldest first.
    pub(super) snapshots: BTreeMap<VolumeId, Standing>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Standing {
    is_saved: bool,
    is_doubted: bool,
}

impl State {
    pub(crate) fn begin_backup(&mut self, key: Key, all: &[NewSnapshot]) -> Result<(), Error> {
        self.ten.backups.pending.insert(key);
        self.begin_snapshots(key, all).inspect_err(|_| _ = self.ten.backups.pending.remove(&key))
    }

    /// The order with this key has published the snapshot.
    pub(super) fn note_if_for_backup(&mut self, key: Key, snapshot: VolumeId) {
        if self.is_for_backup(key) {
            self.ten.backups.snapshots.insert(snapshot, Standing::default());
            self.volume_mut(snapshot).limits.weight = WEIGHT;
        }
    }

    /// Whether the order with this key is taking a backup's snapshots.
    pub fn is_for_backup(&self, key: Key) -> bool {
        self.ten.backups.pending.contains(&key)
    }

    /// The lanes that died while they read what `order` would release. Nobody else would ever clear them away.
    pub fn ended_readers(&self, order: &Order) -> Vec<(GatewayId, Incarnation)> {
        let Order::Backup(BackupOrder::End { released, .. }) = order else { return Vec::new() };
        let ids =
            released.iter().filter_map(|it| Some(self.find_snapshot(&it.volume, &it.name).ok()?.1));
        let ids = ids.filter(|id| self.ten.backups.snapshots.contains_key(id));
        ids.filter_map(|id| self.catalogue.get(id)).flat_map(|it| self.ended_holders(it)).collect()
    }

    pub(crate) fn end_backup(&mut self, saved: &[NewSnapshot], released: &[NewSnapshot]) {
        for NewSnapshot { volume, name } in saved {
            if let Ok((_, id, _)) = self.find_snapshot(volume, name) {
                self.ten.backups.snapshots.entry(id).and_modify(|it| it.is_saved = true);
            }
        }
        for NewSnapshot { volume, name } in released {
            if let Ok((owner, id, _)) = self.find_snapshot(volume, name)
                && self.ten.backups.snapshots.contains_key(&id)
                && self.catalogue.get(id).is_some_and(|it| it.holders.is_empty())
                && self.check_unmarked(volume).is_ok()
            {
                self.delete_snapshot(owner, id);
            }
        }
    }

    /// Any snapshot may read older bytes from now on.
    pub(crate) fn doubt_backups(&mut self) {
        self.ten.backups.snapshots.values_mut().for_each(|it| it.is_doubted = true);
    }

    /// So may those that share a layer with this volume.
    pub(crate) fn doubt_backups_near(&mut self, volume: VolumeId) {
        let root = self.forest.ancestors(volume).last().map_or(volume, |it| it.volume);
        if self.forest.trees.contains_key(&root) {
            for id in self
                .forest
                .family(root)
                .iter()
                .flat_map(|it| self.forest.trees[it].snapshots.keys())
            {
                self.ten.backups.snapshots.entry(*id).and_modify(|it| it.is_doubted = true);
            }
        }
    }

    /// Answers [`crate::admin::Query::Backups`] for one volume.
    pub fn backup_source(&self, name: &str) -> Result<BackupSource, Error> {
        let (id, volume) = self.catalogue.find(name)?;
        let snapshots = self.snapshots_of(id).filter_map(|(id, name, snapshot)| {
            let &Standing { is_saved: saved, is_doubted: doubted } =
                self.ten.backups.snapshots.get(&id)?;
            let open = self.users_of(self.catalogue.get(id)?).next().is_some();
            let (name, size, unix_ms) = (name.into(), snapshot.size, snapshot.unix_ms);
            Some(BackupSnapshot { name, id: id.0, size, unix_ms, open, saved, doubted })
        });
        let (shared, limits) = (volume.is_shared(), volume.limits);
        let pool =
            (id.pool() != ballast_map::PoolId::DEFAULT).then(|| self.pool_name(id.pool()).into());
        Ok(BackupSource { name: name.into(), shared, limits, pool, snapshots: snapshots.collect() })
    }

    /// A volume that goes to several stores counts by the one that is furthest behind.
    pub fn backup_ages(&self, unix_ms: u64) -> BackupAges {
        let (mut seen, mut oldest) = (BTreeSet::new(), Vec::new());
        for (id, _) in self.ten.backups.snapshots.iter().filter(|(_, it)| it.is_saved) {
            if let Some(owner) = self.catalogue.get(*id).and_then(|it| it.owner)
                && seen.insert(owner)
                && oldest.len() < OLDEST_NAMED
                && let Some(volume) = self.catalogue.get(owner)
            {
                let taken = self.forest.trees[&owner].snapshots[id].unix_ms;
                oldest.push((volume.name.clone(), unix_ms.saturating_sub(taken) / 1000));
            }
        }
        BackupAges { volumes: seen.len() as u64, oldest }
    }
}
