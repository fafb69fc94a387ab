//! Repair's one brake: it may make tenants late for one part in two hundred of the time.
//!
//! A request is late if it takes about half as long again as the p99 without repair. Some are late in
//! repair's [pauses](super::pauses) too, and only the rest are its *harm*. Each bit of harm takes a step off the pace.
//! Meanwhile the pace rises, quickly while there has been no harm, and the more slowly the more there has been.
//!
//! A write touches three disks, so nodes see much the same harm. Left alone, the strictest would sink to
//! its least share and the others take up what it gave. So each pace is also drawn towards its peers'.
//!
//! A node may have too few requests to show harm. An operation of repair's own that takes longer than
//! they do then stands in for those that might have been behind it.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{COPIES, Time};
use ballast_wire::share::{Beat, fading};

use super::calm::Calm;
use super::pauses::{CYCLE, DRAINING, PAUSE, Pauses, Phase};

/// The share of the time for which repair may make tenants late. A p99 overlooks twice as much.
const ALLOWED_HARM: f64 = 0.005;
/// A request is late at this many times the p99 that tenants are used to. They may be slower than that
/// already, as when fewer disks carry the load. Repair may then add only a little to their p99.
const LATE: f64 = 1.6;
/// Beyond this many times, no pace would keep the promise. The load has changed, and the new p99 counts.
const CHANGED: f64 = 2.6;
/// How quickly a pace is drawn towards another node's, in a second.
const PULL: f64 = 8.0;
/// How long harm is remembered.
const MEMORY: Duration = Duration::from_secs(4);
/// The most that one spell of lateness counts for, in seconds, however long a stall it is.
const MAX_SPELL: f64 = ALLOWED_HARM * MEMORY.as_secs_f64();
/// What has happened within about this long is one spell.
const RECENT: Duration = Duration::from_millis(100);
/// A repair begins with this much work in the time of a request: a small piece in four.
const FIRST_PACE: f64 = 1.5;
/// Stands in for that time until it is known.
const FIRST_P99: Duration = Duration::from_millis(1);
const LATENCIES_IN_P99: u32 = 4;
/// Clocks and wake-ups are too coarse for a shorter one to mean much.
const LEAST_P99: Duration = Duration::from_micros(100);
/// A pace must not outrun the signs of its harm. So it rises by a factor of e only while tenants do this
/// much work, which is some 200 requests, and in no fewer and no more seconds than these.
const EVIDENCE: f64 = 2500.0;
const RISE_TIMES: (f64, f64) = (0.15, 1.5);
/// The pace is never less than this, and this share of the tenants' own work.
const LEAST_PACE: f64 = 24.0;
const LEAST_SHARE: f64 = 1.0 / 128.0;
/// Where tenants are used to waiting behind many requests, their tail is mostly noise, and a piece more is
/// little beside it. The least share then rises, to this much if they do so much work, some 30 requests, in a p99.
const SHARE_IN_CROWD: (f64, f64) = (1.0 / 6.0, 400.0);
/// So few requests in a cycle may all miss a stall.
const FEW_REQUESTS: f64 = 50.0;
/// Sums fade in steps of at least this long.
const REVIEW_EVERY: Duration = Duration::from_millis(5);
/// How long after its last piece a repair is over.
const OVER_AFTER: Duration = Duration::from_secs(1);

/// Paces are in units of [cost](ballast_wire::share::cost) a second.
#[derive(Default)]
pub(super) struct Pacer {
    pauses: Pauses,
    calm: Calm,
    /// The mean of the p99s that other nodes have told of.
    others_p99: Option<Duration>,
    /// The latency beyond which a request is late.
    limit: Option<Duration>,
    reviewed: Time,
    last_request: Time,
    last_piece: Option<Time>,
    /// What has been started beyond the pace, as of `paid`.
    debt: f64,
    paid: Time,
    first_piece: Time,
    pace: f64,
    /// The last that another node has told of, until it has been heeded.
    peers_pace: Option<f64>,
    pulled: Time,
    /// For how many seconds tenants have been late, which fades with the [`MEMORY`].
    late: f64,
    late_anyway: f64,
    harm: f64,
    /// These fade in one cycle.
    requests: f64,
    tenants_work: f64,
    /// These are [`RECENT`].
    recent_work: f64,
    spell: f64,
    /// Lateness without repair, in this cycle and in the last.
    late_in_cycles: [f64; 2],
    /// Operations that waited together count once, so only lateness after this is news.
    overdue_until: Time,
}

impl Pacer {
    /// Tenants' p99 without repair. A node that joins or returns has only other nodes' word for it.
    fn known_p99(&self) -> Option<Duration> {
        self.calm.p99().or(self.others_p99)
    }

    /// The same, or a guess at it.
    pub fn p99(&self) -> Duration {
        self.known_p99().unwrap_or(FIRST_P99).max(LEAST_P99)
    }

    pub fn tell(&self, now: Time) -> Beat {
        let p99 = self.calm.p99().filter(|_| now - self.last_request < OVER_AFTER);
        let pace = (self.is_under_way(now) && self.is_in_use()).then(|| self.pace.clamped());
        Beat { pace, clock: self.pauses.tell(now), p99_us: p99.map(|it| it.as_micros().clamped()) }
    }

    pub fn hear(&mut self, now: Time, beat: Beat) {
        self.pauses.hear(now, beat.clock);
        self.peers_pace = beat.pace.map(f64::from).or(self.peers_pace);
        if let Some(p99) = beat.p99_us.map(|micros| Duration::from_micros(micros.into())) {
            self.others_p99 =
                Some(self.others_p99.map_or(p99, |mean| (mean * 15 + p99.min(mean * 2)) / 16));
        }
    }

    /// A quiet tenant's request has taken `latency`, with no flood or lag to account for that.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        self.review(now);
        (self.requests, self.last_request) = (self.requests + 1.0, now);
        let is_late = self.limit.is_some_and(|limit| latency > limit);
        let seconds = if is_late { CYCLE.as_secs_f64() / self.requests } else { 0.0 };
        let weight = match self.pauses.phase(now - latency) {
            _ if !self.is_under_way(now) => 1.0,
            Phase::Running => return self.add_lateness(seconds),
            // The repair of a last copy does not pause.
            Phase::Still if !self.has_worked_in_pause() => {
                (CYCLE - PAUSE).div_duration_f64(PAUSE - DRAINING)
            }
            _ => return,
        };
        self.calm.add(latency);
        // A pause with few requests may have one that is late by chance.
        let is_first = self.late_in_cycles[0] == 0.0;
        self.late_in_cycles[0] += seconds * if is_first { weight / 3.0 } else { weight };
    }

    /// An operation of repair's own `took` so long at the disk. Requests are `excused_until` then.
    pub fn note_operation(&mut self, now: Time, took: Duration, excused_until: Time) {
        if let Some(limit) = self.limit
            && (self.requests < FEW_REQUESTS || now < excused_until)
        {
            self.stand_in(now, took, limit);
        }
    }

    /// A question and its answer `took` so long on the links.
    pub fn note_transit(&mut self, now: Time, took: Duration) {
        if let Some(limit) = self.limit
            && self.requests < FEW_REQUESTS
        {
            // A node that is sent many writes has primaries that will see lesser harm.
            let is_watched = self.pace_for(1.0) > EVIDENCE;
            self.stand_in(now, took, if is_watched { limit } else { self.p99() });
        }
    }

    /// It counts for as long as a request behind it would have waited longer than `slow`.
    fn stand_in(&mut self, now: Time, took: Duration, slow: Duration) {
        // A node that has just returned is late with everything for a moment.
        let has_settled = now - took > self.first_piece + RECENT;
        if took > slow && has_settled {
            let since = std::mem::replace(&mut self.overdue_until, now - slow).max(now - took);
            // A write is late if any of its nodes is, and the others are repairing too.
            self.add_lateness((now - slow - since).as_secs_f64() * COPIES as f64);
        }
    }

    /// Tenants have given the disk work of this `cost`.
    pub fn note_tenants_work(&mut self, now: Time, cost: u32) {
        self.review(now);
        self.tenants_work += f64::from(cost);
    }

    /// The pace at which repair does this `share` of the work that tenants do.
    pub fn pace_for(&self, share: f64) -> f64 {
        LEAST_PACE + share * self.tenants_work / CYCLE.as_secs_f64()
    }

    /// The pace that tenants can bear. If they have been too few to tell, it goes by the `disk`'s latency.
    pub fn harmless_pace(&self, disk: Duration) -> f64 {
        let guess = FIRST_PACE / (disk * LATENCIES_IN_P99).max(FIRST_P99).as_secs_f64();
        LEAST_PACE.max(if self.limit.is_some() { self.pace } else { guess })
    }

    /// When the next piece may start at this `pace`. Small ones go together, as far as they make up one
    /// `whole` piece.
    pub fn next_piece(&mut self, now: Time, pace: f64, whole: u32) -> Time {
        self.review(now);
        let repaid = pace * (now - std::mem::replace(&mut self.paid, now)).as_secs_f64();
        self.debt = (self.debt - repaid).max(-f64::from(whole) / 2.0);
        let owed = if self.debt > 0.0 { self.debt.max(f64::from(whole) / 2.0) } else { 0.0 };
        self.pauses.next_run(now + Duration::from_secs_f64(owed / pace))
    }

    /// A piece has started that waited for its turn.
    pub fn charge(&mut self, now: Time, cost: u32) {
        self.note_piece(now);
        // One that did not wait leaves its own debt and no more.
        self.debt = self.debt.min(0.0) + f64::from(cost);
        self.recent_work += f64::from(cost);
    }

    /// A piece has started that may not be braked. Its harm is not held against other repair.
    pub fn excuse(&mut self, now: Time) {
        self.note_piece(now);
        (self.late, self.harm) = Default::default();
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        self.last_piece.is_some_and(|then| now - then < OVER_AFTER)
    }

    fn add_lateness(&mut self, seconds: f64) {
        let counted = seconds.min(MAX_SPELL - self.spell);
        (self.late, self.spell) = (self.late + counted, self.spell + counted);
    }

    fn note_piece(&mut self, now: Time) {
        self.review(now);
        self.last_piece = Some(now);
    }

    fn has_worked_in_pause(&self) -> bool {
        self.last_piece.is_some_and(|then| self.pauses.phase(then) != Phase::Running)
    }

    fn used_to(&self) -> Duration {
        self.calm.long_run().map_or(self.p99(), |it| it.clamp(LEAST_P99, self.p99()))
    }

    fn least_share(&self) -> f64 {
        let (most, crowd) = SHARE_IN_CROWD;
        let part = self.pace_for(1.0) * self.used_to().as_secs_f64() / crowd;
        (most * part * part).clamp(LEAST_SHARE, most)
    }

    fn limit(&self) -> Option<Duration> {
        let p99 = self.known_p99().map(|_| self.p99())?;
        let used_to = self.used_to();
        let leeway = (p99.div_duration_f64(used_to) / CHANGED).min(LATE.sqrt());
        Some(used_to.mul_f64(LATE).max(p99.mul_f64(leeway)))
    }

    fn review(&mut self, now: Time) {
        if now < self.reviewed + REVIEW_EVERY {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.limit = self.limit();
        self.steer(now, elapsed);
        self.harm *= fading(elapsed, MEMORY);
        self.late_anyway *= fading(elapsed, MEMORY);
        self.late *= fading(elapsed, MEMORY);
        self.spell *= fading(elapsed, RECENT);
        self.requests *= fading(elapsed, CYCLE);
        self.tenants_work *= fading(elapsed, CYCLE);
        self.recent_work *= fading(elapsed, RECENT);
        if self.pauses.advance(now) {
            self.end_cycle(now);
        }
    }

    /// The two parts balance where the harm in one [`MEMORY`] is just what is allowed.
    fn steer(&mut self, now: Time, elapsed: Duration) {
        let harm = (self.late - self.late_anyway).max(0.0);
        let new_harm = harm - std::mem::replace(&mut self.harm, harm);
        if !self.is_under_way(now) {
            (self.pace, self.first_piece) = (FIRST_PACE / self.p99().as_secs_f64(), now);
            return;
        }
        // Early in a repair, the same harm is a greater part of all that tenants have seen of it.
        let age = (now - self.first_piece + 2 * CYCLE).min(MEMORY).as_secs_f64();
        let mut change = -new_harm / (ALLOWED_HARM * age);
        if let Some(peer) = self.peers_pace.take() {
            let time = (now - std::mem::replace(&mut self.pulled, now)).min(RECENT);
            change += PULL * time.as_secs_f64() * (peer - self.pace) / (peer + self.pace);
        }
        if self.is_in_use() && self.limit.is_some() {
            let quickest = (EVIDENCE / self.pace_for(1.0)).clamp(RISE_TIMES.0, RISE_TIMES.1);
            // Where tenants are often late anyway, harm takes longer to show.
            change += elapsed.min(RECENT).as_secs_f64()
                / quickest.max(harm.max(self.late / 2.0) / ALLOWED_HARM);
        }
        self.pace = (self.pace * libm::exp(change.min(1.0))).max(self.pace_for(self.least_share()));
    }

    fn is_in_use(&self) -> bool {
        self.pace < 3.0 * self.recent_work / RECENT.as_secs_f64()
    }

    fn end_cycle(&mut self, now: Time) {
        // One pause that is far later than the last may only have met a queue that repair left.
        let [late, last] = self.late_in_cycles;
        self.late_anyway += late.min(last + MAX_SPELL / 2.0);
        self.late_in_cycles = [0.0, late];
        self.calm.end_cycle();
        self.calm.add_to_long_run(self.is_under_way(now));
        if self.is_under_way(now) {
            tracing::debug!(
                pace = self.pace.round(),
                used = (self.recent_work / RECENT.as_secs_f64()).round(),
                p99 = ?self.p99(),
                limit = ?self.limit,
                late = self.late,
                late_anyway = self.late_anyway,
                "repair's brake"
            );
        } else {
            self.others_p99 = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A node with 2,000 requests a second, whose p99 has been 1 ms, repairs for 40 s. `p99` gives it in ms
    /// from the pace of the moment. Returns the mean pace of the last 20 s.
    fn pace_where(p99: impl Fn(f64) -> f64) -> f64 {
        let (mut pacer, mut work) = (Pacer::default(), 0);
        for request in 0..100_000 {
            let now = Time(0) + CYCLE + MS * request / 2;
            let is_running = request >= 20_000 && pacer.pauses.next_run(now) == now;
            while is_running && pacer.next_piece(now, pacer.harmless_pace(MS), 66) <= now {
                pacer.charge(now, 6);
                work += u32::from(request >= 60_000) * 6;
            }
            let pace = if is_running { pacer.harmless_pace(MS) } else { 0.0 };
            let p99 = if request < 20_000 { 1.0 } else { p99(pace) };
            // The tail is exponential.
            let chance = (f64::from(request * 379 % 997) + 0.5) / 997.0;
            pacer.note_tenants_work(now, 12);
            pacer.observe(now, MS.mul_f64(p99 * (0.5 + libm::log(chance) / libm::log(0.01) / 2.0)));
        }
        f64::from(work) / 20.0
    }

    #[test]
    fn repair_goes_as_fast_as_adds_about_half_to_the_p99() {
        let pace = pace_where(|pace| 1.0 + pace / 10_000.0);
        assert!((3000.0..6000.0).contains(&pace), "{pace}");
    }

    #[test]
    fn a_load_that_rises_as_a_repair_begins_is_not_taken_for_its_harm() {
        let pace = pace_where(|_| 3.0);
        assert!(pace > 5000.0, "{pace}");
    }

    #[test]
    fn repair_adds_little_where_the_failure_alone_has_nearly_doubled_the_p99() {
        let pace = pace_where(|pace| 1.75 + pace / 10_000.0);
        assert!(pace < 2000.0, "{pace}");
    }

    #[test]
    fn repair_keeps_its_least_share_however_much_harm_it_does() {
        let pace = pace_where(|pace| if pace > 0.0 { 10.0 } else { 1.0 });
        assert!((24_000.0 * LEAST_SHARE..500.0).contains(&pace), "{pace}");
    }
}
