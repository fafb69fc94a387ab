//! What the disk takes for a small read, and a small append, when it has nothing else to do.
//!
//! An operation is *alone* only while at most one other small one is in flight. It is not enough that
//! nothing was ahead of it: later ones may overtake it, and a durable write's flush waits for them.
//! From then on its time is only an upper bound, as that of any small operation is.

use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::{Io, IoClass};
use ballast_wire::vitals::Bounds;

/// No larger operation shows what the disk itself is like.
const SMALL: usize = 16 << 10;
/// An operation is quick within this and twice the disk's best.
const SLACK: Duration = Duration::from_millis(5);
/// A disk is in doubt once nothing of some kind has been quick for so long.
const DOUBT: Duration = Duration::from_millis(500);
/// An older operation says nothing of the present. Probes come more often.
const FRESH: Duration = Duration::from_secs(5);

/// Numbers small reads and small appends.
pub(super) fn kind(io: &Io) -> Option<usize> {
    let kind = [IoClass::Read, IoClass::Journal].iter().position(|class| *class == io.class);
    kind.filter(|_| io.op.bytes() <= SMALL)
}

/// One [`kind`] of operation.
#[derive(Default)]
pub(super) struct Trials {
    /// When one last ended that had been alone throughout.
    pub timed: Time,
    /// What that took, as far as later ones have not shown otherwise.
    pub took: Duration,
    /// The quickest since the node started.
    best: Option<Duration>,
    /// When the first and the latest ended, of those that have followed the last quick one.
    slow: Option<(Time, Time)>,
    /// Of those that began alone, since the last report.
    pub unreported: Option<Bounds>,
}

impl Trials {
    /// One has ended that `took` so long, whatever else the disk had to do.
    pub fn add(&mut self, now: Time, took: Duration) {
        self.best = Some(self.best.map_or(took, |best| best.min(took)));
        self.took = self.took.min(took);
        let first = self.slow.map_or(now, |(first, _)| first);
        self.slow = (!self.is_quick(took)).then_some((first, now));
    }

    /// One has ended that was alone when it `started`, until it was `joined` if it was.
    /// It was still under way at the node's `last_look`.
    pub fn add_alone(&mut self, now: Time, started: Time, joined: Option<Time>, last_look: Time) {
        match joined {
            Some(joined) => self.took = self.took.max(joined.min(last_look) - started),
            None => (self.timed, self.took) = (now, now - started),
        }
        let (quickest, slowest) = (now - started, joined.unwrap_or(now).min(last_look) - started);
        let all = self.unreported.get_or_insert(Bounds { quickest, slowest });
        all.quickest = all.quickest.min(quickest);
        all.slowest = all.slowest.max(slowest);
    }

    /// Whether the disk either has a standing queue or has turned slow.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.slow.is_some_and(|(first, latest)| latest - first >= DOUBT && now - latest < FRESH)
    }

    /// Whether it is the second.
    pub fn has_turned_slow(&self, now: Time) -> bool {
        self.is_in_doubt(now) && !self.is_quick(self.took)
    }

    fn is_quick(&self, took: Duration) -> bool {
        took <= self.best.unwrap_or_default() * 2 + SLACK
    }
}
