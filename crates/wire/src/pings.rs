//! Timing the links to a few nodes, for as long as the monitor asks.
//!
//! Pings touch no disk, and go to unsuspected nodes too, as a control. A ping that is lost costs only
//! a few milliseconds, since the next one shows TCP the gap, and that is no more than a busy processor
//! costs. So each wait is also marked with whether TCP had to recover a packet meanwhile.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};

use crate::vitals::Pings;
use crate::{Message, Outbox};

const PING_EVERY: Duration = Duration::from_millis(10);
/// A wait this long was a pause or a cut, which is not slowness.
const OUTAGE: Duration = Duration::from_secs(1);

/// Waits are timed on an [`AwakeClock`](crate::AwakeClock).
#[derive(Default)]
pub struct Pinger {
    links: BTreeMap<NodeId, Link>,
    next_ping: Time,
}

#[derive(Default)]
struct Link {
    /// The token of the ping that is being timed, and when it was sent.
    timed: Option<(u64, Duration)>,
    /// The wait that has just ended, until the link has said what it has lost.
    latest: Option<Duration>,
    losses: Option<u32>,
    pings: Pings,
}

impl Pinger {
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
            link.pings.waits.record(wait);
            link.latest = Some(wait);
        }
    }

    /// See [`Message::Losses`].
    pub fn handle_losses(&mut self, node: NodeId, total: u32) {
        let Some(link) = self.links.get_mut(&node) else { return };
        let has_lost = link.losses.replace(total).is_some_and(|before| total > before);
        if let Some(wait) = link.latest.take().filter(|_| has_lost) {
            link.pings.lossy.record(wait);
        }
    }

    pub fn report(&mut self) -> Vec<(NodeId, Pings)> {
        self.links.iter_mut().map(|(node, link)| (*node, take(&mut link.pings))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_loss_during_a_wait_marks_it() {
        let (mut pinger, node) = (Pinger::default(), NodeId(1));
        pinger.watch(&[node]);
        // Losses from before the watch; none; three at once; a new connection.
        for (turn, total) in (1..).zip([70, 70, 73, 0]) {
            let (now, awake) = (Time(0) + PING_EVERY * turn, PING_EVERY * turn);
            pinger.ping(now, awake, &mut Outbox::new());
            pinger.handle_pong(awake + Duration::from_millis(turn.into()), node, now.0);
            pinger.handle_losses(node, total);
        }
        let (_, Pings { waits, lossy }) = &pinger.report()[0];
        assert_eq!((waits.count(), lossy.sum().as_millis()), (4, 3));
    }
}
