//! Slows something down when quiet tenants are late, and lets it go faster when they are not.
//!
//! A short queue is not always enough: behind a narrow link, on a disk that stalls some time after it
//! is written, or where processors are short. Only tenants' own latency shows all of these. So each
//! request that is late takes a step off the pace, and each other one adds a little. The pace rests where
//! at most one request in a hundred is late, which is what a promise about p99 allows.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_map::Time;

/// The share of requests that are late where the pace rests.
const LATE_SHARE: f64 = 0.01;
/// What a request that is just late takes off the pace. One that is later takes more, since it would
/// cost more if there were too many such: up to this many times as much.
const STEP: f64 = 0.08;
const FAR_LATE: f64 = 2.5;
/// Requests that were late together take no more than this off it.
const MAX_FALL: f64 = 0.5;
/// The pace starts quickly: until it has fallen so many times, each request that is not late adds this.
const FALLS_TO_END_START: u32 = 4;
const START_RISE: f64 = 0.005;

pub(super) struct Brake {
    pace: f64,
    range: RangeInclusive<f64>,
    falls_to_end_start: u32,
    /// When the pace began to fall for the requests that are late now, and from where.
    fall: (Time, f64),
}

impl Brake {
    pub fn new(pace: f64, range: RangeInclusive<f64>) -> Self {
        Self { pace, range, falls_to_end_start: FALLS_TO_END_START, fall: Default::default() }
    }

    pub fn pace(&self) -> f64 {
        self.pace
    }

    /// Whether it has done about all that it can.
    pub fn is_at_floor(&self) -> bool {
        self.pace <= 1.5 * self.range.start()
    }

    /// A request that is late beyond `limit` has taken `latency`. A pace that `is_in_use` may rise.
    pub fn observe(&mut self, now: Time, latency: Duration, limit: Duration, is_in_use: bool) {
        if latency > limit {
            if now - latency > self.fall.0 {
                self.fall = (now, self.pace);
                self.falls_to_end_start = self.falls_to_end_start.saturating_sub(1);
            }
            let lateness = latency.div_duration_f64(limit).min(FAR_LATE);
            if lateness >= FAR_LATE {
                self.falls_to_end_start = 0;
            }
            self.pace = (self.pace * (1.0 - STEP * lateness)).max(self.fall.1 * (1.0 - MAX_FALL));
        } else if is_in_use {
            self.pace *=
                1.0 + if self.falls_to_end_start > 0 { START_RISE } else { STEP * LATE_SHARE };
        }
        self.pace = self.pace.clamp(*self.range.start(), *self.range.end());
    }
}
