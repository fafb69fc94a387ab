//! While repair runs, tenants' p99 stays within twice what it was, and the repair ends.
//!
//! A fixed starting rate and floor once broke that on each of these.

use ballast_sim::repair::{Case, Hardware, Outcome, Trial};
use ballast_sim::world::millis;

/// The promise is 2, and real machines are noisier than this one.
const WITH_SLACK: f64 = 1.8;

fn run(case: Case, hardware: Hardware, requests_per_second: f64, chunks: u64) -> Outcome {
    Trial { case, hardware, requests_per_second, write_share: 0.7, chunks, seed: 0 }.run()
}

fn holds(case: Case, hardware: Hardware, requests_per_second: f64) {
    let outcome = run(case, hardware, requests_per_second, 6);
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

/// It has no tenants to tell it so.
#[test]
fn a_new_node_does_not_stall_its_own_disk_until_it_is_sidelined() {
    let outcome = run(Case::Add, Hardware::Thin, 11_400.0, 8);
    assert!(outcome.sidelined == 0 && outcome.worst_window < WITH_SLACK, "{outcome}");
}

#[test]
fn a_node_that_returns_after_forty_seconds_is_clean_within_three() {
    let outcome = run(Case::Return, Hardware::Virtual, 4000.0, 24);
    // The trial's time leaves out the first fifth of a second.
    assert!(outcome.took < millis(2800) && outcome.worst_window < WITH_SLACK, "{outcome}");
}

/// A quick start overshoots, and in so short a rebuild that would be most of what tenants saw.
#[test]
fn from_the_first_seconds_on_disks_that_stall_as_they_fill() {
    let outcome = run(Case::Rebuild, Hardware::Thin, 11_400.0, 5);
    assert!(outcome.sidelined == 0 && outcome.worst_window < WITH_SLACK, "{outcome}");
}
