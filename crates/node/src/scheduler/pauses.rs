//! Repair stops for a moment twice a second, so that tenants' latency can be seen without it.
//!
//! A write touches three disks, and nodes share hosts, so they must all stop together. They have no
//! common clock. So repair's messages carry the sender's, and each node follows the one that is furthest on.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

pub(super) const CYCLE: Duration = Duration::from_millis(500);
pub(super) const PAUSE: Duration = Duration::from_millis(70);
/// In this first part of a pause, the queues that repair has left are still draining.
pub(super) const DRAINING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pauses {
    /// How far the common clock is ahead of ours, in nanoseconds.
    lead: u64,
    /// The start of the pause that is under way, or else of the next.
    start: Time,
    last_start: Time,
}

/// What repair was doing at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Running,
    Draining,
    Still,
}

impl Pauses {
    /// The common clock.
    pub fn tell(&self, now: Time) -> u64 {
        now.0.wrapping_add(self.lead)
    }

    /// It takes effect after the next pause, so a clock that keeps jumping cannot make one last.
    pub fn hear(&mut self, now: Time, clock: u64) {
        if clock > self.tell(now) {
            self.lead = clock.wrapping_sub(now.0);
        }
    }

    /// Returns whether a cycle has ended.
    pub fn advance(&mut self, now: Time) -> bool {
        if now < self.start + PAUSE {
            return false;
        }
        let (earliest, cycle) =
            (now.max(self.start + CYCLE / 2), CYCLE.as_nanos().clamped::<u64>());
        let wait = Duration::from_nanos(cycle - self.tell(earliest) % cycle);
        self.last_start = std::mem::replace(&mut self.start, earliest + wait);
        true
    }

    /// The first moment from `due` on at which repair may run.
    pub fn next_run(&self, due: Time) -> Time {
        if due < self.start { due } else { due.max(self.start + PAUSE) }
    }

    /// Of a moment in this cycle or the last.
    pub fn phase(&self, then: Time) -> Phase {
        let start = if then < self.start { self.last_start } else { self.start };
        if !(start..start + PAUSE).contains(&then) {
            Phase::Running
        } else if then < start + DRAINING {
            Phase::Draining
        } else {
            Phase::Still
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn is_paused(pauses: &mut Pauses, now: Time) -> bool {
        pauses.advance(now);
        pauses.next_run(now) > now
    }

    #[test]
    fn nodes_with_different_clocks_come_to_pause_together() {
        let ([mut a, mut b], mut paused) = (<[Pauses; 2]>::default(), 0);
        for step in 0..3000 {
            let (at_a, at_b) = (Time(0) + MS * step, Time(0) + MS * (step + 7123));
            a.hear(at_a, b.tell(at_b));
            b.hear(at_b, a.tell(at_a));
            let both = [is_paused(&mut a, at_a), is_paused(&mut b, at_b)];
            if step >= 1000 {
                assert_eq!(both[0], both[1], "after {step} ms");
                paused += u32::from(both[0]);
            }
        }
        assert_eq!(MS * paused, PAUSE * 4);
    }

    #[test]
    fn a_clock_that_always_says_it_is_time_to_pause_does_not_stop_repair() {
        let (mut pauses, cycle) = (Pauses::default(), CYCLE.as_nanos().clamped::<u64>());
        let paused = (1..10_000).filter(|&step| {
            pauses.hear(Time(0) + MS * step, u64::from(step) * cycle - 1);
            is_paused(&mut pauses, Time(0) + MS * step)
        });
        assert!(paused.count() < 3000);
    }
}
