//! The journal: a ring of batches, each of them one frame and one durable write.
//!
//! A batch starts on a fresh sector, so tearing it harms nothing that was acknowledged. Several may
//! be in flight, and one counts as durable only once all before it are. Positions count bytes
//! and never wrap, so nothing from an earlier lap can pass for new.
//!
//! Each batch vouches for those that were durable before it. Recovery takes the loss of any other
//! for a torn end, so nothing is overwritten for a record's sake until something vouches for it. If
//! no batch does yet, a *voucher* is written: a frame that changes nothing, in a sector that the
//! ring keeps free.

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_wire::Rewind;

use crate::Ticket;
use crate::device::IoClass;
use crate::frame::{Builder, Stamp};
use crate::layout::Shape;
use crate::ops::{Ops, Purpose};
use crate::record::Record;

/// With this many batches being written, the open one waits and gathers more records. It does so
/// sooner on a disk that has fewer channels.
const GATHER_AT: usize = 4;
/// One that is closed gains nothing by waiting, and a slow disk may have many channels.
const MAX_IN_FLIGHT: usize = 32;
/// A batch this long takes no more records.
const FULL_BYTES: u64 = 256 << 10;

#[derive(Debug)]
pub struct Journal {
    shape: Shape,
    salt: u64,
    life: u64,
    /// Where the last checkpoint needs it from.
    start: u64,
    /// Where what is durable ends.
    settled: u64,
    /// Where `open` will go.
    head: u64,
    durable: Ticket,
    /// Recovery would notice the loss of any record up to this one.
    vouched: Ticket,
    /// The one that is being written.
    voucher: Option<Voucher>,
    last: Ticket,
    /// From the oldest that is being written. `writing` counts those that are not done.
    in_flight: VecDeque<Flight>,
    writing: usize,
    gather_at: usize,
    closed: VecDeque<Batch>,
    open: Box<Builder>,
    /// That of the batch which was written last, with its memory.
    spare: Option<Box<Builder>>,
    /// Somebody waits for a record in `open`.
    is_wanted: bool,
    /// `open` may not be written before this patch is in its extent.
    gate: Option<Ticket>,
}

#[derive(Debug)]
struct Batch {
    frame: Box<Builder>,
    position: u64,
    last: Ticket,
    gate: Option<Ticket>,
}

#[derive(Debug)]
struct Flight {
    position: u64,
    end: u64,
    last: Ticket,
    vouches_for: Ticket,
    is_done: bool,
}

#[derive(Clone, Copy, Debug)]
struct Voucher {
    position: u64,
    vouches_for: Ticket,
}

/// The oldest records whose bytes go elsewhere than the journal, and are not there yet.
#[derive(Clone, Copy, Debug)]
pub struct Outside {
    pub patch: Option<Ticket>,
    pub entry: Option<Ticket>,
}

/// What recovery found of the journal.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub start: u64,
    pub end: u64,
    pub last: Ticket,
    /// The highest on the disk.
    pub life: u64,
}

impl Journal {
    pub fn new(shape: Shape, salt: u64, found: Found) -> Self {
        Self {
            shape,
            salt,
            life: found.life + 1,
            start: found.start,
            settled: found.end,
            head: found.end,
            durable: found.last,
            vouched: found.last,
            voucher: None,
            last: found.last,
            in_flight: VecDeque::new(),
            writing: 0,
            gather_at: GATHER_AT,
            closed: VecDeque::new(),
            open: Box::default(),
            spare: None,
            is_wanted: false,
            gate: None,
        }
    }

    pub fn life(&self) -> u64 {
        self.life
    }

    pub fn durable(&self) -> Ticket {
        self.durable
    }

    pub fn last(&self) -> Ticket {
        self.last
    }

    /// Where the records so far will end.
    pub fn end(&self) -> u64 {
        self.head + self.open.bytes(self.sector())
    }

    pub fn backlog(&self) -> usize {
        (self.end() - self.settled).exact::<usize>()
    }

    /// A batch waits for a checkpoint to make room.
    pub fn is_full(&self) -> bool {
        self.closed.front().is_some_and(|batch| !self.has_room_for(batch))
    }

    /// A batch can never be written. It takes a record far larger than any entry.
    pub fn is_jammed(&self) -> bool {
        let most = self.shape.max_batch_bytes();
        self.closed.front().is_some_and(|batch| batch.frame.bytes(self.sector()) > most)
    }

    pub fn push(&mut self, record: &mut Record) -> Ticket {
        if self.open.bytes(self.sector()) >= FULL_BYTES.min(self.shape.journal_bytes / 16) {
            self.close_batch();
        }
        self.open.push(record);
        self.is_wanted |= !matches!(record, Record::Commit { .. });
        self.last.0 += 1;
        if matches!(record, Record::Place { .. }) {
            // What is in the batch already should not wait for the large entries to come.
            self.close_batch();
        }
        self.last
    }

    /// Holds back the records to come until the direct patch with this ticket has landed.
    pub fn wait_for_patch(&mut self, patch: Ticket) {
        self.close_batch();
        self.gate = self.gate.max(Some(patch));
    }

    /// Ends the open batch, so that the next record starts at [`Journal::end`].
    pub fn close_batch(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let frame = std::mem::replace(&mut self.open, self.spare.take().unwrap_or_default());
        let position = self.head;
        self.head += frame.bytes(self.sector());
        self.is_wanted = false;
        self.closed.push_back(Batch { frame, position, last: self.last, gate: self.gate.take() });
    }

    /// A checkpoint has taken the place of everything before `position`.
    pub fn release(&mut self, position: u64) {
        assert!((self.start..=self.head).contains(&position), "the journal is released in order");
        self.start = position;
    }

    pub fn set_channels(&mut self, channels: usize) {
        self.gather_at = channels.clamp(1, GATHER_AT);
    }

    pub fn pump(&mut self, outside: Outside, ops: &mut Ops) {
        while self.writing < MAX_IN_FLIGHT {
            if self.closed.is_empty() && self.is_wanted && self.writing < self.gather_at {
                self.close_batch();
            }
            let Some(batch) = self.closed.front() else { return };
            let is_gated = outside.patch.is_some_and(|patch| Some(patch) <= batch.gate)
                || outside.entry.is_some_and(|entry| entry <= batch.last);
            if is_gated || self.is_full() || self.is_jammed() {
                return;
            }
            let batch = self.closed.pop_front().expect("just seen");
            self.write(batch, ops);
        }
    }

    pub fn handle_written(&mut self, position: u64) {
        let flight = self.in_flight.iter_mut().find(|flight| flight.position == position);
        flight.expect("it is in flight").is_done = true;
        self.writing -= 1;
        while let Some(flight) = self.in_flight.pop_front_if(|flight| flight.is_done) {
            assert!(flight.last > self.durable, "records become durable in order");
            assert!(flight.vouches_for <= self.durable, "a batch vouches only for earlier ones");
            (self.settled, self.durable) = (flight.end, flight.last);
            self.vouched = self.vouched.max(flight.vouches_for);
        }
        self.in_flight.rewind();
    }

    /// Says whether recovery would notice the loss of this record, and if not, sees to it.
    pub fn vouch_for(&mut self, ticket: Ticket, ops: &mut Ops) -> bool {
        if self.vouched < ticket && ticket <= self.durable && self.voucher.is_none() {
            let position = self.limit();
            // It is stamped with a position that is not its own, so that it is never replayed.
            let (stamp, mut frame) = (self.stamp(self.start), Builder::default());
            frame.push(&mut Record::Sync);
            let (_, parts) = frame.finish(stamp, self.sector(), &mut ops.scratch);
            ops.write_durably(Purpose::Voucher, IoClass::Journal, self.offset_of(position), parts);
            self.voucher = Some(Voucher { position, vouches_for: self.durable });
        }
        ticket <= self.vouched
    }

    /// The voucher is durable.
    pub fn handle_vouched(&mut self) {
        let voucher = self.voucher.take().expect("it is in flight");
        self.vouched = self.vouched.max(voucher.vouches_for);
    }

    fn sector(&self) -> u64 {
        self.shape.sector_size as u64
    }

    fn has_room_for(&self, batch: &Batch) -> bool {
        batch.position + batch.frame.bytes(self.sector()) <= self.limit()
    }

    /// Where batches must end: at the voucher's sector, which is the last of the ring.
    fn limit(&self) -> u64 {
        let last_sector = self.start + self.shape.journal_bytes - self.sector();
        self.voucher.map_or(last_sector, |voucher| voucher.position)
    }

    fn stamp(&self, position: u64) -> Stamp {
        Stamp { stream: self.salt, position, life: self.life, mark: self.settled }
    }

    fn offset_of(&self, position: u64) -> u64 {
        self.shape.journal().start + position % self.shape.journal_bytes
    }

    fn write(&mut self, Batch { mut frame, position, last, .. }: Batch, ops: &mut Ops) {
        let end = position + frame.bytes(self.sector());
        assert!(end <= self.limit(), "no batch overwrites one that a checkpoint has yet to cover");
        let (_, parts) = frame.finish(self.stamp(position), self.sector(), &mut ops.scratch);
        let (offset, vouches_for) = (self.offset_of(position), self.durable);
        ops.write_durably(Purpose::Journal(position), IoClass::Journal, offset, parts);
        self.in_flight.push_back(Flight { position, end, last, vouches_for, is_done: false });
        self.writing += 1;
        self.spare = Some(frame);
        self.closed.rewind();
    }
}
