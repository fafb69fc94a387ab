//! A large fleet's leader finds a node down only for a silence of its own, and tenants do not wait for that.

use ballast_map::NodeId;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Route, Spec, gateway, millis, seconds};

const NODE: NodeId = NodeId(0);
const RACKS: u32 = 8;

fn under_load() -> (Cluster, Load) {
    let spec = Spec { nodes: 256, racks: RACKS, max_copies_per_node: 12, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let profile = Profile {
        chunks_per_volume: 128,
        blocks_per_chunk: 1,
        skewed: false,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(2));
    (cluster, load)
}

#[test]
fn one_that_is_heard_is_not_found_down_for_a_lost_inquiry_and_a_silent_one_is() {
    let (mut cluster, mut load) = under_load();
    cluster.cut(Route::default().only("Inquire"), Cut::Drops);
    cluster.cut(Route::between(NODE, gateway(0)), Cut::Drops);
    for _ in 0..30 {
        load.run(&mut cluster, millis(100));
        assert!(cluster.nodes().all(|node| cluster.map().is_alive(node)));
    }
    assert!(cluster.traffic.by_kind["Complaints"].messages > 0);

    cluster.mend_all();
    load.run(&mut cluster, seconds(1));
    cluster.pause(NODE);
    load.run(&mut cluster, seconds(2));
    assert!(!cluster.map().is_alive(NODE));
}

#[test]
fn many_that_fall_silent_together_get_leaves_and_are_found_down_after_ten_seconds() {
    let (mut cluster, mut load) = under_load();
    let rack = Vec::from_iter(cluster.nodes().filter(|node| node.0 % RACKS == 0));
    rack.iter().for_each(|node| cluster.pause(*node));
    load.run(&mut cluster, seconds(4));
    assert!(rack.iter().all(|node| cluster.map().is_lagging(*node)));
    let down = cluster.nodes().filter(|node| !cluster.map().is_alive(*node)).count();
    assert!(down * 12 <= 256, "{down} are down");
    cluster.run_for(seconds(8));
    assert!(rack.iter().all(|node| !cluster.map().is_alive(*node)));
}
