//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! A figure that is too high loosens the brakes, and one that is too low only slows floods and repair.
//! So it errs low: it is the lower quartile of the p99s of recent batches, which forgets a failover or a
//! burst, and never more than the p99 of the latest, which forgets a burst that filled them all.
//!
//! It cannot be taken beside background work, which may outlast the load at which it began. So it then
//! follows what the disk takes in calm, if that falls or rises far.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_map::Time;

const BATCHES: usize = 15;
/// Each figure that is heard of is one part in this many of the others' mean.
const HEARD: u32 = 64;
const BATCH_SAMPLES: std::ops::Range<usize> = 300..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);
/// Batches from before so long a silence say nothing of the tenants that come after it.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// The disk's typical latency follows about so many operations, or this long if they are few.
const TYPICAL_OF: (f64, Duration) = (64.0, Duration::from_secs(2));
/// Within this much of what it was, the p99 stands. A node's failure adds to the load, but not to what is promised.
const UNCHANGED: RangeInclusive<f64> = 0.75..=2.5;

#[derive(Default)]
pub(super) struct Tail {
    /// The mean logarithm of the disk's latencies in calm, and when the last was taken.
    typical: Option<(f64, Time)>,
    /// That mean, when the p99 was last being taken.
    typical_then: Option<f64>,
    /// What follows from the two for the p99, less one.
    growth: f64,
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
        self.own().max(self.others)
    }

    /// What other nodes [hear](Tail::hear).
    pub fn own(&self) -> Option<Duration> {
        self.own.map(|it| if self.growth == 0.0 { it } else { it.mul_f64(1.0 + self.growth) })
    }

    /// A tenant's operation at the disk, which met no background work, has taken `latency`.
    pub fn note_calm_operation(&mut self, now: Time, latency: Duration, is_work_under_way: bool) {
        let sample = libm::log(latency.as_secs_f64().max(1e-6));
        let (mean, then) = self.typical.unwrap_or((sample, now));
        let weight = (now - then).div_duration_f64(TYPICAL_OF.1).clamp(TYPICAL_OF.0.recip(), 0.125);
        let mean = mean + weight * (sample - mean);
        self.typical = Some((mean, now));
        if !is_work_under_way {
            (self.typical_then, self.growth) = (Some(mean), 0.0);
        } else if let Some(then) = self.typical_then {
            let ratio = libm::exp(mean - then);
            self.growth = ratio / ratio.clamp(*UNCHANGED.start(), *UNCHANGED.end()) - 1.0;
        }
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
