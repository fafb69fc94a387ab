//! How far a disk or a backup has followed the deletions, so that one can speak for another.

use serde::{Deserialize, Serialize};

use crate::{Map, VolumeId, VolumeSet};

/// A restored cluster skips so many epochs, past any that the lost monitors gave out. At a thousand a
/// second they would have needed five centuries.
pub const LEAP: u64 = 1 << 44;

/// How many of its latest deletions a map lists in order.
pub const ORDERED_DELETIONS: usize = 1024;

/// Rises with each deletion, and with each restore. Unlike an epoch, it rises with nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tally {
    /// As [`Settings::restores`](crate::Settings::restores).
    leaps: u64,
    deleted: u64,
}

/// Which deletions a disk has been told of, and which of those it still knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recall {
    /// It knows all that followed this.
    pub after: Tally,
    /// It has acted on none that followed this.
    pub until: Tally,
}

impl Map {
    /// Takes time for each run of deletions.
    pub fn tally(&self) -> Tally {
        let deleted = self.deleted.runs().map(|run| run.end() - run.start() + 1).sum();
        Tally { leaps: self.settings.restores, deleted }
    }

    /// The volume or snapshot is gone.
    pub fn note_deleted(&mut self, volume: VolumeId) {
        if self.has_format_10() && !self.deleted.contains(volume) {
            let last = &mut self.ten.last_deleted;
            last.drain(..last.len().saturating_sub(ORDERED_DELETIONS - 1));
            last.push_back(volume);
        }
        self.deleted.insert(volume);
    }

    /// Just what has been deleted since an earlier map, if that is little and no restore lies between.
    pub fn deleted_since(&self, earlier: Tally) -> Option<VolumeSet> {
        let last = &self.ten.last_deleted;
        let kept = last.len().checked_sub(self.tally().since(earlier)?)?;
        Some(last.range(kept..).copied().collect())
    }
}

impl Tally {
    /// How many restores it has followed.
    pub fn restores(self) -> u64 {
        self.leaps
    }

    /// How many deletions have followed an `earlier` one. Nothing if a restore has too.
    pub fn since(self, earlier: Self) -> Option<usize> {
        let count = self.deleted.checked_sub(earlier.deleted)?;
        count.try_into().ok().filter(|_| self.leaps == earlier.leaps)
    }

    /// Whether a backup that has come so far and these disks know, between them, of every deletion
    /// on which any of the disks has acted.
    pub fn is_completed_by(self, disks: impl Iterator<Item = Recall>) -> bool {
        let mut disks: Vec<_> = disks.collect();
        disks.sort_unstable();
        let go_on =
            |known: Self, disk: Recall| (disk.after <= known).then(|| known.max(disk.until));
        disks.into_iter().try_fold(self, go_on).is_some()
    }
}
