//! What the [plan](super::plan) is told of the nodes, and which groups may be waiting for any of them.
//!
//! Both follow from the state, and are kept between entries. A monitor that has just started has
//! neither, and must plan just as the others do.

use std::collections::BTreeSet;

use ballast_cast::Cast;
use ballast_map::{COPIES, Change, Group, GroupId, NodeId, NodeState, Peer, PoolId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::homes::FULLEST;
use super::plan::{Fitness, Fleet, Standing};
use crate::state::{Command, Node, NodeCommand, Presence, State};

/// A node that cannot talk with this many others is itself the problem.
const ISOLATED: usize = 2;
/// The percentage of a disk that repair can fill.
const USABLE: i64 = 98;

/// The fleet of the last entry that planned a group, unless it has changed too much since.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeptFleet {
    fleet: Option<Fleet>,
    is_room_outdated: bool,
}

/// Every group that is not at rest, and perhaps others. Nothing, if any may be.
#[derive(Clone, Debug, Default)]
pub(crate) struct Restless(Option<BTreeSet<GroupId>>);

impl KeptFleet {
    pub fn keep(&mut self, fleet: Fleet) {
        *self = Self { fleet: Some(fleet), is_room_outdated: false };
    }

    /// `group` has just been pinned, without being planned.
    pub fn note_pin(&mut self, group: &Group) {
        self.fleet.iter_mut().for_each(|fleet| fleet.credit_substitutes(group, -1));
    }

    /// `command` is about to be executed.
    pub fn expect(&mut self, command: &Command) {
        match command {
            Command::Node(.., NodeCommand::Progress(_)) => self.is_room_outdated = true,
            Command::Node(.., NodeCommand::AwayFor(_))
            | Command::Leave(..)
            | Command::Back(..)
            | Command::Calm
            | Command::LongLag(_)
            | Command::Group(..)
            | Command::Deposit(_)
            | Command::Writers(_)
            | Command::History(_)
            | Command::BootGateway { .. }
            | Command::Gateway(..)
            | Command::Doors(..)
            | Command::Layers(_) => {}
            _ => self.fleet = None,
        }
    }
}

impl Restless {
    pub fn note(&mut self, id: GroupId) {
        self.0.iter_mut().for_each(|ids| _ = ids.insert(id));
    }

    pub fn follow(&mut self, change: &Change) {
        match change {
            Change::Group(id, group) if !group.is_plain() => self.note(*id),
            _ if change.adds_groups() => self.0 = None,
            _ => {}
        }
    }
}

impl State {
    /// So many of a pool's nodes have just gone silent that the cause is surely one that will pass, and that
    /// copying their data would swamp the rest.
    pub fn is_blackout(&self, pool: PoolId) -> bool {
        let homes = || self.nodes_in(pool).map(|(_, node)| node).filter(|node| node.takes_data());
        let down = homes().filter(|node| node.state() == NodeState::Down).count();
        down >= 4 && down * 5 >= homes().count() * 2
    }

    /// Whether every group is known to be plain or at rest, which takes no search.
    pub fn is_at_rest(&self) -> bool {
        let is_plain = |id: &GroupId| self.map.groups[*id].is_plain();
        self.restless.0.as_ref().is_some_and(|ids| ids.iter().all(is_plain))
    }

    /// No more groups than these are restless.
    pub fn most_restless(&self) -> usize {
        self.restless.0.as_ref().map_or(self.map.groups.len(), BTreeSet::len)
    }

    /// A group that is not at rest may be waiting for any node, so any news concerns it.
    pub(crate) fn restless_groups(&mut self) -> &BTreeSet<GroupId> {
        let is_restless = |id: &GroupId| {
            let group = &self.map.groups[id.0 as usize];
            let has_outsiders = !group.learners.is_empty() || !group.former_holders.is_empty();
            !group.is_plain()
                && (has_outsiders
                    || !self.map.is_clean(group)
                    || !self.doubts[id.0 as usize].stale.is_empty())
        };
        let ids = match &self.restless.0 {
            Some(ids) => ids.iter().copied().filter(is_restless).collect(),
            None => self.map.all_groups().map(|(id, _)| id).filter(is_restless).collect(),
        };
        self.restless.0.insert(ids)
    }

    /// The node's leave has been opened or closed, or has become long.
    pub(crate) fn note_leave(&mut self, id: NodeId) {
        self.step.lag_changed.insert(id);
        if let Some(fleet) = &mut self.fleet.fleet {
            let standing = fleet.standings.get_mut(&id).expect("the fleet has every node");
            standing.lagging = self.map.is_lagging(id);
            standing.is_unsteady = self.map.leaves.unsteady().contains(&id);
            standing.lagged_long = self.nodes[&id].lagged_long;
        }
    }

    pub(crate) fn take_fleet(&mut self) -> Fleet {
        let Some(mut fleet) = self.fleet.fleet.take() else { return self.fleet() };
        if self.fleet.is_room_outdated {
            self.find_room(&mut fleet);
        }
        debug_assert_eq!(fleet, self.fleet());
        fleet
    }

    fn fleet(&mut self) -> Fleet {
        let mut fleet = Fleet { trust_disks: self.policy.trust_disks, ..Fleet::default() };
        fleet.detours.clone_from(&self.detours);
        let mut shunned = FxHashMap::<NodeId, BTreeSet<u32>>::default();
        for &(from, to) in self.cuts.iter().filter(|cut| self.map.is_alive(cut.1)) {
            match from {
                Peer::Node(from) if self.map.is_alive(from) => {
                    fleet.cuts.extend([(from, to), (to, from)]);
                }
                Peer::Gateway(lane) => _ = shunned.entry(to).or_default().insert(lane.number),
                _ => {}
            }
        }
        let isolated = isolated(&fleet.cuts);
        for ((id, node, domain), (.., label)) in self.domains().zip(self.labels()) {
            let standing = Standing {
                fitness: fitness(node, isolated.contains(&id)),
                lagging: self.map.is_lagging(id),
                is_unsteady: self.map.leaves.unsteady().contains(&id),
                lagged_long: node.lagged_long,
                domain,
                label,
                shunned_by: shunned.get(&id).map_or(0, BTreeSet::len),
                ..Standing::default()
            };
            fleet.standings.insert(id, standing);
        }
        self.find_room(&mut fleet);
        fleet
    }

    /// Fills in all that depends on how full the disks are.
    fn find_room(&mut self, fleet: &mut Fleet) {
        fleet.substitutes.clear();
        fleet.last_resorts.clear();
        self.pools().into_iter().for_each(|pool| self.find_room_in(pool, fleet));
        let map = self.map.clone();
        for id in self.restless_groups() {
            fleet.credit_substitutes(&map.groups[id.0 as usize], -1);
        }
    }

    fn find_room_in(&self, pool: PoolId, fleet: &mut Fleet) {
        let (blackout, copies) = (self.is_blackout(pool), self.map.groups.of(pool).len() * COPIES);
        let used = self.nodes_in(pool).map(|(_, it)| i64::from(it.progress.used_segments));
        let copy_size = (used.sum::<i64>() / copies.max(1).exact::<i64>()).max(1);
        let substitutes = fleet.substitutes.entry(pool).or_default();
        let last_resorts = fleet.last_resorts.entry(pool).or_default();
        for (id, node) in self.nodes_in(pool) {
            let standing = fleet.standings.get_mut(&id).expect("the fleet has every node");
            let (used, capacity) = (node.progress.used_segments, node.capacity_segments);
            standing.has_room = u64::from(used) * 100 < u64::from(capacity) * FULLEST;
            let free = i64::from(capacity) * USABLE / 100 - i64::from(used);
            standing.spare_copies = free / copy_size;
            if standing.fitness == Fitness::Good && node.takes_data() && !blackout {
                if standing.has_room { substitutes.push(id) } else { last_resorts.push(id) }
            }
        }
    }
}

/// A cut is held against the end that has more of them, or against both. Otherwise one sick machine
/// would have everyone who talks to it kept out of acting sets too.
fn isolated(cuts: &BTreeSet<(NodeId, NodeId)>) -> FxHashSet<NodeId> {
    let count = |ends: &mut dyn Iterator<Item = &(NodeId, NodeId)>| {
        let mut counts = FxHashMap::<NodeId, usize>::default();
        ends.for_each(|cut| *counts.entry(cut.0).or_default() += 1);
        counts
    };
    let all = count(&mut cuts.iter());
    let held = count(&mut cuts.iter().filter(|(one, other)| all[one] >= all[other]));
    held.into_iter().filter(|(_, cuts)| *cuts >= ISOLATED).map(|(node, _)| node).collect()
}

fn fitness(node: &Node, isolated: bool) -> Fitness {
    match node.presence {
        Presence::Here if isolated || node.is_kept_out() => Fitness::Sick,
        Presence::Here => Fitness::Good,
        Presence::Leaving => Fitness::Leaving,
        Presence::Missing => Fitness::Missing,
        Presence::Lost => Fitness::Lost,
    }
}
