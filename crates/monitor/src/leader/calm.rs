//! When a node that has lagged may lead its groups again.
//!
//! Moving a primary begins an interval, and a primary that stalls costs more than a backup that
//! does. So a node gets its copies back the moment that it keeps up, and its primaries only later.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Change, Delta, NodeId, Time};

use crate::state::{Command, State};

/// How long a node must keep up first.
const CALM: Duration = Duration::from_secs(5);

/// The nodes that have lagged lately and keep up now, and since when.
pub struct Calm(BTreeMap<NodeId, Time>);

impl Calm {
    /// A new leader starts every wait afresh.
    pub fn new(state: &State) -> Self {
        let lately = state.nodes.iter().filter(|(_, node)| node.lagged_lately);
        Self(lately.map(|(id, _)| (*id, Time(0))).collect())
    }

    pub fn handle_delta(&mut self, now: Time, delta: &Delta) {
        for change in &delta.changes {
            match *change {
                Change::Leave(node) => _ = self.0.remove(&node),
                Change::Back(node) => _ = self.0.insert(node, now),
                _ => {}
            }
        }
    }

    /// A fleet that `is_overloaded` cannot afford to leave its primaries on a few nodes, and its lags say
    /// little of who will lag next.
    pub fn decide(&mut self, now: Time, is_overloaded: bool) -> Option<Command> {
        let calm = self.0.extract_if(.., |_, since| is_overloaded || now - *since >= CALM);
        let nodes: Vec<_> = calm.map(|(node, _)| node).collect();
        (!nodes.is_empty()).then_some(Command::Calm(nodes))
    }
}
