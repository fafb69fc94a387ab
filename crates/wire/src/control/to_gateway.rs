//! What the leading monitor tells gateways.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Epoch, GroupId, Incarnation, NodeId, UnknownFormat, VolumeId};
use serde::{Deserialize, Serialize};

use super::{AttachError, Grant};
use crate::ChecksumKey;
use crate::doors::HandOver;
use crate::origin::Origins;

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
    /// Answers [`FromGateway::Transfer`].
    Transferred {
        /// The life that asked.
        incarnation: Incarnation,
        /// Echoes the request's.
        token: u64,
        /// Which of the two lives holds the volume from now on, if either does, and its grant.
        held: Option<(Incarnation, Box<Grant>)>,
    },
    /// Goes ahead of a grant that pauses writes, if the lane may end that pause by itself.
    MayResume {
        /// The life that has it attached.
        incarnation: Incarnation,
        /// No other lane holds this volume.
        volume: VolumeId,
        /// The last grant for which that is known.
        revision: u64,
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
