//! Holds a small request to its budget of allocations and wake-ups. See `journal/request-path.md`.

use ballast_sim::costs::Costs;
use ballast_sim::meter::Counting;
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Counting<MiMalloc> = Counting(MiMalloc);

fn assert_within_budget(write_share: f64, most_allocations: f64) {
    let costs = Costs::count(write_share);
    let allocations = costs.each(costs.nodes.allocations + costs.gateways.allocations);
    assert!(allocations > 0.0, "the allocator is not being counted");
    assert!(allocations <= most_allocations, "{costs}");
    assert!(costs.each(costs.nodes.timer_turns + costs.gateways.timer_turns) <= 0.25, "{costs}");
}

/// Each copy takes one for its block's reference count. Checkpoints, which are frequent on these small
/// disks, take most of the rest.
#[test]
fn a_small_write_keeps_to_its_budget_of_allocations_and_timers() {
    assert_within_budget(1.0, 14.0);
}

#[test]
fn a_small_read_keeps_to_its_budget_of_allocations_and_timers() {
    assert_within_budget(0.0, 1.5);
}
