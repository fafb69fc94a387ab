//! What floods cost quiet tenants, and what they keep of their own speed.
//!
//! `cargo run --profile sim -p ballast-sim --example floods -- [--kinds trims] [--floods 1,8]`

use std::time::Duration;

use ballast_sim::draws::spread;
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
    /// How many seeds to play, from that one on
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    draws: u64,
}

fn main() {
    let Options { hardware, kinds, floods, quiet, seconds, seed, draws } = Options::parse();
    let (requests_per_second, length) = (quiet, Duration::from_secs(seconds));
    let mut trials = Vec::new();
    for hardware in hardware {
        for &kind in &kinds {
            let trial =
                |&floods| Trial { kind, floods, hardware, requests_per_second, length, seed };
            trials.extend(floods.iter().map(trial));
        }
    }
    for trial in trials {
        let seeds = Vec::from_iter(seed..seed + draws).into_par_iter().with_max_len(1);
        let bursts: Vec<_> = seeds.clone().map(|seed| Trial { seed, ..trial }.burst()).collect();
        let runs: Vec<_> = seeds.map(|seed| Trial { seed, ..trial }.run()).collect();
        let Trial { kind, floods, hardware, .. } = trial;
        println!(
            "{hardware:?}, {floods} of {kind:?}: healthy p99 {} ms; quiet p99 {}x, p99.9 {}x; floods {}/s, {}% of alone, evenness {}; in bursts p99.9 {}x, {}/s",
            spread(&runs, 2, |it| it.healthy.as_secs_f64() * 1e3),
            spread(&runs, 2, |it| it.during),
            spread(&runs, 2, |it| it.far_tail),
            spread(&runs, 0, |it| it.among_others),
            spread(&runs, 0, |it| 100.0 * it.among_others / it.alone),
            spread(&runs, 2, |it| it.evenness),
            spread(&bursts, 2, |it| it.far_tail),
            spread(&bursts, 0, |it| it.served),
        );
    }
}
