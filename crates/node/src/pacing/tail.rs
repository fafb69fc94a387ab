//! The rate at which one percentile of tenants' latency stays where it should.
//!
//! Each late request lowers the rate and each other one raises it, by steps that balance when just
//! the percentile's share is late. What counts as late is learned while no repair runs. During repair
//! it may fall but never rise, or each bit of harm would become the new normal and allow the next.

use std::time::Duration;

/// A second's percentile is rough, and the limit keeps every fall, so it takes many.
const WINDOWS: usize = 15;
/// If this many running are under half of the rest, those were of a busy spell that is over.
const NEW_TIMES: usize = 3;

/// What one percentile is held to.
#[derive(Clone, Copy)]
pub(super) struct Aim {
    /// The share of requests beyond the percentile.
    pub share: f64,
    /// How much longer than at rest the percentile may be.
    pub allowance: f64,
    /// What one late request takes off the rate.
    pub step: f64,
    /// The rate at which a repair begins.
    pub start: f64,
}

pub(super) struct Tail {
    pub aim: Aim,
    /// The percentile in each of the last windows, oldest first.
    recent: Vec<Duration>,
    limit: Option<Duration>,
    pub rate: f64,
}

impl Tail {
    pub fn new(aim: Aim) -> Self {
        Self { aim, recent: Vec::new(), limit: None, rate: aim.start }
    }

    pub fn learn(&mut self, window: &mut [Duration], during_repair: bool) {
        self.recent.push(quantile(window, 1.0 - self.aim.share));
        let usual = self.usual();
        let is_over = self.recent.iter().rev().take(NEW_TIMES).all(|it| *it < usual / 2);
        let kept = if is_over { NEW_TIMES } else { WINDOWS };
        self.recent.drain(..self.recent.len().saturating_sub(kept));
        let limit = self.usual().mul_f64(self.aim.allowance);
        self.limit = Some(self.limit.filter(|_| during_repair).map_or(limit, |old| old.min(limit)));
    }

    /// Until a window has been learned, the rate stays as it is.
    pub fn observe(&mut self, latency: Duration) {
        let Aim { share, step, .. } = self.aim;
        if let Some(limit) = self.limit {
            let weight = if latency > limit { -1.0 } else { share / (1.0 - share) };
            self.rate *= (step * weight).exp();
        }
    }

    /// The median forgets the failover that comes just before most repairs.
    fn usual(&self) -> Duration {
        quantile(&mut self.recent.clone(), 0.5)
    }
}

fn quantile(samples: &mut [Duration], q: f64) -> Duration {
    *samples.select_nth_unstable(((samples.len() - 1) as f64 * q).round() as usize).1
}
