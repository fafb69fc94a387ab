//! Lists that are filtered, and come a page at a time.
//!
//! A page begins after a name, and not at a position, so whatever exists throughout is listed exactly once.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SnapshotSummary;

/// Which volumes are wanted. They must meet every condition that is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VolumeFilter {
    /// Only those whose names begin so.
    pub prefix: Option<String>,
    /// Only those that are attached to this holder.
    pub holder: Option<String>,
    /// Only the clones that read from this `VOLUME@NAME`, or from any snapshot of this volume.
    pub parent: Option<String>,
    /// Only those whose names come after this one, which is the last of the page before.
    pub after: Option<String>,
    /// No more than so many. A shorter page is the last.
    pub limit: Option<u32>,
}

/// Which snapshots are wanted. They must meet every condition that is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SnapshotFilter {
    /// Only those whose `VOLUME@NAME` begins so.
    pub prefix: Option<String>,
    /// Only those that have this after the `@`.
    pub name: Option<String>,
    /// Only those that come after this `VOLUME@NAME`, which is the last of the page before.
    pub after: Option<String>,
    /// No more than so many, which is 10,000 at most and by default. A shorter page is the last.
    pub limit: Option<u32>,
}

impl SnapshotFilter {
    /// A cluster may have millions.
    pub const MAX_PAGE: u32 = 10_000;
}

/// A snapshot of any volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FoundSnapshot {
    /// The volume's name.
    pub volume: String,
    /// The snapshot.
    pub snapshot: SnapshotSummary,
}
