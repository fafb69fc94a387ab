//! What a node says of its own disk.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wire::Histogram;

/// The disk's timings since the last report. Most only explain a verdict to an operator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// The time that the report covers.
    pub window: Duration,
    /// Reads for tenants.
    pub reads: Timing,
    /// Journal appends, which are all that a write waits for.
    pub writes: Timing,
    /// How many operations of any kind the disk finished.
    pub operations: u64,
    /// The probe that is under way, so far. It is all that the monitor hears of a disk that hangs.
    pub probe: Option<ProbeTiming>,
}

/// How long one kind of operation took.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// Those that have finished.
    pub waits: Histogram,
    /// The age of the oldest that has not.
    pub pending: Duration,
    /// The small ones that had nothing ahead of them, if any did.
    pub alone: Option<Bounds>,
}

/// What is certain of some operations' times, however long the node waited for a processor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// One was seen to be done after this long.
    pub quickest: Duration,
    /// One was seen not to be after this long.
    pub slowest: Duration,
}

/// A probe by the node's own clock, which no queue on the way to the monitor can lengthen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProbeTiming {
    /// Since the node was asked.
    pub took: Duration,
    /// How many operations of any kind the disk finished meanwhile.
    pub operations: u64,
    /// How many bytes those moved.
    pub bytes: u64,
    /// What a small read or append last took with nothing ahead of it, whichever was longer.
    pub alone: Duration,
}
