//! One disk's journal, chunks and checksums, over an abstract device.
//!
//! Each change takes effect in memory at once and returns a [`Ticket`]. After a crash the store
//! holds some prefix of the changes, which includes every one whose ticket was durable.
//!
//! A change is a `record`. It is applied to the `state` and added to the `journal`, which is
//! all that its caller waits for. The blocks that it commits stay `dirty` in memory until a
//! `checkpoint` writes them to their extents and their checksums to `sums`, and frees the journal.
//! `recover` loads the last checkpoint and applies the same records again. `docs/internals/store.md` has more.

#![deny(clippy::disallowed_methods)]

mod arena;
mod blind;
mod cache;
mod checkpoint;
mod claims;
mod deletions;
pub mod device;
mod direct;
mod dirty;
mod extent_set;
mod extents;
mod frame;
mod index;
mod journal;
mod layout;
mod ops;
mod pacing;
#[cfg(test)]
mod pinned;
mod place;
mod read;
mod reclaim;
mod record;
mod recover;
mod root;
mod scrub;
mod sparse;
mod state;
mod store;
mod sums;
pub mod testing;
mod veil;

use std::collections::VecDeque;

use ballast_map::{ChunkKey, ClusterId, DiskId, NodeId, Span};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::Gaps;
use ballast_wire::{Blocks, CopyState, Entry, Position, Requests};
use serde::{Deserialize, Serialize};

pub use recover::{OpenError, Recovered};
pub use state::{ENTRY_OVERHEAD, MAX_ENTRY_WEIGHT, tail_weight};
use store::Core;
pub use store::Store;
pub use store::layers::Suppliers;
pub use veil::{is_veil, veil};

/// Whose disk this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The cluster that formatted it.
    pub cluster: ClusterId,
    /// The node that it was formatted for.
    pub node: NodeId,
    /// Drawn at each formatting, so that a new disk is not taken for the old one.
    pub disk: DiskId,
}

/// What a disk is found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// Nothing, so it may be formatted.
    Blank,
    /// Somebody else's data.
    Foreign,
    /// A store, with this label.
    Store(Label),
}

/// Sizes, which the simulator shrinks so that journals wrap and caches evict all the time.
#[derive(Clone, Debug)]
pub struct Config {
    /// Fixed when the disk is formatted.
    pub journal_bytes: u64,
    /// The memory for checksums that have been read from their pages.
    pub checksum_cache_bytes: usize,
    /// The most new checksums to keep in memory instead of rewriting their pages. The journal's
    /// size sets a limit too.
    pub loose_checksums: usize,
}

impl Config {
    /// The sizes that suit a real disk of `size` bytes.
    pub fn for_disk(size: u64) -> Self {
        Self {
            journal_bytes: (size / 128).clamp(4 << 20, 256 << 20),
            // Up to the limit, that is every checksum on the disk.
            checksum_cache_bytes: (size / 512).min(128 << 20) as usize,
            loose_checksums: usize::MAX,
        }
    }

    /// The size of a disk that holds so many segments.
    pub fn disk_bytes_for(&self, segments: u32) -> u64 {
        let shape = layout::Shape::new(ballast_map::BLOCK_SIZE, self.journal_bytes, segments);
        layout::Layout::new(shape).disk_bytes()
    }

    /// The smallest sizes that work.
    pub fn tiny() -> Self {
        let journal_bytes = layout::MIN_JOURNAL_BYTES;
        Self { journal_bytes, checksum_cache_bytes: 1 << 10, loose_checksums: 24 }
    }
}

/// What one segment of a chunk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Segment {
    /// Only holes. It takes no space.
    Absent,
    /// Only zeroed blocks. It takes no space.
    Zeroed,
    /// Blocks of any kind.
    Stored,
}

/// One layer of a chunk, as the index has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layer {
    /// The chunk, with the layer's number.
    pub key: ChunkKey,
    /// See [`Store::version`].
    pub version: Position,
    /// See [`Store::segments`].
    pub segments: [Segment; ballast_map::CHUNK_SEGMENTS],
}

/// Too few segments are free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoSpace;

/// The store has another key for its checksums already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherKey;

/// Some of the blocks' bytes are only in the journal. A checkpoint has been asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotInPlace;

/// A place in the sequence of all changes to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// This disk's copy of one group's log.
#[derive(Clone, Debug, PartialEq)]
pub struct Log {
    /// Whether the chunks hold all that the log says.
    pub state: CopyState,
    /// The last entry applied to the chunks.
    pub commit: Position,
    /// The entries after `commit`, with consecutive sequences.
    pub tail: VecDeque<Entry>,
    /// The requests of the entries up to `commit`.
    pub requests: Requests,
    /// The store was damaged, so a checksum may stand over the wrong bytes. Such a copy is not
    /// complete, and whoever completes it must verify its bytes. Only that clears this.
    pub is_suspect: bool,
    /// The node knows of blocks in this copy that it has yet to mend.
    pub has_damage: bool,
    /// Those of them that verify, but of which another member has other bytes.
    pub disputes: Vec<(ChunkKey, Span)>,
    /// The checksums that others of them had until they were marked, oldest first. See [`Store::keep`].
    pub kept: Vec<(ChunkKey, Blocks)>,
    /// Where it may have gone on without some writes.
    pub gaps: Gaps,
    /// The latest write that a gateway has proved it to lack, until that has been acted on.
    pub lacks: Option<(Position, Pass)>,
    /// A later commit point that the copy is known to have had and lost, until it is complete again.
    pub reach: Option<Position>,
}

impl Log {
    fn empty() -> Self {
        let (commit, tail, requests) = Default::default();
        Self {
            state: CopyState::Blank,
            commit,
            tail,
            requests,
            is_suspect: false,
            has_damage: false,
            disputes: Vec::new(),
            kept: Vec::new(),
            gaps: Gaps::default(),
            lacks: None,
            reach: None,
        }
    }

    fn set_state(&mut self, state: CopyState) {
        self.state = state;
        self.reach.take_if(|_| state == CopyState::Complete);
    }

    /// The position of its last entry, committed or not.
    pub fn last(&self) -> Position {
        self.tail.back().map_or(self.commit, |entry| entry.position)
    }
}

/// Chosen by the caller, to match a read with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// How much a read must return, and check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Checksums and verified bytes.
    Data,
    /// Checksums alone.
    Sums,
    /// Checksums alone, but after verifying them and the bytes on the disk itself, past any cache.
    Verified,
    /// As [`Want::Data`], but a block that is marked as damaged shows what it held before, if that has
    /// been [veiled](veil()) or [kept](Store::keep), and verifies. Nothing shows such bytes to be current.
    Kept,
    /// As [`Want::Sums`], but each [`veil()`] is shown as it is, and not as damage.
    Veils,
}

/// Counted in roots and frames of the image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// How many were verified.
    pub checked: u64,
    /// How many were found damaged, and written again.
    pub repaired: u64,
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Reads of the disk.
    pub reads: u64,
    /// Writes to it.
    pub writes: u64,
    /// Flushes of it.
    pub flushes: u64,
    /// How much the reads asked for.
    pub bytes_read: u64,
    /// How much the writes carried.
    pub bytes_written: u64,
    /// How much was given back to the device.
    pub bytes_discarded: u64,
    /// Reads that the disk failed.
    pub read_errors: u64,
    /// Checkpoints that were completed.
    pub checkpoints: u64,
}
