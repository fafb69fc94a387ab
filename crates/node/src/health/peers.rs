//! Timing other nodes: their acknowledgements always, and their answers to pings when asked to.
//!
//! A late acknowledgement may be due to the peer's disk, its processor, the link, or this node. It
//! only raises suspicion. Pings touch no disk, and go to unsuspected nodes too, as a control.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::vitals::{Lateness, Vitals};
use ballast_wire::{Histogram, Message, Outbox};

use super::clock::Usual;

const PING_EVERY: Duration = Duration::from_millis(10);
/// A wait this long was a pause or a cut, which is not slowness.
const OUTAGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PeerTimes {
    usual: Usual,
    pub late: Lateness,
    links: BTreeMap<NodeId, Link>,
    next_ping: Time,
}

#[derive(Default)]
struct Link {
    /// The token of the ping that is being timed, and when it was sent.
    timed: Option<(u64, Duration)>,
    waits: Histogram,
}

impl PeerTimes {
    pub fn acknowledged(&mut self, node: NodeId, latency: Duration) {
        self.usual.record(latency);
        self.late.add(node, self.usual.harm(latency));
    }

    pub fn watch(&mut self, nodes: &[NodeId]) {
        let mut old = take(&mut self.links);
        self.links =
            nodes.iter().map(|node| (*node, old.remove(node).unwrap_or_default())).collect();
    }

    pub fn is_pinging(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn ping(&mut self, now: Time, awake: Duration, out: &mut Outbox) {
        if now >= self.next_ping && self.is_pinging() {
            self.next_ping = now + PING_EVERY;
            for (node, link) in &mut self.links {
                link.timed.get_or_insert((now.0, awake));
                out.push_back((Peer::Node(*node), Message::Ping { token: now.0 }));
            }
        }
    }

    /// The answer to a later ping ends the wait for one that was lost.
    pub fn handle_pong(&mut self, awake: Duration, node: NodeId, token: u64) {
        let Some(link) = self.links.get_mut(&node) else { return };
        let answered = link.timed.take_if(|(timed, _)| token >= *timed);
        if let Some(wait) = answered.map(|(_, sent)| awake - sent).filter(|wait| *wait < OUTAGE) {
            link.waits.record(wait);
        }
    }

    pub fn report(&mut self, vitals: &mut Vitals) {
        vitals.late = self.late.take();
        vitals.links =
            self.links.iter_mut().map(|(node, link)| (*node, take(&mut link.waits))).collect();
    }
}
