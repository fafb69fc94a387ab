//! Where a volume's slow requests spent their time. It is only ever shown, and no decision depends on it.
//!
//! A node says what held a request up in a [`Holdup`]. The gateway adds its own part, and keeps a
//! [`Sample`] of each second, which goes to the monitors only when an operator asks.

use std::time::Duration;

use ballast_map::{NodeId, VolumeId};
use serde::{Deserialize, Serialize};

/// The parts of [`Reply::spent_us`](crate::client::Reply::spent_us). What they leave went to the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdup {
    /// The one backup that a write still waited for once the others had it.
    pub straggler: Option<Straggler>,
    /// Who had most of the disk, if work was queueing for it.
    pub crowd: Option<Crowd>,
}

impl Holdup {
    /// A node accounts only for requests that it has had for this long.
    pub const WORTH_TELLING: Duration = Duration::from_millis(1);
}

/// The last member to have a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Straggler {
    /// Which it was.
    pub node: NodeId,
    /// How long after the others.
    pub late_us: u32,
    /// As [`Holdup::crowd`], for its disk.
    pub crowd: Option<Crowd>,
}

/// The main user of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Crowd {
    /// Catch-up, rebuild, rebalance or scrub.
    Repair,
    /// One volume.
    Volume(VolumeId),
}

/// What requests waited for. A culprit is left out if no single one stands out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Blame {
    /// The volume's own limit.
    Limit,
    /// A node that was slow, or silent until its groups dropped it.
    Node(Option<NodeId>),
    /// Disks that another volume kept busy.
    Neighbour(Option<VolumeId>),
    /// Disks that repair kept busy.
    Repair,
    /// A group that took no writes, with a member that it lacked.
    Stalled(Option<NodeId>),
    /// The gateway itself.
    Gateway,
    /// Neither the gateway nor the node that it asked had the request, so far as either knows.
    Unknown(Option<NodeId>),
    /// The gateway, which had used up its processor quota. It is said from format 10 on.
    Throttled,
}

/// One volume's requests that ended in one second or one minute. Their times include any wait for its limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// When it began, by the gateway's clock, in seconds since 1970.
    pub unix_seconds: u32,
    /// How long it is.
    pub seconds: u8,
    /// How many requests ended.
    pub requests: u32,
    /// Their median latency.
    pub p50_us: u32,
    /// Their 99th percentile.
    pub p99_us: u32,
    /// The longest.
    pub max_us: u32,
    /// Where the most of the late ones' time went, if any were late.
    pub blame: Option<Blame>,
    /// How much of it went there.
    pub percent: u8,
}

impl Sample {
    /// More than a gateway keeps of one volume. The monitors read no more of an answer.
    pub const MAX_KEPT: usize = 2048;
}
