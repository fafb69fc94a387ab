//! A lag is one fact about a node, its *leave*, from which everyone derives the roles in its groups.
//!
//! That is done only in a group which the monitors have called *plain*, as nothing else is wrong with
//! it. Its members are then its *lineup*. Of three, the one with the oldest leave is *out*, and follows
//! the log as a learner. Of two, nobody is.
//!
//! Every acting member holds every acknowledged write. To open a leave cannot break that: it is the
//! newest, so it never takes the place of the member that is out. To close one can, so the monitors
//! first [pin](Group::pin) each group whose primary has not consented to have the node back.
//!
//! A [`Group`] always shows its derived roles, and nothing outside this file reads the lineup. A fact
//! begins an interval only where it changes them, or is about the member that is out. So a group's
//! interval depends on every fact in turn, and none may be skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;

use serde::{Deserialize, Serialize};

use crate::{COPIES, Epoch, Group, Learner, Map, Members, NodeId, PoolId};

/// Which nodes are on leave, and when each node last went or came back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaves {
    left: BTreeMap<NodeId, Epoch>,
    touched: BTreeMap<NodeId, Epoch>,
    unsteady: BTreeSet<NodeId>,
}

/// A plain group's members and interval, as they were planned. Any other group has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineup {
    members: Members,
    interval: Epoch,
}

impl Leaves {
    /// When the node's leave began, if it has one.
    pub fn left(&self, node: NodeId) -> Option<Epoch> {
        self.left.get(&node).copied()
    }

    /// When a leave of the node was last opened, renewed or closed. Zero if it has never had one.
    pub fn touched(&self, node: NodeId) -> Epoch {
        self.touched.get(&node).copied().unwrap_or_default()
    }

    /// The nodes that are on leave, in order.
    pub fn open(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        self.left.keys().copied()
    }

    /// The nodes that have lately had one leave after another, and lead only where no other can.
    pub fn unsteady(&self) -> &BTreeSet<NodeId> {
        &self.unsteady
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.unsteady.remove(&node);
        self.touched.remove(&node);
    }
}

impl Group {
    /// Whether its roles follow from the leaves.
    pub fn is_plain(&self) -> bool {
        !self.lineup.members.is_empty()
    }

    /// The member that is a learner only for as long as its leave lasts.
    pub fn out(&self) -> Option<NodeId> {
        self.lineup.members.iter().copied().find(|node| !self.acting.contains(node))
    }

    /// The last interval that the monitors planned. Any since then were begun by leaves.
    pub fn planned_interval(&self) -> Epoch {
        if self.is_plain() { self.lineup.interval } else { self.interval }
    }

    /// Makes its acting members its lineup. The roles are derived once it is put on a map.
    pub fn make_plain(&mut self) {
        self.lineup = Lineup { members: self.acting.clone(), interval: self.interval };
    }

    /// Keeps its present roles, whatever becomes of the leaves.
    pub fn pin(&mut self) {
        self.lineup = Lineup::default();
    }

    /// As it was when it was made plain.
    pub(crate) fn into_planned(mut self) -> Self {
        if self.is_plain() {
            self.learners.retain(|learner| !self.lineup.members.contains(&learner.node));
            self.learners.iter_mut().for_each(|learner| learner.wanted = true);
            (self.acting, self.interval) = (self.lineup.members.clone(), self.lineup.interval);
        }
        self
    }

    /// Gives a plain group the roles that follow from `leaves`. Says whether its acting set has changed.
    pub fn derive(&mut self, leaves: &Leaves) -> bool {
        if !self.is_plain() {
            return false;
        }
        let before = self.acting.clone();
        let Self { home, acting, learners, lineup: Lineup { members, .. }, .. } = self;
        // Leaves of one epoch are told apart by something that no later fact changes.
        let ages = members.iter().filter_map(|&node| Some((leaves.left(node)?, node)));
        let out = ages.min().map(|(_, node)| node).filter(|_| members.is_full());
        *acting = members.iter().copied().filter(|node| Some(*node) != out).collect();
        let rank = |node| home.iter().position(|it| *it == node).unwrap_or(COPIES);
        let cost =
            |node| (leaves.left(node).is_some(), leaves.unsteady.contains(&node), rank(node));
        if let Some(primary) = (0..acting.len()).min_by_key(|at| cost(acting[*at])) {
            acting[..=primary].rotate_right(1);
        }
        let others = learners.iter().map(|it| it.node).filter(|node| !members.contains(node));
        let learner = |node| Learner { node, wanted: leaves.left(node).is_none() };
        *learners = out.into_iter().chain(others).take(COPIES).map(learner).collect();
        *acting != before
    }
}

impl Map {
    /// Whether `node` is on leave. This says nothing of whether it is alive.
    pub fn is_lagging(&self, node: NodeId) -> bool {
        self.leaves.left(node).is_some()
    }

    /// A leave that is renewed keeps its age, or the node would act again in place of a later one.
    pub(crate) fn open_leave(&mut self, node: NodeId) {
        self.leaves.left.entry(node).or_insert(self.epoch);
        self.touch(node);
    }

    pub(crate) fn close_leave(&mut self, node: NodeId) {
        self.leaves.left.remove(&node);
        self.touch(node);
    }

    pub(crate) fn set_unsteady(&mut self, node: NodeId, is_unsteady: bool) {
        self.leaves.unsteady.remove(&node);
        self.leaves.unsteady.extend(is_unsteady.then_some(node));
        self.derive_groups_of(node);
    }

    fn touch(&mut self, node: NodeId) {
        self.leaves.touched.insert(node, self.epoch);
        self.derive_groups_of(node);
    }

    /// Only a new interval frees a primary that has consented to have the node back.
    fn derive_groups_of(&mut self, node: NodeId) {
        let ids = self.index.of(&self.groups, node);
        // They are seldom in the cache, and a loop that does nothing else waits for many at once.
        for group in ids.iter().map(|id| &self.groups[id.0 as usize]) {
            black_box((
                group.home.len(),
                group.learners.len(),
                group.lineup.members.len(),
                group.interval,
            ));
        }
        for id in ids {
            let group = &mut self.groups[id.0 as usize];
            if group.derive(&self.leaves) || group.out() == Some(node) {
                group.interval = self.epoch;
            }
        }
    }

    /// Follows a new table of groups. The index is built now, so that no leave has to wait for it.
    pub(crate) fn derive_all(&mut self) {
        self.groups.iter_mut().for_each(|group| _ = group.derive(&self.leaves));
        self.index.rebuild(&self.groups);
    }

    pub(crate) fn found(&mut self, pool: PoolId, groups: &[Group]) {
        *self.groups.of_mut(pool) = groups.to_vec();
        self.derive_all();
    }

    /// Each of the pool's groups becomes two with the same lineup, and both begin an interval.
    pub(crate) fn split(&mut self, pool: PoolId) {
        self.cautions.split(pool, 1 << self.group_bits(pool));
        for group in self.groups.of_mut(pool) {
            group.interval = self.epoch;
            if group.is_plain() {
                group.lineup.interval = self.epoch;
            }
        }
        self.groups.of_mut(pool).extend_from_within(..);
        self.index.rebuild(&self.groups);
    }
}
