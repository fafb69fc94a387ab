//! A verdict on a disk that no shortage of processors can excuse.
//!
//! Where every node waits for a processor, probes say nothing and lags are excused. But a node can bound
//! the time of an operation that had nothing ahead of it. Waiting for a processor only lengthens the
//! time until it is seen to be done, and only shortens the time for which it is seen not to be. So a
//! disk is slow if it is never seen to be quick, and is again and again seen to be slow.
//!
//! But the operation may itself be done by a thread that waits for a processor, and a node cannot tell
//! that from a slow disk. A shortage is excused only if it strikes many, so only a few may be judged here.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::vitals::{Bounds, Vitals};

use super::reflex::SLOWEST_KIND;
use super::{median, quantile};

/// What a disk may take beyond the slowest healthy kind.
const SLACK: Duration = Duration::from_millis(5);
/// A verdict needs so many reports, which come about once a second.
const REPORTS: u32 = 8;
/// An older report says nothing of how the fleet is now.
const FRESH: Duration = Duration::from_secs(5);
/// With fewer fresh reports than this, there is nothing to compare with.
const QUORUM: usize = 3;
/// So many slow reports in a row make a node a suspect, for so long.
const SUSPICION: (u32, Duration) = (2, Duration::from_secs(30));
/// There may be so many suspects, or one for each so many nodes: half of what makes a fleet starved.
const MOST_SUSPECTS: (usize, usize) = (3, 20);

/// The longest that a healthy disk's quickest read takes, and its quickest append.
#[derive(Clone, Copy, Default)]
pub struct Limits([Option<Duration>; 2]);

impl Limits {
    /// A probe, which is two operations, takes the median node `usual` when all is well.
    pub fn of<'a>(
        now: Time,
        usual: Duration,
        nodes: impl Iterator<Item = &'a Trials> + Clone,
    ) -> Self {
        Self([0, 1].map(|kind| {
            let fresh = nodes.clone().filter_map(|node| node.0[kind].fresh(now));
            let has_quorum = fresh.clone().count() >= QUORUM;
            let typical = median(fresh).max(usual / 2);
            has_quorum.then(|| limit(typical))
        }))
    }

    /// Those for the end of a probation. A shortage of processors raises the median, but spares some
    /// nodes. So a disk is allowed only for what has slowed the quickest quarter too, and twice that.
    pub fn for_return<'a>(
        now: Time,
        usual: Duration,
        nodes: impl Iterator<Item = &'a Trials> + Clone,
    ) -> Self {
        Self([0, 1].map(|kind| {
            let fresh = nodes.clone().filter_map(|node| node.0[kind].fresh(now));
            // A single report may be of the very disk in question.
            let shared =
                if fresh.clone().count() > 1 { quantile(fresh, 4) } else { Duration::ZERO };
            Some(limit(usual).saturating_add(shared.saturating_mul(2)))
        }))
    }
}

/// The longest that a healthy disk takes, where the median one takes `typical`.
fn limit(typical: Duration) -> Duration {
    typical.saturating_mul(SLOWEST_KIND).saturating_add(SLACK)
}

/// Whether so few disks seem slow that each may be blamed for it.
pub fn are_telling<'a>(now: Time, nodes: impl Iterator<Item = &'a Trials> + Clone) -> bool {
    let is_suspect = |node: &&Trials| node.0.iter().any(|series| now < series.suspect_until);
    let most = MOST_SUSPECTS.0.max(nodes.clone().count() / MOST_SUSPECTS.1);
    nodes.filter(is_suspect).count() <= most
}

/// One node's reads, and its appends.
#[derive(Default)]
pub struct Trials([Series; 2]);

#[derive(Default)]
struct Series {
    /// When the last report came, and its quickest operation.
    latest: Option<(Time, Duration)>,
    /// How many reports have shown a slow one since any showed a quick one.
    slow: u32,
    suspect_until: Time,
}

impl Series {
    /// The quickest operation of the last report, unless that is too old.
    fn fresh(&self, now: Time) -> Option<Duration> {
        self.latest.filter(|(at, _)| now - *at < FRESH).map(|(_, quickest)| quickest)
    }
}

impl Trials {
    pub fn add(&mut self, now: Time, vitals: &Vitals, limits: Limits) {
        let reports = [vitals.reads.alone, vitals.writes.alone];
        for ((series, report), limit) in self.0.iter_mut().zip(reports).zip(limits.0) {
            let Some(Bounds { quickest, slowest }) = report else { continue };
            series.latest = Some((now, quickest));
            series.slow = match limit.filter(|limit| quickest > *limit) {
                // A node that is short of processors seldom watches an operation to its end.
                Some(limit) => series.slow.saturating_add((slowest > limit / 2).into()),
                None => 0,
            };
            if series.slow >= SUSPICION.0 {
                series.suspect_until = now + SUSPICION.1;
            }
        }
    }

    /// Whether its last report showed nothing quick. That may be for want of a processor, so it only
    /// puts off the end of a probation.
    pub fn seems_slow(&self, now: Time, limits: Limits) -> bool {
        let mut pairs =
            self.0.iter().zip(limits.0).filter_map(|(it, limit)| it.fresh(now).zip(limit));
        pairs.any(|(quickest, limit)| quickest > limit)
    }

    /// What the disk lately took at its quickest, if it has been shown to be slow.
    pub fn slowness(&self, now: Time) -> Option<Duration> {
        let proven = self.0.iter().filter(|series| series.slow >= REPORTS);
        proven.filter_map(|series| series.fresh(now)).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether reports with these bounds, in milliseconds, condemn a disk where the limit is 10 ms.
    fn is_slow(reports: &[(u64, u64)]) -> bool {
        let (mut trials, mut vitals) = (Trials::default(), Vitals::default());
        for &(quickest, slowest) in reports.iter().cycle().take(100) {
            let [quickest, slowest] = [quickest, slowest].map(Duration::from_millis);
            vitals.writes.alone = Some(Bounds { quickest, slowest });
            trials.add(Time(0), &vitals, Limits([Some(Duration::from_millis(10)); 2]));
        }
        trials.slowness(Time(0)).is_some()
    }

    #[test]
    fn a_disk_must_be_seen_to_be_slow_and_never_to_be_quick() {
        assert!(is_slow(&[(50, 20), (900, 0)]));
        assert!(!is_slow(&[(900, 0)]));
        assert!(!is_slow(&[(50, 20), (50, 20), (1, 20)]));
    }
}
