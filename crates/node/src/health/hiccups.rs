//! The longest wait for the disk that keeps recurring.
//!
//! Under load, long turns and large writes delay an operation many times a second. Leaving a node
//! out for such a delay would spare nobody anything, since its peers have them too. A stall is rare,
//! and so does not show here.

use std::time::Duration;

use ballast_map::Time;

/// A wait recurs if it was reached in [`RECURRENCES`] of the last [`PERIODS`] periods of this length.
const PERIOD: Duration = Duration::from_millis(25);
const PERIODS: usize = 64;
const RECURRENCES: usize = 3;

/// The longest wait that ended in each recent period.
pub(super) struct Hiccups {
    longest: [Duration; PERIODS],
    /// The present period's place, and when it ends.
    present: usize,
    ends: Time,
}

impl Default for Hiccups {
    fn default() -> Self {
        Self { longest: [Duration::ZERO; PERIODS], present: 0, ends: Time(0) }
    }
}

impl Hiccups {
    /// A wait has just ended.
    pub fn record(&mut self, now: Time, wait: Duration) {
        self.advance(now);
        self.longest[self.present] = wait.max(self.longest[self.present]);
    }

    /// The longest wait that recurs.
    pub fn recurring(&mut self, now: Time) -> Duration {
        self.advance(now);
        let mut longest = self.longest;
        *longest.select_nth_unstable(PERIODS - RECURRENCES).1
    }

    fn advance(&mut self, now: Time) {
        for _ in 0..PERIODS {
            if now < self.ends {
                return;
            }
            (self.present, self.ends) = ((self.present + 1) % PERIODS, self.ends + PERIOD);
            self.longest[self.present] = Duration::ZERO;
        }
        self.ends = self.ends.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(8);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn one_stall_is_no_hiccup_however_many_waited_through_it() {
        let mut hiccups = Hiccups::default();
        (0..100).for_each(|_| hiccups.record(at(5000), WAIT));
        assert_eq!(hiccups.recurring(at(5000)), Duration::ZERO);
    }

    #[test]
    fn a_wait_that_recurs_counts_until_it_stops() {
        let mut hiccups = Hiccups::default();
        [5000, 5300, 5600].into_iter().for_each(|time| hiccups.record(at(time), WAIT));
        assert_eq!(hiccups.recurring(at(5700)), WAIT);
        assert_eq!(hiccups.recurring(at(7000)), Duration::ZERO);
    }
}
