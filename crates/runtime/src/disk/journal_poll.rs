//! Whether a node can gain by staying awake for its journal.
//!
//! Waking a thread takes about as long as a fast disk's write, and the work falls on the kernel
//! thread that has every other write to finish too. So a node whose appends are quick may poll for
//! them. They are not quick on a disk that is saturated or sick, nor on a machine that is short of
//! processors, and there it sleeps.

use ballast_map::Time;
use ballast_wire::Tempo;

/// How many quick appends make a habit.
const HABIT: u32 = 16;

#[derive(Default)]
pub struct JournalPoll {
    in_flight: usize,
    last_started: Time,
    quick: u32,
}

impl JournalPoll {
    pub fn handle_start(&mut self, now: Time) {
        self.in_flight += 1;
        self.last_started = now;
    }

    /// One slow append does not end a long habit, but a few do.
    pub fn handle_end(&mut self, now: Time, started: Time) {
        self.in_flight -= 1;
        let is_quick = now - started <= Tempo::MAX_POLL;
        self.quick = if is_quick { (self.quick + 1).min(4 * HABIT) } else { self.quick / 2 };
    }

    pub fn awake_until(&self) -> Option<Time> {
        (self.in_flight > 0 && self.quick >= HABIT).then(|| self.last_started + Tempo::MAX_POLL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of a thousand appends it stays awake, if every `nth` is slow.
    fn times_awake(nth: u64) -> usize {
        let mut journal_poll = JournalPoll::default();
        let stays_awake = |append: &u64| {
            let took = if append.is_multiple_of(nth) { 3_000_000 } else { 300_000 };
            journal_poll.handle_start(Time(0));
            let is_awake = journal_poll.awake_until().is_some();
            journal_poll.handle_end(Time(took), Time(0));
            assert_eq!(journal_poll.awake_until(), None, "there is nothing to wait for");
            is_awake
        };
        (1..=1000).filter(stays_awake).count()
    }

    #[test]
    fn only_a_disk_that_is_nearly_always_quick_is_polled_for() {
        assert!(times_awake(50) > 950);
        assert_eq!([times_awake(5), times_awake(1)], [0, 0]);
    }
}
