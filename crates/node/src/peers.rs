//! Notices nodes that have stopped answering, from the traffic that there is anyway.
//!
//! A node that owes us an answer is pinged. A ping does not touch the disk, so total silence means
//! a dead process or a cut link, which is a different matter from a slow disk (see `health`).
//!
//! When many peers are silent at once, as in a cold start, the likely cause is overload, and asking
//! again would feed it. So pings thin out, complaints are few, and a silent peer gets nothing but pings.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Map, NodeId, Time};

const PING_AFTER: Duration = Duration::from_millis(50);
const COMPLAIN_AFTER: Duration = Duration::from_millis(150);
const REPEAT: Duration = Duration::from_millis(75);
/// So many silent peers are pinged every `REPEAT`, and complained of in one tick.
const CROWD: usize = 8;
const MAX_REPEAT: Duration = Duration::from_secs(1);
/// A tick this late means that we were the ones not running.
const OWN_PAUSE: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Peers {
    owing: BTreeMap<NodeId, Debt>,
}

struct Debt {
    since: Time,
    next_ping: Time,
    next_complaint: Time,
    disconnected: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Overdue {
    Ping,
    Complain(Duration),
}

impl Debt {
    fn new(now: Time) -> Self {
        let (next_ping, next_complaint) = (now + PING_AFTER, now + COMPLAIN_AFTER);
        Self { since: now, next_ping, next_complaint, disconnected: false }
    }
}

impl Peers {
    pub fn expect(&mut self, now: Time, node: NodeId) {
        self.owing.entry(node).or_insert_with(|| Debt::new(now));
    }

    pub fn heard(&mut self, node: NodeId) {
        self.owing.remove(&node);
    }

    /// Returns whether this is news.
    pub fn disconnected(&mut self, now: Time, node: NodeId) -> bool {
        let debt = self.owing.entry(node).or_insert_with(|| Debt::new(now));
        !std::mem::replace(&mut debt.disconnected, true)
    }

    /// Whether it is no use repeating a request until `node` has answered a ping.
    pub fn is_silent(&self, now: Time, node: NodeId) -> bool {
        self.owing.get(&node).is_some_and(|debt| now - debt.since >= COMPLAIN_AFTER)
    }

    pub fn is_waiting(&self) -> bool {
        !self.owing.is_empty()
    }

    /// Time during which we were not running is not held against anyone.
    pub fn excuse(&mut self, lateness: Duration) {
        if lateness >= OWN_PAUSE {
            for debt in self.owing.values_mut() {
                debt.since = debt.since + lateness;
                debt.next_complaint = debt.next_complaint + lateness;
            }
        }
    }

    pub fn tick(&mut self, now: Time, map: &Map) -> Vec<(NodeId, Overdue)> {
        self.owing.retain(|node, _| map.is_alive(*node));
        let repeat = (REPEAT * (self.owing.len() / CROWD).max(1).clamped::<u32>()).min(MAX_REPEAT);
        let (mut overdue, mut complaints) = (Vec::new(), 0);
        for (&node, debt) in &mut self.owing {
            if now >= debt.next_ping {
                debt.next_ping = now + repeat;
                overdue.push((node, Overdue::Ping));
            }
            if now >= debt.next_complaint && complaints < CROWD {
                complaints += 1;
                debt.next_complaint = now + repeat;
                overdue.push((node, Overdue::Complain(now - debt.since)));
            }
        }
        overdue
    }
}
