//! Identifiers, the cluster map and placement: the words that every other crate speaks.

mod cautions;
mod chunk;
mod cluster;
mod delta;
mod id;
mod index;
mod layers;
mod leaves;
pub mod placement;
mod rewrites;
mod version;
mod volume_set;

pub use cautions::{Caution, CautionChange, Cautions};
pub use chunk::{BLOCK_SIZE, CHUNK_SIZE, ChunkKey, SEGMENT_SIZE, Span, mix};
pub use cluster::{COPIES, Group, Learner, Map, Members, NodeInfo, NodeState, Settings};
pub use delta::{Change, Delta};
pub use id::{
    DiskId, Epoch, GatewayId, GroupId, Incarnation, Lineage, MonitorId, NodeId, Peer, VolumeId,
};
pub use index::Index;
pub use layers::{LayerSet, Reclaim, ReclaimPlan};
pub use leaves::{Leaves, Lineup};
pub use placement::FailureDomain;
pub use rewrites::{Hold, ImportBase, Rewrite, Rewrites, Standing};
pub use version::{Format, UnknownFormat, Version};
pub use volume_set::VolumeSet;
