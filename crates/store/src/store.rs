//! The store's face: each call becomes a record, and each completion goes to the part that asked.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId, Incarnation, Span, VolumeSet};
use ballast_wire::{Blocks, CopyState, Entry, MOST_BLOCKS, Mark, Position, Requests};
use bytes::Bytes;

use crate::arena::Arena;
use crate::cache::Cache;
use crate::checkpoint::Checkpoints;
use crate::device::{Io, IoClass, IoId, IoResult};
use crate::direct::{Direct, Order};
use crate::extents::{fills_a_segment, name_of};
use crate::frame::Item;
use crate::journal::{Journal, Outside};
use crate::layout::{BLOCK, Extent, Layout, Place};
use crate::ops::{Ops, Purpose};
use crate::place::Placing;
use crate::read::{Reads, Request};
use crate::record::{Record, payload_of};
use crate::scrub::Scrub;
use crate::state::{Refusal, State};
use crate::sums::Sums;
use crate::{Label, Log, NoSpace, OpenError, ReadId, Scrubbed, Stats, Ticket, Want};

/// What reads, patches, checkpoints and scrubs all work on.
pub(crate) struct Core {
    pub layout: Layout,
    pub state: State,
    pub sums: Sums,
    pub cache: Cache,
    pub journal: Journal,
    pub ops: Ops,
    pub most_loose_sums: usize,
}

impl Core {
    pub fn offset_of(&self, place: Place) -> u64 {
        self.layout.offset_of(place, self.state.extents.of(place.segment()))
    }

    /// Advances as work for checkpoints piles up, in blocks of the journal or their like.
    pub fn clock(&self) -> u64 {
        self.journal.end() + self.state.unjournalled / 2
    }
}

pub struct Store {
    pub(crate) core: Core,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) reads: Reads,
    pub(crate) placing: Placing,
    pub(crate) direct: Direct,
    pub(crate) scrub: Option<Scrub>,
    /// For data, which lives until its checkpoint.
    pub(crate) arena: Arena,
    /// The last record that changed anything.
    pub(crate) changed: Ticket,
    /// The durable incarnation, and whether damage has been met since.
    pub(crate) durable_marks: (Incarnation, bool),
    /// Those that are not durable yet.
    pub(crate) incarnations: VecDeque<(Ticket, Incarnation)>,
    pub(crate) is_faulty: bool,
}

impl Store {
    pub fn label(&self) -> Label {
        self.checkpoints.root().label
    }

    /// Recovery met damage that may have cost durable changes. It goes on saying so, across
    /// restarts, until [`Store::set_incarnation`] is durable.
    pub fn was_damaged(&self) -> bool {
        self.durable_marks.1
    }

    /// A write or flush has failed. No later ticket will become durable.
    pub fn is_faulty(&self) -> bool {
        self.is_faulty
    }

    /// The durable incarnation and ticket.
    pub fn mark(&self) -> Mark {
        Mark { incarnation: self.durable_marks.0, records: self.durable().0 }
    }

    pub fn set_incarnation(&mut self, incarnation: Incarnation) -> Ticket {
        let ticket = self.record(Record::SetIncarnation(incarnation));
        self.incarnations.push_back((ticket, incarnation));
        ticket
    }

    pub fn capacity_chunks(&self) -> u32 {
        self.core.layout.slots
    }

    /// Not counting those reserved by entries in tails.
    pub fn free_chunks(&self) -> u32 {
        self.core.state.index.available()
    }

    /// Bytes held in memory for changes that are not yet durable. The store accepts whatever it is
    /// given; the caller stops giving when this is large.
    pub fn backlog(&self) -> usize {
        // Trims fill generations without filling the journal, which otherwise holds them to four.
        let surplus = self.checkpoints.closed().saturating_sub(4);
        let generation = (self.core.layout.generation_blocks() * BLOCK) as usize;
        self.core.journal.backlog()
            + self.placing.backlog()
            + self.direct.backlog()
            + surplus * generation
    }

    /// How many bytes of data all tails together should hold.
    pub fn tail_budget(&self) -> usize {
        (self.core.layout.tail_blocks() * BLOCK) as usize
    }

    /// How many they may hold: enough for every group to have one entry beyond the budget. The
    /// caller keeps within it, or checkpoints do not fit and the store becomes faulty.
    pub fn tail_limit(&self) -> usize {
        (self.core.layout.most_tail_blocks() * BLOCK) as usize
    }

    /// How many bytes of data all tails together do hold, with a little added for each entry.
    pub fn tail_bytes(&self) -> usize {
        self.core.state.tail_bytes
    }

    pub fn group_bits(&self) -> u8 {
        self.core.state.index.group_bits()
    }

    /// Raises `group_bits`, atomically. Each child gets its parent's log, with entries for its
    /// siblings' chunks turned into no-ops.
    pub fn split(&mut self, group_bits: u8) -> Ticket {
        self.record(Record::Split { group_bits })
    }

    /// In order.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.core.state.logs.keys().copied()
    }

    pub fn log(&self, group: GroupId) -> Option<&Log> {
        self.core.state.logs.get(&group).map(Arc::as_ref)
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
        self.record(Record::Reset { group, state, commit, requests })
    }

    pub fn set_state(&mut self, group: GroupId, state: CopyState) -> Ticket {
        self.await_patches(group, state);
        self.record(Record::SetState { group, state })
    }

    /// Forgets a group's log and frees its chunks.
    pub fn remove(&mut self, group: GroupId) -> Ticket {
        self.record(Record::Remove { group })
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

    /// [`Position::ZERO`] if the chunk is not allocated.
    pub fn version(&self, key: ChunkKey) -> Position {
        self.core.state.index.version(key)
    }

    /// The group's chunks after `after`, with their versions, in key order.
    pub fn chunks(
        &self,
        group: GroupId,
        after: Option<ChunkKey>,
    ) -> impl Iterator<Item = (ChunkKey, Position)> {
        let index = &self.core.state.index;
        index.in_group(group, after).map(|(key, slot)| (key, index.get(slot).version))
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

    /// Whether patches to the group are on their way to their slots. To declare it complete now
    /// would hold up every later ticket until they are there.
    pub fn is_patching(&self, group: GroupId) -> bool {
        self.direct.newest_in(group, self.group_bits()).is_some()
    }

    /// Frees up to `most` chunks of these volumes, and says how many it freed.
    pub fn purge(&mut self, deleted: &VolumeSet, most: usize) -> usize {
        let keys: Vec<_> = self.core.state.index.in_volumes(deleted).take(most).collect();
        for &key in &keys {
            self.record(Record::SetVersion { key, version: Position::ZERO });
        }
        keys.len()
    }

    /// Starts a read of applied data. Each block comes back as it stood at some moment between now
    /// and [`Store::poll_read`], or marked damaged if it cannot be verified.
    pub fn read(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        self.reads.begin(Request { id, key, span, want, class: IoClass::Read }, &mut self.core);
    }

    /// [`Store::read`] for repair and scrub: its operations are [`IoClass::Background`].
    pub fn read_background(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        let class = IoClass::Background;
        self.reads.begin(Request { id, key, span, want, class }, &mut self.core);
    }

    /// Verifies the label, index and checkpoint on the disk, and rewrites whatever is damaged.
    pub fn scrub_metadata(&mut self) {
        self.scrub.get_or_insert_with(|| Scrub::new(&self.checkpoints));
    }

    /// What a finished [`Store::scrub_metadata`] found.
    pub fn poll_scrub(&mut self) -> Option<Scrubbed> {
        let found = self.scrub.as_ref()?.result(&self.core)?;
        self.scrub = None;
        Some(found)
    }

    pub fn stats(&self) -> &Stats {
        &self.core.ops.stats
    }

    pub fn poll_read(&mut self) -> Option<(ReadId, Blocks)> {
        self.reads.poll()
    }

    /// Journals an empty record, and with it all that came before. Also probes an idle disk.
    pub fn sync(&mut self) -> Ticket {
        self.record(Record::Sync)
    }

    /// Writes everything so far to its place. Checkpoints otherwise advance only as the journal
    /// does, so call this when writes have ceased. It costs nothing if nothing has changed.
    pub fn checkpoint(&mut self) {
        if self.changed > self.checkpoints.root().point.ticket {
            self.checkpoints.ask(&self.core);
        }
    }

    /// Every change up to this one is on stable storage.
    pub fn durable(&self) -> Ticket {
        self.core.journal.durable()
    }

    /// Call until it returns nothing, after a batch of changes: they are journalled together.
    pub fn poll_io(&mut self) -> Option<Io> {
        self.core.ops.poll().or_else(|| {
            self.pump();
            self.core.ops.poll()
        })
    }

    pub fn handle_io(&mut self, id: IoId, result: IoResult) {
        let purpose = self.core.ops.complete(id);
        let bytes = match result {
            Ok(bytes) => bytes,
            Err(_) if purpose.is_read() => {
                self.core.ops.stats.read_errors += 1;
                Bytes::new()
            }
            Err(error) => return self.fail(&error),
        };
        let core = &mut self.core;
        match purpose {
            Purpose::ReadData(read, piece) => self.reads.handle_data(read, piece, bytes),
            Purpose::ReadPage(read, page) => {
                self.reads.handle_page(read, page, &bytes, &mut core.cache)
            }
            // What the disk says of its writes can no longer be believed.
            _ if self.is_faulty => {}
            Purpose::Journal(position) => self.handle_journalled(position),
            Purpose::Place(ticket) => self.placing.handle_written(ticket, core),
            Purpose::Direct(first) => self.direct.handle_written(first, core),
            Purpose::Scrub => {
                self.scrub.as_mut().expect("it is reading").handle_read(&bytes, &self.checkpoints);
            }
            _ => self.checkpoints.handle_io(purpose, &bytes, core),
        }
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

    fn place(
        &mut self,
        group: GroupId,
        mut entry: Entry,
        extent: Extent,
    ) -> Result<Ticket, NoSpace> {
        let name = name_of(&entry);
        let (_, blocks) = payload_of(&mut entry).expect("it fills a segment");
        blocks.data = self.core.ops.scratch.copy(&blocks.data);
        let data = blocks.data.clone();
        let ticket = self.try_record(Record::Place { group, entry, extent })?;
        self.placing.push(ticket, name, extent, data);
        Ok(ticket)
    }

    fn patch_directly(&mut self, key: ChunkKey, mut blocks: Blocks) {
        blocks.data = self.core.ops.scratch.copy(&blocks.data);
        let ticket = self.record(Record::Direct { key, blocks: blocks.clone() });
        self.core.state.unjournalled += blocks.data.len() as u64 / BLOCK;
        let generation = self.core.state.dirty.open_number();
        let order = Order { ticket, generation, fence: self.reads.fence() };
        self.direct.push(order, key, blocks, &self.core);
    }

    fn await_patches(&mut self, group: GroupId, state: CopyState) {
        if state == CopyState::Complete
            && let Some(patch) = self.direct.newest_in(group, self.group_bits())
        {
            self.core.journal.wait_for_patch(patch);
        }
    }

    /// The journal goes first: it is what clients wait for.
    fn pump(&mut self) {
        if self.is_faulty {
            return;
        }
        let Self { core, checkpoints, reads, placing, direct, scrub, .. } = self;
        let patch = direct.oldest().map(|patch| patch.ticket);
        let outside = Outside { patch, entry: placing.oldest() };
        core.journal.pump(outside, &mut core.ops);
        placing.pump(core);
        direct.pump(core, reads, checkpoints.draining());
        if let Some(scrub) = scrub {
            scrub.pump(core, checkpoints);
        }
        let outcome = checkpoints.pump(core, reads, direct);
        // The checkpoint may have made room, or sealed a batch.
        core.journal.pump(outside, &mut core.ops);
        if outcome.is_err() || core.journal.is_jammed() {
            self.fail(&OpenError::Overflow);
        }
    }

    fn handle_journalled(&mut self, position: u64) {
        self.core.journal.handle_written(position);
        let durable = self.durable();
        while let Some((_, incarnation)) = self.incarnations.pop_front_if(|(at, _)| *at <= durable)
        {
            self.durable_marks = (incarnation, false);
        }
    }

    fn fail(&mut self, error: &dyn std::error::Error) {
        if !std::mem::replace(&mut self.is_faulty, true) {
            tracing::error!(%error, "the disk is faulty, and nothing more will be written to it");
        }
    }
}
