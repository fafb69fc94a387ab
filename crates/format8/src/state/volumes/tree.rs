//! Each volume's layers, which form a tree, and the views of them that gateways are given.
//!
//! A volume has a [`Tree`] from its first snapshot, or from its birth if it is a clone. The tree
//! outlives the volume and the snapshots' names for as long as a clone reads from it.
//!
//! A snapshot is opened as a volume is, so each that has a name is also an *export*: an entry in
//! the catalogue with a number and holders of its own. So is the work of flattening a clone.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::admin::Key;
use crate::map::{Epoch, LayerSet, ReclaimPlan, VolumeId};
use crate::state::State;

/// A clone keeps this layer empty until it is flattened, and then has its parent's blocks in it.
const PARENTS_COPY: u32 = 0;

/// Every tree, and the work that is owed on them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forest {
    /// By the volume whose chunks they describe.
    pub trees: BTreeMap<VolumeId, Tree>,
    /// The trees with a change that waits for gateways or nodes to hear of something.
    pub unsettled: BTreeSet<VolumeId>,
    /// The exports through which clones are being flattened, with how many bytes are done.
    pub flattening: BTreeMap<VolumeId, u64>,
    /// Those of them that an operator has told to go on without the blocks that are lost.
    pub giving_up_lost: BTreeSet<VolumeId>,
    /// What waits for a place in the map's round.
    pub plans: BTreeMap<VolumeId, ReclaimPlan>,
    /// When a gateway last ended with anything attached, or had a flattening taken from it.
    pub last_fence: Epoch,
    /// Every acting member of every group has had this map.
    pub spread: Epoch,
}

/// One volume's layers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tree {
    /// What the volume itself reads. Nothing once it is deleted.
    pub head: Option<LayerSet>,
    /// The highest that has been given out.
    pub last_layer: u32,
    /// By the numbers of their exports, and so oldest first. A deleted one has lost its export.
    pub snapshots: BTreeMap<VolumeId, Snapshot>,
    /// The snapshot that is being taken.
    pub pending: Option<Pending>,
    /// What the volume was cloned from, until it has been flattened.
    pub parent: Option<Parent>,
    /// A view has gone since the last plan was made.
    pub has_garbage: bool,
}

/// A volume as it was at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// None of them is written any more.
    pub layers: LayerSet,
    /// The volume's, at that moment.
    pub size: u64,
    /// The epoch that published it. Until a primary has that map it takes writes under an old pass, and
    /// one from a gateway that had ended may still be in its tail. So readers fence each group first.
    pub fence: Epoch,
    /// When it was taken.
    pub unix_ms: u64,
    /// Those that still read from it.
    pub clones: BTreeSet<VolumeId>,
}

/// A snapshot whose layers may still be written, by holders that have yet to heed the new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    /// Of the order, which is answered when the snapshot is published or given up.
    pub key: Key,
    /// What follows the `@`.
    pub name: String,
    /// What it will read.
    pub layers: LayerSet,
    /// The volume may have more than one writer, so none writes the new layer until all know of it.
    pub is_paused: bool,
}

/// The snapshot that lies beneath a clone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parent {
    /// The tree that it is in.
    pub volume: VolumeId,
    /// Its number there.
    pub snapshot: VolumeId,
    /// Flattening has copied it all, and it is kept only for gateways that have yet to hear so.
    pub is_copied: bool,
}

impl Tree {
    /// For a volume that has had only its bottom layer.
    pub(crate) fn plain() -> Self {
        Self {
            head: Some(LayerSet::up_to(0)),
            last_layer: 0,
            snapshots: BTreeMap::new(),
            pending: None,
            parent: None,
            has_garbage: false,
        }
    }

    pub(crate) fn cloned_from(parent: Parent) -> Self {
        let mut tree = Self { parent: Some(parent), ..Self::plain() };
        tree.branch_from(LayerSet::up_to(PARENTS_COPY));
        tree
    }

    /// From now on the volume is a new, empty layer on top of `layers`.
    pub(crate) fn branch_from(&mut self, mut layers: LayerSet) {
        self.last_layer += 1;
        layers.extend(self.last_layer, self.last_layer);
        self.head = Some(layers);
    }

    /// Every set of layers that is read, but for the head.
    fn frozen_views(&self) -> impl Iterator<Item = Cow<'_, LayerSet>> {
        let snapshots = self.snapshots.values().map(|snapshot| &snapshot.layers);
        let own = snapshots.chain(self.pending.as_ref().map(|pending| &pending.layers));
        own.map(Cow::Borrowed).chain(self.parent.map(|_| Cow::Owned(LayerSet::up_to(PARENTS_COPY))))
    }

    pub(crate) fn plan(&self) -> ReclaimPlan {
        let frozen: Vec<_> = self.frozen_views().collect();
        let views: Vec<_> = frozen.iter().map(Cow::as_ref).chain(&self.head).collect();
        ReclaimPlan::new(self.last_layer, &views)
    }
}

impl Forest {
    pub(crate) fn tree_mut(&mut self, volume: VolumeId) -> &mut Tree {
        self.trees.get_mut(&volume).expect("the volume has layers")
    }

    /// The snapshots that a volume reads through, nearest first.
    pub fn ancestors(&self, volume: VolumeId) -> impl Iterator<Item = Parent> {
        let parent_of = |volume| self.trees.get(&volume)?.parent.filter(|it| !it.is_copied);
        std::iter::successors(parent_of(volume), move |parent| parent_of(parent.volume))
    }

    /// The volume, its clones, their clones, and so on.
    pub(crate) fn family(&self, volume: VolumeId) -> Vec<VolumeId> {
        let (mut family, mut visited) = (vec![volume], 0);
        while let Some(next) = family.get(visited) {
            let snapshots = self.trees[next].snapshots.values();
            family.extend(snapshots.flat_map(|snapshot| &snapshot.clones));
            visited += 1;
        }
        family
    }

    /// A holder of `volume` has ended, and may go on writing until the nodes hear of it.
    pub(crate) fn note_fence(&mut self, volume: VolumeId, epoch: Epoch) {
        self.last_fence = epoch;
        self.pause(volume);
    }

    /// The volume may gain a second writer, which matters if a snapshot is being taken.
    pub(crate) fn pause(&mut self, volume: VolumeId) {
        if let Some(pending) = self.trees.get_mut(&volume).and_then(|it| it.pending.as_mut()) {
            pending.is_paused = true;
        }
    }
}

impl State {
    /// The snapshots of `volume` that have not been deleted, oldest first, with their names.
    pub fn snapshots_of(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = (VolumeId, &str, &Snapshot)> {
        let all = self.forest.trees.get(&volume).into_iter().flat_map(|tree| &tree.snapshots);
        all.filter_map(|(&id, snapshot)| {
            let (_, name) = self.catalogue.get(id)?.name.split_once('@')?;
            Some((id, name, snapshot))
        })
    }

    /// The export through which `volume` is being flattened.
    pub fn flattening_of(&self, volume: VolumeId) -> Option<VolumeId> {
        self.catalogue.find_export(&self.flattening_name(volume)).map(|(id, _)| id)
    }

    /// Everything that a gateway can hold in order to read the volume's layers: itself first.
    pub(crate) fn exports_of(&self, volume: VolumeId) -> Vec<VolumeId> {
        let own = self.catalogue.get(volume).map(|_| volume);
        let snapshots = self.snapshots_of(volume).map(|(id, ..)| id);
        own.into_iter().chain(snapshots).chain(self.flattening_of(volume)).collect()
    }
}
