//! Spaces out the pieces of repair, at the pace that its [`Brake`] allows.
//!
//! The pace stands for a share of the disk's time, so that it means the same on any disk.

use std::time::Duration;

use ballast_map::Time;

use super::brake::Brake;
use super::yardstick::Repair;

/// However late tenants are, repair has work at the disk for this share of the time.
const LEAST_SHARE: f64 = 1.0 / 32.0;
/// The pace at which it always has. Peers of every release tell each other paces on this scale.
pub(super) const PACE_OF_WHOLE_DISK: f64 = 3.2;
const FLOOR: f64 = LEAST_SHARE * PACE_OF_WHOLE_DISK;
const START: f64 = 4.0 * FLOOR;
/// How long after its last piece a repair is over.
const OVER_AFTER: Duration = Duration::from_secs(5);
/// The pace that is really used is averaged over about this long.
const RECENT: Duration = Duration::from_millis(100);
/// A node that has had no request for this long has too few tenants to go by.
const UNFELT_AFTER: Duration = Duration::from_millis(10);
/// A node that has just returned is late with everything for a moment, which is not its repair's doing.
const SETTLING: Duration = Duration::from_millis(100);
/// However slow the device has been, repair never pauses for longer.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A request that takes this many times its limit, and at least so long, has met a stall.
const STALL: (u32, Duration) = (4, Duration::from_millis(20));
/// A late timer may be made up for by this much.
const CATCH_UP: Duration = Duration::from_micros(500);

pub(super) struct Pacer {
    brake: Brake,
    next_piece: Time,
    first_piece: Time,
    last_piece: Option<Time>,
    last_request: Time,
    /// When the process last went on after standing still.
    last_standstill: Time,
    last_stall: Time,
    /// The pace that was really used, as of the last piece.
    used: f64,
}

impl Default for Pacer {
    fn default() -> Self {
        let brake = Brake::new(START, FLOOR..=f64::MAX).with_start();
        Self {
            brake,
            next_piece: Time(0),
            first_piece: Time(0),
            last_piece: None,
            last_request: Time(0),
            last_standstill: Time(0),
            last_stall: Time(0),
            used: 0.0,
        }
    }
}

impl Pacer {
    pub fn brake(&self) -> &Brake {
        &self.brake
    }

    /// A request that is late beyond `limit` has taken `latency`. Those that met the same stall count once.
    pub fn observe(&mut self, now: Time, latency: Duration, limit: Duration) {
        if latency > (limit * STALL.0).max(STALL.1) {
            if now - latency < self.last_stall {
                return;
            }
            self.last_stall = now;
        }
        self.brake.observe(now, latency, limit, self.is_binding(now));
    }

    /// Whether repair goes about as fast as the brake allows, so that its pace has been tried.
    pub fn is_binding(&self, now: Time) -> bool {
        self.brake.pace() < 2.0 * self.used(now)
    }

    /// How much repair there is.
    pub fn repair(&self, now: Time) -> Repair {
        match self.is_under_way(now) {
            false => Repair::Absent,
            true if self.brake.is_at_floor() => Repair::AtLeastShare,
            true => Repair::Faster,
        }
    }

    /// Takes repair down to its least share.
    pub fn hold_back(&mut self) {
        self.brake.drop_to_floor();
    }

    /// A quiet tenant has been answered.
    pub fn note_request(&mut self, now: Time) {
        self.last_request = now;
    }

    pub fn note_standstill(&mut self, now: Time) {
        self.last_standstill = now;
    }

    /// A piece on the links, or an append at the disk, `took` so long. While there are too few requests
    /// to go by, it counts as the one that might have been behind it. If the process stood still
    /// meanwhile, it says nothing of links or disks.
    pub fn stand_in(&mut self, now: Time, took: Duration, limit: Duration) {
        let is_settling = took > limit && now - self.first_piece < SETTLING;
        let is_excused = is_settling || now - took < self.last_standstill;
        if now - self.last_request > UNFELT_AFTER && !is_excused {
            self.observe(now, took, limit);
        }
    }

    /// A request that has taken `latency` here had been kept waiting before, and so is late.
    pub fn note_overload(&mut self, now: Time, latency: Duration) {
        self.observe(now, latency, latency / 2);
    }

    pub fn hear(&mut self, told: u16) {
        self.brake.hear(told);
    }

    /// When the next piece may start.
    pub fn next_piece(&self) -> Time {
        self.next_piece
    }

    /// A piece has started, which takes `time` at a pace of one. After a rest, small ones go together
    /// as far as they make up one whose pause is `whole`. One that did not wait for its turn leaves
    /// its own pause and no more, so pauses never add up.
    pub fn charge(&mut self, now: Time, time: Duration, whole: Duration) {
        if !self.is_under_way(now) {
            *self = Self { first_piece: now, last_request: self.last_request, ..Self::default() };
        }
        let pause = time.div_f64(self.brake.pace()).min(MAX_PAUSE);
        let earliest = now - whole.saturating_sub(pause).max(CATCH_UP);
        self.next_piece = self.next_piece.clamp(earliest, now) + pause;
        self.used = self.used(now) + time.div_duration_f64(RECENT);
        self.last_piece = Some(now);
    }

    /// Whether a repair has begun and is not over.
    pub fn is_under_way(&self, now: Time) -> bool {
        self.has_worked_within(now, OVER_AFTER)
    }

    pub fn has_worked_within(&self, now: Time, period: Duration) -> bool {
        self.last_piece.is_some_and(|then| now - then < period)
    }

    fn used(&self, now: Time) -> f64 {
        self.last_piece
            .map_or(0.0, |then| self.used * RECENT.div_duration_f64(RECENT + (now - then)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: Duration = Duration::from_micros(600);

    /// The share of ten seconds that repair takes, if every request takes `latency` against a limit of 1 ms.
    fn share_of_time(latency: Duration) -> f64 {
        let (mut pacer, mut busy) = (Pacer::default(), Duration::ZERO);
        for millis in 0..10_000 {
            let now = Time(0) + Duration::from_millis(millis);
            if pacer.next_piece() <= now {
                pacer.charge(now, PIECE, PIECE);
                busy += PIECE;
            }
            pacer.note_request(now);
            pacer.observe(now, latency, Duration::from_millis(1));
        }
        busy.as_secs_f64() / 10.0
    }

    #[test]
    fn it_speeds_up_on_a_node_that_has_no_tenants_yet_while_its_pieces_are_prompt() {
        let pace_after = |pieces, took| {
            let mut pacer = Pacer::default();
            for _ in 0..pieces {
                let now = pacer.next_piece();
                pacer.charge(now, PIECE, PIECE);
                pacer.stand_in(now, took, 2 * PIECE);
            }
            pacer.brake().pace()
        };
        for pieces in [1000, 4000] {
            assert!(pace_after(pieces, PIECE) > 10.0 * START, "after {pieces}");
            assert!(pace_after(pieces, 3 * PIECE) <= START, "after {pieces}");
        }
    }

    #[test]
    fn a_piece_that_waited_for_a_stopped_process_does_not_slow_it() {
        let (mut pacer, stop) = (Pacer::default(), 100 * PIECE);
        let now = Time(0) + 2 * stop;
        pacer.note_standstill(now);
        pacer.stand_in(now, stop, PIECE);
        assert!(pacer.brake().pace() >= START);
        pacer.stand_in(now + stop, stop, PIECE);
        assert!(pacer.brake().pace() < START);
    }

    #[test]
    fn what_is_late_in_its_first_moments_does_not_slow_it() {
        let (mut pacer, now) = (Pacer::default(), Time(0) + OVER_AFTER);
        pacer.charge(now, PIECE, PIECE);
        pacer.stand_in(now + PIECE, 2 * PIECE, PIECE);
        assert!(pacer.brake().pace() >= START);
        pacer.stand_in(now + SETTLING, 2 * PIECE, PIECE);
        assert!(pacer.brake().pace() < START);
    }

    #[test]
    fn repair_speeds_up_while_nobody_is_late_and_goes_on_when_everybody_is() {
        assert!(share_of_time(Duration::from_micros(500)) > 0.55);
        assert!((0.09..0.11).contains(&share_of_time(Duration::from_millis(5))));
    }
}
