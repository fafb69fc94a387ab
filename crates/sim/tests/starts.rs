//! A whole fleet starts by itself, though each monitor's link takes many seconds over its maps.
//!
//! The links share their bandwidth fairly, as TCP and a switch do, so Raft overtakes the maps and says
//! nothing of how many still wait.

use std::time::Duration;

use ballast_map::{Epoch, MonitorId, NodeId, Peer, Time};
use ballast_sim::world::{Cluster, Port, Spec, Trace, Traffic, gateway, millis, seconds};

const NODES: u32 = 144;
const GATEWAYS: u32 = 240;

/// A new fleet, whose monitors have narrow links.
fn fleet() -> Cluster {
    let spec = Spec {
        nodes: NODES,
        gateways: GATEWAYS,
        racks: 12,
        max_copies_per_node: 180,
        store: ballast_store::Config::tiny(),
        datagrams: Some(1472),
        ..Spec::default()
    };
    let mut cluster = Cluster::new(spec, Trace::default());
    for monitor in Vec::from_iter(cluster.monitors()) {
        let bytes_per_second = Some(2_000_000);
        *cluster.network.port(monitor) =
            Port { bytes_per_second, is_fair: true, ..Port::default() };
    }
    cluster
}

/// What happened until every group was clean, and every gateway had its map.
#[derive(Debug, Default)]
struct Start {
    took: Duration,
    leaders: Vec<MonitorId>,
    /// How long a message that a monitor sent could have waited on its link.
    longest_queue: Duration,
    /// The nodes that were found down or put on leave.
    blamed: Vec<NodeId>,
}

impl Start {
    fn of(cluster: &mut Cluster) -> Self {
        let (began, mut start) = (cluster.now(), Self::default());
        let before = cluster.map().epoch;
        while start.took < seconds(1) || !serves(cluster) {
            assert!(start.took < seconds(60), "it never starts: {start:?}");
            cluster.run_for(millis(50));
            start.note(cluster, began, before);
        }
        println!("{start:?}");
        start
    }

    fn note(&mut self, cluster: &Cluster, began: Time, before: Epoch) {
        let (now, map) = (cluster.now(), cluster.map());
        self.took = now - began;
        self.leaders.extend(cluster.leader());
        self.leaders.dedup();
        for ([from, _], due) in cluster.network.held_up(now) {
            if let Peer::Monitor(_) = from {
                self.longest_queue = self.longest_queue.max(due - now);
            }
        }
        for &node in map.nodes.keys() {
            let is_blamed = !map.is_alive(node) || map.leaves.touched(node) > before;
            if is_blamed && !self.blamed.contains(&node) {
                self.blamed.push(node);
            }
        }
    }

    #[track_caller]
    fn assert_calm(&self, within: Duration) {
        let is_calm = self.leaders.len() == 1 && self.blamed.is_empty();

        assert!(is_calm && self.longest_queue < seconds(1) && self.took < within, "{self:?}");
    }
}

fn serves(cluster: &Cluster) -> bool {
    let interval = cluster.map().groups.iter().next().map(|it| it.interval);
    let has_map = |number| {
        let gateway = cluster.gateway(gateway(number)).filter(|it| it.is_ready());
        gateway.is_some_and(|it| it.map().groups.iter().next().map(|it| it.interval) == interval)
    };
    (0..GATEWAYS).all(has_map) && cluster.is_clean()
}

fn restart(cluster: &mut Cluster, stop: fn(&mut Cluster, Peer)) {
    let peers = Vec::from_iter(cluster.peers());
    // None may see another die.
    peers.iter().for_each(|peer| cluster.pause(*peer));
    peers.iter().for_each(|peer| stop(cluster, *peer));
    peers.iter().for_each(|peer| cluster.start(*peer));
}

#[test]
fn a_fleet_is_founded_and_restarted_over_narrow_links_and_nobody_is_blamed() {
    let mut cluster = fleet();
    Start::of(&mut cluster).assert_calm(seconds(5));
    restart(&mut cluster, Cluster::kill);
    Start::of(&mut cluster).assert_calm(seconds(5));
    restart(&mut cluster, Cluster::power_off);
    Start::of(&mut cluster).assert_calm(seconds(9));
}

#[test]
fn a_node_that_dies_while_it_waits_for_its_map_is_dropped() {
    let mut cluster = fleet();
    assert!(cluster.run_until(seconds(30), |it| !it.map().groups.is_empty()));
    cluster.run_for(millis(500));
    let waits =
        |cluster: &Cluster, id| cluster.node(id).is_some_and(|it| it.map().groups.is_empty());
    let waiting = Vec::from_iter(cluster.nodes().filter(|id| waits(&cluster, *id)));
    let (killed, silent) = (waiting[0], waiting[waiting.len() - 1]);
    cluster.kill(killed);
    cluster.power_off(silent);
    let down = |it: &Cluster| Vec::from_iter(it.nodes().filter(|id| !it.map().is_alive(*id)));
    assert!(cluster.run_until(seconds(6), |it| down(it).len() >= 2));
    assert_eq!(down(&cluster), [killed, silent]);
}

/// What is sent in the second after `event`, for each node and gateway.
fn messages_for_each(cluster: &mut Cluster, event: impl FnOnce(&mut Cluster)) -> f64 {
    cluster.traffic = Traffic { ignored: vec!["Consensus"], ..Traffic::default() };
    event(cluster);
    cluster.run_for(seconds(1));
    let kinds = cluster.traffic.by_kind.iter().map(|(kind, it)| (kind, it.messages));
    println!("{:?}", std::collections::BTreeMap::from_iter(kinds));
    cluster.traffic.total().messages as f64 / f64::from(NODES + GATEWAYS)
}

#[test]
fn a_change_of_leader_costs_each_process_a_few_messages_and_changes_no_group() {
    let mut cluster = fleet();
    Start::of(&mut cluster);
    Vec::from_iter(cluster.monitors())
        .into_iter()
        .for_each(|it| *cluster.network.port(it) = Port::default());
    cluster.run_for(seconds(6));
    let (calm, epoch) = (messages_for_each(&mut cluster, |_| {}), cluster.map().epoch);
    for stop in [Cluster::kill, Cluster::power_off] {
        let leader = cluster.leader().expect("there is one");
        let change = messages_for_each(&mut cluster, |it| stop(it, leader));
        let absence = messages_for_each(&mut cluster, |_| {});
        let back = messages_for_each(&mut cluster, |it| it.start(leader));
        cluster.run_for(seconds(2));
        let costs = [change, absence, back].map(|it| it - calm);
        println!("{costs:?} beyond {calm}");
        assert!(costs[0] < 13.0 && costs[1..].iter().all(|it| *it < 3.0), "{costs:?}");
        assert!(cluster.map().epoch == epoch && cluster.is_clean());
    }
}
