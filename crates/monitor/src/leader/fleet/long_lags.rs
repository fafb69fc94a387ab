//! When groups stop counting on a node that is on leave.
//!
//! A node may lag without end and never be sidelined, and its groups would be a copy short all that time
//! with nothing planned. So a leave that lasts for seconds is recorded as long. That pins the node's
//! groups: each recruits a substitute if it needs one, and takes the node back in its own time.
//!
//! A leave is long sooner if a group with no other live node has stood still for it. To lag is not enough:
//! under load healthy nodes do, and a needless rescue slows every tenant.
//!
//! It is long later if the node is down, or has been: most are back before a plan would have changed anything.
//! It is put off while the node is due back, as it is starting, or its host is held out for a fixed time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Group, GroupId, Map, NodeId, Peer, Time};
use ballast_wire::control::Stall;

use crate::state::{Command, State};

/// As long as a node that had no excuse would lag before it was sidelined.
const LONG_LAG: Duration = Duration::from_secs(2);
/// The same from when a node is found down, and from when it is back. A process restarts well within that.
const LONG_ABSENCE: Duration = Duration::from_secs(10);
/// Neither is put off for longer than this.
const LONGEST: Duration = Duration::from_secs(30);
/// Each pin goes to every process, so a rack's worth are spread over a few seconds.
const REST_FOR_EACH_PIN: Duration = Duration::from_micros(200);

/// A new leader starts every wait afresh.
#[derive(Default)]
pub struct LongLags {
    /// For each leave, by the node and the epoch in which it began.
    waits: BTreeMap<(NodeId, Option<Epoch>), Wait>,
    /// The nodes that some group has stood still for, since the last decision.
    awaited: BTreeSet<NodeId>,
    rests_until: Time,
}

#[derive(Clone, Copy)]
struct Wait {
    since: Time,
    patience: Duration,
    is_alive: bool,
}

impl Wait {
    fn next(earlier: Option<Self>, now: Time, is_alive: bool) -> Self {
        match earlier {
            Some(wait) if wait.is_alive == is_alive => wait,
            None if is_alive => Self { since: now, patience: LONG_LAG, is_alive },
            _ => Self { since: now, patience: LONG_ABSENCE, is_alive },
        }
    }
}

impl LongLags {
    pub fn hear(&mut self, map: &Map, from: Peer, group: GroupId, node: NodeId) {
        if map.group(group).is_some_and(|it| from == it.primary().into() && needs(map, it, node)) {
            self.awaited.insert(node);
        }
    }

    pub fn decide(
        &mut self,
        now: Time,
        state: &State,
        is_due_back: impl Fn(NodeId) -> bool,
    ) -> Option<Command> {
        let (map, earlier) = (&*state.map, std::mem::take(&mut self.waits));
        let (awaited, mut long) = (std::mem::take(&mut self.awaited), Vec::new());
        let is_awaited = |node| awaited.contains(&node);
        let is_short = |node: &NodeId| {
            !state.nodes[node].lagged_long && (map.is_alive(*node) || state.is_out_of_any(*node))
        };
        for node in map.leaves.open().filter(is_short) {
            let leave = (node, map.leaves.left(node));
            let mut wait = Wait::next(earlier.get(&leave).copied(), now, map.is_alive(node));
            if is_due_back(node) {
                wait.patience = wait.patience.max(now - wait.since + LONG_LAG).min(LONGEST);
            }
            self.waits.insert(leave, wait);
            let Wait { since, patience, .. } = wait;
            if now - since >= patience && now >= self.rests_until
                || now - since >= Stall::ON_LEAVE && is_awaited(node)
            {
                self.rests_until = now + REST_FOR_EACH_PIN * map.groups_of(node).len().clamped();
                long.push(node);
            }
        }
        (!long.is_empty()).then_some(Command::LongLag(long))
    }
}

/// Whether `node` is one of only two live nodes in the group.
fn needs(map: &Map, group: &Group, node: NodeId) -> bool {
    group.involves(node) && group.nodes().filter(|it| map.is_alive(*it)).count() == 2
}
