//! A whole cluster on a network whose faults depend on a datagram's ports, or only reorder.

use ballast_map::{NodeId, Peer, Time};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Dice, Flaw, Harm, Route, Spec, millis, seconds};

fn serving(seed: u64) -> (Cluster, Load) {
    let mut cluster = Cluster::serving(Spec { seed, datagrams: Some(1472), ..Spec::default() });
    let profile = Profile { requests_per_second: 300.0, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    (cluster, load)
}

fn inflict(cluster: &mut Cluster, harm: Harm, seed: u64) {
    let flaw = Flaw { during: cluster.now()..Time::NEVER, at: None, harm };
    cluster.network.fabric.add(flaw, Dice::new(seed));
}

fn warnings(cluster: &mut Cluster) -> String {
    cluster.status().expect("there is a leader").warnings.join(". ")
}

#[test]
fn a_dead_or_lossy_link_is_left_before_anybody_is_accused_and_is_named() {
    for (seed, (links, loss)) in (0..4).zip([(8, 1.0), (4, 0.3)].into_iter().cycle()) {
        let (mut cluster, mut load) = serving(seed);
        let healthy = load.run(&mut cluster, seconds(3)).quantile(0.99);
        let changes = cluster.map().epoch;
        inflict(&mut cluster, Harm::BadLink { links, loss }, seed);
        let samples = load.run(&mut cluster, seconds(25));
        let (p99, worst) = (samples.quantile(0.99), samples.quantile(1.0));
        let seen = format!("seed {seed}: p99 from {healthy:?} to {p99:?}, and at worst {worst:?}");
        println!("{seen}");
        assert!(p99 <= 2 * healthy && worst <= millis(50), "{seen}");
        assert_eq!((cluster.waiting().count() < 10, cluster.map().epoch), (true, changes));
        assert!(warnings(&mut cluster).contains("some flows lose packets"), "{seen}");
    }
}

#[test]
fn a_node_that_only_the_monitors_reach_is_warned_of_and_rebuilt_in_its_time() {
    let (mut cluster, mut load) = serving(1);
    load.profile.requests_per_second = 50.0;
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(30))));
    let node = NodeId(2);
    for peer in Vec::from_iter(cluster.peers().filter(|it| !matches!(it, Peer::Monitor(_)))) {
        cluster.cut(Route::between(peer, node), Cut::Drops);
    }
    let is_home = |cluster: &Cluster| cluster.map().groups.iter().any(|it| it.home.contains(&node));
    let mut has_warned = false;
    for _ in 0..25 {
        load.run(&mut cluster, seconds(1));
        has_warned |= warnings(&mut cluster).contains("groups have lacked");
    }
    assert!(has_warned && is_home(&cluster));
    load.run(&mut cluster, seconds(35));
    assert!(!is_home(&cluster) && cluster.map().groups.iter().all(|it| it.acting.is_full()));
    let nodes = cluster.status().expect("there is a leader").nodes;
    assert!(nodes.iter().all(|it| it.times_sidelined == 0), "a cut is not counted as slowness");
    cluster.mend_all();
    cluster.order_node(node, NodeOrder::Readmit);
    cluster.settle();
    assert!(is_home(&cluster));
}
