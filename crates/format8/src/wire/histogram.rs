//! Latencies, counted in buckets that are cheap to fill, send and add up.

use serde::{Deserialize, Serialize};

/// Counts of latencies, in buckets that widen as they rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Ends at the last bucket that is in use.
    counts: Vec<u64>,
    sum_micros: u64,
}
