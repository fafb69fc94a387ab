//! The logs and chunks as of the latest record, and what each record does to them.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId, Incarnation};
use ballast_wire::{Blocks, Checksum, CopyState, Entry, Op, Position};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::Log;
use crate::dirty::{Block, Dirty};
use crate::extents::{Extents, Holding, fills_a_segment, name_of};
use crate::index::{Chunk, Index};
use crate::layout::Slot;
use crate::record::Record;

pub const MOST_GROUP_BITS: u8 = 24;
/// Far more than a node ever holds. It bounds what one split can allocate.
const MOST_LOGS: usize = 1 << 18;
/// What an entry is charged in the tail budget besides its data, which may be none.
const ENTRY_OVERHEAD: usize = 128;

/// Shared, so that a checkpoint keeps a log as it was at the cost of a pointer.
pub type Logs = FxHashMap<GroupId, Arc<Log>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    NoSpace,
    /// A mistake of the caller's, or a record that the store never wrote.
    Invalid,
}

#[derive(Debug, Default)]
pub struct State {
    pub logs: Logs,
    pub index: Index,
    pub extents: Extents,
    pub dirty: Dirty,
    pub incarnation: Incarnation,
    pub damaged: bool,
    /// No checkpoint keeps this. To forget it is safe.
    pub is_sealed: bool,
    pub tail_bytes: usize,
    /// Counts changes to blocks and slots that cost memory but next to nothing in the journal.
    pub unjournalled: u64,
}

impl State {
    pub fn check(&self, record: &Record) -> Result<(), Refusal> {
        let (is_valid, needs_slot) = match record {
            Record::Append { group, entry } => {
                (self.follows(*group, entry), matches!(entry.op, Op::Write(_)).then_some(entry.key))
            }
            Record::Place { group, entry, extent } => {
                let is_spare = self.extents.spare.contains(extent);
                (is_spare && fills_a_segment(entry) && self.follows(*group, entry), Some(entry.key))
            }
            Record::SetVersion { key, version } => {
                (true, (*version != Position::ZERO).then_some(*key))
            }
            Record::Patch { blocks, .. } | Record::Direct { blocks, .. } => {
                (blocks.span().is_valid(), None)
            }
            Record::Split { group_bits } => {
                let more = group_bits.saturating_sub(self.index.group_bits());
                (*group_bits <= MOST_GROUP_BITS && self.logs.len() << more <= MOST_LOGS, None)
            }
            _ => (true, None),
        };
        match needs_slot {
            _ if !is_valid => Err(Refusal::Invalid),
            Some(key) if !self.index.has_room_for(key) => Err(Refusal::NoSpace),
            _ => Ok(()),
        }
    }

    /// The record must have passed [`State::check`].
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Append { group, entry } => self.append(group, entry),
            Record::Place { group, entry, extent } => {
                // An entry comes without its bytes only from the disk.
                let holding = Holding { extent, is_written: entry.data_len() == 0 };
                self.extents.spare.remove(&extent);
                self.extents.held.insert(name_of(&entry), holding);
                self.append(group, entry);
            }
            Record::Commit { group, sequence } => self.commit(group, sequence),
            Record::Truncate { group, sequence } => self.truncate(group, Some(sequence)),
            Record::Reset { group, state, commit, requests, is_suspect } => {
                self.truncate(group, None);
                let log = Log { state, commit, tail: VecDeque::new(), requests, is_suspect };
                self.logs.insert(group, Arc::new(log));
            }
            Record::SetState { group, state } => {
                if let Some(log) = self.log_mut(group) {
                    log.state = state;
                    log.is_suspect &= state != CopyState::Complete;
                }
            }
            Record::Remove { group } => self.remove(group),
            Record::Split { group_bits } => self.split(group_bits),
            Record::SetVersion { key, version } => {
                self.set_version(key, self.index.find(key), version);
            }
            Record::Patch { key, blocks } | Record::Direct { key, blocks } => {
                if let Some(slot) = self.index.find(key) {
                    self.dirty.touch(slot, self.index.get(slot));
                    self.write(slot, blocks, false);
                }
            }
            Record::SetIncarnation(incarnation) => {
                (self.incarnation, self.damaged, self.is_sealed) = (incarnation, false, false);
            }
            Record::Damaged => self.damaged = true,
            Record::Sync => {}
            Record::Seal => self.is_sealed = true,
        }
    }

    /// After damage any chunk may be missing, out of date, or lie over another's bytes. All is kept,
    /// since catch-up fetches only the blocks that are wrong. No record says this, so the next
    /// checkpoint must write a new image.
    pub fn distrust(&mut self) {
        for slot in (0..self.index.high_water().0).map(Slot) {
            let chunk = self.index.get(slot);
            if chunk.is_allocated() {
                self.index.set(slot, Chunk { version: Position::UNSYNCED, ..chunk });
                let group = chunk.key.group(self.index.group_bits());
                self.logs.entry(group).or_insert_with(|| Arc::new(Log::empty()));
            }
        }
        for log in self.logs.values_mut().map(Arc::make_mut) {
            (log.state, log.is_suspect) = (CopyState::Incomplete, true);
        }
        self.damaged = true;
    }

    fn follows(&self, group: GroupId, entry: &Entry) -> bool {
        let next = self.logs.get(&group).and_then(|log| log.last().sequence.checked_add(1));
        next == Some(entry.position.sequence) && entry.span().is_none_or(|span| span.is_valid())
    }

    fn log_mut(&mut self, group: GroupId) -> Option<&mut Log> {
        self.logs.get_mut(&group).map(Arc::make_mut)
    }

    fn append(&mut self, group: GroupId, entry: Entry) {
        self.charge(&entry);
        self.log_mut(group).expect("checked").tail.push_back(entry);
    }

    fn commit(&mut self, group: GroupId, sequence: u64) {
        while let Some(log) = self.log_mut(group)
            && let Some(entry) = log.tail.pop_front_if(|entry| entry.position.sequence <= sequence)
        {
            log.commit = entry.position;
            if let Some(request) = entry.request {
                log.requests.record(request);
            }
            self.apply_entry(entry);
        }
    }

    fn apply_entry(&mut self, entry: Entry) {
        if entry.op == Op::Noop {
            return self.refund(&entry);
        }
        let slot = self.index.find(entry.key);
        let before = slot.map_or(Position::ZERO, |slot| self.index.get(slot).version);
        let slot = self.set_version(entry.key, slot, entry.version_after(before));
        self.refund(&entry);
        let holding = self.take_holding(&entry);
        match (slot, entry.op) {
            (Some(slot), Op::Write(mut blocks)) => {
                if let Some(Holding { extent, is_written }) = holding {
                    let segment = slot.place(blocks.first).segment();
                    self.dirty.note_move(segment, self.extents.exchange(segment, extent));
                    if is_written {
                        blocks.data = Bytes::new();
                    }
                }
                self.write(slot, blocks, holding.is_some());
            }
            (Some(slot), Op::Zero(span)) => {
                let sums = span.blocks().map(|_| Checksum::HOLE).collect();
                self.write(slot, Blocks { first: span.first, sums, data: Bytes::new() }, false);
            }
            _ => {}
        }
    }

    /// Discards the entries after `sequence`, or all of them.
    fn truncate(&mut self, group: GroupId, sequence: Option<u64>) {
        while let Some(log) = self.log_mut(group)
            && let Some(entry) =
                log.tail.pop_back_if(|last| Some(last.position.sequence) > sequence)
        {
            self.refund(&entry);
            if let Some(holding) = self.take_holding(&entry) {
                self.dirty.release(holding.extent);
            }
        }
    }

    fn take_holding(&mut self, entry: &Entry) -> Option<Holding> {
        fills_a_segment(entry).then(|| self.extents.held.remove(&name_of(entry)))?
    }

    fn remove(&mut self, group: GroupId) {
        self.truncate(group, None);
        self.logs.remove(&group);
        for (key, slot) in self.index.in_group(group, None).collect::<Vec<_>>() {
            self.set_version(key, Some(slot), Position::ZERO);
        }
    }

    fn split(&mut self, group_bits: u8) {
        let old_bits = self.index.group_bits();
        if group_bits <= old_bits {
            return;
        }
        self.index.split(group_bits);
        for (parent, log) in std::mem::take(&mut self.logs) {
            let children = (0..1 << (group_bits - old_bits)).map(|at| parent.0 | at << old_bits);
            for child in children.map(GroupId) {
                let mut log = Log::clone(&log);
                for entry in &mut log.tail {
                    if entry.key.group(group_bits) != child {
                        entry.op = Op::Noop;
                    }
                    self.charge(entry);
                }
                self.logs.insert(child, Arc::new(log));
            }
            log.tail.iter().for_each(|entry| self.refund(entry));
        }
    }

    /// `slot` is where the chunk is now, and the result is where it is afterwards.
    fn set_version(
        &mut self,
        key: ChunkKey,
        slot: Option<Slot>,
        version: Position,
    ) -> Option<Slot> {
        if version == Position::ZERO {
            let slot = slot?;
            self.dirty.touch(slot, self.index.release(slot));
            self.dirty.empty(slot);
            self.unjournalled += 1;
            return None;
        }
        let slot = slot.unwrap_or_else(|| self.index.allocate(key));
        self.dirty.touch(slot, self.index.set(slot, Chunk { key, version }));
        Some(slot)
    }

    /// The data is missing if it does not have to be written to the slot.
    fn write(&mut self, slot: Slot, Blocks { first, sums, mut data }: Blocks, is_placed: bool) {
        for (sum, block) in sums.into_iter().zip(first..) {
            let bytes = (sum.has_bytes() && !data.is_empty()).then(|| data.split_to(BLOCK_SIZE));
            self.unjournalled += u64::from(bytes.is_none());
            self.dirty.put(slot.place(block), Block { sum, bytes, is_placed });
        }
    }

    fn charge(&mut self, entry: &Entry) {
        self.tail_bytes += weight(entry);
        if matches!(entry.op, Op::Write(_)) {
            self.index.add_writer(entry.key);
        }
    }

    fn refund(&mut self, entry: &Entry) {
        self.tail_bytes -= weight(entry);
        if matches!(entry.op, Op::Write(_)) {
            self.index.remove_writer(entry.key);
        }
    }
}

/// Not by its bytes, which an entry in an extent lacks while the journal is being replayed.
fn weight(entry: &Entry) -> usize {
    match &entry.op {
        Op::Write(blocks) => ENTRY_OVERHEAD + blocks.sums.len() * BLOCK_SIZE,
        _ => ENTRY_OVERHEAD,
    }
}
