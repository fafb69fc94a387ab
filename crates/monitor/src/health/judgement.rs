//! When a node is sidelined: once it has been at fault for seconds longer than is usual in the fleet.
//!
//! *Usual* is what more than a third of the nodes reach, since a trouble that so many share is nobody's.
//! Sidelining ends the flapping, and is the only thing besides death that leads to a rebuild.

use std::cmp::Reverse;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeState, Time};
use ballast_wire::Decay;
use ballast_wire::vitals::Vitals;

use crate::state::Node;

/// A node is sidelined when it has lately been at fault for so many seconds, plus [`MARGIN`] times the usual.
const LIMIT: f64 = 2.0;
const MARGIN: f64 = 3.0;
/// Its answers may have been late at so many moments in the last seconds, likewise. Beyond that, each
/// such moment counts for this long.
const LATE_MOMENTS: (f64, Duration) = (10.0, Duration::from_millis(100));
/// No healthy model of disk is so many times slower than the usual one, and by this much more.
const SLOWEST_MODEL: (u32, Duration) = (12, Duration::from_millis(1));
/// A node is busy if it moves half as many blocks again as is usual, and so many more in a second.
const BUSY: u64 = 256;
/// The fleet is short of processors or bandwidth if hiccups of this length are usual.
const STARVED: Duration = Duration::from_millis(150);
/// In either case, and under overload, whatever load may have caused counts for so many times less.
const BUSY_DISCOUNT: u32 = 16;
/// Short enough that a disk that has recovered is back within a minute. A relapse shows that the last
/// probation proved nothing, so each is so many times as long as the one before, up to a limit.
pub const FIRST_PROBATION: Duration = Duration::from_secs(20);
const RELAPSE: u32 = 4;
const MAX_RELAPSES: u32 = 5;
/// One offence is forgotten for each such time without another.
const FORGET_AFTER: Duration = Duration::from_secs(6 * 3600);

/// What has been said of one node.
#[derive(Default)]
pub struct Evidence {
    /// As in its [symptoms](ballast_wire::vitals::Symptoms), in this round.
    pub slow: Duration,
    pub far: Duration,
    pub stalled: Duration,
    /// At how many moments primaries have found it late: in this round, and lately.
    moments: u32,
    late: Decay<3000>,
    lately: f64,
    /// From its last [`Vitals`].
    blocks_per_second: u64,
    at_best: Duration,
    alone: Duration,
    hiccup: Duration,
    is_saturated: bool,
}

impl Evidence {
    pub fn hear_vitals(&mut self, vitals: &Vitals) {
        let window = vitals.window.as_millis().clamped::<u64>().max(1);
        self.blocks_per_second = vitals.blocks.saturating_mul(1000) / window;
        (self.at_best, self.hiccup) = (vitals.at_best.get(), vitals.hiccup.get());
        (self.alone, self.is_saturated) = (vitals.alone.get(), vitals.is_saturated);
    }

    pub fn hear_moments(&mut self, now: Time, moments: u32) {
        self.late.add(now, moments.into());
        (self.moments, self.lately) = (moments, self.late.get(now));
    }

    pub fn end_round(&mut self) {
        (self.slow, self.far, self.stalled) = Default::default();
    }
}

/// How the fleet stands.
#[derive(Default)]
pub struct Usual {
    pub fault: f64,
    late: f64,
    blocks_per_second: u64,
    alone: Duration,
    /// What the quickest third take instead.
    quick_alone: Duration,
    pub is_starved: bool,
    pub is_saturated: bool,
}

impl Usual {
    pub fn of(now: Time, nodes: &[(&Evidence, &Conduct)]) -> Self {
        let evidence = || nodes.iter().map(|(evidence, _)| evidence);
        Self {
            fault: usual(nodes.iter().map(|(_, conduct)| conduct.fault(now))),
            late: usual(evidence().map(|it| it.lately)),
            blocks_per_second: usual(evidence().map(|it| it.blocks_per_second)),
            alone: usual(evidence().map(|it| it.alone).filter(|it| !it.is_zero())),
            quick_alone: usual(evidence().map(|it| Reverse(it.alone)).filter(|it| !it.0.is_zero()))
                .0,
            is_starved: usual(evidence().map(|it| it.hiccup)) >= STARVED,
            is_saturated: usual(evidence().map(|it| it.is_saturated)),
        }
    }

    pub fn finds_busy(&self, node: &Evidence) -> bool {
        node.blocks_per_second.saturating_sub(BUSY) / 3 > self.blocks_per_second / 2
    }

    /// Whether it has a fault that it cannot see for itself, and so must be told to stay out.
    pub fn finds_wanting(&self, node: &Evidence) -> bool {
        self.finds_late(node) && !self.excuses(node) || self.finds_born_slow(node)
    }

    /// Whether most of its primaries find it no later than any other node.
    pub fn finds_prompt(&self, node: &Evidence) -> bool {
        node.lately <= (1.0 + self.late) * MARGIN
    }

    fn excuses(&self, node: &Evidence) -> bool {
        self.is_starved || self.is_saturated || self.finds_busy(node)
    }

    fn finds_late(&self, node: &Evidence) -> bool {
        node.moments > 0 && node.lately > LATE_MOMENTS.0 + self.late * MARGIN
    }

    fn finds_born_slow(&self, node: &Evidence) -> bool {
        !self.alone.is_zero() && node.at_best > self.alone * SLOWEST_MODEL.0 + SLOWEST_MODEL.1
    }
}

fn usual<T: PartialOrd + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let Some(last) = values.len().checked_sub(1) else { return T::default() };
    let order = |one: &T, other: &T| one.partial_cmp(other).expect("every figure is a number");
    *values.select_nth_unstable_by(last * 2 / 3, order).1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sideline,
    Readmit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    #[default]
    Stalls,
    LateAnswers,
    Slow,
    BornSlow,
}

/// For how long one node has been at fault.
#[derive(Default)]
pub struct Conduct {
    fault: Decay<60_000>,
    /// What it last was, and when.
    pub latest: (Fault, Time),
    /// Many sick disks may excuse each other, but that is no reason to take one back.
    is_far_slower: bool,
    /// While it is sidelined: when its probation last began.
    probation_since: Option<Time>,
}

impl Conduct {
    /// In seconds.
    pub fn fault(&self, now: Time) -> f64 {
        self.fault.get(now)
    }

    /// Counts the worst of the faults of a round, which has lasted for `elapsed`.
    pub fn charge(&mut self, now: Time, elapsed: Duration, node: &Evidence, usual: &Usual) {
        self.is_far_slower = !usual.quick_alone.is_zero()
            && node.alone > usual.quick_alone.max(node.at_best) * SLOWEST_MODEL.0 + SLOWEST_MODEL.1;
        let discount = if usual.excuses(node) { BUSY_DISCOUNT } else { 1 };
        let late = (LATE_MOMENTS.1 * node.moments).min(elapsed) / discount;
        let faults = [
            Some((node.stalled / discount, Fault::Stalls)),
            Some((node.far / discount, Fault::LateAnswers)),
            Some((node.slow, Fault::Slow)),
            usual.finds_late(node).then_some((late, Fault::LateAnswers)),
            usual.finds_born_slow(node).then_some((elapsed, Fault::BornSlow)),
        ];
        if let Some((time, fault)) = faults.into_iter().flatten().max().filter(|it| !it.0.is_zero())
        {
            self.fault.add(now, time.as_secs_f64());
            self.latest = (fault, now);
        }
    }

    /// How much longer a node on probation must keep up.
    pub fn probation_left(&self, now: Time, node: &Node) -> Option<Duration> {
        Some(probation(node.offences).saturating_sub(now - self.probation_since?))
    }

    /// Half the evidence for a verdict starts a probation over.
    pub fn judge(&mut self, now: Time, node: &Node, lags: bool, usual: &Usual) -> Option<Verdict> {
        let limit = LIMIT + usual.fault * MARGIN;
        if node.sideline.is_none() {
            if self.probation_since.take().is_some() {
                self.fault = Decay::default();
            }
            return (self.fault(now) > limit && node.may_be_sidelined())
                .then_some(Verdict::Sideline);
        }
        // A node has allowed for its peers before it calls itself slow.
        let limit = if self.latest.0 == Fault::Slow { LIMIT } else { limit };
        let is_there = node.state() == NodeState::Sidelined;
        if self.probation_since.is_none() || self.fault(now) > limit / 2.0 || !is_there {
            (self.fault, self.probation_since) = (Decay::default(), Some(now));
        }
        let has_served = self.probation_left(now, node) == Some(Duration::ZERO);
        let is_well = !lags && !self.is_far_slower && !self.is_suspect(now);
        (has_served && node.is_on_probation() && is_well).then_some(Verdict::Readmit)
    }

    /// Whether it has just been at fault.
    pub fn is_suspect(&self, now: Time) -> bool {
        self.latest.1 > Time(0) && (now - self.latest.1).as_secs_f64() < LIMIT
    }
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

    const ROUND: Duration = Duration::from_millis(250);

    /// Which of nine nodes are over the limit after ten seconds, if each round has this evidence.
    fn guilty(evidence: impl Fn(usize, &mut Evidence, Time)) -> Vec<usize> {
        let (mut nodes, mut now) = (<[(Evidence, Conduct); 9]>::default(), Time(0));
        let mut usual = Usual::default();
        for _ in 0..40 {
            now = now + ROUND;
            nodes.iter_mut().enumerate().for_each(|(id, (it, _))| evidence(id, it, now));
            usual = Usual::of(now, &nodes.each_ref().map(|(it, conduct)| (it, conduct)));
            nodes.iter_mut().for_each(|(it, conduct)| conduct.charge(now, ROUND, it, &usual));
        }
        (0..9).filter(|id| nodes[*id].1.fault(now) > LIMIT + usual.fault * MARGIN).collect()
    }

    #[test]
    fn a_fault_is_nobodys_once_more_than_a_third_of_the_fleet_has_it() {
        let slow = |count| guilty(|id, it, _| it.slow = ROUND * (id < count).into());
        assert_eq!((slow(3), slow(4)), (vec![0, 1, 2], vec![]));
    }

    #[test]
    fn load_excuses_stalls_and_late_answers_but_not_a_disk_that_is_slow_when_empty() {
        let evidence = |id, it: &mut Evidence, now| {
            it.blocks_per_second = if id < 3 { 9000 } else { 3000 };
            match id {
                0 => it.stalled = ROUND,
                1 => it.hear_moments(now, 25),
                2 => it.slow = ROUND,
                _ => {}
            }
        };
        assert_eq!(guilty(evidence), [2]);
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
