//! A group that is down to one copy takes no writes, so its repair must not wait for an overload to end.

use ballast_map::NodeId;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Spec, millis, seconds};
use rayon::prelude::*;

fn has_group_on_one_copy(cluster: &Cluster) -> bool {
    let map = cluster.map();
    map.groups.iter().any(|it| it.acting.iter().filter(|node| map.is_alive(**node)).count() < 2)
}

/// One node dies just as another returns from a pause, with every disk flat out.
#[test]
fn under_overload_a_second_fault_stops_no_group_for_long() {
    (0..2).into_par_iter().for_each(|seed| {
        let spec = Spec { seed, racks: 3, gateways: 2, ..Spec::as_shipped(9, 2 << 30) };
        let mut cluster = Cluster::serving(spec);
        let size = Profile { chunks_per_volume: 8, blocks_per_chunk: 1024, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 0.001, ..size });
        load.prefill(&mut cluster);
        load.profile.skewed = false;
        load.profile.requests_per_second = 4000.0;
        cluster.run_for(seconds(3));
        for node in cluster.nodes().collect::<Vec<_>>() {
            cluster.disk_mut(node).model.operations_per_second = Some(1200);
        }
        load.run(&mut cluster, seconds(5));
        cluster.pause(NodeId(0));
        load.run(&mut cluster, seconds(23));
        cluster.resume(NodeId(0));
        cluster.kill(NodeId(1));
        let began = cluster.now();
        load.run(&mut cluster, seconds(1));
        while has_group_on_one_copy(&cluster) {
            assert!(cluster.now() - began < seconds(5), "seed {seed}: a group is still stopped");
            load.run(&mut cluster, millis(100));
        }
        println!("seed {seed}: the last group waited {:?}", cluster.now() - began);
        cluster.history.check();
    });
}
