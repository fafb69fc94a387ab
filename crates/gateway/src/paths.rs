//! Finding a node that is slow from here, though it may be well from everywhere else.
//!
//! Reads steer round such a node, but writes must go to their primary. A late write may be any member's
//! fault, so it only raises suspicion. The monitor then has this lane ping the primary and two others,
//! and if the fault is in the path, makes other members the primaries.

use std::mem::replace;
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::control::FromGateway;
use ballast_wire::vitals::{Lateness, Watch};
use ballast_wire::{AwakeClock, Outbox, Pinger, Usual};

/// Late writes are added up for this long. A primary that has done so much harm by then, beyond
/// what the others have, is named; but none again until as long has passed.
const WINDOW: Duration = Duration::from_millis(500);
const HARM: Duration = Duration::from_millis(50);
const STANDS_OUT: u32 = 2;

#[derive(Default)]
pub struct Paths {
    usual: Usual,
    late: Lateness,
    window_ends: Time,
    quiet_until: Time,
    clock: AwakeClock,
    pinger: Pinger,
    watch_ends: Time,
    reported: Time,
}

impl Paths {
    pub fn handle_written(&mut self, primary: NodeId, latency: Duration) {
        self.usual.record(latency);
        self.late.add(primary, self.usual.harm(latency));
    }

    pub fn handle_watch(&mut self, now: Time, nodes: &[NodeId]) {
        if !self.pinger.is_pinging() {
            self.reported = now;
        }
        self.pinger.watch(nodes);
        self.watch_ends = now + Watch::LASTS;
    }

    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) {
        self.pinger.handle_pong(self.clock.read(now), node, token);
    }

    pub fn handle_losses(&mut self, node: NodeId, total: u32) {
        self.pinger.handle_losses(node, total);
    }

    pub fn poll_timeout(&self) -> Time {
        if self.pinger.is_pinging() { self.clock.next_tick() } else { Time::NEVER }
    }

    /// Sends the pings that are due, and returns what the monitor should be told.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) -> Option<FromGateway> {
        if self.pinger.is_pinging() {
            if now >= self.watch_ends {
                self.pinger.watch(&[]);
            }
            self.pinger.ping(now, self.clock.read(now), out);
        }
        self.poll_report(now).or_else(|| self.poll_suspects(now))
    }

    fn poll_report(&mut self, now: Time) -> Option<FromGateway> {
        (self.pinger.is_pinging() && now - self.reported >= Watch::REPORT_EVERY).then(|| {
            let window = now - replace(&mut self.reported, now);
            FromGateway::Pings { window, links: self.pinger.report() }
        })
    }

    fn poll_suspects(&mut self, now: Time) -> Option<FromGateway> {
        let is_alarming = self.late.worst() >= HARM * 4;
        if now < self.quiet_until || now < self.window_ends && !is_alarming {
            return None;
        }
        self.window_ends = now + WINDOW;
        let mut late = self.late.take();
        let usual = late.get(2).map_or(Duration::ZERO, |(_, harm)| *harm);
        late.retain(|(_, harm)| *harm >= HARM + usual * STANDS_OUT);
        (!late.is_empty()).then(|| {
            self.quiet_until = now + WINDOW;
            FromGateway::LatePrimaries(late)
        })
    }
}
