//! Which groups may have their roles derived from [leaves](ballast_map::Leaves).
//!
//! Those are the groups in which the [plan](super::plan) would weigh nothing but who lags. Any member
//! could then go, and any could lead.

use ballast_map::{COPIES, Group, NodeId};

use super::plan::{Fitness, Fleet};
use crate::state::Doubts;

/// Whether `group`, which has just been planned or is plain already, may be plain.
pub fn may_be_plain(group: &Group, doubts: &Doubts, fleet: &Fleet) -> bool {
    may_be_plain_without(group, doubts, fleet, None)
}

/// The same, whatever the state of the [`absentee`](super::absence).
pub fn may_be_plain_without(
    group: &Group,
    doubts: &Doubts,
    fleet: &Fleet,
    absentee: Option<NodeId>,
) -> bool {
    let members = || group.acting.iter().copied().chain(group.out());
    let is_well = |node| fleet.standing(node).fitness == Fitness::Good || Some(node) == absentee;
    let can_lead = |node: NodeId| {
        fleet.standing(node).shunned_by == 0
            && !fleet.standing(node).lagged_long
            && fleet.detours.iter().all(|(_, to)| *to != node)
            && group.informed().all(|other| !fleet.cuts.contains(&(node, other)))
    };
    let is_apart = |node| members().all(|other| other == node || !fleet.share_domain(node, other));
    let has_place_for_one_more = group.nodes().count() < 2 * COPIES;
    doubts.are_none()
        && group.nodes().all(is_well)
        && members().all(|node| can_lead(node) && is_apart(node))
        && group.learners.iter().all(|it| it.wanted != fleet.standing(it.node).lagging)
        && has_place_for_one_more
}

/// Whether the plan for a plain group, which was pinned for the purpose, has left it as it `was`.
pub fn is_unchanged(was: &Group, planned: &Group) -> bool {
    let Group { home, acting, learners, former_holders, emergency, interval: _, lineup: _ } = was;
    (home, acting, former_holders, emergency)
        == (&planned.home, &planned.acting, &planned.former_holders, &planned.emergency)
        && learners.len() == planned.learners.len()
        && learners.iter().all(|learner| planned.learners.contains(learner))
}
