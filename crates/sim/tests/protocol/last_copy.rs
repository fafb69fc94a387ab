//! The repair of a group that takes no writes does not stop, and is not begun again for nothing.

use std::time::Duration;

use ballast_map::{CHUNK_SIZE, NodeId};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, gateway, millis, seconds};

use crate::script::block;

/// One group of four chunks. No node is ever found slow, as under overload.
fn one_group() -> (Cluster, [NodeId; 3]) {
    let spec = Spec { nodes: 5, max_copies_per_node: 1, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 4 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    for chunk in 0..4 {
        cluster.perform(guest, Intent::Write, chunk * CHUNK_SECTORS..(chunk + 1) * CHUNK_SECTORS);
    }
    for kind in ["Delays", "ProbeDisk", "Stragglers"] {
        cluster.cut(Route::default().only(kind), Cut::Drops);
    }
    cluster.run_for(seconds(3));
    let acting = cluster.map().groups[0].acting.clone();
    (cluster, acting.into_inner().expect("there are three"))
}

/// Two members are dead. Returns the survivor, and its learner, which has copied a part.
fn half_repaired() -> (Cluster, NodeId, NodeId) {
    let (mut cluster, [source, b, c]) = one_group();
    cluster.afflict(source, Some(DiskFault::SlowReads(millis(20))));
    [b, c].into_iter().for_each(|node| cluster.kill(node));
    let learner = learner_for_a_write(&mut cluster);
    let has_copied = |it: &Cluster| it.node(learner).unwrap().store().used_segments() >= 16;
    assert!(cluster.run_until(seconds(10), has_copied));
    (cluster, source, learner)
}

/// Sends a write that has to wait, and returns the learner that is to end the wait.
fn learner_for_a_write(cluster: &mut Cluster) -> NodeId {
    let guest = cluster.live_connections().next().expect("one is open");
    cluster.submit(guest, Intent::Write, block(0, 0));
    let wanted = |it: &Cluster| {
        let mut learners = it.map().groups[0].learners.iter();
        learners.find(|learner| learner.wanted && it.is_up(learner.node)).map(|it| it.node)
    };
    assert!(cluster.run_until(seconds(15), |it| wanted(it).is_some()));
    wanted(cluster).expect("there is one")
}

fn is_given_up(cluster: &mut Cluster, learner: NodeId, within: Duration) -> bool {
    cluster.run_until(within, |it| !it.map().groups[0].involves(learner))
}

#[test]
fn a_learner_is_kept_while_its_only_source_reads_nothing() {
    let (mut cluster, source, learner) = half_repaired();
    cluster.afflict(source, Some(DiskFault::SlowReads(seconds(20))));
    assert!(!is_given_up(&mut cluster, learner, seconds(15)));
    cluster.afflict(source, None);
    assert!(cluster.run_until(seconds(30), |it| it.map().groups[0].acting.contains(&learner)));
}

#[test]
fn a_learner_is_kept_while_it_waits_for_a_backup_whose_disk_hangs() {
    let (mut cluster, [primary, backup, dead]) = one_group();
    cluster.kill(dead);
    cluster.run_for(seconds(2));
    // Slow answers make the learner patient, so it is seconds before it asks elsewhere.
    cluster.afflict(primary, Some(DiskFault::SlowReads(millis(500))));
    cluster.afflict(backup, Some(DiskFault::Hang));
    let learner = learner_for_a_write(&mut cluster);
    let has_left = |it: &Cluster| it.map().groups[0].learner(learner).is_none();
    assert!(cluster.run_until(seconds(300), has_left));
    assert!(cluster.map().groups[0].acting.contains(&learner), "it was given up");
}

#[test]
fn a_learner_that_is_stuck_or_dead_is_replaced_though_its_source_is_slow() {
    let faults: [fn(&mut Cluster, NodeId); 6] = [
        |it, learner| it.kill(learner),
        |it, learner| it.pause(learner),
        |it, learner| it.afflict(learner, Some(DiskFault::Hang)),
        |it, learner| it.cut(Route::out_of(learner).only("AskData"), Cut::Drops),
        |it, learner| it.cut(Route::towards(learner).only("Answer"), Cut::Drops),
        |it, learner| it.cut(Route::out_of(learner).only("Ack"), Cut::Drops),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let (mut cluster, source, learner) = half_repaired();
        fault(&mut cluster, learner);
        let is_another = |node: &NodeId| ![source, learner].contains(node);
        let has_second = |it: &Cluster| {
            it.map().groups[0].acting.iter().any(|node| is_another(node) && it.is_up(*node))
        };
        assert!(cluster.run_until(seconds(10), has_second), "fault {number}");
    }
}

/// Nodes 0 and 1 have just died, and something `slows` every node, which keeps the brake on.
fn with_late_tenants(slows: fn(&mut Cluster, NodeId)) -> (Cluster, Load) {
    let spec = Spec { nodes: 5, max_copies_per_node: 8, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let size = Profile { chunks_per_volume: 8, blocks_per_chunk: 1024, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 1000.0, ..size });
    load.prefill(&mut cluster);
    let nodes: Vec<_> = cluster.nodes().collect();
    nodes.iter().for_each(|node| cluster.afflict(*node, Some(DiskFault::Slow(millis(1)))));
    load.run(&mut cluster, seconds(20));
    cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));
    nodes.iter().for_each(|node| slows(&mut cluster, *node));
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    (cluster, load)
}

/// Runs until no group is on one copy, and returns how long that took.
fn time_on_one_copy(cluster: &mut Cluster, load: &mut Load) -> Duration {
    let began = cluster.now();
    load.run(cluster, millis(200));
    while cluster.status().expect("there is a quorum").groups.one_copy > 0 {
        load.run(cluster, millis(100));
    }
    cluster.now() - began
}

#[test]
fn a_group_on_one_copy_is_not_braked_for_tenants_who_are_late() {
    let (mut cluster, mut load) =
        with_late_tenants(|it, node| it.network.port(node).delay = millis(2));
    load.profile.requests_per_second = 500.0;
    let took = time_on_one_copy(&mut cluster, &mut load);
    assert!(took < seconds(5), "it took {took:?}");
    cluster.history.check();
}

#[test]
fn other_repair_does_not_stop_to_make_up_for_the_haste_of_a_second_copy() {
    let (mut cluster, mut load) =
        with_late_tenants(|it, node| it.afflict(node, Some(DiskFault::Slow(millis(3)))));
    load.profile.requests_per_second = 10_000.0;
    time_on_one_copy(&mut cluster, &mut load);
    load.profile.requests_per_second = 300.0;
    let copied = |it: &mut Cluster| it.status().expect("there is a quorum").bytes_copied;
    for second in 0..10 {
        let before = copied(&mut cluster);
        load.run(&mut cluster, seconds(1));
        assert!(copied(&mut cluster) > before, "nothing was copied in second {second}");
    }
    cluster.history.check();
}

#[test]
fn a_substitute_that_has_been_given_up_stops_copying() {
    let (mut cluster, _, learner) = half_repaired();
    cluster.order_node(learner, NodeOrder::Sideline);
    assert!(is_given_up(&mut cluster, learner, seconds(1)));
    cluster.run_for(millis(100));
    let used = |it: &Cluster| it.node(learner).unwrap().store().used_segments();
    let before = used(&cluster);
    assert!(!cluster.run_until(seconds(1), |it| used(it) > before));
}

/// One member dies and misses a write, and later another. The `first` or the second then comes back, while a
/// substitute is being filled. Returns how many of the 64 segments that has by the time that writes go on.
fn substitute_has_when_a_member_returns(is_first: bool, has_lost_its_place: bool) -> u32 {
    let (mut cluster, [source, second, first]) = one_group();
    let guest = cluster.live_connections().next().expect("one is open");
    cluster.afflict(source, Some(DiskFault::SlowReads(millis(200))));
    cluster.afflict(second, Some(DiskFault::SlowReads(millis(200))));
    if has_lost_its_place {
        cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));
    }
    cluster.kill(first);
    cluster.perform(guest, Intent::Write, block(1, 1));
    cluster.run_for(millis(500));
    assert_eq!(cluster.map().groups[0].home.contains(&first), !has_lost_its_place);
    cluster.kill(second);
    let substitute = learner_for_a_write(&mut cluster);
    cluster.run_for(millis(500));
    cluster.start(if is_first { first } else { second });
    assert!(cluster.run_until(seconds(300), |it| it.waiting().next().is_none()));
    cluster.node(substitute).unwrap().store().used_segments()
}

#[test]
fn a_member_that_returns_ends_the_wait_before_a_substitute_could() {
    let cases = [(true, false), (false, false), (true, true), (false, true)];
    let segments =
        cases.map(|(is_first, moved)| substitute_has_when_a_member_returns(is_first, moved));
    assert!(segments.iter().all(|it| *it < 48), "{segments:?}");
}
