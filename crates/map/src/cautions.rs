//! What nodes must refuse, for reasons that only the monitors know.
//!
//! Each comes in the same epoch as its cause. So no node can be in the interval that a caution is
//! about, and not know of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ChunkKey, Epoch, GatewayId, GroupId, Map, Members, NodeId, NodeState, PoolId, VolumeId,
    VolumeSet,
};

/// The part of the map that format 9 has added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cautions {
    /// Only the groups that have any.
    groups: BTreeMap<GroupId, Caution>,
    /// When some group was last left with no member whose disk is known not to have gone back.
    pub doubted_in: Epoch,
    /// The first such epoch since no lane was unheard.
    first_doubted_in: Epoch,
    /// The lanes that have not shown their proofs since then. Nobody else reads their volumes.
    pub unheard: BTreeMap<GatewayId, VolumeSet>,
    /// The volumes that have been deleted, and some of whose layers are kept for their clones.
    pub headless: BTreeSet<VolumeId>,
}

/// What holds for one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caution {
    /// These members lack writes, whatever their disks say, and no better one leads and can tell them.
    pub behind: Members,
    /// All its members are on one machine, so it takes no writes.
    pub is_on_one_machine: bool,
    /// When an operator last gave an order that may have given up writes of this group in particular.
    pub given_up: Epoch,
}

/// A change to the [`Cautions`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CautionChange {
    /// A group has this one from now on.
    Group(GroupId, Caution),
    /// [`Cautions::doubted_in`] is the present epoch.
    Doubted,
    /// These volumes, if any, wait for the lane.
    Unheard(GatewayId, VolumeSet),
    /// Whether the volume is among the [`Cautions::headless`].
    Headless(VolumeId, bool),
}

impl Cautions {
    /// What holds for the group.
    pub fn of(&self, group: GroupId) -> Caution {
        self.groups.get(&group).cloned().unwrap_or_default()
    }

    /// Whether a lane other than the `reader` may yet prove that the volume lacks a write.
    pub fn withhold(&self, volume: VolumeId, reader: Option<GatewayId>) -> bool {
        self.unheard.iter().any(|(lane, volumes)| Some(*lane) != reader && volumes.contains(volume))
    }

    /// The unheard lanes whose proofs `lane` has, in a process of so many `lanes`: itself, and any that
    /// only an earlier process had.
    pub fn answered_for_by(&self, lane: GatewayId, lanes: u8) -> impl Iterator<Item = GatewayId> {
        let own =
            self.unheard.range(GatewayId { lane: 0, ..lane }..=GatewayId { lane: u8::MAX, ..lane });
        own.map(|(it, _)| *it).filter(move |it| *it == lane || it.lane >= lanes)
    }

    pub(crate) fn change(&mut self, epoch: Epoch, change: CautionChange) {
        match change {
            CautionChange::Group(id, it) if it == Caution::default() => {
                drop(self.groups.remove(&id))
            }
            CautionChange::Group(id, it) => drop(self.groups.insert(id, it)),
            CautionChange::Doubted if self.unheard.is_empty() => {
                (self.first_doubted_in, self.doubted_in) = (epoch, epoch)
            }
            CautionChange::Doubted => self.doubted_in = epoch,
            CautionChange::Unheard(lane, it) if it.is_empty() => drop(self.unheard.remove(&lane)),
            CautionChange::Unheard(lane, it) => drop(self.unheard.insert(lane, it)),
            CautionChange::Headless(volume, true) => drop(self.headless.insert(volume)),
            CautionChange::Headless(volume, false) => drop(self.headless.remove(&volume)),
        }
    }

    /// Each of the pool's groups, which are so many, becomes two.
    pub(crate) fn split(&mut self, pool: PoolId, groups: u32) {
        let twins = self.groups.clone().into_iter().filter(|(id, _)| id.pool() == pool);
        self.groups.extend(twins.map(|(id, caution)| (GroupId(id.0 + groups), caution)));
    }
}

impl Map {
    /// Whether what the node holds may be written over: an operator has given it up, or each of its groups
    /// is led by another, against whose copy nothing is known, and which `is_there`.
    pub fn can_spare(&self, node: NodeId, is_there: impl Fn(NodeId) -> bool) -> bool {
        let has_good_copy = |id: &GroupId| {
            let primary = self.groups[id.0 as usize].primary();
            primary != node
                && self.is_alive(primary)
                && is_there(primary)
                && self.cautions.of(*id).behind.is_empty()
        };
        self.state_of(node) == NodeState::Lost || self.groups_of(node).iter().all(has_good_copy)
    }

    /// The unheard lanes that have had some volume which has not been deleted since.
    pub fn awaited_lanes(&self) -> impl Iterator<Item = GatewayId> {
        let is_any_left = |volumes: &VolumeSet| volumes.runs().any(|it| !self.deleted.covers(&it));
        self.cautions.unheard.iter().filter(move |it| is_any_left(it.1)).map(|(lane, _)| *lane)
    }

    /// From which epoch on some lane has been unheard, if one is awaited.
    pub fn waiting_since(&self) -> Option<Epoch> {
        self.awaited_lanes().next().map(|_| self.cautions.first_doubted_in)
    }

    /// Whether the volume itself is known to read both layers of a chunk, which were in use in `epoch`.
    /// Only then does the upper one go by being merged, and not by being freed.
    pub fn reads_both(&self, lower: ChunkKey, upper: u32, epoch: Epoch) -> bool {
        let mut both = [lower, lower.in_layer(upper)].into_iter();
        !self.cautions.headless.contains(&lower.volume)
            && !both.any(|key| self.rewrites.may_have_abandoned(key, epoch))
    }

    /// When writes of this group may last have been given up. That voids all earlier proofs of them.
    pub fn given_up_in(&self, group: GroupId) -> Epoch {
        let own = self.cautions.groups.get(&group).map_or(Epoch(0), |it| it.given_up);
        own.max(self.settings.given_up)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_is_not_awaited_once_its_volumes_have_been_deleted() {
        let (mut map, mut volumes) = (Map::default(), VolumeSet::default());
        volumes.insert(VolumeId(1));
        let lane = GatewayId { number: 0, lane: 0 };
        map.cautions.change(Epoch(3), CautionChange::Doubted);
        map.cautions.change(Epoch(3), CautionChange::Unheard(lane, volumes));
        assert_eq!(map.waiting_since(), Some(Epoch(3)));
        map.deleted.insert(VolumeId(1));
        assert_eq!(map.waiting_since(), None);
    }
}
