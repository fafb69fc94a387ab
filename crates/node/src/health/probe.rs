//! The monitor's probe: one durable write and one read, at the head of the disk's queue.

use ballast_map::BLOCK_SIZE;
use ballast_store::device::{Io, IoClass, IoId, IoOp};
use ballast_store::{Store, Ticket};

use super::disk::Reading;

/// The store numbers its operations from zero, and one read is made at a time.
const READ: IoId = IoId(u64::MAX);

#[derive(Default)]
pub(super) struct Probe {
    /// The monitor's number for it, and the write.
    asked: Option<(u64, Ticket)>,
    began: Reading,
    read: Read,
    /// The next append is for the probe alone.
    has_append: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Read {
    #[default]
    Done,
    Due,
    InFlight,
}

impl Probe {
    /// A probe that is asked for again is still the same probe.
    pub fn begin(&mut self, store: &mut Store, number: u64, began: Reading) {
        if self.asked.is_none_or(|(asked, _)| asked != number) {
            let durable = store.durable();
            let write = store.sync();
            (self.asked, self.has_append) = (Some((number, write)), write.0 == durable.0 + 1);
            self.began = began;
            if self.read == Read::Done {
                self.read = Read::Due;
            }
        }
    }

    /// When the one that is under way began.
    pub fn under_way(&self) -> Option<Reading> {
        self.asked.map(|_| self.began)
    }

    pub fn poll_io(&mut self) -> Option<Io> {
        (self.read == Read::Due).then(|| {
            self.read = Read::InFlight;
            Io { id: READ, class: IoClass::Read, op: IoOp::Read { offset: 0, len: BLOCK_SIZE } }
        })
    }

    /// Whether an operation that is starting is for nothing but the probe.
    pub fn is_its_own(&mut self, io: &Io) -> bool {
        io.id == READ || io.class == IoClass::Journal && std::mem::take(&mut self.has_append)
    }

    /// Returns whether the operation was the probe's.
    pub fn handle_io(&mut self, id: IoId) -> bool {
        if id == READ {
            self.read = Read::Done;
        }
        id == READ
    }

    /// The number of a probe that has just been completed, and when it began.
    pub fn poll_done(&mut self, store: &Store) -> Option<(u64, Reading)> {
        let is_read = self.read == Read::Done;
        let done = self.asked.take_if(|(_, write)| is_read && *write <= store.durable());
        done.map(|(number, _)| (number, self.began))
    }
}
