//! Where a log may have gone on without writes that its disks had forgotten.

use std::collections::BTreeSet;

use ballast_map::Epoch;
use serde::{Deserialize, Serialize};

use crate::Position;

/// For each group, since every checkpoint holds them all.
const MAX_GAPS: usize = 32;

/// How a copy came through a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Restart {
    /// Its own disk had forgotten nothing, so only the copy that fed it can have.
    Proved,
    /// Nothing spoke for its disk, as after a power cut.
    Unproved,
}

/// Places at which a log went on in a new interval after a restart: the last entry before, and that
/// interval. Only committed entries make one, so none is ever taken back.
///
/// When there are too many, those of proved restarts go first, and then the oldest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(BTreeSet<(Restart, Position, Epoch)>);

impl Gaps {
    /// Notes that the entry at `next` has committed, straight after the one at `previous`.
    pub fn note(&mut self, restart: Restart, previous: Position, next: Position) {
        self.note_while_waiting(restart, previous, next, None);
    }

    /// The same, where some lane may have been unheard `since` an epoch. Its proof could lie in any gap from
    /// then on, so the oldest two are joined instead. A proof from between those then stops the group too.
    pub fn note_while_waiting(
        &mut self,
        restart: Restart,
        previous: Position,
        next: Position,
        since: Option<Epoch>,
    ) {
        if previous.interval < next.interval {
            self.0.insert((restart, previous, next.interval));
        }
        while self.0.len() > MAX_GAPS
            && let Some((restart, last, interval)) = self.0.pop_first()
        {
            if restart == Restart::Unproved
                && since.is_some_and(|since| interval >= since)
                && let Some((.., later)) = self.0.pop_first()
            {
                self.0.insert((restart, last, later));
            }
        }
    }

    /// Whether the log went on without `position`.
    pub fn contains(&self, position: Position) -> bool {
        self.0.iter().any(|&(_, last, interval)| last < position && position.interval < interval)
    }

    /// Whether none has been noted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_holds_only_what_the_log_skipped() {
        let at = |interval, sequence| Position { interval: Epoch(interval), sequence };
        let mut gaps = Gaps::default();
        gaps.note(Restart::Unproved, at(3, 9), at(3, 10));
        gaps.note(Restart::Unproved, at(3, 10), at(6, 11));
        assert!([at(3, 11), at(5, 12)].into_iter().all(|it| gaps.contains(it)));
        assert!(![at(2, 4), at(3, 10), at(6, 11)].into_iter().any(|it| gaps.contains(it)));
    }

    #[test]
    #[should_panic = "known issue core2-4"]
    fn so_it_does_however_long_a_lane_is_unheard() {
        let at = |interval, sequence| Position { interval: Epoch(interval), sequence };
        let mut gaps = Gaps::default();
        for cut in 1..40 {
            let (previous, next) = (at(cut, 10 * cut), at(cut + 1, 10 * cut + 1));
            gaps.note_while_waiting(Restart::Unproved, previous, next, Some(Epoch(1)));
        }
        assert!(!gaps.contains(at(2, 15)), "known issue core2-4: a kept write lies in a gap");
    }
}
