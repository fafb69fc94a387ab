//! A wait that only one gateway's requests have holds back only that gateway.
//!
//! A node cannot check the queue that a gateway reports on the way here. And a gateway can make its own
//! requests wait at the intake, by overstating their use or ignoring its credit. Either would shrink
//! everybody's windows. Yet the wait may be real and that gateway's alone, as in its own socket, and
//! its modest volumes then need its busy ones held back.
//!
//! So the [`Congestion`] is reckoned twice. The gateway with the longest waits is given the windows that
//! follow from believing it. For all others, its waits count only as far as a second gateway bears them out.
//! An overload shows at one gateway first, though, so a queue on the way has a short benefit of the doubt.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, NodeId, Time};
use ballast_wire::share::{self, Allotment, Claim, Demand};

use super::congestion::{self, Congestion};
use super::intake::Direction;

/// A wait is borne out up to so many times another gateway's, and this, which makes no queue by itself.
const MARGIN: (f64, Duration) = (2.0, Duration::from_millis(5));
/// For how long a queue that is not borne out is believed, and how long it takes to earn that back.
const BENEFIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// One report of such a queue uses up at most this much of it.
const MAX_STEP: Duration = Duration::from_millis(20);
/// How long a gateway's work and its waits are remembered.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Hearsay {
    believed: Congestion,
    borne_out: Congestion,
    /// The longest recent waits of two different gateways, the longer first.
    longest: [Wait; 2],
    /// The gateway that last brought work, and until when another counts as having brought some too.
    latest: Option<(u32, Time)>,
    shared_until: Time,
    /// When the benefit of the doubt was last asked for, and when all of it will have been earned back.
    doubted: Time,
    forgiven_at: Time,
}

/// A gateway goes by its number, so that its lanes do not bear each other out.
#[derive(Clone, Copy, Default)]
struct Wait {
    gateway: Option<u32>,
    seconds: f64,
    at: Time,
}

/// A request's place in both reckonings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Visit {
    believed: congestion::Visit,
    borne_out: congestion::Visit,
}

impl Wait {
    fn remembered(self, now: Time) -> f64 {
        self.seconds * share::fading(now - self.at, MEMORY)
    }
}

impl Hearsay {
    /// A gateway has brought work, directly or through a primary.
    pub fn note_work(&mut self, now: Time, gateway: GatewayId) {
        let before = self.latest.replace((gateway.number, now));
        if let Some((_, then)) = before.filter(|(other, _)| *other != gateway.number) {
            self.shared_until = then + MEMORY;
        }
    }

    /// A request is starting.
    pub fn start(
        &mut self,
        now: Time,
        from: GatewayId,
        demand: Demand,
        overstay: Duration,
    ) -> Visit {
        let (gateway, queued) = (from.number, Duration::from_micros(demand.queued_us.into()));
        self.note_work(now, from);
        self.note_wait(now, gateway, queued + overstay);
        let most = self.credible_wait(now, gateway);
        let queued = if queued > most && !self.take_benefit(now) { most } else { queued };
        let bounded = Demand { queued_us: queued.as_micros().clamped(), ..demand };
        Visit {
            believed: self.believed.start(now, demand, overstay),
            borne_out: self.borne_out.start(
                now,
                bounded,
                overstay.min(most.saturating_sub(queued)),
            ),
        }
    }

    /// See [`Congestion::finish`].
    pub fn finish(&mut self, now: Time, visit: Visit, way: Direction, took: Option<Duration>) {
        self.believed.finish(now, visit.believed, way, took);
        self.borne_out.finish(now, visit.borne_out, way, took);
    }

    /// See [`Congestion::window`].
    pub fn window<'a>(
        &self,
        now: Time,
        gateway: GatewayId,
        claim: Claim,
        members: impl FnOnce() -> &'a [NodeId],
    ) -> Option<u32> {
        let is_loudest = self.longest[0].gateway == Some(gateway.number);
        let congestion = if is_loudest { &self.believed } else { &self.borne_out };
        congestion.window(now, claim, members)
    }

    /// What this node tells its primaries, who name it to any gateway.
    pub fn tell(&self, now: Time) -> Option<Allotment> {
        self.borne_out.tell(now)
    }

    pub fn hear(&mut self, now: Time, backup: NodeId, allotment: Option<Allotment>) {
        self.believed.hear(now, backup, allotment);
        self.borne_out.hear(now, backup, allotment);
    }

    /// Whether it is naming windows of its own, if only to one gateway.
    pub fn names_windows(&self) -> bool {
        self.believed.allotment().is_some()
    }

    /// Whether requests were lately found in a queue, if only one gateway's.
    pub fn has_queue(&self, now: Time) -> bool {
        self.believed.has_queue(now)
    }

    fn note_wait(&mut self, now: Time, gateway: u32, wait: Duration) {
        let place = if self.longest[0].gateway == Some(gateway) { 0 } else { 1 };
        let seconds = wait.as_secs_f64();
        if seconds >= self.longest[place].remembered(now) {
            self.longest[place] = Wait { gateway: Some(gateway), seconds, at: now };
        }
        if self.longest[1].remembered(now) >= self.longest[0].remembered(now) {
            self.longest.swap(0, 1);
        }
    }

    /// Says whether there was any left.
    fn take_benefit(&mut self, now: Time) -> bool {
        let step = (now - std::mem::replace(&mut self.doubted, now)).min(MAX_STEP);
        let owed = self.forgiven_at - now + step.mul_f64(BENEFIT.1.div_duration_f64(BENEFIT.0));
        self.forgiven_at = now + owed.min(BENEFIT.1);
        owed < BENEFIT.1
    }

    /// The most that a wait of this gateway's counts for others. While there are none, it can harm nobody.
    fn credible_wait(&self, now: Time, gateway: u32) -> Duration {
        if now >= self.shared_until || self.longest[0].gateway != Some(gateway) {
            return Duration::MAX;
        }
        Duration::from_secs_f64(self.longest[1].remembered(now) * MARGIN.0) + MARGIN.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const OUTSTANDING: u32 = 48;

    /// Each lane sends a request in every millisecond, and reports a queue of so many after the first
    /// second. Returns which are held back in the end, and whether primaries are told to do that.
    fn held(lanes: &[(u32, u32)], writer: Option<u32>) -> (Vec<bool>, bool) {
        let (mut hearsay, mut held, mut now) = (Hearsay::default(), Vec::new(), Time(0));
        for step in 0..4000 {
            now = now + MS;
            held.clear();
            for (&(number, queued_ms), lane) in lanes.iter().zip(0..) {
                writer.inspect(|&number| hearsay.note_work(now, GatewayId { number, lane }));
                let queued_us = if step < 1000 { 0 } else { queued_ms * 1000 };
                let demand = Demand { queued_us, outstanding: OUTSTANDING, ..Demand::default() };
                let from = GatewayId { number, lane };
                let visit = hearsay.start(now, from, demand, Duration::ZERO);
                hearsay.finish(now, visit, Direction::Write, Some(MS));
                let window = hearsay.window(now, from, demand.claim(), || &[]);
                held.push(window.is_some_and(|it| it < OUTSTANDING));
            }
        }
        (held, hearsay.tell(now).is_some_and(|it| it.window_for(Claim::default()) < OUTSTANDING))
    }

    #[test]
    fn a_queue_that_one_gateway_reports_holds_back_that_gateway_alone() {
        assert_eq!(held(&[(1, 200), (2, 0)], None), (vec![true, false], false));
        assert_eq!(held(&[(1, 200), (1, 200), (2, 0)], None), (vec![true, true, false], false));
    }

    #[test]
    fn one_that_two_report_holds_back_all() {
        assert_eq!(held(&[(1, 200), (2, 100), (3, 0)], None), (vec![true; 3], true));
    }

    #[test]
    fn primaries_are_told_of_it_only_while_no_other_gateway_writes_through_them() {
        assert_eq!(held(&[(1, 200)], Some(1)), (vec![true], true));
        assert_eq!(held(&[(1, 200)], Some(2)), (vec![true], false));
    }
}
