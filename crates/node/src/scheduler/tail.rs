//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! A figure that is too high loosens the brakes, and one that is too low only slows floods and repair.
//! So it errs low: it is the lower quartile of the p99s of recent batches, which forgets a failover or a
//! burst, and never more than the p99 of the latest, which forgets a burst that filled them all.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;

const BATCHES: usize = 15;
const BATCH_SAMPLES: std::ops::Range<usize> = 300..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Tail {
    own: Option<Duration>,
    /// The p99 of each batch.
    recent: VecDeque<Duration>,
    batch: Vec<Duration>,
    batch_began: Time,
}

impl Tail {
    /// Nothing until there has been a whole batch.
    pub fn usual(&self) -> Option<Duration> {
        self.own
    }

    /// A request has been answered, whose latency is as usual.
    pub fn add(&mut self, now: Time, latency: Duration) {
        if self.batch.len() < BATCH_SAMPLES.end {
            self.batch.push(latency);
        }
        if self.batch.len() < BATCH_SAMPLES.start || now - self.batch_began < BATCH_TIME {
            return;
        }
        if self.recent.len() == BATCHES {
            self.recent.pop_front();
        }
        let latest = percentile(&mut self.batch, 99);
        self.recent.push_back(latest);
        self.own = Some(percentile(&mut Vec::from(self.recent.clone()), 25).min(latest));
        self.batch.clear();
        self.batch_began = now;
    }
}

fn percentile(samples: &mut [Duration], percent: usize) -> Duration {
    *samples.select_nth_unstable(samples.len() * percent / 100).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Two requests in a hundred take `slow`, for so many seconds from `from`.
    fn feed(tail: &mut Tail, from: u32, seconds: u32, slow: Duration) {
        for request in from * 1000..(from + seconds) * 1000 {
            tail.add(Time(0) + MS * request, if request % 50 == 0 { slow } else { MS / 2 });
        }
    }

    #[test]
    fn it_forgets_a_failover_and_follows_a_lasting_change() {
        let mut tail = Tail::default();
        feed(&mut tail, 0, 10, MS);
        feed(&mut tail, 10, 2, 100 * MS);
        assert_eq!(tail.usual(), Some(MS));
        feed(&mut tail, 12, 8, 3 * MS);
        assert_eq!(tail.usual(), Some(3 * MS));
    }

    #[test]
    fn one_calm_batch_ends_the_memory_of_a_burst_however_long() {
        let mut tail = Tail::default();
        feed(&mut tail, 0, 60, 10 * MS);
        feed(&mut tail, 60, 1, MS);
        assert_eq!(tail.usual(), Some(MS));
    }
}
