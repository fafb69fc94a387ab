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
            let unix_ms = self.step.unix_ms;
            let node = self.node_mut(id);
            node.waits_to_lead = true;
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
