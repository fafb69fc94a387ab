//! On virtual machines that stop and stutter, leaves go to those that are worth one.
//!
//! `examples/machines.rs` prints the figures, for any size.

use std::time::Duration;

use ballast_sim::machines::{Machines, Site};
use ballast_sim::world::{Cut, Route, micros, millis, seconds};

const QUIET: Site = Site {
    seed: 1,
    machines: 8,
    nodes_on_each: 3,
    starved: 0,
    jitter: Duration::ZERO,
    rate: 200.0,
    monitor_cost: micros(2),
    isolation: true,
};

/// The leader's probes tell it nothing, as in a fleet where every timing of its own is excused.
fn without_probes(site: Site) -> Machines {
    let mut fleet = Machines::new(site);
    for kind in ["ProbeDisk", "Delays"] {
        fleet.cluster.cut(Route::default().only(kind), Cut::Drops);
    }
    fleet.run(seconds(3));
    fleet
}

#[test]
fn a_host_that_falls_silent_is_left_out_as_one_before_it_is_found_down() {
    let mut fleet = without_probes(QUIET);
    fleet.silence_one();
    let outcome = fleet.run(millis(100));
    assert!(outcome.samples.iter().all(|it| it.quantile(1.0) < millis(60)));
    let (nodes, map) = (fleet.nodes_of(QUIET.machines - 1), fleet.cluster.map());
    assert!(nodes.iter().all(|node| map.is_lagging(*node) && map.is_alive(*node)));
}

#[test]
fn a_starved_host_is_held_out_and_gives_way_to_a_silent_one() {
    let mut fleet = without_probes(Site { starved: 1, ..QUIET });
    let calm = fleet.run(seconds(10));
    assert!(calm.on_median_machine(0.99) < millis(15), "{:?}", calm.on_median_machine(0.99));
    assert!(fleet.cluster.map().groups.iter().all(|group| group.is_plain()));
    // The verdict of death would end the wait too.
    fleet.cluster.cut(Route::default().only("Complaints"), Cut::Drops);
    assert!(fleet.nodes_of(0).iter().all(|node| fleet.cluster.map().is_lagging(*node)));
    fleet.silence_one();
    let longest = fleet.run(seconds(1)).on_median_machine(1.0);
    assert!(longest < millis(300), "{longest:?}");
}

#[test]
fn packets_that_are_a_little_late_for_a_while_cost_no_copies() {
    let mut fleet = Machines::new(Site { jitter: micros(1500), ..QUIET });
    fleet.run(seconds(3));
    let outcome = fleet.run(seconds(16));
    assert!(outcome.two_copies < 0.005, "{} on two copies", outcome.two_copies);
}

#[test]
fn a_host_with_a_queue_of_a_second_stays_out_though_it_answers_everything() {
    let mut fleet = without_probes(QUIET);
    let nodes = fleet.nodes_of(0);
    nodes.iter().for_each(|node| fleet.cluster.network.port(*node).delay = millis(500));
    fleet.run(millis(200));
    assert!(fleet.run(seconds(8)).samples.iter().all(|it| it.quantile(1.0) < millis(100)));
    assert!(nodes.iter().all(|node| fleet.cluster.map().is_lagging(*node)));

    nodes.iter().for_each(|node| fleet.cluster.network.port(*node).delay = Duration::ZERO);
    assert!(fleet.cluster.becomes_clean(seconds(10)));
}
