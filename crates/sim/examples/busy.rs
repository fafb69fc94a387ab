//! Repairs and floods on disks that set the peak: how fast they go, and what quiet tenants feel.
//!
//! `cargo run --profile sim -p ballast-sim --example busy -- rebuild:flash:48 hot-chunk:weak:40`

use ballast_sim::busy::{Case, Trial};
use ballast_sim::repair::Hardware;
use ballast_sim::world::seconds;
use clap::{Parser, ValueEnum};
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    /// Each is CASE:HARDWARE:PERCENT, with the quiet tenants' load in percent of the peak
    #[arg(required = true, value_parser = parse)]
    rows: Vec<(Case, Hardware, f64)>,
    /// The size of the big group
    #[arg(long, default_value_t = 1024)]
    mib: u64,
    /// The longest that each is watched
    #[arg(long, default_value_t = 12)]
    seconds: u64,
    #[arg(long, value_delimiter = ',', default_value = "0")]
    seeds: Vec<u64>,
}

fn parse(row: &str) -> Result<(Case, Hardware, f64), String> {
    let [case, hardware, percent] = row.split(':').collect::<Vec<_>>()[..] else {
        return Err("it must have three parts".into());
    };
    let percent = percent.parse().map_err(|_| "the load must be a number")?;
    Ok((Case::from_str(case, true)?, Hardware::from_str(hardware, true)?, percent))
}

fn main() {
    let Options { rows, mib, seconds: length, seeds } = Options::parse();
    let mut trials = Vec::new();
    for (case, hardware, percent) in rows {
        let trial = |&seed| Trial { case, hardware, percent, mib, length: seconds(length), seed };
        trials.extend(seeds.iter().map(trial));
    }
    let line = |trial: &Trial| {
        format!("{:?}, {:?} at {}%: {}", trial.case, trial.hardware, trial.percent, trial.run())
    };
    println!("{}", trials.par_iter().with_max_len(1).map(line).collect::<Vec<_>>().join("\n"));
}
