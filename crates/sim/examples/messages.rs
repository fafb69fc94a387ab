//! The messages and the turns that one request takes, by kind, in a fleet of any size and load.
//!
//!     cargo run --profile sim -p ballast-sim --example messages -- NODES REQUESTS_A_SECOND
//!
//! What the same fleet spends when it is idle is taken off.

use ballast_sim::load::{Load, Profile};
use ballast_sim::meter::{self, Bill};
use ballast_sim::world::{Cluster, Spec, Traffic, seconds};

fn main() {
    let argument = |at| std::env::args().nth(at).map(|it| it.parse::<u32>().expect("a number"));
    let (nodes, rate) = (argument(1).unwrap_or(150), argument(2).unwrap_or(1000));
    let mut cluster = Cluster::serving(Spec {
        gateways: nodes * 2 / 3,
        racks: (nodes / 80).max(10),
        datagrams: Some(8972),
        ..Spec::as_shipped(nodes, 1 << 30)
    });
    let profile = Profile {
        volumes: nodes as usize * 4,
        chunks_per_volume: 64,
        requests_per_second: rate.into(),
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    cluster.run_for(seconds(3));
    cluster.traffic = Traffic::default();
    let ((), idle_bills) = meter::measure(|| cluster.run_for(seconds(3)));
    let idle = std::mem::take(&mut cluster.traffic);
    load.run(&mut cluster, seconds(2));
    cluster.traffic = Traffic::default();
    let (samples, bills) = meter::measure(|| load.run(&mut cluster, seconds(3)));

    let each = |busy: u64, idle: u64| (busy as f64 - idle as f64) / samples.0.len() as f64;
    let kinds = cluster.traffic.by_kind.iter().map(|(kind, busy)| {
        (each(busy.messages, idle.by_kind.get(kind).map_or(0, |it| it.messages)), kind)
    });
    let mut kinds: Vec<_> = kinds.filter(|(count, _)| *count >= 0.005).collect();
    kinds.sort_by(|one, other| other.0.total_cmp(&one.0));
    kinds.iter().for_each(|(count, kind)| println!("{count:5.2} {kind}"));
    for ((role, busy), idle) in ["nodes", "gateways"].into_iter().zip(bills).zip(idle_bills) {
        let Bill { turns, timer_turns, .. } = busy;
        let (turns, timers) = (each(turns, idle.turns), each(timer_turns, idle.timer_turns));
        println!("{role}: {turns:.2} turns, of which {timers:.2} only for a timer");
    }
    load.drain(&mut cluster);
    cluster.history.check();
}
