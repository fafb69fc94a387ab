//! When a node lags: while it is far slower than it should be at this moment.
//!
//! What a probe *should* take is the node's own past, plus however much slower than their own pasts
//! the others are just now. So a slower model of disk is not sick, nor is anyone when all are slow.
//!
//! | a probe that takes over | is | and the node lags |
//! | --- | --- | --- |
//! | the floor plus three times that | *stuck* | at once, until a probe is not |
//! | half a millisecond plus twice that | *late* | once probes have mostly been late for [`TRAIL`] |
//!
//! Under load every node has *hiccups*: waits far over its usual ones, many times a second. A probe
//! that is no longer than the others' hiccups is not late, and must outlast several to be stuck.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::vitals::ProbeAnswer;

use super::probes::{Control, Probe};
use super::{fade, median, overload, quantile};

/// The least that a stuck probe has taken. A stall begins just as a healthy hiccup does, so this
/// trades tenants' tail against time on two copies.
const FLOOR: Duration = Duration::from_micros(1500);
/// What a needless lag is reckoned to cost, and how much of that the average node may have run up
/// within the memory. Beyond about one lag in half a minute for each node, the floor rises.
const NEEDLESS_LAG: Duration = Duration::from_millis(10);
const NEEDLESS_BUDGET: Duration = Duration::from_millis(3);
const NEEDLESS_MEMORY: Duration = Duration::from_secs(10);
/// About what a drop and a return cost tenants, so a stall that ends sooner was not worth one.
const DROP: Duration = Duration::from_millis(3);
/// No healthy model of disk is more than so many times slower than the median. A past that is
/// worse than that is of a disk that was sick from its first day.
pub const SLOWEST_KIND: u32 = 6;
/// A probe waits for a turn, for the append before its own, and for its own.
const HICCUPS_IN_A_PROBE: u32 = 3;
/// A busy node's own hiccups count in place of the others', up to this.
const MAX_OWN_HICCUP: Duration = Duration::from_millis(10);
/// What a probe takes that meets no queue may double in about this long. Any sooner, and it can keep
/// pace with the queue as an overload begins, so that no grace is given.
const UNLOADED_DOUBLES: Duration = Duration::from_millis(400);
const TRAIL: Duration = Duration::from_millis(240);
/// For how long a node lags each time that its account in the ledger runs over.
pub const SUSPENSION: Duration = Duration::from_millis(500);
/// How often a node is probed while it is in doubt.
pub const CLOSE_WATCH: Duration = Duration::from_millis(20);
/// How often any other is: the shortest and longest gaps. Between them, probes take up only a small
/// share of the time, however slow the disks or the leader are, and however many nodes there are.
const ROUTINE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
const ROUTINE_SHARE: u32 = 100;

/// How the fleet stands. Each figure is the median node's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Norms {
    floor: Duration,
    /// What a probe takes when all is well.
    pub past: Duration,
    /// How much longer than its past the latest probe took.
    pub excess: Duration,
    hiccup: Duration,
    /// How long real entries take to be acknowledged.
    pub ack: Duration,
    /// How long the network alone takes.
    round_trip: Duration,
    pub load: u32,
    routine: Duration,
    /// What a probe takes that meets no queue.
    unloaded: Duration,
    /// No shorter wait counts against a node. It is zero but under [`overload`].
    pub grace: Duration,
}

impl Norms {
    /// How much longer real entries take than a probe does when all is well. A path that has grown
    /// longer since then is no queue.
    pub fn queueing(&self) -> Duration {
        self.ack.saturating_sub(self.past.max(self.round_trip))
    }

    /// Takes them afresh, `elapsed` after these were.
    pub fn next<'a>(
        &self,
        elapsed: Duration,
        round_trip: Duration,
        nodes: impl Iterator<Item = &'a Reflex> + Clone,
    ) -> Self {
        let count = u32::try_from(nodes.clone().count()).unwrap_or(u32::MAX);
        let timed = nodes.clone().filter_map(|node| Some((node, node.past?)));
        let took = median(timed.clone().map(|(node, _)| node.took));
        let is_pressed = median(timed.clone().map(|(node, _)| node.is_pressed));
        // A slower network delays every probe, and a queue spares some, unless tenants keep every queue full.
        let excesses = timed.clone().map(|(node, past)| node.took.saturating_sub(past));
        let unloaded = self.past + quantile(excesses, 8);
        // Nor does it spare any as an overload begins, so a slower network must last before it is believed.
        let rise = if is_pressed { 0.0 } else { elapsed.div_duration_f64(UNLOADED_DOUBLES) };
        let unloaded = unloaded.min(self.unloaded.max(self.past).mul_f64(1.0 + rise.min(1.0)));
        // One pause of the leader's own delays every probe that is out, and is no sign of a queue.
        let queued =
            if is_pressed { took } else { median(timed.clone().map(|(node, _)| node.borne_out)) };
        let wait = self.ack.max(queued).saturating_sub(unloaded);
        let queue = overload::Queue { wait, unloaded, is_pressed };
        Self {
            unloaded,
            round_trip,
            grace: overload::grace(self.grace, elapsed, queue),
            floor: floor(nodes.map(|node| node.needless_lags), count),
            past: median(timed.clone().map(|(_, past)| past)),
            excess: median(timed.clone().map(|(node, past)| node.took.saturating_sub(past))),
            hiccup: median(timed.clone().map(|(node, _)| node.hiccup)),
            ack: median(timed.clone().map(|(node, _)| node.usual_ack)),
            load: median(timed.map(|(node, _)| node.load)),
            routine: (took * ROUTINE_SHARE.max(count.saturating_mul(4)))
                .clamp(ROUTINE.0, ROUTINE.1),
        }
    }
}

/// How long one node's probe may take before it is late or stuck, and its ping before it is far.
#[derive(Clone, Copy)]
pub struct Bars {
    pub late: Duration,
    pub stuck: Duration,
    pub far: Duration,
    pub slowness: f64,
    pub is_busy: bool,
}

/// Why a node lags, or last did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cause {
    #[default]
    Stuck,
    Trailing,
    Delays,
}

/// The budget for being wrong: the floor rises with the rate of needless lags. No one node counts for
/// much more than the median, or a sick one would blunt the reflex for all.
fn floor(needless_lags: impl Iterator<Item = Duration> + Clone, nodes: u32) -> Duration {
    let most = NEEDLESS_LAG + median(needless_lags.clone()) * 2;
    let mean = needless_lags.map(|lags| lags.min(most)).sum::<Duration>() / nodes.max(1);
    FLOOR.mul_f64(mean.div_duration_f64(NEEDLESS_BUDGET).max(1.0))
}

/// One node's probes.
#[derive(Debug, Default)]
pub struct Reflex {
    /// What a probe takes when all is well. It follows a fall quickly and a rise slowly.
    past: Option<Duration>,
    /// The latest answer: when it came, how long it took, and what the node said.
    answered: Time,
    took: Duration,
    at_node: Duration,
    load: u32,
    is_saturated: bool,
    is_pressed: bool,
    usual_ack: Duration,
    hiccup: Duration,
    /// See [`Reflex::bear_out`].
    borne_out: Duration,
    /// Its load when it was last not saturated.
    calm_load: u32,
    /// Since when it has been stuck.
    stuck: Option<Time>,
    /// When it last turned stuck after a steady time.
    unsteady_since: Time,
    /// When it last ceased to be stuck.
    freed: Time,
    /// The time for which probes have been late, less that for which they have been prompt.
    lateness: Duration,
    is_trailing: bool,
    suspended_until: Time,
    /// Stalls that ended so soon after the verdict that the drop spared tenants nothing.
    needless_lags: Duration,
    pub cause: Cause,
}

impl Reflex {
    /// A node that an earlier leader found lagging goes on doing so until a probe is prompt.
    pub fn new(lags: bool) -> Self {
        Self { stuck: lags.then_some(Time(0)), ..Self::default() }
    }

    pub fn lags(&self, now: Time) -> bool {
        self.stuck.is_some() || self.is_trailing || now < self.suspended_until
    }

    /// Whether it is stuck, or has been so lately that it may well be again in a moment.
    pub fn is_unsteady(&self, now: Time) -> bool {
        self.stuck.is_some() || self.freed > Time(0) && now - self.freed < SUSPENSION
    }

    /// Whether the latest probe was the one that found it stuck.
    pub fn has_just_stalled(&self) -> bool {
        self.stuck.is_some_and(|since| self.answered - self.took <= since)
    }

    pub fn stuck_since(&self) -> Option<Time> {
        self.stuck
    }

    /// Whether it lags only because its probes are late, and that is not for its disk.
    pub fn trails_on_the_way(&self, now: Time) -> bool {
        self.stuck.is_none() && now >= self.suspended_until && self.at_node * 2 < self.took
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.is_some()
    }

    /// Load is the one excuse. A sick disk has a queue too, so the queue must come with work: twice
    /// the median node's, or as much as that and half as much again as when this one last had no queue.
    /// Under a deep overload every node is busy.
    pub fn is_busy(&self, norms: &Norms) -> bool {
        let has_risen =
            self.load >= norms.load.max(self.calm_load.saturating_add(self.calm_load / 2));
        self.is_saturated && (has_risen || self.load / 2 >= norms.load)
            || norms.grace >= overload::DEEP
    }

    /// Whether what it said of its load is too old to excuse it.
    pub fn has_hung(&self, now: Time) -> bool {
        self.stuck.is_some() && now - self.answered > ROUTINE.1
    }

    pub fn is_in_doubt(&self) -> bool {
        self.stuck.is_some() || !self.lateness.is_zero()
    }

    /// Whether a wait that began `then` belongs in the ledger. A stall explains it otherwise, and so
    /// does a queue, which real work must join and a probe passes.
    pub fn may_be_charged(&self, then: Time) -> bool {
        self.stuck.is_none() && then >= self.freed && !self.is_saturated
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// What the latest probe took, and what one used to.
    pub fn timing(&self) -> (Duration, Duration) {
        (self.took, self.past.unwrap_or_default())
    }

    /// As much of what a probe `took` as the one before took too, or as the node itself timed.
    pub fn bear_out(&self, took: Duration, answer: &ProbeAnswer) -> Duration {
        took.min(self.took.max(answer.timing.took))
    }

    /// How much longer than usual a probe `took`.
    pub fn excess(&self, took: Duration, norms: &Norms) -> Duration {
        took.saturating_sub(self.past(norms))
    }

    /// How long a probe may take before the node is stuck, unless it already is. A hiccup that keeps
    /// nobody waiting is not worth a drop.
    pub fn patience(&self, probe: &Probe, norms: &Norms) -> Option<Duration> {
        let least = if probe.is_awaited { Duration::ZERO } else { TRAIL };
        let control = probe.control.filter(|_| self.stuck.is_none())?;
        Some(self.stuck_after(control, norms).max(least))
    }

    pub fn next_probe(&self, norms: &Norms) -> Time {
        if self.has_just_stalled() {
            // Its stall may be over.
            self.answered
        } else if self.is_in_doubt() {
            self.answered + CLOSE_WATCH
        } else {
            self.answered + norms.routine
        }
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.needless_lags = fade(self.needless_lags, elapsed, NEEDLESS_MEMORY);
    }

    /// How long the stall that the latest probe met has lasted. One that follows closely on another
    /// is part of it.
    pub fn stall(&self) -> Duration {
        let so_far = if self.has_just_stalled() {
            self.answered - self.unsteady_since
        } else {
            Duration::ZERO
        };
        so_far.max(self.took)
    }

    pub fn stick(&mut self, now: Time) {
        if !self.is_unsteady(now) {
            self.unsteady_since = now;
        }
        (self.stuck, self.cause) = (Some(now), Cause::Stuck);
    }

    pub fn suspend(&mut self, now: Time) {
        (self.suspended_until, self.cause) = (now + SUSPENSION, Cause::Delays);
    }

    /// What this node's probes are held to just now.
    pub fn bars(&self, control: Control, norms: &Norms) -> Bars {
        let late = self.late_after(control, norms).max(norms.grace);
        Bars {
            late,
            stuck: self.stuck_after(control, norms),
            far: late.max(norms.ack * 2),
            slowness: self.slowness(norms),
            is_busy: self.is_busy(norms),
        }
    }

    /// How many times slower than the median node's its model of disk is.
    pub fn slowness(&self, norms: &Norms) -> f64 {
        // With no past to go by, the ratio is not a number, and `max` passes it over.
        self.past(norms).div_duration_f64(norms.past).max(1.0)
    }

    /// There is no `control` if the node answered before any did.
    pub fn handle_answer(
        &mut self,
        now: Time,
        took: Duration,
        control: Option<Control>,
        answer: ProbeAnswer,
        norms: &Norms,
    ) {
        // One slow probe may have met a stall, so it counts for no longer than the one before.
        let watched = CLOSE_WATCH + took.min(self.took);
        let step = (now - std::mem::replace(&mut self.answered, now)).min(watched);
        self.borne_out = self.bear_out(took, &answer);
        (self.took, self.load, self.is_saturated) = (took, answer.load, answer.is_saturated);
        (self.at_node, self.is_pressed) = (answer.timing.took, answer.is_pressed);
        self.usual_ack = answer.usual_ack.min(NEEDLESS_MEMORY);
        self.hiccup = answer.hiccup.min(NEEDLESS_MEMORY);
        if !answer.is_saturated {
            self.calm_load = answer.load;
        }
        if let Some(since) = self.stuck.filter(|since| now - took <= *since) {
            if now - since < (took / 2).max(DROP) {
                self.needless_lags += NEEDLESS_LAG;
            }
            return;
        }
        let past = *self.past.get_or_insert(took);
        let others = control.unwrap_or_default();
        if took <= self.stuck_after(others, norms) && self.stuck.take().is_some() {
            self.freed = now;
        }
        let is_prompt = took <= self.late_after(others, norms);
        if is_prompt {
            self.past = Some(match took < past {
                true => past - (past - took) / 8,
                false => past + (took - past).min(past) / 256,
            });
        }
        if is_prompt || took <= norms.grace {
            self.lateness = self.lateness.saturating_sub(step);
            self.is_trailing &= !self.lateness.is_zero();
        } else if control.is_some() {
            self.lateness = (self.lateness + step).min(TRAIL);
            if self.lateness == TRAIL && !self.lags(now) {
                self.cause = Cause::Trailing;
            }
            self.is_trailing |= self.lateness == TRAIL;
        }
    }

    fn past(&self, norms: &Norms) -> Duration {
        self.past.unwrap_or(Duration::MAX).min(norms.past * SLOWEST_KIND)
    }

    fn expected(&self, control: Control, norms: &Norms) -> Duration {
        self.past(norms) + control.excess.max(norms.excess)
    }

    /// How long a wait may be, and still be only a hiccup.
    fn hiccup(&self, control: Control, norms: &Norms) -> Duration {
        let own =
            if self.is_busy(norms) { self.hiccup.min(MAX_OWN_HICCUP) } else { Duration::ZERO };
        control.hiccup.min(NEEDLESS_MEMORY).max(norms.hiccup).max(own)
    }

    fn stuck_after(&self, control: Control, norms: &Norms) -> Duration {
        // Where every write queues, a stall must stand out from that too.
        let queueing = norms.queueing() * 4;
        let plain = norms.floor + self.expected(control, norms) * 3;
        // The norms take a while to show an overload, and the control may have met it already.
        let wait = control.borne_out.saturating_sub(norms.unloaded);
        let queue = overload::Queue { wait, unloaded: norms.unloaded, is_pressed: false };
        let grace = norms.grace.max(overload::owed(queue).unwrap_or_default());
        plain.max(self.hiccup(control, norms) * HICCUPS_IN_A_PROBE) + queueing.max(grace)
    }

    fn late_after(&self, control: Control, norms: &Norms) -> Duration {
        (FLOOR / 3 + self.expected(control, norms) * 2).max(self.hiccup(control, norms))
    }
}

#[cfg(test)]
mod tests {
    use ballast_wire::vitals::ProbeTiming;

    use super::*;

    /// After probes that took so many microseconds by the leader's clock, and by the node's own.
    fn grace_after(probes: &[(u64, u64)]) -> Duration {
        let (mut node, mut norms, mut now) = (Reflex::default(), Norms::default(), Time(0));
        let (mut idle, zero) = (Reflex::default(), Duration::ZERO);
        for &(took, own) in [(250, 100); 100].iter().chain(probes) {
            let answer = |own| ProbeAnswer {
                number: 0,
                timing: ProbeTiming { took: Duration::from_micros(own), ..ProbeTiming::default() },
                round_trip: zero,
                load: 0,
                is_saturated: false,
                is_pressed: false,
                usual_ack: zero,
                hiccup: zero,
            };
            now = now + CLOSE_WATCH;
            node.handle_answer(now, Duration::from_micros(took), None, answer(own), &norms);
            idle.handle_answer(now, Duration::from_micros(250), None, answer(100), &norms);
            norms = norms.next(CLOSE_WATCH, zero, [&idle, &node, &node].into_iter());
        }
        norms.grace
    }

    #[test]
    fn one_pause_of_the_leader_is_not_taken_for_an_overload() {
        assert!(grace_after(&[(4000, 100)]) < FLOOR);
        assert!(grace_after(&[(4000, 3900)]) >= overload::DEEP);
        assert!(grace_after(&[(4000, 100), (4000, 100)]) >= overload::DEEP);
    }
}
