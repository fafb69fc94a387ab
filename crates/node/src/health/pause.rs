//! Letting the disk run empty, so that a read and an append can be timed [alone](super::trials).
//!
//! A healthy disk with a long queue and a slow one that serves many operations at once look alike: both
//! finish much, and each operation takes long. Only the second is slow when it is empty.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::Io;

use super::trials;

/// The time from the end of one pause to the next.
pub(super) const REST: Duration = Duration::from_millis(500);
/// An operation that hangs must not hold the others for long. Each stage is given up after this.
const LONGEST: Duration = Duration::from_millis(250);
/// Trials that nobody has asked for may have one part in so many of the disk's time.
const SHARE: u32 = 200;
/// None counts for more than this, and so much may be owed: enough for a verdict on any disk.
const DEAREST: Duration = Duration::from_millis(25);
const CREDIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Pause {
    /// The present one's stage, and when that began.
    stage: Option<(Stage, Time)>,
    rests_until: Time,
    /// When the trials so far will have been paid for.
    paid_at: Time,
    /// The store and the scheduler count these as in flight, and so bound them.
    held: VecDeque<Io>,
    /// Those that are about to be timed.
    chosen: Vec<Io>,
}

#[derive(Clone, Copy)]
enum Stage {
    Draining,
    Timing,
}

impl Pause {
    pub fn begin(&mut self, now: Time) {
        if now >= self.rests_until {
            self.stage.get_or_insert((Stage::Draining, now));
        }
    }

    /// Whether trials have had less than their share.
    pub fn is_affordable(&self, now: Time) -> bool {
        self.paid_at - now < CREDIT * SHARE
    }

    /// The next operation that may start, of those that are held and those that `next` gives.
    pub fn poll_io(
        &mut self,
        now: Time,
        is_empty: bool,
        mut next: impl FnMut() -> Option<Io>,
    ) -> Option<Io> {
        while let Some((stage, since)) = self.stage {
            self.held.extend(std::iter::from_fn(&mut next));
            if !self.chosen.is_empty() || !is_empty && now < since + LONGEST {
                return self.chosen.pop();
            }
            (self.stage, self.rests_until) = (None, now + REST);
            match stage {
                Stage::Draining if is_empty => self.choose(now),
                Stage::Draining => {}
                Stage::Timing => {
                    self.paid_at = self.paid_at.max(now) + (now - since).min(DEAREST) * SHARE;
                }
            }
        }
        self.held.pop_front().or_else(next)
    }

    /// Operations in flight together may be done in any order.
    fn choose(&mut self, now: Time) {
        for kind in 0..2 {
            let first = self.held.iter().position(|io| trials::kind(io) == Some(kind));
            self.chosen.extend(first.and_then(|at| self.held.remove(at)));
        }
        self.stage = Some((Stage::Timing, now));
    }

    pub fn poll_timeout(&self) -> Time {
        self.stage.map_or(Time::NEVER, |(_, since)| since + LONGEST)
    }
}
