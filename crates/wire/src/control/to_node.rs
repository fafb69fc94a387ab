//! What the leading monitor tells nodes.

use std::net::SocketAddr;
use std::sync::Arc;

use ballast_map::{Epoch, GatewayId, GroupId, Incarnation, UnknownFormat, VolumeSet};
use serde::{Deserialize, Serialize};

use super::{QuotaWanted, ScrubStatus};
use crate::accept::Accept;
use crate::client::PassKey;
use crate::layers::Census;
use crate::old_disks::Proof;
use crate::{Checksum, ChecksumKey};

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
    /// These groups have no current copy, so the node is to say what it holds of each.
    AskRemnants(Vec<GroupId>),
    /// As [`ToNode::Accept`], for a clone.
    AcceptForClone(Accept, crate::accept::Sight),
    /// An order waits until the node's disk has the signature of a map as late as this.
    AskReceipt(Epoch),
    /// A flattened clone has lost a block, of which this node may have the original.
    SendOriginal(crate::layers::Original),
    /// Answers [`FromNode::AskForPool`].
    InPool {
        /// Echoes the question's.
        nonce: u64,
        /// The number of the pool that it has named.
        pool: ballast_map::PoolId,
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
    /// Its file or its disk is of another pool than the map has it in.
    #[error(
        "it has joined another pool than its file names, or than its disk was written in. To change \
         a node's pool, drain it, remove it, and join its disk again"
    )]
    OtherPool,
    /// It names a pool, and format 10 is not in use.
    #[error("it names a pool, and there can be none until `ballast upgrade finish`")]
    PoolsNeedUpgrade,
    /// It names a new pool, and every number is taken.
    #[error("it names a new pool, and the cluster has 31 besides the default, which is the limit")]
    TooManyPools,
    /// No pool can have that name.
    #[error("its pool's name is not valid: use up to 128 letters, digits, '_', '.' and '-'")]
    BadPoolName,
    /// Its disk has groups of a pool that a restore has left out.
    #[error(
        "its disk holds data of a pool that the monitors were restored without. Keep the disk, and \
         restore them again with this node's inventory; or else wipe it"
    )]
    ForgottenPool,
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
