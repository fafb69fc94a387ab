//! A resource that serves one thing at a time, in order of arrival.

use std::time::Duration;

use ballast_map::Time;

#[derive(Clone, Copy, Debug, Default)]
pub struct Pipe {
    free_at: Time,
}

impl Pipe {
    /// When `units` that arrive now have passed through. No rate means no limit.
    pub fn pass(&mut self, now: Time, units: usize, per_second: Option<u64>) -> Time {
        let Some(rate) = per_second else { return now };
        self.hold(now, Duration::from_nanos(units as u64 * 1_000_000_000 / rate))
    }

    /// Takes the pipe for so long, once what is ahead has passed.
    pub fn hold(&mut self, now: Time, takes: Duration) -> Time {
        self.free_at = self.free_at.max(now) + takes;
        self.free_at
    }
}
