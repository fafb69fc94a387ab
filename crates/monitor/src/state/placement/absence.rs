//! A node that is down, or has restarted, as one [leave](super::leaves) and no plan for each group.
//!
//! A plain group may have one member that is down, if that member is out. It stays out for as long as
//! its leave lasts, since every later leave is younger, and the leave is closed only with consents or
//! pins. So the group has the acting set that a plan would give it. Anything else that befalls such a
//! group has it planned at once.
//!
//! `journal/absence.md` lists the rules, each with what the [model](super::model) finds without it.

use ballast_map::{COPIES, Change, Group, GroupId, Members, NodeId};
use ballast_wire::old_disks::Continuity;

use super::plain::may_be_plain_without;
use super::plan::Fleet;
use crate::state::{Presence, State};

impl State {
    /// Whether a node that is down may stay in the lineups of its groups.
    pub fn keeps_absentees(&self) -> bool {
        self.has_format_10() && self.map.settings.isolation
    }

    /// Whether some group does without `node` only because of its leave.
    pub fn is_out_of_any(&self, node: NodeId) -> bool {
        self.plain_groups_of(node).any(|group| group.out() == Some(node))
    }

    /// Whether a leave would put `node` out of any group, or has.
    pub fn is_in_a_lineup(&self, node: NodeId) -> bool {
        self.plain_groups_of(node).any(|group| lineup(group).contains(&node))
    }

    /// Whether the group needs no plan, as all that is wrong with it is one member that is down and
    /// will be out when this entry ends.
    pub(crate) fn can_await_absentee(&self, id: GroupId, fleet: &Fleet) -> bool {
        let group = &self.map.groups[id.0 as usize];
        let members = lineup(group);
        let Some(&absentee) = members.iter().find(|node| !fleet.is_alive(**node)) else {
            return false;
        };
        let is_at_rest = members.len() == COPIES
            && group.informed().all(|node| members.contains(&node))
            && group.former_holders.is_empty()
            && group.acting.iter().all(|node| !self.step.booted.contains_key(node));
        self.keeps_absentees()
            && group.is_plain()
            && is_at_rest
            && self.is_expected_back(absentee)
            && self.will_be_out(group, absentee)
            && may_be_plain_without(group, &self.doubts[id.0 as usize], fleet, Some(absentee))
    }

    /// A boot ends a node's leave, unless its disk is proved and it is out of some group. Groups in which it
    /// acts are planned either way.
    ///
    /// The consents of its last life must not outlast that. If it `was_down`, the leave that came with the
    /// verdict has voided them, and nobody consents to a node that is down. Otherwise the leave is renewed.
    pub(crate) fn review_leave_at_boot(
        &mut self,
        node: NodeId,
        continuity: Continuity,
        was_down: bool,
    ) {
        if !(self.keeps_absentees() && continuity == Continuity::Proved && self.is_out_of_any(node))
        {
            self.cancel_leave(node);
        } else if !was_down || self.step.fallen.contains(&node) {
            self.change(Change::Leave(node));
            self.note_leave(node);
        }
    }

    fn is_expected_back(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| {
            it.presence == Presence::Missing && !it.faulty && !it.is_kept_out() && it.takes_data()
        })
    }

    /// One that has just been found down needs a leave from this entry, even if it is out already: its
    /// primary may have consented. Of two that get one together, either might go out.
    fn will_be_out(&self, group: &Group, node: NodeId) -> bool {
        let gets_leave =
            |it| self.step.leaves.get(&it).is_some_and(|leave| leave.stands(&self.map, it));
        match group.out() {
            Some(out) => out == node && (gets_leave(node) || !self.step.fallen.contains(&node)),
            None => group.acting.iter().all(|it| gets_leave(*it) == (*it == node)),
        }
    }

    fn plain_groups_of(&self, node: NodeId) -> impl Iterator<Item = &Group> {
        self.groups_of(node).map(|id| &self.map.groups[id.0 as usize]).filter(|it| it.is_plain())
    }
}

fn lineup(group: &Group) -> Members {
    group.acting.iter().copied().chain(group.out()).collect()
}
