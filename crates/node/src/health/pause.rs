//! Letting the disk run empty, so that an operation can be timed with nothing ahead of it.
//!
//! A healthy disk with a long queue and a slow one that serves many operations at once look alike: both
//! finish much, and each operation takes long. Only the second is slow when it is empty.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::Io;

use super::disk::trial_kind;

/// The time from the end of one pause to the next.
pub(super) const REST: Duration = Duration::from_millis(500);
/// An operation that hangs must not hold the others for long.
const LONGEST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pause {
    /// When the present one is given up.
    until: Option<Time>,
    rests_until: Time,
    /// The store and the scheduler count these as in flight, and so bound them.
    held: VecDeque<Io>,
}

impl Pause {
    pub fn begin(&mut self, now: Time) {
        if now >= self.rests_until {
            self.until.get_or_insert(now + LONGEST);
        }
    }

    /// The next operation that may start, of those that are held and those that `next` gives.
    pub fn poll_io(
        &mut self,
        now: Time,
        is_empty: bool,
        mut next: impl FnMut() -> Option<Io>,
    ) -> Option<Io> {
        if let Some(until) = self.until {
            self.held.extend(std::iter::from_fn(&mut next));
            if !is_empty && now < until {
                return None;
            }
            (self.until, self.rests_until) = (None, now + REST);
            // Operations in flight together may be done in any order.
            for kind in 0..2 {
                let first = self.held.iter().position(|io| trial_kind(io) == Some(kind));
                let first = first.and_then(|at| self.held.remove(at));
                first.into_iter().for_each(|io| self.held.push_front(io));
            }
        }
        self.held.pop_front().or_else(next)
    }

    pub fn poll_timeout(&self) -> Time {
        self.until.unwrap_or(Time::NEVER)
    }
}
