//! The snapshots that were deleted lately, as a bitmap of numbers.
//!
//! A night's snapshots are numbered one after another, and are later deleted at about the same time,
//! in any order, and perhaps not all. So the bitmap is kept in pages, and pages that are full are joined
//! into runs. A run has the epoch of its latest deletion, which is enough for a restore, as it does no
//! harm to repeat an earlier one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, MAX_REWRITES, VolumeId};

/// With more, all the rewrites would not fit in one record of the smallest journal.
const NUMBERS_IN_PAGE: u32 = u128::BITS;

/// Up to [`MAX_REWRITES`] runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedSnapshots {
    /// No deletion that is later than this has been forgotten.
    horizon: Epoch,
    latest: Epoch,
    /// By first page.
    runs: BTreeMap<u32, Run>,
}

/// One page, or several that are full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    last_page: u32,
    /// Of each page. These are bytes, since an inventory's JSON has no number so large.
    bits: [u8; 16],
    epoch: Epoch,
}

impl Run {
    fn bits(self) -> u128 {
        u128::from_le_bytes(self.bits)
    }

    fn is_full(self) -> bool {
        self.bits() == u128::MAX
    }
}

fn page_and_bit(snapshot: VolumeId) -> (u32, u128) {
    (snapshot.0 / NUMBERS_IN_PAGE, 1 << (snapshot.0 % NUMBERS_IN_PAGE))
}

impl DeletedSnapshots {
    pub(crate) fn insert(&mut self, snapshot: VolumeId, epoch: Epoch) {
        let (page, bit) = page_and_bit(snapshot);
        self.add(page, Run { last_page: page, bits: bit.to_le_bytes(), epoch });
    }

    /// Forgets the oldest run if there are then too many.
    fn add(&mut self, mut first: u32, mut run: Run) {
        self.latest = self.latest.max(run.epoch);
        while let Some((start, other)) = self.partner_of(first, run) {
            self.runs.remove(&start);
            first = first.min(start);
            run = Run {
                last_page: run.last_page.max(other.last_page),
                bits: (run.bits() | other.bits()).to_le_bytes(),
                epoch: run.epoch.max(other.epoch),
            };
        }
        self.runs.insert(first, run);
        if self.runs.len() > MAX_REWRITES {
            let oldest = self.runs.iter().map(|(start, run)| (run.epoch, *start)).min();
            let (at, start) = oldest.expect("there are many");
            self.runs.remove(&start);
            self.horizon = self.horizon.max(at);
        }
    }

    /// A run that overlaps this one, or that touches it while both are full.
    fn partner_of(&self, first: u32, run: Run) -> Option<(u32, Run)> {
        let earlier = self.runs.range(..=run.last_page.saturating_add(1)).rev();
        let mut near = earlier.take_while(|(_, it)| it.last_page.saturating_add(1) >= first);
        let partner = near.find(|(start, other)| {
            **start <= run.last_page && first <= other.last_page || run.is_full() && other.is_full()
        });
        partner.map(|(start, other)| (*start, *other))
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        (self.horizon, self.latest) =
            (self.horizon.max(other.horizon), self.latest.max(other.latest));
        other.runs.iter().for_each(|(first, run)| self.add(*first, *run));
    }

    pub(crate) fn latest(&self) -> Epoch {
        self.latest
    }

    /// The runs that have grown since `epoch`.
    pub(crate) fn after(&self, epoch: Epoch) -> Self {
        let later = self.runs.iter().filter(|(_, run)| run.epoch > epoch);
        Self { runs: later.map(|(first, run)| (*first, *run)).collect(), ..*self }
    }

    /// Whether every deletion after `epoch` is here.
    pub fn reaches(&self, epoch: Epoch) -> bool {
        self.horizon <= epoch
    }

    /// Whether this snapshot is known to be gone.
    pub fn contains(&self, snapshot: VolumeId) -> bool {
        let (page, bit) = page_and_bit(snapshot);
        let run = self.runs.range(..=page).next_back();
        run.is_some_and(|(_, run)| page <= run.last_page && run.bits() & bit != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    fn shuffled(count: u32) -> Vec<VolumeId> {
        let mut all: Vec<_> = (0..count).map(VolumeId).collect();
        all.sort_by_key(|it| mix(it.0.into()));
        all
    }

    /// `follower` is given only the news, as a node's disk is.
    #[test]
    fn it_holds_just_what_was_deleted_and_ends_as_one_run() {
        let (mut deleted, mut follower) = <(DeletedSnapshots, DeletedSnapshots)>::default();
        let all = shuffled(7 * NUMBERS_IN_PAGE);
        for (epoch, (count, id)) in (1..).map(Epoch).zip(all.iter().enumerate()) {
            deleted.insert(*id, epoch);
            assert!(all.iter().enumerate().all(|(at, id)| deleted.contains(*id) == (at <= count)));
            if count % 7 == 6 {
                follower.merge(&deleted.after(follower.latest()));
                assert_eq!(follower, deleted);
            }
        }
        assert_eq!(deleted.runs.len(), 1);
        assert!(!deleted.contains(VolumeId(7 * NUMBERS_IN_PAGE)));
    }

    #[test]
    fn eight_nights_of_sixty_thousand_may_be_deleted_in_any_order() {
        let mut deleted = DeletedSnapshots::default();
        shuffled(8 * 60_000).into_iter().for_each(|id| deleted.insert(id, Epoch(1)));
        assert!(deleted.reaches(Epoch(0)));
    }

    #[test]
    #[should_panic = "known issue monitor-R4"]
    fn and_so_may_any_sixty_thousand_of_a_month() {
        let mut deleted = DeletedSnapshots::default();
        shuffled(30 * 60_000)[..60_000].iter().for_each(|id| deleted.insert(*id, Epoch(1)));
        assert!(deleted.reaches(Epoch(0)), "known issue monitor-R4");
    }
}
