//! A trial: one small read and one durable write, for a disk that tenants do not show to be prompt.
//!
//! A healthy disk with a long queue and a slow one that serves many operations at once look alike.
//! Only the second is slow when it is empty, so a disk that is in doubt is first let run empty.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::device::{Io, IoClass, IoId, IoOp};
use ballast_store::{Store, Ticket};

use super::disk::Kind;

/// The store numbers its operations from zero, and one read is made at a time.
const READ: IoId = IoId(u64::MAX);
/// An operation that hangs must not hold the others back for long.
const LONGEST_DRAIN: Duration = Duration::from_millis(250);
/// The disk then works freely for so many times as long as it took to run empty.
const REST: u32 = 8;

#[derive(Default)]
pub(super) struct Trial {
    write: Option<Ticket>,
    is_reading: bool,
    /// The read has yet to start, and the next append is for the trial alone.
    has_read: bool,
    has_append: bool,
    /// When the disk began to run empty, and when that is given up.
    drain: Option<(Time, Time)>,
    rests_until: Time,
    /// The store and the scheduler count these as in flight, and so bound them.
    held: VecDeque<Io>,
}

impl Trial {
    /// Does nothing while the last is under way. If it `drains`, that says how long an operation may take.
    pub fn begin(&mut self, now: Time, store: &mut Store, drains: Option<Duration>) {
        let durable = store.durable();
        if self.is_reading || self.write > Some(durable) || store.is_faulty() {
            return;
        }
        let write = *self.write.insert(store.sync());
        (self.is_reading, self.has_read, self.has_append) = (true, true, write.0 == durable.0 + 1);
        if now >= self.rests_until && self.drain.is_none() {
            self.drain = drains.map(|each| (now, now + LONGEST_DRAIN + each));
        }
    }

    /// The next operation that may start: the trial's, or one that `next` gives.
    pub fn poll_io(
        &mut self,
        now: Time,
        is_empty: bool,
        mut next: impl FnMut() -> Option<Io>,
    ) -> Option<Io> {
        if take(&mut self.has_read) {
            let op = IoOp::Read { offset: 0, len: BLOCK_SIZE };
            self.held.push_front(Io { id: READ, class: IoClass::Read, op });
        }
        if let Some((since, until)) = self.drain {
            self.held.extend(std::iter::from_fn(&mut next));
            if !is_empty && now < until {
                return None;
            }
            (self.drain, self.rests_until) = (None, now + (now - since) * REST);
            // Operations in flight together may be done in any order.
            let is_append = |io: &Io| Kind::of(io) == Some(Kind::Append);
            let append = self.held.iter().position(is_append).and_then(|at| self.held.remove(at));
            append.into_iter().for_each(|io| self.held.insert(self.held.len().min(1), io));
        }
        self.held.pop_front().or_else(next)
    }

    /// Whether an operation that is starting is for nothing but the trial.
    pub fn is_its_own(&mut self, io: &Io) -> bool {
        io.id == READ || io.class == IoClass::Journal && take(&mut self.has_append)
    }

    /// Returns whether the operation was the trial's read, of which the store knows nothing.
    pub fn handle_io(&mut self, id: IoId) -> bool {
        self.is_reading &= id != READ;
        id == READ
    }

    pub fn poll_timeout(&self) -> Time {
        self.drain.map_or(Time::NEVER, |(_, until)| until)
    }
}
