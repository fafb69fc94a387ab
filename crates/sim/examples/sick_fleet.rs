//! Whether just the sick disks are sidelined in a large fleet whose healthy disks keep stalling.
//!
//! `cargo run --profile sim -p ballast-sim --example sick_fleet -- [--nodes 1500] [--stalls 25]`

use std::collections::BTreeMap;

use ballast_map::{NodeId, NodeState};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{Cluster, Dice, DiskFault, Spec, millis, seconds};
use clap::Parser;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1500)]
    nodes: u32,
    /// How many disks stop in a second, each for 10 to 100 ms
    #[arg(long, default_value_t = 25)]
    stalls: u64,
    /// Requests a second
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

const FAULTS: [DiskFault; 5] = [
    DiskFault::Slow(millis(50)),
    DiskFault::Slow(millis(2)),
    DiskFault::Hang,
    DiskFault::SlowReads(millis(50)),
    DiskFault::Alternating { delay: millis(50), bad: millis(500), good: millis(500) },
];

fn main() {
    let Options { nodes, stalls, rate, seconds: length, seed } = Options::parse();
    let (gateways, racks) = ((nodes / 30).max(1), (nodes / 80).max(5));
    let spec = Spec { seed, nodes, gateways, racks, max_copies_per_node: 180, ..Spec::default() };
    let (mut cluster, mut dice) = (Cluster::serving(spec), Dice::new(seed));
    let profile =
        Profile { volumes: nodes as usize, requests_per_second: rate, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(3));
    let healthy = load.run(&mut cluster, seconds(2));

    let sick = Vec::from_iter((0..5).map(|at| NodeId(at * (nodes / 5) + at)));
    sick.iter().zip(FAULTS).for_each(|(node, fault)| cluster.afflict(*node, Some(fault)));
    let (mut stalled, mut sidelined, mut samples) =
        (BTreeMap::new(), BTreeMap::new(), Samples::default());
    for ms in 0..length * 1000 {
        for _ in ms * stalls / 1000..(ms + 1) * stalls / 1000 {
            let healthy = cluster.nodes().filter(|node| !sick.contains(node));
            let node = dice.pick_from(healthy).expect("there are nodes");
            cluster.afflict(node, Some(DiskFault::Hang));
            stalled.insert(node, ms + dice.among(10..=100));
        }
        stalled
            .extract_if(.., |_, end| *end <= ms)
            .for_each(|(node, _)| cluster.afflict(node, None));
        samples.0.extend(load.run(&mut cluster, millis(1)).0);
        if ms % 50 == 0 {
            for node in cluster.nodes().filter(|it| cluster.map().state_of(*it) != NodeState::Up) {
                sidelined.entry(node).or_insert(ms);
            }
        }
    }
    cluster.history.check();
    let status = cluster.status().expect("there is a quorum");
    let leaves: u32 = status.nodes.iter().map(|node| node.times_lagging).sum();
    let caught = Vec::from_iter(sick.iter().map(|node| sidelined.remove(node)));
    println!(
        "the sick were sidelined after {caught:?} ms, and {} others: {sidelined:?}",
        sidelined.len()
    );
    println!("{leaves} leaves for {} stalls", stalls * length);
    for share in [0.99, 0.999, 1.0] {
        println!(
            "quantile {share}: {:.2?}, and {:.2?} when healthy",
            samples.quantile(share),
            healthy.quantile(share)
        );
    }
}
