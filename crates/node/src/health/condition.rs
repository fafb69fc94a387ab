//! Whether this node keeps up, by its own timings of its reads, its appends and its link.

use std::mem::{replace, take};
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::vitals::Symptoms;

use super::disk::{Kind, Operation, Wait};
use super::standard::Standard;

/// A trouble that is mild, or that keeps no tenant waiting, must last this long to be worth a leave.
pub(super) const TRAIL: Duration = Duration::from_millis(200);
/// Tenants feel the onset of each stall. So a short one counts for so many times its length, up to
/// [`TRAIL`], and it takes about ten stalls to make a verdict.
const FELT: u32 = 4;
/// A disk that has done nothing promptly for this long is tried while it is empty.
const LONG_QUEUE: Duration = Duration::from_millis(700);
/// No one pause counts for more, so that it cannot make a verdict.
const LONGEST_PAUSE: Duration = Duration::from_millis(1500);
/// What a read that fails counts for.
const FAILED_READ: Duration = Duration::from_millis(100);

/// How one part has lately done. Anything prompt clears it.
#[derive(Clone, Copy, Default)]
struct Gauge {
    doubted_since: Option<Time>,
    /// How often since then it has been late with nothing ahead of it, and when it last was.
    times_late: u32,
    last_late: Time,
    /// Since when all its work has been slow, which a queue may explain.
    queueing_since: Option<Time>,
}

impl Gauge {
    fn doubt(&mut self, now: Time) {
        self.doubted_since.get_or_insert(now);
    }

    fn note_late(&mut self, now: Time) {
        self.doubt(now);
        (self.times_late, self.last_late) = (self.times_late.saturating_add(1), now);
    }

    /// The first may only have met a stall.
    fn is_slow(self) -> bool {
        self.times_late > 1
    }

    fn trails(self) -> bool {
        self.is_slow() && self.doubted_since.is_some_and(|since| self.last_late - since >= TRAIL)
    }
}

#[derive(Default)]
pub(super) struct Condition {
    disk: [Gauge; 2],
    link: Gauge,
    /// For each kind: what a small one now takes with nothing ahead of it, at most.
    latest: [Duration; 2],
    /// What the last such one took. It takes two to raise the other figure.
    last_alone: [Duration; 2],
    /// When a stall last ended.
    pub last_stall: Option<Time>,
    counted_until: Time,
    slow: Duration,
    far: Duration,
    stalled: Duration,
}

impl Condition {
    pub fn handle_operation(&mut self, now: Time, operation: Operation, standard: &mut Standard) {
        let Some(kind) = operation.kind else { return };
        // A small append is a block and its record. On a narrow disk, each further block takes as long.
        let for_size = standard.expected(kind) * operation.blocks.saturating_sub(2);
        let took = (now - operation.started).saturating_sub(for_size);
        if operation.is_alone && for_size.is_zero() {
            standard.learn(now, kind, took);
        }
        let (is_prompt, latest) =
            (took <= standard.late_after(kind), &mut self.latest[kind as usize]);
        if for_size.is_zero() || !is_prompt {
            if operation.is_alone {
                *latest = replace(&mut self.last_alone[kind as usize], took);
            }
            *latest = took.min(*latest);
        }
        *latest = (now - operation.started).min(*latest);
        if is_prompt {
            self.disk[kind as usize] = Gauge::default();
        } else if operation.is_alone {
            self.disk[kind as usize].note_late(now);
        } else if now - *self.disk[kind as usize].queueing_since.get_or_insert(now) >= LONG_QUEUE {
            self.disk[kind as usize].doubt(now);
        }
    }

    /// A stall has ended.
    pub fn handle_stall(&mut self, now: Time, wait: Wait, standard: &Standard) {
        let lasted = now - wait.since;
        self.count(now, Some(wait), standard);
        self.stalled += (lasted * FELT).min(TRAIL).saturating_sub(lasted);
        self.disk[wait.kind as usize].doubt(now);
        self.last_stall = Some(now);
        self.latest = self.latest.map(|it| it.max(lasted - standard.time_for_bulk(wait)));
    }

    /// Others have found the node silent. However long that lasts, it counts as one stall.
    pub fn handle_accusation(&mut self) {
        self.far += TRAIL;
    }

    pub fn handle_failure(&mut self) {
        self.stalled += FAILED_READ;
    }

    pub fn handle_pong(&mut self, now: Time, late_by: Duration) {
        if late_by.is_zero() {
            self.link = Gauge::default();
            return;
        }
        if !self.is_far(now) {
            self.far += late_by.min(TRAIL);
        }
        self.link.note_late(now);
    }

    /// The node asks for a leave on account of this wait, and must not return before it has ended.
    pub fn doubt_disk(&mut self, now: Time, wait: Wait) {
        self.disk[wait.kind as usize].doubt(now);
    }

    /// The node is on leave, perhaps because others could not hear it.
    pub fn doubt_link(&mut self, now: Time) {
        self.link.doubt(now);
    }

    pub fn link_doubted_since(&self) -> Option<Time> {
        self.link.doubted_since
    }

    pub fn disk_doubted_since(&self) -> Option<Time> {
        self.disk.iter().filter_map(|gauge| gauge.doubted_since).min()
    }

    pub fn trails(&self) -> bool {
        self.link.trails() || self.disk.iter().any(|gauge| gauge.trails())
    }

    pub fn latest(&self, kind: Kind) -> Duration {
        self.latest[kind as usize]
    }

    /// What the slower kind of operation takes now.
    pub fn alone(&self) -> Duration {
        self.latest[0].max(self.latest[1])
    }

    /// As much of that as it always has taken.
    pub fn at_best(&self, standard: &Standard) -> Duration {
        let at_best = |kind| self.latest[kind as usize].min(standard.past(kind));
        at_best(Kind::Read).max(at_best(Kind::Append))
    }

    /// Whether every pong is late. A link that carries none at all is cut, which is not slowness.
    fn is_far(&self, now: Time) -> bool {
        self.link.is_slow() && now - self.link.last_late < TRAIL
    }

    /// A pause is not slowness either, unless the node has not been prompt since the last.
    pub fn handle_pause(&mut self, now: Time, lasted: Duration) {
        if self.is_far(now) {
            self.far += lasted.min(LONGEST_PAUSE);
        }
    }

    /// Counts the time that has passed, with the `stall` that is going on.
    pub fn count(&mut self, now: Time, stall: Option<Wait>, standard: &Standard) {
        let from = replace(&mut self.counted_until, now);
        let is_slow = |kind| {
            self.disk[kind as usize].is_slow()
                && self.latest[kind as usize] > standard.late_after(kind)
        };
        if self.is_far(now) {
            self.far += now - from;
        }
        if Kind::BOTH.into_iter().any(is_slow) {
            self.slow += now - from;
        }
        if let Some(stall) = stall {
            self.stalled += now - from.max(stall.since);
        }
    }

    /// Its part of the report for a heartbeat, the last of which was `window` ago.
    pub fn report(&mut self, window: Duration) -> Symptoms {
        let stalled = take(&mut self.stalled).min(window + TRAIL).into();
        Symptoms {
            slow: take(&mut self.slow).into(),
            far: take(&mut self.far).into(),
            stalled,
            late: Vec::new(),
        }
    }
}
