//! The numbers of all that has ever been deleted, so that a restore of the monitors brings back no
//! snapshot whose layers have been merged.
//!
//! They take a few bytes for each run, and there is at most one run for each volume or snapshot that
//! stays. A checkpoint that has no room for them all keeps the latest, and says how far back those go.
//! The backup or another disk must then know the rest.

use std::collections::VecDeque;

use ballast_map::{Map, Recall, Run, Runs, Tally, VolumeSet};
use serde::{Deserialize, Serialize};

/// So many fit one record of the smallest journal.
const RUNS_IN_RECORD: usize = 2048;
/// The latest deletions are forgotten a batch at a time.
const RUNS_IN_BATCH: usize = 1024;
const MAX_BATCHES: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Deletions {
    known: VolumeSet,
    /// Set while some are missing. Each checkpoint that drops more gives it a new number.
    shortfall: Option<u64>,
    /// Of the last map whose deletions it was told in full.
    tally: Tally,
    /// A batch and those after it hold all that has been deleted since its tally.
    batches: VecDeque<(Tally, VolumeSet)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Add(Runs),
    Shortfall(u64),
    /// It names the shortfall, since a checkpoint may have dropped what came just before this.
    MadeUp(u64),
    /// As `Add`, and to the last batch too.
    AddLatest(Runs),
    /// Follows the additions that lead to it.
    Reached(Tally),
    BeginBatch(Tally),
}

impl Deletions {
    pub fn known(&self) -> &VolumeSet {
        &self.known
    }

    pub fn recall(&self) -> Recall {
        let oldest = self.batches.front().map_or(self.tally, |(after, _)| *after);
        Recall { after: self.shortfall.map_or(Tally::default(), |_| oldest), until: self.tally }
    }

    pub fn apply(&mut self, note: Note) {
        match note {
            Note::Add(runs) => self.known.extend(runs.iter()),
            Note::Shortfall(number) => self.shortfall = Some(number),
            Note::MadeUp(number) => _ = self.shortfall.take_if(|it| *it == number),
            Note::AddLatest(runs) => {
                self.known.extend(runs.iter());
                self.batches.back_mut().into_iter().for_each(|(_, it)| it.extend(runs.iter()));
            }
            Note::Reached(tally) => self.tally = tally,
            Note::BeginBatch(after) => {
                self.batches.drain(..self.batches.len().saturating_sub(MAX_BATCHES - 1));
                self.batches.push_back((after, VolumeSet::default()));
            }
        }
    }

    /// Some of a checkpoint's notes may be lost, so this disk must speak for no other.
    pub fn note_damage(&mut self) {
        // No note in the journal can make up a shortfall of this number.
        self.shortfall = Some(self.shortfall.unwrap_or(0) + (1 << 32));
        self.batches.clear();
    }

    /// What adds `news`, which must hold all that `map` has deleted since the last that it was told of.
    pub fn additions(&self, news: &VolumeSet, map: &Map) -> Vec<Note> {
        let (tally, missing) = (map.tally(), news.runs().filter(|run| !self.known.covers(run)));
        // What a disk is told again after a start must not crowd out the latest.
        if tally <= self.tally {
            return pieces(missing).map(Note::Add).collect();
        }
        let mut notes: Vec<_> = pieces(missing).map(Note::AddLatest).collect();
        notes.push(Note::Reached(tally));
        let is_full = |batch: &VolumeSet| batch.runs().count() >= RUNS_IN_BATCH;
        if self.batches.back().is_none_or(|(_, last)| is_full(last)) {
            notes.push(Note::BeginBatch(tally));
        }
        notes
    }

    /// What follows the additions, if those were all that has ever been deleted.
    pub fn completion(&self) -> Option<Note> {
        self.shortfall.map(Note::MadeUp)
    }

    /// For a checkpoint that has `room` bytes for them.
    pub fn checkpoint(&self, room: usize) -> Vec<Note> {
        let all: Vec<_> = pieces(self.known.runs()).collect();
        let bytes: usize = all.iter().map(Runs::bytes).sum();
        // While the set is whole and fits, the batches are only a precaution.
        let spare = room.checked_sub(bytes).filter(|_| self.shortfall.is_none());
        let (mut notes, taken) = self.latest(spare.map_or(room, |spare| spare.min(bytes)));
        let mut shortfall = self.shortfall;
        if taken + bytes <= room {
            notes.extend(all.into_iter().map(Note::Add));
        } else {
            shortfall = Some(shortfall.map_or(0, |last| last + 1));
        }
        notes.extend(shortfall.map(Note::Shortfall));
        notes.extend((self.tally > Tally::default()).then_some(Note::Reached(self.tally)));
        notes
    }

    /// As many of the last batches as fit, and the bytes that they take.
    fn latest(&self, room: usize) -> (Vec<Note>, usize) {
        let (mut notes, mut taken) = (Vec::new(), 0);
        for (after, batch) in self.batches.iter().rev() {
            let runs: Vec<_> = pieces(batch.runs()).collect();
            let bytes = size_of::<Tally>() + runs.iter().map(Runs::bytes).sum::<usize>();
            if taken + bytes > room {
                break;
            }
            taken += bytes;
            notes.extend(runs.into_iter().map(Note::AddLatest).chain([Note::BeginBatch(*after)]));
        }
        notes.reverse();
        (notes, taken)
    }
}

fn pieces(mut runs: impl Iterator<Item = Run>) -> impl Iterator<Item = Runs> {
    let next = move || Some(runs.by_ref().take(RUNS_IN_RECORD).collect::<Runs>());
    std::iter::from_fn(next).take_while(|piece| piece.bytes() > 0)
}

#[cfg(test)]
mod tests {
    use ballast_map::VolumeId;

    use super::*;

    #[test]
    fn a_damaged_checkpoint_vouches_for_nothing() {
        let map = Map { deleted: [VolumeId(1)].into_iter().collect(), ..Map::default() };
        let mut deletions = Deletions::default();
        deletions.apply(Note::BeginBatch(Tally::default()));
        deletions.note_damage();
        [Note::Reached(map.tally()), Note::MadeUp(0)]
            .into_iter()
            .for_each(|it| deletions.apply(it));
        assert_eq!(deletions.recall(), Recall { after: map.tally(), until: map.tally() });
    }

    #[test]
    fn a_shortfall_is_not_made_up_by_what_a_checkpoint_has_dropped_again() {
        let all: VolumeSet = (0..100).map(|it| VolumeId(2 * it)).collect();
        let replay = |notes: Vec<Note>| {
            let mut deletions = Deletions::default();
            notes.into_iter().for_each(|note| deletions.apply(note));
            deletions
        };
        let mut running = replay(vec![Note::Shortfall(0)]);
        let map = Map { deleted: all.clone(), ..Map::default() };
        running.additions(&all, &map).into_iter().for_each(|note| running.apply(note));
        let after_crash = |room| {
            replay(running.checkpoint(room).into_iter().chain(running.completion()).collect())
        };
        let all_after_crash = |room| {
            Some(after_crash(room))
                .filter(|it| it.recall().after == Tally::default())
                .map(|it| it.known)
        };
        assert_eq!((all_after_crash(10), all_after_crash(1000)), (None, Some(all)));
    }
}
