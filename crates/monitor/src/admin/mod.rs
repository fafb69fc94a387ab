//! What an operator can ask of the monitors, and what they answer.
//!
//! Any monitor takes any request and passes it to the leader. Every answer is linearizable: without
//! a quorum there is an error, never a stale view. These types also travel between monitors, so they
//! keep to what postcard can carry: no serde tags, flattening or skipped fields.

mod bounds;
pub mod schema;
mod view;

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{FailureDomain, MonitorId};
use ballast_wire::control::Limits;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

pub use bounds::{MAX_LOCATION, MAX_NAME, abridge, check_name};
pub use view::*;

/// Drawn at random by the client. An order that is retried under the same key takes effect once,
/// whichever monitor it reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u64);

pub type Answer = Result<Reply, Error>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Query(Query),
    Order(Order),
    /// Monitors that have restarted stop waiting for the one with this name, and forget whatever it
    /// alone holds. The one request that needs no quorum.
    DeclareMonitorLost(String),
}

/// Changes nothing. Each is answered by the [`Reply`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Status,
    Volumes,
    Volume {
        name: String,
    },
    Snapshots {
        volume: String,
    },
    /// Where two snapshots may differ, from byte `from` on.
    Diff {
        volume: String,
        old: String,
        new: String,
        from: u64,
    },
    Usage {
        volume: String,
    },
    Locate {
        name: String,
        offset: u64,
    },
    OkToStop {
        nodes: Vec<String>,
    },
    Explain {
        name: String,
    },
    Settings,
    Events {
        after: u64,
    },
    Activity,
    Certificates,
    IsRevoked {
        serial: u64,
    },
    /// Holds secrets, so it is not for read-only credentials.
    Backup,
}

/// Answered by [`Reply::Done`], unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// All or none.
    CreateVolumes(Vec<NewVolume>),
    Volume {
        name: String,
        order: VolumeOrder,
    },
    Snapshot {
        volume: String,
        name: String,
        order: SnapshotOrder,
    },
    Node {
        name: String,
        order: NodeOrder,
    },
    Set(Setting),
    /// Answered by [`Reply::ScrubRound`]. [`Status::scrub`] follows it.
    Scrub,
    AddMonitor {
        id: MonitorId,
        monitor: MonitorInfo,
    },
    RemoveMonitor {
        name: String,
        /// Without this it is refused if only one monitor would be left.
        leave_one: bool,
    },
    /// Lets `uses` members join with the token that has this hash, for so long.
    AddToken {
        hash: [u8; 32],
        role: Role,
        lifetime: Duration,
        uses: u32,
    },
    /// Ends every token, however long it had to live.
    WithdrawTokens,
    /// Numbers a member and notes its certificate. Answered by [`Reply::Enrolled`].
    Enrol(Enrolment),
    /// Notes a person's certificate, so that it can be revoked by name.
    Certify(Certificate),
    /// Adds a certificate's serial number to those that every daemon refuses.
    Revoke {
        serial: u64,
    },
    /// Revokes every certificate that has been signed for this name. If it is an admin's, every
    /// token is withdrawn too.
    RevokeHolder {
        name: String,
    },
}

/// A member's request for a certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Without one, an admin has vouched for the member.
    pub join: Option<Join>,
    pub role: Role,
    pub name: String,
    /// For the certificate, unless this join has been given one already.
    pub serial: u64,
}

/// What a newcomer shows in place of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    /// The hash of the token's secret.
    pub token: [u8; 32],
    /// A hash of all that the certificate would say, by which a retry is recognised.
    pub fingerprint: [u8; 32],
}

/// The numbers for a member's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    /// A node or gateway keeps its number for as long as its name.
    pub number: u32,
    pub serial: u64,
}

/// As the older snapshot of a [`Query::Diff`], it stands for a volume that has never been written.
pub const NO_SNAPSHOT: &str = "-";

/// The name in the admin credential that a cluster is made with.
pub const FIRST_ADMIN: &str = "admin";

/// The serial number of a certificate that is signed before there is a monitor to tell. It follows
/// from the name, so the monitors can revoke it without ever having seen it.
pub fn first_serial(name: &str) -> u64 {
    let hash: [u8; 32] = Sha256::digest(name).into();
    // 53 bits survive a trip through JSON in any language.
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a number")) >> 11
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewVolume {
    pub name: String,
    pub size: u64,
    pub shared: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VolumeOrder {
    /// Deletes its snapshots too, and is refused while it or one of them is open.
    Delete,
    /// Only upward.
    Resize(u64),
    /// Sharing ends only once at most one gateway has the volume open.
    Share(bool),
    #[schema(value_type = schema::Limits)]
    Limit(Limits),
    /// The names of the gateways that may open it, or nothing for all.
    Grant(Option<Vec<String>>),
    /// Begins to copy its parent's blocks into a clone, which may be open.
    Flatten,
}

/// What to do with one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotOrder {
    /// It holds every write that was acknowledged before the order, and none sent after its answer.
    Create,
    /// Refused while the snapshot is open. Its clones read as before.
    Delete,
    /// The volume reads as the snapshot again, and has its size. Refused while the volume is open.
    Rollback,
    /// Makes thin, writable copies with these names: all of them, or none.
    Clone(Vec<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeOrder {
    Drain,
    Undrain,
    /// Only once it holds nothing, or has been declared lost.
    Remove,
    /// Its share of the groups, in percent of what its capacity earns it.
    Reweight(u32),
    /// Its groups stop waiting for it, and lose any write that it alone holds.
    DeclareLost,
    Sideline,
    Readmit,
    /// Groups that have only old or blank copies go on from this node's, and lose what it lacks.
    Salvage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    #[schema(value_type = schema::Duration)]
    RebuildAfter(Duration),
    Isolation(bool),
    #[schema(value_type = schema::FailureDomain)]
    FailureDomain(FailureDomain),
    /// Whether members that cannot prove their disks current go on without one that is down.
    TrustDisks(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Monitor,
    Node,
    Gateway,
}

impl Role {
    /// As a certificate spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MonitorInfo {
    pub name: String,
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Status(Box<Status>),
    Volumes(Vec<VolumeSummary>),
    Volume(VolumeDetail),
    Snapshots(Vec<SnapshotSummary>),
    Diff(Diff),
    Usage(VolumeUsage),
    Locate(Location),
    OkToStop(StopAdvice),
    Explain(Box<Explanation>),
    Settings(Settings),
    Events(Vec<Event>),
    Activity(Activity),
    Certificates(Vec<Certificate>),
    IsRevoked(bool),
    /// For [`Stored::restore`](crate::Stored::restore).
    Backup(Bytes),
    ScrubRound(u64),
    Enrolled(Enrolled),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// An order may or may not take effect later.
    #[error("no quorum: a majority of the monitors must be up, caught up and in touch")]
    NoQuorum,
    #[error("no such {0}")]
    NotFound(String),
    #[error("{0} already exists")]
    Exists(String),
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The request makes sense, but not as the cluster stands.
    #[error("{0}")]
    Refused(String),
    #[error("the token is unknown, used up or expired")]
    BadToken,
}
