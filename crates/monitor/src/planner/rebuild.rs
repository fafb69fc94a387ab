//! When a node has been away for long enough that its copies are rebuilt elsewhere.
//!
//! A rack, or a large part of the fleet, that goes silent at once has lost power or its network, and
//! will be back with its data long before that could be copied. So it gets much longer; and however
//! many nodes are overdue, only a few are rebuilt at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, NodeState, PoolId, Time};

use super::World;
use super::shortfall::Shortfall;
use crate::admin::NodeStatus;
use crate::state::{Command, Misfit, Node, NodeCommand, State};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// How much of a wait is lost with a leader, at most. Monitors' clocks cannot be compared, so each records its own part.
const RECORD_EVERY: Duration = Duration::from_secs(2);
/// How many times `rebuild-after` a node gets when it has gone with many others.
const OUTAGE_PATIENCE: u32 = 6;
/// A rack with fewer nodes than this is not much of an outage.
const MIN_RACK: usize = 4;

/// For one pool.
#[derive(Default)]
pub struct Rebuild {
    /// When this leader first saw each away, and for how long earlier ones had.
    away_since: BTreeMap<NodeId, (Time, Duration)>,
    /// When each was last found to have no room elsewhere. Those go to the back of the queue.
    refused: BTreeMap<NodeId, Time>,
    last_check: Time,
    /// What is holding a rebuild back, in plain words.
    pub warning: Option<String>,
    /// A rebuild is due, and would begin if there were less data.
    pub lacks_room: bool,
}

impl Rebuild {
    pub fn decide(
        &mut self,
        world: &World,
        pool: PoolId,
        shortfall: &Shortfall,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        self.away_since.retain(|node, _| state.nodes.get(node).is_some_and(Node::is_away));
        if now - self.last_check < CHECK_EVERY {
            return;
        }
        (self.last_check, self.warning, self.lacks_room) = (now, None, false);
        let away = state.nodes_in(pool).filter(|(_, node)| node.is_away());
        for (id, _) in away {
            let recorded = state.ten.away_for.get(&id).copied().unwrap_or_default();
            let (since, before) = *self.away_since.entry(id).or_insert((now, recorded));
            let waited = before + (now - since);
            let may_matter = recorded < state.policy.rebuild_after.saturating_mul(OUTAGE_PATIENCE);
            if state.has_format_10() && may_matter && waited >= recorded + RECORD_EVERY {
                commands.push(world.about(id, NodeCommand::AwayFor(waited)));
            }
        }
        let mut left_out = left_out_too_long(state, shortfall);
        left_out.retain(|node| state.map.pool_of(*node) == pool);
        if self.away_since.is_empty() && left_out.is_empty() {
            return;
        }
        self.refused
            .retain(|node, _| self.away_since.contains_key(node) || left_out.contains(node));
        let mut overdue = self.overdue(now, state, pool);
        overdue.extend(&left_out);
        overdue.sort_by_key(|node| self.refused.get(node));
        let mut room = None;
        for node in overdue.into_iter().take(max_at_once(state, pool)) {
            if let Err(why) = state.check_room_for_rebuild(node) {
                self.warning =
                    Some(format!("{} cannot be rebuilt: {why}", state.nodes[&node].name));
                self.lacks_room |= matches!(why, Misfit::Room(_));
                self.refused.insert(node, now);
                continue;
            }
            let room = room.get_or_insert_with(|| {
                max_at_once(state, pool).saturating_sub(under_way(state, pool))
            });
            if let Some(left) = room.checked_sub(1) {
                *room = left;
                if left_out.contains(&node) {
                    let reason = NodeStatus::LEFT_OUT.into();
                    commands.push(world.about(node, NodeCommand::Sideline { reason }));
                }
                commands.push(world.about(node, NodeCommand::Rebuild));
            }
        }
    }

    fn overdue(&mut self, now: Time, state: &State, pool: PoolId) -> Vec<NodeId> {
        let (is_blackout, racks) = (state.is_blackout(pool), silent_racks(state, pool));
        let longer = state.policy.rebuild_after.saturating_mul(OUTAGE_PATIENCE);
        if is_blackout || !racks.is_empty() {
            self.warning = Some(format!(
                "{}{} nodes are away at once, which looks like an outage; \
                 their copies are rebuilt only after {longer:?}, a few nodes at a time",
                state.in_pool(pool),
                self.away_since.len()
            ));
        }
        let overdue = self.away_since.iter().filter(|(id, (since, before))| {
            let node = &state.nodes[id];
            let in_outage = is_blackout || racks.contains(node.rack.as_str());
            let wait = if in_outage { longer } else { state.policy.rebuild_after };
            node.state() == NodeState::Lost || *before + (now - *since) >= wait
        });
        overdue.map(|(id, _)| *id).collect()
    }
}

/// Several at once are an outage of the network, like a rack that has gone silent.
fn left_out_too_long(state: &State, shortfall: &Shortfall) -> Vec<NodeId> {
    let is_up = |node| state.nodes.get(&node).is_some_and(|it| it.state() == NodeState::Up);
    let hosts = BTreeSet::from_iter(
        shortfall.left_out().filter_map(|it| Some(&state.nodes.get(&it.0)?.host)),
    );
    let patience = if hosts.len() >= MIN_RACK { OUTAGE_PATIENCE } else { 1 };
    let wait = state.policy.rebuild_after.saturating_mul(patience);
    let overdue = shortfall.left_out().filter(|(node, time)| *time >= wait && is_up(*node));
    overdue.map(|(node, _)| node).filter(|_| state.map.settings.isolation).collect()
}

fn silent_racks(state: &State, pool: PoolId) -> BTreeSet<&str> {
    let mut racks = BTreeMap::<&str, (usize, usize)>::new();
    for (_, node) in state.nodes_in(pool) {
        let (all, down) = racks.entry(&node.rack).or_default();
        *all += 1;
        *down += usize::from(!node.state().is_alive());
    }
    let silent =
        racks.into_iter().filter(|&(_, (all, down))| down >= MIN_RACK && down * 5 >= all * 4);
    silent.map(|(rack, _)| rack).collect()
}

fn max_at_once(state: &State, pool: PoolId) -> usize {
    (state.nodes_in(pool).count() / 100).max(3)
}

/// How many nodes' worth of groups are short of a copy that is being made.
fn under_way(state: &State, pool: PoolId) -> usize {
    let groups = state.map.groups.of(pool);
    let short =
        groups.iter().filter(|it| !it.acting.is_full() && it.learners.iter().any(|it| it.wanted));
    short.count() * state.nodes_in(pool).count() / (groups.len().max(1) * ballast_map::COPIES)
}
