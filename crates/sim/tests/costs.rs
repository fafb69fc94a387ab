//! Holds a small request to its budget of allocations and wake-ups. See `journal/request-path.md`.

use ballast_sim::check::Intent;
use ballast_sim::costs::Costs;
use ballast_sim::load::{Flood, Load, Profile};
use ballast_sim::meter::Counting;
use ballast_sim::world::{Cluster, Spec, gateway, millis};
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

/// In how many of a hundred moments some backup would poll for its disk.
fn moments_of_polling(cluster: &mut Cluster, load: &mut Load) -> usize {
    let is_polling = |_: &_| {
        load.run(cluster, millis(2));
        cluster.nodes().filter_map(|id| cluster.node(id)).any(|node| node.is_awaited())
    };
    (0..100).filter(is_polling).count()
}

#[test]
fn backups_poll_only_for_a_guest_that_waits_for_each_answer() {
    let mut cluster = Cluster::serving(Spec::default());
    let mut load = Load::attach(&mut cluster, Profile::default());
    let among_many = moments_of_polling(&mut cluster, &mut load);
    assert!(among_many <= 5, "{among_many}");

    load.drain(&mut cluster);
    load.profile.requests_per_second = 0.001;
    let (intent, sequential) = (Intent::Write, false);
    let lone = Flood { intent, blocks: 1, depth: 1, sequential, chunks: 8, blocks_per_chunk: 4 };
    load.add_flood(&mut cluster, gateway(0), lone);
    load.start_floods(&mut cluster);
    let in_lockstep = moments_of_polling(&mut cluster, &mut load);
    assert!(in_lockstep >= 80, "{in_lockstep}");
}
