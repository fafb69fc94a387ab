//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! It is the median of the p99s of recent batches, and so forgets a failover. On an erratic machine
//! that is far below the p99 of all of them together, and a brake that went by it would take the
//! noise for harm. So there is also a *level*: the limit at which a brake would have been at rest.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;

use super::brake::{LATE_SHARE, lateness};

const BATCHES: usize = 15;
/// Each level that is heard of is one part in this many of the others' mean.
const HEARD: u32 = 64;
const BATCH_SAMPLES: std::ops::Range<usize> = 300..4096;
const BATCH_TIME: Duration = Duration::from_millis(500);
/// Batches from before so long a silence say nothing of the tenants that come after it.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// A batch is remembered by the slowest few of so many equal parts.
const PARTS: usize = 320;
const SLOWEST: usize = 16;
/// The part that holds the 99th percentile.
const P99: usize = PARTS / 100;
/// The level is at most this many times the usual p99, in case those batches saw some incident.
const MAX_LEVEL: u32 = 3;

#[derive(Default)]
pub(super) struct Tail {
    /// The usual p99, and the level.
    own: Option<(Duration, Duration)>,
    others: Option<Duration>,
    recent: VecDeque<[Duration; SLOWEST]>,
    batch: Vec<Duration>,
    batch_began: Time,
    last_request: Time,
}

impl Tail {
    /// Nothing until there has been a whole batch, here or at another node.
    pub fn usual(&self) -> Option<Duration> {
        self.own.map(|(usual, _)| usual).or(self.others)
    }

    /// Every volume is spread over the nodes, so none need be stricter than the others are. One that is
    /// so by chance would slow them all.
    pub fn level(&self) -> Option<Duration> {
        self.own_level().max(self.others)
    }

    /// What other nodes [hear](Tail::hear).
    pub fn own_level(&self) -> Option<Duration> {
        self.own.map(|(_, level)| level)
    }

    /// Takes another node's level.
    pub fn hear(&mut self, now: Time, level: Duration) {
        if now - self.last_request > STALE_AFTER {
            self.recent.clear();
            self.own = None;
        }
        self.others = Some(self.others.map_or(level, |mean| (mean * (HEARD - 1) + level) / HEARD));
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
        self.recent.push_back(slowest_parts(&mut self.batch));
        let mut p99s: Vec<_> = self.recent.iter().map(|parts| parts[P99]).collect();
        let usual = *p99s.select_nth_unstable(self.recent.len() / 2).1;
        self.own = Some((usual, self.find_level().min(usual * MAX_LEVEL)));
        // A repair that is under way hears them again at once.
        self.others = None;
        self.batch.clear();
        self.batch_began = now;
    }

    fn find_level(&self) -> Duration {
        let mut parts: Vec<_> = self.recent.iter().flatten().copied().collect();
        parts.sort_unstable_by_key(|part| Reverse(*part));
        let allowed = LATE_SHARE * (self.recent.len() * PARTS) as f64;
        let late = |at: usize| parts[..=at].iter().map(|it| lateness(*it, parts[at])).sum::<f64>();
        parts[(0..parts.len()).take_while(|at| late(*at) < allowed).count()]
    }
}

/// The middle of each, slowest first.
fn slowest_parts(samples: &mut [Duration]) -> [Duration; SLOWEST] {
    let (count, order) = (samples.len(), |sample: &Duration| Reverse(*sample));
    let (slowest, ..) = samples.select_nth_unstable_by_key(count * SLOWEST / PARTS + 1, order);
    slowest.sort_unstable_by_key(order);
    std::array::from_fn(|part| slowest[count * (2 * part + 1) / (2 * PARTS)])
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
    fn the_level_takes_in_noise_that_comes_in_spells() {
        let mut tail = Tail::default();
        for request in 0..10_000 {
            let is_noisy = request / 500 % 3 == 0 && request % 20 == 0;
            tail.add(Time(0) + MS * request, if is_noisy { MS * 3 / 2 } else { MS });
        }
        assert_eq!((tail.usual(), tail.level()), (Some(MS), Some(MS * 3 / 2)));
    }

    #[test]
    fn only_a_node_with_no_recent_tenants_borrows_anothers() {
        let (mut tail, at) = (Tail::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        feed(&mut tail, 0, 10, MS);
        tail.hear(at(11), 5 * MS);
        assert_eq!(tail.usual(), Some(MS));
        (0..50).for_each(|_| tail.hear(at(30), 5 * MS));
        assert!(tail.usual() > Some(MS * 9 / 2));
    }
}
