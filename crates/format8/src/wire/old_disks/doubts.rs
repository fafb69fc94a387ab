//! What the monitors hold against a group's members, and the member that it last dropped.

use serde::{Deserialize, Serialize};

use super::Continuity;
use crate::map::{Epoch, Group, Members, NodeId};

/// What the monitors durably know against a group's acting members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubts {
    /// Their copies are old or blank.
    pub stale: Members,
    /// Those of `stale` against which nothing is known but that they had no room for an entry.
    pub only_full: Members,
    /// The backup of a group of two, which had no room for an entry. It is a witness, so to have it
    /// lead withdraws that entry, which cannot have been acknowledged.
    pub must_lead: Option<NodeId>,
    /// They have restarted with no proof that their disks had not gone back, and the group has not
    /// been active since, so they are no witnesses.
    pub unproved: Members,
    /// The interval in which an operator has said to go on from the primary's stale copy.
    pub salvage_in: Epoch,
    /// Remembered while the group has only two members, and from format 9 on, until it lets that node go.
    pub former: Option<Former>,
    /// Remembered instead, if its copy was old or blank. It is no witness, but the others may prove
    /// to be worse, and its current disk may be put back.
    pub dropped_stale: Option<NodeId>,
    /// If a restore has found no current copy: the nodes that have something, the best first.
    pub remnants: Members,
    /// The primary has lately waited seconds for these members and learners. That says nothing
    /// against their copies, and counts in this group alone.
    pub slow: Vec<NodeId>,
    /// A gateway has lately waited seconds for these members while they led, the latest last.
    pub passed_over: Members,
    /// The former holders that are kept only because they may yet read a block that is lost.
    pub last_hopes: Vec<NodeId>,
}

/// The member that a group last dropped, or replaced.
///
/// It holds writes that three members acknowledged, and that two old disks could otherwise take with
/// them. A disk that goes back so far is convicted by its mark, but only once the monitors have a mark
/// from after the drop. A member that restarts unproved before that has the group wait for the former
/// one. That is done by naming it a learner, alive or not: without a witness, peering hears them all.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Former {
    /// The node that was dropped.
    pub node: NodeId,
    /// The epoch at which that happened.
    pub dropped_in: Epoch,
    /// A member may have gone back to before the drop unseen, and the group has not been active since.
    pub may_be_needed: bool,
}

impl Doubts {
    /// A member has restarted. Its last saved mark was sent under the map of `marked_in`.
    pub fn note_restart(&mut self, node: NodeId, continuity: Continuity, marked_in: Epoch) {
        if continuity != Continuity::Proved {
            add(&mut self.unproved, node);
            if let Some(former) = &mut self.former {
                former.may_be_needed |= marked_in < former.dropped_in;
            }
        }
        if continuity == Continuity::Stale {
            self.note_stale(node);
        }
    }

    /// A member's copy has been found old or blank.
    pub fn note_stale(&mut self, node: NodeId) {
        add(&mut self.stale, node);
        self.only_full.retain(|other| *other != node);
    }

    /// A member has no room for an entry. It is about to miss a write, so it goes as a stale one does,
    /// unless the group cannot do without it and the entry can be withdrawn.
    pub fn note_full(&mut self, node: NodeId, acting: &Members) {
        if self.stale.contains(&node) {
            return;
        }
        if acting[1..] == [node] && !self.unproved.contains(&node) {
            self.must_lead = Some(node);
        } else {
            self.stale.push(node);
            add(&mut self.only_full, node);
        }
    }

    /// The `group` has waited for `node`. If that is its primary, the other members get a fresh start.
    pub fn note_slow(&mut self, node: NodeId, group: &Group) {
        let is_cleared = |other: &NodeId| node == group.primary() && group.acting.contains(other);
        self.slow.retain(|other| *other != node && !is_cleared(other));
        self.slow.push(node);
    }

    /// A gateway has waited for this member, which goes to the back of the queue for the lead.
    pub fn pass_over(&mut self, node: NodeId) {
        self.passed_over.retain(|other| *other != node);
        self.passed_over.push(node);
    }

    /// Nobody has waited for `node` in a while.
    pub fn forgive(&mut self, node: NodeId) {
        self.slow.retain(|other| *other != node);
        self.passed_over.retain(|other| *other != node);
    }

    /// Whether the member's copy is known to be old or blank. One that was only full can still lead.
    pub fn is_behind(&self, node: NodeId) -> bool {
        self.stale.contains(&node) && !self.only_full.contains(&node)
    }

    /// In `epoch` the acting set goes from `before` to `acting`, which may be the same.
    pub fn note_members(&mut self, before: &Members, acting: &Members, epoch: Epoch) {
        if acting.is_full() {
            (self.former, self.dropped_stale) = (None, None);
        } else if let Some(&node) = before.iter().find(|node| !acting.contains(node)) {
            let may_be_needed = acting.iter().any(|node| self.unproved.contains(node));
            let former = Former { node, dropped_in: epoch, may_be_needed };
            self.former = (!self.stale.contains(&node)).then_some(former);
            self.dropped_stale = self.is_behind(node).then_some(node);
        }
        self.stale.retain(|node| acting.contains(node));
        self.only_full.retain(|node| self.stale.contains(node));
        self.must_lead.take_if(|node| !acting.contains(node));
        self.unproved.retain(|node| acting.contains(node));
        self.passed_over.retain(|node| acting.contains(node));
    }

    /// The same from format 9 on, where a full group remembers its former member too. The member that
    /// has taken its place may go back to before its catch-up, and then vouches for nothing.
    pub fn note_members_and_replaced(&mut self, before: &Members, acting: &Members, epoch: Epoch) {
        let replaced = before.iter().find(|it| !acting.contains(it) && !self.stale.contains(it));
        let may_be_needed = acting.iter().any(|node| self.unproved.contains(node));
        let former = replaced.map(|&node| Former { node, dropped_in: epoch, may_be_needed });
        let former = former.or(self.former.filter(|it| !acting.contains(&it.node)));
        self.note_members(before, acting, epoch);
        // Nor is it forgotten for a member that goes because it is stale.
        if acting.is_full() || self.former.is_none() {
            self.former = former;
        }
    }

    /// What is left of them once the group has been active.
    pub fn settled(&self) -> Self {
        let former = self.former.map(|former| Former { may_be_needed: false, ..former });
        let (slow, passed_over) = (self.slow.clone(), self.passed_over.clone());
        let (dropped_stale, last_hopes) = (self.dropped_stale, self.last_hopes.clone());
        Self { former, dropped_stale, slow, passed_over, last_hopes, ..Self::default() }
    }

    /// Whether nothing is held against any member. A former one may be remembered.
    pub fn are_none(&self) -> bool {
        self.slow.is_empty() && self.passed_over.is_empty() && *self == self.settled()
    }

    /// The former member, if it may hold writes that no member of `acting` does.
    pub fn needed_former(&self, acting: &Members) -> Option<NodeId> {
        let has_no_witness = acting.iter().all(|node| self.unproved.contains(node));
        self.former.filter(|former| former.may_be_needed && has_no_witness).map(|it| it.node)
    }
}

fn add(members: &mut Members, node: NodeId) {
    if !members.contains(&node) {
        members.push(node);
    }
}
