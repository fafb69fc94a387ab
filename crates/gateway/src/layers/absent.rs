//! Where a level is known to have nothing, so that a read can pass it by without asking.
//!
//! Each answer from a node says so for every segment of its chunk, and for every block of the segment
//! that was read. For a snapshot that is true for ever. For a clone's own layers it is true until its
//! sole holder writes there, and an answer may cross with the write: so what has been written is kept
//! apart, and never forgotten.

use std::hash::Hash;

use ballast_map::{ChunkKey, Span};
use ballast_wire::layers::Absent;
use rustc_hash::FxHashMap;

/// Enough for 256 GiB, in about 2 MiB.
const MAX_CHUNKS: usize = 1 << 16;
/// Enough for 4 GiB of segments that are written in part, in about 1 MiB.
const MAX_SEGMENTS: usize = 14 << 10;

#[derive(Default)]
pub struct Absences {
    segments: Parts<ChunkKey, MAX_CHUNKS>,
    blocks: Parts<(ChunkKey, u8), MAX_SEGMENTS>,
}

/// What is known of the parts of at most `MAX` things.
#[derive(Default)]
struct Parts<K, const MAX: usize>(FxHashMap<K, Bits>);

/// A bit for each part.
#[derive(Clone, Copy, Default)]
struct Bits {
    absent: u64,
    written: u64,
}

impl<K: Copy + Eq + Hash, const MAX: usize> Parts<K, MAX> {
    fn covers(&self, key: K, parts: u64) -> bool {
        self.0.get(&key).is_some_and(|it| parts & !(it.absent & !it.written) == 0)
    }

    /// A key that once finds no room never does, so none is known whose writes were not noted.
    fn edit(&mut self, key: K, edit: impl FnOnce(&mut Bits)) {
        if self.0.len() < MAX || self.0.contains_key(&key) {
            edit(self.0.entry(key).or_default());
        }
    }

    fn make_room(&mut self) {
        if self.0.len() >= MAX {
            self.0.clear();
        }
    }
}

impl Absences {
    /// Whether all of `span` is absent.
    pub fn covers(&self, key: ChunkKey, span: Span) -> bool {
        span.segments().all(|(segment, _)| {
            self.segments.covers(key, 1 << segment)
                || self.blocks.covers((key, segment), span.mask_in(segment))
        })
    }

    /// For snapshots, where to forget costs only a question.
    pub fn learn(&mut self, key: ChunkKey, read: Span, absent: Absent) {
        self.segments.make_room();
        self.blocks.make_room();
        self.note_absent(key, read, absent);
    }

    pub fn note_absent(&mut self, key: ChunkKey, read: Span, absent: Absent) {
        self.segments.edit(key, |bits| bits.absent = absent.segments.into());
        if let Some((segment, _)) = read.segments().next().filter(|_| absent.blocks != 0) {
            self.blocks.edit((key, segment), |bits| bits.absent = absent.blocks);
        }
    }

    pub fn note_written(&mut self, key: ChunkKey, span: Span) {
        for (segment, _) in span.segments() {
            self.segments.edit(key, |bits| bits.written |= 1 << segment);
            self.blocks.edit((key, segment), |bits| bits.written |= span.mask_in(segment));
        }
    }

    /// Forgets what the nodes have said.
    pub fn doubt(&mut self) {
        let all = self.segments.0.values_mut().chain(self.blocks.0.values_mut());
        all.for_each(|bits| bits.absent = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_crossed_with_a_write_does_not_hide_it() {
        let (mut absences, key) = (Absences::default(), ChunkKey::default());
        absences.note_written(key, Span::block(64));
        absences.note_absent(key, Span::block(64), Absent { segments: u16::MAX, blocks: u64::MAX });
        assert!(absences.covers(key, Span { first: 0, count: 64 }));
        assert!(!absences.covers(key, Span { first: 63, count: 2 }));
        assert!(absences.covers(key, Span { first: 65, count: 100 }));
    }
}
