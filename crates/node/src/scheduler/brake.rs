//! Slows repair down when tenants are late although the device's queue is short.
//!
//! That happens behind a narrow link, on a disk that stalls some time after it is written, and where
//! tenants alone nearly fill the disk. Only their own latency shows all three. So each request that
//! is late takes a step off the rate, and each other one adds a little.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

/// The percentile that is watched: a little beyond the one that is promised.
const PERCENTILE: f64 = 0.993;
/// How many times its usual value it may be.
const ALLOWANCE: f64 = 1.5;
/// What repair may add to a latency that it cannot be the cause of.
const ALLOWANCE_AT_FLOOR: f64 = 1.1;
/// What a request that is just late takes off the rate. One that is later takes up to twice that.
const STEP: f64 = 0.1;
/// Requests that were late together take no more than this off it.
const MAX_FALL: f64 = 0.5;
/// What each other request adds. The rate rests where a half to one in a hundred is late.
const RISE: f64 = 0.001;
/// What each request adds until the first is late.
const SLOW_START: f64 = 0.02;
/// Rates are in units of cost for each latency of the device. At the floor a small piece takes a
/// sixty-fourth of the time.
const FLOOR: f64 = 0.1;
const START: f64 = 8.0 * FLOOR;
/// How long after its last piece a repair is over.
const OVER_AFTER: Duration = Duration::from_secs(5);
/// The rate that is really used is averaged over about this long.
const RECENT: Duration = Duration::from_millis(100);
/// However slow the device has been, repair never pauses for longer.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A late timer may be made up for by this much.
const CATCH_UP: Duration = Duration::from_micros(500);

/// The usual value is the median of this many batches, which forgets a failover.
const BATCHES: usize = 15;
const MIN_BATCHES: usize = 3;
/// Batches from before so long a silence say nothing of the tenants that come after it.
const STALE_AFTER: Duration = Duration::from_secs(10);
const BATCH_SAMPLES: std::ops::Range<usize> = 256..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);

pub(super) struct Brake {
    rate: f64,
    is_starting: bool,
    /// When the rate began to fall for the requests that are late now, and from where.
    fall: (Time, f64),
    next_piece: Time,
    last_piece: Option<Time>,
    /// The rate that was really used, as of the last piece.
    used: f64,
    last_request: Time,
    tail: Tail,
}

/// The watched percentile, as it is when repair does no harm.
#[derive(Default)]
struct Tail {
    usual: Option<Duration>,
    recent: VecDeque<Duration>,
    batch: Vec<Duration>,
    batch_began: Time,
}

impl Default for Brake {
    fn default() -> Self {
        let (fall, next_piece, last_piece, used, last_request, tail) = Default::default();
        Self {
            rate: START,
            is_starting: true,
            fall,
            next_piece,
            last_piece,
            used,
            last_request,
            tail,
        }
    }
}

impl Brake {
    /// A tenant's request has taken `latency`. It is not late within `leeway` times the limit.
    pub fn observe(&mut self, now: Time, latency: Duration, leeway: f64) {
        self.last_request = now;
        if !self.is_working(now, OVER_AFTER) {
            return self.tail.add(now, latency);
        }
        if self.rate <= 1.5 * FLOOR {
            self.tail.add(now, latency.mul_f64(ALLOWANCE_AT_FLOOR / ALLOWANCE));
        }
        let limit = self.tail.usual.map_or(Duration::MAX, |it| it.mul_f64(ALLOWANCE * leeway));
        if latency > limit {
            if now - latency > self.fall.0 {
                self.fall = (now, self.rate);
            }
            let step = (STEP * latency.div_duration_f64(limit)).min(2.0 * STEP);
            self.rate = (self.rate * (1.0 - step)).max(self.fall.1 * (1.0 - MAX_FALL)).max(FLOOR);
            self.is_starting &= latency < 2 * limit && self.rate > self.fall.1 * 0.85;
        } else if self.rate < 2.0 * self.used(now) {
            // A rate that has not been tried is not raised.
            self.rate *= 1.0 + if self.is_starting { SLOW_START } else { RISE };
        }
    }

    pub fn usual_tail(&self) -> Option<Duration> {
        self.tail.usual
    }

    /// Another node's, which counts only if this one has too little of its own to go by.
    pub fn borrow_usual_tail(&mut self, usual: Duration) {
        if self.tail.recent.len() < MIN_BATCHES {
            self.tail.usual = Some(usual);
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// When the next piece may start.
    pub fn next_piece(&self) -> Time {
        self.next_piece
    }

    /// A piece has started, which takes `time` at a rate of one.
    pub fn charge(&mut self, now: Time, time: Duration) {
        if !self.is_working(now, OVER_AFTER) {
            (self.rate, self.is_starting) = (START, true);
        }
        if now - self.last_request > STALE_AFTER {
            self.tail.recent.clear();
        }
        self.next_piece =
            self.next_piece.max(now - CATCH_UP) + time.div_f64(self.rate).min(MAX_PAUSE);
        self.used = self.used(now) + time.div_duration_f64(RECENT);
        self.last_piece = Some(now);
    }

    fn used(&self, now: Time) -> f64 {
        self.last_piece
            .map_or(0.0, |then| self.used * RECENT.div_duration_f64(RECENT + (now - then)))
    }

    /// Whether a piece has started within `period`.
    pub fn is_working(&self, now: Time, period: Duration) -> bool {
        self.last_piece.is_some_and(|then| now - then < period)
    }
}

impl Tail {
    fn add(&mut self, now: Time, latency: Duration) {
        if self.batch.len() < BATCH_SAMPLES.end {
            self.batch.push(latency);
        }
        if self.batch.len() < BATCH_SAMPLES.start || now - self.batch_began < BATCH_TIME {
            return;
        }
        if self.recent.len() == BATCHES {
            self.recent.pop_front();
        }
        self.recent.push_back(quantile(&mut self.batch, PERCENTILE));
        self.usual = Some(quantile(&mut Vec::from(self.recent.clone()), 0.5));
        self.batch.clear();
        self.batch_began = now;
    }
}

fn quantile(samples: &mut [Duration], share: f64) -> Duration {
    let index = ((samples.len() - 1) as f64 * share).round().clamped::<usize>();
    *samples.select_nth_unstable(index).1
}
