//! Scores the detector of slow nodes on every shape of fault, on every kind of hardware.
//!
//! `cargo run --profile sim -p ballast-sim --example gray -- [--seeds 5] [--shape hang]`

use std::time::Duration;

use ballast_cast::Cast;
use ballast_sim::gray::{Hardware, Outcome, Rig, SHAPES};
use ballast_sim::load::Profile;
use ballast_sim::world::{Cut, Route};
use clap::Parser;
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long, default_value_t = 9)]
    nodes: u32,
    #[arg(long, default_value_t = 4000.0)]
    rate: f64,
    /// The length of each incident
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Only the shapes, and the hardware, whose names contain any of these, between bars
    #[arg(long, default_value = "")]
    shape: String,
    #[arg(long, default_value = "")]
    hardware: String,
    /// Loses every message of this kind: Stragglers leaves only the leader's probes, and DiskProbed only the reports
    #[arg(long)]
    lose: Option<String>,
}

fn main() {
    let options = Options::parse();
    let is_named = |name: &str, parts: &str| parts.split('|').any(|part| name.contains(part));
    let shapes = SHAPES.iter().filter(|shape| is_named(shape.name, &options.shape));
    let hardware =
        Hardware::ALL.into_iter().filter(|it| is_named(&format!("{it:?}"), &options.hardware));
    let rows: Vec<_> =
        shapes.flat_map(|shape| hardware.clone().map(move |it| (shape, it))).collect();
    let profile = Profile { requests_per_second: options.rate, ..Profile::default() };
    let lost = options.lose.map(|kind| Route::default().only(kind.leak()));
    let run = |&(shape, hardware)| -> Vec<Outcome> {
        let rig = |seed| {
            let mut rig = Rig::new(hardware, seed, options.nodes, profile.clone());
            lost.into_iter().for_each(|route| rig.cluster.cut(route, Cut::Drops));
            rig
        };
        let suffer = |seed| rig(seed).suffer(shape, Duration::from_secs(options.seconds));
        (0..options.seeds).into_par_iter().map(suffer).collect()
    };
    let outcomes: Vec<_> = rows.par_iter().map(run).collect();

    println!(
        "shape                  hardware     caught false flaps detours  detection kept sick    p99  fleet  p99.9   late     stall two copies"
    );
    for ((shape, hardware), outcomes) in rows.iter().zip(&outcomes) {
        print_row(shape.name, &format!("{hardware:?}"), outcomes);
        outcomes.iter().flat_map(|it| &it.false_verdicts).for_each(|it| println!("    {it}"));
    }
    print_row("all", "", &outcomes.concat());
}

/// Counts are summed, and of everything else the worst is shown.
fn print_row(shape: &str, hardware: &str, outcomes: &[Outcome]) {
    let sum = |field: fn(&Outcome) -> u32| outcomes.iter().map(field).sum::<u32>();
    let worst = |field: fn(&Outcome) -> f64| outcomes.iter().map(field).fold(0.0, f64::max);
    println!(
        "{shape:22} {hardware:11} {:3}/{:<3} {:5} {:5} {:7} {:8.0}ms {:7.0}ms {:5.2}x {:5.2}x {:5.2}x {:5.2}% {:7.0}ms {:9.2}%",
        sum(|it| it.caught),
        sum(|it| it.sick),
        sum(|it| it.false_verdicts.len().exact::<u32>()),
        sum(|it| it.flaps),
        sum(|it| it.detours),
        worst(|it| it.detection.unwrap_or_default().as_secs_f64() * 1e3),
        worst(|it| it.kept_sick.as_secs_f64() * 1e3),
        worst(|it| it.p99_ratio),
        worst(|it| it.fleet_p99_ratio),
        worst(|it| it.p999_ratio),
        worst(|it| it.late_share * 100.0),
        worst(|it| it.longest_stall.as_secs_f64() * 1e3),
        worst(|it| it.two_copies * 100.0),
    );
}
