//! What a gateway counts, for metrics.

use ballast_wire::Histogram;

/// Since the volume was attached.
#[derive(Clone, Debug, Default)]
pub struct VolumeStats {
    pub reads: Traffic,
    /// Zeroing counts as a write of no bytes.
    pub writes: Traffic,
    pub errors: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub bytes: u64,
    /// From submission to completion. Its count is the number of commands.
    pub latency: Histogram,
}

/// Since the gateway started. Counted in pieces, which are what nodes are asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub reads: u64,
    pub writes: u64,
    /// Reads that were sent to a second member because the first was late.
    pub hedges: u64,
    /// Reads that were made without a lease.
    pub confirmed_reads: u64,
    pub retries: u64,
    pub fences: u64,
    /// Answers to reads that had damaged blocks, or failed their checksums here.
    pub bad_answers: u64,
}
