//! A whole cluster on a network whose faults depend on a datagram's ports, or only reorder.

use ballast_map::Time;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Dice, Flaw, Harm, Spec, millis, seconds};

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
