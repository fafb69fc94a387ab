//! Whatever is done for many nodes is done in steps.
//!
//! A drop or a return begins an interval in each of the node's groups, which takes thousands of
//! packets. Too many at once make other nodes late, which leads to more of them. So a host's nodes
//! come back a few at a time, and while the fleet is behind with its peering, or the leader
//! with its reading, few more are dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Time};

use crate::state::{Command, NodeCommand, State};

/// So many of one host's nodes may return together, and then one in each step.
const BURST: u32 = 8;
const STEP: Duration = Duration::from_millis(50);
/// The fleet is behind if more groups than this are peering: those of about thirty nodes.
const MAX_PEERING: u32 = 4096;
/// One node may then begin to lag in this long, since it may be what those groups are waiting for.
const LAG_STEP: Duration = Duration::from_millis(200);
/// The same, at most, where every node is late in turn, so that a drop spares nobody and costs the fleet much.
const STARVED_LAG_STEP: Duration = Duration::from_secs(5);

/// The drops and returns that there have lately been.
#[derive(Default)]
pub struct Steps {
    /// How many groups have only live members, and are not yet known to be active.
    peering: u32,
    /// When that was counted, and how many groups the lags since then have added.
    counted: (Time, usize),
    /// The leader's own queue is long.
    pub is_crowded: bool,
    /// How short of processors the fleet is, from 0 to 1.
    pub starvation: f64,
    next_lag: Time,
    /// The lags that were let through last time, for which the roll may still be being called.
    lagging: BTreeSet<NodeId>,
    /// When each host may again have a whole burst.
    rested_at: BTreeMap<String, Time>,
}

impl Steps {
    /// Takes the number of groups that were peering `then`.
    pub fn handle_count(&mut self, then: Time, peering: u32) {
        if then != self.counted.0 {
            (self.peering, self.counted) = (peering, (then, 0));
        }
    }

    /// Whether so many groups are peering that it makes nodes late, through no fault of theirs.
    pub fn is_behind(&self) -> bool {
        self.peering > MAX_PEERING
    }

    /// Takes out what must wait for its step. All of it is proposed again.
    ///
    /// A large map takes a while to fetch, and a node that came back before it `has_map` would be sent
    /// requests and entries that it could only hold.
    pub fn hold_back(
        &mut self,
        now: Time,
        state: &State,
        commands: &mut Vec<Command>,
        has_map: impl Fn(NodeId) -> bool,
    ) {
        self.rested_at.retain(|_, rested_at| now < *rested_at);
        let earlier = std::mem::take(&mut self.lagging);
        commands.retain(|command| match command {
            Command::Leave(node, _) => {
                let may_lag = earlier.contains(node) || self.may_lag(now, state, *node);
                self.lagging.extend(may_lag.then_some(*node));
                may_lag
            }
            Command::Node(node, _, NodeCommand::Readmit) => self.admit(now, state, *node),
            Command::Boot(node, _) | Command::Node(node, _, NodeCommand::Up) => {
                is_awaited(state, *node) || has_map(*node) && self.admit(now, state, *node)
            }
            _ => true,
        });
    }

    fn may_lag(&mut self, now: Time, state: &State, node: NodeId) -> bool {
        let is_due = now >= self.next_lag;
        if is_due {
            self.next_lag = now + LAG_STEP.max(STARVED_LAG_STEP.mul_f64(self.starvation));
        }
        let has_room = !self.is_crowded
            && self.starvation == 0.0
            && self.peering.saturating_add(self.counted.1.clamped()) <= MAX_PEERING;
        if is_due || has_room {
            self.counted.1 += state.groups_of(node).count();
        }
        is_due || has_room
    }

    fn admit(&mut self, now: Time, state: &State, node: NodeId) -> bool {
        let Some(node) = state.nodes.get(&node) else { return true };
        let rested_at = self.rested_at.entry(node.host.clone()).or_insert(now);
        let is_admitted = *rested_at - now < STEP * BURST;
        if is_admitted {
            *rested_at = *rested_at + STEP;
        }
        is_admitted
    }
}

/// Whether the node's absence holds anything up: the founding, or a group that could not drop it.
fn is_awaited(state: &State, node: NodeId) -> bool {
    let mut groups = state.groups_of(node).filter_map(|id| state.map.group(id));
    !state.map.is_founded(state.map.pool_of(node))
        || groups.any(|it| it.involves(node) && it.out() != Some(node))
}
