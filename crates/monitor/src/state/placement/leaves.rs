//! Opening and closing [leaves](ballast_map::Leaves).
//!
//! Neither plans a plain group. The fact itself is the record of each acting set that it changes. In any
//! other group a leave is one more thing for the [plan](super::plan) to weigh. A fleet has hundreds
//! a second: they are counted, and leave no events.
//!
//! To close a leave puts its node back in every group that it is out of. That is safe only where the
//! primary has consented, in the interval that still stands. Every other such group is pinned first.

use ballast_map::{Change, Group, GroupId, NodeId};
use ballast_wire::leave::Back;
use ballast_wire::old_disks::Former;

use crate::state::{Doubts, State};

impl State {
    /// Follows all else in an entry, so that no member goes out in favour of one that the entry finds dead.
    pub(crate) fn settle_leaves(&mut self) {
        let mut backs = std::mem::take(&mut self.step.backs);
        backs.retain(|node, back| back.stands(&self.map, *node) && back.seen < self.step.epoch);
        // All are judged before any is closed, since to close one would end the others' intervals.
        for (&node, Back { seen, except, .. }) in &backs {
            if !self.map.is_alive(node) {
                self.pin_groups_without(node, |_, _| true);
            }
            self.pin_groups_without(node, |id, group| {
                group.interval > *seen || except.contains(&id)
            });
        }
        backs.into_keys().for_each(|node| self.close_leave(node));
        for (node, leave) in std::mem::take(&mut self.step.leaves) {
            let is_moot =
                self.keeps_absentees() && !self.map.is_alive(node) && !self.is_in_a_lineup(node);
            if leave.stands(&self.map, node) && !is_moot {
                self.open_leave(node);
            }
        }
        self.plan_for_leaves();
    }

    /// Ends the node's leave, if it has one, with no group's consent.
    pub(crate) fn cancel_leave(&mut self, node: NodeId) {
        if self.map.is_lagging(node) {
            self.pin_groups_without(node, |_, _| true);
            self.close_leave(node);
        }
    }

    pub(crate) fn cancel_leaves(&mut self) {
        Vec::from_iter(self.map.leaves.open()).into_iter().for_each(|node| self.cancel_leave(node));
    }

    pub(crate) fn note_long_lags(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            if self.map.is_lagging(id) {
                self.node_mut(id).lagged_long = true;
                self.step.long_lags.insert(id);
                self.note_leave(id);
            }
        }
    }

    /// The unsteady nodes that have kept up for long enough to lead again.
    pub fn steadied(&self, unix_ms: u64) -> impl Iterator<Item = NodeId> {
        let unsteady = self.map.leaves.unsteady().iter().copied();
        unsteady.filter(move |node| !self.has_lagged_lately(*node, unix_ms))
    }

    pub(crate) fn calm(&mut self) {
        for id in Vec::from_iter(self.steadied(self.step.unix_ms)) {
            self.change(Change::Unsteady(id, false));
            self.note_leave(id);
        }
    }

    fn open_leave(&mut self, id: NodeId) {
        let unix_ms = self.step.unix_ms;
        // The leave that comes with a death is no second stall.
        let is_absence = self.keeps_absentees() && !self.map.is_alive(id);
        let is_unsteady = self.has_lagged_lately(id, unix_ms) && !is_absence;
        if !self.map.is_lagging(id) {
            let node = self.node_mut(id);
            node.times_lagging = node.times_lagging.saturating_add(1);
            node.lagging_since_ms = unix_ms;
        }
        self.change(Change::Leave(id));
        if is_unsteady && !self.map.leaves.unsteady().contains(&id) {
            self.change(Change::Unsteady(id, true));
        }
        self.note_leave(id);
    }

    fn close_leave(&mut self, id: NodeId) {
        let unix_ms = self.step.unix_ms;
        let node = self.node_mut(id);
        (node.lagged_long, node.kept_up_since_ms) = (false, unix_ms);
        self.change(Change::Back(id));
        self.note_leave(id);
    }

    /// Pins those of the groups that `node` is out of which `lack_consent`.
    fn pin_groups_without(&mut self, node: NodeId, lack_consent: impl Fn(GroupId, &Group) -> bool) {
        let groups = self.groups_of(node).map(|id| (id, &self.map.groups[id.0 as usize]));
        let due =
            groups.filter(|(id, group)| group.out() == Some(node) && lack_consent(*id, group));
        for (id, mut group) in Vec::from_iter(due.map(|(id, group)| (id, group.clone()))) {
            if pin(&mut group, &mut self.doubts[id.0 as usize]) {
                group.interval = self.step.epoch;
            }
            self.fleet.note_pin(&group);
            self.change(Change::Group(id, group));
        }
    }
}

/// Makes the member that is out one that has been dropped. Says whether there was one: the interval
/// must then end, since its primary may have consented, and would wait for that node for ever.
pub(crate) fn pin(group: &mut Group, doubts: &mut Doubts) -> bool {
    let out = group.out();
    group.pin();
    // It went out in this interval or an earlier one, so this errs towards waiting for it.
    let former = out.map(|node| Former { node, dropped_in: group.interval, may_be_needed: false });
    doubts.former = former.or(doubts.former);
    out.is_some()
}
