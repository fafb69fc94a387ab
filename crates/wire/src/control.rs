//! Between the leading monitor and the nodes and gateways.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{
    CHUNK_SEGMENTS, ChunkKey, DiskId, Epoch, GatewayId, GroupId, Incarnation, Lineage, Members,
    NodeId, UnknownFormat, Version, VolumeId, VolumeSet,
};
use serde::{Deserialize, Serialize};

use crate::accept::{Accept, Accepted};
use crate::client::{Pass, PassKey};
pub use crate::doors::{DomainStep, Door, DoorRequest, HandOver, Save, Token, Writer};
use crate::layers::{Census, CensusAnswer, View};
use crate::leave::{Back, Leave};
use crate::old_disks::{Deposit, Proof};
use crate::origin::{ClientReport, Origins};
use crate::share::{DiskUser, Weight};
use crate::vitals::{ProbeAnswer, Vitals};
use crate::{Checksum, ChecksumKey};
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

/// A node or gateway cannot get an answer from a node. Repeated while that lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Complaint {
    /// The node that does not answer.
    pub node: NodeId,
    /// Its life, as the complainer's map has it.
    pub incarnation: Incarnation,
    /// What has gone wrong.
    pub trouble: Trouble,
}

/// A group has made no progress for seconds, and waits for this node. That is no accusation: the
/// fault may lie with whoever says so, or with nobody.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// The group.
    pub group: GroupId,
    /// The interval that this is true of.
    pub interval: Epoch,
    /// A member or a learner. A primary may name itself.
    pub node: NodeId,
}

impl Stall {
    /// How long a wait must last to be reported.
    pub const AFTER: Duration = Duration::from_secs(2);
    /// How often it is reported from then on.
    pub const REPEAT: Duration = Duration::from_millis(500);
    /// How long a wait for a node on leave must last to be [complained of](Trouble::HoldsUp).
    pub const ON_LEAVE: Duration = Duration::from_millis(300);
    /// The leader reads no more of one message.
    pub const MAX_IN_REPORT: usize = 1024;
}

/// A gateway's request that has not been answered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// Its group, and the node that has its latest try.
    pub stall: Stall,
    /// Since its first try.
    pub lasted: Duration,
    /// Only the primary can answer it.
    pub is_write: bool,
    /// Nothing at all has come from the node for seconds, not even the answer to a ping.
    pub is_silent: bool,
}

/// What a [`Complaint`] is of.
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
    /// It is on leave, and this group has stood still for want of it. From format 9 on.
    HoldsUp(GroupId),
}

/// What the leading monitor tells a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToNode {
    /// The node serves once it holds a map that names `incarnation`.
    Welcome {
        /// Echoes [`Boot::nonce`].
        nonce: u64,
        /// The node's new life.
        incarnation: Incarnation,
        /// A map at least this late that does not name the node has removed it.
        epoch: Epoch,
        /// What the monitors make of its disk.
        disk: DiskAge,
        /// The disk has forgotten nothing that it made durable in this epoch or later.
        unbroken_since: Epoch,
        /// The last scrub that the node finished.
        scrubbed: ScrubStatus,
        /// Verifies gateways' passes.
        key: PassKey,
        /// The node's disk must have this one, or none yet.
        checksum_key: ChecksumKey,
        /// The lanes that may know of writes that its disk has forgotten, and to which volumes.
        writers: Arc<[(GatewayId, VolumeSet)]>,
        /// What lanes have deposited for its groups.
        proofs: Vec<Proof>,
    },
    /// The node may not join.
    Rejected {
        /// Echoes [`Boot::nonce`].
        nonce: u64,
        /// Why not.
        reason: Rejection,
    },
    /// Asks for a heartbeat now, or for the boot again if the node is yet to be welcomed.
    Inquire {
        /// To be echoed, which shows that the answer came after the question.
        inquiry: u64,
    },
    /// Asks for the status of every group that the node leads.
    ReportGroups,
    /// Repeated until answered.
    Census(Census),
    /// On an operator's word, the primary's stale copy is to be the group's, whatever it lacks.
    Salvage {
        /// The group.
        group: GroupId,
        /// The order lapses when this interval ends.
        interval: Epoch,
    },
    /// Asks for one durable write and one read, at the head of the disk's queue. Repeated until answered.
    ProbeDisk {
        /// To be echoed in the answer.
        number: u64,
    },
    /// How many segments the primary may add to the groups of each of these home nodes while it is
    /// not acting in them, so that it will have room to catch up.
    Quotas(Vec<(QuotaWanted, u32)>),
    /// The node has not been removed, so its disk is still its own.
    MayOpen {
        /// Echoes [`FromNode::AskToOpen`].
        nonce: u64,
        /// As in the map. The disk may have no space to be opened in until these have gone.
        deleted: VolumeSet,
        /// See [`ChecksumKey::fingerprint`]. Under another founding those numbers mean other volumes.
        founding: Option<Checksum>,
    },
    /// On an operator's word, some lost blocks are to read as their old copies.
    Accept(Accept),
    /// The node keeps up again. Repeated until it is back.
    MayReturn {
        /// The epoch of the last fact about it. A later one withdraws this.
        touched: Epoch,
    },
    /// These groups have no current copy, so the node is to say what it holds of each. From format 9 on.
    AskRemnants(Vec<GroupId>),
    /// As [`ToNode::Accept`], for a clone. From format 9 on.
    AcceptForClone(Accept, crate::accept::Sight),
    /// An order waits until the node's disk has the signature of a map as late as this. From format 9 on.
    AskReceipt(Epoch),
    /// A flattened clone has lost a block, of which this node may have the original. From format 9 on.
    SendOriginal(crate::layers::Original),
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
    /// The node finds this out for itself: the monitors' [`ChecksumKey`] is not its disk's.
    #[error(
        "its disk was written under an earlier founding of this cluster. Keep the disk, and \
         restore the monitors from a backup"
    )]
    OtherFounding,
    /// Its program is too old for the cluster, or too new.
    #[error(transparent)]
    Format(UnknownFormat),
    /// The node's present incarnation has answered since this process started.
    #[error(
        "this node is already serving at {serving}, and this is a second process with its \
         credential. To move the node, stop that one first"
    )]
    Twin {
        /// Where the node listens.
        serving: SocketAddr,
    },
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

/// What a gateway's lane tells the leading monitor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Repeated until welcomed. Ends the lane's previous incarnation.
    Boot {
        /// Drawn at each start. A repeated boot gets the same incarnation.
        nonce: u64,
        /// The gateway's name, by which volumes are granted to it.
        name: String,
        /// Echoes the last [`ToGateway::Occupied`], so that a dead process's stray boot ends nobody.
        replaces: Option<Incarnation>,
        /// Of the gateway's program.
        version: Version,
        /// Names its machine's present boot, if it knows that.
        machine_boot: Option<u64>,
    },
    /// Renews every lease that the incarnation holds. `sent` is echoed, so that the gateway counts
    /// the lease from before the monitor did.
    Renew {
        /// The lane's life.
        incarnation: Incarnation,
        /// When it asked, by its own clock.
        sent: u64,
    },
    /// Repeated until answered. `token` rises with each attach and detach of the incarnation, so
    /// that a stray copy undoes nothing.
    Attach {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in [`ToGateway::Attached`].
        token: u64,
        /// The volume or snapshot to attach, [`with_token`] for an attachment or an import.
        name: String,
        /// Set for guests that have come through a reload. Refused if that tenure is over.
        resumes: Option<Tenure>,
    },
    /// A client has connected to a shared volume that is attached. Repeated until
    /// [`ToGateway::Attached`], which comes once every other holder has made way or been ended.
    Arrive {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in the answer.
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// Answers [`ToGateway::Arrived`]: no write can land any more whose client had gone by then.
    MadeWay {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoes the request's.
        arrival: Arrival,
    },
    /// Every write to the volume has been answered. Repeated until [`ToGateway::Done`].
    Detach {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in [`ToGateway::Done`].
        token: u64,
        /// The volume to detach.
        volume: VolumeId,
    },
    /// Who uses an attached volume's bare name. Repeated until [`ToGateway::Done`].
    Clients {
        /// The lane's life.
        incarnation: Incarnation,
        /// From the same sequence as an attach's.
        token: u64,
        /// The volume or snapshot.
        volume: VolumeId,
        /// Who has come, and who has been lost.
        report: ClientReport,
    },
    /// The gateway has proof that these lost clients have ended. Repeated until answered.
    ClientsEnded {
        /// Echoed in [`ToGateway::Described`].
        token: u64,
        /// The volume or snapshot that they had.
        name: String,
        /// From [`AttachError::Barred`].
        ended: Origins,
    },
    /// Answers [`ToGateway::AskDeserted`]: the volume has no clients, and is held only for their unfinished
    /// writes. It will get none until an [`FromGateway::Attach`] with a higher token has been granted.
    Deserted {
        /// The lane's life.
        incarnation: Incarnation,
        /// From the same sequence as an attach's.
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// The gateway acts on this revision of the volume, and so has given up any lease it withdrew.
    Heeded {
        /// The lane's life.
        incarnation: Incarnation,
        /// The volume that changed.
        volume: VolumeId,
        /// The [`Grant::revision`] that it acts on.
        revision: u64,
    },
    /// The volumes that this gateway may open, in name order, a page at a time.
    List {
        /// Echoed in [`ToGateway::Listed`].
        token: u64,
        /// The last name of the page before.
        after: Option<String>,
        /// Only those that name this NVMe host.
        host: Option<String>,
    },
    /// A volume's size, without attaching it.
    Describe {
        /// Echoed in [`ToGateway::Described`].
        token: u64,
        /// The volume or snapshot.
        name: String,
        /// Refused unless the volume names this NVMe host.
        host: Option<String>,
    },
    /// About the names by which it may serve a volume.
    Doors {
        /// The lane's life.
        incarnation: Incarnation,
        /// What it asks or answers.
        request: DoorRequest,
    },
    /// Where the snapshot `VOLUME@NAME` may differ from its sibling `old`, from byte `from` on.
    Diff {
        /// Echoed in [`ToGateway::Diffed`].
        token: u64,
        /// The later snapshot.
        name: String,
        /// The earlier snapshot.
        old: String,
        /// Where the last page ended, or zero.
        from: u64,
    },
    /// What its tenants saw in the last second.
    Traffic(crate::Traffic),
    /// Answers [`ToGateway::AskLatencies`].
    Latencies {
        /// Echoes the question's.
        token: u64,
        /// Oldest first. There are none if this gateway has not served the volume lately.
        samples: Vec<crate::delay::Sample>,
    },
    /// These nodes have kept it waiting, even for the answer to a ping.
    Delays(Vec<Delay>),
    /// Answers each [`ToGateway::Flatten`], and is sent unasked at the end.
    Flattening(FlattenProgress),
    /// It cannot get answers from these nodes.
    Complaints(Vec<Complaint>),
    /// One for each group in which a request has waited for seconds, the longest first. Repeated
    /// while that lasts, and sent empty at the end.
    Waits(Vec<Wait>),
    /// To be passed on. Answered with [`Message::Carried`](crate::Message::Carried).
    Relay(crate::relay::Relay),
    /// Answers [`ToGateway::AskDeposit`], and is sent unasked while only other monitors answer.
    Deposit(Deposit),
    /// Its path to this peer silently drops long packets. It is only shown to operators.
    NarrowPath(ballast_map::Peer),
    /// A member of each group has seen its proof. Repeated while the map has the lane among the
    /// [unheard](ballast_map::Cautions::unheard), and so only from format 9 on.
    ProofsShown {
        /// Echoes the map's.
        doubted_in: Epoch,
        /// How many lanes its process has. It has taken over the proofs of any further ones.
        lanes: u8,
    },
    /// Asks when a volume last had a newcomer for which its holders made way. It is sent from format 9 on.
    AskLastArrival {
        /// Echoed in [`ToGateway::LastArrival`].
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// As [`FromGateway::Clients`], with those that a restore may have forgotten. Only from format 9 on.
    ClientsAndEarlier {
        /// The life that holds the volume.
        incarnation: Incarnation,
        /// Echoed in the answer.
        token: u64,
        /// The volume.
        volume: VolumeId,
        /// Its present clients.
        report: ClientReport,
        /// The earlier ones of its name.
        earlier: Vec<crate::origin::Registered>,
    },
    /// Repeated while it accepts no client for want of descriptors. It is sent from format 9 on.
    LacksDescriptors,
}

impl FromGateway {
    /// Whether a monitor that does not lead passes it on. Open volumes depend on nothing else.
    pub fn is_relayed(&self) -> bool {
        matches!(self, Self::Complaints(_) | Self::Waits(_) | Self::Relay(_) | Self::Deposit(_))
    }
}

/// What the leading monitor tells a gateway's lane.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToGateway {
    /// The boot has been accepted.
    Welcome {
        /// Echoes the boot's.
        nonce: u64,
        /// The lane's new life.
        incarnation: Incarnation,
        /// For the blocks that it writes and reads.
        checksum_key: ChecksumKey,
        /// What its earlier lives have left to it.
        past: LanePast,
    },
    /// The lane has this incarnation, which a boot must name in order to end it.
    Occupied {
        /// Echoes the boot's.
        nonce: u64,
        /// The life that stands in the way.
        incarnation: Incarnation,
    },
    /// Answers [`FromGateway::Renew`].
    Renewed {
        /// The life whose leases are renewed.
        incarnation: Incarnation,
        /// Echoes the request's.
        sent: u64,
        /// How long after that the leases last.
        lease: Duration,
    },
    /// The incarnation is over. The gateway drops its clients and boots again.
    Ended {
        /// The life that has ended.
        incarnation: Incarnation,
    },
    /// Answers [`FromGateway::Attach`] and [`FromGateway::Arrive`].
    Attached {
        /// The life that asked.
        incarnation: Incarnation,
        /// Echoes the request's.
        token: u64,
        /// The right to use the volume, or why it cannot be had.
        result: Result<Grant, AttachError>,
    },
    /// Answers [`FromGateway::Detach`] and [`FromGateway::Clients`].
    Done {
        /// The life that asked.
        incarnation: Incarnation,
        /// Echoes the request's.
        token: u64,
    },
    /// An attached volume has changed. Repeated until heeded.
    Changed {
        /// The life that has it attached.
        incarnation: Incarnation,
        /// Replaces the grant that it has.
        grant: Grant,
    },
    /// A client has connected to a shared volume through another lane, and may be the successor of
    /// one of this lane's. Repeated until [`FromGateway::MadeWay`].
    Arrived {
        /// The life that has the volume attached.
        incarnation: Incarnation,
        /// The volume.
        volume: VolumeId,
        /// Who waits.
        arrival: Arrival,
    },
    /// A migration's target would write to a volume that the lane has attached.
    HandOver(HandOver),
    /// Answers [`DoorRequest::Domain`].
    Stepped {
        /// The life that asked.
        incarnation: Incarnation,
        /// Echoes the request's.
        token: u64,
        /// The volume, or why the domain cannot have it.
        result: Result<Listing, AttachError>,
    },
    /// An operator would delete the volume. Repeated while that order waits.
    AskDeserted {
        /// The life that has the volume attached.
        incarnation: Incarnation,
        /// The volume.
        volume: VolumeId,
    },
    /// Answers [`FromGateway::List`].
    Listed {
        /// Echoes the request's.
        token: u64,
        /// One page of them.
        volumes: Vec<Listing>,
        /// Whether another page follows.
        more: bool,
    },
    /// Answers [`FromGateway::Describe`].
    Described {
        /// Echoes the request's.
        token: u64,
        /// The volume, or why it cannot be had.
        result: Result<Listing, AttachError>,
    },
    /// A page of byte ranges, with the byte from which to ask for the next, if there is one.
    Diffed {
        /// Echoes the request's.
        token: u64,
        /// The page, or why it cannot be had.
        result: Result<(Vec<Range<u64>>, Option<u64>), AttachError>,
    },
    /// Asks it to open this export, and to copy what the parent has from byte `done` on. Repeated
    /// until that is finished.
    Flatten {
        /// The export.
        name: String,
        /// Everything below this byte is copied already.
        done: u64,
        /// An operator has said to go on without the blocks that are lost.
        gives_up_lost: bool,
    },
    /// Answers a boot: the gateway's program is too old for the cluster, or too new.
    Rejected(UnknownFormat),
    /// Some groups' members have all gone silent. Repeated until [`FromGateway::Deposit`].
    AskDeposit {
        /// Echoed in the answer. A lane whose boot must wait is told its latest incarnation instead.
        round: u64,
        /// The group that the page begins with.
        first: GroupId,
        /// Those members.
        silent: Arc<BTreeSet<NodeId>>,
    },
    /// An operator asks what a volume's requests have taken, on any of this gateway's lanes.
    AskLatencies {
        /// For the answer to echo.
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// Answers [`FromGateway::AskLastArrival`].
    LastArrival {
        /// The question's.
        token: u64,
        /// No newcomer has been let in under a later map.
        epoch: Epoch,
    },
    /// Answers [`FromGateway::Clients`] in format 9, if the report names any as present.
    Heard {
        /// The life that asked.
        incarnation: Incarnation,
        /// Echoes the request's.
        token: u64,
        /// Whether their first write must be asked for depends on who they are.
        grant: Box<Grant>,
        /// Those of them that have been replaced, and must not be served.
        refused: Origins,
        /// Those that may only read.
        readers: Origins,
    },
}

/// What the monitors know of a lane's earlier lives, as it boots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LanePast {
    /// The last of them, or zero.
    pub incarnation: Incarnation,
    /// No proof of theirs comes from a later map than this.
    pub epoch: Epoch,
    /// They have held a volume lately, so any node that starts will wait for the lane.
    pub is_writer: bool,
    /// The nodes that may be waiting for its [`Reminder`](crate::client::Reminder).
    pub awaited_by: Vec<NodeId>,
}

/// One incarnation's hold on one volume. While it lasts, the volume keeps its name, is not rolled
/// back, and has no other writer unless it is shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The volume or snapshot.
    pub volume: VolumeId,
    /// The life that attached it.
    pub incarnation: Incarnation,
}

/// Names one [`FromGateway::Arrive`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    /// The life that sent it.
    pub incarnation: Incarnation,
    /// Its token.
    pub token: u64,
}

/// How far a gateway has come with flattening a clone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlattenProgress {
    /// The lane's life.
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
    /// The copies have no room.
    #[error("the cluster is full")]
    NoSpace,
    /// A block cannot be read from the parent.
    #[error("a good copy of one of the parent's blocks is still being sought")]
    Unreadable,
    /// It has been sought in vain, though a disk may yet read it.
    #[error("one of the parent's blocks is lost (`--give-up-lost-blocks` goes on without it)")]
    Lost,
}

/// A volume that a gateway may open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Its name.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
}

/// Lets one gateway incarnation use one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The number by which nodes know the volume.
    pub volume: VolumeId,
    /// Rises with each change. An older grant is ignored.
    pub revision: u64,
    /// Its size in bytes.
    pub size: u64,
    /// What a guest sees as its disk's serial number.
    pub serial: crate::Serial,
    /// Goes with each request to a node. With a view it opens nothing, and each level has its own.
    pub pass: Pass,
    /// The gateway waits for this map before it acts on the grant.
    pub epoch: Epoch,
    /// No other gateway can write the volume, so reads under the lease need no confirming.
    pub exclusive: bool,
    /// The names by which the lane may serve it.
    pub doors: Vec<Door>,
    /// A migration's target stands, so the lane must say if it loses the source.
    #[serde(rename = "watches_reads")]
    pub watches_source: bool,
    /// When a gateway last ended with the volume attached, or zero. Its writes may yet land in any
    /// group whose interval is older, so such a group is fenced before its first read.
    pub fence: Epoch,
    /// For a volume of format 7, the revision at which another gateway last took it, or zero. A guest
    /// that release 0.2 began to serve before that has been replaced.
    pub taken_at: u64,
    /// What the gateway must hold the volume to.
    pub limits: Limits,
    /// The NVMe hosts that may use it.
    pub hosts: Vec<String>,
    /// Nothing for a volume that has only its bottom layer. The gateway heeds a new one only once
    /// it has the answer to all that it sent under the old.
    pub view: Option<Arc<View>>,
}

/// Zero means no limit.
// A new volume has no limits. Gain: a cap on one tenant, however idle the cluster is; what its
// neighbours gain was not measured. No reason for the default is recorded, but the scheduler shares
// a busy disk without any (journal/scheduler.md). Set them with `volume limit` where a tenant must
// get no more than a fixed rate. No journal entry covers the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most reads and writes that the volume may make in a second.
    pub operations_per_second: u64,
    /// The most bytes that it may read and write in a second.
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    /// Its share of a disk that it contends for.
    #[serde(default)]
    pub weight: Weight,
}

/// Why a gateway cannot have a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AttachError {
    /// No volume or snapshot has that name.
    #[error("no such volume")]
    Unknown,
    /// The gateway with this name has it.
    #[error("the volume is open on {0}, and is not shared")]
    InUse(String),
    /// An operator has granted it only to others.
    #[error("the volume is not granted to this gateway")]
    Forbidden,
    /// The gateway has lost these clients of the name, and cannot tell a new one from them.
    #[error(
        "a client that this gateway has lost may still be running, and the volume has changed \
         since; end that client, and then run `ballast volume forget-guests`"
    )]
    Barred(Origins),
    /// The volume does not name the NVMe host on whose behalf the gateway asked.
    #[error("the volume does not allow this host")]
    HostNotAllowed,
    /// A guest has come through a reload, but its [`Tenure`] has not.
    #[error("the volume was taken from this gateway while it reloaded")]
    Lapsed,
    /// The gateway with this name has not made way for a newcomer to a shared volume.
    #[error("{0} has writes to the volume that do not finish; see `ballast status`")]
    Undrained(String),
    /// The monitors could not be reached in time.
    #[error("no monitor with a quorum answered")]
    NoQuorum,
    /// It may be half written.
    #[error("an import is writing to it, or was cut short; `ballast volume info` says what to do")]
    Importing,
    /// The name has a token, and the volume has another or none.
    #[error("this import has been given up, or the gateway is not this cluster's")]
    NotImporting,
    /// The name has the token of no attachment that stands. That is so for ever.
    #[error("this attachment has ended")]
    Ended,
    /// A restore of the monitors cannot tell whether the attachment has ended.
    #[error(
        "the monitors have been restored, and this attachment waits for `ballast volume confirm`"
    )]
    Suspended,
    /// The attachment was first used through the gateway with this name.
    #[error("this attachment is served only by {0}; detach it and attach it again to move it")]
    BoundTo(String),
    /// This holder has an attachment.
    #[error("the volume is attached to {0}")]
    Attached(String),
    /// A saved domain's memory no longer fits its volume.
    #[error(
        "the volume has been used or changed since this domain was saved; boot it afresh, or if \
         the volume is again just as it was then, run `ballast volume confirm`"
    )]
    Changed,
    /// A migration's target may not write.
    #[error("the source of this migration was still running when its target first wrote")]
    SourceRuns,
    /// A domain's UUID is empty, too long or not printable.
    #[error("no attachment can have such a holder")]
    BadHolder,
    /// Nothing shows that the image is of its domain's last save.
    #[error(
        "the volume may have changed since this domain was saved to this image. Its file's time does \
         not rule out that it is older than the domain's last save, or another VM's; restore the latest \
         image from its own file, or if this is it, run `ballast volume confirm`"
    )]
    OldImage,
    /// Both sides of a migration can write a shared volume, so nothing else would stop a copy.
    #[error(
        "the migration could copy this shared volume onto itself; put <shareable/> in its <disk>, \
         which libvirt then leaves alone"
    )]
    CopiesShared,
}

/// The name under which an attachment or an import opens its volume.
pub fn with_token(volume: &str, token: impl std::fmt::Display) -> String {
    format!("{volume}~{token}")
}

/// The reverse of [`with_token`].
pub fn split_token(name: &str) -> (&str, Option<&str>) {
    name.split_once('~').map_or((name, None), |(volume, token)| (volume, Some(token)))
}
