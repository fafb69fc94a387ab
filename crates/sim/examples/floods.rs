//! What floods cost quiet tenants, and what they keep of their own speed.
//!
//! `cargo run --profile sim -p ballast-sim --example floods -- [--kinds trims] [--floods 1,8]`

use std::time::Duration;

use ballast_sim::flood::{Kind, Trial};
use ballast_sim::repair::Hardware;
use clap::Parser;
use rayon::prelude::*;

const KINDS: &str = "small-writes,small-reads,medium-writes,large-writes,large-reads,trims";

#[derive(Parser)]
struct Options {
    #[arg(long, value_delimiter = ',', default_value = "usual")]
    hardware: Vec<Hardware>,
    #[arg(long, value_delimiter = ',', default_value = KINDS)]
    kinds: Vec<Kind>,
    /// How many volumes flood
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    floods: Vec<usize>,
    /// Requests a second from the quiet volumes
    #[arg(long, default_value_t = 4000.0)]
    quiet: f64,
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() {
    let Options { hardware, kinds, floods, quiet, seconds, seed } = Options::parse();
    let (requests_per_second, length) = (quiet, Duration::from_secs(seconds));
    let mut trials = Vec::new();
    for hardware in hardware {
        for &kind in &kinds {
            let trial =
                |&floods| Trial { kind, floods, hardware, requests_per_second, length, seed };
            trials.extend(floods.iter().map(trial));
        }
    }
    let line = |trial: &Trial| {
        let Trial { kind, floods, hardware, .. } = trial;
        format!("{hardware:?}, {floods} of {kind:?}: {}", trial.run())
    };
    println!("{}", trials.par_iter().with_max_len(1).map(line).collect::<Vec<_>>().join("\n"));
}
