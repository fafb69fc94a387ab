//! Between the leading monitor and the nodes and gateways.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{
    ChunkKey, DiskId, Epoch, GroupId, Incarnation, Lineage, Members, NodeId, VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::client::{Pass, PassKey};
use crate::layers::{Census, CensusAnswer, View};
use crate::share::{DiskUser, Weight};
use crate::vitals::{ProbeAnswer, Vitals};
use crate::{Delay, Mark};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromNode {
    /// Repeated until welcomed.
    Boot(Boot),
    Heartbeat(Heartbeat),
    /// Its backups and learners, or its own disk, have kept it waiting.
    Delays(Vec<Delay>),
    DiskProbed(ProbeAnswer),
    /// From a primary: on each change, and in full to a new leader and now and then.
    Groups(Vec<GroupStatus>),
    /// Repeated until the interval changes. Granted or refused, the answer is a new interval.
    Promote(Vec<Promotion>),
    Complaints(Vec<Complaint>),
    /// The node is about to stop, and asks to be taken out of its acting sets first.
    Leaving {
        incarnation: Incarnation,
    },
    /// From a primary, now and then: these groups have done all that this round of
    /// [`Reclaim`](ballast_map::Reclaim) asks.
    Reclaimed {
        round: Epoch,
        groups: Vec<GroupId>,
    },
    Census(CensusAnswer),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boot {
    /// Drawn at each start. A repeated boot gets the same incarnation.
    pub nonce: u64,
    /// Echoes the last [`ToNode::Inquire`], which tells this boot from a dead process's stray one.
    pub inquiry: u64,
    pub name: String,
    pub host: String,
    pub rack: String,
    pub address: SocketAddr,
    pub disk: DiskId,
    pub capacity_segments: u32,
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
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub incarnation: Incarnation,
    /// Echoes the last [`ToNode::Inquire`].
    pub inquiry: u64,
    pub mark: Mark,
    /// Of the node's map.
    pub epoch: Epoch,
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
    pub scrub: ScrubStatus,
    /// About once a second.
    pub vitals: Option<Box<Vitals>>,
    /// Some of the blocks of which this node found no good copy anywhere.
    pub lost_blocks: Vec<(ChunkKey, u16)>,
    /// Groups whose catch-up here needs a block that only a member that is down might have.
    pub stuck: Vec<GroupId>,
    /// The few that have used the disk most in the last second, the busiest first.
    pub users: Vec<DiskUser>,
}

/// Counted in copies of blocks, for one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScrubStatus {
    pub round: u64,
    pub finished: bool,
    pub checked: u64,
    pub corrupt: u64,
    pub repaired: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub interval: Epoch,
    /// It takes writes. Every member is then complete, and a witness.
    pub active: bool,
    /// The primary is sure of its log and has a sound backup, but the group is not active.
    pub held_up: bool,
    /// Members that peering found old or incomplete, perhaps the primary itself. A primary that is
    /// fit catches them up in place and asks to promote them; one that is not waits to be replaced.
    pub stale: Members,
    /// While the group is held up: the other members whose logs have passed against the primary's.
    pub sound: Members,
    /// The learners that need a catch-up, and have not finished it. The rest only follow the log.
    pub copying: Members,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    pub group: GroupId,
    pub interval: Epoch,
    /// A learner, or a stale member that has been caught up in place.
    pub learner: NodeId,
    pub incarnation: Incarnation,
    /// As in the learner's heartbeat, which may come only after the group shows as clean.
    pub bytes_copied: u64,
}

/// A node or gateway cannot get an answer from a node. Repeated while that lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Complaint {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub trouble: Trouble,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// The link broke or was refused.
    Disconnected,
    /// Nothing at all has come from it for this long, not even the answer to a ping.
    Silent(Duration),
    /// It has no room for an entry of this group.
    Full(GroupId),
    /// It was complained of as silent, and has been heard from after all, after this long.
    Over(Duration),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToNode {
    /// The node serves once it holds a map that names `incarnation`.
    Welcome {
        nonce: u64,
        incarnation: Incarnation,
        /// A map at least this late that does not name the node has removed it.
        epoch: Epoch,
        disk: DiskAge,
        /// The disk has forgotten nothing that it made durable in this epoch or later.
        unbroken_since: Epoch,
        key: PassKey,
    },
    Rejected {
        nonce: u64,
        reason: Rejection,
    },
    /// Asks for a heartbeat now, or for the boot again if the node is yet to be welcomed.
    Inquire {
        inquiry: u64,
    },
    /// Asks for the status of every group that the node leads.
    ReportGroups,
    /// Repeated until answered.
    Census(Census),
    /// On an operator's word, the primary's stale copy is to be the group's, whatever it lacks.
    Salvage {
        group: GroupId,
        interval: Epoch,
    },
    /// Asks for one durable write and one read, at the head of the disk's queue. Repeated until answered.
    ProbeDisk {
        number: u64,
    },
}

/// Why the cluster will not have a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// This is for good: the disk can come back only as a new node.
    #[error("this node has been removed from the cluster")]
    Removed,
    /// A node with another number has its name.
    #[error("another node already has this name")]
    NameTaken,
    /// The map names a later incarnation.
    #[error("another process has started as this node")]
    Superseded,
    /// No valid name is as long as its own, its host's or its rack's.
    #[error("its name, or that of its host or rack, is too long")]
    NameTooLong,
}

/// What the monitor makes of a booting node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskAge {
    /// The first under this node's number, or the one last seen with no sign of having gone back.
    Current,
    /// Damaged, or behind its mark: the node marks every copy on it incomplete.
    Old,
    /// A replacement: the node holds nothing of what the map says it holds.
    Blank,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Repeated until welcomed. Ends the lane's previous incarnation.
    Boot {
        nonce: u64,
        name: String,
        /// Echoes the last [`ToGateway::Occupied`], so that a dead process's stray boot ends nobody.
        replaces: Option<Incarnation>,
    },
    /// Renews every lease that the incarnation holds. `sent` is echoed, so that the gateway counts
    /// the lease from before the monitor did.
    Renew {
        incarnation: Incarnation,
        sent: u64,
    },
    /// Repeated until answered. `token` rises with each attach and detach of the incarnation, so
    /// that a stray copy undoes nothing.
    Attach {
        incarnation: Incarnation,
        token: u64,
        name: String,
    },
    /// Every write to the volume has been answered. Repeated until [`ToGateway::Done`].
    Detach {
        incarnation: Incarnation,
        token: u64,
        volume: VolumeId,
    },
    /// The gateway acts on this revision of the volume, and so has given up any lease it withdrew.
    Heeded {
        incarnation: Incarnation,
        volume: VolumeId,
        revision: u64,
    },
    /// The volumes that this gateway may open, in name order, a page at a time.
    List {
        token: u64,
        after: Option<String>,
    },
    /// A volume's size, without attaching it.
    Describe {
        token: u64,
        name: String,
    },
    /// Where the snapshot `VOLUME@NAME` may differ from its sibling `old`, from byte `from` on.
    Diff {
        token: u64,
        name: String,
        old: String,
        from: u64,
    },
    Traffic(crate::Traffic),
    /// These nodes have kept it waiting, even for the answer to a ping.
    Delays(Vec<Delay>),
    /// Answers each [`ToGateway::Flatten`], and is sent unasked at the end.
    Flattening(FlattenProgress),
    Complaints(Vec<Complaint>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToGateway {
    Welcome {
        nonce: u64,
        incarnation: Incarnation,
    },
    /// The lane has this incarnation, which a boot must name in order to end it.
    Occupied {
        nonce: u64,
        incarnation: Incarnation,
    },
    Renewed {
        incarnation: Incarnation,
        sent: u64,
        lease: Duration,
    },
    /// The incarnation is over. The gateway drops its clients and boots again.
    Ended {
        incarnation: Incarnation,
    },
    Attached {
        incarnation: Incarnation,
        token: u64,
        result: Result<Grant, AttachError>,
    },
    Done {
        incarnation: Incarnation,
        token: u64,
    },
    /// An attached volume has changed. Repeated until heeded.
    Changed {
        incarnation: Incarnation,
        grant: Grant,
    },
    Listed {
        token: u64,
        volumes: Vec<Listing>,
        more: bool,
    },
    Described {
        token: u64,
        result: Result<Listing, AttachError>,
    },
    /// A page of byte ranges, with the byte from which to ask for the next, if there is one.
    Diffed {
        token: u64,
        result: Result<(Vec<Range<u64>>, Option<u64>), AttachError>,
    },
    /// Asks it to open this export, and to copy what the parent has from byte `done` on. Repeated
    /// until that is finished.
    Flatten {
        name: String,
        done: u64,
    },
}

/// How far a gateway has come with flattening a clone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlattenProgress {
    pub incarnation: Incarnation,
    /// What it has open for the purpose.
    pub export: VolumeId,
    /// Everything below this byte is copied.
    pub done: u64,
    /// Why it cannot go on just now.
    pub obstacle: Option<FlattenObstacle>,
}

/// What holds a flattening up. It goes on by itself once that is put right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FlattenObstacle {
    #[error("the cluster is full")]
    NoSpace,
    #[error("no good copy is left of one of the parent's blocks")]
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    pub size: u64,
}

/// Lets one gateway incarnation use one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub volume: VolumeId,
    /// Rises with each change. An older grant is ignored.
    pub revision: u64,
    pub size: u64,
    pub pass: Pass,
    /// The gateway waits for this map before it acts on the grant.
    pub epoch: Epoch,
    /// No other gateway has the volume, so reads under the lease need no confirming.
    pub exclusive: bool,
    /// When a gateway last ended with the volume attached, or zero. Its writes may yet land in any
    /// group whose interval is older, so such a group is fenced before its first read.
    pub fence: Epoch,
    pub limits: Limits,
    /// Nothing for a volume that has only its bottom layer. The gateway heeds a new one only once
    /// it has the answer to all that it sent under the old.
    pub view: Option<Arc<View>>,
}

/// Zero means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub operations_per_second: u64,
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    #[serde(default)]
    pub weight: Weight,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AttachError {
    #[error("no such volume")]
    Unknown,
    #[error("the volume is open on {0}, and is not shared")]
    InUse(String),
    #[error("the volume is not granted to this gateway")]
    Forbidden,
    #[error("no monitor with a quorum answered")]
    NoQuorum,
}
