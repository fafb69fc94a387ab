//! Those who keep asking this monitor who leads, because they cannot reach the one that does.
//!
//! A leader cannot tell nodes that have died from nodes that it is cut off from, but a follower can.
//! So the lead goes to a follower that hears more of them. Its next holder hears more than the last
//! did, so it does not go round and round.
//!
//! Those who have been asking are also told of a new leader at once, since it cannot call them first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{MonitorId, NodeId, Peer, Time};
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
    /// The last that was known.
    leader: Option<MonitorId>,
    /// When each node or gateway began to ask for that one, and when it last did.
    asked: BTreeMap<Peer, (Time, Time)>,
}

impl Seekers {
    pub fn hear(&mut self, now: Time, peer: Peer) {
        self.asked.entry(peer).or_insert((now, now)).1 = now;
    }

    /// If `leader` is a new one, returns those who were looking for it, and forgets them.
    pub fn follow(&mut self, leader: MonitorId) -> Vec<Peer> {
        if self.leader.replace(leader) == Some(leader) {
            return Vec::new();
        }
        std::mem::take(&mut self.asked).into_keys().collect()
    }

    /// Of the nodes that have not found `leader`. While there is none, no node has missed it.
    pub fn reach(&mut self, now: Time, leader: Option<MonitorId>, state: &State) -> Reach {
        self.asked.retain(|_, (_, last)| now - *last < MAX_GAP);
        if leader.is_none() {
            self.asked.values_mut().for_each(|(first, last)| *first = *last);
        }
        let lost = self.asked.iter().filter_map(|(peer, (first, last))| match peer {
            Peer::Node(node) if *last - *first >= PERSISTENCE => Some(*node),
            _ => None,
        });
        Reach::of(state, lost)
    }
}

/// The nodes that ask the leader whether they may open their disks. They ask every monitor for as long
/// as they are kept waiting, so the followers take them for seekers, and the leader must count them too.
#[derive(Default)]
pub struct Openers(BTreeMap<NodeId, Time>);

impl Openers {
    pub fn hear(&mut self, now: Time, state: &State, node: NodeId) {
        self.0.extend(state.nodes.contains_key(&node).then_some((node, now)));
    }

    /// A node is silent while it opens its disk, so it counts here until every follower has forgotten it.
    pub fn heard_lately(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |(_, last)| now - **last < MAX_GAP * 2).map(|(node, _)| *node)
    }
}
