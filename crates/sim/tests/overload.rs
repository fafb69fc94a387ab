//! A machine that is swamped is neither dead nor cut off, and does not hide one that is. It may be
//! sidelined as a whole, which would spare it the load; so most of this is also played without that.
//!
//! Each rack stands for a machine. The scoreboard's `host-narrow` does the same on real processes.

use std::time::Duration;

use ballast_map::NodeId;
use ballast_monitor::admin::{EventKind, Order, Query, Reply, Request, Setting};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Spec, millis, seconds};
use rayon::prelude::*;

const MACHINES: u32 = 6;

struct Fleet {
    cluster: Cluster,
    load: Load,
}

impl Fleet {
    fn under_load() -> Self {
        Self::from_seed(Spec::default().seed)
    }

    fn from_seed(seed: u64) -> Self {
        let mut cluster =
            Cluster::serving(Spec { seed, nodes: 36, racks: MACHINES, ..Spec::default() });
        let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        load.run(&mut cluster, seconds(12));
        Self { cluster, load }
    }

    fn run(&mut self, length: Duration) {
        self.load.run(&mut self.cluster, length);
    }

    fn machine(&self, number: u32) -> Vec<NodeId> {
        self.cluster.nodes().filter(|node| node.0 % MACHINES == number).collect()
    }

    fn drop_packets_of(&mut self, machine: u32) {
        for node in self.machine(machine) {
            self.cluster.network.port(node).packet_loss = 0.2;
        }
    }

    /// The load rises, and the first machine's link overflows.
    fn swamped(isolation: bool) -> Self {
        let mut fleet = Self::under_load();
        fleet.cluster.order(Order::Set(Setting::Isolation(isolation)));
        fleet.load.profile.requests_per_second *= 4.0;
        fleet.drop_packets_of(0);
        fleet.run(seconds(15));
        fleet
    }

    fn verdicts(&mut self) -> Vec<(EventKind, String)> {
        let answer = self.cluster.ask(Request::Query(Query::Events { after: 0 }));
        let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
        let kinds = [EventKind::Down, EventKind::Cut, EventKind::Sidelined];
        let verdicts = events.into_iter().filter(|event| kinds.contains(&event.kind));
        verdicts.map(|it| (it.kind, format!("{}: {}", it.subject, it.detail))).collect()
    }

    fn is_down_after(&mut self, node: NodeId, wait: Duration) -> bool {
        self.run(wait);
        !self.cluster.map().is_alive(node)
    }
}

#[test]
fn a_swamped_machine_that_is_kept_in_gets_no_verdict() {
    assert_eq!(Fleet::swamped(false).verdicts(), []);
}

#[test]
fn a_swamped_machine_gets_no_verdict_but_one_on_the_whole() {
    let mut fleet = Fleet::swamped(true);
    let (verdicts, machine) = (fleet.verdicts(), fleet.machine(0));
    assert_eq!(verdicts.len(), machine.len(), "{verdicts:?}");
    for node in machine {
        let (kind, _) =
            verdicts.iter().find(|it| it.1.starts_with(&format!("node-{node}:"))).unwrap();
        assert_eq!(*kind, EventKind::Sidelined);
    }
}

#[test]
fn a_swamped_machine_hides_no_real_failure() {
    for isolation in [false, true] {
        let mut fleet = Fleet::swamped(isolation);
        let (there, elsewhere) = (fleet.machine(0), fleet.machine(1));
        let silence = Spec::default().down_after;
        fleet.cluster.pause(elsewhere[0]);
        fleet.run(millis(500));
        assert_eq!(fleet.cluster.map().is_lagging(elsewhere[0]), isolation);
        assert!(fleet.is_down_after(elsewhere[0], if isolation { silence } else { seconds(1) }));
        fleet.cluster.kill(there[0]);
        assert!(fleet.is_down_after(there[0], millis(750)));
        fleet.cluster.pause(there[1]);
        assert!(fleet.is_down_after(there[1], silence + millis(2500)));
    }
}

#[test]
fn a_machine_that_loses_power_is_out_as_soon_as_one_node_would_be() {
    for mut fleet in [Fleet::under_load(), Fleet::swamped(false), Fleet::swamped(true)] {
        let (machine, mut earlier) = (fleet.machine(1), fleet.verdicts());
        earlier.retain(|(kind, _)| *kind == EventKind::Sidelined);
        machine.iter().for_each(|node| fleet.cluster.power_off(*node));
        fleet.run(millis(500));
        let map = fleet.cluster.map();
        assert!(machine.iter().all(|node| map.is_lagging(*node) == map.settings.isolation));
        fleet.run(Spec::default().down_after);
        assert!(machine.iter().all(|node| !fleet.cluster.map().is_alive(*node)));
        assert_eq!(fleet.verdicts().len(), earlier.len() + machine.len());
    }
}

#[test]
fn a_link_that_turns_bad_under_the_same_load_is_sick() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut fleet = Fleet::from_seed(seed);
        fleet.drop_packets_of(0);
        fleet.run(seconds(5));
        assert!(
            fleet.verdicts().iter().any(|(kind, _)| *kind == EventKind::Sidelined),
            "seed {seed}"
        );
    });
}

#[test]
fn a_node_is_not_slow_for_waiting_behind_its_own_repairs() {
    let mut cluster = Cluster::serving(Spec { nodes: 60, ..Spec::default() });
    let profile = Profile {
        volumes: 16,
        chunks_per_volume: 8,
        blocks_per_chunk: 512,
        requests_per_second: 20.0,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    load.run(&mut cluster, seconds(3));
    let nodes: Vec<_> = cluster.nodes().collect();
    for node in &nodes {
        cluster.disk_mut(*node).model.bytes_per_second = Some(1 << 20);
    }
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    let mut fleet = Fleet { cluster, load };
    for node in &nodes[..4] {
        fleet.cluster.kill(*node);
        fleet.run(seconds(15));
    }
    let mut verdicts = fleet.verdicts();
    verdicts.retain(|(kind, _)| *kind != EventKind::Down);
    assert_eq!(verdicts, []);
}
