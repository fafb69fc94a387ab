//! Counts the false verdicts among disks that all have slow spells, and then times a true one.
//!
//! `cargo run --profile sim -p ballast-sim --example hiccups`

use ballast_sim::gray::{Hardware, Rig};
use ballast_sim::load::Profile;
use ballast_sim::world::{DiskFault, millis, seconds};
use rayon::prelude::*;

const SEEDS: u64 = 8;

fn main() {
    println!("longest spell   false verdicts in {SEEDS} runs of 2 min   slowest true verdict");
    for longest in [60, 300].map(millis) {
        let run = |seed| {
            let profile = Profile { requests_per_second: 2000.0, ..Profile::default() };
            let mut rig = Rig::new(Hardware::Fast, seed, 9, profile);
            rig.run(seconds(120), |rig, age| rig.hiccup(age, longest));
            let false_verdicts = rig.verdicts();
            rig.cluster
                .nodes()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|it| rig.cluster.afflict(it, None));
            rig.run(seconds(3), |_, _| {});
            rig.sicken(DiskFault::Slow(millis(50)));
            let mut took = millis(0);
            rig.run(seconds(3), |rig, age| {
                if !rig.is_sidelined(rig.patient) {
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
