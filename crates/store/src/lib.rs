//! One disk's journal, chunks and checksums, over an abstract device.
//!
//! Each change takes effect in memory at once and returns a [`Ticket`]. After a crash the store
//! holds some prefix of the changes, which includes every one whose ticket was durable.
#![allow(unused_variables)]

pub mod device;
pub mod testing;

use std::collections::VecDeque;

use ballast_map::{ChunkKey, ClusterId, DiskId, GroupId, Incarnation, NodeId, Span, VolumeSet};
use ballast_wire::{Blocks, CopyState, Entry, Mark, Position, Requests};
use device::{Device, Io, IoId, IoResult};

/// Whose disk this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub disk: DiskId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Blank,
    Foreign,
    Store(Label),
}

/// Sizes, which the simulator shrinks so that journals wrap and caches evict all the time.
#[derive(Clone, Debug)]
pub struct Config {
    /// Fixed when the disk is formatted.
    pub journal_bytes: u64,
    pub checksum_cache_bytes: usize,
}

impl Config {
    pub fn for_disk(size: u64) -> Self {
        todo!()
    }

    /// The smallest sizes that work.
    pub fn tiny() -> Self {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// No chunk slot is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoSpace;

/// A place in the sequence of all changes to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// This disk's copy of one group's log.
#[derive(Clone, Debug, PartialEq)]
pub struct Log {
    pub state: CopyState,
    /// The last entry applied to the chunks.
    pub commit: Position,
    /// The entries after `commit`, with consecutive sequences.
    pub tail: VecDeque<Entry>,
    /// The requests of the entries up to `commit`.
    pub requests: Requests,
}

impl Log {
    pub fn last(&self) -> Position {
        self.tail.back().map_or(self.commit, |entry| entry.position)
    }
}

/// Chosen by the caller, to match a read with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Checksums and verified bytes.
    Data,
    /// Checksums alone.
    Sums,
    /// Checksums alone, but after verifying them and the bytes on the disk itself, past any cache.
    Verified,
}

/// Counted in pages of metadata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    pub checked: u64,
    pub repaired: u64,
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub read_errors: u64,
}

pub struct Store {}

impl Store {
    pub fn inspect(device: &mut dyn Device) -> Result<Contents, OpenError> {
        todo!()
    }

    pub fn format(device: &mut dyn Device, label: Label, config: &Config) -> Result<(), OpenError> {
        todo!()
    }

    /// Recovers. Everything that it returns is durable.
    pub fn open(device: &mut dyn Device, config: &Config) -> Result<Self, OpenError> {
        todo!()
    }

    pub fn label(&self) -> Label {
        todo!()
    }

    /// Recovery met damage that may have cost durable changes. It goes on saying so, across
    /// restarts, until [`Store::set_incarnation`] is durable.
    pub fn was_damaged(&self) -> bool {
        todo!()
    }

    /// A write or flush has failed. No later ticket will become durable.
    pub fn is_faulty(&self) -> bool {
        todo!()
    }

    /// The durable incarnation and ticket.
    pub fn mark(&self) -> Mark {
        todo!()
    }

    pub fn set_incarnation(&mut self, incarnation: Incarnation) -> Ticket {
        todo!()
    }

    pub fn capacity_chunks(&self) -> u32 {
        todo!()
    }

    /// Not counting those reserved by entries in tails.
    pub fn free_chunks(&self) -> u32 {
        todo!()
    }

    /// Bytes held in memory for changes that are not yet durable. The store accepts whatever it is
    /// given; the caller stops giving when this is large.
    pub fn backlog(&self) -> usize {
        todo!()
    }

    /// How many bytes of data all tails together may hold. The caller keeps within it.
    pub fn tail_budget(&self) -> usize {
        todo!()
    }

    /// How many bytes of data all tails together do hold.
    pub fn tail_bytes(&self) -> usize {
        todo!()
    }

    pub fn group_bits(&self) -> u8 {
        todo!()
    }

    /// Raises `group_bits`, atomically. Each child gets its parent's log, with entries for its
    /// siblings' chunks turned into no-ops.
    pub fn split(&mut self, group_bits: u8) -> Ticket {
        todo!()
    }

    /// In order.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        std::iter::empty()
    }

    pub fn log(&self, group: GroupId) -> Option<&Log> {
        todo!()
    }

    /// Creates or replaces a group's log, with an empty tail. Its chunks stay.
    pub fn reset(
        &mut self,
        group: GroupId,
        state: CopyState,
        commit: Position,
        requests: Requests,
    ) -> Ticket {
        todo!()
    }

    pub fn set_state(&mut self, group: GroupId, state: CopyState) -> Ticket {
        todo!()
    }

    /// Forgets a group's log and frees its chunks.
    pub fn remove(&mut self, group: GroupId) -> Ticket {
        todo!()
    }

    /// Adds to the tail, and reserves a slot if applying the entry could need one.
    pub fn append(&mut self, group: GroupId, entry: Entry) -> Result<Ticket, NoSpace> {
        todo!()
    }

    /// Discards the entries after `sequence`.
    pub fn truncate(&mut self, group: GroupId, sequence: u64) -> Ticket {
        todo!()
    }

    /// Applies the entries up to `sequence`, which need not be durable yet: see
    /// [`Entry::version_after`]. It causes no disk write of its own, and rides with the next.
    pub fn commit(&mut self, group: GroupId, sequence: u64) {
        todo!()
    }

    /// [`Position::ZERO`] if the chunk is not allocated.
    pub fn version(&self, key: ChunkKey) -> Position {
        todo!()
    }

    /// The group's chunks after `after`, with their versions, in key order.
    pub fn chunks(
        &self,
        group: GroupId,
        after: Option<ChunkKey>,
    ) -> impl Iterator<Item = (ChunkKey, Position)> {
        std::iter::empty()
    }

    /// Sets a version outside the log. [`Position::ZERO`] frees the chunk; any other allocates it.
    pub fn set_version(&mut self, key: ChunkKey, version: Position) -> Result<Ticket, NoSpace> {
        todo!()
    }

    /// Overwrites blocks of an allocated chunk outside the log, leaving its version. A hole makes
    /// a hole, and a block marked damaged reads as damaged from then on.
    pub fn patch(&mut self, key: ChunkKey, blocks: Blocks) -> Ticket {
        todo!()
    }

    /// Frees up to `most` chunks of these volumes, and says how many it freed.
    pub fn purge(&mut self, deleted: &VolumeSet, most: usize) -> usize {
        todo!()
    }

    /// Starts a read of applied data. Each block comes back as it stood at some moment between now
    /// and [`Store::poll_read`], or marked damaged if it cannot be verified.
    pub fn read(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        todo!()
    }

    /// [`Store::read`] for repair and scrub: its operations are [`device::IoClass::Background`].
    pub fn read_background(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        todo!()
    }

    /// Verifies the label, index and checkpoint on the disk, and rewrites whatever is damaged.
    pub fn scrub_metadata(&mut self) {
        todo!()
    }

    /// What a finished [`Store::scrub_metadata`] found.
    pub fn poll_scrub(&mut self) -> Option<Scrubbed> {
        todo!()
    }

    pub fn stats(&self) -> &Stats {
        todo!()
    }

    pub fn poll_read(&mut self) -> Option<(ReadId, Blocks)> {
        todo!()
    }

    /// Journals an empty record, and with it all that came before. Also probes an idle disk.
    pub fn sync(&mut self) -> Ticket {
        todo!()
    }

    /// Every change up to this one is on stable storage.
    pub fn durable(&self) -> Ticket {
        todo!()
    }

    /// Call until it returns nothing, after a batch of changes: they are journalled together.
    pub fn poll_io(&mut self) -> Option<Io> {
        todo!()
    }

    pub fn handle_io(&mut self, id: IoId, result: IoResult) {
        todo!()
    }
}
