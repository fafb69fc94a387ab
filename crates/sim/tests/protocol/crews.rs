//! Nodes that share a thread fail together, and are still judged one by one.

use std::time::Duration;

use ballast_map::{NodeId, NodeState};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Dice, DiskFault, Spec, micros, millis, seconds};

const CREWS: u32 = 5;

/// Each rack stands for a host.
fn crew(number: u32) -> [NodeId; 4] {
    [0, 1, 2, 3].map(|place| NodeId(number + place * CREWS))
}

fn under_load(seed: u64) -> (Cluster, Load) {
    let mut cluster =
        Cluster::serving(Spec { seed, nodes: 4 * CREWS, racks: CREWS, ..Spec::default() });
    (0..CREWS).for_each(|number| cluster.form_crew(&crew(number)));
    let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(3));
    (cluster, load)
}

fn out(cluster: &Cluster) -> Vec<NodeId> {
    let map = cluster.map();
    cluster.nodes().filter(|it| map.state_of(*it) != NodeState::Up || map.is_lagging(*it)).collect()
}

#[test]
fn a_slow_disk_is_sidelined_alone_though_its_thread_is_busy() {
    let (mut cluster, mut load) = under_load(0);
    // That fills about two thirds of each thread, and a sixth of it for each node.
    for node in Vec::from_iter(cluster.nodes()) {
        cluster.cpu(node).each_input = micros(500);
    }
    load.run(&mut cluster, seconds(5));
    let patient = crew(0)[1];
    cluster.afflict(patient, Some(DiskFault::Slow(millis(50))));
    load.run(&mut cluster, seconds(10));
    assert_eq!(out(&cluster), [patient]);
    assert_eq!(cluster.map().state_of(patient), NodeState::Sidelined);
}

#[test]
fn crews_that_pause_and_die_cost_only_time() {
    for seed in 0..4 {
        let ((mut cluster, mut load), mut dice) = (under_load(seed), Dice::new(seed));
        for _ in 0..4 {
            let nodes = crew(dice.pick(&[0, 1, 2, 3, 4]));
            let (one, other) = (dice.pick(&nodes), dice.pick(&nodes));
            dice.pick::<fn(&mut Cluster, NodeId)>(&[
                Cluster::pause,
                Cluster::kill,
                Cluster::power_off,
            ])(&mut cluster, one);
            assert!(nodes.iter().all(|it| !cluster.is_running(*it)));
            let longest =
                load.run(&mut cluster, dice.any_scale(millis(20), seconds(2))).quantile(1.0);
            assert!(
                longest < Duration::from_secs(1),
                "seed {seed}: a request waited for {longest:?}"
            );
            cluster.resume(other);
            cluster.start(other);
            load.run(&mut cluster, seconds(2));
            assert!(cluster.becomes_clean(seconds(120)), "seed {seed}\n{}", cluster.describe());
        }
        cluster.history.check();
    }
}
