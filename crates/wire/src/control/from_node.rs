//! What nodes tell the leading monitor.

use std::net::{IpAddr, SocketAddr};

use ballast_cast::Cast;
use ballast_map::{
    CHUNK_SEGMENTS, ChunkKey, DiskId, Epoch, GroupId, Incarnation, Lineage, Members, NodeId,
    Version, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{Complaint, Stall};
use crate::accept::Accepted;
use crate::layers::CensusAnswer;
use crate::leave::{Back, Leave};
use crate::share::DiskUser;
use crate::vitals::{ProbeAnswer, Vitals};
use crate::{Delay, Mark};

/// What a node tells the leading monitor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromNode {
    /// Repeated until welcomed.
    Boot(Boot),
    /// The node is alive, and has these figures.
    Heartbeat(Heartbeat),
    /// Its backups and learners, or its own disk, have kept it waiting.
    Delays(Vec<Delay>),
    /// Answers [`ToNode::ProbeDisk`].
    DiskProbed(ProbeAnswer),
    /// From a primary: on each change, and in full to a new leader and now and then.
    Groups(Vec<GroupStatus>),
    /// Repeated until the interval changes. Granted or refused, the answer is a new interval.
    Promote(Vec<Promotion>),
    /// It cannot get answers from these nodes.
    Complaints(Vec<Complaint>),
    /// The node is about to stop, and asks to be taken out of its acting sets first.
    Leaving {
        /// The life that is ending.
        incarnation: Incarnation,
    },
    /// From a primary, now and then: these groups have been through all that this round of
    /// [`Reclaim`](ballast_map::Reclaim) asks.
    Reclaimed {
        /// The round that they have been through.
        round: Epoch,
        /// The groups, each with the volumes in which it has had to leave something.
        groups: Vec<(GroupId, Vec<VolumeId>)>,
    },
    /// Answers [`ToNode::Census`].
    Census(CensusAnswer),
    /// From a primary whose groups commit nothing. Repeated while that lasts.
    Stalls(Vec<Stall>),
    /// It has started, and has yet to write to its disk. Repeated until answered.
    AskToOpen {
        /// To be echoed by [`ToNode::MayOpen`], or by [`ToNode::Rejected`] if it may not.
        nonce: u64,
        /// The epoch of the latest map that its disk knows of.
        seen: Epoch,
        /// Where it listens.
        address: SocketAddr,
        /// That of the marker which it holds.
        lineage: Option<Lineage>,
    },
    /// Answers [`ToNode::Accept`].
    Accepted(Accepted),
    /// Its disk has stopped, and it has called the roll. Repeated until the map has a new fact about it.
    Leave(Leave),
    /// Built afresh and repeated until its map shows no leave.
    Back(Back),
    /// Its path to this peer silently drops long packets. It is only shown to operators.
    NarrowPath(ballast_map::Peer),
    /// Answers [`ToNode::AskRemnants`].
    Remnants {
        /// The life in which the node has looked.
        incarnation: Incarnation,
        /// What it holds of each group.
        remnants: Vec<(GroupId, crate::old_disks::Remnant)>,
    },
    /// As [`FromNode::AskToOpen`], for a store of format 9 or later in which records seem to be lost. Opening
    /// makes that final, so the answer comes only once [the node can be spared](ballast_map::Map::can_spare).
    AskToOpenDamaged {
        /// As there.
        nonce: u64,
        /// As there.
        seen: Epoch,
        /// As there.
        address: SocketAddr,
        /// As there.
        lineage: Option<Lineage>,
    },
    /// Answers [`ToNode::AcceptForClone`].
    AcceptedForClone {
        /// As for any other order.
        answer: Accepted,
        /// A bit for each block of the segment that those layers have.
        written: u64,
    },
    /// Answers [`ToNode::AskReceipt`]: its disk has the signature of this epoch.
    Receipt(Epoch),
    /// From format 10 on: whom it is waiting for at this moment.
    Stragglers(Vec<crate::Straggling>),
    /// Its path to this peer has a fault other than a narrow one. It is only shown to operators, from format 10 on.
    BadPath(ballast_map::Peer, crate::PathFault),
    /// From a node that names a pool, which boots only once this is answered. Repeated until it is welcomed.
    AskForPool {
        /// To be echoed by [`ToNode::InPool`], or by [`ToNode::Rejected`].
        nonce: u64,
        /// The pool's.
        name: String,
    },
}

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

impl Heartbeat {
    /// A node that names so many may have more.
    pub const MAX_LOST_BLOCKS: usize = 257;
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

/// How large a primary may let `its` groups grow with no quota, of `all` that an absent node is home to.
///
/// That is their even share of its disk, less an eighth, since the others may be larger than theirs.
pub fn unasked_share(capacity: u32, its: usize, all: usize) -> u32 {
    let share = u64::from(capacity - capacity / HELD_BACK) * its as u64 / all.max(1) as u64;
    (share - share / 8).clamped()
}

/// The most segments that a group is believed to take, where others take the `usual` number.
pub fn largest_group_beside(usual: u32) -> u32 {
    usual.saturating_add(CHUNK_SEGMENTS.exact()).saturating_mul(4)
}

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

/// What a primary says of one of its groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupId,
    /// The interval that this is true of.
    pub interval: Epoch,
    /// It takes writes. Every member is then complete, and a witness.
    pub active: bool,
    /// The primary is sure of its log and has a sound backup, but the group is not active.
    pub held_up: bool,
    /// The primary asks for a new interval, in which to withdraw writes that its backup has no room for.
    pub wants_interval: bool,
    /// Members that peering found old or incomplete, perhaps the primary itself. A primary that is
    /// fit catches them up in place and asks to promote them; one that is not waits to be replaced.
    pub stale: Members,
    /// While the group is held up: the other members whose logs have passed against the primary's.
    pub sound: Members,
    /// The learners that need a catch-up, and have not finished it. The rest only follow the log.
    pub copying: Members,
    /// Some member has damage that another disk might mend, so the group is short of a copy.
    pub needs_mending: bool,
    /// The former holders that the group can do without.
    pub spare: Vec<NodeId>,
    /// Some member has a damaged block. If that is lost, the spare holders may yet read it.
    pub has_damage: bool,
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
