//! Identifiers, the cluster map and placement: the words that every other crate speaks.

#![deny(clippy::disallowed_methods)]

mod by_group;
mod cautions;
mod chunk;
mod delta;
mod format10;
mod id;
mod index;
mod layers;
mod leaves;
mod map;
pub mod placement;
mod pools;
mod rewrites;
mod table;
mod tally;
mod time;
mod version;
mod volume_set;

pub use by_group::ByGroup;
pub use cautions::{Caution, CautionChange, Cautions};
pub use chunk::{
    BLOCK_SIZE, CHUNK_BLOCKS, CHUNK_SEGMENTS, CHUNK_SIZE, ChunkKey, SEGMENT_BLOCKS, SEGMENT_SIZE,
    Span, mix,
};
pub use delta::{Change, Delta, DeltaError};
pub use format10::MapTen;
pub use id::{
    ClusterId, DiskId, Epoch, GatewayId, GroupId, Incarnation, Lineage, MonitorId, NodeId, Peer,
    PoolId, VolumeId,
};
pub use index::Index;
pub use layers::{LayerSet, Reclaim, ReclaimPlan};
pub use leaves::{Leaves, Lineup};
pub use map::{COPIES, Group, Learner, Map, Members, NodeInfo, NodeState, PublicKey, Settings};
pub use placement::FailureDomain;
pub use pools::{ByPool, GroupBits, PoolChange, Pools};
pub use rewrites::{
    Hold, ImportBase, MAX_ATTACHMENT_CHANGES, MAX_REWRITES, Rewrite, Rewrites, Standing,
};
pub use table::Tables;
pub use tally::{LEAP, ORDERED_DELETIONS, Recall, Tally};
pub use time::Time;
pub use version::{Format, Release, UnknownFormat, Version};
pub use volume_set::{Run, Runs, VolumeSet};
