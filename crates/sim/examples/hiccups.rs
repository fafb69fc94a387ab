//! Counts the false verdicts among disks that all have slow spells, and then times a true one.
//!
//! `cargo run --profile sim -p ballast-sim --example hiccups`

use ballast_sim::gray::{Hardware, Ward};
use ballast_sim::load::Profile;
use ballast_sim::world::{Ailment, millis, seconds};
use rayon::prelude::*;

const SEEDS: u64 = 8;

fn main() {
    println!("longest spell   false verdicts in {SEEDS} runs of 2 min   slowest true verdict");
    for longest in [60, 300].map(millis) {
        let run = |seed| {
            let profile = Profile { requests_per_second: 2000.0, ..Profile::default() };
            let mut ward = Ward::new(Hardware::Fast, seed, 9, profile);
            ward.run(seconds(120), |ward, age| ward.hiccup(age, longest));
            let false_verdicts = ward.verdicts();
            ward.cluster
                .nodes()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|it| ward.cluster.afflict(it, None));
            ward.run(seconds(3), |_, _| {});
            ward.sicken(Ailment::Slow(millis(50)));
            let mut took = millis(0);
            ward.run(seconds(3), |ward, age| {
                if !ward.is_sidelined(ward.patient) {
                    took = age;
                }
            });
            (false_verdicts, took)
        };
        let runs: Vec<_> = (0..SEEDS).into_par_iter().map(run).collect();
        let took = runs.iter().map(|(_, took)| *took).max().unwrap_or_default();
        let false_verdicts: Vec<_> = runs.into_iter().flat_map(|(verdicts, _)| verdicts).collect();
        println!("{longest:13?}   {:35}   {took:20?}", false_verdicts.len());
        false_verdicts.iter().for_each(|it| println!("    {} ms: {}", it.unix_ms, it.detail));
    }
}
