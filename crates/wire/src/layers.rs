//! What gateways and nodes are told of a volume's layers. Nodes have no catalogue, so each request
//! to a volume with snapshots or a parent carries its [`Stack`].

use std::sync::Arc;

use ballast_map::{Epoch, GatewayId, GroupId, LayerSet, Map, VolumeId};
use serde::{Deserialize, Serialize};

use crate::client::Pass;

/// The layers that a request sees. Its pass covers all of this, so a gateway can invent none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stack {
    /// Each block comes from the highest of these that has it.
    pub layers: LayerSet,
    /// The lowest layer that may be written: nobody else reads it, nor any above it. Nothing if
    /// the stack is read-only.
    pub floor: Option<u32>,
    /// Some gateway may read absent blocks from a parent, so a trim must never leave one absent.
    pub has_parent: bool,
    /// The snapshot, clone or flattening that the gateway has opened, unless it has opened the volume
    /// whose layers these are. The pass ends when it loses that.
    pub export: Option<VolumeId>,
}

impl Stack {
    /// Nothing else writes a volume's layers through another export.
    pub fn is_for_flattening(&self) -> bool {
        self.floor.is_some() && self.export.is_some()
    }
}

/// Where a block that a flattened clone has lost may have been copied from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original {
    /// The layer of the clone's chunk that has lost it.
    pub lost: ballast_map::ChunkKey,
    /// Its place in the chunk.
    pub block: u16,
    /// One of the clone's former ancestors.
    pub ancestor: VolumeId,
    /// What the clone read of that.
    pub layers: LayerSet,
}

/// Whether the pass that `gateway` has for `volume` and `stack` has been withdrawn.
pub fn is_barred(map: &Map, gateway: GatewayId, volume: VolumeId, stack: Option<&Stack>) -> bool {
    let opened = stack.and_then(|stack| stack.export).unwrap_or(volume);
    map.deleted.contains(opened)
        || map.bearers.get(&opened).is_some_and(|bearers| !bearers.contains(&gateway.number))
}

/// How a gateway reads and writes a snapshot, a clone, or a volume that has had snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The volume's own layers, and then each ancestor's. A block that is absent from one level is
    /// read from the next. Only the first is ever written.
    pub levels: Vec<Level>,
    /// A snapshot of a shared volume is being taken, and new writes wait for the next view.
    pub is_paused: bool,
}

/// The part of a [`View`] that one volume's chunks supply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    /// Whose chunks hold it.
    pub volume: VolumeId,
    /// The snapshot that it shows, if it is one, and so never changes.
    pub snapshot: Option<VolumeId>,
    /// What each request carries.
    pub stack: Arc<Stack>,
    /// Good for that stack alone.
    pub pass: Pass,
    /// See [`Grant::fence`](crate::control::Grant::fence).
    pub fence: Epoch,
}

impl View {
    /// Whether it refuses all writes.
    pub fn is_read_only(&self) -> bool {
        self.levels.first().is_none_or(|level| level.stack.floor.is_none())
    }
}

/// The monitor's question to the primaries about what one volume's layers hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// Echoed in the answer.
    pub token: u64,
    /// The oldest map under which it may be answered.
    pub epoch: Epoch,
    /// Whose chunks are looked at.
    pub volume: VolumeId,
    /// What is wanted of them.
    pub topic: CensusTopic,
    /// Those that the node leads, and that have yet to answer.
    pub groups: Vec<GroupId>,
}

/// What a [`Census`] counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CensusTopic {
    /// For each chunk from `first` to `last` that these layers have touched: its index, and a bit
    /// for each [`CHANGE_GRAIN`] of it in which they have written or zeroed anything.
    Changes {
        /// The layers to look in.
        layers: LayerSet,
        /// The index of the first chunk.
        first: u32,
        /// The index of the last.
        last: u32,
    },
    /// For each layer that takes space: its number, and how many bytes one copy takes.
    Usage,
    /// For each segment of one chunk: its number, and a bit for each block that these layers have.
    Written {
        /// The layers to look in.
        layers: LayerSet,
        /// The chunk's.
        index: u32,
    },
}

/// The bytes for which each bit of [`CensusTopic::Changes`] stands.
pub const CHANGE_GRAIN: u64 = ballast_map::CHUNK_SIZE / u64::BITS as u64;

/// Answers a [`Census`] for some of its groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusAnswer {
    /// The question's.
    pub token: u64,
    /// How many low bits of a chunk's hash named a group.
    pub group_bits: u8,
    /// Those that are finished.
    pub groups: Vec<GroupCount>,
}

/// What one group has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCount {
    /// Which group.
    pub group: GroupId,
    /// The pairs that the [`CensusTopic`] describes.
    pub found: Vec<(u32, u64)>,
    /// If it ran out of time: the first chunk that it has not looked at.
    pub stopped_at: Option<u32>,
}

/// Where a stack has nothing at all, in and around a read. A clone's gateway need not ask there again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absent {
    /// A bit for each segment of the chunk.
    pub segments: u16,
    /// A bit for each block of the segment in which the read began, unless all of that is absent.
    pub blocks: u64,
}
