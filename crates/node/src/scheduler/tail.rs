//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! A figure that is too high loosens the brakes, and one that is too low only slows floods and repair.
//! So it errs low: it is the lower quartile of the p99s of recent batches, which forgets a failover or a
//! burst, and never more than the p99 of the latest, which forgets a burst that filled them all.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;

const BATCHES: usize = 15;
/// Each figure that is heard of is one part in this many of the others' mean.
const HEARD: u32 = 64;
const BATCH_SAMPLES: std::ops::Range<usize> = 300..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);
/// Batches from before so long a silence say nothing of the tenants that come after it.
const STALE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Tail {
    own: Option<Duration>,
    others: Option<Duration>,
    /// The p99 of each batch.
    recent: VecDeque<Duration>,
    batch: Vec<Duration>,
    batch_began: Time,
    last_request: Time,
}

impl Tail {
    /// Nothing until there has been a whole batch, here or at another node.
    ///
    /// Every volume is spread over the nodes, so none need be stricter than the others are. One that is
    /// so by chance would slow them all.
    pub fn usual(&self) -> Option<Duration> {
        self.own.max(self.others)
    }

    /// What other nodes [hear](Tail::hear).
    pub fn own(&self) -> Option<Duration> {
        self.own
    }

    /// Takes another node's figure.
    pub fn hear(&mut self, now: Time, usual: Duration) {
        if now - self.last_request > STALE_AFTER {
            self.recent.clear();
            self.own = None;
        }
        self.others = Some(self.others.map_or(usual, |mean| (mean * (HEARD - 1) + usual) / HEARD));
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
        let latest = percentile(&mut self.batch, 99);
        self.recent.push_back(latest);
        self.own = Some(percentile(&mut Vec::from(self.recent.clone()), 25).min(latest));
        // A repair that is under way hears them again at once.
        self.others = None;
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

    #[test]
    fn a_higher_figure_from_another_node_lasts_only_until_the_next_batch() {
        let mut tail = Tail::default();
        feed(&mut tail, 0, 10, MS);
        tail.hear(Time(0) + Duration::from_secs(10), 5 * MS);
        assert_eq!((tail.usual(), tail.own()), (Some(5 * MS), Some(MS)));
        feed(&mut tail, 10, 1, MS);
        assert_eq!(tail.usual(), Some(MS));
    }

    #[test]
    fn a_node_with_no_recent_tenants_forgets_its_own_and_borrows_anothers() {
        let (mut tail, at) = (Tail::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        feed(&mut tail, 0, 10, 5 * MS);
        tail.hear(at(11), MS);
        assert_eq!(tail.usual(), Some(5 * MS));
        tail.hear(at(30), MS);
        assert_eq!(tail.usual(), Some(MS));
    }
}
