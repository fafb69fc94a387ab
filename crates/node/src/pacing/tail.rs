//! The rate at which one percentile of tenants' latency stays where it should.
//!
//! Each late request lowers the rate and each other one raises it, by steps that balance when just
//! the percentile's share is late. Small steps keep the rate steady, but every step down has cost a
//! tenant a late request, and the right rate may be a hundred times lower or higher. So a repair
//! starts low, and the steps lengthen while the evidence is all on one side.

use std::time::Duration;

use ballast_map::Time;

use super::limit::{Effort, Limit, quantile};
use super::{BLIND_START, MODEST};

/// The trend is taken over as many requests as should hold this many late ones.
const LATE_IN_TREND: f64 = 10.0;
const LONGEST_STRIDE: f64 = 8.0;
/// At first the rate doubles every 140 requests, until a few late ones have turned the trend.
const FIRST_CLIMB: f64 = 0.005;
const CLIMB_ENDS: f64 = 0.6;
/// A request that is this many times over the limit ends the climb at once, and counts double.
const FAR_OVER: u32 = 3;
/// Below a modest rate, each halving allows this much more latency. Where tenants are near the
/// limit without any repair, it would otherwise crawl for the sake of a few percent.
const GIVE: f64 = 0.035;
/// And it rises by this much a second, since a few requests would take minutes to earn it back.
const RECOVERY: f64 = 0.15;

/// What one percentile is held to.
#[derive(Clone, Copy)]
pub(super) struct Aim {
    /// The share of requests beyond the percentile.
    pub share: f64,
    /// How much longer than at rest the percentile may be.
    pub allowance: f64,
    /// What one late request takes off the rate, at least.
    pub step: f64,
}

pub(super) struct Tail {
    aim: Aim,
    pub limit: Limit,
    /// One if no request has been late for a while, zero if just the share, and less if more.
    trend: f64,
    is_climbing: bool,
    last_late: Time,
    pub rate: f64,
}

impl Tail {
    pub fn new(aim: Aim) -> Self {
        let limit = Limit::default();
        Self { aim, limit, trend: 1.0, is_climbing: true, last_late: Time(0), rate: BLIND_START }
    }

    /// Begins to climb afresh.
    pub fn reset(&mut self, rate: f64) {
        (self.trend, self.is_climbing, self.rate) = (1.0, true, rate);
    }

    pub fn learn(&mut self, window: &mut [Duration], effort: Effort) {
        self.limit.learn(quantile(window, 1.0 - self.aim.share), self.aim.allowance, effort);
        if self.limit.is_newly_excused() {
            self.reset(self.rate);
        }
    }

    /// Until there is a limit, the rate stays as it is.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        let Some(limit) = self.late_after() else { return };
        let Aim { share, step, .. } = self.aim;
        let weight = if latency > limit { -1.0 } else { share / (1.0 - share) };
        let mut trend = self.trend + (weight - self.trend * share) / LATE_IN_TREND;
        let mut change = step * weight * self.stride();
        if latency <= limit {
            change = if self.is_climbing { FIRST_CLIMB } else { change };
        } else if now - self.last_late >= latency {
            self.last_late = now;
            if latency > limit * FAR_OVER {
                (change, self.is_climbing) = (change * 2.0, false);
            }
        } else {
            // Those that one stall made late all count, but they are one piece of evidence.
            (change, trend) = (-step, trend.max(self.trend.min(0.0)));
        }
        (self.rate, self.trend) = (self.rate * change.exp(), trend);
        self.is_climbing &= trend > CLIMB_ENDS;
    }

    pub fn recover(&mut self, elapsed: Duration) {
        let recovered = self.rate * (RECOVERY * elapsed.as_secs_f64()).exp();
        self.rate = self.rate.max(recovered.min(MODEST));
    }

    /// Moves the rate as if `shares` times the percentile's share of requests fewer were late.
    pub fn pull(&mut self, shares: f64) {
        self.rate *= (self.aim.step * self.aim.share * shares * self.stride()).exp();
    }

    fn late_after(&self) -> Option<Duration> {
        let halvings = (MODEST / self.rate).log2();
        if halvings <= 0.0 {
            return self.limit.strict();
        }
        let given = self.limit.strict().map(|limit| limit.mul_f64(1.0 + GIVE * halvings));
        given.max(self.limit.excused())
    }

    fn stride(&self) -> f64 {
        1.0 + (LONGEST_STRIDE - 1.0) * self.trend.powi(2).min(1.0)
    }
}
