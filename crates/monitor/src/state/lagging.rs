//! Nodes that are behind the others for the moment.
//!
//! A lag is a fact that the [plan](super::plan) acts on like any other, so the drop that follows is
//! an ordinary one. A fleet has hundreds a second: they are counted, and leave no events.

use ballast_map::{Change, NodeId};
use ballast_wire::leave::{Back, Leave};

use super::State;

impl State {
    pub(super) fn leave(&mut self, node: NodeId, leave: Leave) {
        if leave.stands(&self.map, node) {
            self.set_lagging(node, true);
        }
    }

    pub(super) fn back(&mut self, node: NodeId, back: &Back) {
        if back.stands(&self.map, node) {
            self.set_lagging(node, false);
        }
    }

    pub(super) fn set_lagging(&mut self, id: NodeId, is_lagging: bool) {
        if self.map.is_lagging(id) == is_lagging {
            return;
        }
        if is_lagging {
            let processes = self.map.nodes.len() + self.map.gateways.len();
            if processes > self.policy.max_broadcast as usize {
                self.change_settings(|settings| settings.summaries = true);
            }
            let (unix_ms, summaries) = (self.step.unix_ms, self.map.settings.summaries);
            let node = self.node_mut(id);
            // Gateways that are not told of a new primary go on asking the old one, and are refused.
            // So there, one lag alone does not keep a node from leading again.
            node.waits_to_lead = node.lagged_lately || !summaries;
            node.times_lagging = node.times_lagging.saturating_add(1);
            (node.lagged_lately, node.lagging_since_ms) = (true, unix_ms);
        }
        self.change(if is_lagging { Change::Leave(id) } else { Change::Back(id) });
        self.step.lag_changed.insert(id);
    }

    pub(super) fn calm(&mut self, nodes: &[NodeId]) {
        for &id in nodes.iter().filter(|id| !self.map.is_lagging(**id)) {
            if let Some(node) = self.nodes.get_mut(&id).filter(|node| node.lagged_lately) {
                (node.lagged_lately, node.lagged_long, node.waits_to_lead) = (false, false, false);
                self.step.lag_changed.insert(id);
            }
        }
    }

    pub(super) fn note_long_lags(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            if let Some(node) = self.nodes.get_mut(&id).filter(|node| node.lagged_lately) {
                node.lagged_long = true;
                self.step.lag_changed.insert(id);
            }
        }
    }
}
