//! Leaving a shared processor to others, where tenants are too few to show that they suffer.
//!
//! A node with a handful of requests a second learns of harm far too late, and hundreds of them may
//! start to copy together. But each wakes for every piece, and wakes late if the processors are
//! taken, just as it would for a tenant. So it rests for many times as long as it was kept waiting.
//! And in a large cluster it takes a part of its rate, so that all of them together begin gently.

use std::time::Duration;

use ballast_map::Time;

/// An idle machine wakes a thread within this.
const PUNCTUAL: Duration = Duration::from_micros(250);
const REST_FOR_EACH: u32 = 100;
/// So a piece goes at least this often, and the repair ends.
const LONGEST_REST: Duration = Duration::from_millis(80);
/// However many nodes there are, they begin with no more between them than this many would.
const FULL_SHARES: usize = 96;

#[derive(Default)]
pub(super) struct Courtesy {
    alarm: Option<Time>,
    rest: Duration,
    nodes: usize,
}

impl Courtesy {
    pub fn set_company(&mut self, nodes: usize) {
        self.nodes = nodes;
    }

    pub fn share_of(&self, rate: f64) -> f64 {
        rate * FULL_SHARES as f64 / self.nodes.max(FULL_SHARES) as f64
    }

    pub fn set_alarm(&mut self, at: Time) {
        self.alarm = Some(at);
    }

    pub fn handle_wake(&mut self, now: Time) {
        if let Some(alarm) = self.alarm.take_if(|alarm| now >= *alarm) {
            let rest = ((now - alarm).saturating_sub(PUNCTUAL) * REST_FOR_EACH).min(LONGEST_REST);
            self.rest = rest.max(self.rest * 3 / 4);
        }
    }

    /// What to add to the time between pieces.
    pub fn rest(&self) -> Duration {
        self.rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rests_after_late_wakes_and_soon_stops_after_punctual_ones() {
        let mut courtesy = Courtesy::default();
        let mut wake = |micros| {
            courtesy.set_alarm(Time(0));
            courtesy.handle_wake(Time(0) + Duration::from_micros(micros));
            courtesy.rest().as_millis()
        };
        assert_eq!([wake(100), wake(450), wake(9_000_000)], [0, 20, 80]);
        assert_eq!((0..16).map(|_| wake(100)).min(), Some(0));
    }
}
