//! What an operator can ask of the monitors, and what they answer.
//!
//! Any monitor takes any request and passes it to the leader. Every answer is linearizable: without
//! a quorum there is an error, never a stale view. These types also travel between monitors, so they
//! keep to what postcard can carry: no serde tags, flattening or skipped fields.

pub mod schema;
mod view;

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{FailureDomain, MonitorId};
use ballast_wire::control::Limits;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
    },
    /// Lets `uses` members join with the token that has this hash, for so long.
    AddToken {
        hash: [u8; 32],
        role: Role,
        lifetime: Duration,
        uses: u32,
    },
    /// Answered by [`Reply::Number`]. Without a token the caller has vouched for the member.
    Enrol {
        token: Option<[u8; 32]>,
        role: Role,
        name: String,
    },
    /// Notes a certificate that has been signed, so that it can be revoked by name.
    Certify(Certificate),
    /// Adds a certificate's serial number to those that every daemon refuses.
    Revoke {
        serial: u64,
    },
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
    /// Refused while the volume is open.
    Delete,
    /// Only upward.
    Resize(u64),
    /// Sharing ends only once at most one gateway has the volume open.
    Share(bool),
    #[schema(value_type = schema::Limits)]
    Limit(Limits),
    /// The names of the gateways that may open it, or nothing for all.
    Grant(Option<Vec<String>>),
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
    /// For the member's certificate. A node or gateway keeps its number for as long as its name.
    Number(u32),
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
