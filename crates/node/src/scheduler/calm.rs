//! What the disk is like without background work, so that the rest can be put down to that work.
//!
//! The disk is *calm* once it has had none for a moment. Whatever makes it late then is noise, or tenants'
//! own load. If the work leaves too little calm to tell, it pauses. Only this node gives work to this
//! disk, so no other need pause with it.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::share;

/// How long lateness in calm is remembered.
const MEMORY: Duration = Duration::from_secs(10);
/// It is reckoned against this much more calm than there was, since a little proves nothing.
const DOUBT: Duration = Duration::from_millis(250);
/// The time from one pause to the next, and the longest that one waits for the work under way to end.
const PAUSE_EVERY: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// The calm that is wanted for each. So many operations in it will do, unless the brake is holding work back.
const ENOUGH: (Duration, u32) = (Duration::from_millis(120), 16);

/// What may be late.
#[derive(Clone, Copy)]
pub(super) enum Sign {
    Disk,
    Requests,
}

#[derive(Default)]
pub(super) struct Calm {
    /// The operations of background work that are at the disk.
    working: usize,
    /// When it is calm, if there are none.
    from: Time,
    reckoned: Time,
    /// In seconds, as far as they are remembered: the calm, and the part of it in which each [`Sign`] was late.
    time: f64,
    late: [f64; 2],
    /// The calm since the last pause, and the operations in it.
    since_pause: (Duration, u32),
    next_pause: Time,
}

impl Calm {
    pub fn is_calm(&self, now: Time) -> bool {
        self.working == 0 && now >= self.from
    }

    /// Brings its account up to `now`.
    fn reckon(&mut self, now: Time) {
        let calm =
            if self.working == 0 { now - self.from.max(self.reckoned) } else { Duration::ZERO };
        let kept = share::fading(now - std::mem::replace(&mut self.reckoned, now), MEMORY);
        (self.time, self.late) =
            (self.time * kept + calm.min(MEMORY).as_secs_f64(), self.late.map(|it| it * kept));
        self.since_pause.0 += calm;
    }

    /// So many operations of background work are now at the disk. What it has had is felt for `wake` longer.
    pub fn note_work(&mut self, now: Time, working: usize, wake: Duration) {
        self.reckon(now);
        (self.working, self.from) = (working, now + wake);
    }

    /// A tenant's operation that began in calm has ended.
    pub fn note_operation(&mut self) {
        self.since_pause.1 = self.since_pause.1.saturating_add(1);
    }

    /// Something has been late for so long, and that began in calm.
    pub fn note_late(&mut self, now: Time, sign: Sign, late: Duration) {
        self.reckon(now);
        self.late[sign as usize] += late.as_secs_f64();
    }

    /// The share of the time for which it is late without background work.
    pub fn noise(&self, sign: Sign) -> f64 {
        self.late[sign as usize] / (self.time + DOUBT.as_secs_f64())
    }

    /// When to ask again, if background work is to pause. Work that `is_braked` loses nothing by a long pause.
    pub fn pause(&mut self, now: Time, is_braked: bool) -> Option<Time> {
        if now < self.next_pause {
            return None;
        }
        self.reckon(now);
        let (time, operations) = self.since_pause;
        let is_enough = time >= ENOUGH.0 || !is_braked && operations >= ENOUGH.1;
        if !is_enough && now - self.next_pause < MAX_PAUSE {
            return Some(now + LOOK_EVERY);
        }
        (self.next_pause, self.since_pause) = (now + PAUSE_EVERY, Default::default());
        None
    }
}
