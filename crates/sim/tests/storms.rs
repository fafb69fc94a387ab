//! However much goes wrong at once, the leading monitor has a bounded amount to hear and to send.
//!
//! The scoreboard's `monitors-storm` does the same with real processes, and a leader that is short of processor time.

use std::time::Duration;

use ballast_map::NodeId;
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{
    Cluster, ConnectionState, Cut, Route, Spec, Traffic, gateway, millis, seconds,
};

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
    assert!(cluster.map().is_lagging(NodeId(3)));
    load.run(&mut cluster, Spec::default().down_after);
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
    assert!(cluster.map().is_lagging(NodeId(30)));
    load.run(&mut cluster, Spec::default().down_after);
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

/// Cuts the power of a fleet whose map is sent 450 times, and starts it with the monitors on links of
/// this speed. Returns how long it took for all to have the map, and how many leaders there were.
fn restart_all(bytes_per_second: Option<u64>) -> (Duration, usize) {
    let spec = Spec { racks: MACHINES, max_copies_per_node: 180, gateways: 306, ..nodes(144) };
    let mut cluster = Cluster::serving(spec);
    let peers: Vec<_> = cluster.peers().collect();
    peers.iter().for_each(|peer| cluster.power_off(*peer));
    for monitor in cluster.monitors().collect::<Vec<_>>() {
        cluster.network.port(monitor).bytes_per_second = bytes_per_second;
    }
    // Nodes and gateways hear only from the monitors, as when they are too busy to help each other.
    cluster.cut(Route::default().only("Fetch"), Cut::Drops);
    peers.iter().for_each(|peer| cluster.start(*peer));
    let (began, mut leaders) = (cluster.now(), Vec::new());
    let has_map = |cluster: &Cluster| {
        let of_gateway = |it| cluster.gateway(gateway(it)).is_some_and(|it| it.is_ready());
        (0..306).all(of_gateway)
            && cluster.nodes().all(|id| cluster.node(id).is_some_and(|it| it.map().epoch.0 > 0))
    };
    while !has_map(&cluster) {
        assert!(cluster.now() - began < seconds(20), "the map never comes; leaders: {leaders:?}");
        cluster.run_for(millis(10));
        if !leaders.is_empty() || cluster.leader().is_some() {
            leaders.push(cluster.leader());
            leaders.dedup();
        }
    }
    let took = cluster.now() - began;
    assert!(cluster.becomes_clean(seconds(10)));
    (took, leaders.len())
}

#[test]
fn in_a_cold_start_everyone_has_the_map_soon_though_nobody_passes_it_on() {
    let (took, leaders) = restart_all(None);
    assert!(took < millis(1500) && leaders == 1, "{took:?}, with {leaders} leaders");
}

#[test]
fn a_cold_start_over_a_slow_link_needs_only_one_leader() {
    let (took, leaders) = restart_all(Some(30_000_000));
    assert!(took < seconds(4) && leaders == 1, "{took:?}, with {leaders} leaders");
}

#[test]
fn gateways_do_not_flood_a_late_leader_with_what_it_has_yet_to_answer() {
    const VOLUMES: u64 = 40;
    let mut cluster = Cluster::serving(Spec { monitors: 1, gateways: 1, ..nodes(6) });
    let names: Vec<_> = (0..VOLUMES).map(|number| format!("disk-{number}")).collect();
    names.iter().for_each(|name| cluster.create_volume(name, 1 << 20, false));
    let leader = cluster.leader().expect("there is a leader");
    cluster.network.path(leader, gateway(0)).delay = millis(450);
    cluster.run_for(seconds(3));
    cluster.traffic = Traffic::default();
    let guests: Vec<_> = names.iter().map(|name| cluster.connect(gateway(0), name)).collect();
    cluster.run_for(seconds(4));
    assert!(guests.iter().all(|it| *cluster.state_of(*it) == ConnectionState::Open));
    let [renewals, attaches] = ["Renew", "Attach"].map(|it| cluster.traffic.by_kind[it].messages);
    assert!(renewals <= 12 && attaches == VOLUMES, "{renewals} renewals, {attaches} attaches");
}

fn reminders(cluster: &Cluster) -> u64 {
    cluster.traffic.by_kind.get("Reminder").map_or(0, |it| it.messages)
}

/// Restarts every node, and waits until the gateway's map has them back.
fn restart_nodes(cluster: &mut Cluster) {
    let all: Vec<_> = cluster.nodes().collect();
    let lives = |cluster: &Cluster| -> Vec<_> {
        let map = cluster.gateway(gateway(0)).expect("it is up").map();
        map.nodes.values().map(|it| it.incarnation).collect()
    };
    let last = lives(cluster).into_iter().max();
    all.iter().for_each(|node| cluster.power_off(*node));
    all.iter().for_each(|node| cluster.start(*node));
    cluster.traffic = Traffic::default();
    let began = cluster.now();
    while lives(cluster).into_iter().min() <= last {
        assert!(cluster.now() - began < seconds(10), "the nodes do not come back");
        cluster.run_for(millis(10));
    }
}

#[test]
fn a_gateway_reminds_no_node_that_started_before_it_had_any_volume() {
    let mut cluster = Cluster::serving(Spec { gateways: 1, ..nodes(12) });
    cluster.create_volume("disk", 1 << 20, false);
    restart_nodes(&mut cluster);
    cluster.open(gateway(0), "disk");
    cluster.run_for(seconds(2));
    assert_eq!(reminders(&cluster), 0);
}

#[test]
fn reminders_without_proofs_go_a_few_at_a_time_and_reach_every_node() {
    let mut cluster = Cluster::serving(Spec { gateways: 1, racks: MACHINES, ..nodes(240) });
    cluster.create_volume("disk", 1 << 20, false);
    cluster.open(gateway(0), "disk");
    restart_nodes(&mut cluster);
    let mut before = 0;
    for _ in 0..40 {
        let step = reminders(&cluster) - before;
        assert!(step <= 64, "{step} reminders in 100 ms");
        before += step;
        cluster.run_for(millis(100));
    }
    assert!(cluster.traffic.by_kind["Reminded"].messages >= 240);
}

#[test]
fn nodes_that_do_not_answer_reminders_without_proofs_are_sent_few_more() {
    let mut cluster = Cluster::serving(Spec { gateways: 1, racks: MACHINES, ..nodes(240) });
    cluster.create_volume("disk", 1 << 20, false);
    cluster.open(gateway(0), "disk");
    cluster.cut(Route::default().only("Reminded"), Cut::Holds);
    restart_nodes(&mut cluster);
    cluster.run_for(seconds(3));
    assert!(reminders(&cluster) <= 96, "{} reminders in 3 s", reminders(&cluster));
    cluster.mend_all();
    cluster.run_for(seconds(2));
    assert!(cluster.traffic.by_kind["Reminded"].messages >= 240);
}

#[test]
fn welcomes_that_name_thousands_of_open_volumes_do_not_all_leave_at_once() {
    let mut cluster = Cluster::serving(Spec { gateways: 20, racks: MACHINES, ..nodes(300) });
    for number in 0..10_000 {
        let name = format!("disk-{number}");
        cluster.create_volume(&name, 1 << 20, false);
        cluster.connect(gateway(number % 20), &name);
    }
    cluster.run_for(seconds(1));
    let all: Vec<_> = cluster.nodes().collect();
    all.iter().for_each(|node| cluster.power_off(*node));
    all.iter().for_each(|node| cluster.start(*node));
    let (mut total, mut most) = (0, 0);
    for _ in 0..500 {
        cluster.traffic = Traffic::default();
        cluster.run_for(millis(10));
        let bytes = cluster.traffic.by_kind.get("Welcome").map_or(0, |it| it.bytes);
        (total, most) = (total + bytes, most.max(bytes));
    }
    assert!(total > 10_000_000 && most < 7_000_000, "{total} bytes, and {most} at once");
    assert!(cluster.becomes_clean(seconds(20)));
}
