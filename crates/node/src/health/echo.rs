//! A node that lags pings its peers, to tell a slow link of its own from a slow path to the monitors.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::{Message, Outbox};

const PING_EVERY: Duration = Duration::from_millis(50);
/// How long a round trip counts.
const MEMORY: Duration = Duration::from_secs(1);
const MAX_KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Echo {
    last_ping: Time,
    rounds: usize,
    /// When each ended, and how long it took.
    round_trips: VecDeque<(Time, Duration)>,
}

impl Echo {
    /// `peers` gives those to ping in a round, by its number.
    pub fn ping(&mut self, now: Time, peers: impl Fn(usize) -> Vec<NodeId>, out: &mut Outbox) {
        if now - self.last_ping >= PING_EVERY {
            (self.last_ping, self.rounds) = (now, self.rounds.wrapping_add(1));
            let ping = |peer| (Peer::Node(peer), Message::Ping { token: now.0 });
            out.extend(peers(self.rounds).into_iter().map(ping));
        }
    }

    /// The node's other pings have a token of zero.
    pub fn handle_pong(&mut self, now: Time, token: u64) {
        if token != 0 && Time(token) <= self.last_ping {
            self.round_trips.truncate(MAX_KEPT - 1);
            self.round_trips.push_front((now, now - Time(token)));
        }
    }

    /// The shortest of late, since any other may have met a queue or a slow peer. Zero if there is none.
    pub fn round_trip(&self, now: Time) -> Duration {
        let recent = self.round_trips.iter().filter(|(ended, _)| now - *ended < MEMORY);
        recent.map(|(_, took)| *took).min().unwrap_or_default()
    }
}
