//! Counts how often a disk that alternates between good and bad is sidelined in a simulated hour.
//!
//! `cargo run --profile sim -p ballast-sim --example flapping`

use ballast_sim::gray::{Hardware, Rig};
use ballast_sim::load::{Profile, Samples};
use ballast_sim::world::{DiskFault, millis, seconds};
use rayon::prelude::*;

/// Bad and good times, in milliseconds. The last few outlast one probation after another.
const PERIODS: [(u64, u64); 10] = [
    (50, 50),
    (500, 500),
    (200, 5000),
    (5000, 5000),
    (30_000, 30_000),
    (60_000, 60_000),
    (5000, 120_000),
    (60_000, 240_000),
    (300_000, 300_000),
    (10_000, 500_000),
];

fn main() {
    let hour = |&(bad, good): &(u64, u64)| {
        let profile = Profile { requests_per_second: 500.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, 1, 9, profile);
        let p99 = |samples: Samples| samples.worst_volume(0.99, 2000);
        let healthy = p99(rig.run(seconds(300), |_, _| {}));
        let (bad, good) = (millis(bad), millis(good));
        rig.sicken(DiskFault::Alternating { delay: millis(50), bad, good });
        let ratio = p99(rig.run(seconds(3600), |_, _| {})).div_duration_f64(healthy);
        let times = rig.verdicts().len();
        format!(
            "bad {bad:>6.0?} good {good:>6.0?}: sidelined {times}, worst volume's p99 {ratio:.2}x"
        )
    };
    PERIODS.par_iter().map(hour).collect::<Vec<_>>().iter().for_each(|row| println!("{row}"));
}
