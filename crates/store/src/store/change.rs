//! Changes. Each becomes a record, which is journalled and applied.

use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, ChunkKey, GatewayId, GroupId, Incarnation, VolumeSet};
use ballast_wire::{Blocks, CopyState, Entry, MOST_BLOCKS, Op, Position, Requests};

use crate::direct::Order;
use crate::extents::{fills_a_segment, name_of};
use crate::frame::Item;
use crate::layout::{BLOCK, Extent};
use crate::record::Record;
use crate::state::Refusal;
use crate::{NoSpace, Store, Ticket};

impl Store {
    pub fn set_incarnation(&mut self, incarnation: Incarnation) -> Ticket {
        let ticket = self.record(Record::SetIncarnation(incarnation));
        self.next_incarnations.push_back((ticket, incarnation));
        ticket
    }

    /// Says that this incarnation will acknowledge nothing more.
    pub fn seal(&mut self) -> Ticket {
        self.record(Record::Seal)
    }

    /// Raises `group_bits`, atomically. Each child gets its parent's log, with entries for its
    /// siblings' chunks turned into no-ops.
    pub fn split(&mut self, group_bits: u8) -> Ticket {
        self.record(Record::Split { group_bits })
    }

    /// Creates or replaces a group's log, with an empty tail. Its chunks stay.
    pub fn reset(
        &mut self,
        group: GroupId,
        state: CopyState,
        commit: Position,
        requests: Requests,
    ) -> Ticket {
        self.await_patches(group, state);
        let is_suspect =
            state != CopyState::Complete && self.log(group).is_some_and(|log| log.is_suspect);
        self.record(Record::Reset { group, state, commit, requests, is_suspect })
    }

    pub fn set_state(&mut self, group: GroupId, state: CopyState) -> Ticket {
        self.await_patches(group, state);
        self.record(Record::SetState { group, state })
    }

    /// Forgets a group's log and frees its chunks.
    pub fn remove(&mut self, group: GroupId) -> Ticket {
        self.record(Record::Remove { group })
    }

    /// [`Store::remove`] in steps, for a group with many chunks: frees up to `most`, and says
    /// whether the group is now gone. Until then its copy is incomplete.
    pub fn remove_gradually(&mut self, group: GroupId, most: usize) -> bool {
        let keys: Vec<_> = self.chunks(group, None).take(most).map(|(key, _)| key).collect();
        if keys.len() < most {
            self.remove(group);
            return true;
        }
        self.set_state(group, CopyState::Incomplete);
        self.free(&keys);
        false
    }

    /// Adds to the tail, and reserves a slot if applying the entry could need one.
    pub fn append(&mut self, group: GroupId, entry: Entry) -> Result<Ticket, NoSpace> {
        match self.core.state.extents.spare.first() {
            Some(&extent) if fills_a_segment(&entry) => self.place(group, entry, extent),
            _ => self.try_record(Record::Append { group, entry }),
        }
    }

    /// Discards the entries after `sequence`.
    pub fn truncate(&mut self, group: GroupId, sequence: u64) -> Ticket {
        self.record(Record::Truncate { group, sequence })
    }

    /// Applies the entries up to `sequence`, which need not be durable yet: see
    /// [`Entry::version_after`]. It causes no disk write of its own, and rides with the next.
    pub fn commit(&mut self, group: GroupId, sequence: u64) {
        let oldest = self.log(group).and_then(|log| log.tail.front());
        if oldest.is_some_and(|entry| entry.position.sequence <= sequence) {
            self.record(Record::Commit { group, sequence });
        }
    }

    /// Sets a version outside the log. [`Position::ZERO`] frees the chunk; any other allocates it.
    pub fn set_version(&mut self, key: ChunkKey, version: Position) -> Result<Ticket, NoSpace> {
        self.try_record(Record::SetVersion { key, version })
    }

    /// Overwrites blocks of an allocated chunk outside the log, leaving its version. A hole makes
    /// a hole, and a block marked damaged reads as damaged from then on.
    ///
    /// While the chunk is unsynced and its group's copy is not complete, the bytes bypass the
    /// journal. A crash may then leave them damaged and the chunk unsynced, whatever version it was
    /// given since, unless the copy was durably declared complete.
    pub fn patch(&mut self, key: ChunkKey, blocks: Blocks) -> Ticket {
        assert!(blocks.span().is_valid());
        let log = self.log(key.group(self.group_bits()));
        let is_direct = self.version(key) == Position::UNSYNCED
            && log.is_none_or(|log| log.state != CopyState::Complete);
        let Blocks { first, sums, mut data } = blocks;
        for (sums, first) in
            sums.chunks(MOST_BLOCKS.into()).zip((first..).step_by(MOST_BLOCKS.into()))
        {
            let len = sums.iter().filter(|sum| sum.has_bytes()).count() * BLOCK_SIZE;
            let blocks = Blocks { first, sums: sums.into(), data: data.split_to(len) };
            if is_direct {
                self.patch_directly(key, blocks);
            } else {
                self.record(Record::Patch { key, blocks });
            }
        }
        self.core.journal.last()
    }

    /// Frees up to `most` chunks of these volumes, and says how many it freed.
    pub fn purge(&mut self, deleted: &VolumeSet, most: usize) -> usize {
        let keys: Vec<_> = self.core.state.index.in_volumes(deleted).take(most).collect();
        self.free(&keys);
        keys.len()
    }

    /// See [`Requests::forget`]. It is not journalled, since to remember them again does no harm.
    pub fn forget_gateways(&mut self, has_ended: impl Fn(GatewayId, Incarnation) -> bool) {
        for log in self.core.state.logs.values_mut() {
            Arc::make_mut(log).requests.forget(&has_ended);
        }
    }

    /// Journals an empty record, and with it all that came before. Also probes an idle disk.
    pub fn sync(&mut self) -> Ticket {
        self.record(Record::Sync)
    }

    pub(crate) fn record(&mut self, record: Record) -> Ticket {
        self.try_record(record).expect("it needs no slot")
    }

    fn try_record(&mut self, mut record: Record) -> Result<Ticket, NoSpace> {
        match self.core.state.check(&record) {
            Ok(()) => {}
            Err(Refusal::NoSpace) => return Err(NoSpace),
            Err(Refusal::Invalid) => panic!("the caller has checked {record:?}"),
        }
        if let Some((_, blocks)) = record.payload() {
            blocks.data = self.arena.copy(&blocks.data);
        }
        self.checkpoints.cut_if_due(&mut self.core);
        let ticket = self.core.journal.push(&mut record);
        if !matches!(record, Record::Sync) {
            self.changed = ticket;
        }
        self.core.state.apply(record);
        Ok(ticket)
    }

    /// The bytes are not copied, as they are held only until the entry is committed.
    fn place(&mut self, group: GroupId, entry: Entry, extent: Extent) -> Result<Ticket, NoSpace> {
        let Op::Write(blocks) = &entry.op else { unreachable!("it fills a segment") };
        let (name, data) = (name_of(&entry), blocks.data.clone());
        let ticket = self.try_record(Record::Place { group, entry, extent })?;
        self.placing.push(ticket, name, extent, data);
        Ok(ticket)
    }

    fn patch_directly(&mut self, key: ChunkKey, blocks: Blocks) {
        let ticket = self.record(Record::Direct { key, blocks: blocks.clone() });
        self.core.state.unjournalled += blocks.data.len() as u64 / BLOCK;
        let generation = self.core.state.dirty.open_number();
        let order = Order { ticket, generation, fence: self.reads.fence() };
        self.direct.push(order, key, blocks, &self.core);
    }

    fn free(&mut self, keys: &[ChunkKey]) {
        for &key in keys {
            self.record(Record::SetVersion { key, version: Position::ZERO });
        }
    }

    fn await_patches(&mut self, group: GroupId, state: CopyState) {
        if state == CopyState::Complete
            && let Some(patch) = self.direct.newest_in(group, self.group_bits())
        {
            self.core.journal.wait_for_patch(patch);
        }
    }
}
