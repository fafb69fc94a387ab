//! Changes. Each becomes a record, which is journalled and applied.

use std::sync::Arc;

use arrayvec::ArrayVec;
use ballast_map::{
    CHUNK_BLOCKS, CHUNK_SEGMENTS, ChunkKey, GatewayId, GroupId, Incarnation, Map, Recall, Rewrites,
    Span, VolumeSet,
};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::Gaps;
use ballast_wire::{
    Blocks, ChecksumKey, CopyState, Entry, MAX_BLOCKS, Op, Position, Requests, Signature,
};

use crate::claims::{Grants, fills_a_segment, name_of};
use crate::direct::Order;
use crate::layout::{BLOCK, Extent};
use crate::record::Record;
use crate::{NoSpace, OtherKey, Store, Ticket};

/// For each group, since every checkpoint holds them all.
const MAX_DISPUTES: usize = 16;

/// The numbers of some of a chunk's segments.
type Segments = ArrayVec<u8, CHUNK_SEGMENTS>;

impl Store {
    /// Gives a new store its cluster's key, for good. No block may come until a later ticket is durable.
    pub fn adopt_checksum_key(&mut self, key: ChecksumKey) -> Result<(), OtherKey> {
        if *self.checksum_key() == ChecksumKey::default() {
            self.record(Record::SetChecksumKey(key));
        }
        if *self.checksum_key() == key { Ok(()) } else { Err(OtherKey) }
    }

    /// Records the node's new incarnation, which is then part of the disk's mark.
    pub fn set_incarnation(&mut self, incarnation: Incarnation) -> Ticket {
        let ticket = self.record(Record::SetIncarnation(incarnation));
        self.next_incarnations.push_back((ticket, incarnation));
        ticket
    }

    /// Says that this incarnation will acknowledge nothing more.
    pub fn record_clean_stop(&mut self) -> Ticket {
        self.record(Record::CleanStop)
    }

    /// Keeps those that are new. They are durable no later than any change that follows.
    pub fn keep_rewrites(&mut self, rewrites: &Rewrites) {
        let known = self.rewrites().latest();
        if rewrites.latest() > known {
            self.record(Record::Rewrites(Box::new(rewrites.after(known))));
        }
    }

    /// All that it has been given to keep.
    pub fn rewrites(&self) -> &Rewrites {
        &self.core.state.rewrites
    }

    /// Notes the volumes or snapshots that the step to `map` has deleted, as durably as
    /// [`Self::keep_rewrites`].
    pub fn keep_deletions(&mut self, news: &VolumeSet, map: &Map) {
        if news.is_empty() {
            return;
        }
        for note in self.core.state.deletions.additions(news, map) {
            self.record(Record::Deletions(note));
        }
    }

    /// The same for all that have ever gone, which makes up for any that a checkpoint had no room for.
    pub fn keep_all_deletions(&mut self, map: &Map) {
        // Otherwise all that it has forgotten would count as the latest, and crowd those out.
        if let Some(news) = map.deleted_since(self.deletions().1.until) {
            self.keep_deletions(&news, map);
        }
        self.keep_deletions(&map.deleted, map);
        if let Some(note) = self.core.state.deletions.completion() {
            self.record(Record::Deletions(note));
        }
    }

    /// Those that it knows are gone, and how much it has had to forget.
    pub fn deletions(&self) -> (&VolumeSet, Recall) {
        (self.core.state.deletions.known(), self.core.state.deletions.recall())
    }

    /// Keeps the signature of the latest map, if any change follows. It is durable no later than that.
    pub fn keep_signature(&mut self, signature: &Arc<Signature>) {
        if self.signature().is_none_or(|kept| kept != signature) {
            self.next_signature = Some(signature.clone());
        }
    }

    /// Journals that signature, though no change follows.
    pub fn record_signature(&mut self) -> Ticket {
        let record = self.next_signature.take().map_or(Record::Sync, Record::Signature);
        self.record(record)
    }

    /// Of a map that is at least as late as any under which the disk has been changed.
    pub fn signature(&self) -> Option<&Arc<Signature>> {
        self.core.state.signature.as_ref()
    }

    /// Moves the disk on to a later format, before any further record. An older program then refuses it.
    pub fn use_format(&mut self, format: ballast_map::Format) {
        self.checkpoints.use_format(format, &self.core);
        self.is_stirred = true;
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
        let has_damage = self.log(group).is_some_and(|log| log.has_damage);
        self.record(Record::Reset { group, state, commit, requests, is_suspect, has_damage })
    }

    /// Records [`Log::has_damage`](crate::Log::has_damage), if that changes it.
    pub fn set_has_damage(&mut self, group: GroupId, has_damage: bool) {
        if self.log(group).is_some_and(|log| log.has_damage != has_damage) {
            self.record(Record::SetHasDamage { group, has_damage });
        }
    }

    /// Records the first few of [`Log::disputes`](crate::Log::disputes), if that changes them.
    /// They must come in order.
    pub fn set_disputes(&mut self, group: GroupId, all: impl Iterator<Item = (ChunkKey, Span)>) {
        let disputes: Vec<_> = all.take(MAX_DISPUTES).collect();
        if self.log(group).is_some_and(|log| log.disputes != disputes) {
            self.record(Record::SetDisputes { group, disputes });
        }
    }

    /// The blocks that may be in dispute. If the list is full, that is all that come after it too.
    pub fn disputes(&self, group: GroupId) -> impl Iterator<Item = (ChunkKey, Span)> {
        let listed = self.log(group).map_or(&[][..], |log| &log.disputes);
        let beyond = listed.get(MAX_DISPUTES - 1).into_iter().flat_map(move |&(key, last)| {
            let rest = Span { count: CHUNK_BLOCKS - last.first, ..last };
            let later = self.chunks(group, Some(key)).map(|(key, _)| (key, Span::WHOLE));
            [(key, rest)].into_iter().chain(later)
        });
        listed.iter().copied().chain(beyond)
    }

    /// Records [`Log::gaps`](crate::Log::gaps), if that changes them.
    pub fn set_gaps(&mut self, group: GroupId, gaps: Gaps) {
        if self.log(group).is_some_and(|log| log.gaps != gaps) {
            self.record(Record::SetGaps { group, gaps });
        }
    }

    /// Records [`Log::lacks`](crate::Log::lacks), if that changes it.
    pub fn set_lacks(&mut self, group: GroupId, lacks: Option<(Position, Pass)>) {
        if self.log(group).is_some_and(|log| log.lacks != lacks) {
            self.record(Record::SetLacks { group, lacks });
        }
    }

    /// Raises [`Log::reach`](crate::Log::reach). A disk of format 8 keeps that only in memory.
    pub fn note_reach(&mut self, group: GroupId, reach: Position) {
        if self.format_in_use() < ballast_map::Format::NINE {
            self.core.state.note_reach(group, reach);
        } else if self.log(group).is_some_and(|log| log.commit < reach) {
            self.record(Record::NoteReach { group, reach });
        }
    }

    /// Records whether the group's copy is complete.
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
        self.set_state(group, CopyState::Unfinished);
        self.free(&keys);
        false
    }

    /// Adds to the tail, and sets aside whatever space applying the entry could need.
    ///
    /// The entry's bytes are held as they are until a checkpoint, so they should be a
    /// [`Buffer`](ballast_wire::buffer::Buffer): aligned, and no part of anything larger.
    pub fn append(&mut self, group: GroupId, entry: Entry) -> Result<Ticket, NoSpace> {
        assert!(entry.span().is_none_or(|span| span.is_valid()));
        let needed: Segments = self.segments_needed(entry.key, &entry.op).collect();
        if !needed.is_empty() || matches!(entry.op, Op::Mask(_)) {
            self.check_room(entry.key, needed.len())?;
        }
        let extents = &self.core.state.extents;
        if fills_a_segment(&entry.op)
            && (!needed.is_empty() || extents.can_borrow())
            && let Some(extent) = extents.first_clean()
        {
            return Ok(self.place(group, entry, extent));
        }
        let grants = self.grant(needed);
        Ok(self.record(Record::Append { group, entry, grants }))
    }

    /// Gives an entry that [has lost its bytes](Entry::has_lost_bytes) those of another copy. Until
    /// the entry has been applied and checkpointed, a restart loses them again.
    pub fn restore(&mut self, group: GroupId, entry: Entry) {
        self.core.state.restore(group, entry);
    }

    /// Discards the entries after `sequence`.
    pub fn truncate(&mut self, group: GroupId, sequence: u64) -> Ticket {
        let applied = self.log(group).map_or(0, |log| log.commit.sequence);
        assert!(sequence >= applied, "an applied entry is never truncated");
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

    /// Sets a version outside the log. [`Position::ZERO`] frees the chunk; any other creates it.
    pub fn set_version(&mut self, key: ChunkKey, version: Position) -> Result<Ticket, NoSpace> {
        if version != Position::ZERO {
            self.check_room(key, 0)?;
        }
        Ok(self.record(Record::SetVersion { key, version }))
    }

    /// Overwrites blocks of an allocated chunk outside the log, leaving its version. A hole makes
    /// a hole, and a block marked damaged reads as damaged from then on. Blocks that come without
    /// their bytes take the checksums alone, and so read as damaged unless they were right already.
    ///
    /// While the chunk is unsynced and its group's copy is not complete, the bytes bypass the
    /// journal. A crash may then leave them damaged and the chunk unsynced, whatever version it was
    /// given since, unless the copy was durably declared complete.
    pub fn patch(&mut self, key: ChunkKey, blocks: Blocks) -> Result<Ticket, NoSpace> {
        assert!(blocks.span().is_valid());
        // Piece by piece, since blocks that leave a whole segment uniform may not do so in parts.
        let pieces = blocks.span().blocks().step_by(MAX_BLOCKS.into()).map(|first| {
            blocks.slice(Span { first, count: MAX_BLOCKS.min(blocks.span().blocks().end - first) })
        });
        let needed = pieces.clone().map(|piece| self.segments_needed_to_patch(key, &piece).count());
        if needed.sum::<usize>() > self.core.state.extents.available() as usize {
            return Err(NoSpace);
        }
        let log = self.log(key.group(self.group_bits()));
        let is_direct = self.version(key) == Position::UNSYNCED
            && log.is_none_or(|log| log.state != CopyState::Complete);
        for blocks in pieces {
            let grants = self.grant(self.segments_needed_to_patch(key, &blocks).collect());
            if blocks.data.is_empty() && blocks.sums.iter().any(|sum| sum.has_bytes()) {
                self.record(Record::Expect { key, blocks, grants });
            } else if is_direct {
                self.patch_directly(key, blocks, grants);
            } else {
                self.record(Record::Patch { key, blocks, grants });
            }
        }
        Ok(self.core.journal.last())
    }

    /// Frees up to `most` chunks of these volumes, and says how many it freed.
    pub fn purge(&mut self, deleted: &VolumeSet, most: usize) -> usize {
        let keys: Vec<_> = self.core.state.index.in_volumes(deleted).take(most).collect();
        self.free(&keys);
        keys.len()
    }

    /// See [`Requests::forget`]. It is not journalled, since to remember them again does no harm.
    pub fn forget_gateways(
        &mut self,
        has_ended: impl Fn(GatewayId, Incarnation) -> bool,
        is_away: impl Fn(GatewayId) -> bool,
    ) {
        for (_, log) in self.core.state.logs.iter_mut() {
            log.requests.forget(&has_ended, &is_away);
        }
    }

    /// See [`Requests::trim_set_aside`]. It is not journalled either.
    pub fn trim_ended_gateways(&mut self, items: usize) {
        self.core.state.logs.iter_mut().for_each(|(_, log)| log.requests.trim_set_aside(items));
    }

    /// Journals an empty record, and with it all that came before. Also probes an idle disk.
    pub fn sync(&mut self) -> Ticket {
        self.record(Record::Sync)
    }

    pub(crate) fn record(&mut self, mut record: Record) -> Ticket {
        let is_change = !matches!(record, Record::Commit { .. } | Record::Sync);
        if let Some(signature) = self.next_signature.take_if(|_| is_change) {
            self.record(Record::Signature(signature));
        }
        assert!(self.core.state.accepts(&record), "the caller has checked {record:?}");
        self.is_stirred = true;
        self.checkpoints.close_if_due(&mut self.core);
        let ticket = self.core.journal.push(&mut record);
        if !matches!(record, Record::Sync) {
            self.changed = ticket;
        }
        self.core.state.apply(record);
        ticket
    }

    /// Whether the chunk may exist, and take so many more segments.
    fn check_room(&self, key: ChunkKey, segments: usize) -> Result<(), NoSpace> {
        let state = &self.core.state;
        let may_exist =
            state.index.count() < self.capacity_segments() || self.version(key) != Position::ZERO;
        (may_exist && segments <= state.extents.available() as usize).then_some(()).ok_or(NoSpace)
    }

    fn grant(&mut self, segments: Segments) -> Grants {
        if segments.is_empty() {
            return Grants::new();
        }
        let extents = self.core.state.extents.choose(segments.len());
        segments.into_iter().zip(extents).collect()
    }

    fn place(&mut self, group: GroupId, entry: Entry, extent: Extent) -> Ticket {
        let Op::Write(blocks) = &entry.op else { unreachable!("it fills a segment") };
        let (name, data) = (name_of(&entry), blocks.data.clone());
        let ticket = self.record(Record::Place { group, entry, extent });
        self.placing.push(ticket, name, extent, data);
        ticket
    }

    fn patch_directly(&mut self, key: ChunkKey, blocks: Blocks, grants: Grants) {
        let ticket = self.record(Record::Direct { key, blocks: blocks.clone(), grants });
        self.core.state.patched += blocks.data.len() as u64 / BLOCK;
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
