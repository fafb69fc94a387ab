//! A volume's latency over the last day, as an operator sees it. Scripts depend on the field names.

use serde::{Deserialize, Serialize};

/// All that the gateways remember of one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencyHistory {
    /// Oldest first. A time at which no request ended has none.
    pub samples: Vec<LatencySample>,
    /// Each run of slow samples with one cause and culprit, as one sample with the worst of their latencies.
    pub spells: Vec<LatencySample>,
    /// The p99 that the volume stays within for half of its busy time.
    pub usual_p99_ms: f64,
    /// Gateways that have the volume open and did not answer, so that their part is missing.
    pub silent: Vec<String>,
}

/// The requests that ended on one gateway in some time. Latencies include any wait for the volume's limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencySample {
    /// When that time began, by the gateway's clock, in milliseconds since 1970.
    pub unix_ms: u64,
    /// How long it is: a second if it is recent, and otherwise a minute.
    pub seconds: u64,
    /// The gateway's name.
    pub gateway: String,
    /// How many requests there were.
    pub requests: u64,
    /// Their median latency.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// The longest.
    pub max_ms: f64,
    /// Where the most of the late requests' time went. Nothing unless the sample is slow.
    pub cause: Option<Cause>,
    /// How much of their time that was.
    pub cause_percent: Option<u8>,
    /// The node or volume behind the cause, if one stands out.
    pub culprit: Option<String>,
}

/// What slow requests waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The volume's own limit.
    Limit,
    /// A node that was slow or silent. With no culprit, the disks in general.
    Node,
    /// Disks that another volume kept busy.
    Neighbour,
    /// Disks that repair kept busy.
    Repair,
    /// A group that took no writes. The culprit is a member that it lacked.
    Stalled,
    /// The gateway did not run, or held the requests back for a snapshot or a hand-over.
    Gateway,
    /// Nobody accounts for the time. It passed between the gateway and the node that is the culprit.
    Unknown,
}
