//! When a node is sidelined: once it has lagged far more than the median node has.
//!
//! Tenants are shielded by then, so this can take seconds. Sidelining ends the flapping, and is the
//! only thing besides death that leads to a rebuild.

use std::time::Duration;

use ballast_map::Time;

use super::fade;
use super::proof::Proof;
use crate::state::Node;

/// A node is sidelined when it has lately lagged for this long, plus three times the median node's.
const LIMIT: Duration = Duration::from_secs(2);
pub const MEMORY: Duration = Duration::from_secs(60);
/// A stall that tenants feel counts for so many times its length, up to a limit. So it takes many
/// hiccups to make a verdict, about ten real stalls, and as many slow answers that nobody was spared.
const FELT_WEIGHT: u32 = 4;
const MAX_FELT: Duration = Duration::from_millis(200);
/// A node that is down for less was only slow to answer.
const MIN_ABSENCE: Duration = Duration::from_millis(500);
/// A busy node's lagging counts for so many times less. Lagging sheds load, so load cannot account
/// for it without end.
pub const BUSY_DISCOUNT: u32 = 16;
/// A node that is dropped serves no reads, and so soon ceases to look busy. It keeps the discount
/// for this long, in which it works off any queue that load has left.
const BUSY_AFTERWARDS: Duration = Duration::from_secs(5);
/// Short enough that a disk that has recovered is back within a minute. A relapse shows that the last
/// probation proved nothing, so each is so many times as long as the one before, up to a limit.
pub const FIRST_PROBATION: Duration = Duration::from_secs(20);
const RELAPSE: u32 = 4;
const MAX_RELAPSES: u32 = 5;
/// One offence is forgotten for each such time without another.
const FORGET_AFTER: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sideline,
    Readmit,
}

/// How much one node has lagged.
#[derive(Default)]
pub struct Conduct {
    /// The lags that are over.
    past: Duration,
    present: Option<Lag>,
    /// The time for which it has been busy, less that for which it has not. A hot node's queue comes
    /// and goes, so a lag begins with this much of the discount.
    busy_lately: Duration,
    /// While it is sidelined: when its probation last began.
    probation_since: Option<Time>,
}

/// One that is not over.
#[derive(Clone, Copy, Default)]
struct Lag {
    /// The time for which the node was there and had no excuse.
    length: Duration,
    /// What its stalls that tenants felt count for.
    felt: Duration,
    /// It has had an excuse, and so counts only for `length`.
    was_excused: bool,
    /// For how much longer it counts as busy.
    busy_for: Duration,
    /// How long it has been down or cut off, until it returns; and whether it has before.
    absence: Duration,
    has_been_absent: bool,
}

/// How a node has spent the time since it was last looked at.
#[derive(Clone, Copy, PartialEq)]
pub enum Circumstance {
    Plain,
    Busy,
    /// It answers no probe, which no load explains.
    Hung,
    /// Most nodes answer none, as when the disks share an array that has stalled.
    CommonStall,
    /// It has sent no heartbeat, and may yet be found down.
    Unheard,
    /// It is down or cut off.
    Absent,
}

impl Lag {
    const EXCUSED: Self = Self {
        length: Duration::ZERO,
        felt: Duration::ZERO,
        was_excused: true,
        busy_for: Duration::ZERO,
        absence: Duration::ZERO,
        has_been_absent: false,
    };
}

impl Conduct {
    pub fn follow(&mut self, lags: bool) {
        if lags {
            self.present.get_or_insert(Lag { busy_for: self.busy_lately, ..Lag::default() });
        } else {
            (self.past, self.present) = (self.total(), None);
        }
    }

    /// Tenants have waited for a stall of this `length`, or for its beginning.
    pub fn feel(&mut self, length: Duration) {
        if let Some(lag) = &mut self.present {
            lag.felt += felt(length);
        }
    }

    /// A crash, a pause or a cut is not slowness. But a node that is back at once, or that returns,
    /// never keeps up, and goes again, was not absent: it is that slow.
    pub fn count(&mut self, elapsed: Duration, circumstance: Circumstance) {
        self.busy_lately = match circumstance {
            Circumstance::Busy => (self.busy_lately + elapsed).min(BUSY_AFTERWARDS),
            _ => self.busy_lately.saturating_sub(elapsed),
        };
        let Some(lag) = &mut self.present else { return };
        lag.busy_for = match circumstance {
            Circumstance::Busy => BUSY_AFTERWARDS,
            _ => lag.busy_for.saturating_sub(elapsed),
        };
        match circumstance {
            Circumstance::Absent if !lag.has_been_absent => lag.absence += elapsed,
            Circumstance::Unheard => {}
            Circumstance::CommonStall => return self.excuse(),
            Circumstance::Busy | Circumstance::Plain if !lag.busy_for.is_zero() => {
                lag.length += elapsed / BUSY_DISCOUNT
            }
            _ => lag.length += elapsed,
        }
        if lag.absence >= MIN_ABSENCE {
            *lag = Lag { absence: lag.absence, ..Lag::EXCUSED };
            lag.has_been_absent = circumstance != Circumstance::Absent;
        }
        if circumstance != Circumstance::Absent {
            lag.absence = Duration::ZERO;
        }
    }

    /// Load or a restart accounts for the present lag. It takes a moment to find that, so the first
    /// excuse also covers the time before it.
    pub fn excuse(&mut self) {
        if let Some(lag) = self.present.as_mut().filter(|lag| !lag.was_excused) {
            *lag = Lag::EXCUSED;
        }
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.past = fade(self.past, elapsed, MEMORY);
    }

    pub fn total(&self) -> Duration {
        let counted =
            |lag: Lag| if lag.was_excused { lag.length } else { lag.length.max(lag.felt) };
        self.past + self.present.map(counted).unwrap_or_default()
    }

    /// Whether the node was sidelined when it was last judged, and is no longer.
    pub fn has_just_returned(&self, node: &Node) -> bool {
        self.probation_since.is_some() && node.sideline.is_none()
    }

    /// How much longer a node on probation must keep up.
    pub fn probation_left(&self, now: Time, node: &Node) -> Option<Duration> {
        Some(probation(node.offences).saturating_sub(now - self.probation_since?))
    }

    /// The median node has lagged for `usual`. Half the evidence for a verdict starts a probation over.
    /// A node that [`has_slow_disk`](super::trials) need not have lagged.
    pub fn judge(
        &mut self,
        now: Time,
        node: &Node,
        usual: Duration,
        proof: &mut Proof,
        has_slow_disk: bool,
    ) -> Option<Verdict> {
        let limit = LIMIT + usual * 3;
        if node.sideline.is_none() {
            if self.probation_since.take().is_some() {
                self.forget();
            }
            return (self.is_guilty(limit, proof) || has_slow_disk).then_some(Verdict::Sideline);
        }
        proof.forget();
        let has_offended = has_slow_disk || self.total() > limit / 2;
        if self.probation_since.is_none() || has_offended || !node.state().is_alive() {
            self.forget();
            self.probation_since = Some(now);
        }
        let has_served = self.probation_left(now, node) == Some(Duration::ZERO);
        (has_served && node.is_on_probation() && self.present.is_none()).then_some(Verdict::Readmit)
    }

    /// Half of the lagging must be borne out. If it is not, both sums are cut back alike, so that a node
    /// which lags without end is judged by its last seconds, and its chance hiccups do not add up.
    fn is_guilty(&mut self, limit: Duration, proof: &mut Proof) -> bool {
        if self.total() <= limit {
            return false;
        }
        if proof.total() >= limit / 2 {
            return true;
        }
        let kept = limit.div_duration_f64(self.total());
        proof.scale(kept);
        self.past = self.past.mul_f64(kept);
        if let Some(lag) = &mut self.present {
            (lag.length, lag.felt) = (lag.length.mul_f64(kept), lag.felt.mul_f64(kept));
        }
        false
    }

    pub fn forget(&mut self) {
        self.past = Duration::ZERO;
        self.present = self.present.map(|_| Lag::EXCUSED);
    }
}

/// What a stall of this `length` counts for, if tenants wait for it.
pub fn felt(length: Duration) -> Duration {
    (length.min(MAX_FELT) * FELT_WEIGHT).min(MAX_FELT)
}

/// How long a node must keep up before it is readmitted.
fn probation(offences: u32) -> Duration {
    FIRST_PROBATION * RELAPSE.pow(offences.saturating_sub(1).min(MAX_RELAPSES))
}

/// What counts against a node that offends again after `good_for`.
pub fn offences_after(offences: u32, good_for: Duration) -> u32 {
    let forgotten = good_for.as_secs() / FORGET_AFTER.as_secs();
    offences.saturating_sub(u32::try_from(forgotten).unwrap_or(u32::MAX)) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a lag of ten seconds counts for, if the node is busy for the first `busy` tenths of a second.
    fn counted(busy: u32) -> Duration {
        let mut conduct = Conduct::default();
        conduct.follow(true);
        for step in 0..100 {
            let circumstance = if step < busy { Circumstance::Busy } else { Circumstance::Plain };
            conduct.count(Duration::from_millis(100), circumstance);
        }
        conduct.total()
    }

    #[test]
    fn one_busy_moment_does_not_excuse_a_lag_for_ever() {
        assert!(counted(1) > LIMIT);
        assert!(counted(60) < LIMIT / 2);
    }

    #[test]
    fn a_node_that_has_long_been_busy_is_so_between_two_queues() {
        let mut conduct = Conduct::default();
        conduct.count(Duration::from_secs(8), Circumstance::Busy);
        conduct.follow(true);
        (0..30).for_each(|_| conduct.count(Duration::from_millis(100), Circumstance::Plain));
        assert!(conduct.total() < LIMIT / 2);
    }

    #[test]
    fn a_disk_that_comes_and_goes_is_sidelined_at_most_five_times_in_an_hour() {
        for good in (1..3600).map(Duration::from_secs) {
            let (mut offences, mut elapsed) = (1, good);
            while elapsed < Duration::from_secs(3600) {
                offences += u32::from(probation(offences) <= good);
                elapsed += good;
            }
            assert!(offences <= 5, "{offences} times with {good:?} between faults");
        }
    }
}
