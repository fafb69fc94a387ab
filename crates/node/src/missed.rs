//! Which blocks have been written while a group lacks a copy, so that one which returns need compare nothing.
//!
//! This outlasts what is [retained](crate::retained) a hundred times, since it keeps no bytes. Each note is
//! a fact about two versions of a chunk, and a version names a chunk's contents. So a note is true
//! whatever becomes of the log, and says nothing about any disk: a copy may use it only for a chunk that
//! it finds to have the earlier version. Losing notes costs a comparison of checksums, and never any data.

use ballast_map::{ChunkKey, GroupId, Span};
use ballast_wire::replica::Written;
use ballast_wire::{Entry, Op, Position};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// With more runs than this, a comparison costs little beside fetching them.
const MAX_RUNS: usize = 32;
/// About the memory that a note takes, with its part of a table.
const NOTE_BYTES: usize = 128;

/// The notes of all of a node's groups.
pub(crate) struct Missed {
    /// How many more there may be.
    room: usize,
    groups: FxHashMap<GroupId, FxHashMap<ChunkKey, Note>>,
}

/// The chunk at `version` differs from what it was at `base` only in these `runs`.
struct Note {
    base: Position,
    version: Position,
    runs: SmallVec<[Span; 4]>,
}

impl Missed {
    pub fn new(bytes: usize) -> Self {
        Self { room: bytes / NOTE_BYTES, groups: FxHashMap::default() }
    }

    /// Takes note of an entry that is being applied. Any but a write leaves its chunk's note out of date.
    pub fn push(&mut self, group: GroupId, entry: &Entry) {
        let Op::Write(blocks) = &entry.op else { return };
        let (base, version, notes) =
            (entry.previous, entry.position, self.groups.entry(group).or_default());
        let first = || Note { base, version, runs: [blocks.span()].into_iter().collect() };
        match notes.get_mut(&entry.key) {
            Some(note) if note.version == base && note.runs.len() < MAX_RUNS => {
                note.add(version, blocks.span());
            }
            Some(note) => *note = first(),
            None if self.room > 0 => {
                self.room -= 1;
                notes.insert(entry.key, first());
            }
            None => {}
        }
    }

    /// What led to this version of a chunk, if that is known.
    pub fn up_to(&self, group: GroupId, key: ChunkKey, version: Position) -> Option<Written> {
        let note = self.groups.get(&group)?.get(&key).filter(|it| it.version == version)?;
        Some(Written { key, base: note.base, runs: note.runs.to_vec() })
    }

    /// Nobody needs the group's notes.
    pub fn release(&mut self, group: GroupId) {
        self.room += self.groups.remove(&group).map_or(0, |notes| notes.len());
    }
}

impl Note {
    fn add(&mut self, version: Position, span: Span) {
        self.version = version;
        let (new, is_apart) = (span.blocks(), |it: &Span| {
            it.blocks().end < span.first || span.blocks().end < it.first
        });
        let Some(run) = self.runs.iter_mut().find(|it| !is_apart(it)) else {
            return self.runs.push(span);
        };
        let (first, end) = (run.first.min(new.start), run.blocks().end.max(new.end));
        *run = Span { first, count: end - first };
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::{Epoch, VolumeId};
    use ballast_wire::{Blocks, Checksum};

    use super::*;

    const GROUP: GroupId = GroupId(0);

    fn at(sequence: u64) -> Position {
        Position { interval: Epoch(1), sequence }
    }

    fn key(index: u32) -> ChunkKey {
        ChunkKey::new(VolumeId(1), index)
    }

    fn write(index: u32, (previous, sequence): (u64, u64), block: u16) -> Entry {
        let op = Op::Write(Blocks::filled(Span::block(block), Checksum::DAMAGED));
        Entry { position: at(sequence), request: None, key: key(index), previous: at(previous), op }
    }

    fn note(missed: &Missed, index: u32, sequence: u64) -> Option<(u64, Vec<(u16, u16)>)> {
        let Written { base, runs, .. } = missed.up_to(GROUP, key(index), at(sequence))?;
        Some((base.sequence, runs.iter().map(|it| (it.first, it.count)).collect()))
    }

    #[test]
    fn a_note_covers_only_an_unbroken_chain_of_writes() {
        let mut missed = Missed::new(NOTE_BYTES);
        for (versions, block) in [((1, 2), 7), ((2, 3), 8), ((3, 5), 20), ((5, 6), 7)] {
            missed.push(GROUP, &write(0, versions, block));
        }
        assert_eq!(note(&missed, 0, 6), Some((1, vec![(7, 2), (20, 1)])));
        missed.push(GROUP, &Entry { op: Op::Zero(Span::block(9)), ..write(0, (6, 7), 9) });
        assert_eq!(note(&missed, 0, 7), None);
        missed.push(GROUP, &write(0, (7, 8), 1));
        assert_eq!(note(&missed, 0, 8), Some((7, vec![(1, 1)])));
    }

    #[test]
    fn its_memory_is_bounded() {
        let mut missed = Missed::new(NOTE_BYTES);
        (1..100).for_each(|it| missed.push(GROUP, &write(0, (it.into(), (it + 1).into()), 2 * it)));
        assert!(note(&missed, 0, 100).is_some_and(|(base, runs)| base == 97 && runs.len() == 3));
        missed.push(GROUP, &write(1, (1, 101), 0));
        assert_eq!(note(&missed, 1, 101), None);
        missed.release(GROUP);
        missed.push(GROUP, &write(1, (101, 102), 0));
        assert!(note(&missed, 1, 102).is_some());
    }
}
