//! Lags that are ordered from outside, whatever the evidence.
//!
//! The protocol must be safe however wrong the detector is. The simulator shows that by ordering lags
//! at random, and these take the same way as the detector's: through the roll call, into the log.

use std::collections::BTreeMap;

use ballast_map::NodeId;
use ballast_wire::leave::{Back, Leave};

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
        commands.retain(|it| !matches!(it, Command::Back(node, _) if self.0.contains_key(node)));
        let map = &state.map;
        for (&node, &is_lagging) in self.0.iter().filter(|_| map.settings.isolation) {
            commands.extend(match (map.is_lagging(node), is_lagging) {
                (false, true) => Leave::of(map, node).map(|it| Command::Leave(node, it)),
                (true, false) => {
                    Back::without_consents(map, node).map(|it| Command::Back(node, it))
                }
                _ => None,
            });
        }
    }

    /// Whether the node is to stay on leave, whatever it says.
    pub fn holds(&self, node: NodeId) -> bool {
        self.0.get(&node) == Some(&true)
    }
}
