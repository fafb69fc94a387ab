//! How far a disk or a backup has followed the deletions, so that one can speak for another.

use serde::{Deserialize, Serialize};

use crate::Map;

/// A restored cluster skips so many epochs, past any that the lost monitors gave out. At a thousand a
/// second they would have needed five centuries.
pub const LEAP: u64 = 1 << 44;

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
}

impl Tally {
    /// How many restores it has followed.
    pub fn restores(self) -> u64 {
        self.leaps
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
