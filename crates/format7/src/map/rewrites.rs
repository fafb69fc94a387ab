//! The changes to the catalogue after which stored chunks mean something else.
//!
//! Only the monitors know how a volume's layers make up its contents, and a backup of them knows only
//! how they did once. So the map lists the latest such changes, and each node puts them on its disk
//! before it acts on them. A restore then makes them again. Deleted snapshots are too many for this
//! list, and a node keeps `Map::deleted` for those.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::map::{Epoch, VolumeId};

/// How many are remembered. Every checkpoint writes them, at about ten bytes each.
pub(crate) const MAX_REWRITES: usize = 4096;

/// One such change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rewrite {
    /// The volume has gone on from one of its snapshots.
    RolledBack {
        /// Which volume.
        volume: VolumeId,
        /// The layer that it then began.
        layer: u32,
        /// The snapshot's highest layer.
        beneath: u32,
    },
    /// The clone has a copy of all of its parent.
    Flattened(VolumeId),
    /// The volume is gone.
    Deleted(VolumeId),
    /// The volume has another size, by an order or by a rollback.
    Resized {
        /// Which volume.
        volume: VolumeId,
        /// Puts in order the sizes that it has had within one epoch.
        revision: u64,
        /// In bytes.
        size: u64,
    },
    /// The volume has another name.
    Renamed(VolumeId),
    /// The monitors have started again from a backup of this epoch, and have forgotten what followed.
    Restored(Epoch),
    /// An import has begun to write to the volume, or is over.
    Import {
        /// Which volume.
        volume: VolumeId,
        /// Puts in order those of one epoch.
        uses: u64,
        /// The snapshot that it builds on, or nothing if it is over.
        base: Option<ImportBase>,
    },
    /// An operator has given writes up, so `Settings::given_up` became this.
    GivenUp(Epoch),
}

/// The snapshot that an import builds on, with enough for a restore to make it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImportBase {
    /// Its number.
    pub id: VolumeId,
    /// Its highest layer.
    pub top: u32,
    /// In bytes.
    pub size: u64,
}

/// The latest rewrites, each with its epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrites {
    /// None that is later than this has been forgotten.
    pub horizon: Epoch,
    pub recent: BTreeSet<(Epoch, Rewrite)>,
}

impl Rewrites {
    /// Adds one, and forgets the oldest if there are then too many.
    pub(crate) fn insert(&mut self, epoch: Epoch, rewrite: Rewrite) {
        self.recent.insert((epoch, rewrite));
        if self.recent.len() > MAX_REWRITES {
            let (oldest, _) = self.recent.pop_first().expect("there are many");
            self.horizon = self.horizon.max(oldest);
        }
    }
}
