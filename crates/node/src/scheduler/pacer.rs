//! Repair's one brake: it may make tenants late for one part in two hundred of the time.
//!
//! A request is late if it takes about half as long again as the p99 without repair. Some are late in
//! repair's [pauses](super::pauses) too, and only the rest are its *harm*. If so much work has lately done so much
//! harm, the pace is the one that would do just the harm that is allowed. With no harm it keeps doubling.
//!
//! A node may have too few requests to show harm. So an operation of repair's own that takes as long as
//! a late request counts too, for as long as a request behind it would have been late.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{COPIES, Time};
use ballast_wire::share::{Beat, fading};

use super::calm::Calm;
use super::pauses::{CYCLE, DRAINING, PAUSE, Pauses, Phase};

/// The share of the time for which repair may make tenants late. A p99 overlooks twice as much.
const ALLOWED_HARM: f64 = 0.005;
/// A request is late at this many times the p99 without repair.
const LATE: f64 = 1.45;
/// Tenants may be slower than they are used to already, as when fewer disks carry the load. What is late
/// is then reckoned from what they are used to, but is always this many times the p99 without repair.
const LEAST_LATE: f64 = 1.15;
/// How long work and harm are remembered.
const MEMORY: Duration = Duration::from_secs(4);
/// The most that one spell of lateness counts for, in seconds, however long a stall it is.
const MAX_SPELL: f64 = ALLOWED_HARM * MEMORY.as_secs_f64();
/// The pace is never more than twice what was done in about this long, and this much.
const RECENT: Duration = Duration::from_millis(100);
const FIRST_PACE: f64 = 512.0;
/// The pace is never less than this, and a share of the tenants' own work.
const LEAST_PACE: f64 = 48.0;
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
    /// These fade with the [`MEMORY`].
    work: f64,
    running: Lateness,
    overdue: Lateness,
    late_anyway: f64,
    /// These fade in one cycle.
    requests: f64,
    tenants_work: f64,
    recent_work: f64,
    /// Lateness without repair, in this cycle and in the last.
    late_in_cycles: [f64; 2],
    /// Operations that waited together count once, so only lateness after this is news.
    overdue_until: Time,
}

/// For how many seconds tenants have been late.
#[derive(Default)]
struct Lateness {
    all: f64,
    spell: f64,
    worst_spell: f64,
}

impl Lateness {
    fn add(&mut self, seconds: f64) {
        let counted = seconds.min(MAX_SPELL - self.spell);
        (self.all, self.spell) = (self.all + counted, self.spell + counted);
        self.worst_spell = self.worst_spell.max(self.spell);
    }

    fn fade(&mut self, elapsed: Duration) {
        let kept = fading(elapsed, MEMORY);
        (self.all, self.worst_spell) = (self.all * kept, self.worst_spell * kept);
        self.spell *= fading(elapsed, RECENT);
    }

    /// One spell may be chance. If it was repair's doing, there will be another.
    fn recurring(&self) -> f64 {
        self.all - self.worst_spell
    }
}

impl Pacer {
    /// Tenants' p99 without repair. A node that joins or returns has only other nodes' word for it.
    /// Every volume is spread over the nodes, so none need be stricter than the others are.
    pub fn p99(&self) -> Option<Duration> {
        self.calm.p99().max(self.others_p99)
    }

    pub fn tell(&self, now: Time) -> Beat {
        let p99 = self.calm.p99().filter(|_| now - self.last_request < OVER_AFTER);
        Beat { clock: self.pauses.tell(now), p99_us: p99.map(|it| it.as_micros().clamped()) }
    }

    pub fn hear(&mut self, now: Time, beat: Beat) {
        self.pauses.hear(now, beat.clock);
        if let Some(p99) = beat.p99_us.map(|micros| Duration::from_micros(micros.into())) {
            self.others_p99 = Some(self.others_p99.map_or(p99, |mean| (mean * 15 + p99) / 16));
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
            Phase::Running => return self.running.add(seconds),
            // The repair of a last copy does not pause.
            Phase::Still if !self.has_worked_in_pause() => (CYCLE - PAUSE).div_duration_f64(PAUSE - DRAINING),
            _ => return,
        };
        self.calm.add(latency);
        self.late_in_cycles[0] += seconds * weight;
    }

    /// An operation of repair's own `took` so long, at the disk or on the links.
    pub fn stand_in(&mut self, now: Time, took: Duration) {
        if let Some(limit) = self.limit.filter(|limit| took > *limit) {
            let since = std::mem::replace(&mut self.overdue_until, now - limit).max(now - took);
            // A write is late if any of its nodes is, and the others are repairing too.
            self.overdue.add((now - limit - since).as_secs_f64() * COPIES as f64);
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

    /// The pace that tenants can bear.
    pub fn harmless_pace(&self) -> f64 {
        let harm = self.running.recurring().max(self.overdue.recurring()) - self.late_anyway;
        let untried = FIRST_PACE + 2.0 * self.recent_work / RECENT.as_secs_f64();
        if harm > 0.0 { untried.min(ALLOWED_HARM * self.work / harm) } else { untried }
    }

    /// When the next piece may start at this `pace`. Small ones go together, as far as they make up one
    /// `whole` piece.
    pub fn next_piece(&mut self, now: Time, pace: f64, whole: u32) -> Time {
        self.review(now);
        let repaid = pace * (now - std::mem::replace(&mut self.paid, now)).as_secs_f64();
        self.debt = (self.debt - repaid).max(-f64::from(whole));
        let owed = if self.debt > 0.0 { self.debt + f64::from(whole) / 2.0 } else { 0.0 };
        self.pauses.next_run(now + Duration::from_secs_f64(owed / pace))
    }

    /// A piece has started that waited for its turn.
    pub fn charge(&mut self, now: Time, cost: u32) {
        self.note_piece(now);
        // One that did not wait leaves its own debt and no more.
        self.debt = self.debt.min(0.0);
        for sum in [&mut self.debt, &mut self.work, &mut self.recent_work] {
            *sum += f64::from(cost);
        }
    }

    /// A piece has started that may not be braked. Its harm is not held against other repair.
    pub fn excuse(&mut self, now: Time) {
        self.note_piece(now);
        (self.running, self.overdue) = Default::default();
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        self.last_piece.is_some_and(|then| now - then < OVER_AFTER)
    }

    fn note_piece(&mut self, now: Time) {
        self.review(now);
        self.last_piece = Some(now);
    }

    fn has_worked_in_pause(&self) -> bool {
        self.last_piece.is_some_and(|then| self.pauses.phase(then) != Phase::Running)
    }

    fn limit(&self) -> Option<Duration> {
        let p99 = self.p99()?;
        let used_to = self.calm.long_run().map_or(p99, |it| it.min(p99));
        Some(used_to.mul_f64(LATE).max(p99.mul_f64(LEAST_LATE)))
    }

    fn review(&mut self, now: Time) {
        if now < self.reviewed + REVIEW_EVERY {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.limit = self.limit();
        self.work *= fading(elapsed, MEMORY);
        self.late_anyway *= fading(elapsed, MEMORY);
        self.running.fade(elapsed);
        self.overdue.fade(elapsed);
        self.requests *= fading(elapsed, CYCLE);
        self.tenants_work *= fading(elapsed, CYCLE);
        self.recent_work *= fading(elapsed, RECENT);
        if self.pauses.advance(now) {
            self.end_cycle(now);
        }
    }

    fn end_cycle(&mut self, now: Time) {
        // One pause that is far later than the last may only have met a queue that repair left.
        let [late, last] = self.late_in_cycles;
        self.late_anyway += late.min(last + MAX_SPELL / 2.0);
        self.late_in_cycles = [0.0, late];
        self.calm.end_cycle();
        if self.is_under_way(now) {
            tracing::debug!(
                pace = self.harmless_pace().round(),
                work = self.work.round(),
                p99 = ?self.p99(),
                limit = ?self.limit,
                late = self.running.recurring(),
                overdue = self.overdue.recurring(),
                late_anyway = self.late_anyway,
                "repair's brake"
            );
        } else {
            self.calm.add_to_long_run();
            self.others_p99 = None;
        }
    }
}
