//! What the store should hold, kept in the plainest way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballast_map::{ChunkKey, GroupId, Incarnation, Span};
use ballast_store::{Log, Want};
use ballast_wire::{Blocks, Checksum, CopyState, Entry, Op, Position};

use crate::rig::{Rig, SECRET};

/// The blocks that workloads use. They are two segments.
pub const WINDOW: Span = Span { first: 448, count: 128 };

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub incarnation: Incarnation,
    pub group_bits: u8,
    pub logs: BTreeMap<GroupId, Log>,
    pub chunks: BTreeMap<ChunkKey, Arc<Chunk>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Chunk {
    pub version: Position,
    pub sums: BTreeMap<u16, Checksum>,
    /// Patched past the journal, so that a crash may leave them damaged.
    pub at_risk: BTreeSet<u16>,
}

impl Model {
    /// Reads everything that the store holds.
    pub fn of(rig: &mut Rig) -> Self {
        let store = &rig.store;
        let group_bits = store.group_bits();
        let mut model =
            Self { incarnation: store.mark().incarnation, group_bits, ..Self::default() };
        model.logs = store.groups().map(|id| (id, store.log(id).unwrap().clone())).collect();
        let groups = (0..1 << group_bits).map(GroupId);
        let chunks: Vec<_> = groups.flat_map(|group| store.chunks(group, None)).collect();
        for (key, version) in chunks {
            let blocks = rig.read(key, WINDOW, Want::Data);
            assert!(blocks.verify(&SECRET, key));
            model.set_version(key, version);
            model.put(key, &blocks, false);
        }
        model
    }

    /// Whether `found` is this, but for direct patches that a crash may have undone.
    pub fn allows(&self, found: &Self) -> bool {
        (self.incarnation, self.group_bits) == (found.incarnation, found.group_bits)
            && self.logs == found.logs
            && self.chunks.keys().eq(found.chunks.keys())
            && self.chunks.values().zip(found.chunks.values()).all(|(own, found)| own.allows(found))
    }

    pub fn version(&self, key: ChunkKey) -> Position {
        self.chunks.get(&key).map_or(Position::ZERO, |chunk| chunk.version)
    }

    pub fn sums(&self, key: ChunkKey, span: Span) -> Vec<Checksum> {
        let chunk = self.chunks.get(&key);
        span.blocks().map(|at| chunk.map_or(Checksum::HOLE, |chunk| chunk.sum(at))).collect()
    }

    /// The segments whose blocks differ from each other, or have bytes, and so must take space.
    pub fn mixed_segments(&self) -> BTreeSet<(ChunkKey, u8)> {
        let segments =
            self.chunks.keys().flat_map(|&key| WINDOW.segments().map(move |it| (key, it)));
        let is_mixed = |&(key, (_, span)): &(ChunkKey, (u8, Span))| {
            let sums = self.sums(key, span);
            !sums[0].is_blank() || sums.iter().any(|sum| *sum != sums[0])
        };
        segments.filter(is_mixed).map(|(key, (segment, _))| (key, segment)).collect()
    }

    /// The most segments that the entries in tails can have set aside.
    pub fn claims(&self) -> usize {
        let entries = self.logs.values().flat_map(|log| &log.tail);
        let storing = entries.filter(|entry| matches!(entry.op, Op::Write(_) | Op::Mask(_)));
        storing.flat_map(Entry::span).map(|span| span.segments().count()).sum()
    }

    pub fn set_version(&mut self, key: ChunkKey, version: Position) {
        if version == Position::ZERO {
            self.chunks.remove(&key);
        } else {
            Arc::make_mut(self.chunks.entry(key).or_default()).version = version;
        }
    }

    pub fn set_state(&mut self, group: GroupId, state: CopyState) {
        self.logs.get_mut(&group).unwrap().state = state;
        for (key, chunk) in &mut self.chunks {
            if state == CopyState::Complete && key.group(self.group_bits) == group {
                Arc::make_mut(chunk).at_risk.clear();
            }
        }
    }

    pub fn commit(&mut self, group: GroupId, sequence: u64) {
        while let Some(log) = self.logs.get_mut(&group)
            && let Some(entry) = log.tail.pop_front_if(|entry| entry.position.sequence <= sequence)
        {
            log.commit = entry.position;
            entry.request.into_iter().for_each(|request| log.requests.record(request));
            self.set_version(entry.key, entry.version_after(self.version(entry.key)));
            match entry.op {
                Op::Write(blocks) => self.put(entry.key, &blocks, false),
                Op::Zero(span) => self.put(entry.key, &Blocks::filled(span, Checksum::HOLE), false),
                Op::Mask(span) => {
                    self.put(entry.key, &Blocks::filled(span, Checksum::ZEROED), false)
                }
                Op::Noop => {}
            }
        }
    }

    pub fn patch(&mut self, key: ChunkKey, blocks: &Blocks) {
        let state = self.logs.get(&key.group(self.group_bits)).map(|log| log.state);
        let is_direct =
            self.version(key) == Position::UNSYNCED && state != Some(CopyState::Complete);
        self.put(key, blocks, is_direct);
    }

    pub fn remove(&mut self, group: GroupId) {
        self.logs.remove(&group);
        self.chunks.retain(|key, _| key.group(self.group_bits) != group);
    }

    pub fn split(&mut self) {
        self.group_bits += 1;
        for (parent, log) in std::mem::take(&mut self.logs) {
            for child in [parent, GroupId(parent.0 | 1 << (self.group_bits - 1))] {
                let own = |entry: &Entry| match entry.key.group(self.group_bits) == child {
                    true => entry.clone(),
                    false => Entry { op: Op::Noop, ..entry.clone() },
                };
                self.logs
                    .insert(child, Log { tail: log.tail.iter().map(own).collect(), ..log.clone() });
            }
        }
    }

    fn put(&mut self, key: ChunkKey, blocks: &Blocks, is_direct: bool) {
        let Some(chunk) = self.chunks.get_mut(&key).map(Arc::make_mut) else { return };
        for (at, sum, _) in blocks.iter() {
            chunk.sums.insert(at, sum);
            chunk.at_risk.remove(&at);
            if is_direct && sum.has_bytes() {
                chunk.at_risk.insert(at);
            }
        }
    }
}

impl Chunk {
    fn sum(&self, at: u16) -> Checksum {
        self.sums.get(&at).copied().unwrap_or(Checksum::HOLE)
    }

    fn allows(&self, found: &Self) -> bool {
        let mut differing = WINDOW.blocks().filter(|&at| self.sum(at) != found.sum(at)).peekable();
        let version = if differing.peek().is_some() { Position::UNSYNCED } else { self.version };
        found.version == version
            && differing.all(|at| found.sum(at) == Checksum::DAMAGED && self.at_risk.contains(&at))
    }
}
