//! However much goes wrong at once, the leading monitor has a bounded amount to hear and to send.
//!
//! The scoreboard's `monitors-storm` does the same with real processes, and a leader that is short of processor time.

use std::time::Duration;

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Route, Spec, Traffic, millis, seconds};

const MACHINES: u32 = 12;

fn under_load(spec: Spec) -> (Cluster, Load) {
    let mut cluster = Cluster::serving(Spec { racks: MACHINES, ..spec });
    let profile =
        Profile { chunks_per_volume: spec.nodes.into(), skewed: false, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(6));
    (cluster, load)
}

fn nodes(nodes: u32) -> Spec {
    Spec { nodes, ..Spec::default() }
}

fn count(cluster: &mut Cluster, kind: EventKind) -> usize {
    let answer = cluster.ask(Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
    events.iter().filter(|event| event.kind == kind).count()
}

fn sever(cluster: &mut Cluster, one: NodeId, other: NodeId) {
    cluster.cut(Route::between(one, other), Cut::Drops);
    cluster.cut(Route::between(other, one), Cut::Drops);
}

#[test]
fn a_fleet_in_which_everyone_is_late_tells_the_leader_no_more_than_its_allowance() {
    const NODES: u32 = 240;
    let (mut cluster, mut load) = under_load(nodes(NODES));
    (0..NODES).for_each(|node| cluster.network.port(NodeId(node)).packet_loss = 0.3);
    load.run(&mut cluster, seconds(2));
    cluster.traffic = Traffic::default();
    load.run(&mut cluster, seconds(4));
    let each_second = cluster.traffic.by_kind["Complaints"].messages / u64::from(NODES) / 4;
    assert!(each_second <= 12, "each node complained {each_second} times a second");

    (0..NODES).for_each(|node| cluster.network.port(NodeId(node)).packet_loss = 0.0);
    load.drain(&mut cluster);
    assert_eq!(count(&mut cluster, EventKind::Down), 0);
    cluster.history.check();
}

#[test]
fn a_leader_that_is_behind_convicts_only_the_dead() {
    let (mut cluster, mut load) = under_load(Spec { monitors: 1, ..nodes(24) });
    let leader = cluster.leader().expect("there is a leader");
    cluster.network.port(leader).delay = millis(400);
    load.run(&mut cluster, seconds(2));
    cluster.pause(NodeId(3));
    load.run(&mut cluster, millis(200));
    cluster.resume(NodeId(3));
    load.run(&mut cluster, seconds(4));
    assert_eq!(count(&mut cluster, EventKind::Down), 0);

    cluster.pause(NodeId(3));
    load.run(&mut cluster, seconds(4));
    assert!(!cluster.map().is_alive(NodeId(3)));
    assert_eq!(count(&mut cluster, EventKind::Down), 1);
}

#[test]
fn a_storm_hides_no_death_while_the_living_are_heard_on_time() {
    let (mut cluster, mut load) = under_load(nodes(36));
    (0..12).for_each(|pair| sever(&mut cluster, NodeId(2 * pair), NodeId(2 * pair + 1)));
    load.run(&mut cluster, millis(300));
    cluster.pause(NodeId(30));
    load.run(&mut cluster, millis(500));
    assert!(!cluster.map().is_alive(NodeId(30)));
}

#[test]
fn those_who_cannot_reach_a_machine_keep_their_places() {
    let (mut cluster, mut load) = under_load(nodes(36));
    let (sick, rest): (Vec<_>, Vec<_>) = cluster.nodes().partition(|it| it.0 % MACHINES == 0);
    for &node in &sick {
        rest.iter().for_each(|other| sever(&mut cluster, node, *other));
    }
    load.run(&mut cluster, seconds(20));
    assert!(count(&mut cluster, EventKind::Cut) > 0);
    for group in &cluster.map().groups {
        let mut innocent = group.home.iter().filter(|node| !sick.contains(node));
        assert!(innocent.all(|node| group.acting.contains(node)), "{group:?}");
    }
}

/// Returns how many bytes the monitors sent until all was clean, and how many editions took in all.
fn restart_all(cluster: &mut Cluster, patience: Duration) -> (u64, u64) {
    let peers: Vec<_> = cluster.peers().collect();
    peers.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.traffic = Traffic::default();
    peers.iter().for_each(|peer| cluster.start(*peer));
    assert!(cluster.becomes_clean(patience));
    let by_monitors = cluster.monitors().map(|id| cluster.traffic.sent[&Peer::from(id)].bytes);
    (by_monitors.sum(), cluster.traffic.by_kind["Edition"].bytes)
}

fn with_a_large_map() -> Cluster {
    Cluster::serving(Spec { racks: MACHINES, max_copies_per_node: 180, ..nodes(144) })
}

#[test]
fn in_a_cold_start_the_nodes_pass_the_map_on() {
    let (from_monitors, editions) = restart_all(&mut with_a_large_map(), seconds(10));
    assert!(from_monitors < editions * 2 / 3, "{from_monitors} bytes of {editions}");
}

#[test]
fn and_if_they_do_not_the_leader_sends_it() {
    let mut cluster = with_a_large_map();
    cluster.cut(Route::default().only("Fetch"), Cut::Drops);
    restart_all(&mut cluster, seconds(15));
}
