//! In a cluster of over 512 groups, new homes come from the planner's thread, which may be far behind.

use ballast_map::NodeId;
use ballast_monitor::Thread;
use ballast_monitor::admin::{NodeOrder, Order};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Spec, millis, seconds};

const DRAINED: NodeId = NodeId(3);

fn loaded() -> (Cluster, Load) {
    let mut cluster =
        Cluster::serving(Spec { nodes: 8, max_copies_per_node: 400, ..Spec::default() });
    assert_eq!(cluster.map().groups.len(), 1024);
    let profile =
        Profile { requests_per_second: 500.0, chunks_per_volume: 4, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(1));
    (cluster, load)
}

fn order(cluster: &mut Cluster, order: NodeOrder) {
    cluster.order(Order::Node { name: "node-3".into(), order });
}

fn homes_on(cluster: &Cluster, node: NodeId) -> usize {
    cluster.map().groups.iter().filter(|group| group.home.contains(&node)).count()
}

#[test]
fn a_drain_that_one_leader_has_placed_in_part_is_finished_by_the_next() {
    let (mut cluster, mut load) = loaded();
    let before = homes_on(&cluster, DRAINED);
    order(&mut cluster, NodeOrder::Drain);
    assert!(cluster.run_until(seconds(1), |it| homes_on(it, DRAINED) < before));
    cluster.kill(cluster.leader().unwrap());
    assert!(homes_on(&cluster, DRAINED) >= before - 256);
    load.run(&mut cluster, seconds(1));
    assert!(cluster.becomes_clean(seconds(60)));
    assert_eq!(homes_on(&cluster, DRAINED), 0);
    let others = cluster.nodes().filter(|node| *node != DRAINED);
    assert!(others.map(|node| homes_on(&cluster, node)).all(|it| (438..=439).contains(&it)));
}

/// The planner has worked its homes out before the lag, and they are proposed after it.
#[test]
fn homes_from_an_old_copy_of_the_state_do_not_restore_a_member_that_lags() {
    let (mut cluster, mut load) = loaded();
    let (laggard, before) = (NodeId(5), homes_on(&cluster, DRAINED));
    order(&mut cluster, NodeOrder::Drain);
    cluster.hold_thread(cluster.leader().unwrap(), Thread::Planner, millis(250));
    load.run(&mut cluster, millis(50));
    cluster.pause(laggard);
    cluster.order_lag(laggard, true);
    load.run(&mut cluster, millis(150));
    assert_eq!(homes_on(&cluster, DRAINED), before);
    assert!(cluster.run_until(seconds(1), |it| homes_on(it, DRAINED) == 0));
    assert!(cluster.map().groups.iter().all(|group| !group.acting.contains(&laggard)));
    cluster.resume(laggard);
    cluster.order_lag(laggard, false);
    load.run(&mut cluster, seconds(1));
    assert!(cluster.becomes_clean(seconds(60)));
}

#[test]
fn the_status_is_not_clean_between_a_drain_and_its_first_move() {
    let (mut cluster, _) = loaded();
    order(&mut cluster, NodeOrder::Drain);
    let groups = cluster.status().unwrap().groups;
    assert!(groups.clean < groups.total && groups.moving > 0);
}
