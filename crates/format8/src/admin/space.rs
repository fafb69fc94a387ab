//! What tenants can still write. Every command, alert and driver that speaks of room uses this.
//!
//! New data falls evenly on the groups, so the cluster is full when its first disk is, however much
//! room the others have.

use serde::{Deserialize, Serialize};

use crate::map::{FailureDomain, SEGMENT_SIZE};
use crate::wire::control::HELD_BACK;

/// The cluster's room as tenants see it: every figure counts one copy of three.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Space {
    /// What volumes and snapshots take.
    pub stored_bytes: u64,
    /// How much more can be written before some write gets ENOSPC.
    pub writable_bytes: u64,
    /// Kept from tenants, for repair and for the second copies that two deaths would call for.
    pub kept_bytes: u64,
    /// Free, but of no use, since another disk will be full first.
    pub stranded_bytes: u64,
    /// The node whose disk will be full first, or is.
    pub first_to_fill: Option<String>,
    /// The worst loss of a host, and of a rack if racks are the failure domains.
    pub losses: Vec<Loss>,
}

/// Whether the rest of the cluster could hold three copies without one host or rack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// Which of the two it is.
    pub of: FailureDomain,
    /// Its name.
    pub name: String,
    /// What would become of its copies.
    pub outcome: LossOutcome,
}

/// What would become of the copies on a host or rack that was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossOutcome {
    /// They would be rebuilt elsewhere.
    Fits,
    /// Fewer than three failure domains would be left, so its groups would stay on two copies.
    TooFewDomains,
    /// The other disks are too full.
    NoRoom,
}

/// The bytes of a disk that tenants may fill, as the node works it out. Copies that are `away` from
/// their homes come out of the reserve.
pub(crate) fn tenants_limit(capacity: u64, reserve_percent: u8, away: u64) -> u64 {
    let segments = capacity / SEGMENT_SIZE;
    let reserve = (segments * u64::from(reserve_percent) / 100).saturating_sub(away / SEGMENT_SIZE);
    segments.saturating_sub(reserve.max(segments / u64::from(HELD_BACK))) * SEGMENT_SIZE
}
