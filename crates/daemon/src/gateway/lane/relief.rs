//! A lane spreads its work over three threads for as long as one is too few.
//!
//! Hand-offs cost processor time and delay, so a lane with room does everything itself.

use std::time::Duration;

use ballast_map::Time;

const WINDOW: Duration = Duration::from_millis(50);
/// The share of its thread, in percent, at which a lane takes help.
const FULL: u32 = 85;
/// A lane keeps about half of the work, so below this it would have room for all of it again.
const SLACK: u32 = 35;

#[derive(Default)]
pub struct Relief {
    since: Time,
    worked_before: Duration,
    is_needed: bool,
}

impl Relief {
    /// Says whether help is needed, if that has changed. `worked` reads the thread's processor time.
    pub fn review(&mut self, now: Time, worked: impl FnOnce() -> Duration) -> Option<bool> {
        let elapsed = Some(now - self.since).filter(|it| *it >= WINDOW)?;
        let (worked, bar) = (worked(), if self.is_needed { SLACK } else { FULL });
        let is_needed = worked.saturating_sub(self.worked_before) >= elapsed / 100 * bar;
        let before = std::mem::replace(self, Self { since: now, worked_before: worked, is_needed });
        (is_needed != before.is_needed).then_some(is_needed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn help_comes_when_the_thread_is_full_and_stays_until_it_could_do_everything() {
        let (mut relief, mut now, mut worked) = (Relief::default(), Time(0), Duration::ZERO);
        let needs = [60, 95, 50, 20, 60].map(|percent| {
            (now, worked) = (now + WINDOW, worked + WINDOW / 100 * percent);
            relief.review(now, || worked)
        });
        assert_eq!(needs, [None, Some(true), None, Some(false), None]);
    }
}
