//! Quiet tenants beside the repair of a big group, and beside floods, on disks that serve in turn and have few operations to spare.
//!
//! The limits for repair are tighter than promise 5, since real processes come out up to a fifth higher.

use ballast_sim::busy::{Case, Outcome, Trial};
use ballast_sim::repair::Hardware;
use ballast_sim::world::seconds;

fn run(case: Case, hardware: Hardware, percent: f64, mib: u64) -> Outcome {
    let outcome = Trial { case, hardware, percent, mib, length: seconds(6), seed: 0 }.run();
    println!("{outcome}");
    outcome
}

/// Pages of checksums were let in by their bytes, dozens at a time.
#[test]
fn a_last_copy_on_weak_disks() {
    let outcome = run(Case::LastCopy, Hardware::Weak, 40.0, 192);
    assert!(outcome.during < 1.75 && outcome.mib_per_second() > 17.0, "{outcome}");
    assert!(outcome.longest < seconds(1), "a small group has waited for the big one: {outcome}");
}

/// No one disk is late there, and yet requests are.
#[test]
fn a_last_copy_on_flash() {
    let outcome = run(Case::LastCopy, Hardware::Flash, 48.0, 448);
    assert!(outcome.during < 1.75 && outcome.mib_per_second() > 80.0, "{outcome}");
    assert!(outcome.longest < seconds(1), "a small group has waited for the big one: {outcome}");
}

/// The busiest quiet volume asks for more than each of them gets, which once set them all free.
#[test]
fn small_floods_on_flash() {
    let outcome = run(Case::SmallFloods, Hardware::Flash, 48.0, 0);
    assert!(outcome.during < 2.0 && outcome.blocks_per_second > 3500.0, "{outcome}");
}

#[test]
fn a_hot_chunk_on_weak_disks() {
    let outcome = run(Case::HotChunk, Hardware::Weak, 40.0, 0);
    assert!(outcome.during < 2.0 && outcome.blocks_per_second > 1000.0, "{outcome}");
}
