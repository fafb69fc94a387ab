//! A yes from `ok-to-stop` leaves every group with two copies that take writes.
//!
//! No fault begins after the question, and none ends before the groups have gone on. No group is excused.

use ballast_map::NodeId;
use ballast_monitor::admin::{Query, Reply, Request};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Dice, DiskFault, Route, Spec, millis, name_of, seconds};
use rayon::prelude::*;

use crate::script::{Script, block};

fn is_ok_to_stop(cluster: &mut Cluster, nodes: &[NodeId]) -> bool {
    let nodes = nodes.iter().copied().map(name_of).collect();
    match cluster.ask(Request::Query(Query::OkToStop { nodes })) {
        Ok(Reply::OkToStop(advice)) => advice.ok,
        other => panic!("no advice: {other:?}"),
    }
}

/// The third member leads, so that all three stay.
fn first_two_cut_apart() -> Script {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.partition(&[a.into()], &[b.into()]);
    s.write(block(0, 0));
    s.until_active(&[a, b, c]);
    assert_eq!(s.group().primary(), c);
    s
}

#[test]
fn a_laggard_that_cannot_be_dropped_is_no_second_copy() {
    let mut s = first_two_cut_apart();
    let [a, b, c, ..] = s.cast;
    assert!(is_ok_to_stop(&mut s, &[a]));
    s.order_lag(c, true);
    s.until("it lags", |it| it.map().is_lagging(c));
    s.until_active(&[a, b, c]);
    assert!(!is_ok_to_stop(&mut s, &[a]), "it counts on a laggard");
}

#[test]
fn nor_are_two_members_that_cannot_talk_two_copies() {
    let mut s = first_two_cut_apart();
    let [_, _, c, ..] = s.cast;
    assert!(!is_ok_to_stop(&mut s, &[c]), "it counts on a pair that is cut apart");
}

#[test]
fn nor_is_a_member_whose_lag_waits_for_its_roll_call() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    // This story needs the detector that the others do without.
    s.hides_slowness = false;
    s.run_for(seconds(3));
    assert!(is_ok_to_stop(&mut s, &[a]));
    for witness in [a, b] {
        s.hold(Route::out_of(witness).only("Pong"));
    }
    s.afflict(c, Some(DiskFault::Hang));
    s.begin_write(block(0, 0));
    s.run_for(millis(100));
    assert!(!s.map().is_lagging(c), "the roll call should have held the lag back");
    assert!(!is_ok_to_stop(&mut s, &[a]), "it counts on a node that it knows to be stuck");
}

/// Returns how often the answer was yes, and how often that was beside a laggard.
fn restart_hastily(seed: u64) -> [u32; 2] {
    let dice = &mut Dice::new(seed);
    let (nodes, racks) = dice.pick(&[(9, 3), (9, 3), (9, 0), (4, 0), (3, 0)]);
    let spec = Spec { seed, nodes, racks, max_copies_per_node: 8, ..Spec::default() };
    let cluster = &mut Cluster::serving(spec);
    let profile = Profile { volumes: 2, requests_per_second: 300.0, ..Profile::default() };
    let mut load = Load::attach(cluster, profile);
    let (mut stopped, mut approvals) = (Vec::new(), [0; 2]);
    for _ in 0..12 {
        let up: Vec<_> = cluster.nodes().filter(|node| !stopped.contains(node)).collect();
        let slow: Vec<_> = (0..dice.below(3)).map(|_| dice.pick(&up)).collect();
        for &node in &slow {
            cluster.afflict(node, dice.pick(&[None, Some(DiskFault::Hang)]));
            cluster.order_lag(node, true);
        }
        load.run(cluster, dice.any_scale(millis(20), millis(640)));
        let asked: Vec<_> = (0..=dice.below(2)).map(|_| dice.pick(&up)).collect();
        if is_ok_to_stop(cluster, &asked) {
            approvals[0] += 1;
            approvals[1] += u32::from(slow.iter().any(|node| !asked.contains(node)));
            stop(cluster, &mut load, &asked, dice);
            stopped.extend(up.iter().filter(|node| asked.contains(node)));
        } else if !stopped.is_empty() {
            cluster.start(stopped.remove(0));
        }
        for node in slow {
            cluster.afflict(node, None);
            cluster.order_lag(node, false);
        }
    }
    cluster.history.check();
    approvals
}

/// Each of their groups must go on, with prompt members alone.
fn stop(cluster: &mut Cluster, load: &mut Load, nodes: &[NodeId], dice: &mut Dice) {
    let before = cluster.map().clone();
    // A substitute would hide a wrong yes.
    let feeds = Route::default().only("Learn");
    cluster.cut(feeds, Cut::Holds);
    for &node in nodes {
        if dice.chance(0.5) { cluster.kill(node) } else { cluster.terminate(node) }
    }
    load.run(cluster, millis(100));
    nodes.iter().for_each(|node| cluster.kill(*node));
    let judged =
        before.all_groups().filter(|(_, it)| it.acting.iter().any(|it| nodes.contains(it)));
    let judged: Vec<_> = judged.map(|(id, _)| id).collect();
    let is_safe = cluster.run_until(seconds(2), |cluster| {
        judged.iter().all(|&id| {
            let group = cluster.map().group(id).expect("there are no splits");
            group.acting.iter().all(|&node| {
                !cluster.map().is_lagging(node)
                    && cluster.node(node).is_some_and(|it| it.is_active(id))
            })
        })
    });
    assert!(is_safe, "it was unsafe to stop {nodes:?}\n{}", cluster.describe());
    cluster.mend(feeds);
}

#[test]
fn nodes_stop_as_fast_as_it_allows_while_others_lag_and_hang() {
    let add = |one: [u32; 2], other: [u32; 2]| [one[0] + other[0], one[1] + other[1]];
    let [all, beside_a_laggard] =
        (0..100).into_par_iter().map(restart_hastily).reduce(|| [0; 2], add);
    assert!(all > 100 && beside_a_laggard > 20, "only {all} and {beside_a_laggard} said yes");
}
