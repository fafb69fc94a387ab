//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! It is the median of the p99s of recent batches, and so forgets a failover.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;

const BATCHES: usize = 15;
/// With fewer batches than this, another node's word is better than our own.
const MIN_BATCHES: usize = 3;
const BATCH_SAMPLES: std::ops::Range<usize> = 300..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);
/// Batches from before so long a silence say nothing of the tenants that come after it.
const STALE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Tail {
    usual: Option<Duration>,
    recent: VecDeque<Duration>,
    batch: Vec<Duration>,
    batch_began: Time,
    last_request: Time,
}

impl Tail {
    /// Nothing until there has been a whole batch.
    pub fn usual(&self) -> Option<Duration> {
        self.usual
    }

    /// Another node's, which counts only if this one has too little of its own to go by.
    pub fn borrow(&mut self, now: Time, usual: Duration) {
        if now - self.last_request > STALE_AFTER {
            self.recent.clear();
        }
        if self.recent.len() < MIN_BATCHES {
            self.usual = Some(usual);
        }
    }

    /// A request has been answered, which may have been delayed by work of ours.
    pub fn skip(&mut self, now: Time) {
        self.last_request = now;
    }

    /// A request has been answered, whose latency is as usual.
    pub fn add(&mut self, now: Time, latency: Duration) {
        self.last_request = now;
        if self.batch.len() < BATCH_SAMPLES.end {
            self.batch.push(latency);
        }
        if self.batch.len() < BATCH_SAMPLES.start || now - self.batch_began < BATCH_TIME {
            return;
        }
        if self.recent.len() == BATCHES {
            self.recent.pop_front();
        }
        self.recent.push_back(percentile(&mut self.batch, 99));
        self.usual = Some(percentile(&mut Vec::from(self.recent.clone()), 50));
        self.batch.clear();
        self.batch_began = now;
    }
}

fn percentile(samples: &mut [Duration], percent: usize) -> Duration {
    *samples.select_nth_unstable(samples.len() * percent / 100).1
}
