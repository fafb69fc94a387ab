//! The instruments: a clock that stops with the process, and a running median.

use std::time::Duration;

use ballast_map::Time;

use crate::vitals;

/// How often the clock is read while anything is being timed.
const TICK: Duration = Duration::from_millis(4);
const LONGEST_STEP: Duration = Duration::from_millis(5);

/// Counts only the time for which the process was running. A node that is paused, or kept from a
/// processor, therefore blames neither its disk nor its peers.
#[derive(Default)]
pub struct AwakeClock {
    last_read: Time,
    awake: Duration,
}

impl AwakeClock {
    pub fn read(&mut self, now: Time) -> Duration {
        self.awake += (now - self.last_read).min(LONGEST_STEP);
        self.last_read = self.last_read.max(now);
        self.awake
    }

    /// Leaves that much of the time since the last reading uncounted.
    pub fn skip(&mut self, now: Time, span: Duration) {
        self.last_read = (self.last_read + span).min(now).max(self.last_read);
    }

    pub fn next_tick(&self) -> Time {
        self.last_read + TICK
    }
}

/// Steps towards each sample by a fixed ratio, and so rests where half of them lie above it.
#[derive(Default)]
pub struct Usual(Option<u64>);

impl Usual {
    pub fn record(&mut self, sample: Duration) {
        let sample = sample.as_nanos() as u64;
        let nanos = self.0.get_or_insert(sample);
        let step = *nanos / 64 + 1;
        *nanos = if sample > *nanos { *nanos + step } else { nanos.saturating_sub(step) };
    }

    pub fn harm(&self, wait: Duration) -> Duration {
        vitals::harm(wait, vitals::bar(Duration::from_nanos(self.0.unwrap_or(0))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_not_counted() {
        let mut clock = AwakeClock::default();
        let before = clock.read(Time(0));
        assert_eq!(clock.read(clock.next_tick()) - before, TICK);
        assert_eq!(clock.read(Time(40_000_000_000)) - before, TICK + LONGEST_STEP);
    }

    #[test]
    fn what_is_skipped_comes_off_the_present_step_alone() {
        let (mut clock, at) = (AwakeClock::default(), |millis: u64| Time(millis * 1_000_000));
        clock.skip(at(4), Duration::from_millis(3));
        assert_eq!(clock.read(at(4)).as_millis(), 1);
        clock.skip(at(6), Duration::from_secs(1));
        assert_eq!([at(6), at(9)].map(|now| clock.read(now).as_millis()), [1, 4]);
    }
}
