//! Whatever is done for many nodes is done in steps.
//!
//! A drop or a return begins an interval in each of the node's groups, which takes thousands of
//! packets. Too many at once make other nodes late, which leads to more of them. So a host's nodes
//! come back a few at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Time};

use crate::state::{Command, NodeCommand, State};

/// So many of one host's nodes may return together, and then one in each step.
const BURST: u32 = 8;
const STEP: Duration = Duration::from_millis(50);
/// The fleet is behind if more groups than this are peering: those of about thirty nodes.
const MAX_PEERING: u32 = 4096;

/// The returns that there have lately been.
#[derive(Default)]
pub struct Steps {
    /// How many groups have only live members, and are not yet known to be active.
    pub peering: u32,
    /// When each host may again have a whole burst.
    rested_at: BTreeMap<String, Time>,
}

impl Steps {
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
        commands.retain(|command| match command {
            Command::Node(node, _, NodeCommand::Readmit) => self.admit(now, state, *node),
            Command::Boot(node, _) | Command::Node(node, _, NodeCommand::Up) => {
                is_awaited(state, *node) || has_map(*node) && self.admit(now, state, *node)
            }
            _ => true,
        });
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
    state.map.groups.is_empty() || groups.any(|group| group.involves(node))
}
