//! Whether requests have suddenly come much faster than they used to.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_wire::share;

/// The usual rate is averaged over about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A surge is of so many times that rate, and so many requests more, which chance seldom brings.
const SURGE: (f64, f64) = (4.0, 16.0);

/// Counts the requests that start.
#[derive(Default)]
pub(super) struct Arrivals {
    latest: Time,
    count: u32,
    /// In a second.
    usual_rate: f64,
}

/// How [`Arrivals`] stood at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reading {
    count: u32,
    usual_rate: u32,
}

impl Arrivals {
    pub fn add(&mut self, now: Time) -> Reading {
        let kept = share::fading(now - std::mem::replace(&mut self.latest, now), MEMORY);
        self.usual_rate = self.usual_rate * kept + MEMORY.as_secs_f64().recip();
        self.count = self.count.wrapping_add(1);
        Reading { count: self.count, usual_rate: self.usual_rate.clamped() }
    }

    pub fn have_surged(&self, since: Reading, elapsed: Duration) -> bool {
        let usual = f64::from(since.usual_rate) * elapsed.as_secs_f64();
        f64::from(self.count.wrapping_sub(since.count)) > SURGE.0 * usual + SURGE.1
    }
}
