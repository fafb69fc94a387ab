//! One process's monotonic clock, which starts anywhere and runs fast or slow.

use ballast_cast::Cast;
use ballast_map::Time;

const MILLION: u128 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// A true time, and what this clock showed then.
    anchor: (Time, Time),
    /// Its ticks for each million true ones.
    rate: u128,
}

impl Clock {
    pub fn new(now: Time, shows: Time) -> Self {
        Self { anchor: (now, shows), rate: MILLION }
    }

    /// From now on it gains this many parts in a million.
    pub fn drift(&mut self, now: Time, parts: i32) {
        self.anchor = (now, self.read(now));
        self.rate = MILLION.saturating_add_signed(parts.into());
    }

    pub fn read(&self, now: Time) -> Time {
        let elapsed = u128::from(now.0 - self.anchor.0.0) * self.rate / MILLION;
        Time(self.anchor.1.0 + elapsed.clamped::<u64>())
    }

    /// The first true time at which it shows `shown`.
    pub fn when(&self, shown: Time) -> Time {
        if shown == Time::NEVER {
            return shown;
        }
        let ticks = u128::from(shown.0.saturating_sub(self.anchor.1.0));
        let elapsed = u64::try_from((ticks * MILLION).div_ceil(self.rate)).unwrap_or(u64::MAX);
        Time(self.anchor.0.0.saturating_add(elapsed))
    }
}
