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
/// A quick operation suggests that the baseline is at most this many times its latency. One alone
/// proves nothing, since the clock may have been read late.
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
            true if self.latency.is_some() => {
                (sample * MAX_OVER_QUICKEST).clamp(self.ceiling * (1.0 - STEP), self.ceiling)
            }
            _ => new,
        };
        self.latency = Some(new.min(self.ceiling));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// From 1 ms, after so long with ten operations a millisecond that take 20.
    fn after(millis: u32, may_be_queueing: bool) -> Duration {
        let mut baseline = Baseline::default();
        baseline.observe(Time(0), MS, false);
        for step in 0..10 * millis {
            baseline.observe(Time(0) + MS * step / 10, 20 * MS, may_be_queueing);
        }
        baseline.get()
    }

    #[test]
    fn it_follows_a_slower_disk_but_neither_our_own_queue_nor_the_start_of_a_flood() {
        assert!(after(3000, false) > 19 * MS);
        assert!(after(3000, true) < MS.mul_f64(1.01));
        assert!(after(50, false) < MS.mul_f64(1.15));
    }
}
