//! A fleet that is short of processors may be slow, but the leader must not make that worse.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::gray::{Hardware, Rig};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Dice, DiskFault, Spec, millis, seconds};

const SLICE: Duration = millis(20);

/// Lets each node run for one slice, and then keeps it waiting for anything up to `longest`.
struct Processors {
    dice: Dice,
    longest: Duration,
    next_turns: BTreeMap<NodeId, Time>,
}

impl Processors {
    fn new(cluster: &Cluster, longest: Duration) -> Self {
        let next_turns = cluster.nodes().map(|node| (node, cluster.now())).collect();
        Self { dice: Dice::new(0).fork(), longest, next_turns }
    }

    /// Decides who runs in the next slice.
    fn deal(&mut self, cluster: &mut Cluster) {
        for (&node, turn) in &mut self.next_turns {
            if cluster.now() < *turn {
                cluster.pause(node);
            } else {
                cluster.resume(node);
                *turn = cluster.now() + self.dice.any_scale(SLICE, self.longest);
            }
        }
    }
}

fn verdicts(cluster: &mut Cluster) -> usize {
    let answer = cluster.ask(Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
    events.iter().filter(|it| [EventKind::Down, EventKind::Sidelined].contains(&it.kind)).count()
}

#[test]
fn a_cold_start_goes_only_forwards() {
    let spec = Spec { nodes: 144, racks: 12, max_copies_per_node: 180, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let peers: Vec<_> = cluster.peers().collect();
    peers.iter().for_each(|peer| cluster.power_off(*peer));
    peers.iter().for_each(|peer| cluster.start(*peer));
    let (mut processors, mut active) = (Processors::new(&cluster, seconds(3)), Vec::new());
    for _ in 0..45 {
        for _ in 0..50 {
            processors.deal(&mut cluster);
            cluster.run_for(SLICE);
        }
        active.extend(cluster.status().map(|it| it.groups.total - it.groups.stalled));
    }
    let (total, verdicts) = (cluster.map().groups.len(), verdicts(&mut cluster));
    let falls =
        active.iter().enumerate().map(|(at, now)| active[..=at].iter().max().unwrap() - now);
    let fall = falls.max().unwrap() as usize;
    println!("{verdicts} verdicts; of {total} groups, these were active: {active:?}");
    assert!(verdicts == 0 && fall <= total / 20);
    assert!(*active.last().unwrap() as usize >= total * 19 / 20);
}

#[test]
fn under_load_only_the_dead_get_a_verdict() {
    let mut cluster = Cluster::serving(Spec { nodes: 60, racks: 12, ..Spec::default() });
    let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(6));
    let mut processors = Processors::new(&cluster, SLICE * 2);
    let mut run = |cluster: &mut Cluster, processors: &mut Processors, slices| {
        let slice = |_| {
            // The shortage builds up over a few seconds, as a backlog does.
            processors.longest = (processors.longest + SLICE / 2).min(seconds(3));
            processors.deal(cluster);
            load.run(cluster, SLICE).quantile(1.0)
        };
        (0..slices).map(slice).max().unwrap()
    };
    let longest = run(&mut cluster, &mut processors, 2000);
    println!("the longest wait was {longest:?}");
    assert_eq!(verdicts(&mut cluster), 0);

    processors.next_turns.remove(&NodeId(0));
    cluster.power_off(NodeId(0));
    run(&mut cluster, &mut processors, 1000);
    assert!(!cluster.map().is_alive(NodeId(0)));
    assert_eq!(verdicts(&mut cluster), 1);
}

/// A quarter of the nodes stop for 0.6 s in every four. The rest have all the processors that they need.
#[test]
fn nodes_that_keep_stopping_do_not_pass_for_a_starved_fleet() {
    let profile = Profile { requests_per_second: 200.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 24, profile);
    let stutter = |rig: &mut Rig, rounds| {
        let round = |_| {
            (0..6).for_each(|node| rig.cluster.pause(NodeId(node)));
            let stopped = rig.run(millis(600), |_, _| {}).quantile(1.0);
            (0..6).for_each(|node| rig.cluster.resume(NodeId(node)));
            stopped.max(rig.run(millis(3400), |_, _| {}).quantile(1.0))
        };
        (0..rounds).map(round).max().unwrap()
    };
    let (slow, paused) = (NodeId(10), NodeId(20));
    stutter(&mut rig, 1);
    rig.cluster.afflict(slow, Some(DiskFault::Slow(millis(50))));
    stutter(&mut rig, 7);
    assert!(rig.is_sidelined(slow));

    rig.cluster.pause(paused);
    let longest = stutter(&mut rig, 1);
    assert!(!rig.cluster.map().is_alive(paused) && longest < seconds(2), "{longest:?}");
}

#[test]
fn a_slow_disk_is_sidelined_though_the_fleet_is_starved() {
    let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 24, profile);
    let mut processors = Processors::new(&rig.cluster, seconds(1));
    for slice in 0..3000 {
        if slice == 250 {
            rig.sicken(DiskFault::Slow(millis(50)));
        }
        processors.deal(&mut rig.cluster);
        rig.run(SLICE, |_, _| {});
    }
    assert!(rig.is_sidelined(rig.patient), "no verdict in 55 s");
    assert_eq!(verdicts(&mut rig.cluster), 1);
}

/// On a real host an operation is done by a thread, which waits for a processor as its node does. So
/// the node sees it unfinished for long, though the disk is well.
#[test]
fn starved_hosts_are_not_taken_for_slow_disks() {
    let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 24, profile);
    let mut processors = Processors::new(&rig.cluster, seconds(1));
    processors.next_turns.retain(|node, _| node.0 < 10);
    for slice in 0..2000 {
        if slice == 250 {
            let waits = Some(DiskFault::Slow(millis(50)));
            processors.next_turns.keys().for_each(|node| rig.cluster.afflict(*node, waits));
        }
        processors.deal(&mut rig.cluster);
        rig.run(SLICE, |_, _| {});
    }
    assert_eq!(rig.verdicts(), []);
}

/// So many hosts seem slow that no trial can condemn a disk, and lags are excused.
#[test]
fn a_slow_disk_does_not_pass_its_probation_among_starved_hosts() {
    let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 0, 24, profile);
    let (patient, slow) = (NodeId(20), Some(DiskFault::Slow(millis(50))));
    rig.cluster.afflict(patient, slow);
    rig.run(seconds(5), |_, _| {});
    let mut processors = Processors::new(&rig.cluster, seconds(1));
    for slice in 0..3000 {
        if slice == 250 {
            (0..10).for_each(|node| rig.cluster.afflict(NodeId(node), slow));
        }
        processors.deal(&mut rig.cluster);
        rig.run(SLICE, |_, _| {});
        assert!(rig.is_sidelined(patient), "it is back after {:?}", SLICE * slice);
    }

    rig.cluster.afflict(patient, None);
    for _ in 0..1500 {
        processors.deal(&mut rig.cluster);
        rig.run(SLICE, |_, _| {});
    }
    assert!(!rig.is_sidelined(patient));
}

/// The first seed on which a sudden shortage has one of so many `nodes` marked down, and how soon.
fn first_marked_down(nodes: u32) -> Option<(u64, Duration)> {
    for seed in 0..32 {
        let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, seed, nodes, profile);
        let mut processors = Processors::new(&rig.cluster, seconds(1));
        processors.dice = Dice::new(seed).fork();
        for slice in 1..=250 {
            processors.deal(&mut rig.cluster);
            rig.run(SLICE, |_, _| {});
            if rig.cluster.nodes().any(|node| !rig.cluster.map().is_alive(node)) {
                return Some((seed, SLICE * slice));
            }
        }
    }
    None
}

#[test]
fn a_sudden_shortage_gets_nobody_marked_down() {
    assert_eq!(first_marked_down(24), None);
}

#[test]
fn nor_in_a_small_fleet() {
    assert_eq!(first_marked_down(6), None);
}

/// How long it takes to mark down some of 24 nodes in so many `racks`, once they have stopped together.
fn time_to_mark_down(racks: u32, is_lost: fn(NodeId) -> bool) -> Duration {
    let mut cluster = Cluster::serving(Spec { nodes: 24, racks, ..Spec::default() });
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.run(&mut cluster, seconds(6));
    let (lost, began) = (Vec::from_iter(cluster.nodes().filter(|it| is_lost(*it))), cluster.now());
    lost.iter().for_each(|node| cluster.pause(*node));
    while lost.iter().any(|node| cluster.map().is_alive(*node)) {
        load.run(&mut cluster, SLICE);
        assert!(cluster.now() - began < seconds(10));
    }
    cluster.now() - began
}

#[test]
fn a_lost_rack_does_not_pass_for_a_shortage() {
    let took = time_to_mark_down(3, |node| node.0 % 3 == 0);
    assert!(took < millis(750), "{took:?}");
}

#[test]
fn nodes_that_stop_all_over_pass_for_one_only_for_a_second() {
    let took = time_to_mark_down(0, |node| node.0 < 8);
    assert!(took < millis(1500), "{took:?}");
}
