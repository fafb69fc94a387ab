//! One process's monotonic clock, which starts anywhere and runs fast or slow.

use std::ops::Div;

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
        Time(self.anchor.1.0 + scale(now.0 - self.anchor.0.0, self.rate, MILLION, u128::div))
    }

    /// The first true time at which it shows `shown`.
    pub fn when(&self, shown: Time) -> Time {
        if shown == Time::NEVER {
            return shown;
        }
        let ticks = shown.0.saturating_sub(self.anchor.1.0);
        let elapsed = scale(ticks, MILLION, self.rate, u128::div_ceil);
        Time(self.anchor.0.0.saturating_add(elapsed))
    }
}

/// Most clocks keep true time, and need no long division.
fn scale(ticks: u64, times: u128, over: u128, divide: impl Fn(u128, u128) -> u128) -> u64 {
    if times == over {
        return ticks;
    }
    u64::try_from(divide(u128::from(ticks) * times, over)).unwrap_or(u64::MAX)
}
