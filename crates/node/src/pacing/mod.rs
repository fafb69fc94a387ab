//! How fast background work may go, by feedback from what tenants see at this node.
//!
//! A write timed at its primary includes three disks and the links between them, so one signal
//! covers all that repair can hurt. The rate is the lower of what two percentiles allow (`tail`): the
//! 99th is what is promised, and the 95th has five times the evidence. The rate also sets the size of
//! a piece and of a slice (`gate`), since a tenant waits for whatever is ahead of it on the link or
//! the disk, however rarely that is.
//!
//! That signal does not say whose repair did the harm. Left to themselves, the node with the
//! strictest limit would sink to the floor, to no effect, while the rest took what it gave up; and
//! a rebuild lasts as long as its slowest node. So nodes that work together tell each other their
//! rates, and each is drawn towards the others'.

mod courtesy;
mod gate;
mod room;
mod tail;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::MOST_BLOCKS;
use ballast_wire::replica::{Pace, Urgency};

use self::courtesy::Courtesy;
pub(crate) use self::gate::Gate;
use self::tail::{Aim, Tail};

const MIB: f64 = (1 << 20) as f64;
/// Bytes a second that a node reads and writes for repair, however much its tenants suffer.
const FLOOR: f64 = 8.0 * MIB;
/// A group with one copy takes no writes, so its tenants lose more by waiting than anyone gains.
const IN_EMERGENCY: f64 = 256.0 * MIB;
/// A group that has had to keep a sick member is slow until it has another. But it is one group of
/// many, so this leaves a modest disk half of its time.
const FOR_SICK_MEMBER: f64 = 96.0 * MIB;
const CEILING: f64 = 2048.0 * MIB;
/// The 99th percentile has too few late requests to find a rate by, so it starts out of the way.
const AIMS: [Aim; 2] = [
    Aim { share: 0.05, allowance: 1.35, step: 0.02, start: 48.0 * MIB },
    Aim { share: 0.01, allowance: 1.6, step: 0.03, start: 96.0 * MIB },
];
/// How far each request draws the rate towards a partner's that is double or half of it. That is
/// as much as if a further 3.5% of them were late, or as many fewer.
const PULL: f64 = 0.0007;
/// Requests that are late together are one piece of news, so only this many count in a tick.
const SAMPLES_IN_TICK: u32 = 16;
/// Percentiles are taken over at least this long, and this many requests.
const WINDOW: (Duration, usize) = (Duration::from_secs(1), 200);
/// With fewer requests than that, harm is slow to show, so a repair begins more slowly.
const LEAST_BOLDNESS: f64 = 1.0 / 3.0;
/// What is fetched at once, and what the disk is given at once, in seconds' worth of the rate.
const PIECE_TIME: f64 = 2e-3;
const SLICE_TIME: f64 = 500e-6;
const LEAST_SLICE: usize = 4 * BLOCK_SIZE;
/// A late timer may be made up for, but not by a burst.
const CREDIT: Duration = Duration::from_micros(500);
/// With no request for this long the node is idle, and with no piece for this long it is at rest.
const QUIET: Duration = Duration::from_secs(1);
/// After this long with no request to time, what was learned before says nothing.
const BASELINE_KEEPS: Duration = Duration::from_secs(5);
/// How long one urgent piece keeps the rate up for the next.
const HURRY: Duration = Duration::from_millis(20);

pub(crate) struct Pacer {
    tails: [Tail; 2],
    window: Vec<Duration>,
    window_opened: Time,
    /// The share of its starting rate at which a repair begins.
    boldness: f64,
    courtesy: Courtesy,
    samples_left: u32,
    is_emergency: bool,
    /// When it last worked for a group with a sick member.
    last_hurried: Option<Time>,
    /// The rate of the node that it last worked with.
    partner: Option<f64>,
    /// When it last timed a request, if it has done so all along since a time with no repair.
    baseline_holds: Option<Time>,
    last_request: Option<Time>,
    last_piece: Option<Time>,
    next_piece: Time,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            tails: AIMS.map(Tail::new),
            window: Vec::new(),
            window_opened: Time(0),
            boldness: LEAST_BOLDNESS,
            courtesy: Courtesy::default(),
            samples_left: SAMPLES_IN_TICK,
            is_emergency: false,
            last_hurried: None,
            partner: None,
            baseline_holds: None,
            last_request: None,
            last_piece: None,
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
        let Some(left) = self.samples_left.checked_sub(1) else { return };
        self.samples_left = left;
        let is_working = self.is_working(now);
        self.window.push(latency);
        self.baseline_holds = self.has_baseline(now).then_some(now);
        if now - self.window_opened >= WINDOW.0 && self.window.len() >= WINDOW.1 {
            self.tails.iter_mut().for_each(|tail| tail.learn(&mut self.window, is_working));
            let per_second = self.window.len() as f64 / (now - self.window_opened).as_secs_f64();
            self.boldness = (per_second / WINDOW.1 as f64).clamp(LEAST_BOLDNESS, 1.0);
            self.baseline_holds = self.baseline_holds.or((!is_working).then_some(now));
            self.window.clear();
            self.window_opened = now;
        }
        // The percentile that is not the limit must not run far ahead, or it would react late.
        let (allowed, pull) = (self.allowed(), self.pull());
        let most = (allowed * 2.0).min(CEILING);
        for tail in &mut self.tails {
            if tail.rate == allowed {
                tail.rate *= pull;
            }
            tail.observe(latency);
            tail.rate = if is_working {
                tail.rate.clamp(FLOOR, most)
            } else {
                tail.aim.start * self.boldness
            };
        }
    }

    pub fn pace(&self, now: Time) -> Pace {
        Pace(is_recent(now, self.last_request).then(|| (self.allowed() / MIB).round() as u16))
    }

    pub fn handle_pace(&mut self, Pace(mib_per_second): Pace) {
        self.partner = mib_per_second.map(|mib| f64::from(mib) * MIB);
    }

    pub fn tick(&mut self, is_emergency: bool) {
        (self.samples_left, self.is_emergency) = (SAMPLES_IN_TICK, is_emergency);
    }

    pub fn is_working(&self, now: Time) -> bool {
        is_recent(now, self.last_piece)
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now >= self.next_piece
    }

    /// When to try again, if it is the pace that holds the work up.
    pub fn set_alarm(&mut self, now: Time) -> Time {
        if self.is_ready(now) {
            return Time::NEVER;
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
        let time = if self.is_courteous(now) { PIECE_TIME / LEAST_BOLDNESS } else { PIECE_TIME };
        ((self.rate(now) * time / BLOCK_SIZE as f64) as u16).min(MOST_BLOCKS)
    }

    /// The most bytes of background work on the disk at once, if it has been taking `latency`.
    /// Behind a saturated disk's queue, one slice at a time would not even keep up the floor.
    fn on_disk(&self, now: Time, latency: Duration) -> usize {
        let bytes = (self.rate(now) * SLICE_TIME).max(FLOOR * latency.as_secs_f64());
        (bytes as usize).max(LEAST_SLICE)
    }

    pub fn charge(&mut self, now: Time, blocks: u16, urgency: Urgency) {
        if urgency == Urgency::SickMember {
            self.last_hurried = Some(now);
        }
        let cost = Duration::from_secs_f64(f64::from(blocks) * BLOCK_SIZE as f64 / self.rate(now));
        let earliest = now - CREDIT;
        let rests = self.is_courteous(now) && urgency != Urgency::SickMember && blocks > 1;
        let rest = self.courtesy.rest() * rests.into();
        self.next_piece = self.next_piece.max(earliest) + cost + rest;
        self.last_piece = Some(now);
    }

    fn is_courteous(&self, now: Time) -> bool {
        self.boldness <= LEAST_BOLDNESS && is_recent(now, self.last_request) && !self.is_emergency
    }

    fn allowed(&self) -> f64 {
        self.tails[0].rate.min(self.tails[1].rate)
    }

    fn pull(&self) -> f64 {
        let doublings = self.partner.map_or(0.0, |partner| (partner / self.allowed()).log2());
        1.0 + PULL * doublings.clamp(-1.0, 1.0)
    }

    /// Bytes a second.
    fn rate(&self, now: Time) -> f64 {
        let is_hurried = self.last_hurried.is_some_and(|then| now - then < HURRY);
        match is_recent(now, self.last_request) {
            false => CEILING,
            true if self.is_emergency => self.allowed().max(IN_EMERGENCY),
            true if is_hurried => self.allowed().max(FOR_SICK_MEMBER),
            true if self.has_baseline(now) => self.allowed(),
            // A newcomer's first tenants come with its repair, so only its sources know better.
            true => self.allowed().min(self.partner.unwrap_or(CEILING)).max(FLOOR),
        }
    }

    fn has_baseline(&self, now: Time) -> bool {
        self.baseline_holds.is_some_and(|then| now - then < BASELINE_KEEPS)
    }
}

fn is_recent(now: Time, then: Option<Time>) -> bool {
    then.is_some_and(|then| now - then < QUIET)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node whose tenants send 1,000 requests a second.
    #[derive(Default)]
    struct Bench {
        pacer: Pacer,
        now: Time,
    }

    impl Bench {
        /// Requests take 500 to 1,000 µs, times `slowdown` of the rate in MiB/s.
        fn run(&mut self, seconds: u64, repairs: bool, slowdown: impl Fn(f64) -> f64) -> f64 {
            for _ in 0..seconds * 1000 {
                self.request(repairs, slowdown(self.mib_per_second()));
            }
            self.mib_per_second()
        }

        fn request(&mut self, repairs: bool, slowdown: f64) {
            self.now = self.now + Duration::from_millis(1);
            self.pacer.tick(false);
            if repairs {
                self.pacer.charge(self.now, 0, Urgency::TwoCopies);
            }
            let usual = Duration::from_micros(500 + self.now.0 / 1_000_000 * 193 % 500);
            self.pacer.observe(self.now, usual.mul_f64(slowdown));
        }

        fn mib_per_second(&self) -> f64 {
            self.pacer.rate(self.now) / MIB
        }

        fn rested() -> Self {
            let mut bench = Self::default();
            bench.run(10, false, |_| 1.0);
            bench
        }
    }

    #[test]
    fn the_rate_settles_at_the_allowance_and_does_not_drift() {
        let (mut bench, harm) = (Bench::rested(), |rate: f64| 1.0 + rate / 400.0);
        for seconds in [10, 600] {
            let rate = bench.run(seconds, true, harm);
            assert!((120.0..160.0).contains(&rate), "{rate} MiB/s after {seconds} s");
        }
    }

    /// The slower of two nodes whose tenants suffer alike from both, and whose limits differ by 2%.
    fn slower_of_two(share_paces: bool) -> f64 {
        let [mut one, mut other] = [1.0, 1.02].map(|slowdown| {
            let mut bench = Bench::default();
            bench.run(20, false, |_| slowdown);
            bench
        });
        for _ in 0..60_000 {
            let harm = 1.0 + (one.mib_per_second() + other.mib_per_second()) / 800.0;
            one.request(true, harm);
            other.request(true, harm);
            if share_paces {
                one.pacer.handle_pace(other.pacer.pace(other.now));
                other.pacer.handle_pace(one.pacer.pace(one.now));
            }
        }
        one.mib_per_second().min(other.mib_per_second())
    }

    #[test]
    fn nodes_that_share_the_harm_share_the_rate() {
        assert!(slower_of_two(false) < 10.0);
        assert!(slower_of_two(true) > 100.0, "{}", slower_of_two(true));
    }

    #[test]
    fn a_busy_spell_before_a_repair_is_not_its_baseline() {
        let mut bench = Bench::default();
        bench.run(20, false, |_| 50.0);
        bench.run(4, false, |_| 1.0);
        assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
    }

    #[test]
    fn a_group_with_a_sick_member_does_not_wait_for_its_own_tenants() {
        let mut bench = Bench::rested();
        bench.run(1, true, |_| 50.0);
        bench.pacer.charge(bench.now, 1, Urgency::SickMember);
        assert_eq!(bench.pacer.rate(bench.now), FOR_SICK_MEMBER);
        assert_eq!(bench.pacer.rate(bench.now + HURRY), FLOOR);
    }

    #[test]
    fn a_node_that_has_seen_its_tenants_only_during_repair_goes_no_faster_than_its_source() {
        let mut bench = Bench::rested();
        bench.now = bench.now + BASELINE_KEEPS;
        bench.pacer.handle_pace(Pace(Some(10)));
        assert_eq!(bench.run(10, true, |_| 1.0), 10.0);
        bench.run(3, false, |_| 1.0);
        assert!(bench.run(1, true, |_| 1.0) > 10.0);
    }

    #[test]
    fn a_burst_brings_it_from_the_ceiling_to_the_floor_within_a_second() {
        let mut bench = Bench::rested();
        assert_eq!(bench.run(20, true, |_| 1.0), CEILING / MIB);
        assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
    }

    #[test]
    fn an_idle_node_goes_flat_out() {
        let mut bench = Bench::rested();
        bench.run(2, true, |_| 3.0);
        assert_eq!(bench.pacer.rate(bench.now + QUIET), CEILING);
    }
}
