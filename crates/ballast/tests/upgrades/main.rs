//! This build beside its neighbours: the releases before it, and a stand-in for the next.

#[path = "../common/mod.rs"]
#[allow(dead_code, reason = "other tests use the rest")]
mod common;
#[path = "../common/earlier.rs"]
mod earlier;
#[path = "../common/needs.rs"]
#[allow(dead_code, reason = "other tests use the rest")]
mod needs;
mod old_clusters;
mod power_cuts;
#[path = "../../../monitor/tests/quorum/harness.rs"]
#[allow(dead_code, reason = "other tests use the rest")]
mod quorum;
mod releases;
mod rolling;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
