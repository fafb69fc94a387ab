//! How far behind the leader is with what the nodes tell it.
//!
//! When its link or its processor is the bottleneck, every answer waits in one queue, and an accused
//! node's with them. Nothing in a message says how long it queued, so the leader times the queue
//! itself: it pings whoever it last heard from. Any one answer vouches for all that was sent before,
//! so a node that is slow or has just died adds nothing.

use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::Message;

use crate::leader::World;

const PING_EVERY: Duration = Duration::from_millis(50);
/// So much is no lag: it allows for a few pings to a node that will not answer.
const SLACK: Duration = Duration::from_millis(200);
const CROWDED: Duration = Duration::from_millis(50);
/// A leader that gets no answer at all must still come to its verdicts in the end.
const MAX_LAG: Duration = Duration::from_secs(10);
/// What a full queue dropped is sent again only after it has drained.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Lag {
    last_heard: Option<NodeId>,
    last_ping: Time,
    /// When the latest ping that has been answered was sent, and a later one that has not.
    answered: Time,
    unanswered: Option<Time>,
    /// The last few round trips. One long turn, or one slow node, does not lengthen them all.
    latest: [Duration; 3],
    /// The longest recent round trip, and when it ended.
    longest: (Duration, Time),
}

impl Lag {
    /// Nodes that lag are heard the most, being closely watched. If their links are bad, and they were
    /// pinged one after another, that would pass for the leader's own lag and excuse theirs.
    pub fn hear_from(&mut self, node: NodeId, is_lagging: bool) {
        if !is_lagging || self.last_heard.is_none() {
            self.last_heard = Some(node);
        }
    }

    pub fn hear_pong(&mut self, now: Time, token: u64) {
        let sent = Time(token);
        if sent <= self.answered || sent > self.last_ping {
            return;
        }
        self.answered = sent;
        self.latest = [now - sent, self.latest[0], self.latest[1]];
        self.unanswered = (sent < self.last_ping).then_some(sent + PING_EVERY);
        if now - sent >= self.remembered(now) {
            self.longest = (now - sent, now);
        }
    }

    pub fn ping(&mut self, world: &mut World) {
        if world.now - self.last_ping >= PING_EVERY
            && let Some(node) = self.last_heard.take()
        {
            self.last_ping = world.now;
            self.unanswered.get_or_insert(world.now);
            world.outbox.push_back((Peer::Node(node), Message::Ping { token: world.now.0 }));
        }
    }

    pub fn get(&self, now: Time) -> Duration {
        // If nobody has been heard since the one ping that is out, there is no queue to be behind.
        let waiting = now - self.unanswered.filter(|sent| *sent < self.last_ping).unwrap_or(now);
        waiting.max(self.remembered(now)).saturating_sub(SLACK).min(MAX_LAG)
    }

    /// Whether the queue is now so long that a drop would cost tenants more than most stalls do.
    pub fn is_crowded(&self) -> bool {
        self.latest.iter().all(|took| *took >= CROWDED)
    }

    /// What a ping takes at best.
    pub fn round_trip(&self) -> Duration {
        self.latest.into_iter().min().unwrap_or_default()
    }

    fn remembered(&self, now: Time) -> Duration {
        if now - self.longest.1 < MEMORY { self.longest.0 } else { Duration::ZERO }
    }
}
