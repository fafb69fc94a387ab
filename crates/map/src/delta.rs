//! The difference between one epoch of the map and the next.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{
    CautionChange, Epoch, GatewayId, Group, GroupId, Incarnation, Map, MonitorId, NodeId, NodeInfo,
    PoolChange, PoolId, Reclaim, Rewrite, Settings, VolumeId, VolumeSet,
};

/// Groups stop splitting here: a million would serve 24,000 nodes.
const MAX_GROUPS: usize = 1 << 20;

/// All that changes from one epoch to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The epoch that this delta leads to.
    pub epoch: Epoch,
    /// The changes, in the order in which they apply.
    pub changes: Vec<Change>,
}

/// One change to the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A monitor has this address, or has been removed.
    Monitor(MonitorId, Option<SocketAddr>),
    /// A node has a new entry, or has been removed.
    Node(NodeId, Option<NodeInfo>),
    /// A gateway's lane has this incarnation, or has ended.
    Gateway(GatewayId, Option<Incarnation>),
    /// The first groups of the default pool.
    Found(Vec<Group>),
    /// A group has a new entry.
    Group(GroupId, Group),
    /// Each of its groups becomes two with the same members, and both begin an interval.
    Split,
    /// The volume is deleted, and its chunks may be freed.
    DeleteVolume(VolumeId),
    /// The cluster has new settings.
    Settings(Settings),
    /// The node goes on leave, or has stalled again while it was coming back.
    Leave(NodeId),
    /// Its leave is over.
    Back(NodeId),
    /// It is now one of the [unsteady](crate::Leaves::unsteady), or no longer.
    Unsteady(NodeId, bool),
    /// The next round of merging and freeing layers, in place of the last.
    Reclaim(Reclaim),
    /// The volume is new, or its layers have changed. That is not in the map, but it moves the epoch
    /// on, so that monitors which have all forgotten it are found out.
    Layers(VolumeId),
    /// The volume has a new snapshot, whose highest layer is this.
    Frozen(VolumeId, u32),
    /// Only the gateways with these numbers have good passes for the volume or snapshot.
    Bearers(VolumeId, BTreeSet<u32>),
    /// A volume's layers were rewritten in this epoch.
    Rewrite(Epoch, Rewrite),
    /// What nodes must refuse has changed.
    Caution(CautionChange),
    /// About any pool but the default. Only from format 10 on.
    Pool(PoolId, PoolChange),
}

impl Delta {
    /// The volumes and snapshots that it deletes.
    pub fn deleted(&self) -> VolumeSet {
        let of = |it: &Change| if let Change::DeleteVolume(id) = it { Some(*id) } else { None };
        self.changes.iter().filter_map(of).collect()
    }
}

/// Why a delta cannot be applied.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeltaError {
    /// It does not lead on from the map's epoch.
    #[error("a delta to epoch {to} does not follow epoch {from}")]
    OutOfOrder {
        /// The map's epoch.
        from: Epoch,
        /// The delta's epoch.
        to: Epoch,
    },
    /// It would leave groups that the monitors could not have made.
    #[error("the delta to epoch {0} describes impossible groups")]
    Malformed(Epoch),
}

impl Map {
    /// Moves to the next epoch. On an error the map is unchanged.
    pub fn apply(&mut self, delta: &Delta) -> Result<(), DeltaError> {
        self.apply_all(std::slice::from_ref(delta))
    }

    /// Moves on by one epoch for each delta. On an error the map is unchanged.
    pub fn apply_all(&mut self, deltas: &[Delta]) -> Result<(), DeltaError> {
        let (mut epoch, mut counts) = (self.epoch, Counts::default());
        self.groups.pools().for_each(|(pool, all)| counts[usize::from(pool.0)] = all.len());
        for delta in deltas {
            if delta.epoch != epoch.next() {
                return Err(DeltaError::OutOfOrder { from: epoch, to: delta.epoch });
            }
            epoch = delta.epoch;
            let counted = delta.changes.iter().try_for_each(|change| count(&mut counts, change));
            counted.ok_or(DeltaError::Malformed(epoch))?;
        }
        for delta in deltas {
            self.epoch = delta.epoch;
            delta.changes.iter().for_each(|change| self.change(change));
        }
        Ok(())
    }

    /// Makes one trusted change within the present epoch.
    pub fn change(&mut self, change: &Change) {
        match change {
            Change::Monitor(id, Some(address)) => drop(self.monitors.insert(*id, *address)),
            Change::Monitor(id, None) => drop(self.monitors.remove(id)),
            Change::Node(id, Some(info)) => drop(self.nodes.insert(*id, info.clone())),
            Change::Node(id, None) => {
                self.nodes.remove(id);
                self.leaves.forget(*id);
                self.ten.pools.forget(*id);
            }
            Change::Leave(id) => self.open_leave(*id),
            Change::Back(id) => self.close_leave(*id),
            Change::Unsteady(id, is_unsteady) => self.set_unsteady(*id, *is_unsteady),
            Change::Gateway(id, incarnation) => {
                self.gateways.remove(id);
                self.gateways.extend(incarnation.map(|incarnation| (*id, incarnation)));
            }
            Change::Bearers(volume, gateways) => {
                drop(self.bearers.insert(*volume, gateways.clone()))
            }
            Change::Found(groups) => self.found(PoolId::DEFAULT, groups),
            Change::Group(id, new) => {
                let group = &mut self.groups[id.0 as usize];
                self.index.replace(*id, group, new);
                group.clone_from(new);
                group.derive(&self.leaves);
            }
            Change::Split => self.split(PoolId::DEFAULT),
            Change::Pool(pool, change) => self.change_pool(*pool, change),
            Change::Caution(change) => self.cautions.change(self.epoch, change.clone()),
            Change::DeleteVolume(volume) => {
                self.note_deleted(*volume);
                self.frozen.remove(volume);
                self.bearers.remove(volume);
            }
            Change::Frozen(volume, layer) => drop(self.frozen.insert(*volume, *layer)),
            Change::Reclaim(reclaim) => self.reclaim.clone_from(reclaim),
            Change::Layers(_) => {}
            Change::Rewrite(epoch, rewrite) => self.rewrites.insert(*epoch, *rewrite),
            Change::Settings(settings) => self.settings.clone_from(settings),
        }
    }

    /// Whether a map that came from outside can be used without further checks.
    pub fn is_well_formed(&self) -> bool {
        self.groups.named.keys().all(is_named) && self.groups.pools().all(|(_, it)| is_table(it))
    }
}

/// How many groups each pool has.
type Counts = [usize; PoolId::COUNT as usize];

/// Follows `change`, unless it is impossible.
fn count(counts: &mut Counts, change: &Change) -> Option<()> {
    let pool = match change {
        Change::Group(id, _) | Change::Caution(CautionChange::Group(id, _)) => id.pool(),
        Change::Pool(pool, _) => Some(*pool).filter(is_named)?,
        _ => PoolId::DEFAULT,
    };
    let groups = counts.get_mut(usize::from(pool.0))?;
    *groups = groups_after(*groups, change)?;
    Some(())
}

/// How many groups its pool has after `change`, or nothing if it is impossible.
fn groups_after(groups: usize, change: &Change) -> Option<usize> {
    match change {
        Change::Found(table) | Change::Pool(_, PoolChange::Found(table)) => {
            (groups == 0 && is_table(table)).then_some(table.len())
        }
        Change::Group(id, group) => {
            ((id.number() as usize) < groups && has_copies(group)).then_some(groups)
        }
        Change::Caution(CautionChange::Group(id, _)) => {
            ((id.number() as usize) < groups).then_some(groups)
        }
        Change::Pool(_, PoolChange::Split) if groups == 0 => None,
        Change::Split | Change::Pool(_, PoolChange::Split) => {
            (groups < MAX_GROUPS).then_some(groups * 2)
        }
        _ => Some(groups),
    }
}

fn is_named(pool: &PoolId) -> bool {
    (1..PoolId::COUNT).contains(&pool.0)
}

fn is_table(groups: &[Group]) -> bool {
    groups.len().is_power_of_two() && groups.iter().all(has_copies)
}

fn has_copies(group: &Group) -> bool {
    group.acting.len() >= 2
}
