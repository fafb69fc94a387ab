//! What tenants' tail latency is when no repair is running.
//!
//! During repair it may fall but never rise. If it could, each bit of harm would become the new
//! normal and make room for the next.

use std::time::Duration;

use ballast_map::Time;

/// The tail is this share of requests.
pub(super) const LATE_SHARE: f64 = 0.05;
/// How much longer than at rest the tail may take. The promise is twice, for each volume's p99.
const ALLOWANCE: f64 = 1.3;
const LEAST_SAMPLES: usize = 200;
const LEAST_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Baseline {
    window: Vec<Duration>,
    opened: Time,
    /// Where the tail began in each of the last windows, oldest first.
    recent: Vec<Duration>,
    limit: Option<Duration>,
}

impl Baseline {
    pub fn record(&mut self, now: Time, latency: Duration, during_repair: bool) {
        self.window.push(latency);
        if self.window.len() < LEAST_SAMPLES || now - self.opened < LEAST_WINDOW {
            return;
        }
        let tail = quantile(&mut self.window, 1.0 - LATE_SHARE);
        self.window.clear();
        self.opened = now;
        self.recent.push(tail);
        self.recent.drain(..self.recent.len().saturating_sub(5));
        // The median forgets the failover that comes just before most repairs.
        let limit = quantile(&mut self.recent.clone(), 0.5).mul_f64(ALLOWANCE);
        self.limit = Some(self.limit.filter(|_| during_repair).map_or(limit, |old| old.min(limit)));
    }

    /// A request that takes longer is late. Nothing until enough have been seen.
    pub fn limit(&self) -> Option<Duration> {
        self.limit
    }
}

fn quantile(samples: &mut [Duration], q: f64) -> Duration {
    *samples.select_nth_unstable(((samples.len() - 1) as f64 * q) as usize).1
}
