//! What tenants see, on its way from the gateways to the dashboard. No decision depends on it.

use ballast_map::VolumeId;
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// One lane's last second. An idle lane sends none, and an idle volume is left out.
/// Latencies leave out the wait for a volume's own limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Over all its volumes.
    pub latency: Histogram,
    /// Each volume by itself.
    pub volumes: Vec<VolumeTraffic>,
}

/// One volume's last second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeTraffic {
    /// The volume.
    pub volume: VolumeId,
    /// How many reads were answered.
    pub reads: u32,
    /// How many writes were answered.
    pub writes: u32,
    /// How many bytes they carried.
    pub bytes: u64,
    /// Their median latency, in microseconds.
    pub p50_us: u32,
    /// Their 99th percentile, in microseconds.
    pub p99_us: u32,
    /// How long they waited for its limit besides, on average.
    pub limited_us: u32,
}
