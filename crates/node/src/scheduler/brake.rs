//! Slows floods down when quiet tenants are late, and lets them go faster when they are not.
//!
//! A short queue is not always enough: behind a narrow link, on a disk that stalls some time after it
//! is written, or where processors are short. Only tenants' own latency shows all of these. So each
//! request that is late takes a step off the pace, and each other one adds a little. The pace rests where
//! at most one request in a hundred is late, which is what a promise about p99 allows.
//!
//! A write touches three disks, so nodes see nearly the same lateness, each against a slightly different
//! limit. Left alone, the strictest would sink to its floor, and the others take up what it gave. So each
//! pace is also drawn towards those of the node's peers.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

/// The share of requests that are late where the pace rests.
const LATE_SHARE: f64 = 0.01;
/// What a request that is just late takes off the pace. One that is later takes more, since it would
/// cost more if there were too many such: up to this many times as much.
const STEP: f64 = 0.08;
const FAR_LATE: f64 = 2.5;
/// The most that a request moves the pace towards a peer's. A node at which one request in ten is
/// late goes to its floor all the same.
const PULL: f64 = 0.008;
/// For how many requests a peer's word counts.
const PULLS: u32 = 16;
/// Peers hear of a pace in these parts.
const PARTS: f64 = 256.0;

pub(super) struct Brake {
    pace: f64,
    range: RangeInclusive<f64>,
    /// When the pace began to fall for the requests that are late now, and how far they may take it.
    fall: (Time, f64),
    /// The last pace that a peer told of, and for how many more requests it counts.
    peer: (f64, u32),
}

impl Brake {
    pub fn new(pace: f64, range: RangeInclusive<f64>) -> Self {
        Self { pace, range, fall: Default::default(), peer: Default::default() }
    }

    pub fn pace(&self) -> f64 {
        self.pace
    }

    /// The pace, for peers to [`Brake::hear`].
    pub fn tell(&self) -> u16 {
        (self.pace * PARTS).round().clamped()
    }

    pub fn hear(&mut self, told: u16) {
        self.peer = (f64::from(told) / PARTS, PULLS);
    }

    /// A request that is late beyond `limit` has taken `latency`. A pace that `is_in_use` may rise.
    pub fn observe(&mut self, now: Time, latency: Duration, limit: Duration, is_in_use: bool) {
        if latency > limit {
            if now - latency > self.fall.0 {
                self.fall = (now, self.pace / 2.0);
            }
            let lateness = latency.div_duration_f64(limit).min(FAR_LATE);
            self.pace = (self.pace * (1.0 - STEP * lateness)).max(self.fall.1);
        } else if is_in_use {
            self.pace *= 1.0 + STEP * LATE_SHARE;
        }
        if let (peer, pulls @ 1..) = self.peer {
            self.pace *= 1.0 + PULL * (peer - self.pace) / (peer + self.pace);
            self.peer.1 = pulls - 1;
        }
        self.pace = self.pace.clamp(*self.range.start(), *self.range.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(2);

    /// A node whose requests are late the more often the greater the load on the disks.
    struct Node {
        brake: Brake,
        now: Time,
        /// Late requests that are due, which spreads them evenly.
        owed: f64,
    }

    impl Node {
        fn new() -> Self {
            Self { brake: Brake::new(1.0, 0.1..=100.0), now: Time(0), owed: 0.0 }
        }

        fn serve(&mut self, late_share: f64) {
            self.now = self.now + 3 * LIMIT;
            self.owed += late_share;
            let is_late = self.owed >= 1.0;
            self.owed -= if is_late { 1.0 } else { 0.0 };
            let latency = LIMIT.mul_f64(if is_late { 1.01 } else { 0.5 });
            self.brake.observe(self.now, latency, LIMIT, true);
        }
    }

    #[test]
    fn the_pace_rests_where_one_request_in_a_hundred_is_late() {
        let mut node = Node::new();
        (0..20_000).for_each(|_| node.serve(node.brake.pace() / 400.0));
        assert!((3.4..4.2).contains(&node.brake.pace()), "{}", node.brake.pace());
    }

    #[test]
    fn a_pace_that_is_not_in_use_does_not_rise() {
        let mut brake = Brake::new(1.0, 0.1..=100.0);
        (0..1000).for_each(|_| brake.observe(Time(0), LIMIT / 2, LIMIT, false));
        assert!(brake.pace() <= 1.0);
    }

    #[test]
    fn one_stall_only_halves_it_however_many_requests_it_catches() {
        let (mut brake, stall) = (Brake::new(4.0, 0.1..=100.0), 50 * LIMIT);
        (0..1000).for_each(|_| brake.observe(Time(0) + 2 * stall, stall, LIMIT, true));
        assert!((brake.pace() - 2.0).abs() < 0.01);
    }

    /// Both see the harm that they do together, and the first finds `strictness` times as many late.
    fn paces_of_two(strictness: f64, do_talk: bool) -> [f64; 2] {
        let (mut strict, mut lax) = (Node::new(), Node::new());
        for _ in 0..50_000 {
            let late_share = (strict.brake.pace() + lax.brake.pace()) / 800.0;
            if do_talk {
                strict.brake.hear(lax.brake.tell());
                lax.brake.hear(strict.brake.tell());
            }
            strict.serve(late_share * strictness);
            lax.serve(late_share);
        }
        [strict.brake.pace(), lax.brake.pace()]
    }

    #[test]
    fn nodes_that_share_the_harm_share_the_pace() {
        let ([alone, _], [strict, lax]) = (paces_of_two(1.5, false), paces_of_two(1.5, true));
        assert!(alone < 0.2 && strict > 0.8 * lax, "{alone}; {strict} and {lax}");
    }

    #[test]
    fn a_node_whose_tenants_really_suffer_goes_to_its_floor_whatever_its_peers_say() {
        let mut node = Node::new();
        for _ in 0..5000 {
            node.brake.hear(u16::MAX);
            node.serve(0.15);
        }
        assert!(node.brake.pace() <= 0.15);
    }
}
