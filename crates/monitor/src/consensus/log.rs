//! The Raft log in memory: a snapshot, the entries after it, and what of them is yet to be saved.

use std::collections::{BTreeMap, BTreeSet};

use ballast_cast::Cast;
use ballast_map::{Format, Incarnation, Lineage, MonitorId};
use ballast_wire::Mark;
use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use super::Origin;
use crate::durable::{decode_any, encode_as, format_of};
use crate::{Save, Stored, StoredError};

/// The log is folded into a snapshot once it is twice the size of the last, and at least this.
const MIN_BYTES: usize = 16 << 10;
/// How much longer the log may grow before the leader waits for its own disk, to fold it.
const GRACE_BYTES: usize = 1 << 20;
/// What an entry costs in memory and on disk, beyond its data.
const ENTRY_OVERHEAD: usize = 128;

/// What a monitor must not forget having told others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Promises {
    /// Of the log, or while that is empty, of the one that it is to copy.
    pub origin: Option<Origin>,
    pub term: u64,
    pub vote: u64,
    pub lives: BTreeMap<MonitorId, u64>,
    /// How often the disk has been written.
    pub saves: u64,
    /// The lineage in which this monitor last knew that it had forgotten nothing that matters.
    pub sound_in: Option<Lineage>,
    /// A copy of the operator's setting, as a monitor that has just started has yet to apply its log.
    pub trust_disks: bool,
    /// Likewise a copy, of whether the nodes have shown the state to be outdated.
    pub is_outdated: bool,
    /// And of the dates on which they have.
    pub stops: BTreeSet<u64>,
}

impl Promises {
    pub fn mark(&self, of: MonitorId) -> Mark {
        let incarnation = Incarnation(self.lives.get(&of).copied().unwrap_or(0));
        Mark { incarnation, records: self.saves }
    }
}

#[derive(Default)]
pub struct Log {
    pub promises: Promises,
    snapshot: Snapshot,
    entries: Vec<Entry>,
    bytes: usize,
    unsaved: Unsaved,
    form: Form,
}

/// How the log's records are marked: with the latest format of anything that it has ever held. A
/// program that does not know that refuses it. Every write has the promises, which is where it looks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Form(Format);

impl Default for Form {
    fn default() -> Self {
        Self(Format::FROZEN)
    }
}

impl Form {
    /// Of a record, or of what a snapshot holds.
    fn of(record: &[u8]) -> Self {
        Self(format_of(record))
    }

    fn of_entry(entry: &Entry) -> Self {
        let is_ours = entry.entry_type == EntryType::EntryNormal;
        if is_ours { Self::of(&entry.data) } else { Self::default() }
    }

    fn encode(self, value: &impl Serialize) -> Bytes {
        encode_as(self.0, value)
    }

    fn to_record(self, message: &impl protobuf::Message) -> Bytes {
        self.encode(&Bytes::from(message.write_to_bytes().expect("Raft's types serialize")))
    }
}

#[derive(Default, PartialEq)]
struct Unsaved {
    promises: bool,
    snapshot: bool,
    /// The snapshot as it is to be written, if that has been worked out already.
    record: Option<Bytes>,
    entries_from: Option<u64>,
}

/// A snapshot that lacks only its state.
pub struct Fold(Snapshot);

/// A snapshot, and its record for the disk.
pub struct Folded {
    snapshot: Snapshot,
    record: Bytes,
}

impl Fold {
    pub fn complete(self, state: Bytes) -> Folded {
        let snapshot = Snapshot { data: state, ..self.0 };
        Folded { record: Form::of(&snapshot.data).to_record(&snapshot), snapshot }
    }
}

impl Folded {
    pub fn index(&self) -> u64 {
        self.snapshot.get_metadata().index
    }
}

/// The snapshot that a cluster starts from.
pub fn first_snapshot(voters: impl Iterator<Item = MonitorId>, state: Bytes) -> Snapshot {
    let voters = voters.map(|id| id.0).collect();
    snapshot(1, 1, ConfState { voters, ..ConfState::default() }, state)
}

fn snapshot(index: u64, term: u64, members: ConfState, data: Bytes) -> Snapshot {
    let mut snapshot = Snapshot { data, ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(members);
    snapshot
}

fn from_record<T: protobuf::Message>(record: &[u8]) -> Result<T, StoredError> {
    T::parse_from_carllerche_bytes(&decode_any::<Bytes>(record)?).map_err(|_| StoredError::Damaged)
}

impl Log {
    pub fn load(stored: Stored) -> Result<Self, StoredError> {
        let mut log = Self { form: Form::of(&stored.promises), ..Self::default() };
        if !stored.promises.is_empty() {
            log.promises = decode_any(&stored.promises)?;
        }
        if stored.snapshot.is_empty() {
            log.promises.origin = None;
        } else {
            log.snapshot = from_record(&stored.snapshot)?;
        }
        for record in stored.log.values() {
            let entry: Entry = from_record(record)?;
            if entry.index != log.last() + 1 {
                return Err(StoredError::Damaged);
            }
            log.append(vec![entry]);
        }
        log.unsaved = Unsaved::default();
        Ok(log)
    }

    pub fn state(&self) -> &Bytes {
        &self.snapshot.data
    }

    /// The index of the snapshot.
    pub fn base(&self) -> u64 {
        self.snapshot.get_metadata().index
    }

    /// Of the entries after the snapshot.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn last(&self) -> u64 {
        self.base() + self.entries.len() as u64
    }

    /// The last change of members that the log itself shows to be committed. Nothing is proposed
    /// until all before it is committed, but for the empty entry that begins a term.
    fn known_commit(&self) -> u64 {
        let mut committed = self.entries.iter().rev().filter(|it| !it.data.is_empty()).skip(1);
        let change = committed.find(|it| it.entry_type == EntryType::EntryConfChange);
        change.map_or(self.base(), |entry| entry.index)
    }

    fn offset_of(&self, index: u64) -> usize {
        (index - self.base() - 1).exact::<usize>()
    }

    pub fn promise(&mut self, edit: impl FnOnce(&mut Promises)) {
        let before = self.promises.clone();
        edit(&mut self.promises);
        self.unsaved.promises |= self.promises != before;
    }

    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        self.entries.truncate(self.offset_of(first));
        self.bytes += entries.iter().map(|entry| entry.data.len() + ENTRY_OVERHEAD).sum::<usize>();
        self.form = entries.iter().map(Form::of_entry).fold(self.form, Ord::max);
        self.entries.extend(entries);
        self.unsaved.entries_from =
            Some(self.unsaved.entries_from.map_or(first, |at| at.min(first)));
    }

    pub fn install(&mut self, snapshot: Snapshot) {
        self.promises.term = self.promises.term.max(snapshot.get_metadata().term);
        self.form = self.form.max(Form::of(&snapshot.data));
        (self.snapshot, self.bytes) = (snapshot, 0);
        self.entries.clear();
        self.unsaved = Unsaved { promises: true, snapshot: true, ..Unsaved::default() };
    }

    pub fn is_long(&self) -> bool {
        self.bytes > self.max_bytes()
    }

    /// Whether some entry up to `index` is of a later format than the snapshot.
    pub fn is_converted_by(&self, index: u64) -> bool {
        let base = Form::of(self.state());
        let converts = |entry: &Entry| entry.index <= index && Form::of_entry(entry) > base;
        self.form > base && self.entries.iter().rev().any(converts)
    }

    /// Whether a snapshot can be put off no longer.
    pub fn is_overlong(&self) -> bool {
        self.bytes > self.max_bytes() + GRACE_BYTES
    }

    fn max_bytes(&self) -> usize {
        (2 * self.snapshot.data.len()).max(MIN_BYTES)
    }

    /// The entry at an index after the snapshot's.
    pub fn entry(&self, index: u64) -> &Entry {
        &self.entries[self.offset_of(index)]
    }

    /// The entries that follow `index`, or the snapshot if that is later.
    pub fn after(&self, index: u64) -> &[Entry] {
        self.entries.get(self.offset_of(index.max(self.base()) + 1)..).unwrap_or_default()
    }

    /// Calls for a write though nothing has changed.
    pub fn touch(&mut self) {
        self.unsaved.promises = true;
    }

    /// Of the entries up to `index`.
    pub fn begin_fold(&self, index: u64, members: ConfState) -> Fold {
        Fold(snapshot(index, self.entry(index).term, members, Bytes::new()))
    }

    /// Replaces entries with the state that they led to.
    pub fn compact(&mut self, folded: Folded) {
        let rest = self.entries.split_off(self.offset_of(folded.index()) + 1);
        self.install(folded.snapshot);
        self.unsaved.record = Some(folded.record);
        self.append(rest);
    }

    pub fn is_saved(&self) -> bool {
        self.unsaved == Unsaved::default()
    }

    pub fn take_save(&mut self) -> Save {
        self.promises.saves += 1;
        let Unsaved { snapshot, record, entries_from, .. } = std::mem::take(&mut self.unsaved);
        let entries = entries_from.map_or(&[][..], |first| &self.entries[self.offset_of(first)..]);
        Save {
            promises: self.form.encode(&self.promises),
            snapshot: record.or_else(|| snapshot.then(|| self.form.to_record(&self.snapshot))),
            entries: entries
                .iter()
                .map(|entry| (entry.index, self.form.to_record(entry)))
                .collect(),
        }
    }
}

impl raft::Storage for Log {
    /// The commit index is never saved: it is cheaper to learn it again from the leader. But a
    /// monitor must never be two changes of members behind its log, or its majority and the true one
    /// need not meet.
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Promises { term, vote, .. } = self.promises;
        let hard = HardState { term, vote, commit: self.known_commit(), ..HardState::default() };
        Ok(RaftState::new(hard, self.snapshot.get_metadata().get_conf_state().clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base() {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let wanted = &self.entries[self.offset_of(low)..self.offset_of(high)];
        // A follower that is far behind asks for all of a long log, again and again.
        let fitting = wanted.iter().take_while(|entry| {
            let is_first = bytes == 0;
            bytes += u64::from(protobuf::Message::compute_size(*entry));
            is_first || bytes <= max_bytes
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base() => Err(StorageError::Compacted.into()),
            _ if index > self.last() => Err(StorageError::Unavailable.into()),
            _ if index == self.base() => Ok(self.snapshot.get_metadata().term),
            _ => Ok(self.entries[self.offset_of(index)].term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use raft::Storage;

    use super::*;

    /// The best of many tries, and a ratio, so that a busy machine makes no difference.
    #[test]
    fn a_long_log_hardly_adds_to_the_cost_of_sending_its_beginning() {
        let cost = |count: u64| {
            let (mut log, data) = (Log::default(), Bytes::from(vec![0; 90]));
            let entry = |index| Entry { index, data: data.clone(), ..Entry::default() };
            log.append((1..=count).map(entry).collect());
            let time = |_| {
                let began = Instant::now();
                let sent = log.entries(1, count + 1, 1000, GetEntriesContext::empty(false));
                assert_eq!(sent.unwrap().len(), 10);
                began.elapsed()
            };
            (0..100).map(time).min().unwrap()
        };
        let (short, long) = (cost(100), cost(100_000));
        assert!(long < short * 30, "{long:?}, against {short:?}");
    }

    /// Until the conversion, format 7's program must also read what this one writes.
    #[test]
    fn promises_are_as_format_7_has_them() {
        let pinned = ballast_shape::Shape::parse(include_str!("promises.shape"));
        assert_eq!(ballast_shape::Shape::of::<Promises>(), pinned);
    }
}
