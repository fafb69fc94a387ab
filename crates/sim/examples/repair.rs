//! What repair costs tenants, beside what it costs them afterwards to have a node more or fewer.
//!
//! `cargo run --profile sim -p ballast-sim --example repair -- [--hardware thin] [--loads 20,60]`

use ballast_sim::repair::{Case, Hardware, Trial};
use clap::Parser;
use rayon::prelude::*;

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
}

/// About the most requests a second that nine nodes serve.
fn peak(hardware: Hardware) -> f64 {
    match hardware {
        Hardware::Usual | Hardware::Thin | Hardware::Virtual | Hardware::Erratic => 57_000.0,
        Hardware::Narrow => 16_000.0,
        Hardware::Slow => 5_700.0,
        Hardware::Scarce | Hardware::Weak => 2_850.0,
        Hardware::Flash => 20_000.0,
        Hardware::Fast => 100_000.0,
        Hardware::Distant => 1000.0,
        Hardware::Links => 25_000.0,
        Hardware::Memory => 250_000.0,
    }
}

fn main() {
    let Options { hardware, cases, loads, write_share, chunks, seed } = Options::parse();
    let mut trials = Vec::new();
    for hardware in hardware {
        for requests_per_second in loads.iter().map(|load| (peak(hardware) * load / 100.0).round())
        {
            let trial =
                |&case| Trial { case, hardware, requests_per_second, write_share, chunks, seed };
            trials.extend(cases.iter().map(trial));
        }
    }
    let line = |trial: &Trial| {
        let Trial { case, hardware, requests_per_second, .. } = trial;
        format!("{hardware:?}, {case:?} at {requests_per_second}: {}", trial.run())
    };
    println!("{}", trials.par_iter().with_max_len(1).map(line).collect::<Vec<_>>().join("\n"));
}
