//! The changes to the catalogue after which stored chunks mean something else.
//!
//! Only the monitors know how a volume's layers make up its contents, and a backup of them knows only
//! how they did once. So the map lists the latest such changes, and each node puts them on its disk
//! before it acts on them. A restore then makes them again. Deleted snapshots are too many for this
//! list, and a node keeps [`Map::deleted`](crate::Map::deleted) for those.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ChunkKey, Epoch, VolumeId};

/// How many are remembered. Every checkpoint writes them, at about ten bytes each.
pub const MAX_REWRITES: usize = 4096;
/// How many changes to attachments are remembered besides, at about twenty bytes each. To forget one
/// costs an operator's confirmation, so they must not push the others out.
pub const MAX_ATTACHMENT_CHANGES: usize = 2048;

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
    /// One that was made by monitors that had gone back also leaves the last epoch that the nodes share.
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
    /// An operator has given writes up, so [`Settings::given_up`](crate::Settings::given_up) became this.
    GivenUp(Epoch),
    /// An attachment has begun, changed or ended. These are many, and have a limit of their own.
    Attachment {
        /// Whose it is.
        volume: VolumeId,
        /// Puts in order those of one epoch.
        revision: u64,
        /// From which its token is made.
        number: u64,
        /// Nothing if it has ended.
        standing: Option<Standing>,
    },
    /// Changes to attachments have been forgotten up to this one's epoch.
    AttachmentsForgotten,
    /// A gateway has been barred from a name, which no longer leads to what its lost clients had.
    /// A migration can raise one, so they share the attachments' limit, and are forgotten with them.
    Barred {
        /// A hash of the name, which may outlive its volume.
        name: u32,
        /// A hash of the gateway's name.
        gateway: u32,
    },
    /// Every gateway that a restore has doubted is barred from a name. Format 8 listed neither this nor the rest.
    AllBarred {
        /// A hash of the name.
        name: u32,
        /// A hash of the name of the gateway that has made the change, and is spared.
        writer: Option<u32>,
    },
    /// A volume has been made or renamed. These share the attachments' limit.
    Named {
        /// Which volume.
        volume: VolumeId,
        /// A hash of its name.
        name: u32,
    },
    /// One order has made too many volumes to list.
    ManyNamed,
    /// The volume has become shared, or private.
    Shared {
        /// Which volume.
        volume: VolumeId,
        /// Puts in order those of one epoch.
        revision: u64,
        /// Which of the two.
        is_shared: bool,
    },
    /// Some gateway may have lost its grant of the volume.
    Granted {
        /// Which volume.
        volume: VolumeId,
        /// Puts in order those of one epoch.
        revision: u64,
        /// A hash of the first name among those that have it now.
        first: Option<u32>,
    },
    /// An NVMe host may no longer use the volume.
    Disallowed {
        /// Which volume.
        volume: VolumeId,
        /// A hash of the host's name.
        host: u32,
    },
    /// The certificate with this serial number is good again. Within an epoch a revocation prevails.
    Reinstated(u64),
    /// The certificate with this serial number has been revoked.
    Revoked(u64),
    /// An operator has ended a restore's doubt of the name with this hash.
    Undoubted(u32),
    /// Every join token has been withdrawn.
    TokensWithdrawn,
    /// One client is refused a name, on a gateway that is open to others.
    Replaced {
        /// A hash of the name.
        name: u32,
        /// A hash of the gateway's name and the client's origin.
        client: u32,
    },
    /// An instance of a domain is kept from writing a shared volume, or no longer is.
    Sharer {
        /// Which volume.
        volume: VolumeId,
        /// Puts in order those of one epoch.
        revision: u64,
        /// A hash of the domain's UUID.
        domain: u32,
        /// The number of the instance's gateway.
        gateway: u32,
        /// Which of the two.
        hold: Hold,
    },
    /// A clone in another pool has taken a volume's place. Only from format 10 on.
    Moved {
        /// The volume.
        from: VolumeId,
        /// The clone. What it was cloned from has the number before its own.
        to: VolumeId,
        /// The highest layer of that.
        top: u32,
        /// In bytes.
        size: u64,
    },
}

/// What has become of the hold on a [sharer](Rewrite::Sharer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hold {
    /// The instance has ended.
    Ended,
    /// It may write.
    Lifted,
    /// It may not, and nor may the client whose origin has this hash.
    Covers(Option<u32>),
}

impl Rewrite {
    /// The same change to the name or the rights of `to`, if this is one to those of `from`.
    fn handed_on(mut self, from: VolumeId, to: VolumeId) -> Option<Self> {
        let (Self::Renamed(volume)
        | Self::Shared { volume, .. }
        | Self::Granted { volume, .. }
        | Self::Disallowed { volume, .. }) = &mut self
        else {
            return None;
        };
        (std::mem::replace(volume, to) == from).then_some(self)
    }

    /// Whether it counts towards [`MAX_ATTACHMENT_CHANGES`].
    fn is_about_attachments(self) -> bool {
        matches!(
            self,
            Self::Attachment { .. }
                | Self::Barred { .. }
                | Self::AllBarred { .. }
                | Self::Named { .. }
                | Self::ManyNamed
                | Self::Undoubted(_)
                | Self::Replaced { .. }
                | Self::Sharer { .. }
        )
    }
}

/// An attachment, with enough for a restore to make it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    /// A hash of its holder.
    pub holder: u32,
    /// The number of the gateway that serves it.
    pub gateway: Option<u32>,
    /// libvirt's hook has made it.
    pub is_domain: bool,
    /// It is no migration's target.
    pub is_owner: bool,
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
    horizon: Epoch,
    recent: BTreeSet<(Epoch, Rewrite)>,
}

impl Rewrites {
    /// Adds one, and forgets the oldest if there are then too many.
    pub fn insert(&mut self, epoch: Epoch, rewrite: Rewrite) {
        self.recent.insert((epoch, rewrite));
        self.trim();
    }

    /// Adds what `other` knows of the same history.
    pub fn merge(&mut self, other: &Self) {
        self.horizon = self.horizon.max(other.horizon);
        self.recent.extend(&other.recent);
        self.trim();
    }

    /// What had been done to a volume before it was moved holds for its successor too. It forgets nothing.
    pub fn follow_moves(&mut self) {
        for (moved_in, rewrite) in self.recent.clone() {
            let Rewrite::Moved { from, to, .. } = rewrite else { continue };
            let before = self.recent.iter().take_while(|(epoch, _)| *epoch <= moved_in);
            let inherited =
                before.filter_map(|(epoch, it)| Some((*epoch, it.handed_on(from, to)?)));
            self.recent.extend(Vec::from_iter(inherited));
        }
    }

    fn trim(&mut self) {
        if self.recent.len() <= MAX_ATTACHMENT_CHANGES {
            return;
        }
        let (mut attachments, mut others, mut forgotten) = (0, 0, None);
        let is_surplus = |&&(epoch, rewrite): &&(Epoch, Rewrite)| match rewrite {
            _ if rewrite.is_about_attachments() && attachments < MAX_ATTACHMENT_CHANGES => {
                attachments += 1;
                false
            }
            _ if rewrite.is_about_attachments() || rewrite == Rewrite::AttachmentsForgotten => {
                forgotten = forgotten.max(Some(epoch));
                true
            }
            _ if others < MAX_REWRITES => {
                others += 1;
                false
            }
            _ => {
                self.horizon = self.horizon.max(epoch);
                true
            }
        };
        for surplus in self.recent.iter().rev().filter(is_surplus).copied().collect::<Vec<_>>() {
            self.recent.remove(&surplus);
        }
        self.recent.extend(forgotten.map(|epoch| (epoch, Rewrite::AttachmentsForgotten)));
    }

    /// Every change to an attachment that is later than this is here.
    pub fn horizon_of_attachments(&self) -> Epoch {
        let mut latest_first = self.recent.iter().rev();
        let found = latest_first.find(|(_, rewrite)| *rewrite == Rewrite::AttachmentsForgotten);
        found.map_or(Epoch(0), |(epoch, _)| *epoch)
    }

    /// The epoch of the latest, or zero.
    pub fn latest(&self) -> Epoch {
        self.recent.last().map_or(Epoch(0), |(epoch, _)| *epoch)
    }

    /// Whether every rewrite after `epoch` is here.
    pub fn reaches(&self, epoch: Epoch) -> bool {
        self.horizon <= epoch
    }

    /// Whether a rollback may have left behind this layer, which was in use in `epoch`.
    pub fn may_have_abandoned(&self, key: ChunkKey, epoch: Epoch) -> bool {
        // The volume's line of descent is followed back, past the rollbacks that later ones have undone.
        let mut top = u32::MAX;
        for (_, rewrite) in self.recent.iter().rev() {
            if let Rewrite::RolledBack { volume, layer, beneath } = *rewrite
                && volume == key.volume
                && key.layer < layer
                && layer <= top
            {
                top = beneath;
            }
        }
        top < key.layer || !self.reaches(epoch)
    }

    /// Those that are later than `epoch`.
    pub fn after(&self, epoch: Epoch) -> Self {
        let later = self.recent.iter().rev().take_while(|(at, _)| *at > epoch);
        Self { horizon: self.horizon, recent: later.copied().collect() }
    }

    /// Those that the history of `other` has had no part in. That leaves out what it may have
    /// forgotten, and what a restore in both histories has given up.
    pub fn lacked_by(&self, other: &Self) -> Self {
        let common = self.recent.intersection(&other.recent);
        let restores = common.filter(|(_, rewrite)| matches!(rewrite, Rewrite::Restored(_)));
        let settled = restores.last().map_or(Epoch(0), |(epoch, _)| *epoch);
        let horizon_of_attachments = other.horizon_of_attachments();
        let lacked = self.recent.difference(&other.recent).filter(|(epoch, rewrite)| {
            let horizon =
                if rewrite.is_about_attachments() { horizon_of_attachments } else { other.horizon };
            *epoch > horizon.max(settled) && *rewrite != Rewrite::AttachmentsForgotten
        });
        Self { horizon: self.horizon, recent: lacked.copied().collect() }
    }

    /// The epoch of the latest that `other` has too, or zero.
    pub fn latest_shared_with(&self, other: &Self) -> Epoch {
        self.recent.intersection(&other.recent).last().map_or(Epoch(0), |(epoch, _)| *epoch)
    }

    /// Whether one of them is a restore that knew nothing of the state of this epoch.
    pub fn go_back_before(&self, epoch: Epoch) -> bool {
        self.iter().any(|it| matches!(it, Rewrite::Restored(from) if from < epoch))
    }

    /// What each restore has said of its backup, by the restore's epoch.
    pub fn restores(&self) -> BTreeMap<Epoch, BTreeSet<Epoch>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (epoch, rewrite) in &self.recent {
            if let Rewrite::Restored(from) = rewrite {
                all.entry(*epoch).or_default().insert(*from);
            }
        }
        all
    }

    /// The epoch of the last restore, or one that is no earlier if that may have been forgotten.
    pub fn last_restore(&self) -> Epoch {
        let found = self.recent.iter().rfind(|(_, it)| matches!(it, Rewrite::Restored(_)));
        found.map_or(self.horizon, |(epoch, _)| *epoch)
    }

    /// The epoch of the oldest.
    pub fn earliest(&self) -> Option<Epoch> {
        self.recent.first().map(|(epoch, _)| *epoch)
    }

    /// Oldest first. Within an epoch, a volume's rollbacks are in order too, as are its sizes.
    pub fn iter(&self) -> impl Iterator<Item = Rewrite> {
        self.recent.iter().map(|(_, rewrite)| *rewrite)
    }
}
