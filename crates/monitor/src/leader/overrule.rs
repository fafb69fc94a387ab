//! Lags that are ordered from outside, whatever the evidence.
//!
//! The protocol must be safe however wrong the detector is. The simulator shows that by ordering lags
//! at random, and these take the same way as the detector's: through the roll call, into the log.

use std::collections::BTreeMap;

use ballast_map::NodeId;

use crate::state::{Command, State};

/// Each node that is to lag until further notice, or is to be taken back once.
#[derive(Default)]
pub struct Overrule(BTreeMap<NodeId, bool>);

impl Overrule {
    pub fn order(&mut self, node: NodeId, is_lagging: bool) {
        self.0.insert(node, is_lagging);
    }

    pub fn decide(&mut self, state: &State, commands: &mut Vec<Command>) {
        self.0.retain(|node, is_lagging| *is_lagging || state.map.is_lagging(*node));
        if self.0.is_empty() {
            return;
        }
        commands.retain_mut(|command| {
            let Command::Lag { lagging, keeping_up } = command else { return true };
            keeping_up.retain(|(node, _)| !self.0.contains_key(node));
            !lagging.is_empty() || !keeping_up.is_empty()
        });
        let due = |to_lag: bool| -> Vec<_> {
            let ordered = self.0.iter().filter(|(_, is_lagging)| **is_lagging == to_lag);
            let due = ordered.map(|(id, _)| *id).filter(|id| state.map.is_lagging(*id) != to_lag);
            due.filter_map(|id| Some((id, state.incarnation_of(id)?))).collect()
        };
        let (lagging, keeping_up) = (due(true), due(false));
        if state.map.settings.isolation && !(lagging.is_empty() && keeping_up.is_empty()) {
            commands.push(Command::Lag { lagging, keeping_up });
        }
    }
}
