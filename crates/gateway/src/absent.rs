//! Where a level is known to have nothing, so that a read can pass it by without asking.
//!
//! Each answer from a node says so for every segment of its chunk. For a snapshot that is true
//! for ever. For a clone's own layers it is true until its sole holder writes there, and an answer
//! may cross with the write: so what has been written is kept apart, and never forgotten.

use ballast_map::{ChunkKey, Span};
use rustc_hash::FxHashMap;

/// Enough for 256 GiB, in about 1 MiB.
const MAX_CHUNKS: usize = 1 << 16;

#[derive(Default)]
pub struct Absences(FxHashMap<ChunkKey, Segments>);

/// A bit for each.
#[derive(Clone, Copy, Default)]
struct Segments {
    absent: u16,
    written: u16,
}

fn segments_of(span: Span) -> u16 {
    span.segments().fold(0, |bits, (segment, _)| bits | 1 << segment)
}

impl Absences {
    /// Whether all of `span` is absent.
    pub fn covers(&self, key: ChunkKey, span: Span) -> bool {
        self.0.get(&key).is_some_and(|it| segments_of(span) & !(it.absent & !it.written) == 0)
    }

    /// For snapshots, where to forget costs only a question.
    pub fn learn(&mut self, key: ChunkKey, absent: u16) {
        if self.0.len() >= MAX_CHUNKS {
            self.0.clear();
        }
        self.note_absent(key, absent);
    }

    pub fn note_absent(&mut self, key: ChunkKey, absent: u16) {
        self.entry(key).into_iter().for_each(|segments| segments.absent = absent);
    }

    pub fn note_written(&mut self, key: ChunkKey, span: Span) {
        self.entry(key).into_iter().for_each(|segments| segments.written |= segments_of(span));
    }

    /// Forgets what the nodes have said.
    pub fn doubt(&mut self) {
        self.0.values_mut().for_each(|segments| segments.absent = 0);
    }

    /// A chunk that once finds no room never does, so none is known whose writes were not noted.
    fn entry(&mut self, key: ChunkKey) -> Option<&mut Segments> {
        (self.0.len() < MAX_CHUNKS || self.0.contains_key(&key))
            .then(|| self.0.entry(key).or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_crossed_with_a_write_does_not_hide_it() {
        let (mut absences, key) = (Absences::default(), ChunkKey::default());
        absences.note_written(key, Span::block(64));
        absences.note_absent(key, u16::MAX);
        assert!(absences.covers(key, Span { first: 0, count: 64 }));
        assert!(!absences.covers(key, Span { first: 63, count: 2 }));
    }
}
