//! The numbers of all that has ever been deleted, so that a restore of the monitors brings back no
//! snapshot whose layers have been merged.
//!
//! They take a few bytes for each run, and there is at most one run for each volume or snapshot that
//! stays. A checkpoint that has no room for them all says so, and a restore then does not trust them.

use ballast_map::{Run, Runs, VolumeSet};
use serde::{Deserialize, Serialize};

/// So many fit one record of the smallest journal.
const RUNS_IN_RECORD: usize = 2048;

#[derive(Clone, Debug, Default)]
pub struct Deletions {
    known: VolumeSet,
    /// Set while some are missing. Each checkpoint that drops more gives it a new number.
    shortfall: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Add(Runs),
    Shortfall(u64),
    /// It names the shortfall, since a checkpoint may have dropped what came just before this.
    MadeUp(u64),
}

impl Deletions {
    /// Nothing if some are missing.
    pub fn all(&self) -> Option<&VolumeSet> {
        self.shortfall.is_none().then_some(&self.known)
    }

    pub fn apply(&mut self, note: Note) {
        match note {
            Note::Add(runs) => self.known.extend(runs.iter()),
            Note::Shortfall(number) => self.shortfall = Some(number),
            Note::MadeUp(number) => _ = self.shortfall.take_if(|it| *it == number),
        }
    }

    /// What adds `news`.
    pub fn additions(&self, news: &VolumeSet) -> Vec<Note> {
        let missing = news.runs().filter(|run| !self.known.covers(run));
        pieces(missing).map(Note::Add).collect()
    }

    /// What follows the additions, if those were all that has ever been deleted.
    pub fn completion(&self) -> Option<Note> {
        self.shortfall.map(Note::MadeUp)
    }

    /// For a checkpoint that has `room` bytes for them.
    pub fn checkpoint(&self, mut room: usize) -> Vec<Note> {
        let (mut notes, mut shortfall) = (Vec::new(), self.shortfall);
        for runs in pieces(self.known.runs()) {
            let Some(left) = room.checked_sub(runs.bytes()) else {
                shortfall = Some(shortfall.map_or(0, |last| last + 1));
                break;
            };
            room = left;
            notes.push(Note::Add(runs));
        }
        notes.extend(shortfall.map(Note::Shortfall));
        notes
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
    fn a_shortfall_is_not_made_up_by_what_a_checkpoint_has_dropped_again() {
        let all: VolumeSet = (0..100).map(|it| VolumeId(2 * it)).collect();
        let replay = |notes: Vec<Note>| {
            let mut deletions = Deletions::default();
            notes.into_iter().for_each(|note| deletions.apply(note));
            deletions
        };
        let mut running = replay(vec![Note::Shortfall(0)]);
        running.additions(&all).into_iter().for_each(|note| running.apply(note));
        let after_crash = |room| {
            replay(running.checkpoint(room).into_iter().chain(running.completion()).collect())
        };
        assert_eq!((after_crash(10).all(), after_crash(1000).all()), (None, Some(&all)));
    }
}
