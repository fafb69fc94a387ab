//! The logs and chunks as of the latest record, and what each record does to them.

mod chunks;
mod logs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId, Incarnation, Rewrites};
use ballast_wire::buffer::Buffer;
use ballast_wire::{
    Blocks, Checksum, ChecksumKey, CopyState, Entry, MAX_BLOCKS, Op, Position, Rewind, Signature,
};
use bytes::Bytes;

use self::logs::Logs;
pub use self::logs::SharedLogs;
use crate::Log;
use crate::claims::{Claims, Grants, Holding, SegmentKey, fills_a_segment, name_of};
use crate::deletions::Deletions;
use crate::dirty::Dirty;
use crate::extents::{Extents, Release};
use crate::frame::Item;
use crate::index::Index;
use crate::layout::Extent;
use crate::record::{Record, payload_of};

pub const MAX_GROUP_BITS: u8 = 24;
/// Far more than a node ever holds. It bounds what one split can allocate.
const MAX_LOGS: usize = 1 << 18;
/// What an entry is charged in the tail budget besides its data, which may be none.
pub const ENTRY_OVERHEAD: usize = 128;
/// The [`tail_weight`] of the largest entry.
pub const MAX_ENTRY_WEIGHT: usize = ENTRY_OVERHEAD + MAX_BLOCKS as usize * BLOCK_SIZE;

#[derive(Debug)]
pub struct State {
    pub logs: Logs,
    pub index: Index,
    pub extents: Extents,
    pub claims: Claims,
    pub dirty: Dirty,
    /// Segments that have lost some blocks, and may have none left. No checkpoint keeps these.
    pub thinned: BTreeSet<SegmentKey>,
    /// Nor these: chunks that have been left with nothing but holes.
    pub emptied: BTreeSet<ChunkKey>,
    /// Nor these: the true checksums of the entries in tails whose bytes have rotted in the journal.
    pub rotten: BTreeMap<(ChunkKey, Position), Blocks>,
    pub incarnation: Incarnation,
    pub checksum_key: ChecksumKey,
    pub rewrites: Arc<Rewrites>,
    pub deletions: Arc<Deletions>,
    pub signature: Option<Arc<Signature>>,
    pub damaged: bool,
    /// No checkpoint keeps this. To forget it is safe.
    pub was_stopped_cleanly: bool,
    pub tail_bytes: usize,
    /// How many entries in tails will each make a chunk.
    pub chunks_to_come: u32,
    /// Counts changes to blocks and chunks that cost memory but next to nothing in the journal.
    pub unjournalled: u64,
    /// Counts the blocks of direct patches.
    pub patched: u64,
}

impl State {
    /// With no logs.
    pub fn new(index: Index, extents: Extents) -> Self {
        let (logs, claims, dirty, thinned, incarnation) = Default::default();
        let (damaged, was_stopped_cleanly, tail_bytes, chunks_to_come, unjournalled) =
            Default::default();
        Self {
            logs,
            index,
            extents,
            claims,
            dirty,
            thinned,
            emptied: BTreeSet::new(),
            rotten: BTreeMap::new(),
            incarnation,
            checksum_key: ChecksumKey::default(),
            rewrites: Arc::default(),
            deletions: Arc::default(),
            signature: None,
            damaged,
            was_stopped_cleanly,
            tail_bytes,
            chunks_to_come,
            unjournalled,
            patched: 0,
        }
    }

    /// Whether the store could have written this record now. One from the disk may be forged.
    pub fn accepts(&self, record: &Record) -> bool {
        match record {
            Record::Append { group, entry, grants } => {
                self.follows(*group, entry)
                    && self.are_granted(self.lacking(entry.key, entry.op.stored_segments()), grants)
            }
            Record::Place { group, entry, extent } => {
                self.follows(*group, entry)
                    && fills_a_segment(&entry.op)
                    && self.extents.is_unused(*extent)
            }
            Record::SetDisputes { disputes, .. } => disputes.iter().all(|it| it.1.is_valid()),
            Record::Keep { sums, .. } => sums.span().is_valid(),
            Record::Patch { key, blocks, grants }
            | Record::Direct { key, blocks, grants }
            | Record::Expect { key, blocks, grants } => {
                blocks.span().is_valid()
                    && self.are_granted(self.lacking_for_patch(*key, blocks), grants)
            }
            Record::Split { group_bits } => {
                let more = group_bits.saturating_sub(self.index.group_bits());
                *group_bits <= MAX_GROUP_BITS && self.logs.len() << more <= MAX_LOGS
            }
            _ => true,
        }
    }

    /// Applies a record that was read from the disk, if the state accepts it. Says whether it did.
    pub fn replay(&mut self, mut record: Record) -> bool {
        if let Some((_, blocks)) = record.payload() {
            // Or it would keep the whole buffer that it was read into.
            blocks.data = Buffer::copy(&blocks.data);
        }
        let is_accepted = self.accepts(&record);
        if is_accepted {
            self.apply(record);
        }
        is_accepted
    }

    /// The state must [accept](State::accepts) the record.
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Append { group, entry, grants } => {
                for (segment, extent) in grants {
                    self.extents.take(extent);
                    self.claims.segments.entry((entry.key, segment)).or_default().extent =
                        Some(extent);
                }
                self.append(group, entry);
            }
            Record::Place { group, entry, extent } => {
                self.hold(&entry, extent);
                self.append(group, entry);
            }
            Record::Commit { group, sequence } => self.commit(group, sequence),
            Record::Truncate { group, sequence } => self.truncate(group, Some(sequence)),
            Record::Reset { group, state, commit, requests, is_suspect, has_damage } => {
                self.truncate(group, None);
                let log = self.logs.get_or_create(group);
                log.set_state(state);
                (log.commit, log.requests) = (commit, requests);
                (log.is_suspect, log.has_damage) = (is_suspect, has_damage);
            }
            Record::SetState { group, state } => {
                if let Some(log) = self.logs.get_mut(group) {
                    log.set_state(state);
                    log.is_suspect &= state != CopyState::Complete;
                }
            }
            Record::SetHasDamage { group, has_damage } => {
                if let Some(log) = self.logs.get_mut(group) {
                    log.has_damage = has_damage;
                    log.kept.retain(|_| has_damage);
                }
            }
            Record::Keep { group, key, sums } => {
                self.logs
                    .get_mut(group)
                    .into_iter()
                    .for_each(|log| log.kept.push((key, sums.clone())));
            }
            Record::SetDisputes { group, disputes } => {
                if let Some(log) = self.logs.get_mut(group) {
                    log.disputes = disputes;
                }
            }
            Record::SetGaps { group, gaps } => {
                if let Some(log) = self.logs.get_mut(group) {
                    log.gaps = gaps;
                }
            }
            Record::SetLacks { group, lacks } => {
                self.logs.get_mut(group).into_iter().for_each(|log| log.lacks = lacks);
            }
            Record::NoteReach { group, reach } => self.note_reach(group, reach),
            Record::Remove { group } => self.remove(group),
            Record::Split { group_bits } => self.split(group_bits),
            Record::SetVersion { key, version } => self.change(key, |_| version, |_, _| {}),
            Record::Patch { key, mut blocks, grants }
            | Record::Direct { key, mut blocks, grants }
            | Record::Expect { key, mut blocks, grants } => {
                let data = std::mem::take(&mut blocks.data);
                self.change(key, |same| same, |state, it| state.write(it, &blocks, data, &grants));
            }
            Record::SetIncarnation(incarnation) => {
                (self.incarnation, self.damaged, self.was_stopped_cleanly) =
                    (incarnation, false, false);
            }
            Record::Signature(signature) => self.signature = Some(signature),
            Record::Rewrites(news) => Arc::make_mut(&mut self.rewrites).merge(&news),
            Record::Deletions(note) => Arc::make_mut(&mut self.deletions).apply(note),
            Record::SetChecksumKey(key) => self.checksum_key = key,
            Record::Damaged => self.damaged = true,
            Record::Sync => {}
            Record::CleanStop => self.was_stopped_cleanly = true,
        }
    }

    /// After damage any chunk may be missing, out of date, or lie over another's bytes. All is kept,
    /// since catch-up fetches only the blocks that are wrong. No record says this, so the next
    /// checkpoint must write a whole image.
    pub fn distrust(&mut self) {
        self.index.set_every_version(Position::UNSYNCED);
        for (key, _) in self.index.iter() {
            let group = key.group(self.index.group_bits());
            self.logs.get_or_create(group);
        }
        for (_, log) in self.logs.iter_mut() {
            (log.state, log.is_suspect) = (CopyState::Incomplete, true);
        }
        self.damaged = true;
    }

    /// A damaged store has had the group's entries up to `commit`, and can still show up any copy that lacks them.
    pub fn note_lost_commit(&mut self, group: GroupId, commit: Position) {
        if let Some(&Log { has_damage, .. }) =
            self.logs.get(group).filter(|log| log.commit < commit)
        {
            let (state, requests) = (CopyState::Unfinished, Default::default());
            self.apply(Record::Reset {
                group,
                state,
                commit,
                requests,
                is_suspect: true,
                has_damage,
            });
        }
    }

    pub fn note_reach(&mut self, group: GroupId, reach: Position) {
        if let Some(log) = self.logs.get_mut(group).filter(|log| log.commit < reach) {
            log.reach = log.reach.max(Some(reach));
        }
    }

    fn follows(&self, group: GroupId, entry: &Entry) -> bool {
        let next = self.logs.get(group).and_then(|log| log.last().sequence.checked_add(1));
        let is_own = || entry.key.group(self.index.group_bits()) == group;
        next == Some(entry.position.sequence)
            && entry.span().is_none_or(|span| span.is_valid() && is_own())
    }

    fn are_granted(&self, lacking: impl Iterator<Item = u8>, grants: &Grants) -> bool {
        let is_own = |(at, (_, extent)): (usize, &(u8, Extent))| {
            self.extents.is_unused(*extent) && grants[..at].iter().all(|other| other.1 != *extent)
        };
        lacking.eq(grants.iter().map(|grant| grant.0)) && grants.iter().enumerate().all(is_own)
    }

    /// Puts `entry` in the place of its like, whose bytes were lost. They are written when it is applied.
    pub fn restore(&mut self, group: GroupId, entry: Entry) {
        let is_like = |own: &&mut Entry| {
            let Op::Write(blocks) = &entry.op else { return false };
            let bare = Op::Write(Blocks { data: Bytes::new(), ..blocks.clone() });
            **own == Entry { op: bare, ..entry.clone() }
        };
        let log = self.logs.get_mut(group);
        if let Some(own) = log.and_then(|log| log.tail.iter_mut().find(is_like))
            && let Some(holding) = self.claims.held.get_mut(&name_of(&entry))
        {
            (*own, holding.is_restored) = (entry, true);
        }
    }

    fn append(&mut self, group: GroupId, entry: Entry) {
        self.charge(&entry);
        self.logs.get_mut(group).expect("checked").tail.push_back(entry);
    }

    fn hold(&mut self, entry: &Entry, extent: Extent) {
        let is_borrowed = self.lacking(entry.key, entry.op.stored_segments()).next().is_none();
        self.extents.take(extent);
        if is_borrowed {
            self.extents.borrow();
        }
        // An entry comes without its bytes only from the disk.
        let is_written = entry.data_len() == 0;
        let holding = Holding { extent, is_written, is_restored: false, is_borrowed };
        self.claims.held.insert(name_of(entry), holding);
    }

    fn commit(&mut self, group: GroupId, sequence: u64) {
        while let Some(log) = self.logs.get_mut(group)
            && let Some(mut entry) =
                log.tail.pop_front_if(|entry| entry.position.sequence <= sequence)
        {
            assert_eq!(entry.position.sequence, log.commit.sequence + 1, "a log has no gaps");
            log.commit = entry.position;
            log.tail.rewind();
            if let Some(request) = entry.request {
                log.requests.record(request);
            }
            self.apply_entry(&mut entry);
            self.leave_tail(&entry);
        }
    }

    /// Takes the entry's bytes, and leaves the rest of it.
    fn apply_entry(&mut self, entry: &mut Entry) {
        if let Op::Noop = entry.op {
            return;
        }
        let holding = self.claims.holding(entry);
        let data = payload_of(entry).map(|(_, blocks)| std::mem::take(&mut blocks.data));
        let data = data.unwrap_or_default();
        let version = |before| entry.version_after(before);
        self.change(entry.key, version, |state, chunk| match (&entry.op, holding) {
            (Op::Write(blocks), Some(holding)) => state.place(chunk, blocks, data, holding),
            (Op::Write(blocks), None) => {
                state.write(chunk, blocks, data, &[]);
                // A checksum without its bytes reads as damaged too, and says which bytes would mend it.
                if let Some(sums) = state.rotten.remove(&(entry.key, entry.position)) {
                    let runs = blocks.runs(|sum| sum == Checksum::DAMAGED).filter(|run| run.1);
                    runs.for_each(|(run, _)| {
                        state.write(chunk, &sums.slice(run), Bytes::new(), &[])
                    });
                }
            }
            (Op::Zero(span), _) => state.fill(chunk, *span, Checksum::HOLE),
            (Op::Mask(span), _) => state.fill(chunk, *span, Checksum::ZEROED),
            (Op::Noop, _) => {}
        });
    }

    /// Discards the entries after `sequence`, or all of them.
    fn truncate(&mut self, group: GroupId, sequence: Option<u64>) {
        while let Some(log) = self.logs.get_mut(group)
            && let Some(entry) =
                log.tail.pop_back_if(|last| Some(last.position.sequence) > sequence)
        {
            if let Some(holding) = self.leave_tail(&entry) {
                self.release(holding.extent, Release::Replaced);
            }
        }
    }

    fn remove(&mut self, group: GroupId) {
        self.truncate(group, None);
        self.logs.remove(group);
        for (key, _) in self.index.in_group(group, ChunkKey::default()).collect::<Vec<_>>() {
            self.change(key, |_| Position::ZERO, |_, _| {});
        }
    }

    fn split(&mut self, group_bits: u8) {
        let old_bits = self.index.group_bits();
        if group_bits <= old_bits {
            return;
        }
        self.index.split(group_bits);
        for (parent, log) in std::mem::take(&mut self.logs).share() {
            let children = (0..1 << (group_bits - old_bits)).map(|at| parent.0 | at << old_bits);
            for child in children.map(GroupId) {
                let mut log = Log::clone(&log);
                log.kept.retain(|(key, _)| key.group(group_bits) == child);
                for entry in &mut log.tail {
                    if entry.key.group(group_bits) != child {
                        entry.op = Op::Noop;
                    }
                    self.charge(entry);
                }
                *self.logs.get_or_create(child) = log;
            }
            log.tail.iter().for_each(|entry| self.refund(entry));
        }
    }

    /// Returns the extent that the entry held, if it held one.
    fn leave_tail(&mut self, entry: &Entry) -> Option<Holding> {
        self.refund(entry);
        let holding = self.claims.holding(entry)?;
        self.claims.held.remove(&name_of(entry));
        if holding.is_borrowed {
            self.extents.repay();
        }
        Some(holding)
    }

    fn charge(&mut self, entry: &Entry) {
        self.tail_bytes += tail_weight(entry);
        self.chunks_to_come += u32::from(entry.makes_chunk());
        for segment in self.claimed_by(entry) {
            self.claims.segments.entry(segment).or_default().entries += 1;
        }
    }

    fn refund(&mut self, entry: &Entry) {
        self.tail_bytes -= tail_weight(entry);
        self.chunks_to_come -= u32::from(entry.makes_chunk());
        for segment in self.claimed_by(entry) {
            let claim = self.claims.segments.get_mut(&segment).expect("it was charged");
            claim.entries -= 1;
            if claim.entries == 0
                && let Some(extent) = self.claims.segments.remove(&segment).and_then(|it| it.extent)
            {
                self.release(extent, Release::Trimmed);
            }
        }
    }

    fn claimed_by(&self, entry: &Entry) -> impl Iterator<Item = SegmentKey> + use<> {
        let (key, holds) = (entry.key, self.claims.holding(entry).is_some());
        entry.op.stored_segments().filter(move |_| !holds).map(move |segment| (key, segment))
    }
}

/// What an entry adds to [`Store::tail_bytes`](crate::Store::tail_bytes). It does not go by its bytes,
/// which an entry in an extent lacks while the journal is being replayed.
pub fn tail_weight(entry: &Entry) -> usize {
    match &entry.op {
        Op::Write(blocks) => ENTRY_OVERHEAD + blocks.sums.len() * BLOCK_SIZE,
        _ => ENTRY_OVERHEAD,
    }
}
