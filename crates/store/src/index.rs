//! Which chunk is in which slot, and at what version.
//!
//! A chunk takes the lowest free slot, so replaying the journal chooses the same slots again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use ballast_map::{ChunkKey, GroupId, VolumeId, VolumeSet};
use ballast_wire::Position;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::layout::Slot;

/// What a slot holds. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub key: ChunkKey,
    pub version: Position,
}

impl Chunk {
    pub fn is_allocated(&self) -> bool {
        self.version != Position::ZERO
    }
}

/// Trees, since they keep order and never pause to rehash.
type Shard = BTreeMap<ChunkKey, Slot>;

#[derive(Debug, Default)]
pub struct Index {
    capacity: u32,
    /// By slot, up to the highest ever used.
    chunks: Vec<Chunk>,
    free: BTreeSet<Slot>,
    group_bits: u8,
    shards: FxHashMap<GroupId, Shard>,
    /// Shards from before the last split, which are divided one by one as they are changed.
    undivided: BTreeMap<GroupId, Shard>,
    undivided_bits: u8,
    chunk_counts: BTreeMap<VolumeId, u32>,
    /// How many entries in tails write each chunk. Those without a slot have one reserved.
    writers: FxHashMap<ChunkKey, u32>,
    reserved: u32,
}

impl Index {
    /// Also returns the slots that it left free because another holds the same chunk.
    pub fn new(capacity: u32, group_bits: u8, mut chunks: Vec<Chunk>) -> (Self, Vec<Slot>) {
        let mut index = Self { capacity, group_bits, ..Self::default() };
        let mut groups = BTreeMap::<GroupId, Vec<_>>::new();
        for (chunk, slot) in chunks.iter().zip((0..).map(Slot)) {
            if chunk.is_allocated() {
                groups.entry(chunk.key.group(group_bits)).or_default().push((chunk.key, slot));
            }
        }
        let mut repeats = Vec::new();
        for (group, mut pairs) in groups {
            pairs.sort_unstable();
            pairs.dedup_by(|next, kept| (next.0 == kept.0).then(|| repeats.push(next.1)).is_some());
            for run in pairs.chunk_by(|a, b| a.0.volume == b.0.volume) {
                *index.chunk_counts.entry(run[0].0.volume).or_default() += run.len() as u32;
            }
            index.shards.insert(group, pairs.into_iter().collect());
        }
        for slot in &repeats {
            chunks[slot.0 as usize] = Chunk::default();
        }
        let slots = (0..).map(Slot).zip(&chunks);
        index.free = slots.filter(|(_, chunk)| !chunk.is_allocated()).map(|(at, _)| at).collect();
        chunks.reserve_exact(capacity as usize - chunks.len());
        (Self { chunks, ..index }, repeats)
    }

    pub fn group_bits(&self) -> u8 {
        self.group_bits
    }

    /// No slot at or above this one has ever been used.
    pub fn high_water(&self) -> Slot {
        Slot(self.chunks.len() as u32)
    }

    /// Slots that are neither used nor reserved.
    pub fn available(&self) -> u32 {
        self.capacity - self.high_water().0 + self.free.len() as u32 - self.reserved
    }

    pub fn has_room_for(&self, key: ChunkKey) -> bool {
        self.available() > 0 || self.writers.contains_key(&key) || self.find(key).is_some()
    }

    pub fn find(&self, key: ChunkKey) -> Option<Slot> {
        self.shard(key.group(self.group_bits))?.get(&key).copied()
    }

    pub fn get(&self, slot: Slot) -> Chunk {
        self.chunks[slot.0 as usize]
    }

    pub fn version(&self, key: ChunkKey) -> Position {
        self.find(key).map_or(Position::ZERO, |slot| self.get(slot).version)
    }

    pub fn in_group(
        &self,
        group: GroupId,
        after: Option<ChunkKey>,
    ) -> impl Iterator<Item = (ChunkKey, Slot)> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        let shard = self.shard(group).into_iter();
        let pairs = shard.flat_map(move |shard| shard.range((from, Bound::Unbounded)));
        pairs.filter(move |(key, _)| key.group(self.group_bits) == group).map(|(&k, &s)| (k, s))
    }

    pub fn latest_volume(&self) -> VolumeId {
        self.chunk_counts.keys().next_back().copied().unwrap_or_default()
    }

    pub fn in_volumes(&self, volumes: &VolumeSet) -> impl Iterator<Item = ChunkKey> {
        let present = self.chunk_counts.keys().filter(|volume| volumes.contains(**volume));
        present.flat_map(move |&volume| {
            let keys = ChunkKey::new(volume, 0)..=ChunkKey { volume, index: !0, layer: !0 };
            let shards = self.shards.values().chain(self.undivided.values());
            shards.flat_map(move |shard| shard.range(keys.clone()).map(|(&key, _)| key))
        })
    }

    /// The slot holds nothing until it is given a version.
    pub fn allocate(&mut self, key: ChunkKey) -> Slot {
        self.reserved -= u32::from(self.writers.contains_key(&key));
        assert!(self.available() > 0, "room was checked or reserved");
        let slot = self.free.pop_first().unwrap_or(self.high_water());
        if slot == self.high_water() {
            self.chunks.push(Chunk::default());
        }
        self.shard_mut(key).insert(key, slot);
        *self.chunk_counts.entry(key.volume).or_default() += 1;
        slot
    }

    /// Returns what the slot held before.
    pub fn set(&mut self, slot: Slot, chunk: Chunk) -> Chunk {
        std::mem::replace(&mut self.chunks[slot.0 as usize], chunk)
    }

    /// Returns what the slot held.
    pub fn release(&mut self, slot: Slot) -> Chunk {
        let chunk = self.set(slot, Chunk::default());
        self.shard_mut(chunk.key).remove(&chunk.key);
        self.free.insert(slot);
        self.reserved += u32::from(self.writers.contains_key(&chunk.key));
        let count = self.chunk_counts.get_mut(&chunk.key.volume).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.chunk_counts.remove(&chunk.key.volume);
        }
        chunk
    }

    /// An entry that writes `key` has joined a tail.
    pub fn add_writer(&mut self, key: ChunkKey) {
        let writers = self.writers.entry(key).or_default();
        *writers += 1;
        if *writers == 1 && self.find(key).is_none() {
            self.reserved += 1;
        }
    }

    pub fn remove_writer(&mut self, key: ChunkKey) {
        let writers = self.writers.get_mut(&key).expect("it was added");
        *writers -= 1;
        if *writers == 0 {
            self.writers.remove(&key);
            if self.reserved > 0 && self.find(key).is_none() {
                self.reserved -= 1;
            }
        }
    }

    pub fn split(&mut self, group_bits: u8) {
        while let Some((_, shard)) = self.undivided.pop_first() {
            self.divide(shard);
        }
        self.undivided = self.shards.drain().collect();
        self.undivided_bits = std::mem::replace(&mut self.group_bits, group_bits);
    }

    /// It holds the group's chunks, and perhaps its siblings'.
    fn shard(&self, group: GroupId) -> Option<&Shard> {
        self.shards.get(&group).or_else(|| self.undivided.get(&self.parent(group)))
    }

    fn shard_mut(&mut self, key: ChunkKey) -> &mut Shard {
        let group = key.group(self.group_bits);
        if let Some(shard) = self.undivided.remove(&self.parent(group)) {
            self.divide(shard);
        }
        self.shards.entry(group).or_default()
    }

    fn parent(&self, group: GroupId) -> GroupId {
        GroupId(group.0 & ((1 << self.undivided_bits) - 1))
    }

    fn divide(&mut self, shard: Shard) {
        let mut children = BTreeMap::<GroupId, Vec<_>>::new();
        for (key, slot) in shard {
            children.entry(key.group(self.group_bits)).or_default().push((key, slot));
        }
        let children = children.into_iter();
        self.shards.extend(children.map(|(group, pairs)| (group, pairs.into_iter().collect())));
    }
}
