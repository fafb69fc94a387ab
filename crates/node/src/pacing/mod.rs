//! How fast background work may go, by feedback from what tenants see at this node.
//!
//! A write timed at its primary includes three disks and the links between them, so one signal
//! covers all that repair can hurt. The rate is the lowest that any of three percentiles allows
//! (`tail`). It also sets the size of a piece and of a slice (`gate`), since a tenant waits for
//! whatever is ahead of it on the link or the disk, however rarely that is.
//!
//! That signal does not say whose repair did the harm. Left to themselves, the node with the
//! strictest limit would sink to the floor, to no effect, while the rest took what it gave up; and
//! a rebuild lasts as long as its slowest node. So nodes that work together tell each other their
//! rates, and each is drawn towards the others'.

mod courtesy;
mod gate;
mod limit;
mod room;
mod tail;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::MOST_BLOCKS;
use ballast_wire::replica::{Pace, Urgency};

use self::courtesy::Courtesy;
pub(crate) use self::gate::Gate;
use self::limit::Effort;
use self::tail::{Aim, Tail};
use self::window::{Closed, Window};

const KIB: f64 = 1024.0;
const MIB: f64 = 1024.0 * KIB;
/// Bytes a second that a node reads and writes for repair, however much its tenants suffer.
const FLOOR: f64 = MIB;
const NEAR_FLOOR: f64 = 1.5 * FLOOR;
/// The most that it does while they are late, once it has found that it is not the cause (`limit`).
const MODEST: f64 = 8.0 * MIB;
/// A repair begins at the modest rate, or at this where few requests would be slow to raise it.
const BLIND_START: f64 = 16.0 * MIB;
/// A group with one copy takes no writes, so its tenants lose more by waiting than anyone gains.
const IN_EMERGENCY: f64 = 256.0 * MIB;
/// A group that has had to keep a sick member is slow until it has another. But it is one group of
/// many, so this leaves a modest disk half of its time.
const FOR_SICK_MEMBER: f64 = 96.0 * MIB;
const CEILING: f64 = 2048.0 * MIB;
/// The 99th percentile is what is promised, and the 95th has five times the evidence. Where late
/// means very late, the 99th is lost as soon as its share is reached, so the last keeps clear of that.
const AIMS: [Aim; 3] = [
    Aim { share: 0.05, allowance: 1.35, step: 0.02 },
    Aim { share: 0.01, allowance: 1.4, step: 0.025 },
    Aim { share: 0.005, allowance: 1.6, step: 0.025 },
];
/// A partner whose rate is double or half of ours draws it as much as if a percentile had this part
/// of its late requests fewer, or more.
const PULL: f64 = 0.7;
/// With fewer requests a second than this, harm is too slow to show (`courtesy`).
const FEW_REQUESTS: f64 = 67.0;
/// What is fetched at once, and what the disk is given at once, in seconds' worth of the rate.
const PIECE_TIME: f64 = 2e-3;
const COURTEOUS_PIECE_TIME: f64 = 3.0 * PIECE_TIME;
const SLICE_TIME: f64 = 500e-6;
const LEAST_PIECE: u16 = 4;
const LEAST_SLICE: usize = 4 * BLOCK_SIZE;
/// A late timer may be made up for, but not by a burst.
const CREDIT: Duration = Duration::from_micros(500);
/// With no request for this long the node is idle, and with no piece for this long it has paused.
const QUIET: Duration = Duration::from_secs(1);
/// A source may have nothing to do for seconds, while its tenants still feel the others' work.
const OVER_AFTER: Duration = Duration::from_secs(10);
/// After this long with no request to time, what was learned before says nothing.
const BASELINE_KEEPS: Duration = Duration::from_secs(5);
/// How long one urgent piece keeps the rate up for the next.
const HURRY: Duration = Duration::from_millis(20);
/// How long other repair yields after a piece for a group with one copy.
const EMERGENCY_LASTS: Duration = Duration::from_millis(250);

pub(crate) struct Pacer {
    tails: [Tail; 3],
    window: Window,
    courtesy: Courtesy,
    /// When it last worked for a group with one copy.
    last_emergency: Option<Time>,
    /// When it last worked for a group with a sick member.
    last_hurried: Option<Time>,
    /// The rate of the node that it last worked with.
    partner: Option<f64>,
    /// When it last timed a request, if it has done so all along since a time with no repair.
    baseline_holds: Option<Time>,
    last_request: Option<Time>,
    last_piece: Option<Time>,
    last_steered: Time,
    next_piece: Time,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            tails: AIMS.map(Tail::new),
            window: Window::default(),
            courtesy: Courtesy::default(),
            last_emergency: None,
            last_hurried: None,
            partner: None,
            baseline_holds: None,
            last_request: None,
            last_piece: None,
            last_steered: Time(0),
            next_piece: Time(0),
        }
    }
}

impl Pacer {
    /// A tenant's write has come to this disk, though its primary is the one to time it.
    pub fn note_tenant(&mut self, now: Time) {
        self.last_request = Some(now);
    }

    /// A tenant's request took `latency` here.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        self.note_tenant(now);
        if !self.window.picks_next() {
            return;
        }
        self.baseline_holds = self.has_baseline(now).then_some(now);
        if let Some(closed) = self.window.add(now, latency, self.allowed()) {
            self.learn(now, closed);
        }
        if !self.is_over(now) {
            self.steer(now, latency);
        }
    }

    pub fn pace(&self, now: Time) -> Pace {
        let micros = |tail: &Tail| tail.limit.strict().unwrap_or_default().as_micros() as u32;
        Pace {
            kib_per_second: is_recent(now, self.last_request)
                .then(|| (self.allowed() / KIB) as u32),
            limits: self.has_baseline(now).then(|| self.tails.each_ref().map(micros)),
        }
    }

    pub fn handle_pace(&mut self, now: Time, pace: Pace) {
        self.partner = pace.kib_per_second.map(|kib| (f64::from(kib) * KIB).clamp(FLOOR, CEILING));
        // A newcomer's first tenants come with its repair, so it goes by what its sources learned.
        let Some(limits) = pace.limits.filter(|_| !self.has_baseline(now)) else { return };
        for (tail, micros) in self.tails.iter_mut().zip(limits) {
            tail.limit.borrow(Duration::from_micros(micros.into()));
        }
    }

    pub fn tick(&mut self, now: Time, nodes: usize) {
        self.courtesy.set_company(nodes);
        if self.is_over(now) {
            let start = if self.has_few_tenants() { BLIND_START } else { MODEST };
            self.tails.iter_mut().for_each(|tail| tail.reset(start));
        }
    }

    pub fn is_working(&self, now: Time) -> bool {
        is_recent(now, self.last_piece)
    }

    /// A group with one copy takes no writes, so other repair yields while that one is moving.
    pub fn admits(&self, now: Time, urgency: Urgency) -> bool {
        urgency <= Urgency::OneCopy || !self.is_emergency(now)
    }

    /// One of our groups has just been left with one copy, and its repair is about to begin.
    pub fn expect_emergency(&mut self, now: Time) {
        self.last_emergency = Some(now);
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now >= self.next_piece
    }

    /// When to try again, if it is the pace that holds the work up.
    pub fn set_alarm(&mut self, now: Time) -> Time {
        if self.is_ready(now) {
            let end = self.last_emergency.filter(|_| self.is_emergency(now));
            return end.map_or(Time::NEVER, |then| then + EMERGENCY_LASTS);
        }
        self.courtesy.set_alarm(self.next_piece);
        self.next_piece
    }

    pub fn handle_wake(&mut self, now: Time) {
        self.courtesy.handle_wake(now);
    }

    /// The most blocks in one piece.
    pub fn piece(&self, now: Time) -> u16 {
        // Each piece costs several wake-ups, which is what a courteous node saves on.
        let time = if self.is_courteous(now) { COURTEOUS_PIECE_TIME } else { PIECE_TIME };
        ((self.rate(now) * time / BLOCK_SIZE as f64) as u16).clamp(LEAST_PIECE, MOST_BLOCKS)
    }

    /// The most bytes of background work on the disk at once, if it has been taking `latency`.
    /// Behind a saturated disk's queue, one slice at a time would not keep up even a modest rate.
    fn on_disk(&self, now: Time, latency: Duration) -> usize {
        let rate = self.rate(now);
        let bytes = (rate * SLICE_TIME).max(rate.min(MODEST) * latency.as_secs_f64());
        (bytes as usize).max(LEAST_SLICE)
    }

    pub fn charge(&mut self, now: Time, blocks: u16, urgency: Urgency) {
        if urgency == Urgency::SickMember {
            self.last_hurried = Some(now);
        }
        if urgency == Urgency::OneCopy {
            self.last_emergency = Some(now);
        }
        let earliest = now - CREDIT;
        let (rate, rest) =
            match self.is_courteous(now) && urgency != Urgency::SickMember && blocks > 1 {
                true => (self.courtesy.share_of(self.rate(now)).max(FLOOR), self.courtesy.rest()),
                false => (self.rate(now), Duration::ZERO),
            };
        let cost = Duration::from_secs_f64(f64::from(blocks) * BLOCK_SIZE as f64 / rate);
        self.next_piece = self.next_piece.max(earliest) + cost + rest;
        self.last_piece = Some(now);
    }

    fn steer(&mut self, now: Time, latency: Duration) {
        let (allowed, pull) = (self.allowed(), self.pull());
        // The percentile that is not the limit must not run far ahead, or it would react late. And
        // tenants that are on time during a pause say nothing for a higher rate.
        let most = if self.is_working(now) { (allowed * 2.0).min(CEILING) } else { allowed };
        let elapsed = (now - std::mem::replace(&mut self.last_steered, now)).min(QUIET);
        for tail in &mut self.tails {
            if tail.rate == allowed {
                tail.pull(pull);
            }
            tail.recover(elapsed);
            tail.observe(now, latency);
            tail.rate = tail.rate.clamp(FLOOR, most);
        }
    }

    fn learn(&mut self, now: Time, mut window: Closed) {
        let effort = if self.is_over(now) {
            self.baseline_holds = Some(now);
            Effort::None
        } else if window.mean_rate <= NEAR_FLOOR {
            Effort::AtFloor
        } else {
            Effort::More
        };
        self.tails.iter_mut().for_each(|tail| tail.learn(&mut window.latencies, effort));
    }

    fn is_over(&self, now: Time) -> bool {
        self.last_piece.is_none_or(|then| now - then >= OVER_AFTER)
    }

    fn is_emergency(&self, now: Time) -> bool {
        self.last_emergency.is_some_and(|then| now - then < EMERGENCY_LASTS)
    }

    fn has_few_tenants(&self) -> bool {
        self.window.requests_per_second < FEW_REQUESTS
    }

    fn is_courteous(&self, now: Time) -> bool {
        self.has_few_tenants() && is_recent(now, self.last_request) && !self.is_emergency(now)
    }

    fn allowed(&self) -> f64 {
        self.tails.iter().map(|tail| tail.rate).fold(CEILING, f64::min)
    }

    fn pull(&self) -> f64 {
        let doublings = self.partner.map_or(0.0, |partner| (partner / self.allowed()).log2());
        PULL * doublings.clamp(-2.0, 1.0)
    }

    /// Bytes a second.
    fn rate(&self, now: Time) -> f64 {
        let is_hurried = self.last_hurried.is_some_and(|then| now - then < HURRY);
        let partners = self.partner.unwrap_or(CEILING);
        // Without tenants, or without having seen them at rest, its partners know better.
        let rate = match is_recent(now, self.last_request) {
            true if self.has_baseline(now) => self.allowed(),
            true => self.allowed().min(partners),
            false => partners,
        };
        if self.is_emergency(now) {
            rate.max(IN_EMERGENCY)
        } else if is_hurried {
            rate.max(FOR_SICK_MEMBER)
        } else {
            rate
        }
    }

    fn has_baseline(&self, now: Time) -> bool {
        self.baseline_holds.is_some_and(|then| now - then < BASELINE_KEEPS)
    }
}

fn is_recent(now: Time, then: Option<Time>) -> bool {
    then.is_some_and(|then| now - then < QUIET)
}
