//! What tenants see, on its way from the gateways to the dashboard. No decision depends on it.

use ballast_map::VolumeId;
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// One lane's last second. An idle lane sends none, and an idle volume is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub latency: Histogram,
    pub volumes: Vec<VolumeTraffic>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeTraffic {
    pub volume: VolumeId,
    pub reads: u32,
    pub writes: u32,
    pub bytes: u64,
    pub p50_us: u32,
    pub p99_us: u32,
}
