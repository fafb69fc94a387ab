//! Counts the groups by their condition, and asks after those that are not known to be active.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Group, GroupId, NodeId, PoolId, Time};
use ballast_wire::control::ToNode;
use rustc_hash::FxHashSet;

use super::World;
use crate::admin::GroupCounts;
use crate::reports::Reports;
use crate::state::State;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A group that takes no writes is named in the log after this long, and again whenever the time
/// has doubled, a few groups at a time.
const FIRST_STALL_REPORT: Duration = Duration::from_secs(4);
const MAX_STALL_REPORTS: usize = 8;

#[derive(Default)]
pub struct Groups {
    pub reports: Reports,
    last_asked: Time,
    /// The epochs at which reports were last asked for, the earlier first.
    asked_in: [Epoch; 2],
    /// The groups that are not active: since when, and after how long each is next reported.
    stalls: BTreeMap<GroupId, (Time, Duration)>,
}

impl Groups {
    /// Reports are not repeated for a long while, and one may have been lost.
    pub fn ask_for_reports(&mut self, world: &mut World) {
        if world.now - self.last_asked < ASK_EVERY {
            return;
        }
        self.last_asked = world.now;
        self.asked_in = [self.asked_in[1], world.state.map.epoch];
        let map = &world.state.map;
        let unsure = map.all_groups().filter(|(id, group)| !self.reports.is_active(*id, group));
        let (unsure, mut primaries): (BTreeSet<_>, BTreeSet<_>) =
            unsure.map(|(id, group)| (id, group.primary())).unzip();
        // A leave may have ended the interval before its primary could say that the trouble was over.
        let is_outdated = |(id, group): &(GroupId, &Group)| {
            let heard = self.reports.heard_of(*id, group).filter(|it| it.interval < group.interval);
            heard.is_some_and(|it| it.needs_mending || !it.copying.is_empty())
        };
        primaries.extend(map.all_groups().filter(is_outdated).map(|(_, group)| group.primary()));
        for node in primaries.into_iter().filter(|node| map.is_alive(*node)) {
            world.tell_node(node, ToNode::ReportGroups);
        }
        self.report_stalls(world, &unsure);
    }

    fn report_stalls(&mut self, world: &World, inactive: &BTreeSet<GroupId>) {
        let (now, map) = (world.now, &world.state.map);
        self.stalls.retain(|id, _| inactive.contains(id));
        for id in inactive {
            self.stalls.entry(*id).or_insert((now, FIRST_STALL_REPORT));
        }
        let due = self.stalls.iter_mut().filter(|(_, (since, next))| now - *since >= *next);
        for (id, (since, next)) in due.take(MAX_STALL_REPORTS) {
            let (lasted, layout) = (now - *since, &map.groups[id.0 as usize]);
            let nodes = layout.nodes().map(|it| (it, map.state_of(it), map.is_lagging(it)));
            *next = 2 * lasted;
            tracing::warn!(
                group = %id,
                ?lasted,
                epoch = %map.epoch,
                ?layout,
                states_and_lags = ?nodes.collect::<Vec<_>>(),
                doubts = ?world.state.doubts[id.0 as usize],
                "this group takes no writes"
            );
        }
    }

    /// Whether it was active at one of the last two looks, or has been since.
    fn has_just_been_active(&self, id: GroupId) -> bool {
        self.reports.has_been_active(id)
            && self.stalls.get(&id).is_none_or(|(since, _)| *since == self.last_asked)
    }

    fn has_just_lagged(&self, state: &State, node: NodeId) -> bool {
        state.map.is_lagging(node) || state.map.leaves.touched(node) > self.asked_in[0]
    }

    /// How many nodes are copying the group, or are about to. One that has lagged is expected to
    /// need only the log, until its primary says otherwise.
    pub fn copiers(&self, state: &State, id: GroupId, group: &Group) -> usize {
        let heard = self.reports.heard_of(id, group);
        let learners = group.learners.iter().filter(|learner| {
            let has_lagged = self.has_just_lagged(state, learner.node);
            let may_need_to = !has_lagged && (learner.wanted || heard.is_none());
            may_need_to || heard.is_some_and(|heard| heard.copying.contains(&learner.node))
        });
        let stale = &state.doubts[id.0 as usize].stale;
        learners.count() + stale.iter().filter(|node| state.map.is_alive(**node)).count()
    }

    /// Whether the group is active on sound members: three, or all that it has not lost for good.
    pub fn has_every_copy(&self, state: &State, id: GroupId) -> bool {
        let group = &state.map.groups[id.0 as usize];
        let is_gone = |node| state.map.state_of(node) == ballast_map::NodeState::Lost;
        (group.acting.is_full()
            || group.informed().all(|it| group.acting.contains(&it) || is_gone(it)))
            && self.reports.is_active(id, group)
            && self.reports.heard_of(id, group).is_some_and(|heard| !heard.needs_mending)
    }

    /// The groups that are not known to be active, though all their members are alive.
    pub fn count_peering(&self, state: &State, alive: &FxHashSet<NodeId>) -> u32 {
        let idle = state.map.all_groups().filter(|(id, group)| !self.reports.is_active(*id, group));
        idle.filter(|(_, it)| it.acting.iter().all(|node| alive.contains(node))).count().exact()
    }

    pub fn count(&self, state: &State, alive: &FxHashSet<NodeId>) -> GroupCounts {
        self.count_among(state, state.map.all_groups(), alive)
    }

    pub fn count_in(&self, state: &State, pool: PoolId, alive: &FxHashSet<NodeId>) -> GroupCounts {
        self.count_among(state, state.map.groups_in(pool), alive)
    }

    fn count_among<'a>(
        &self,
        state: &State,
        groups: impl Iterator<Item = (GroupId, &'a Group)>,
        alive: &FxHashSet<NodeId>,
    ) -> GroupCounts {
        let mut counts = GroupCounts::default();
        for (id, group) in groups {
            counts.total += 1;
            let stale = &state.doubts[id.0 as usize].stale;
            let live = group
                .acting
                .iter()
                .filter(|node| alive.contains(node) && !stale.contains(node))
                .count();
            let takes_writes = live == group.acting.len() && self.reports.is_active(id, group);
            let at_home =
                group.acting.is_full() && group.acting.iter().all(|it| group.home.contains(it));
            let needs_mending =
                self.reports.heard_of(id, group).is_some_and(|heard| heard.needs_mending);
            counts.clean += u32::from(takes_writes && at_home && !needs_mending);
            counts.degraded += u32::from(live < ballast_map::COPIES || needs_mending);
            counts.no_copy += u32::from(live == 0);
            counts.one_copy += u32::from(live == 1);
            // An interval that a leave has begun is reported only for a copy, or if something is wrong.
            let is_stuck = self
                .reports
                .heard_of(id, group)
                .is_some_and(|it| it.interval > group.planned_interval() && it.copying.is_empty());
            // A change of members takes milliseconds, but the news that it is over may be batched.
            // A group whose members have restarted may be waiting for a witness instead.
            // The interval need not be new: a group that has rested in it peers only once it is planned.
            let is_changing = live == group.acting.len()
                && live > 1
                && !is_stuck
                && state.doubts[id.0 as usize].unproved.is_empty()
                && (self.has_just_been_active(id)
                    || group.interval > self.asked_in[0]
                        && self.reports.heard_of(id, group).is_none()
                        && group.nodes().any(|node| self.has_just_lagged(state, node)));
            counts.stalled += u32::from(!takes_writes && !is_changing);
            counts.moving += u32::from(live > 0 && self.copiers(state, id, group) > 0);
        }
        counts
    }
}
