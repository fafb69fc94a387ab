//! Quiet tenants' p99 as it is when nothing is in their way, which the promises are measured against.
//!
//! It is the median of the p99s of recent batches, and so forgets a failover.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;

const BATCHES: usize = 15;
/// With fewer batches than this, our own figure is rough, and is averaged with other nodes'.
const MIN_BATCHES: usize = 3;
/// Each of theirs is one part in this many.
const BORROWED: u32 = 16;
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
            self.usual =
                Some(self.usual.map_or(usual, |own| (own * (BORROWED - 1) + usual) / BORROWED));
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
    fn only_a_node_with_no_recent_tenants_borrows_anothers() {
        let (mut tail, at) = (Tail::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        feed(&mut tail, 0, 10, MS);
        tail.borrow(at(11), 5 * MS);
        assert_eq!(tail.usual(), Some(MS));
        (0..50).for_each(|_| tail.borrow(at(30), 5 * MS));
        assert!(tail.usual() > Some(MS * 9 / 2));
    }
}
