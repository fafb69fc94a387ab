//! Disk operations that are waiting to be handed out or are in flight, and what each is for.

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_wire::Rewind;
use slab::Slab;

use crate::arena::Arena;
use crate::device::{Io, IoClass, IoId, IoOp, Parts};
use crate::layout::{Page, Place};
use crate::reclaim::Thinned;
use crate::{Stats, Ticket};

/// An id's low bits are its operation's slot. The rest count operations, and may wrap.
const SLOT_BITS: u32 = 32;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// The batch at this position.
    Journal(u64),
    Voucher,
    /// The bytes of the entry with this ticket, to a spare extent.
    Place(Ticket),
    /// A read's slot, and which of its pieces.
    ReadData(usize, usize),
    /// A read's slot, and where the page is.
    ReadPage(usize, u64),
    /// A read has found damage, and this one shows whether the disk reads anything right.
    ReadLabel(u64),
    /// The same again, after the label was wrong.
    WatchLabel,
    Direct(Place),
    Drain(Place),
    FoldRead(Page),
    /// So many pages, from this one on.
    FoldWrite(Page, usize),
    /// A frame of the image, the flush or a root, with what it counts for in pacing.
    Checkpoint(usize),
    Scrub,
    /// The page of a segment that may have no bytes left.
    Reclaim(Thinned),
    Discard,
}

impl Purpose {
    pub fn is_read(self) -> bool {
        matches!(
            self,
            Self::ReadData(..)
                | Self::ReadPage(..)
                | Self::ReadLabel(_)
                | Self::WatchLabel
                | Self::FoldRead(_)
                | Self::Scrub
                | Self::Reclaim(..)
        )
    }
}

#[derive(Debug)]
pub struct Ops {
    ready: VecDeque<Io>,
    purposes: Slab<(IoId, Purpose)>,
    issued: u64,
    /// For buffers that live about as long as their write.
    pub scratch: Arena,
    pub stats: Stats,
}

impl Default for Ops {
    fn default() -> Self {
        let (ready, purposes, stats) = Default::default();
        Self { ready, purposes, issued: 0, scratch: Arena::new(1 << 20), stats }
    }
}

impl Ops {
    pub fn read(&mut self, purpose: Purpose, class: IoClass, offset: u64, len: usize) {
        self.issue(purpose, class, IoOp::Read { offset, len });
    }

    /// A write that a checkpoint's flush will make durable.
    pub fn write(&mut self, purpose: Purpose, offset: u64, parts: Parts) {
        self.issue(purpose, IoClass::Apply, IoOp::Write { offset, parts, durable: false });
    }

    pub fn write_durably(&mut self, purpose: Purpose, class: IoClass, offset: u64, parts: Parts) {
        self.issue(purpose, class, IoOp::Write { offset, parts, durable: true });
    }

    pub fn flush(&mut self) {
        self.issue(Purpose::Checkpoint(1), IoClass::Apply, IoOp::Flush);
    }

    pub fn discard(&mut self, offset: u64, len: u64) {
        self.issue(Purpose::Discard, IoClass::Background, IoOp::Discard { offset, len });
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn poll(&mut self) -> Option<Io> {
        self.ready.rewind();
        self.ready.pop_front()
    }

    pub fn complete(&mut self, id: IoId) -> Purpose {
        let found = self.purposes.try_remove((id.0 % (1 << SLOT_BITS)).exact());
        found.filter(|(own, _)| *own == id).expect("each operation completes once").1
    }

    fn count(&mut self, op: &IoOp) {
        let (stats, bytes) = (&mut self.stats, op.bytes() as u64);
        match op {
            IoOp::Read { .. } => {
                stats.reads += 1;
                stats.bytes_read += bytes;
            }
            IoOp::Write { .. } => {
                stats.writes += 1;
                stats.bytes_written += bytes;
            }
            IoOp::Flush => stats.flushes += 1,
            IoOp::Discard { len, .. } => stats.bytes_discarded += len,
        }
    }

    fn issue(&mut self, purpose: Purpose, class: IoClass, op: IoOp) {
        self.count(&op);
        self.issued += 1;
        let slot = self.purposes.vacant_entry();
        let id = IoId(self.issued << SLOT_BITS | slot.key() as u64);
        slot.insert((id, purpose));
        self.ready.push_back(Io { id, class, op });
    }
}
