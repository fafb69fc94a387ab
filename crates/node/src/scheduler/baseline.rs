//! How long a small operation takes when it meets no queue.
//!
//! This follows a low percentile of recent latencies. It may not rise while our own work is keeping
//! a queue, or each bit of queue would become the norm and make room for the next. It takes a while
//! to find out that a flood has begun, so it never rises fast either.

use std::time::Duration;

use ballast_map::Time;

/// The share of operations that are quicker than the baseline.
const QUICKER: f64 = 0.2;
/// How far one operation moves it.
const STEP: f64 = 0.03;
/// It takes at least this long to grow by a factor of e.
const RISE_TIME: Duration = Duration::from_millis(500);
/// A quick operation proves that the baseline is at most this many times its latency.
const MAX_OVER_QUICKEST: f64 = 4.0;
/// In seconds. Clocks and wake-ups are too coarse for anything shorter to mean much.
const MIN_LATENCY: f64 = 20e-6;

#[derive(Clone, Copy)]
pub(super) struct Baseline {
    /// In seconds. Nothing before the first operation.
    latency: Option<f64>,
    ceiling: f64,
    last_rise: Time,
}

impl Default for Baseline {
    fn default() -> Self {
        Self { latency: None, ceiling: f64::MAX, last_rise: Time(0) }
    }
}

impl Baseline {
    /// A guess serves until the first operation has finished.
    pub fn get(&self) -> Duration {
        Duration::from_secs_f64(self.latency.unwrap_or(1e-3))
    }

    pub fn known(&self) -> Option<Duration> {
        self.latency.map(Duration::from_secs_f64)
    }

    /// An operation has taken `latency`.
    pub fn observe(&mut self, now: Time, latency: Duration, may_be_queueing: bool) {
        let sample = latency.as_secs_f64().max(MIN_LATENCY);
        let old = self.latency.unwrap_or(sample);
        let new = if sample < old {
            old * (1.0 - STEP * (1.0 - QUICKER))
        } else {
            // Something that has turned far slower is followed in long steps.
            let step = STEP * QUICKER * (sample / old / MAX_OVER_QUICKEST).clamp(1.0, 16.0);
            let elapsed = now - std::mem::replace(&mut self.last_rise, now);
            old * (1.0 + step.min(elapsed.div_duration_f64(RISE_TIME)))
        };
        self.ceiling = match may_be_queueing {
            true => self.ceiling.min(sample * MAX_OVER_QUICKEST),
            false => new,
        };
        self.latency = Some(new.min(self.ceiling));
    }
}
