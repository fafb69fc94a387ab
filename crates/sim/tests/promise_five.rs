//! While repair runs, tenants' p99 stays within twice what it was, and the repair ends.
//!
//! A fixed starting rate and floor once broke that on each of these.

use ballast_sim::repair::{Case, Hardware, Trial};

/// The promise is 2, and real machines are noisier than this one.
const WITH_SLACK: f64 = 1.8;

fn holds(case: Case, hardware: Hardware, requests_per_second: f64) {
    let trial = Trial { case, hardware, requests_per_second, write_share: 0.7, chunks: 6, seed: 0 };
    let outcome = trial.run();
    assert!(outcome.mib > 64 && outcome.worst_window < WITH_SLACK, "{outcome}");
}

#[test]
fn on_slow_disks() {
    holds(Case::Rebuild, Hardware::Slow, 1140.0);
}

#[test]
fn on_disks_that_stall_as_they_fill() {
    holds(Case::Drain, Hardware::Thin, 4000.0);
}

#[test]
fn behind_narrow_links() {
    holds(Case::Add, Hardware::Links, 5000.0);
}
