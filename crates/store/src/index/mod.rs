//! Every chunk's version, and where its segments are.
//!
//! Each group has a shard, in key order. Shards are filed by the chunk's hash with its bits
//! reversed, so a group's children lie side by side where it did. A split therefore moves nothing:
//! a shard is divided when it is next changed.

pub mod packed;
mod shard;

use std::collections::BTreeMap;

use ballast_map::{CHUNK_SEGMENTS, ChunkKey, GroupId, VolumeId, VolumeSet};
use ballast_wire::Position;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::shard::Shard;
use crate::layout::Extent;

/// Where one segment of a chunk is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mapping {
    /// Every block is a hole.
    #[default]
    Absent,
    /// Every block is zeroed.
    Zeroed,
    Stored(Extent),
}

impl Mapping {
    pub fn extent(self) -> Option<Extent> {
        if let Self::Stored(extent) = self { Some(extent) } else { None }
    }
}

/// The default is a chunk that does not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    pub version: Position,
    pub segments: [Mapping; CHUNK_SEGMENTS],
}

impl Chunk {
    pub fn exists(&self) -> bool {
        self.version != Position::ZERO
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.segments.iter().filter_map(|mapping| mapping.extent())
    }
}

/// The chunks whose hashes end in the same `bits`, as a range of the reversed hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRange {
    pub start: u32,
    pub bits: u8,
}

impl HashRange {
    fn of(group: GroupId, bits: u8) -> Self {
        Self { start: group.0.reverse_bits(), bits }
    }

    pub fn end(self) -> u64 {
        u64::from(self.start) + (1 << u32::BITS >> self.bits)
    }
}

#[derive(Debug, Default)]
pub struct Index {
    group_bits: u8,
    /// By the start of their ranges, with the number of bits that each has.
    shards: BTreeMap<u32, (u8, Shard)>,
    chunk_counts: FxHashMap<VolumeId, u32>,
    len: u32,
}

impl Index {
    pub fn new(group_bits: u8) -> Self {
        Self { group_bits, ..Self::default() }
    }

    pub fn group_bits(&self) -> u8 {
        self.group_bits
    }

    pub fn split(&mut self, group_bits: u8) {
        self.group_bits = group_bits;
    }

    /// How many chunks exist.
    pub fn count(&self) -> u32 {
        self.len
    }

    pub fn get(&self, key: ChunkKey) -> Chunk {
        self.body(key).map_or_else(Chunk::default, unpack)
    }

    pub fn version(&self, key: ChunkKey) -> Position {
        self.body(key).map_or(Position::ZERO, version_in)
    }

    /// A chunk that does not exist is removed.
    pub fn set(&mut self, key: ChunkKey, chunk: &Chunk) {
        self.set_packed(key, &packed::pack(chunk));
    }

    /// The body must unpack.
    pub fn set_packed(&mut self, key: ChunkKey, body: &[u8]) {
        let body = Some(body).filter(|body| *body != packed::REMOVED);
        let range = HashRange::of(key.group(self.group_bits), self.group_bits);
        if let Some((found, _)) = self.shard_at(range.start).filter(|(found, _)| *found != range) {
            self.divide(found);
        }
        let (_, shard) = self.shards.entry(range.start).or_insert((range.bits, Shard::default()));
        let existed = shard.set(key, body);
        if shard.is_empty() {
            self.shards.remove(&range.start);
        }
        if existed != body.is_some() {
            let (step, count) = (if existed { -1 } else { 1 }, self.chunk_counts.entry(key.volume));
            let count = count.or_default();
            (*count, self.len) = (count.strict_add_signed(step), self.len.strict_add_signed(step));
            if *count == 0 {
                self.chunk_counts.remove(&key.volume);
            }
        }
    }

    /// The group's chunks from `from` on, with their versions.
    pub fn in_group(
        &self,
        group: GroupId,
        from: ChunkKey,
    ) -> impl Iterator<Item = (ChunkKey, Position)> {
        let shard = self.shard_at(group.0.reverse_bits()).into_iter();
        let records = shard.flat_map(move |(_, shard)| shard.from(from));
        let own = records.filter(move |(key, _)| key.group(self.group_bits) == group);
        own.map(|(key, body)| (key, version_in(body)))
    }

    /// Every layer of the chunk, lowest first. They lie side by side in one shard.
    pub fn layers(&self, key: ChunkKey) -> impl Iterator<Item = (ChunkKey, Chunk)> {
        let first = key.in_layer(0);
        let shard = self.shard_at(key.group(self.group_bits).0.reverse_bits()).into_iter();
        let records = shard.flat_map(move |(_, shard)| shard.from(first));
        let own = records.take_while(move |(key, _)| key.in_layer(0) == first);
        own.map(|(key, body)| (key, unpack(body)))
    }

    pub fn latest_volume(&self) -> VolumeId {
        self.chunk_counts.keys().copied().max().unwrap_or_default()
    }

    pub fn in_volumes(&self, volumes: &VolumeSet) -> impl Iterator<Item = ChunkKey> {
        let present = self.chunk_counts.keys().filter(|volume| volumes.contains(**volume));
        present.flat_map(move |&volume| {
            self.shards.values().flat_map(move |(_, shard)| {
                let keys = shard.from(ChunkKey::new(volume, 0)).map(|(key, _)| key);
                keys.take_while(move |key| key.volume == volume)
            })
        })
    }

    /// The first shard that holds any of the reversed hashes from `start` on.
    pub fn next_shard(&self, start: u32) -> Option<HashRange> {
        let later = || self.shards.range(start..).next();
        let found = self.shard_at(start).map(|(range, _)| range);
        found.or_else(|| later().map(|(&start, &(bits, _))| HashRange { start, bits }))
    }

    /// The packed chunks of a shard that [`Index::next_shard`] has just named, from `from` on.
    pub fn in_shard(
        &self,
        range: HashRange,
        from: ChunkKey,
    ) -> impl Iterator<Item = (ChunkKey, &[u8])> {
        self.shards[&range.start].1.from(from)
    }

    /// Every chunk.
    pub fn iter(&self) -> impl Iterator<Item = (ChunkKey, Chunk)> {
        let records = self.shards.values().flat_map(|(_, shard)| shard.from(ChunkKey::default()));
        records.map(|(key, body)| (key, unpack(body)))
    }

    /// Gives every chunk this version.
    pub fn set_every_version(&mut self, version: Position) {
        for (_, shard) in self.shards.values_mut() {
            for (key, body) in std::mem::take(shard).from(ChunkKey::default()) {
                shard.set(key, Some(&packed::pack(&Chunk { version, ..unpack(body) })));
            }
        }
    }

    /// The chunk's packed body, if it exists.
    pub fn body(&self, key: ChunkKey) -> Option<&[u8]> {
        self.shard_at(key.group(self.group_bits).0.reverse_bits())?.1.get(key)
    }

    fn shard_at(&self, reversed: u32) -> Option<(HashRange, &Shard)> {
        let (&start, (bits, shard)) = self.shards.range(..=reversed).next_back()?;
        let range = HashRange { start, bits: *bits };
        (u64::from(reversed) < range.end()).then_some((range, shard))
    }

    fn divide(&mut self, range: HashRange) {
        let (_, parent) = self.shards.remove(&range.start).expect("it was just found");
        for (key, body) in parent.from(ChunkKey::default()) {
            let HashRange { start, bits } =
                HashRange::of(key.group(self.group_bits), self.group_bits);
            self.shards.entry(start).or_insert((bits, Shard::default())).1.set(key, Some(body));
        }
    }
}

/// For a body that the index has given.
pub fn unpack(body: &[u8]) -> Chunk {
    packed::unpack(body).expect("the index holds only sound bodies")
}

fn version_in(mut body: &[u8]) -> Position {
    packed::take_version(&mut body).expect("the index holds only sound bodies")
}
