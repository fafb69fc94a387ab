//! When groups stop counting on a node that lags.
//!
//! A node may lag without end and never be sidelined: a starved one has an excuse, and among many
//! none stands out. A group that has lost another copy meanwhile would wait for it all that time. So
//! a lag that lasts for seconds is recorded, whatever its cause, once it leaves a group without two
//! prompt copies. Such groups then recruit a substitute.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Change, Delta, NodeId, NodeState, Time};

use crate::state::{Command, State};

/// As long as a node that had no excuse would lag before it was sidelined.
const LONG_LAG: Duration = Duration::from_secs(2);

/// The live nodes that lag, and since when. A new leader starts every wait afresh.
#[derive(Default)]
pub struct LongLags(BTreeMap<NodeId, Time>);

impl LongLags {
    pub fn handle_delta(&mut self, delta: &Delta) {
        for change in &delta.changes {
            if let Change::Back(node) = change {
                self.0.remove(node);
            }
        }
    }

    pub fn decide(&mut self, now: Time, state: &State) -> Option<Command> {
        let is_open = |node: &NodeId| state.map.is_alive(*node) && !state.nodes[node].lagged_long;
        self.0.retain(|node, _| is_open(node));
        let lagging = state.map.leaves.open().filter(is_open);
        let is_long = |node: &NodeId| now - *self.0.entry(*node).or_insert(now) >= LONG_LAG;
        let long: Vec<_> = lagging.filter(is_long).collect();
        let nodes: Vec<_> =
            long.iter().copied().filter(|it| is_needed(state, *it, &long)).collect();
        (!nodes.is_empty()).then_some(Command::LongLag(nodes))
    }
}

/// Whether one of the laggard's groups has nodes to count on in fewer than two failure domains,
/// without the `long` ones.
fn is_needed(state: &State, laggard: NodeId, long: &[NodeId]) -> bool {
    let counts = |node: &NodeId| {
        state.map.state_of(*node) == NodeState::Up
            && !long.contains(node)
            && !state.nodes[node].lagged_long
            && state.cuts.iter().all(|(_, to)| to != node)
    };
    let mut groups = state.groups_of(laggard).filter_map(|id| state.map.group(id));
    groups.any(|group| {
        let mut domains = group.nodes().filter(counts).map(|it| state.domain_of(&state.nodes[&it]));
        domains.next().is_none_or(|first| domains.all(|other| other == first))
    })
}
