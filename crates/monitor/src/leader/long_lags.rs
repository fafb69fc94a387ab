//! When groups stop counting on a node that is on leave.
//!
//! A node may lag without end and never be sidelined, and its groups would be a copy short all that time
//! with nothing planned. So a leave that lasts for seconds is recorded as long. That pins the node's
//! groups: each recruits a substitute if it needs one, and takes the node back in its own time.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Map, NodeId, Time};

use crate::state::{Command, State};

/// As long as a node that had no excuse would lag before it was sidelined.
const LONG_LAG: Duration = Duration::from_secs(2);
/// A group that has no other live node to turn to takes no writes meanwhile, and waits only this long.
const LONG_WITHOUT_RELIEF: Duration = Duration::from_millis(300);
/// Each pin goes to every process, so a rack's worth are spread over a few seconds.
const REST_FOR_EACH_PIN: Duration = Duration::from_micros(200);

/// A new leader starts every wait afresh.
#[derive(Default)]
pub struct LongLags {
    /// When each leave of a live node was first seen, by the node and the epoch in which it began.
    since: BTreeMap<(NodeId, Option<Epoch>), Time>,
    rests_until: Time,
}

impl LongLags {
    pub fn decide(&mut self, now: Time, state: &State) -> Option<Command> {
        let (map, earlier) = (&*state.map, std::mem::take(&mut self.since));
        let mut long = Vec::new();
        let is_short = |node: &NodeId| map.is_alive(*node) && !state.nodes[node].lagged_long;
        for node in map.leaves.open().filter(is_short) {
            let leave = (node, map.leaves.left(node));
            let since = earlier.get(&leave).copied().unwrap_or(now);
            self.since.insert(leave, since);
            if now - since >= LONG_LAG && now >= self.rests_until
                || now - since >= LONG_WITHOUT_RELIEF && has_no_relief(map, node)
            {
                self.rests_until = now + REST_FOR_EACH_PIN * map.groups_of(node).len().clamped();
                long.push(node);
            }
        }
        (!long.is_empty()).then_some(Command::LongLag(long))
    }
}

/// Whether `node` is one of only two live nodes in some group.
fn has_no_relief(map: &Map, node: NodeId) -> bool {
    let mut groups = map.groups_of(node).iter().filter_map(|id| map.group(*id));
    groups.any(|it| it.involves(node) && it.nodes().filter(|it| map.is_alive(*it)).count() == 2)
}
