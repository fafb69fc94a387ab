//! The rate at which one percentile of tenants' latency stays where it should.
//!
//! Each late request lowers the rate and each other one raises it, by steps that balance when just
//! the percentile's share is late. What counts as late is learned while no repair runs. During repair
//! it may fall but never rise, or each bit of harm would become the new normal and allow the next.

use std::time::Duration;

const WINDOWS: usize = 5;

pub(super) struct Tail {
    /// The share of requests beyond the percentile.
    share: f64,
    /// How much longer than at rest the percentile may be.
    allowance: f64,
    /// What one late request takes off the rate.
    step: f64,
    /// The percentile in each of the last windows, oldest first.
    recent: Vec<Duration>,
    limit: Option<Duration>,
    pub rate: f64,
}

impl Tail {
    pub fn new(share: f64, allowance: f64, step: f64, rate: f64) -> Self {
        Self { share, allowance, step, recent: Vec::new(), limit: None, rate }
    }

    pub fn learn(&mut self, window: &mut [Duration], during_repair: bool) {
        self.recent.push(quantile(window, 1.0 - self.share));
        self.recent.drain(..self.recent.len().saturating_sub(WINDOWS));
        // The median forgets the failover that comes just before most repairs.
        let limit = quantile(&mut self.recent.clone(), 0.5).mul_f64(self.allowance);
        self.limit = Some(self.limit.filter(|_| during_repair).map_or(limit, |old| old.min(limit)));
    }

    /// Until a window has been learned, the rate stays as it is.
    pub fn observe(&mut self, latency: Duration) {
        if let Some(limit) = self.limit {
            let weight = if latency > limit { -1.0 } else { self.share / (1.0 - self.share) };
            self.rate *= (self.step * weight).exp();
        }
    }
}

fn quantile(samples: &mut [Duration], q: f64) -> Duration {
    *samples.select_nth_unstable(((samples.len() - 1) as f64 * q).round() as usize).1
}
