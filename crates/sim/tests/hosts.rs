//! A host that cannot keep up is left out, node by node, and no host is for being like the others.
//!
//! Each rack stands for a host. The scoreboard's `host-*` do the same with real processes.

use std::time::Duration;

use ballast_map::{NodeId, NodeState};
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{Cluster, DiskFault, Spec, millis, seconds};

const HOSTS: u32 = 6;

struct Fleet {
    cluster: Cluster,
    load: Load,
}

impl Fleet {
    fn under_load() -> Self {
        let mut cluster = Cluster::serving(Spec { nodes: 36, racks: HOSTS, ..Spec::default() });
        let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        load.run(&mut cluster, seconds(5));
        Self { cluster, load }
    }

    fn run(&mut self, length: Duration) -> Samples {
        self.load.run(&mut self.cluster, length)
    }

    fn host(&self, number: u32) -> Vec<NodeId> {
        self.cluster.nodes().filter(|node| node.0 % HOSTS == number).collect()
    }

    /// Each message costs its nodes this much.
    fn starve(&mut self, host: u32, each_input: Duration) {
        for node in self.host(host) {
            self.cluster.cpu(node).each_input = each_input;
        }
    }

    fn delay(&mut self, host: u32, delay: Duration) {
        for node in self.host(host) {
            self.cluster.network.port(node).delay = delay;
        }
    }

    /// Those that lag, are sidelined, or are so far behind that they are taken for down.
    fn out(&self) -> Vec<NodeId> {
        let map = self.cluster.map();
        let is_out = |node: &NodeId| map.state_of(*node) != NodeState::Up || map.is_lagging(*node);
        self.cluster.nodes().filter(is_out).collect()
    }

    /// The reason for each sidelining so far.
    fn verdicts(&mut self) -> Vec<String> {
        let answer = self.cluster.ask(Request::Query(Query::Events { after: 0 }));
        let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
        events
            .into_iter()
            .filter(|it| it.kind == EventKind::Sidelined)
            .map(|it| it.detail)
            .collect()
    }

    fn bytes_sent_to(&mut self, host: u32, over: Duration) -> u64 {
        self.cluster.traffic = Default::default();
        self.run(over);
        let received = |node: &NodeId| self.cluster.traffic.received[&(*node).into()].bytes;
        self.host(host).iter().map(received).sum()
    }
}

#[test]
fn a_starved_host_is_out_for_as_long_as_it_is_starved() {
    for each_input in [millis(2), millis(10)] {
        let mut fleet = Fleet::under_load();
        let healthy = fleet.run(seconds(3)).quantile(0.99);
        fleet.starve(0, each_input);
        fleet.run(seconds(2));
        assert_eq!(fleet.out(), fleet.host(0));
        assert!(fleet.run(seconds(45)).quantile(0.99) < healthy * 2);
        assert_eq!((fleet.out(), fleet.verdicts().len()), (fleet.host(0), 6));
        fleet.starve(0, Spec::default().cpu.each_input);
        fleet.run(seconds(60));
        assert_eq!((fleet.out(), fleet.verdicts().len()), (vec![], 6));
    }
}

#[test]
fn a_host_returns_to_an_idle_cluster() {
    let mut fleet = Fleet::under_load();
    fleet.delay(0, millis(10));
    fleet.run(seconds(2));
    assert_eq!(fleet.out(), fleet.host(0));
    fleet.delay(0, Duration::ZERO);
    fleet.load.profile.requests_per_second = 0.001;
    fleet.run(seconds(25));
    assert_eq!(fleet.out(), []);
}

#[test]
fn a_host_that_is_out_leaves_room_for_a_sick_disk() {
    let mut fleet = Fleet::under_load();
    fleet.delay(0, millis(10));
    fleet.run(seconds(5));
    let patient = fleet.host(1)[0];
    fleet.cluster.afflict(patient, Some(DiskFault::Slow(millis(50))));
    fleet.run(millis(250));
    assert!(fleet.out().contains(&patient));
    assert_eq!(fleet.out().len(), 7);
}

#[test]
fn two_slow_hosts_are_both_out_and_one_that_recovers_returns() {
    let mut fleet = Fleet::under_load();
    fleet.delay(0, millis(10));
    fleet.run(seconds(2));
    fleet.delay(1, millis(10));
    fleet.run(seconds(5));
    let mut both = [fleet.host(0), fleet.host(1)].concat();
    both.sort_unstable();
    assert_eq!(fleet.out(), both);
    fleet.delay(0, Duration::ZERO);
    fleet.run(seconds(25));
    assert_eq!(fleet.out(), fleet.host(1));
}

#[test]
fn a_host_is_not_sidelined_for_a_hiccup_or_for_being_like_others() {
    let mut fleet = Fleet::under_load();
    for _ in 0..5 {
        fleet.host(0).into_iter().for_each(|node| fleet.cluster.pause(node));
        fleet.run(millis(120));
        fleet.host(0).into_iter().for_each(|node| fleet.cluster.resume(node));
        fleet.run(seconds(3));
    }
    assert_eq!((fleet.out(), fleet.verdicts()), (vec![], vec![]));
    for host in 0..HOSTS {
        fleet.delay(host, millis(if host == 0 { 20 } else { 10 }));
    }
    fleet.run(seconds(10));
    assert_eq!((fleet.out(), fleet.verdicts()), (vec![], vec![]));
}

#[test]
fn a_host_that_is_far_behind_is_sent_less() {
    let mut fleet = Fleet::under_load();
    let healthy = fleet.bytes_sent_to(0, seconds(20));
    fleet.delay(0, millis(10));
    fleet.run(seconds(2));
    for node in fleet.host(0) {
        fleet.cluster.afflict(node, Some(DiskFault::Slow(seconds(3))));
    }
    fleet.run(seconds(20));
    assert!(fleet.bytes_sent_to(0, seconds(20)) < healthy / 2);
}
