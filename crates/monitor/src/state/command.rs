//! What goes in the Raft log: facts and verdicts, never their consequences.
//!
//! A command is judged against the state when it is applied, and one that has been overtaken does
//! nothing. So the leader may propose from an outdated view, or twice, and do no harm.

use ballast_map::{
    Epoch, GatewayId, GroupId, Incarnation, Members, NodeId, Peer, Version, VolumeId,
};
use ballast_wire::Mark;
use ballast_wire::control::{Boot, Heartbeat, Promotion, ScrubStatus};
use ballast_wire::leave::{Back, Leave};
use ballast_wire::old_disks::Proof;
use ballast_wire::origin::{ClientReport, Origins};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

use super::DoorCommand;
use crate::admin::{Key, Order, StaleGuest};

/// One entry of the log. It leads to at most one new epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proposal {
    pub unix_ms: u64,
    pub commands: Vec<Command>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Boot(NodeId, Box<Boot>),
    /// Counts only for that incarnation.
    Node(NodeId, Incarnation, NodeCommand),
    /// No node goes on leave while isolation is off.
    Leave(NodeId, Leave),
    Back(NodeId, Back),
    /// Some unsteady node has kept up for long enough to lead again.
    Calm,
    /// These nodes have lagged for seconds without a break, so no group should count on them.
    LongLag(Vec<NodeId>),
    /// From the group's primary. Counts only in that interval.
    Group(GroupId, Epoch, GroupCommand),
    /// `from` cannot reach `to`, though both reach the monitor; or now it can.
    Cut {
        from: Peer,
        to: NodeId,
        healed: bool,
    },
    /// Groups are to do without the slow path between two healthy ends; or, with no reason, need not.
    Detour {
        from: Peer,
        to: NodeId,
        reason: Option<String>,
    },
    /// This node has shown the state to be outdated; or an operator has revoked a credential since.
    Outdated(Option<NodeId>),
    Found,
    Split {
        groups: usize,
    },
    BootGateway {
        gateway: GatewayId,
        nonce: u64,
        name: String,
        version: Version,
        machine_boot: Option<u64>,
    },
    Gateway(GatewayId, Incarnation, GatewayCommand),
    Doors(VolumeId, DoorCommand),
    Layers(LayerCommand),
    /// With the name of whoever gave it, unless a daemon did.
    Order(Key, Order, Option<String>),
    /// Gateways' proofs, for groups whose members have gone silent.
    Deposit(Vec<Proof>),
    /// The gateway with this number has proof that these lost clients of a name have ended.
    ClientsEnded {
        name: String,
        gateway: u32,
        ended: Origins,
    },
    /// It is only recorded.
    StaleGuest(StaleGuest),
    Writers(super::WriterCommand),
    History(super::HistoryCommand),
    /// Only from format 10 on.
    Pool(super::PoolCommand),
}

/// About snapshots and clones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LayerCommand {
    /// Every acting member of every group has had this map.
    Spread(Epoch),
    /// Take the changes to this volume's layers as far as is safe.
    Settle(VolumeId),
    /// The snapshot that this order began has waited too long.
    GiveUp { volume: VolumeId, key: Key, reason: String },
    /// Begin a new round of reclaiming. Every group has done the one that is `finished`, but for
    /// some volumes.
    Reclaim { finished: Option<(Epoch, BTreeSet<VolumeId>)> },
    /// This flattened clone is as safe as its parent, which need not be kept for it.
    ReleaseOriginal(VolumeId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeCommand {
    Progress(Progress),
    Down {
        reason: String,
    },
    Up,
    Leaving,
    Faulty,
    /// The verdict that it is slow.
    Sideline {
        reason: String,
    },
    /// The end of its probation. Does not overrule an operator.
    Readmit,
    /// It has been down or sidelined for too long, and its copies are to be rebuilt elsewhere.
    Rebuild,
    /// See [`NodeInfo::shareable_segments`](ballast_map::NodeInfo::shareable_segments).
    Shareable(u32),
    /// What it holds of some groups that have no current copy.
    Remnants(Vec<(GroupId, ballast_wire::old_disks::Remnant)>),
    /// As `Faulty`, where the file system or pool beneath its disk is full.
    OutOfSpace,
    /// It has been down or sidelined for at least so long. From format 10 on.
    AwayFor(std::time::Duration),
}

/// What is worth keeping of a node's heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub mark: Mark,
    /// The mark covers all that the node has acknowledged in intervals that had ended by this epoch.
    pub marked_in: Epoch,
    pub used_segments: u32,
    /// In the present incarnation.
    pub bytes_copied: u64,
    /// The last scrub that it finished.
    pub scrubbed: ScrubStatus,
}

impl From<&Heartbeat> for Progress {
    fn from(heartbeat: &Heartbeat) -> Self {
        let &Heartbeat { mark, epoch, used_segments, bytes_copied, scrub, .. } = heartbeat;
        Self { mark, marked_in: epoch, used_segments, bytes_copied, scrubbed: scrub }
    }
}

impl Progress {
    /// What is to be kept, once a heartbeat has been `heard` as well.
    pub fn then(self, heard: Self) -> Self {
        Self {
            mark: heard.mark.max(self.mark),
            // A new map alone is not worth saving.
            marked_in: if heard.mark > self.mark { heard.marked_in } else { self.marked_in },
            used_segments: heard.used_segments,
            bytes_copied: heard.bytes_copied.max(self.bytes_copied),
            scrubbed: if heard.scrubbed.finished { heard.scrubbed } else { self.scrubbed },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupCommand {
    Active,
    /// The primary is sure of its log, and waits for a member.
    HeldUp,
    Stale(Members),
    /// The primary is sure of its log, and these members' logs have passed against it.
    Sound(Members),
    /// From an operator.
    Salvage(NodeId),
    Promote(Promotion),
    /// The member has no room for an entry.
    Full(NodeId),
    /// The primary asks for one. See [`GroupStatus::wants_interval`](ballast_wire::control::GroupStatus).
    NewInterval,
    /// Three members have no need of these former holders.
    Spare(Vec<NodeId>),
    /// The same, but for a block that is lost, and that one of them may yet read.
    LastHopes(Vec<NodeId>),
    /// The primary has waited seconds for this node, or for its own disk.
    Slow(NodeId),
    /// A gateway has waited seconds for the primary.
    PassOver(NodeId),
    /// Nobody has waited for this node in a while.
    Forgive(NodeId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GatewayCommand {
    Attach {
        volume: VolumeId,
        token: u64,
        /// Nothing is attached unless this incarnation of the same gateway still holds the volume.
        resumes: Option<Incarnation>,
        /// The number of the one to which its client's name leads.
        attachment: Option<u64>,
    },
    Detach {
        volume: VolumeId,
        token: u64,
    },
    Clients {
        volume: VolumeId,
        token: u64,
        report: ClientReport,
    },
    Deserted {
        volume: VolumeId,
        token: u64,
    },
    Heeded {
        volume: VolumeId,
        revision: u64,
    },
    /// It has copied everything below `done` for the flattening whose export it holds.
    Flattened {
        volume: VolumeId,
        done: u64,
    },
    /// Its program has been replaced by one that lacks its lane. Its holdings stay, as after a boot.
    Retire,
    /// It is about to be ended, and every member of some group has restarted since it last spoke.
    Unheard,
    /// Its leases have run out, with a wide margin.
    End,
    /// The clients of the volume's name that its gateway's register has.
    EarlierClients {
        volume: VolumeId,
        earlier: Vec<ballast_wire::origin::Registered>,
    },
    /// To another of its gateway's lanes. Only from format 10 on.
    Transfer {
        volume: VolumeId,
        token: u64,
        to: ballast_wire::control::Landing,
    },
}
