//! Each volume's layers, which form a tree, and the views of them that gateways are given.
//!
//! A volume has a [`Tree`] from its first snapshot, or from its birth if it is a clone. The tree
//! outlives the volume and the snapshots' names for as long as a clone reads from it.
//!
//! A snapshot is opened as a volume is, so each that has a name is also an *export*: an entry in
//! the catalogue with a number and holders of its own. So is the work of flattening a clone.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballast_map::{Epoch, GatewayId, Incarnation, LayerSet, ReclaimPlan, VolumeId};
use ballast_wire::layers::{Level, Stack, View};
use serde::{Deserialize, Serialize};

use crate::admin::Key;
use crate::state::{State, Volume};

/// A clone keeps this layer empty until it is flattened, and then has its parent's blocks in it.
const PARENTS_COPY: u32 = 0;
/// What a restore of the monitors allows for the layers that a volume has gained and not written.
const LOST_LAYERS: u32 = 1 << 20;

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
    /// The volume has companions or may have more than one writer, so none writes the new layer until all know of it.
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

    /// The volume goes on reading what it wrote after snapshots that a backup knows nothing of.
    pub(crate) fn adopt_lost_layers(&mut self) {
        self.adopt_layers_past(self.last_layer);
    }

    /// The same, when it is known to have come as far as `layer`.
    pub(crate) fn adopt_layers_past(&mut self, layer: u32) {
        let (first, last) =
            (self.last_layer + 1, layer.saturating_add(LOST_LAYERS).min(u32::MAX - 1));
        if let Some(head) = self.head.as_mut().filter(|_| first <= last) {
            head.extend(first, last);
            self.last_layer = last;
        }
    }

    /// Every set of layers that is read, but for the head.
    fn frozen_views(&self) -> impl Iterator<Item = Cow<'_, LayerSet>> {
        let snapshots = self.snapshots.values().map(|snapshot| &snapshot.layers);
        let own = snapshots.chain(self.pending.as_ref().map(|pending| &pending.layers));
        own.map(Cow::Borrowed).chain(self.parent.map(|_| Cow::Owned(LayerSet::up_to(PARENTS_COPY))))
    }

    /// The lowest layer that only the volume itself reads.
    fn floor(&self, head: &LayerSet) -> u32 {
        let lowest_unshared = self.frozen_views().map(|view| head.lowest_without(&view));
        lowest_unshared.map(|it| it.expect("only the head has its top layer")).max().unwrap_or(0)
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
    /// How the holder of volume or export `id` reads and writes it. Nothing for a plain volume.
    pub(crate) fn view(
        &self,
        (gateway, life): (GatewayId, Incarnation),
        id: VolumeId,
        export: &Volume,
    ) -> Option<Arc<View>> {
        let owner = export.owner.unwrap_or(id);
        let tree = self.forest.trees.get(&owner)?;
        let level = |volume: VolumeId, snapshot, stack: Stack, fence| {
            let stack = Stack { export: (id != volume).then_some(id), ..stack };
            let pass =
                self.key_of(volume.pool()).layered_pass(gateway.number, life, volume, &stack);
            Level { volume, snapshot, stack: Arc::new(stack), pass, fence }
        };
        let frozen = |volume, id| {
            let Snapshot { layers, fence, .. } = &self.forest.trees[&volume].snapshots[&id];
            level(volume, Some(id), Stack { layers: layers.clone(), ..Stack::default() }, *fence)
        };
        let writable = |layers: LayerSet, floor| {
            let has_parent = tree.parent.is_some();
            let stack = Stack { layers, floor: Some(floor), has_parent, export: None };
            level(owner, None, stack, export.fence)
        };
        let own = if id == owner {
            let head = tree.head.as_ref().expect("a volume in the catalogue has a head");
            writable(head.clone(), tree.floor(head))
        } else if self.forest.flattening.contains_key(&id) {
            writable(LayerSet::up_to(PARENTS_COPY), PARENTS_COPY)
        } else {
            frozen(owner, id)
        };
        let ancestors = self.forest.ancestors(owner).map(|it| frozen(it.volume, it.snapshot));
        let is_paused = id == owner && tree.pending.as_ref().is_some_and(|it| it.is_paused);
        Some(Arc::new(View { levels: [own].into_iter().chain(ancestors).collect(), is_paused }))
    }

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

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use ballast_map::mix;

    use super::*;

    /// Takes a snapshot, and rolls back to the one that is so many places from the latest.
    fn branch(tree: &mut Tree, back: Option<usize>) {
        let layers = tree.head.clone().unwrap();
        tree.branch_from(layers.clone());
        let (size, fence, unix_ms, clones) = Default::default();
        let snapshot = Snapshot { layers, size, fence, unix_ms, clones };
        tree.snapshots.insert(VolumeId(tree.last_layer.into()), snapshot);
        if let Some(target) = back.and_then(|back| tree.snapshots.values().nth_back(back)) {
            tree.branch_from(target.layers.clone());
        }
    }

    fn floor_by_definition(tree: &Tree) -> u32 {
        let head = tree.head.as_ref().unwrap();
        tree.frozen_views().filter_map(|view| head.without(&view).bottom()).max().unwrap_or(0)
    }

    #[test]
    fn the_floor_is_the_lowest_layer_that_no_snapshot_reads() {
        for seed in 0..200 {
            let mut tree = Tree::plain();
            for step in 0..40 {
                let dice = mix(seed * 100 + step).to_le_bytes().map(usize::from);
                branch(&mut tree, Some(dice[0] % 8).filter(|_| dice[1] < 128));
                tree.snapshots.retain(|id, _| id.0 % 16 != dice[2] as u64 % 64);
                assert_eq!(tree.floor(tree.head.as_ref().unwrap()), floor_by_definition(&tree));
            }
        }
    }

    /// The best of many tries, and a ratio, so that a busy machine makes no difference.
    #[test]
    fn rollbacks_hardly_add_to_the_cost_of_a_grant() {
        let cost = |back| {
            let mut tree = Tree::plain();
            (0..1000).for_each(|_| branch(&mut tree, back));
            let time = |_| {
                let began = Instant::now();
                std::hint::black_box(tree.floor(tree.head.as_ref().unwrap()));
                began.elapsed()
            };
            (0..100).map(time).min().unwrap()
        };
        let (straight, branched) = (cost(None), cost(Some(0)));
        assert!(branched < straight * 20, "{branched:?}, against {straight:?}");
    }
}
