//! What tenants see on machines that their hosts stop now and then, and when one falls silent.
//!
//!     cargo run --profile sim -p ballast-sim --example machines -- --machines 30 --starved 3

use ballast_sim::machines::{Machines, Outcome, Site};
use ballast_sim::world::{Cut, Route, micros, seconds};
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
    /// What each machine's packets are delayed by, in spells
    #[arg(long, default_value_t = 0)]
    jitter_us: u64,
    /// What each message costs a monitor
    #[arg(long, default_value_t = 2)]
    monitor_us: u64,
    #[arg(long)]
    no_isolation: bool,
    /// Loses every message of this kind: Stragglers leaves only the leader's probes, and DiskProbed only the reports
    #[arg(long)]
    lose: Option<String>,
}

fn main() {
    let options = Options::parse();
    let Options { machines, nodes, starved, rate, seconds: length, seeds, .. } = options;
    let lost = options.lose.map(|kind| Route::default().only(kind.leak()));
    let run = |seed| {
        let (isolation, monitor_cost) = (!options.no_isolation, micros(options.monitor_us));
        let jitter = micros(options.jitter_us);
        let site = Site {
            seed,
            machines,
            nodes_on_each: nodes,
            starved,
            jitter,
            rate,
            monitor_cost,
            isolation,
        };
        let mut fleet = Machines::new(site);
        lost.into_iter().for_each(|route| fleet.cluster.cut(route, Cut::Drops));
        fleet.run(seconds(3));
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
         {:.2}% on two copies; {all} messages, {} pings, {} probes, {} reports, {} inquiries",
        outcome.leaves,
        outcome.two_copies * 100.0,
        sent("Ping"),
        sent("ProbeDisk"),
        sent("Delays") + sent("Stragglers"),
        sent("Inquire"),
    );
}
