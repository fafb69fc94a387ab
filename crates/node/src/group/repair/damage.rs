//! The blocks of one copy that are known to be damaged, and when to try again to mend them.
//!
//! A block stays here until it has been mended or written, or reads right after all. Even one that has
//! been given up is tried again, since a disk that fails to read it today may read it tomorrow.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS, ChunkKey, Span, Time, VolumeSet};
use ballast_wire::Blocks;

use super::block_set::BlockSet;

/// A read error may pass, so every disk is tried this often, with pauses between, before a guest gets EIO.
const TRIES: u8 = 5;
/// And for this long, while one of them can read nothing at all.
const OUTAGE: Duration = Duration::from_secs(1);
/// And for this long afterwards, before the group counts as clean without the block.
const PROBATION: Duration = Duration::from_secs(30);
const PAUSE_ON_PROBATION: Duration = Duration::from_secs(5);
/// How long a read waits for the monitors to have a flattened clone's lost block sent from its parent.
const AWAIT_ORIGINAL: Duration = Duration::from_secs(5);
/// The pause between tries doubles from the first of these to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Damage {
    chunks: BTreeMap<ChunkKey, Damaged>,
    /// No mend is due before this.
    next_due: Time,
    /// Chunks in which blocks that had been given up have been mended. The other members are to be told.
    pub(super) regained: Vec<ChunkKey>,
}

#[derive(Default)]
struct Damaged {
    blocks: BlockSet,
    /// Those of them that have been given up.
    lost: BlockSet,
    /// Those of which the last read has asked, all that reads have waited for, and when the last of those began.
    asked: BlockSet,
    awaited: (BlockSet, Time),
    /// Those that verify, but of which another member has other bytes that verify too.
    disputed: BlockSet,
    /// How many mends have heard from every holder in vain, and when the first and the last of them ended.
    misses: Option<(u8, Time, Time)>,
    /// For how long they have gone on, not counting the times when some holder could not be asked, or could read nothing.
    sought: Duration,
    /// A mend has failed.
    has_missed: bool,
    /// The last that failed did not hear from every holder.
    is_in_doubt: bool,
    /// In the last that did, some holder's disk could read nothing.
    was_unread: bool,
    pause: Duration,
    /// Nothing while a mend is under way.
    due: Option<Time>,
}

/// What a repair has left of a chunk's damage.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Left {
    pub blocks: BlockSet,
    /// Every node that may hold them has said that it does not.
    pub is_nowhere: bool,
    /// One of those can read nothing. Guests do not wait for it, but its copy must be kept.
    pub is_unread: bool,
}

impl Damage {
    pub(super) fn note(&mut self, now: Time, key: ChunkKey, blocks: BlockSet) {
        if blocks.without(self.blocks_of(key)).is_empty() {
            return;
        }
        let new = || Damaged { due: Some(now), ..Damaged::default() };
        let chunk = self.chunks.entry(key).or_insert_with(new);
        (chunk.blocks, chunk.misses, chunk.sought) =
            (chunk.blocks.with(blocks), None, Duration::ZERO);
        self.hurry(now, key);
    }

    /// Nobody is given these blocks until a third member has said which copy is right.
    pub(super) fn dispute(&mut self, now: Time, key: ChunkKey, blocks: BlockSet) {
        self.note(now, key, blocks);
        if let Some(chunk) = self.chunks.get_mut(&key) {
            chunk.disputed = chunk.disputed.with(blocks);
        }
    }

    pub(super) fn disputed(&self, key: ChunkKey) -> BlockSet {
        self.chunks.get(&key).map(|chunk| chunk.disputed).unwrap_or_default()
    }

    pub(super) fn has_missed(&self, key: ChunkKey) -> bool {
        self.chunks.get(&key).is_some_and(|chunk| chunk.has_missed)
    }

    /// Whether the chunk's lost blocks may be on a disk that could read nothing when it was last asked.
    pub(super) fn was_unread(&self, key: ChunkKey) -> bool {
        self.chunks.get(&key).is_some_and(|chunk| chunk.was_unread)
    }

    pub(super) fn disputes(&self) -> impl Iterator<Item = (ChunkKey, Span)> {
        let chunks = self.chunks.iter().filter(|(_, chunk)| !chunk.disputed.is_empty());
        chunks.flat_map(|(key, chunk)| chunk.disputed.runs(CHUNK_BLOCKS).map(|run| (*key, run)))
    }

    /// What the store has read, with the blocks that are in dispute marked damaged.
    pub fn withhold_disputed(&self, key: ChunkKey, blocks: Blocks) -> Blocks {
        match self.chunks.get(&key) {
            Some(chunk) => chunk.disputed.withhold(blocks),
            None => blocks,
        }
    }

    /// Something has changed that may let the chunk be mended.
    pub fn hurry(&mut self, now: Time, key: ChunkKey) {
        if let Some(chunk) = self.chunks.get_mut(&key) {
            chunk.hurry(now);
            self.next_due = now;
        }
    }

    /// The same for all, when the holders have changed.
    pub fn hurry_all(&mut self, now: Time) {
        self.chunks.values_mut().for_each(|chunk| chunk.hurry(now));
        self.next_due = now;
    }

    /// The mends that were under way have been dropped.
    pub(super) fn abandon_mends(&mut self) {
        self.chunks.values_mut().for_each(|chunk| _ = chunk.due.get_or_insert(Time(0)));
        self.next_due = Time(0);
    }

    pub(super) fn note_written(&mut self, key: ChunkKey, span: Span) {
        if self.chunks.contains_key(&key) {
            self.forget(key, span.into());
        }
    }

    pub fn forget_volumes(&mut self, deleted: &VolumeSet) {
        self.chunks.retain(|key, _| !deleted.contains(key.volume));
    }

    pub(super) fn is_due(&self, now: Time) -> bool {
        !self.chunks.is_empty() && self.next_due <= now
    }

    /// Takes the next chunk to mend, other than those that are `busy`.
    pub(super) fn begin_mend(&mut self, now: Time, busy: &[ChunkKey]) -> Option<ChunkKey> {
        if !self.is_due(now) {
            return None;
        }
        let idle = self.chunks.iter_mut().filter(|(key, _)| !busy.contains(key));
        let waiting = idle.filter_map(|(key, chunk)| Some((chunk.due?, *key, chunk)));
        let next = waiting.min_by_key(|(due, ..)| *due);
        self.next_due = next.as_ref().map_or(Time::NEVER, |(due, ..)| *due);
        let (_, key, chunk) = next.filter(|(due, ..)| *due <= now)?;
        chunk.due = None;
        Some(key)
    }

    /// A mend has `tried` some blocks. Others may have been noted meanwhile. Returns when the next is due.
    pub(super) fn end_mend(
        &mut self,
        now: Time,
        key: ChunkKey,
        tried: BlockSet,
        left: Left,
    ) -> Option<Time> {
        let mended = tried.without(left.blocks);
        if self.chunks.get(&key).is_some_and(|chunk| !chunk.lost.and(mended).is_empty()) {
            self.regained.push(key);
        }
        self.forget(key, mended);
        let chunk = self.chunks.get_mut(&key)?;
        let is_all_tried = chunk.blocks == left.blocks;
        let pause = if is_all_tried { chunk.miss(now, key, left) } else { Duration::ZERO };
        chunk.due = Some(now + pause);
        self.next_due = self.next_due.min(now + pause);
        chunk.due
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Whether some other disk might yet supply a block.
    pub(super) fn may_be_mended(&self) -> bool {
        self.chunks.values().any(|chunk| !chunk.is_hopeless())
    }

    /// The same, where a mend has been tried and has not found it.
    pub(super) fn is_held_up(&self) -> bool {
        self.chunks.values().any(|chunk| chunk.has_missed && !chunk.is_hopeless())
    }

    /// The same, where that mend did not hear from every holder.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.chunks.values().any(|chunk| chunk.is_in_doubt && !chunk.is_hopeless())
    }

    /// Whether some of `blocks`, which were read through the layers of the chunk, are damaged, and
    /// have all been given up and sought for the whole probation.
    pub fn are_hopeless_in_every_layer(&self, key: ChunkKey, blocks: &Blocks) -> bool {
        if !blocks.is_damaged() {
            return false;
        }
        let damaged = BlockSet::damaged_in(blocks);
        let layers = self.chunks.range(key.in_layer(0)..=key.in_layer(u32::MAX)).map(|it| it.1);
        layers.filter(|it| !it.blocks.and(damaged).is_empty()).all(Damaged::is_hopeless)
            && damaged.runs(1).all(|block| self.is_lost_in_every_layer(key, block.first))
    }

    /// Whether the block is damaged, and has not been given up.
    pub fn is_sought(&self, key: ChunkKey, block: u16) -> bool {
        self.blocks_of(key).contains(block) && !self.is_lost(key, block)
    }

    pub fn is_lost(&self, key: ChunkKey, block: u16) -> bool {
        self.chunks.get(&key).is_some_and(|chunk| chunk.lost.contains(block))
    }

    /// Whether one of the damaged `blocks` has been given up, whichever layer it was read from.
    pub fn is_any_lost(&self, key: ChunkKey, blocks: &Blocks) -> bool {
        let is_lost = |block: Span| self.is_lost_in_every_layer(key, block.first);
        blocks.is_damaged() && BlockSet::damaged_in(blocks).runs(1).any(is_lost)
    }

    /// A read of a flattened clone has met these `blocks`. Says whether it should wait for its lost ones.
    pub fn await_originals(&mut self, now: Time, key: ChunkKey, blocks: &Blocks) -> bool {
        let mut must_wait = false;
        for (_, chunk) in self.chunks.range_mut(key.in_layer(0)..=key.in_layer(u32::MAX)) {
            chunk.asked = chunk.lost.and(BlockSet::damaged_in(blocks));
            if !chunk.asked.without(chunk.awaited.0).is_empty() {
                chunk.awaited = (chunk.awaited.0.with(chunk.asked), now);
            }
            must_wait |= !chunk.asked.is_empty() && now - chunk.awaited.1 < AWAIT_ORIGINAL;
        }
        must_wait
    }

    /// Whether the block is damaged in some layer of the chunk, and has been given up in all such.
    pub fn is_lost_in_every_layer(&self, key: ChunkKey, block: u16) -> bool {
        let layers = self.chunks.range(key.in_layer(0)..=key.in_layer(u32::MAX)).map(|it| it.1);
        let mut damaged = layers.filter(|chunk| chunk.blocks.contains(block)).peekable();
        damaged.peek().is_some() && damaged.all(|chunk| chunk.lost.contains(block))
    }

    /// Chunk by chunk. Those that a read waits for come first, since the monitors hear only of some.
    pub fn lost(&self) -> impl Iterator<Item = impl Iterator<Item = (ChunkKey, u16)>> {
        let chunks = self.chunks.iter();
        chunks.map(|(key, Damaged { lost, asked, .. })| {
            let all = lost.and(*asked).runs(1).chain(lost.without(*asked).runs(1));
            all.map(|run| (*key, run.first))
        })
    }

    pub(super) fn lost_of(&self, key: ChunkKey) -> BlockSet {
        self.chunks.get(&key).map(|chunk| chunk.lost).unwrap_or_default()
    }

    pub(super) fn blocks_of(&self, key: ChunkKey) -> BlockSet {
        self.chunks.get(&key).map(|chunk| chunk.blocks).unwrap_or_default()
    }

    fn forget(&mut self, key: ChunkKey, sound: BlockSet) {
        let Some(chunk) = self.chunks.get_mut(&key) else { return };
        (chunk.blocks, chunk.lost) = (chunk.blocks.without(sound), chunk.lost.without(sound));
        chunk.disputed = chunk.disputed.without(sound);
        chunk.awaited.0 = chunk.awaited.0.without(sound);
        if chunk.blocks.is_empty() {
            self.chunks.remove(&key);
        }
    }
}

impl Damaged {
    fn is_hopeless(&self) -> bool {
        self.sought >= PROBATION
    }

    fn hurry(&mut self, now: Time) {
        (self.due, self.pause) = (self.due.map(|due| due.min(now)), Duration::ZERO);
    }

    /// A mend has failed. Returns how long to wait before the next.
    fn miss(&mut self, now: Time, key: ChunkKey, left: Left) -> Duration {
        let Left { is_nowhere, is_unread, .. } = left;
        (self.has_missed, self.is_in_doubt) = (true, !is_nowhere);
        if is_nowhere {
            let (misses, first, last) = self.misses.unwrap_or((0, now, now));
            self.misses = Some((misses.saturating_add(1), first, now));
            self.was_unread = is_unread;
            if !is_unread {
                self.sought += (now - last).min(PAUSE_ON_PROBATION);
            }
            if misses == 0 {
                self.pause = Duration::ZERO;
            } else if misses >= TRIES - 1 && (!is_unread || now - first >= OUTAGE) {
                self.give_up(key);
            }
        }
        let is_on_probation = is_nowhere && !self.is_hopeless();
        let longest = if is_on_probation { PAUSE_ON_PROBATION } else { LONGEST_PAUSE };
        self.pause = (self.pause * 2).clamp(SHORTEST_PAUSE, longest);
        self.pause
    }

    fn give_up(&mut self, key: ChunkKey) {
        let newly_lost = self.blocks.without(self.lost);
        if let Some(first) = newly_lost.first_run(1) {
            let (volume, offset) = (key.volume, key.offset_of(first.first));
            let bytes = newly_lost.len() * BLOCK_SIZE as u64;
            tracing::error!(%volume, offset, bytes, "no good copy is left");
        }
        self.lost = self.blocks;
    }
}
