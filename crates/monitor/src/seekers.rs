//! The nodes that keep asking this monitor who leads, because they cannot reach the one that does.
//!
//! A leader cannot tell nodes that have died from nodes that it is cut off from, but a follower can.
//! So the lead goes to a follower that hears more of them. Its next holder hears more than the last
//! did, so it does not go round and round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{MonitorId, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::state::State;

/// A node that finds the leader asks for far less time than this.
const PERSISTENCE: Duration = Duration::from_secs(1);
/// One that does not find it asks again within this.
const MAX_GAP: Duration = Duration::from_secs(2);

/// How much of the fleet a monitor hears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// Whether that is enough for any group to take writes.
    has_two_domains: bool,
    nodes: u32,
}

impl Reach {
    pub fn of(state: &State, nodes: impl Iterator<Item = NodeId>) -> Self {
        let (mut domains, mut count) = (BTreeSet::new(), 0_usize);
        for node in nodes.filter_map(|node| state.nodes.get(&node)) {
            count += 1;
            if domains.len() < 2 {
                domains.insert(state.domain_of(node));
            }
        }
        Self { has_two_domains: domains.len() == 2, nodes: count.clamped() }
    }
}

#[derive(Default)]
pub struct Seekers {
    leader: Option<MonitorId>,
    /// When each began to ask for that one, and when it last did.
    asked: BTreeMap<NodeId, (Time, Time)>,
}

impl Seekers {
    pub fn hear(&mut self, now: Time, node: NodeId) {
        self.asked.entry(node).or_insert((now, now)).1 = now;
    }

    /// Of those that have not found `leader`.
    pub fn reach(&mut self, now: Time, leader: Option<MonitorId>, state: &State) -> Reach {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.asked.clear();
        }
        self.asked.retain(|_, (_, last)| now - *last < MAX_GAP);
        let lost = self.asked.iter().filter(|(_, (first, last))| *last - *first >= PERSISTENCE);
        Reach::of(state, lost.map(|(node, _)| *node))
    }
}
