//! Schedules of snapshots, as an operator gives and sees them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Which snapshots the monitors are to take by themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleTerms {
    /// Up to 64, which are taken at one moment.
    pub volumes: Vec<String>,
    /// The time from one snapshot of a volume to the next.
    pub every_seconds: u32,
    /// How many of its snapshots each volume keeps.
    pub keep: u32,
}

/// A schedule, and how it is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleSummary {
    /// Its snapshots are named by this and the time.
    pub name: String,
    /// With the volumes' present names.
    pub terms: ScheduleTerms,
    /// When it last succeeded.
    pub taken_unix_ms: Option<u64>,
    /// Why it has failed since then, if it has.
    pub failure: Option<String>,
}
