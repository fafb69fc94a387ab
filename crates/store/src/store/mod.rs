//! The store's parts, and what can be asked of it without changing anything.

mod change;
mod drive;
mod kept;
pub mod layers;

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_map::{CHUNK_SEGMENTS, ChunkKey, Epoch, GroupId, Incarnation, VolumeId};
use ballast_wire::{Blocks, ChecksumKey, Mark, Op, Position, Requests};

use crate::blind::LabelWatch;
use crate::cache::Cache;
use crate::checkpoint::Checkpoints;
use crate::direct::Direct;
use crate::index::Mapping;
use crate::journal::Journal;
use crate::layout::{BLOCK, Extent, Layout};
use crate::ops::Ops;
use crate::place::Placing;
use crate::read::Reads;
use crate::reclaim::Reclaim;
use crate::scrub::Scrub;
use crate::state::State;
use crate::sums::Sums;
use crate::{Label, Layer, Log, Segment, Stats, Ticket};

/// What reads, patches, checkpoints and scrubs all work on.
pub(crate) struct Core {
    pub layout: Layout,
    pub state: State,
    pub sums: Sums,
    pub cache: Cache,
    pub journal: Journal,
    pub ops: Ops,
    pub max_loose_sums: usize,
}

impl Core {
    /// No page from this extent on has any checksum that matters.
    pub fn sums_end(&self) -> Extent {
        let last = Extent(self.state.extents.high_water().0.saturating_sub(1));
        Extent(self.layout.extents_of(self.layout.page_of(last)).fold(0, |_, at| at.0 + 1))
    }

    /// Advances as work for checkpoints piles up, in blocks of the journal or their like.
    pub fn clock(&self) -> u64 {
        self.journal.end() / BLOCK + (self.state.unjournalled + self.state.patched) / 2
    }

    /// The same, but direct patches count for an eighth. They fill no journal, and eight generations of them can share a checkpoint.
    pub fn pressing_clock(&self) -> u64 {
        self.journal.end() / BLOCK + (self.state.unjournalled + self.state.patched / 8) / 2
    }
}

/// One disk's logs and chunks. It does no I/O: it hands out operations, and takes their results.
pub struct Store {
    pub(crate) core: Core,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) reads: Reads,
    pub(crate) placing: Placing,
    pub(crate) direct: Direct,
    pub(crate) scrub: Option<Scrub>,
    pub(crate) label_watch: LabelWatch,
    pub(crate) reclaim: Reclaim,
    /// Something has happened since the parts last had nothing for the disk.
    pub(crate) is_stirred: bool,
    /// The last record that changed anything.
    pub(crate) changed: Ticket,
    /// It goes to the disk ahead of the next change.
    pub(crate) next_signature: Option<std::sync::Arc<ballast_wire::Signature>>,
    /// How far the disk had come before this opening wrote to it.
    pub(crate) found: Mark,
    /// The last that is durable, and those that are not yet.
    pub(crate) incarnation: Incarnation,
    pub(crate) next_incarnations: VecDeque<(Ticket, Incarnation)>,
    /// Since the durable incarnation began.
    pub(crate) was_damaged: bool,
    pub(crate) is_faulty: bool,
    pub(crate) lacks_space: bool,
}

fn segment_of(mapping: Mapping) -> Segment {
    match mapping {
        Mapping::Absent => Segment::Absent,
        Mapping::Zeroed => Segment::Zeroed,
        Mapping::Stored(_) => Segment::Stored,
    }
}

impl Store {
    /// Whose disk this is.
    pub fn label(&self) -> Label {
        self.checkpoints.root().label
    }

    /// The format of the last checkpoint.
    pub fn format_in_use(&self) -> ballast_map::Format {
        self.checkpoints.root().format
    }

    /// See [`Store::adopt_checksum_key`].
    pub fn checksum_key(&self) -> &ChecksumKey {
        &self.core.state.checksum_key
    }

    /// Recovery met damage that may have cost durable changes. It goes on saying so, across
    /// restarts, until [`Store::set_incarnation`] is durable.
    pub fn was_damaged(&self) -> bool {
        self.was_damaged
    }

    /// Whether the disk is known to hold all that its incarnation ever acknowledged.
    pub fn was_stopped_cleanly(&self) -> bool {
        self.core.state.was_stopped_cleanly
    }

    /// A write or flush has failed. No later ticket will become durable.
    pub fn is_faulty(&self) -> bool {
        self.is_faulty
    }

    /// The disk fails or garbles every read just now, so a block that reads as damaged may be sound.
    pub fn is_unreadable(&self) -> bool {
        self.reads.is_disk_unreadable
    }

    /// The store is faulty because the file system or pool beneath its disk is full.
    pub fn lacks_space(&self) -> bool {
        self.lacks_space
    }

    /// The durable incarnation and ticket.
    pub fn mark(&self) -> Mark {
        Mark { incarnation: self.incarnation, records: self.durable().0 }
    }

    /// [`Store::mark`] as it was found. Opening a disk adds records, even to an old copy.
    pub fn mark_found(&self) -> Mark {
        self.found
    }

    /// How many segments the disk can store. It can hold as many chunks, too.
    pub fn capacity_segments(&self) -> u32 {
        self.core.layout.capacity
    }

    /// Those that are stored, or that entries in tails will need.
    pub fn used_segments(&self) -> u32 {
        self.core.state.extents.used().min(self.capacity_segments())
    }

    /// Those that are not free: the used ones, or one for each chunk if that is more.
    pub fn taken_segments(&self) -> u32 {
        self.capacity_segments() - self.free_segments()
    }

    /// How many more can be stored, each in a chunk of its own.
    pub fn free_segments(&self) -> u32 {
        let state = &self.core.state;
        let chunks = state.index.count() + state.chunks_to_come;
        state.extents.available().min(self.capacity_segments().saturating_sub(chunks))
    }

    /// About how many of [`Store::free_segments`] another copy of the group would take.
    pub fn size_of(&self, group: GroupId) -> u32 {
        self.core.state.index.size_of(group)
    }

    /// The segments of the chunk for which an entry would take new space.
    pub fn segments_needed(&self, key: ChunkKey, op: &Op) -> impl Iterator<Item = u8> {
        self.core.state.lacking(key, op.stored_segments())
    }

    /// The same for [`Store::patch`].
    pub fn segments_needed_to_patch(
        &self,
        key: ChunkKey,
        blocks: &Blocks,
    ) -> impl Iterator<Item = u8> {
        self.core.state.lacking_for_patch(key, blocks)
    }

    /// What each segment of the chunk holds. This takes no I/O.
    pub fn segments(&self, key: ChunkKey) -> [Segment; CHUNK_SEGMENTS] {
        self.core.state.index.get(key).segments.all().map(segment_of)
    }

    /// The same for one of them.
    pub fn segment(&self, key: ChunkKey, segment: u8) -> Segment {
        segment_of(self.core.state.index.get(key).segments.get(segment))
    }

    /// The layers that exist of the chunk at this place in its volume, lowest first.
    pub fn layers(&self, key: ChunkKey) -> impl Iterator<Item = Layer> {
        let all = self.core.state.index.layers(key);
        all.map(|(key, it)| Layer {
            key,
            version: it.version,
            segments: it.segments.all().map(segment_of),
        })
    }

    /// The part of the backlog that is patches on their way to their extents.
    pub fn unwritten_patches(&self) -> usize {
        self.direct.backlog()
    }

    /// Bytes held in memory for changes that are not yet durable. The store accepts whatever it is
    /// given; the caller stops giving when this is large.
    pub fn backlog(&self) -> usize {
        // Trims fill generations without filling the journal, which otherwise holds them to four.
        let surplus = self.checkpoints.closed().saturating_sub(4);
        let generation = self.core.layout.shape.generation_bytes().exact::<usize>();
        self.core.journal.backlog()
            + self.placing.backlog()
            + self.direct.backlog()
            + surplus * generation
    }

    /// How far checkpoints are behind, in generations. The journal is full at between two and three.
    pub fn arrears(&self) -> f64 {
        self.checkpoints.arrears(&self.core)
    }

    /// How many bytes of data all tails together should hold.
    pub fn tail_budget(&self) -> usize {
        self.core.layout.shape.tail_bytes().exact::<usize>()
    }

    /// How many they may hold: the budget, and at least sixteen of the largest entries. The
    /// caller keeps within it, or checkpoints do not fit and the store becomes faulty.
    pub fn tail_limit(&self) -> usize {
        self.core.layout.max_tail_bytes
    }

    /// How many bytes of data all tails together do hold, with a little added for each entry.
    pub fn tail_bytes(&self) -> usize {
        self.core.state.tail_bytes
    }

    /// How many [items](Requests::items) of request ids each of so many groups may have. The caller keeps
    /// within it, or checkpoints do not fit.
    pub fn max_request_ids(&self, groups: usize) -> usize {
        let shape = &self.core.layout.shape;
        let each = shape.request_bytes() * 7 / 8 / groups.max(1) as u64;
        // A group's go in one record, and in one message.
        let each = each.min(shape.max_batch_bytes() / 2).min(768 << 10);
        each.exact::<usize>() / Requests::ITEM_BYTES
    }

    /// How many low bits of a chunk's hash name its group, as of the last split.
    pub fn group_bits(&self) -> u8 {
        self.core.state.index.group_bits()
    }

    /// In order.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        let mut groups: Vec<_> = self.core.state.logs.groups().collect();
        groups.sort_unstable();
        groups.into_iter()
    }

    /// This disk's copy of a group's log, if it has one.
    pub fn log(&self, group: GroupId) -> Option<&Log> {
        self.core.state.logs.get(group)
    }

    /// The highest-numbered that has a chunk here.
    pub fn latest_volume(&self) -> VolumeId {
        self.core.state.index.latest_volume()
    }

    /// Of any entry in any log.
    pub fn latest_interval(&self) -> Epoch {
        self.core.state.logs.values().map(|log| log.last().interval).max().unwrap_or_default()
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
        let chunks = self.core.state.index.in_group(group, after.unwrap_or_default());
        chunks.skip_while(move |(key, _)| Some(*key) == after)
    }

    /// The same, from `first` on.
    pub fn chunks_from(
        &self,
        group: GroupId,
        first: ChunkKey,
    ) -> impl Iterator<Item = (ChunkKey, Position)> {
        self.core.state.index.in_group(group, first)
    }

    /// Whether patches to the group are on their way to their extents. To declare it complete now
    /// would hold up every later ticket until they are there.
    pub fn is_patching(&self, group: GroupId) -> bool {
        self.direct.newest_in(group, self.group_bits()).is_some()
    }

    /// What the store has asked of its disk.
    pub fn stats(&self) -> &Stats {
        &self.core.ops.stats
    }

    /// Every change up to this one is on stable storage.
    pub fn durable(&self) -> Ticket {
        self.core.journal.durable()
    }
}
