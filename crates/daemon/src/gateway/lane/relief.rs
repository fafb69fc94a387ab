//! A lane spreads its work over three threads for as long as one is too few.
//!
//! Hand-offs cost processor time and delay, so a lane with room does everything itself.

use std::mem;
use std::time::Duration;

use ballast_map::Time;

use crate::gateway::lanes::BUSY;

const WINDOW: Duration = Duration::from_millis(50);
/// The share of its thread, in percent, at which a lane takes help. It gives that up when it does less
/// than the same share of what it then did alone.
const FULL: u32 = 85;
/// Or when it is this idle, since its requests may have become cheaper.
const IDLE: u32 = 35;

#[derive(Default)]
pub struct Relief {
    since: Time,
    before: Work,
    /// While it has help, how many pieces it did in a window without.
    alone: Option<u128>,
}

/// All that a lane's own thread has done.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub time: Duration,
    pub pieces: u64,
}

impl Relief {
    /// Says whether help is needed, if that has changed.
    pub fn review(&mut self, now: Time, work: impl FnOnce() -> Work) -> Option<bool> {
        let elapsed = Some(now - self.since).filter(|it| *it >= WINDOW)?;
        let work = work();
        let before = mem::replace(&mut self.before, work);
        self.since = now;
        let has_used = |percent| work.time.saturating_sub(before.time) >= elapsed / 100 * percent;
        let pieces =
            u128::from(work.pieces - before.pieces) * WINDOW.as_nanos() / elapsed.as_nanos();
        let had_help = self.alone.is_some();
        self.alone = match self.alone {
            None => has_used(FULL).then_some(pieces),
            Some(alone) => {
                (has_used(IDLE) && pieces * 100 >= alone * u128::from(FULL)).then_some(alone)
            }
        };
        (self.alone.is_some() != had_help).then_some(!had_help)
    }
}

/// Tells when it is worth looking whether some volume should change lanes.
#[derive(Default)]
pub struct Gauge {
    since: Time,
    worked: Duration,
}

impl Gauge {
    /// True at most once in a window.
    pub fn is_busy(
        &mut self,
        now: Time,
        has_help: bool,
        worked: impl FnOnce() -> Duration,
    ) -> bool {
        let Some(elapsed) = Some(now - self.since).filter(|it| *it >= WINDOW) else { return false };
        let before = mem::replace(self, Self { since: now, worked: worked() });
        has_help || self.worked.saturating_sub(before.worked) >= elapsed.mul_f64(BUSY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn help_comes_when_the_thread_is_full_and_stays_until_it_could_do_everything() {
        let (mut relief, mut now, mut work) = (Relief::default(), Time(0), Work::default());
        for (percent, pieces, change) in [
            (60, 500, None),
            (95, 1000, Some(true)),
            (50, 1000, None),
            (50, 400, Some(false)),
            (95, 10, Some(true)),
            (20, 100, Some(false)),
        ] {
            now = now + WINDOW;
            work = Work { time: work.time + WINDOW / 100 * percent, pieces: work.pieces + pieces };
            assert_eq!(relief.review(now, || work), change, "{percent}% for {pieces}");
        }
    }
}
