//! Spaces out the pieces of repair, at the pace that its [`Brake`] allows.
//!
//! The pace is in units of cost for each latency of the device, so that it means the same on any disk.

use std::time::Duration;

use ballast_map::Time;

use super::brake::Brake;

/// At the floor a small piece takes a sixty-fourth of the time.
const FLOOR: f64 = 0.1;
const START: f64 = 8.0 * FLOOR;
/// How long after its last piece a repair is over.
const OVER_AFTER: Duration = Duration::from_secs(5);
/// The pace that is really used is averaged over about this long.
const RECENT: Duration = Duration::from_millis(100);
/// However slow the device has been, repair never pauses for longer.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A late timer may be made up for by this much.
const CATCH_UP: Duration = Duration::from_micros(500);

pub(super) struct Pacer {
    brake: Brake,
    next_piece: Time,
    last_piece: Option<Time>,
    /// The pace that was really used, as of the last piece.
    used: f64,
}

impl Default for Pacer {
    fn default() -> Self {
        let brake = Brake::new(START, FLOOR..=f64::MAX);
        Self { brake, next_piece: Time(0), last_piece: None, used: 0.0 }
    }
}

impl Pacer {
    pub fn brake(&self) -> &Brake {
        &self.brake
    }

    /// A request that is late beyond `limit` has taken `latency`.
    pub fn observe(&mut self, now: Time, latency: Duration, limit: Duration) {
        self.brake.observe(now, latency, limit, self.brake.pace() < 2.0 * self.used(now));
    }

    /// When the next piece may start.
    pub fn next_piece(&self) -> Time {
        self.next_piece
    }

    /// A piece has started, which takes `time` at a pace of one.
    pub fn charge(&mut self, now: Time, time: Duration) {
        if !self.is_under_way(now) {
            *self = Self::default();
        }
        let pause = time.div_f64(self.brake.pace()).min(MAX_PAUSE);
        self.next_piece = self.next_piece.max(now - CATCH_UP) + pause;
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
