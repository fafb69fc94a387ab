//! The second opinion that a verdict needs.
//!
//! A lag shows only that the leader waited, and that may be for its own queue, its path to the node,
//! or the node's load. So it must be borne out by times that others took, and that load does not explain:
//!
//! - the node's, of the probe itself, if its disk finished little meanwhile or is slow even when empty;
//! - the node's, of pings to its peers;
//! - those of peers in several failure domains, of real work.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Peer, Time};
use ballast_wire::vitals::{ProbeAnswer, ProbeTiming};

use super::ledger::Account;
use super::reflex::{Bars, CLOSE_WATCH, SUSPENSION};
use super::{fade, judgement, median};
use crate::leader::Place;

/// A disk is slower than others only if it is so by this factor, and in latency by this much more.
const FACTOR: f64 = 2.0;
const SLACK: Duration = Duration::from_micros(500);
/// A probe waits for the append before its own, and perhaps for the disk to run empty.
const OPERATIONS_IN_A_PROBE: u32 = 4;
/// A queue that a probe has met is taken to stand for so many times that wait.
const QUEUE_LASTS: u32 = 25;
/// No load explains a probe that takes this long, though a disk that is flat out may have a queue of seconds.
const HUNG: Duration = Duration::from_secs(20);
/// How much of its weight each probe has after the next.
const KEPT: f64 = 15.0 / 16.0;

/// What the median node's own timings are like.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standard {
    /// The part of a probe's time that is spent between the leader and the node.
    path: Duration,
    alone: Duration,
    operations_per_second: u64,
    bytes_per_second: u64,
    /// What one of its probes proves on average.
    noise: Duration,
}

impl Standard {
    pub fn of<'a>(nodes: impl Iterator<Item = &'a Proof> + Clone) -> Self {
        let timed = nodes.filter(|node| node.seconds > 0.0);
        let rate = |done: fn(&Proof) -> f64| {
            median(timed.clone().map(|node| (done(node) / node.seconds).clamped::<u64>()))
        };
        Self {
            path: median(timed.clone().map(|node| node.path)),
            alone: median(timed.clone().map(|node| node.alone)),
            operations_per_second: rate(|node| node.operations),
            bytes_per_second: rate(|node| node.bytes),
            noise: median(timed.clone().map(|node| node.proven.div_f64(node.probes))),
        }
    }

    /// Whether the work that a disk finished during a probe accounts for the probe's time. A disk of
    /// an older model may be `slower` than the median by a factor.
    ///
    /// Whatever the sizes of its operations, a disk that is like the others and has a queue finishes
    /// either as many in a second as they do while they are at work, or as many bytes.
    fn explains(&self, timing: ProbeTiming, slower: f64) -> bool {
        let ProbeTiming { took, operations, bytes, alone } = timing;
        let keeps_pace = |done: u64, rate: u64| {
            done as f64 * FACTOR * slower >= rate as f64 * took.as_secs_f64()
        };
        let is_slow_alone = alone > self.alone.min(HUNG).mul_f64(FACTOR * slower) + SLACK
            && alone >= took / OPERATIONS_IN_A_PROBE;
        (keeps_pace(operations, self.operations_per_second)
            || keeps_pace(bytes, self.bytes_per_second))
            && !is_slow_alone
            && took < HUNG
    }
}

/// For how long one node has lately been shown to be slow.
#[derive(Default)]
pub struct Proof {
    of_probes: Duration,
    of_peers: Duration,
    /// The age of a probe that it has yet to finish, if load does not explain that.
    unfinished: Duration,
    /// Unlike the ledger's own, this account is charged while the node is stuck for the leader.
    account: Account,
    charged_until: Time,
    /// Until when its disk's queue accounts for what its peers wait.
    queues_until: Time,
    /// Its latest answer.
    answered: Time,
    path: Duration,
    alone: Duration,
    /// Sums over its recent probes: their number, what they proved, their time, and what its disk
    /// finished in that time.
    probes: f64,
    proven: Duration,
    seconds: f64,
    operations: f64,
    bytes: f64,
}

impl Proof {
    /// A probe `took` so long by the leader's clock.
    pub fn handle_answer(
        &mut self,
        now: Time,
        (took, answer): (Duration, &ProbeAnswer),
        bars: Bars,
        standard: &Standard,
    ) {
        let (timing, own) = (answer.timing, answer.timing.took.min(took));
        let gap = now - std::mem::replace(&mut self.answered, now);
        let on_usual_path = took.min(own + standard.path);
        let is_late = on_usual_path > bars.late;
        let is_queueing = is_late && standard.explains(timing, bars.slowness);
        let proven = if is_late && !is_queueing {
            let watched = gap.min(CLOSE_WATCH + own);
            if on_usual_path > bars.stuck { watched.max(judgement::felt(own)) } else { watched }
        } else if took > bars.late && answer.round_trip > bars.far {
            gap.min(CLOSE_WATCH + took)
        } else {
            Duration::ZERO
        };
        let proven = if bars.is_busy { proven / judgement::BUSY_DISCOUNT } else { proven };
        // A node in doubt is probed far more often than the rest, so they are compared probe by probe.
        self.of_probes = (self.of_probes + proven).saturating_sub(standard.noise.mul_f64(FACTOR));
        if is_queueing || bars.is_busy {
            // It must last until the next answer, which may be as slow.
            let lasts = (own * QUEUE_LASTS).min(SUSPENSION).max(own * 2);
            self.queues_until = self.queues_until.max(now + lasts);
        }
        (self.path, self.alone, self.unfinished) = (took - own, timing.alone, Duration::ZERO);
        self.probes = self.probes * KEPT + 1.0;
        self.proven = self.proven.mul_f64(KEPT) + proven;
        self.seconds = self.seconds * KEPT + own.as_secs_f64();
        self.operations = self.operations * KEPT + timing.operations as f64;
        self.bytes = self.bytes * KEPT + timing.bytes as f64;
    }

    /// Takes the probe that a heartbeat says is under way, if there is one.
    pub fn handle_unfinished(
        &mut self,
        probe: Option<ProbeTiming>,
        slowness: f64,
        standard: &Standard,
    ) {
        let unexplained = probe.filter(|timing| !standard.explains(*timing, slowness));
        self.unfinished = unexplained.unwrap_or_default().took.min(judgement::MEMORY);
    }

    /// Somebody has waited for real work. As in the ledger, an account that runs over its `limit` is worth a suspension.
    pub fn handle_delay(
        &mut self,
        now: Time,
        (accuser, overdue): ((Peer, Option<Place>), Duration),
        limit: Duration,
    ) {
        if now < self.queues_until {
            return;
        }
        self.account.charge(now, accuser, overdue);
        if self.account.is_against_node(limit) {
            let before = std::mem::replace(&mut self.charged_until, now + SUSPENSION);
            self.of_peers += self.charged_until - before.max(now);
        }
    }

    /// What its peers waited for was a cut.
    pub fn forget_peers(&mut self) {
        self.of_peers = Duration::ZERO;
    }

    pub fn forget(&mut self) {
        self.scale(0.0);
    }

    pub fn scale(&mut self, kept: f64) {
        (self.of_probes, self.of_peers) =
            (self.of_probes.mul_f64(kept), self.of_peers.mul_f64(kept));
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.account.fade(elapsed);
        self.of_probes = fade(self.of_probes, elapsed, judgement::MEMORY);
        self.of_peers = fade(self.of_peers, elapsed, judgement::MEMORY);
    }

    pub fn total(&self) -> Duration {
        self.of_probes + self.of_peers + self.unfinished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STANDARD: Standard = Standard {
        path: Duration::ZERO,
        alone: Duration::from_millis(4),
        operations_per_second: 250,
        bytes_per_second: 4 << 20,
        noise: Duration::ZERO,
    };

    fn is_explained(seconds: u64, mib_per_second: u64, alone_ms: u64) -> bool {
        let (took, alone) = (Duration::from_secs(seconds), Duration::from_millis(alone_ms));
        let bytes = (seconds * mib_per_second) << 20;
        STANDARD.explains(ProbeTiming { took, operations: seconds * 50, bytes, alone }, 1.0)
    }

    #[test]
    fn a_queue_of_seconds_is_no_hang_while_the_disk_keeps_pace() {
        assert!(is_explained(3, 4, 4));
        assert!(!is_explained(3, 1, 4));
        assert!(!is_explained(30, 4, 4));
    }

    #[test]
    fn work_does_not_explain_a_disk_that_is_slow_when_empty() {
        assert!(!is_explained(1, 4, 500));
    }
}
