//! What a stopped node holds, for a restore of the monitors.

use std::collections::BTreeMap;

use ballast_map::{
    ClusterId, Epoch, Format, GroupId, NodeId, Recall, Rewrites, Runs, VolumeId, VolumeSet,
};
use serde::{Deserialize, Serialize};

use crate::control::Boot;
use crate::{Checksum, CopyState, Position};

/// What a stopped node's disk holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// The cluster that the disk belongs to.
    pub cluster: ClusterId,
    /// The fingerprint of its checksums' key, unless it has never been given one.
    pub founding: Option<Checksum>,
    /// The node that it belongs to.
    pub node: NodeId,
    /// What the node would tell the monitors if it started.
    pub boot: Boot,
    /// The format that the disk is in, which no restore can undo.
    pub format: Format,
    /// How many low bits of a chunk's hash name its group on this disk.
    pub group_bits: u8,
    /// Each complete copy, with the position of its last entry.
    pub copies: Vec<(GroupId, Position)>,
    /// Each old, damaged or unfinished copy, with the last position that it knows to be committed.
    pub remnants: Vec<(GroupId, CopyState, Position)>,
    /// What the node has heard was deleted, flattened, rolled back, resized, renamed or imported into.
    pub rewrites: Rewrites,
    /// The volumes and snapshots that it knows are gone.
    pub deleted: Runs,
    /// A small disk has room only for the latest of those.
    pub recall: Recall,
    /// The epoch of the latest map that it has kept a signature of.
    pub seen: Epoch,
    /// The last number that it has heard was given to a volume or a snapshot.
    pub last_volume: VolumeId,
    /// For each volume that has a chunk here, the highest layer that does.
    pub top_layers: TopLayers,
    /// That of the node's certificate, which may be later than the backup. Release 0.3 gave none.
    #[serde(default)]
    pub serial: Option<u64>,
    /// It has nothing yet of some of its groups. Release 0.3 did not say.
    #[serde(default)]
    pub has_blank_copies: bool,
    /// The pool that its file names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
}

/// The highest layer that each volume is known to have had.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopLayers(pub BTreeMap<VolumeId, u32>);

impl Extend<(VolumeId, u32)> for TopLayers {
    fn extend<I: IntoIterator<Item = (VolumeId, u32)>>(&mut self, layers: I) {
        for (volume, layer) in layers {
            let top = self.0.entry(volume).or_default();
            *top = layer.max(*top);
        }
    }
}

impl Inventory {
    /// The pool of each of its copies and remnants.
    pub fn pools_on_disk(&self) -> impl Iterator<Item = ballast_map::PoolId> {
        let copies = self.copies.iter().map(|(group, _)| group.pool());
        copies.chain(self.remnants.iter().map(|(group, ..)| group.pool()))
    }

    /// Collects them for a restore. Their deletions and layers are many and mostly the same, so the
    /// first is given them all.
    pub fn gather<E>(each: impl Iterator<Item = Result<Self, E>>) -> Result<Vec<Self>, E> {
        let (mut all, mut deleted) = (Vec::new(), VolumeSet::default());
        let mut top_layers = TopLayers::default();
        for inventory in each {
            let mut inventory = inventory?;
            deleted.extend(std::mem::take(&mut inventory.deleted).iter());
            top_layers.extend(std::mem::take(&mut inventory.top_layers).0);
            all.push(inventory);
        }
        if let Some(first) = all.first_mut() {
            (first.deleted, first.top_layers) = (deleted.runs().collect(), top_layers);
        }
        Ok(all)
    }
}
