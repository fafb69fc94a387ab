//! Lags that are ordered from outside, whatever the evidence.
//!
//! The protocol must be safe however wrong the detector is. The simulator shows that by ordering lags
//! at random, and these take the same way as the detector's: through the roll call, into the log.

use std::collections::BTreeMap;

use ballast_map::{Epoch, NodeId};
use ballast_wire::leave::Leave;

use crate::state::{Command, State};

/// Each node that is to lag until further notice, and the last fact about it before that was ordered.
#[derive(Default)]
pub struct Overrule(BTreeMap<NodeId, Option<Epoch>>);

impl Overrule {
    /// It is for the node to come back, once the order is withdrawn.
    pub fn order(&mut self, node: NodeId, is_lagging: bool) {
        self.0.remove(&node);
        self.0.extend(is_lagging.then_some((node, None)));
    }

    /// A node that is on leave already gets another, since it may have begun to come back.
    pub fn decide(&mut self, state: &State, commands: &mut Vec<Command>) {
        let map = &state.map;
        for (&node, before) in self.0.iter_mut().filter(|_| map.settings.isolation) {
            let touched = map.leaves.touched(node);
            if touched == *before.get_or_insert(touched) || !map.is_lagging(node) {
                commands.extend(Leave::of(map, node).map(|leave| Command::Leave(node, leave)));
            }
        }
    }
}
