//! A healthy node is never sidelined, however late its probes reach the leader or long its queue is.

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{EventKind, Order, Query, Reply, Request, Setting};
use ballast_sim::check::Intent;
use ballast_sim::gray::{Hardware, Rig};
use ballast_sim::load::{Flood, Load, Profile};
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, gateway, millis, seconds};
use rayon::prelude::*;

fn events(cluster: &mut Cluster, kind: EventKind) -> Vec<String> {
    let answer = cluster.ask(Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
    let events = events.into_iter().filter(|event| event.kind == kind);
    events.map(|it| format!("{} at {} ms: {}", it.subject, it.unix_ms, it.detail)).collect()
}

fn assert_nobody_is_sidelined(seeds: u64, play: impl Fn(u64) -> Cluster + Sync) {
    let verdicts = |seed| (seed, events(&mut play(seed), EventKind::Sidelined));
    let blamed: Vec<_> =
        (0..seeds).into_par_iter().map(verdicts).filter(|it| !it.1.is_empty()).collect();
    assert!(blamed.is_empty(), "{blamed:#?}");
}

fn limit_disks(cluster: &mut Cluster, mib: u64, operations: Option<u64>) {
    for node in cluster.nodes().collect::<Vec<_>>() {
        let model = &mut cluster.disk_mut(node).model;
        (model.bytes_per_second, model.operations_per_second) = (Some(mib << 20), operations);
    }
}

/// Slows the patient's paths to the monitors, which carry no data.
fn far_from_the_monitors(hardware: Hardware, seed: u64, requests_per_second: f64) -> Rig {
    let mut rig =
        Rig::new(hardware, seed, 6, Profile { requests_per_second, ..Profile::default() });
    for monitor in rig.cluster.monitors().collect::<Vec<_>>() {
        rig.cluster.network.path(monitor, rig.patient).delay = millis(10);
    }
    rig
}

#[test]
fn not_for_a_slow_path_to_the_leader() {
    assert_nobody_is_sidelined(12, |seed| {
        let rate = if seed < 6 { 0.001 } else { 1000.0 };
        let mut rig =
            far_from_the_monitors(Hardware::ALL[usize::try_from(seed % 6).unwrap()], seed, rate);
        rig.run(seconds(20), |_, _| {});
        rig.cluster
    });
}

#[test]
fn but_a_slow_disk_behind_that_path_is() {
    let mut rig = far_from_the_monitors(Hardware::Fast, 0, 1000.0);
    rig.run(seconds(5), |_, _| {});
    assert_eq!(rig.verdicts(), []);
    rig.sicken(DiskFault::Slow(millis(50)));
    rig.run(seconds(4), |_, _| {});
    assert!(rig.is_sidelined(rig.patient));
}

/// A full leader reads some links at once and others late, so the median excuses nothing.
#[test]
fn not_by_a_leader_that_is_late_with_a_third_of_its_links() {
    assert_nobody_is_sidelined(1, |seed| {
        let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Noisy, seed, 60, profile);
        let leader = rig.cluster.leader().expect("there is one");
        for node in (0..60).step_by(3) {
            rig.cluster.network.path(leader, NodeId(node)).delay = millis(5 + u64::from(node));
        }
        rig.run(seconds(15), |_, _| {});
        rig.cluster
    });
}

#[test]
fn not_under_large_floods() {
    assert_nobody_is_sidelined(4, |seed| {
        let mut cluster =
            Cluster::serving(Spec { seed, gateways: 2, ..Spec::as_shipped(6, 2 << 30) });
        let quiet = Profile { volumes: 1, requests_per_second: 100.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, quiet);
        for (number, blocks) in (0..).zip([25, 64, 128, 175, 256, 256]) {
            let (intent, sequential) = (Intent::Write, false);
            let flood =
                Flood { intent, blocks, depth: 16, sequential, chunks: 24, blocks_per_chunk: 1024 };
            load.add_flood(&mut cluster, gateway(number % 2), flood);
        }
        limit_disks(&mut cluster, 20, Some(1200));
        load.run(&mut cluster, seconds(2));
        load.start_floods(&mut cluster);
        load.run(&mut cluster, seconds(90));
        cluster
    });
}

#[test]
fn not_in_a_rebuild_on_weak_disks() {
    assert_nobody_is_sidelined(4, |seed| {
        let mut cluster = Cluster::serving(Spec { seed, ..Spec::as_shipped(9, 2 << 30) });
        let requests_per_second = 1300.0 + 100.0 * (seed % 4) as f64;
        let size = Profile { chunks_per_volume: 2, blocks_per_chunk: 1024, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, Profile { requests_per_second, ..size });
        load.prefill(&mut cluster);
        cluster.run_for(seconds(3));
        limit_disks(&mut cluster, 5, None);
        load.run(&mut cluster, seconds(5));
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        cluster.kill(NodeId(3));
        load.run(&mut cluster, seconds(45));
        cluster
    });
}

/// The monitors have links of their own, which a cut of the others' datagrams leaves alone.
#[test]
fn not_when_a_rack_loses_its_datagrams() {
    assert_nobody_is_sidelined(6, |seed| {
        let spec = Spec { seed, nodes: 9, racks: 3, gateways: 2, ..Spec::default() };
        let mut cluster = Cluster::serving(Spec { datagrams: Some(8972), ..spec });
        let profile = Profile { requests_per_second: 600.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        for rack in 0..3 {
            load.run(&mut cluster, seconds(5));
            let is_inside = |peer: &Peer| matches!(peer, Peer::Node(node) if node.0 % 3 == rack);
            let peers = cluster.peers().filter(|peer| !matches!(peer, Peer::Monitor(_)));
            let (inside, outside): (Vec<_>, Vec<_>) = peers.partition(is_inside);
            for (&one, &other) in inside.iter().flat_map(|it| std::iter::repeat(it).zip(&outside)) {
                cluster.cut(Route::between(one, other), Cut::Drops);
                cluster.cut(Route::between(other, one), Cut::Drops);
            }
            load.run(&mut cluster, seconds(10));
            cluster.mend_all();
        }
        load.run(&mut cluster, seconds(5));
        cluster
    });
}

/// Only the real transport shows it: the node's peers hear nothing from it for some tenths of a second.
#[test]
fn a_hung_disk_is_not_reported_as_a_cut() {
    (0..12).into_par_iter().for_each(|seed| {
        let spec = Spec { seed, nodes: 3, gateways: 2, datagrams: Some(8972), ..Spec::default() };
        let mut cluster = Cluster::serving(spec);
        let profile = Profile { requests_per_second: 600.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        load.run(&mut cluster, seconds(4));
        cluster.afflict(NodeId(0), Some(DiskFault::Hang));
        load.run(&mut cluster, seconds(6));
        assert_eq!(events(&mut cluster, EventKind::Cut), [""; 0], "seed {seed}");
        assert_eq!(events(&mut cluster, EventKind::Sidelined).len(), 1, "seed {seed}");
    });
}

#[test]
fn verdicts_are_rationed_and_those_that_wait_are_hidden_meanwhile() {
    let profile = Profile { requests_per_second: 200.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 40, profile);
    let sick: Vec<_> = (0..12).map(NodeId).collect();
    sick.iter().for_each(|node| rig.cluster.afflict(*node, Some(DiskFault::Slow(millis(50)))));
    rig.run(seconds(10), |_, _| {});
    assert_eq!(rig.verdicts().len(), 8);
    assert!(sick.iter().all(|node| rig.is_sidelined(*node) || rig.cluster.map().is_lagging(*node)));
    rig.run(seconds(55), |_, _| {});
    assert_eq!(rig.verdicts().len(), 12);
}

#[test]
fn idle_disks_whose_reads_are_all_as_often_slow_get_no_verdict() {
    for seed in 0..8 {
        let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, seed, 24, idle);
        for node in rig.cluster.nodes().collect::<Vec<_>>() {
            let model = &mut rig.cluster.disk_mut(node).model;
            model.read = model.read.with_spikes(0.3, millis(15));
        }
        rig.cluster.run_for(seconds(120));
        let verdicts = rig.verdicts();
        assert!(verdicts.is_empty(), "seed {seed}: {verdicts:?}");
    }
}

/// One meets each stall a moment sooner, and so is the only one that lags.
#[test]
fn not_when_all_disks_stall_together() {
    assert_nobody_is_sidelined(4, |seed| {
        let profile = Profile { requests_per_second: 300.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, seed, 4, profile);
        let nodes: Vec<_> = rig.cluster.nodes().collect();
        for _ in 0..6 {
            rig.cluster.afflict(rig.patient, Some(DiskFault::Hang));
            rig.run(millis(30), |_, _| {});
            nodes.iter().for_each(|node| rig.cluster.afflict(*node, Some(DiskFault::Hang)));
            rig.run(seconds(3), |_, _| {});
            nodes.iter().for_each(|node| rig.cluster.afflict(*node, None));
            rig.run(seconds(5), |_, _| {});
        }
        rig.cluster
    });
}

#[test]
fn but_one_that_stays_hung_after_the_rest_is() {
    let profile = Profile { requests_per_second: 300.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 4, profile);
    let (nodes, patient) = (Vec::from_iter(rig.cluster.nodes()), rig.patient);
    nodes.iter().for_each(|node| rig.cluster.afflict(*node, Some(DiskFault::Hang)));
    rig.run(seconds(3), |_, _| {});
    nodes.iter().filter(|it| **it != patient).for_each(|node| rig.cluster.afflict(*node, None));
    rig.run(seconds(10), |_, _| {});
    assert!(rig.is_sidelined(patient) && rig.verdicts().len() == 1);
}
