//! What nodes tell the leading monitor.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::map::{
    ChunkKey, DiskId, Epoch, GroupId, Incarnation, Lineage, NodeId, Version, VolumeId,
};
use crate::wire::Mark;
use crate::wire::share::DiskUser;
use crate::wire::vitals::Vitals;

/// A node that has started asks for an incarnation, and says what its disk holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boot {
    /// Drawn at each start. A repeated boot gets the same incarnation.
    pub nonce: u64,
    /// Echoes the last [`ToNode::Inquire`], which tells this boot from a dead process's stray one.
    pub inquiry: u64,
    /// Its name, as operators see it.
    pub name: String,
    /// The machine that its disk is in.
    pub host: String,
    /// The rack that the machine is in.
    pub rack: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// Tells a new disk from the one that it had.
    pub disk: DiskId,
    /// How much data the disk has room for.
    pub capacity_segments: u32,
    /// How far the disk had come when it was opened.
    pub mark: Mark,
    /// The same as at the last boot only if the disk is proved not to have gone back since.
    pub lineage: Lineage,
    /// The host's marker shows that the disk has gone back.
    pub behind_marker: bool,
    /// The incarnation in `mark` stopped in good order, and this is the disk as it left it.
    pub was_clean: bool,
    /// Of any entry on the disk.
    pub latest_interval: Epoch,
    /// Recovery found damage that may have cost it acknowledged writes.
    pub damaged: bool,
    /// Of the node's program.
    pub version: Version,
    /// Which drive to pull.
    pub drive: Box<Drive>,
    /// Its machine's addresses, of which at most [`MAX_MACHINE_ADDRESSES`] count. Other machines may
    /// have some of them too, as behind NAT, but none on which a node listens.
    #[serde(default)]
    pub machine_addresses: Vec<IpAddr>,
}

/// See [`Boot::machine_addresses`].
pub const MAX_MACHINE_ADDRESSES: usize = 32;

/// A node's disk, as its machine describes it. What the machine does not say is left empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drive {
    /// Of the block device or the file.
    pub path: String,
    /// Of the device, or of the one that holds the file.
    pub model: String,
    /// Likewise.
    pub serial: String,
}

/// A node's regular sign of life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The life that it is a sign of.
    pub incarnation: Incarnation,
    /// Echoes the last [`ToNode::Inquire`].
    pub inquiry: u64,
    /// How far the disk has durably come.
    pub mark: Mark,
    /// Of the node's map.
    pub epoch: Epoch,
    /// How much of the disk is taken: by data, or by chunks, if there are more of those.
    pub used_segments: u32,
    /// The highest-numbered that has a chunk on the disk.
    pub latest_volume: VolumeId,
    /// The disk has failed a write or a flush, and the node takes no more part until restarted.
    pub faulty: bool,
    /// It failed because the file system or pool beneath the disk is full.
    pub lacks_space: bool,
    /// Received by catch-up and repair in this incarnation.
    pub bytes_copied: u64,
    /// What the catch-ups under way here have yet to fetch, as an estimate.
    pub bytes_to_copy: u64,
    /// How far it has come with the latest scrub.
    pub scrub: ScrubStatus,
    /// About once a second.
    pub vitals: Option<Box<Vitals>>,
    /// Some of the blocks of which this node found no good copy anywhere.
    pub lost_blocks: Vec<(ChunkKey, u16)>,
    /// Groups whose copy here needs a block that only a node that is down or silent might have.
    pub stuck: Vec<GroupId>,
    /// How many groups it cannot catch up in, for want of room.
    pub roomless_groups: u32,
    /// The few that have used the disk most in the last second, the busiest first.
    pub users: Vec<DiskUser>,
    /// Unless there is nothing to tell or ask.
    pub room: Option<Box<RoomReport>>,
}

/// What a primary tells and asks so that room is kept for absent nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoomReport {
    /// How many segments each group takes that it leads. Empty if that is what it last said.
    pub sizes: Vec<(GroupId, u32)>,
    /// Asks for [`ToNode::Quotas`] on these nodes.
    pub quotas_wanted: Vec<QuotaWanted>,
}

/// A primary's question, which the answer echoes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuotaWanted {
    /// The home node that is not acting.
    pub node: NodeId,
    /// How much the primary has ever added to that node's groups, so that a late answer gives nothing twice.
    pub spent: u64,
}

/// One segment of a disk in this many is kept from tenants, for repair and for reservations that were late.
pub const HELD_BACK: u32 = 32;

/// Counted in copies of blocks, for one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// The round's number.
    pub round: u64,
    /// Whether the node has done its part.
    pub finished: bool,
    /// It has done all that it can until it is back in some of its groups.
    pub is_held_up: bool,
    /// How many it has verified.
    pub checked: u64,
    /// How many of those were damaged or stale.
    pub corrupt: u64,
    /// How many of those it has mended.
    pub repaired: u64,
}

/// A primary's request to add a copy that has caught up to the acting set.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    /// The group.
    pub group: GroupId,
    /// The request lapses when this interval ends.
    pub interval: Epoch,
    /// A learner, or a stale member that has been caught up in place.
    pub learner: NodeId,
    /// It lapses too if the learner is no longer in this life.
    pub incarnation: Incarnation,
    /// As in the learner's heartbeat, which may come only after the group shows as clean.
    pub bytes_copied: u64,
}
