//! The latencies from which percentiles are learned, a second or more at a time.

use std::time::Duration;

use ballast_map::Time;

/// Percentiles are taken over at least this long, and this many requests.
const LEAST: (Duration, usize) = (Duration::from_secs(1), 200);
/// Requests that are late together are one piece of news, so a busy node looks at only about this
/// many a second. It takes them evenly, or it would miss some stalls and see too much of others.
const MOST_SAMPLES: f64 = 800.0;

#[derive(Default)]
pub(super) struct Window {
    opened: Time,
    latencies: Vec<Duration>,
    /// The sum of the rates that were allowed as they were taken.
    rates: f64,
    passed_over: u32,
    /// In the last window.
    pub requests_per_second: f64,
}

pub(super) struct Closed {
    pub latencies: Vec<Duration>,
    pub mean_rate: f64,
}

impl Window {
    /// Whether the next request is one to look at.
    pub fn picks_next(&mut self) -> bool {
        self.passed_over = (self.passed_over + 1) % self.one_in();
        self.passed_over == 0
    }

    pub fn add(&mut self, now: Time, latency: Duration, rate: f64) -> Option<Closed> {
        self.latencies.push(latency);
        self.rates += rate;
        if now - self.opened < LEAST.0 || self.latencies.len() < LEAST.1 {
            return None;
        }
        let samples = self.latencies.len() as f64;
        let requests = samples * f64::from(self.one_in());
        let requests_per_second = requests / (now - self.opened).as_secs_f64();
        let next = Self { opened: now, requests_per_second, ..Self::default() };
        let Self { latencies, rates, .. } = std::mem::replace(self, next);
        Some(Closed { latencies, mean_rate: rates / samples })
    }

    fn one_in(&self) -> u32 {
        (self.requests_per_second / MOST_SAMPLES) as u32 + 1
    }
}
