//! Sending a late read to a second member.
//!
//! "Late" follows the lane's own reads: the delay creeps down with each read and jumps up with each
//! late one, and so rests where a fixed share of them is late, on any disk and any network. A
//! budget caps the extra reads even while the delay is catching up.

use std::cmp::Reverse;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

use super::InFlight;
use super::steer::effort;
use crate::lane::Lane;
use crate::path::piece::{Alarm, Piece};

/// The share of reads that are late once the delay has settled.
const LATE_SHARE: f64 = 0.02;
/// The most hedges for each read.
const BUDGET_SHARE: f64 = 0.045;
/// The hedges that can be saved up for the moment when a disk goes bad.
const MAX_SAVED: f64 = 32.0;
/// How far one late read moves the delay.
const STEP: f64 = 0.1;
/// In seconds.
const FIRST_DELAY: f64 = 0.002;
const DELAYS: (f64, f64) = (100e-6, 0.5);

pub struct Hedging {
    delay: f64,
    saved: f64,
}

impl Default for Hedging {
    fn default() -> Self {
        Self { delay: FIRST_DELAY, saved: 0.0 }
    }
}

impl Hedging {
    /// How long a read is given, without the budget's help, before it is taken for lost.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f64(self.delay * 8.0)
    }

    /// Returns how long the read may take before it is late.
    fn begin_read(&mut self) -> Duration {
        self.delay = (self.delay * (1.0 - STEP * LATE_SHARE)).max(DELAYS.0);
        self.saved = (self.saved + BUDGET_SHARE).min(MAX_SAVED);
        Duration::from_nanos((self.delay * 1e9).clamped::<u64>())
    }

    /// Returns whether the budget allows a hedge.
    fn handle_late(&mut self) -> bool {
        self.delay = (self.delay * (1.0 + STEP)).min(DELAYS.1);
        let is_allowed = self.saved >= 1.0;
        self.saved -= f64::from(u8::from(is_allowed));
        is_allowed
    }
}

impl InFlight {
    pub(super) fn plan_hedge(&mut self, lane: &Lane, now: Time, number: u64, piece: &mut Piece) {
        if lane.feed.map().settings.isolation {
            let due =
                now + self.hedging.of_mut(piece.key.volume.pool()).begin_read() * effort(piece);
            piece.alarm = Some(Alarm::Hedge(due));
            self.timers.push(Reverse((due, number)));
        }
    }

    pub(super) fn hedge(&mut self, lane: &mut Lane, now: Time, number: u64) {
        let piece = &self.pieces[&number];
        let (node, sent) = piece.latest();
        self.steering.of_mut(piece.key.volume.pool()).handle_late(
            now,
            node,
            (now - sent) / effort(piece),
        );
        if self.hedging.of_mut(piece.key.volume.pool()).handle_late() {
            lane.counters.hedges += 1;
            self.send_again(lane, now, number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of reads hedged, and the last delay, when read `n` takes `latency(n)`.
    fn run(latency: impl Fn(u64) -> Duration) -> (f64, Duration) {
        let mut hedging = Hedging::default();
        let hedged =
            (0..50_000).filter(|n| latency(*n) > hedging.begin_read() && hedging.handle_late());
        (hedged.count() as f64 / 50_000.0, hedging.begin_read())
    }

    #[test]
    fn the_delay_finds_the_tail_of_any_disk() {
        for unit in [Duration::from_micros(2), Duration::from_micros(100)] {
            let (share, delay) = run(|n| unit * (100 + (n * 7919 % 100) as u32));
            assert!(share < 0.03, "{share}");
            assert!((unit * 180..unit * 230).contains(&delay), "{delay:?}");
        }
    }

    #[test]
    fn the_budget_holds_when_every_read_is_late() {
        assert!(run(|_| Duration::from_secs(9)).0 <= 0.05);
    }
}
