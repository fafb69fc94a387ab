//! What tenants see on machines that their hosts stop now and then, and when one falls silent.
//!
//!     cargo run --profile sim -p ballast-sim --example machines -- --machines 30 --starved 3

use ballast_sim::machines::{Machines, Outcome, Site};
use ballast_sim::world::seconds;
use clap::Parser;
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 30)]
    machines: u32,
    /// On each machine
    #[arg(long, default_value_t = 6)]
    nodes: u32,
    /// How many of the machines are starved
    #[arg(long, default_value_t = 3)]
    starved: u32,
    /// Requests a second, from each machine
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long)]
    no_isolation: bool,
}

fn main() {
    let Options { machines, nodes, starved, rate, seconds: length, seeds, no_isolation } =
        Options::parse();
    let run = |seed| {
        let isolation = !no_isolation;
        let site = Site { seed, machines, nodes_on_each: nodes, starved, rate, isolation };
        let mut fleet = Machines::new(site);
        let calm = fleet.run(seconds(length));
        fleet.silence_one();
        [("calm", calm), ("silence", fleet.run(seconds(2)))]
    };
    let runs: Vec<_> = (1..=seeds).into_par_iter().map(run).collect();
    runs.iter().flatten().for_each(|(name, outcome)| print(name, outcome));
}

fn print(name: &str, outcome: &Outcome) {
    let [p50, p99, p999, longest] = [0.5, 0.99, 0.999, 1.0].map(|it| outcome.on_median_machine(it));
    let sent = |kind| outcome.traffic.by_kind.get(kind).map_or(0, |it| it.messages);
    let all: u64 = outcome.traffic.by_kind.values().map(|it| it.messages).sum();
    println!(
        "{name:8} p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, longest {longest:.1?}; {} leaves, \
         {:.2}% on two copies; {all} messages, {} pings, {} probes, {} reports",
        outcome.leaves,
        outcome.two_copies * 100.0,
        sent("Ping"),
        sent("ProbeDisk"),
        sent("Delays") + sent("Stragglers"),
    );
}
