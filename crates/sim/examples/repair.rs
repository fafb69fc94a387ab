//! What repair costs tenants, beside what it costs them afterwards to have a node more or fewer.
//!
//! `cargo run --profile sim -p ballast-sim --example repair -- [--hardware thin] [--loads 20,60]`

use ballast_sim::draws::spread;
use ballast_sim::repair::{Case, Hardware, Trial};
use clap::Parser;
use rayon::prelude::*;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Parser)]
struct Options {
    #[arg(long, value_delimiter = ',', default_value = "usual,thin,narrow,slow,links")]
    hardware: Vec<Hardware>,
    #[arg(long, value_delimiter = ',', default_value = "rebuild,drain,add")]
    cases: Vec<Case>,
    /// In percent of the peak
    #[arg(long, value_delimiter = ',', default_value = "7,20,60")]
    loads: Vec<f64>,
    #[arg(long, default_value_t = 0.7)]
    write_share: f64,
    /// Of 4 MiB, in each of 16 volumes
    #[arg(long, default_value_t = 12)]
    chunks: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to play, from that one on
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    draws: u64,
    /// Show what each brake does
    #[arg(long)]
    trace: bool,
}

/// About the most requests a second that nine nodes serve.
fn peak(hardware: Hardware) -> f64 {
    match hardware {
        Hardware::Usual | Hardware::Thin | Hardware::Virtual | Hardware::Erratic => 57_000.0,
        Hardware::Narrow => 16_000.0,
        Hardware::Slow => 5_700.0,
        Hardware::Links => 25_000.0,
        Hardware::Flash => 120_000.0,
        Hardware::Memory => 250_000.0,
    }
}

fn main() {
    let Options { hardware, cases, loads, write_share, chunks, seed, draws, trace } =
        Options::parse();
    if trace {
        let brakes = Targets::new().with_target("ballast_node::scheduler", tracing::Level::DEBUG);
        let log = tracing_subscriber::fmt::layer().without_time().with_target(false);
        tracing_subscriber::registry()
            .with(log)
            .with(brakes.with_target("ballast_sim", tracing::Level::INFO))
            .init();
    }
    let mut trials = Vec::new();
    for hardware in hardware {
        for requests_per_second in loads.iter().map(|load| (peak(hardware) * load / 100.0).round())
        {
            let trial =
                |&case| Trial { case, hardware, requests_per_second, write_share, chunks, seed };
            trials.extend(cases.iter().map(trial));
        }
    }
    for trial in trials {
        let seeds = Vec::from_iter(seed..seed + draws).into_par_iter().with_max_len(1);
        let runs: Vec<_> = seeds.map(|seed| Trial { seed, ..trial }.run()).collect();
        let Trial { case, hardware, requests_per_second, .. } = trial;
        println!(
            "{hardware:?}, {case:?} at {requests_per_second}: {} s, {} MiB/s; p99 {}x in the worst 10 s, {}x after; {} sidelined",
            spread(&runs, 1, |it| it.took.as_secs_f64()),
            spread(&runs, 0, |it| it.mib as f64 / it.took.as_secs_f64()),
            spread(&runs, 2, |it| it.worst_window),
            spread(&runs, 2, |it| it.after),
            runs.iter().map(|it| it.sidelined).sum::<u32>(),
        );
    }
}
