//! A slow monitor neither leads nor holds the others up, and the lead does not go round for nothing.

use std::time::Duration;

use ballast_map::{Epoch, MonitorId, NodeId};
use ballast_monitor::Monitor;
use ballast_monitor::admin::Bottleneck;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{
    Cluster, ConnectionState, DiskFault, Latency, Spec, gateway, millis, seconds,
};

type Fault = fn(&mut Cluster, MonitorId);

const HUNG_DISK: Fault = |cluster, id| cluster.afflict_monitor(id, Some(DiskFault::Hang));
const SLOW_DISK: Fault =
    |cluster, id| cluster.afflict_monitor(id, Some(DiskFault::Slow(millis(200))));
const STARVED: Fault = |cluster, id| cluster.cpu(id).wake = Latency::around(millis(50));
const PAUSED: Fault = Cluster::pause;

fn cluster(seed: u64, monitors: u32) -> (Cluster, MonitorId) {
    let mut cluster = Cluster::serving(Spec { seed, monitors, ..Spec::default() });
    cluster.run_for(seconds(2));
    let leader = cluster.leader().expect("there is one");
    (cluster, leader)
}

fn slow_monitors(cluster: &mut Cluster) -> Vec<(MonitorId, Bottleneck)> {
    let monitors = cluster.status().expect("there is a quorum").monitors;
    monitors.into_iter().filter_map(|it| Some((MonitorId(it.id), it.slow?))).collect()
}

fn changes_of_leader(cluster: &mut Cluster, length: Duration) -> usize {
    let (end, mut leaders) = (cluster.now() + length, Vec::from_iter(cluster.leader()));
    while cluster.now() < end {
        cluster.run_for(millis(20));
        leaders.extend(cluster.leader());
    }
    leaders.dedup();
    leaders.len() - 1
}

/// The longest wait of any request when a node is killed this long after the leader's fault.
fn longest_wait(seed: u64, monitors: u32, fault: Fault, after: Duration) -> Duration {
    let (mut cluster, leader) = cluster(seed, monitors);
    let profile =
        Profile { requests_per_second: 500.0, chunks_per_volume: 4, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    fault(&mut cluster, leader);
    load.run(&mut cluster, after);
    cluster.kill(NodeId(2));
    let samples = load.run(&mut cluster, seconds(3));
    assert_ne!(cluster.leader(), Some(leader).filter(|_| cluster.is_running(leader)));
    load.drain(&mut cluster);
    cluster.history.check();
    samples.quantile(1.0)
}

#[test]
fn a_node_that_fails_under_a_sick_leader_is_dropped_in_half_a_second() {
    let at_any_time = [0, 300, 1000, 1200, 2000];
    let cases = [
        ("hung disk", HUNG_DISK, &at_any_time[..]),
        ("slow disk", SLOW_DISK, &at_any_time),
        ("starved", STARVED, &at_any_time),
        ("paused", PAUSED, &at_any_time),
    ];
    for (name, fault, moments) in cases {
        for (seed, &after) in (0..).zip(moments) {
            for monitors in [3, 5] {
                let wait = longest_wait(seed, monitors, fault, millis(after));
                assert!(
                    wait < millis(500),
                    "{name}, {monitors} monitors, {after} ms later: {wait:?}"
                );
            }
        }
    }
}

/// The election takes 400 ms of that, so what follows must not wait for anyone's next turn.
#[test]
fn a_new_leader_drops_a_node_at_once_whatever_the_seed() {
    for seed in 0..12 {
        let wait = longest_wait(seed, 3, PAUSED, Duration::ZERO);
        assert!(wait < millis(500), "seed {seed}: {wait:?}");
    }
}

#[test]
fn a_slow_leader_hands_over_is_named_and_does_not_stand_again() {
    let faults = [
        (HUNG_DISK, Bottleneck::Disk),
        (SLOW_DISK, Bottleneck::Disk),
        (STARVED, Bottleneck::Processor),
    ];
    for (fault, part) in faults {
        let (mut cluster, slow) = cluster(0, 5);
        fault(&mut cluster, slow);
        assert_eq!(changes_of_leader(&mut cluster, seconds(90)), 1);
        assert_eq!(slow_monitors(&mut cluster), [(slow, part)]);
        let successor = cluster.leader().expect("there is one");
        cluster.kill(successor);
        assert!(cluster.run_until(seconds(1), |it| it.leader().is_some()));
        assert_ne!(cluster.leader(), Some(slow));

        cluster.afflict_monitor(slow, None);
        *cluster.cpu(slow) = Spec::default().cpu;
        cluster.run_for(seconds(2));
        assert_eq!(slow_monitors(&mut cluster), []);
    }
}

#[test]
fn no_one_disk_delays_an_order() {
    for id in (1..=3).map(MonitorId) {
        let (mut cluster, _) = cluster(0, 3);
        HUNG_DISK(&mut cluster, id);
        let start = cluster.now();
        (0..50).for_each(|count| cluster.create_volume(&format!("v{count}"), 1 << 30, false));
        assert!(cluster.now() - start < millis(150), "{id}: {:?}", cluster.now() - start);
    }
}

#[test]
fn the_leader_stays_when_all_are_slow() {
    let starved: Fault = |cluster, id| cluster.cpu(id).wake = Latency::around(millis(40));
    for fault in [SLOW_DISK, starved] {
        let (mut cluster, _) = cluster(0, 3);
        (1..=3).for_each(|id| fault(&mut cluster, MonitorId(id)));
        assert_eq!(changes_of_leader(&mut cluster, seconds(60)), 0);
    }
}

#[test]
fn the_leader_stays_when_it_is_only_busy() {
    let mut cluster = Cluster::serving(Spec { nodes: 24, ..Spec::default() });
    (1..=3).for_each(|id| cluster.cpu(MonitorId(id)).each_input = millis(3));
    assert_eq!(changes_of_leader(&mut cluster, seconds(60)), 0);
}

#[test]
fn the_leader_stays_through_single_stalls() {
    let (mut cluster, leader) = cluster(0, 3);
    for _ in 0..20 {
        cluster.pause(leader);
        cluster.run_for(millis(300));
        cluster.resume(leader);
        assert_eq!(changes_of_leader(&mut cluster, millis(1730)), 0);
    }
}

#[test]
fn where_whoever_leads_is_starved_each_tries_once_a_minute() {
    let (mut cluster, mut leader) = cluster(0, 3);
    let (end, mut changes) = (cluster.now() + seconds(55), 0);
    while cluster.now() < end {
        cluster.cpu(leader).wake = Latency::around(millis(50));
        if cluster.run_until(seconds(1), |it| it.leader().is_some_and(|id| id != leader)) {
            *cluster.cpu(leader) = Spec::default().cpu;
            (leader, changes) = (cluster.leader().expect("there is one"), changes + 1);
        }
    }
    assert_eq!(changes, 2);
}

/// Whether any node has been found down, or has been on leave since `before`.
fn is_one_blamed(cluster: &Cluster, before: Epoch) -> bool {
    let map = cluster.map();
    map.nodes.keys().any(|node| !map.is_alive(*node) || map.leaves.touched(*node) > before)
}

#[test]
fn a_front_that_falls_behind_has_none_of_its_nodes_blamed() {
    let (mut cluster, leader) = cluster(0, 3);
    let (mut load, before) = (Load::attach(&mut cluster, Profile::default()), cluster.map().epoch);
    for (front, length) in [5, 20, 60, 200, 500, 1500].into_iter().enumerate() {
        cluster.hold_front(leader, front % Monitor::FRONTS, millis(length));
        load.run(&mut cluster, millis(length + 700));
        assert!(!is_one_blamed(&cluster, before), "{length} ms");
        assert_eq!(cluster.leader(), Some(leader), "{length} ms");
    }
}

#[test]
fn a_leader_with_a_hung_front_hands_over_and_a_dead_node_is_then_dropped() {
    for front in 0..Monitor::FRONTS {
        let (mut cluster, leader) = cluster(0, 3);
        let mut load = Load::attach(&mut cluster, Profile::default());
        cluster.hold_front(leader, front, seconds(3600));
        cluster.kill(NodeId(2));
        load.run(&mut cluster, seconds(5));
        assert!(cluster.leader().is_some_and(|it| it != leader));
        let down = Vec::from_iter(cluster.nodes().filter(|it| !cluster.map().is_alive(*it)));
        assert_eq!(down, [NodeId(2)]);
        load.drain(&mut cluster);
        cluster.history.check();
    }
}

/// Runs for `length`, in which `starved` stops for 700 ms in every 2 s. Says whether it ever led.
fn stutter(cluster: &mut Cluster, starved: MonitorId, length: Duration) -> bool {
    let (end, mut has_led) = (cluster.now() + length, false);
    while cluster.now() < end {
        has_led |= cluster.run_until(millis(1300), |it| it.leader() == Some(starved));
        cluster.pause(starved);
        cluster.run_for(millis(700));
        cluster.resume(starved);
        cluster.run_for(millis(20));
    }
    has_led
}

/// It is never slow for a whole second, and has the lowest number, with which it would stand first.
#[test]
fn a_monitor_on_a_machine_that_keeps_stopping_is_the_last_to_take_the_lead() {
    let faults: [Fault; 3] = [Cluster::kill, Cluster::power_off, STARVED];
    for (seed, monitors) in (0..6).zip([3, 5].into_iter().cycle()) {
        let (mut cluster, starved) = (cluster(seed, monitors).0, MonitorId(1));
        stutter(&mut cluster, starved, seconds(4));
        for (round, fault) in faults.into_iter().enumerate() {
            let leader = cluster.leader().expect("there is one");
            fault(&mut cluster, leader);
            assert!(!stutter(&mut cluster, starved, seconds(6)), "seed {seed}, round {round}");
            *cluster.cpu(leader) = Spec::default().cpu;
            if !cluster.is_up(leader) {
                cluster.start(leader);
            }
            assert!(!stutter(&mut cluster, starved, seconds(4)), "seed {seed}, round {round}");
        }
    }
}

#[test]
fn an_open_waits_through_one_election_after_another() {
    for stop in [Cluster::kill, Cluster::power_off] {
        let (mut cluster, _) = cluster(0, 7);
        cluster.create_volume("v", 1 << 30, false);
        let open = cluster.connect(gateway(0), "v");
        for _ in 0..3 {
            assert!(cluster.run_until(seconds(2), |it| it.leader().is_some()));
            let leader = cluster.leader().expect("there is one");
            stop(&mut cluster, leader);
            assert_eq!(cluster.state_of(open), &ConnectionState::Opening);
        }
        cluster.run_for(seconds(2));
        assert_eq!(cluster.state_of(open), &ConnectionState::Open);
    }
}
