//! What lags cost the monitors and the tenants, in a cluster of any size.
//!
//!     cargo run --profile sim -p ballast-sim --example lags -- 1500
//!
//! Healthy nodes are ordered to lag for 50 ms each, so all that tenants feel is the protocol's doing.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{NodeId, Peer};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{Cluster, Dice, Spec, Tally, Traffic, millis, seconds};

const LAG: Duration = millis(50);
const RUN: Duration = seconds(2);

fn main() {
    let nodes: u32 =
        std::env::args().nth(1).map_or(90, |it| it.parse().expect("a number of nodes"));
    let mut cluster = Cluster::serving(Spec {
        nodes,
        gateways: nodes * 2 / 3,
        racks: (nodes / 30).max(5),
        max_copies_per_node: 180,
        ..Spec::default()
    });
    cluster.expect_cheap_returns();
    let profile = Profile {
        volumes: nodes as usize * 4,
        chunks_per_volume: 4,
        requests_per_second: (f64::from(nodes) * 20.0).max(4000.0),
        skewed: false,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    println!(
        "| lags a second | epochs a second | at the monitors: messages a second | MB a second | p99 | longest |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    for per_second in [0, 3, 30, 100, 300].into_iter().filter(|rate| *rate <= nodes) {
        measure(&mut cluster, &mut load, per_second);
    }
    cluster.history.check();
}

fn measure(cluster: &mut Cluster, load: &mut Load, per_second: u32) {
    let (began, epoch, mut dice) = (cluster.now(), cluster.map().epoch, Dice::new(1));
    let (mut lagging, mut samples) = (VecDeque::<(_, NodeId)>::new(), Samples::default());
    cluster.traffic = Traffic::default();
    while cluster.now() - began < RUN || !lagging.is_empty() {
        let now = cluster.now();
        if now - began < RUN && dice.chance(f64::from(per_second) / 1000.0) {
            let node = dice.pick_from(cluster.nodes()).expect("there are nodes");
            cluster.order_lag(node, true);
            lagging.push_back((now + LAG, node));
        }
        while let Some((_, node)) = lagging.pop_front_if(|(until, _)| *until <= now) {
            cluster.order_lag(node, false);
        }
        samples.0.extend(load.run(cluster, millis(1)).0);
    }
    let monitors = cluster.monitors().map(|id| cluster.traffic.at(Peer::from(id)));
    let monitors = monitors.fold(Tally::default(), |sum, one| sum + one);
    let seconds = RUN.as_secs();
    println!(
        "| {per_second} | {} | {} | {:.1} | {:.2?} | {:.2?} |",
        (cluster.map().epoch.0 - epoch.0) / seconds,
        monitors.messages / seconds,
        (monitors.bytes / seconds) as f64 / 1e6,
        samples.quantile(0.99),
        samples.quantile(1.0),
    );
}
