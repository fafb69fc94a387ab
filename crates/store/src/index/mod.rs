//! Every chunk's version, and where its segments are.
//!
//! Each group has a shard, in key order. Shards are filed by the chunk's hash with its bits
//! reversed, so a group's children lie side by side where it did. A split therefore moves nothing:
//! a shard is divided when it is next changed.

pub mod packed;
mod segments;
mod shard;

use std::cell::Cell;

use ballast_map::{ChunkKey, GroupId, VolumeId, VolumeSet};
use ballast_wire::Position;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use self::segments::{Mapping, Segments};
use self::shard::{Shard, Spot};

/// The default is a chunk that does not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    pub version: Position,
    pub segments: Segments,
}

impl Chunk {
    pub fn exists(&self) -> bool {
        self.version != Position::ZERO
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
        Self { start: group.number().reverse_bits(), bits }
    }

    pub fn end(self) -> u64 {
        u64::from(self.start) + (1 << u32::BITS >> self.bits)
    }
}

#[derive(Debug, Default)]
pub struct Index {
    group_bits: u8,
    /// In order, and without overlap. Each is that of the shard in the same place.
    ranges: Vec<HashRange>,
    shards: Vec<Shard>,
    chunk_counts: FxHashMap<VolumeId, u32>,
    len: u32,
    /// One request asks about its chunk several times running, and then changes it.
    latest: Cell<Option<Search>>,
}

/// A chunk that has been looked for.
#[derive(Clone, Copy, Debug)]
struct Search {
    key: ChunkKey,
    /// Its shard and its spot there, if it exists.
    found: Option<(usize, Spot)>,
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

    /// See [`Shard::size`]. Groups that still share a shard are taken to be equal.
    pub fn size_of(&self, group: GroupId) -> u32 {
        let size = |at: usize| self.shards[at].size() >> (self.group_bits - self.ranges[at].bits);
        self.place_of(group.number().reverse_bits()).map_or(0, size)
    }

    pub fn get(&self, key: ChunkKey) -> Chunk {
        unpack(self.body(key).unwrap_or(packed::REMOVED))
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
        match self.latest.get().filter(|latest| latest.key == key).and_then(|latest| latest.found) {
            Some((at, spot))
                if self.ranges[at].bits == self.group_bits
                    && self.shards[at].body(spot).len() == body.len() =>
            {
                self.shards[at].overwrite(spot, body)
            }
            _ => self.file(key, body),
        }
    }

    /// Sets a chunk, and may move any other.
    fn file(&mut self, key: ChunkKey, body: &[u8]) {
        self.latest.set(None);
        let body = Some(body).filter(|body| *body != packed::REMOVED);
        let range = HashRange::of(key.group(self.group_bits), self.group_bits);
        let at = match self.place_of(range.start) {
            Ok(at) if self.ranges[at] == range => at,
            Ok(at) => {
                self.divide(at);
                self.place_for(range)
            }
            Err(_) => self.place_for(range),
        };
        let existed = self.shards[at].set(key, body);
        if self.shards[at].is_empty() {
            self.remove(at);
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
        let shard = self.shard_of(group).into_iter();
        let records = shard.flat_map(move |shard| shard.from(from));
        let own = records.filter(move |(key, _)| key.group(self.group_bits) == group);
        own.map(|(key, body)| (key, version_in(body)))
    }

    /// Every layer of the chunk, lowest first. They lie side by side in one shard.
    pub fn layers(&self, key: ChunkKey) -> impl Iterator<Item = (ChunkKey, Chunk)> {
        self.packed_layers(key).map(|(key, body)| (key, unpack(body)))
    }

    /// The same, as packed bodies.
    pub fn packed_layers(&self, key: ChunkKey) -> impl Iterator<Item = (ChunkKey, &[u8])> {
        let first = key.in_layer(0);
        let shard = self.shard_of(key.group(self.group_bits)).into_iter();
        let records = shard.flat_map(move |shard| shard.from(first));
        records.take_while(move |(key, _)| key.in_layer(0) == first)
    }

    pub fn latest_volume(&self) -> VolumeId {
        self.chunk_counts.keys().copied().max().unwrap_or_default()
    }

    pub fn in_volumes(&self, volumes: &VolumeSet) -> impl Iterator<Item = ChunkKey> {
        let present = self.chunk_counts.keys().filter(|volume| volumes.contains(**volume));
        present.flat_map(move |&volume| {
            self.shards.iter().flat_map(move |shard| {
                let keys = shard.from(ChunkKey::new(volume, 0)).map(|(key, _)| key);
                keys.take_while(move |key| key.volume == volume)
            })
        })
    }

    /// The first shard that holds any of the reversed hashes from `start` on.
    pub fn next_shard(&self, start: u32) -> Option<HashRange> {
        let (Ok(at) | Err(at)) = self.place_of(start);
        self.ranges.get(at).copied()
    }

    /// The packed chunks of a shard that [`Index::next_shard`] has just named, from `from` on.
    pub fn in_shard(
        &self,
        range: HashRange,
        from: ChunkKey,
    ) -> impl Iterator<Item = (ChunkKey, &[u8])> {
        self.shards[self.place_of(range.start).expect("it was just named")].from(from)
    }

    /// Every chunk.
    pub fn iter(&self) -> impl Iterator<Item = (ChunkKey, Chunk)> {
        let records = self.shards.iter().flat_map(|shard| shard.from(ChunkKey::default()));
        records.map(|(key, body)| (key, unpack(body)))
    }

    /// Gives every chunk this version.
    pub fn set_every_version(&mut self, version: Position) {
        self.latest.set(None);
        for shard in &mut self.shards {
            for (key, body) in std::mem::take(shard).from(ChunkKey::default()) {
                shard.set(key, Some(&packed::pack(&Chunk { version, ..unpack(body) })));
            }
        }
    }

    /// The chunk's packed body, if it exists.
    pub fn body(&self, key: ChunkKey) -> Option<&[u8]> {
        let latest = self.latest.get().filter(|latest| latest.key == key);
        let (at, spot) = latest.unwrap_or_else(|| self.search(key)).found?;
        Some(self.shards[at].body(spot))
    }

    #[inline(never)]
    fn search(&self, key: ChunkKey) -> Search {
        let shard = self.place_of(key.group(self.group_bits).number().reverse_bits()).ok();
        let found = shard.and_then(|at| Some((at, self.shards[at].find(key)?)));
        self.latest.set(Some(Search { key, found }));
        Search { key, found }
    }

    fn shard_of(&self, group: GroupId) -> Option<&Shard> {
        Some(&self.shards[self.place_of(group.number().reverse_bits()).ok()?])
    }

    /// Where the shard that holds this reversed hash is, or else where it would be.
    fn place_of(&self, reversed: u32) -> Result<usize, usize> {
        let after = self.ranges.partition_point(|range| range.start <= reversed);
        after.checked_sub(1).filter(|&at| u64::from(reversed) < self.ranges[at].end()).ok_or(after)
    }

    /// Where a group's own shard is, after making it if need be. No wider one covers its range.
    fn place_for(&mut self, range: HashRange) -> usize {
        self.place_of(range.start).unwrap_or_else(|at| {
            self.ranges.insert(at, range);
            self.shards.insert(at, Shard::default());
            at
        })
    }

    fn remove(&mut self, at: usize) -> Shard {
        self.ranges.remove(at);
        self.shards.remove(at)
    }

    fn divide(&mut self, at: usize) {
        for (key, body) in self.remove(at).from(ChunkKey::default()) {
            let at = self.place_for(HashRange::of(key.group(self.group_bits), self.group_bits));
            self.shards[at].set(key, Some(body));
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
