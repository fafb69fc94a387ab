//! The brake on all background work: repair, scrubs, merges and discards. It answers only to harm that this work does.
//!
//! A node answers for its own disk. That is *late* for as long as an operation that came then would take
//! well over tenants' usual p99. Any operation shows this, repair's own too, so it needs no crowd of tenants.
//! The pace rises steadily and falls for each late moment beside background work. So it rests where
//! the disk is late for a small share of the time, or not much more often than it is in [`Calm`].
//!
//! A request takes longer than any one of its disks, and the promise is about requests. So those that the node
//! leads are judged in the same way, against their own lateness in calm.
//!
//! A node also answers for the pieces that it sends for. The pace falls while those queue on the way.

use std::time::Duration;

use ballast_map::Time;

use super::calm::{Calm, Sign};
use super::device::Operation;

/// However late tenants are, background work has the disk for this share of the time.
const LEAST_SHARE: f64 = 1.0 / 32.0;
const START: f64 = 4.0 * LEAST_SHARE;
/// The share of the time for which it may make a disk late. A write meets three disks, and a p99 allows one in a hundred.
const LATE_SHARE: f64 = 0.003;
/// The same for requests.
const LATE_REQUESTS: f64 = 0.006;
/// Each request stands for the time between two, which is a mean over about so many. One is little evidence, and stands for no more than this.
const SPACING: (u32, Duration) = (64, Duration::from_millis(2));
/// It may also be late this many times as often as in calm.
const OVER_NOISE: f64 = 2.0;
/// The share of the time for which pieces may be late on their way. That is a short, steady queue, and no stall.
const LATE_ON_THE_WAY: f64 = 0.012;
/// The pace takes this long to rise by a factor of e. It rises so many times as fast until its logarithm has fallen so far.
const RISE_TIME: Duration = Duration::from_secs(2);
const START_GAIN: f64 = 4.0;
const START_FALL: f64 = 0.5;
/// It does not rise beyond this many times what is really used.
const HEADROOM: f64 = 3.0;
/// One stall, however long, is little evidence. It counts for no more than this, and as another after so long.
const STALL: (Duration, Duration) = (Duration::from_millis(12), Duration::from_millis(250));
/// The most that one late piece takes off the logarithm of the pace. A narrow link makes many late, and noise few.
const MAX_FALL_FOR_A_PIECE: f64 = 0.05;
/// How long after its last piece the work is over.
const OVER_AFTER: Duration = Duration::from_secs(5);
/// The pace that is really used is averaged over about this long.
const RECENT: Duration = Duration::from_millis(250);
/// However slow the device has been, no piece is followed by a longer gap.
const MAX_GAP: Duration = Duration::from_millis(250);
/// Nor is a discard. They have no least share, since they are only advice.
const MAX_DISCARD_GAP: Duration = Duration::from_secs(10);
/// A late timer may be made up for by this much.
const CATCH_UP: Duration = Duration::from_micros(500);

pub(super) struct Pacer {
    pub calm: Calm,
    /// The share of the disk's time that the work would take in its least slices, one at a time.
    pace: f64,
    /// How far its logarithm may yet fall before its start is over.
    start_left: f64,
    /// The pace that was really used, as of the last piece.
    used: f64,
    next_piece: Time,
    last_piece: Option<Time>,
    next_discard: Time,
    spell: Spell,
    last_request: Time,
    spacing: Duration,
    /// Until when pieces have been counted as late on their way.
    late_on_the_way: Time,
    /// When the process last went on after standing still. What waited for that says nothing of disks or links.
    last_standstill: Time,
}

/// A time for which the disk has been late without a break. It is put down to whatever it began in.
#[derive(Default)]
struct Spell {
    began: Time,
    until: Time,
    is_in_calm: bool,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            calm: Calm::default(),
            pace: START,
            start_left: 0.0,
            used: 0.0,
            next_piece: Time(0),
            last_piece: None,
            next_discard: Time(0),
            spell: Spell::default(),
            last_request: Time(0),
            spacing: Duration::ZERO,
            late_on_the_way: Time(0),
            last_standstill: Time(0),
        }
    }
}

impl Pacer {
    pub fn pace(&self) -> f64 {
        self.pace
    }

    pub fn note_standstill(&mut self, now: Time) {
        self.last_standstill = now;
    }

    /// An operation has ended. Any that came more than `limit` ago, and behind it, was late.
    pub fn note_operation(&mut self, now: Time, operation: Operation, limit: Duration) {
        let Operation { awaited_from: began, was_calm, is_discard, .. } = operation;
        if was_calm {
            self.calm.note_operation();
        }
        if now - began <= limit || began < self.last_standstill {
            return;
        }
        let (spell, until) = (&mut self.spell, now - limit);
        if is_discard {
            self.next_discard = now + (until - began).div_f64(LATE_SHARE).min(MAX_DISCARD_GAP);
        }
        if began > spell.until || spell.until - spell.began > STALL.1 {
            let began = began.max(spell.until);
            *spell = Spell { began, until: began, is_in_calm: was_calm };
        }
        let most = STALL.0.max(limit / 2);
        let counted = |until: Time| (until - spell.began).min(most);
        let late = counted(until).saturating_sub(counted(spell.until));
        spell.until = spell.until.max(until);
        let was_calm = spell.is_in_calm;
        self.note_late(now, Sign::Disk, late, was_calm);
    }

    /// A quiet tenant's request has been answered.
    pub fn note_request(&mut self, now: Time, began: Time, was_calm: bool, limit: Duration) {
        let ((count, most), last) = (SPACING, std::mem::replace(&mut self.last_request, now));
        self.spacing = (self.spacing * (count - 1) + (now - last).min(most * count)) / count;
        if now - began > limit && began >= self.last_standstill {
            self.note_late(now, Sign::Requests, self.spacing.min(most), was_calm);
        }
    }

    fn note_late(&mut self, now: Time, sign: Sign, late: Duration, was_calm: bool) {
        if was_calm {
            return self.calm.note_late(now, sign, late);
        }
        let share = match sign {
            Sign::Disk => LATE_SHARE,
            Sign::Requests => LATE_REQUESTS,
        };
        let allowed = share + OVER_NOISE * self.calm.noise(sign);
        self.fall(late.div_duration_f64(RISE_TIME) / allowed);
    }

    /// A piece has been on its way since it `began`.
    pub fn note_transit(&mut self, now: Time, began: Time, limit: Duration) {
        if now - began > limit && began >= self.last_standstill {
            let late = now - limit - began.max(self.late_on_the_way);
            self.late_on_the_way = now - limit;
            let fall = (late.div_duration_f64(RISE_TIME)
                / (LATE_ON_THE_WAY + OVER_NOISE * self.calm.noise(Sign::Disk)))
            .min(MAX_FALL_FOR_A_PIECE);
            self.fall(fall);
        }
    }

    fn fall(&mut self, by: f64) {
        self.pace = (self.pace * libm::exp(-by)).max(LEAST_SHARE);
        self.start_left -= by;
    }

    /// Whether the work has lately done so little harm that the pace is far beyond what it uses.
    pub fn is_slack(&self) -> bool {
        self.pace > START.max(2.0 * self.used)
    }

    /// When the next piece may start, as far as is known now.
    pub fn next_piece(&mut self, now: Time) -> Time {
        if self.next_piece > now {
            return self.next_piece;
        }
        let is_braked = self.start_left <= 0.0 && self.pace < 1.5 * self.used;
        self.calm.pause(now, is_braked).unwrap_or(now)
    }

    /// A piece has started, which takes `time` at a pace of one. After a rest, small ones go together
    /// as far as they make up one whose gap is `whole`. One that did not wait for its turn leaves
    /// its own gap and no more, so gaps never add up.
    pub fn charge(&mut self, now: Time, time: Duration, whole: Duration) {
        if !self.is_under_way(now) {
            (self.pace, self.start_left, self.last_piece) = (START, START_FALL, None);
        }
        let elapsed = self.last_piece.replace(now).map_or(Duration::ZERO, |then| now - then);
        let gap = time.div_f64(self.pace).min(MAX_GAP);
        let earliest = now - whole.saturating_sub(gap).max(CATCH_UP);
        self.next_piece = self.next_piece.clamp(earliest, now) + gap;
        self.used *= RECENT.div_duration_f64(RECENT + elapsed);
        self.used += time.div_duration_f64(RECENT);
        if self.pace < (HEADROOM * self.used).max(2.0 * START) {
            let gain = if self.start_left > 0.0 { START_GAIN } else { 1.0 };
            self.pace *= libm::exp(gain * elapsed.min(MAX_GAP).div_duration_f64(RISE_TIME));
        }
    }

    /// The next piece does not wait out the rest that earlier work has earned.
    pub fn forgive_rest(&mut self, now: Time) {
        self.next_piece = self.next_piece.min(now);
    }

    /// When the last discard has been made up for. Many disks serve nothing else during one.
    pub fn next_discard(&self) -> Time {
        self.next_discard
    }

    /// Whether some work has begun and is not over.
    pub fn is_under_way(&self, now: Time) -> bool {
        self.has_worked_within(now, OVER_AFTER)
    }

    pub fn has_worked_within(&self, now: Time, period: Duration) -> bool {
        self.last_piece.is_some_and(|then| now - then < period)
    }
}

#[cfg(test)]
mod tests {
    use ballast_store::device::IoClass;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PIECE: Duration = Duration::from_micros(600);

    fn read(awaited_from: Time, was_calm: bool) -> Operation {
        Operation { class: IoClass::Read, awaited_from, was_calm, is_discard: false }
    }

    /// The pieces that start in the second of two minutes, and the share of it for which the disk is late.
    /// It stands still for 5 ms after so many `pieces`, and every so many `millis` whatever it is given.
    fn run(pieces: u32, millis: u32) -> (u32, f64) {
        let (mut pacer, mut started, mut counted, mut late) = (Pacer::default(), 0, 0, 0.0);
        for step in 1..120_000 {
            let (now, weight) = (Time(0) + MS * step, u32::from(step > 60_000));
            let mut stalls = step % millis == 0;
            if pacer.next_piece(now) <= now {
                pacer.charge(now, PIECE, PIECE);
                pacer.calm.note_work(now, 0, 2 * MS);
                (started, counted) = (started + 1, counted + weight);
                stalls |= started % pieces == 0;
            }
            let operation = read(now, pacer.calm.is_calm(now));
            pacer.note_operation(now + MS * if stalls { 6 } else { 1 }, operation, MS);
            late += f64::from(weight * u32::from(stalls)) * 5.0 / 60_000.0;
        }
        (counted, late)
    }

    #[test]
    fn work_that_does_no_harm_is_not_held_back() {
        assert!(run(u32::MAX, u32::MAX).0 > 55_000);
    }

    #[test]
    fn nor_is_it_for_stalls_that_come_without_it() {
        let (pieces, late) = run(u32::MAX, 173);
        assert!(pieces > 45_000 && late > 0.02, "{pieces} pieces");
    }

    #[test]
    fn work_that_stalls_the_disk_does_so_for_a_small_share_of_the_time() {
        let (_, late) = run(500, u32::MAX);
        assert!((0.0015..0.0036).contains(&late), "{late}");
    }

    #[test]
    fn it_has_its_least_share_whatever_harm_it_does() {
        let share = PIECE.as_secs_f64() * f64::from(run(1, u32::MAX).0) / 60.0;
        assert!((0.9 / 32.0..1.1 / 32.0).contains(&share), "{share}");
    }

    #[test]
    fn what_waited_for_a_stopped_process_does_not_slow_it() {
        let (mut pacer, now) = (Pacer::default(), Time(0) + 200 * MS);
        pacer.note_standstill(now);
        pacer.note_operation(now, read(now - 100 * MS, false), MS);
        pacer.note_transit(now, now - 100 * MS, MS);
        assert!(pacer.pace() >= START);
        pacer.note_transit(now + 100 * MS, now, MS);
        assert!(pacer.pace() < START);
    }

    #[test]
    fn the_pieces_that_waited_for_one_stalled_source_count_once() {
        let (mut pacer, now) = (Pacer::default(), Time(0) + 200 * MS);
        (0..16).for_each(|_| pacer.note_transit(now, Time(0), MS));
        assert!((0.9 * START..START).contains(&pacer.pace()));
    }

    #[test]
    fn only_a_discard_that_was_in_the_way_puts_off_the_next() {
        let (mut pacer, now) = (Pacer::default(), Time(0) + 200 * MS);
        let discard = |took| Operation { is_discard: true, ..read(now - took, false) };
        pacer.note_operation(now, discard(MS), MS);
        assert!(pacer.next_discard() <= now);
        pacer.note_operation(now, discard(10 * MS), MS);
        assert!(pacer.next_discard() > now + 1000 * MS);
    }
}
