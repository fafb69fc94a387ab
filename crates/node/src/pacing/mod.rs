//! How fast background work may go, by feedback from what tenants see at this node.
//!
//! A write timed at its primary includes three disks and the links between them, so one signal
//! covers all that repair can hurt. The rate is the lower of what two percentiles allow (`tail`): the
//! 99th is what is promised, and the 95th has five times the evidence. The rate also sets the size of
//! a piece and of a slice (`gate`), since a tenant waits for whatever is ahead of it on the link or
//! the disk, however rarely that is.

mod gate;
mod room;
mod tail;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::MOST_BLOCKS;

pub(crate) use self::gate::Gate;
use self::tail::Tail;

const MIB: f64 = (1 << 20) as f64;
/// Bytes a second that a node reads and writes for repair, however much its tenants suffer.
const FLOOR: f64 = 8.0 * MIB;
const START: f64 = 32.0 * MIB;
/// A group with one copy takes no writes, so its tenants lose more by waiting than anyone gains.
const IN_EMERGENCY: f64 = 256.0 * MIB;
const CEILING: f64 = 2048.0 * MIB;
/// Requests that are late together are one piece of news, so only this many count in a tick.
const SAMPLES_IN_TICK: u32 = 16;
/// Percentiles are taken over at least this long, and this many requests.
const WINDOW: (Duration, usize) = (Duration::from_secs(1), 200);
/// What is fetched at once, and what the disk is given at once, in seconds' worth of the rate.
const PIECE_TIME: f64 = 2e-3;
const SLICE_TIME: f64 = 500e-6;
const LEAST_SLICE: usize = 4 * BLOCK_SIZE;
/// A late timer may be made up for, but not by a burst.
const CREDIT: Duration = Duration::from_micros(500);
/// With no request for this long the node is idle, and with no piece for this long it is at rest.
const QUIET: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    tails: [Tail; 2],
    window: Vec<Duration>,
    window_opened: Time,
    samples_left: u32,
    is_emergency: bool,
    last_request: Option<Time>,
    last_piece: Option<Time>,
    next_piece: Time,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            tails: [Tail::new(0.05, 1.3, 0.02, START), Tail::new(0.01, 1.55, 0.04, START)],
            window: Vec::new(),
            window_opened: Time(0),
            samples_left: SAMPLES_IN_TICK,
            is_emergency: false,
            last_request: None,
            last_piece: None,
            next_piece: Time(0),
        }
    }
}

impl Pacer {
    /// A tenant's write has come to this disk, though its primary is the one to time it.
    pub fn note_tenant(&mut self, now: Time) {
        self.last_request = Some(now);
    }

    /// A tenant's request took `latency` here.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        self.note_tenant(now);
        let Some(left) = self.samples_left.checked_sub(1) else { return };
        self.samples_left = left;
        let is_working = self.is_working(now);
        self.window.push(latency);
        if now - self.window_opened >= WINDOW.0 && self.window.len() >= WINDOW.1 {
            self.tails.iter_mut().for_each(|tail| tail.learn(&mut self.window, is_working));
            self.window.clear();
            self.window_opened = now;
        }
        // The percentile that is not the limit must not run far ahead, or it would react late.
        let most = (self.allowed() * 1.5).min(CEILING);
        for tail in &mut self.tails {
            tail.observe(latency);
            tail.rate = if is_working { tail.rate.clamp(FLOOR, most) } else { START };
        }
    }

    pub fn tick(&mut self, is_emergency: bool) {
        (self.samples_left, self.is_emergency) = (SAMPLES_IN_TICK, is_emergency);
    }

    pub fn is_working(&self, now: Time) -> bool {
        is_recent(now, self.last_piece)
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now >= self.next_piece
    }

    pub fn ready_at(&self) -> Time {
        self.next_piece
    }

    /// The most blocks in one piece.
    pub fn piece(&self, now: Time) -> u16 {
        ((self.rate(now) * PIECE_TIME / BLOCK_SIZE as f64) as u16).min(MOST_BLOCKS)
    }

    /// The most bytes of background work on the disk at once, if it has been taking `latency`.
    /// Behind a saturated disk's queue, one slice at a time would not even keep up the floor.
    fn on_disk(&self, now: Time, latency: Duration) -> usize {
        let bytes = (self.rate(now) * SLICE_TIME).max(FLOOR * latency.as_secs_f64());
        (bytes as usize).max(LEAST_SLICE)
    }

    pub fn charge(&mut self, now: Time, blocks: u16) {
        let cost = Duration::from_secs_f64(f64::from(blocks) * BLOCK_SIZE as f64 / self.rate(now));
        let earliest = Time(now.0.saturating_sub(CREDIT.as_nanos() as u64));
        self.next_piece = self.next_piece.max(earliest) + cost;
        self.last_piece = Some(now);
    }

    fn allowed(&self) -> f64 {
        self.tails[0].rate.min(self.tails[1].rate)
    }

    /// Bytes a second.
    fn rate(&self, now: Time) -> f64 {
        match is_recent(now, self.last_request) {
            false => CEILING,
            true if self.is_emergency => self.allowed().max(IN_EMERGENCY),
            true => self.allowed(),
        }
    }
}

fn is_recent(now: Time, then: Option<Time>) -> bool {
    then.is_some_and(|then| now - then < QUIET)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node whose tenants send 1,000 requests a second.
    #[derive(Default)]
    struct Bench {
        pacer: Pacer,
        now: Time,
    }

    impl Bench {
        /// Requests take 500 to 1,000 µs, times `slowdown` of the rate in MiB/s.
        fn run(&mut self, seconds: u64, repairs: bool, slowdown: impl Fn(f64) -> f64) -> f64 {
            for request in 0..seconds * 1000 {
                self.now = self.now + Duration::from_millis(1);
                self.pacer.tick(false);
                if repairs {
                    self.pacer.charge(self.now, 0);
                }
                let usual = Duration::from_micros(500 + request * 193 % 500);
                self.pacer.observe(self.now, usual.mul_f64(slowdown(self.pacer.allowed() / MIB)));
            }
            self.pacer.rate(self.now) / MIB
        }

        fn rested() -> Self {
            let mut bench = Self::default();
            bench.run(10, false, |_| 1.0);
            bench
        }
    }

    #[test]
    fn the_rate_settles_at_the_allowance_and_does_not_drift() {
        let (mut bench, harm) = (Bench::rested(), |rate: f64| 1.0 + rate / 400.0);
        for seconds in [10, 600] {
            let rate = bench.run(seconds, true, harm);
            assert!((100.0..150.0).contains(&rate), "{rate} MiB/s after {seconds} s");
        }
    }

    #[test]
    fn a_burst_brings_it_from_the_ceiling_to_the_floor_within_a_second() {
        let mut bench = Bench::rested();
        assert_eq!(bench.run(20, true, |_| 1.0), CEILING / MIB);
        assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
    }

    #[test]
    fn an_idle_node_goes_flat_out() {
        let mut bench = Bench::rested();
        bench.run(2, true, |_| 3.0);
        assert_eq!(bench.pacer.rate(bench.now + QUIET), CEILING);
    }
}
