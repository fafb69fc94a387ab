//! Chunks in key order, as a row of small packed leaves.

use std::hint::black_box;

use ballast_map::ChunkKey;

use super::packed::{self, Records};

/// A lookup reads half a leaf, and a leaf costs some 70 bytes besides.
const LEAF_BYTES: usize = 768;
const CACHE_LINE_BYTES: usize = 64;
/// No key packs into more.
const MAX_KEY_BYTES: usize = 21;

/// No leaf is empty. The largest shards have a few thousand, so one is cheap to put in its place.
#[derive(Debug, Default)]
pub struct Shard {
    /// For each leaf, a key that is no greater than any of its own. They are apart, to be searched quickly.
    starts: Vec<ChunkKey>,
    leaves: Vec<Leaf>,
    chunks: u32,
    extents: u32,
}

/// Where a chunk's body lies, until the next [`Shard::set`].
#[derive(Clone, Copy, Debug)]
pub struct Spot {
    leaf: usize,
    start: usize,
    end: usize,
}

#[derive(Debug, Default)]
struct Leaf {
    last: ChunkKey,
    bytes: Vec<u8>,
}

impl Shard {
    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// The room that it takes, in segments. A disk has room for as many chunks as segments.
    pub fn size(&self) -> u32 {
        self.chunks.max(self.extents)
    }

    pub fn find(&self, key: ChunkKey) -> Option<Spot> {
        let at = self.place_of(key);
        let leaf = self.leaves.get(at)?;
        // Each record's place depends on the one before, so fetch the leaf from memory all at once.
        black_box(leaf.bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all ^ byte));
        let mut records = Records::new(&leaf.bytes);
        let (found, body) = records.find(|(found, _)| *found >= key)?;
        let end = leaf.offset_of(&records);
        (found == key).then(|| Spot { leaf: at, start: end - body.len(), end })
    }

    /// The packed body that was found there.
    pub fn body(&self, spot: Spot) -> &[u8] {
        &self.leaves[spot.leaf].bytes[spot.start..spot.end]
    }

    /// Replaces a body with another of the same length, so that no other moves.
    pub fn overwrite(&mut self, spot: Spot, body: &[u8]) {
        let old = &mut self.leaves[spot.leaf].bytes[spot.start..spot.end];
        self.extents = self.extents + packed::count_extents(body) - packed::count_extents(old);
        old.copy_from_slice(body);
    }

    /// The chunks from `key` on.
    pub fn from(&self, key: ChunkKey) -> impl Iterator<Item = (ChunkKey, &[u8])> {
        let records =
            self.leaves[self.place_of(key)..].iter().flat_map(|leaf| Records::new(&leaf.bytes));
        records.skip_while(move |(found, _)| *found < key)
    }

    /// Sets or removes a chunk, and says whether it was there before.
    pub fn set(&mut self, key: ChunkKey, body: Option<&[u8]>) -> bool {
        let (before, after) = (self.replace(key, body), body.map(packed::count_extents));
        self.chunks = self.chunks + u32::from(after.is_some()) - u32::from(before.is_some());
        self.extents = self.extents + after.unwrap_or(0) - before.unwrap_or(0);
        before.is_some()
    }

    /// Returns how many extents the chunk had, if it was there.
    fn replace(&mut self, key: ChunkKey, body: Option<&[u8]>) -> Option<u32> {
        if let Some(body) = body
            && self.leaves.last().is_none_or(|leaf| leaf.last < key)
        {
            self.append(key, body);
            return None;
        }
        let at = self.place_of(key);
        let leaf = self.leaves.get_mut(at)?;
        self.starts[at] = self.starts[at].min(key);
        let before = leaf.set(key, body);
        if leaf.bytes.is_empty() {
            self.starts.remove(at);
            self.leaves.remove(at);
        } else if leaf.bytes.len() > LEAF_BYTES {
            let (start, upper) = leaf.split();
            self.starts.insert(at + 1, start);
            self.leaves.insert(at + 1, upper);
        }
        before
    }

    /// The leaf in which the chunk belongs, if there is any.
    fn place_of(&self, key: ChunkKey) -> usize {
        self.starts.partition_point(|start| *start <= key).saturating_sub(1)
    }

    /// Adds a chunk after all others, which is how an image is loaded.
    fn append(&mut self, key: ChunkKey, body: &[u8]) {
        let has_room =
            |leaf: &&mut Leaf| leaf.bytes.len() + MAX_KEY_BYTES + body.len() < LEAF_BYTES;
        match self.leaves.last_mut().filter(has_room) {
            Some(leaf) => leaf.push(key, body),
            None => {
                let bytes = Vec::with_capacity(if self.is_empty() { 0 } else { LEAF_BYTES });
                let mut leaf = Leaf { bytes, ..Leaf::default() };
                leaf.push(key, body);
                self.starts.push(key);
                self.leaves.push(leaf);
            }
        }
    }
}

impl Leaf {
    fn push(&mut self, key: ChunkKey, body: &[u8]) {
        packed::push(&mut self.bytes, self.last, key, body);
        self.last = key;
    }

    fn set(&mut self, key: ChunkKey, body: Option<&[u8]>) -> Option<u32> {
        let mut records = Records::new(&self.bytes);
        let (before, mut next) = loop {
            let before = records.clone();
            match records.next() {
                Some((found, _)) if found < key => {}
                next => break (before, next),
            }
        };
        let (start, mut end) = (self.offset_of(&before), self.offset_of(&records));
        let old = next.take_if(|(found, _)| *found == key).map(|(_, old)| old);
        let old_extents = old.map(packed::count_extents);
        if let (Some(old), Some(body)) = (old, body)
            && old.len() == body.len()
        {
            self.bytes[end - body.len()..end].copy_from_slice(body);
            return old_extents;
        }
        // The record after it is packed again, since its key is a step from another.
        if old.is_some() {
            next = records.next();
            end = self.offset_of(&records);
        }
        let mut middle = Self { last: before.previous, bytes: Vec::new() };
        body.map(|body| (key, body)).into_iter().chain(next).for_each(|(k, b)| middle.push(k, b));
        if end == self.bytes.len() {
            self.last = middle.last;
        }
        self.bytes.reserve_exact(middle.bytes.len().saturating_sub(end - start));
        self.bytes.splice(start..end, middle.bytes);
        old_extents
    }

    /// Gives up its upper half, and says where that starts.
    fn split(&mut self) -> (ChunkKey, Self) {
        let mut records = Records::new(&self.bytes);
        while records.rest.len() > self.bytes.len() / 2 {
            records.next();
        }
        let (last, len) = (records.previous, self.offset_of(&records));
        let (start, _) = records.clone().next().expect("no record is half a leaf");
        let mut upper = Self::default();
        records.for_each(|(key, body)| upper.push(key, body));
        upper.bytes.shrink_to_fit();
        *self = Self { last, bytes: self.bytes[..len].to_vec() };
        (start, upper)
    }

    fn offset_of(&self, records: &Records<'_>) -> usize {
        self.bytes.len() - records.rest.len()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ballast_map::VolumeId;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_a_map_does() {
        let (mut shard, mut model) = (Shard::default(), BTreeMap::new());
        let mut rng = StdRng::seed_from_u64(1);
        for step in 0..60_000 {
            let (volume, layer) = (VolumeId(rng.random_range(0..3) << 46), rng.random_range(0..2));
            let key = ChunkKey { volume, index: rng.random_range(0..300) << 23, layer };
            let body = vec![rng.random::<u8>(); [3, 3, 12, 90][rng.random_range(0..4)]];
            let body = rng.random_bool([0.9, 0.0, 0.5][step / 10_000 % 3]).then_some(body);
            let was_there = shard.set(key, body.as_deref());
            assert_eq!(shard.find(key).map(|spot| shard.body(spot)), body.as_deref());
            let old = match body {
                Some(body) => model.insert(key, body),
                None => model.remove(&key),
            };
            assert_eq!(was_there, old.is_some());
            if step % 100 == 0 {
                assert!(shard.from(key).eq(model.range(key..).map(|(k, b)| (*k, b.as_slice()))));
            }
        }
    }
}
