//! Deep floods on disks whose checkpoints cannot keep up.

use ballast_sim::check::Intent;
use ballast_sim::load::{Flood, Load, Profile};
use ballast_sim::world::{Cluster, Spec, gateway, millis, seconds};

const DEPTH: usize = 128;

/// Nine equal disks of so many `operations` a second, and floods of so many `blocks`, yet to start.
fn rig(operations: u64, profile: Profile, floods: u32, blocks: u64) -> (Cluster, Load) {
    seeded_rig(0, operations, profile, floods, blocks)
}

fn seeded_rig(
    seed: u64,
    operations: u64,
    profile: Profile,
    floods: u32,
    blocks: u64,
) -> (Cluster, Load) {
    let spec = Spec { seed, racks: 3, gateways: 2, ..Spec::as_shipped(9, 2 << 30) };
    let mut cluster = Cluster::serving(spec);
    let mut load = Load::attach(&mut cluster, profile);
    let (intent, sequential) = (Intent::Write, false);
    let flood =
        Flood { intent, blocks, depth: DEPTH, sequential, chunks: 32, blocks_per_chunk: 128 };
    for number in 0..floods {
        load.add_flood(&mut cluster, gateway(number % 2), flood);
    }
    for node in cluster.nodes().collect::<Vec<_>>() {
        cluster.disk_mut(node).model.operations_per_second = Some(operations);
    }
    (cluster, load)
}

/// Twice what the first eight volumes used to send is more than the disks can take.
#[test]
fn floods_that_were_busy_before_do_not_crowd_out_those_that_were_idle() {
    let shape = Profile { volumes: 8, blocks_per_chunk: 128, skewed: false, ..Profile::default() };
    let profile = Profile { requests_per_second: 2400.0, write_share: 1.0, ..shape };
    let (mut cluster, mut load) = rig(1200, profile, 8, 1);
    load.run(&mut cluster, seconds(2));
    // A burst fills their guests' queues, which then stay full.
    load.profile.requests_per_second = 200_000.0;
    load.run(&mut cluster, millis(50));
    load.profile.requests_per_second = 5000.0;
    load.start_floods(&mut cluster);
    load.run(&mut cluster, seconds(20));
    let all = load.run(&mut cluster, seconds(10));
    let late = all.filter(|it| it.volume >= 8);
    let (part, longest) = (late.0.len() as f64 / all.0.len() as f64, late.quantile(1.0));
    assert!(part > 0.4 && longest < seconds(3), "they got {part:.2}, and waited {longest:?}");
}

#[test]
fn no_write_waits_many_times_as_long_as_the_rest() {
    let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
    let (mut cluster, mut load) = rig(400, idle, 16, 8);
    load.start_floods(&mut cluster);
    let samples = load.run(&mut cluster, seconds(35));
    // By Little's law.
    let mean = seconds(35).mul_f64((16 * DEPTH) as f64 / samples.0.len() as f64);
    let longest = samples.quantile(1.0);
    assert!(longest < mean * 4, "{longest:?}, against a mean of {mean:?}");

    let mut shares =
        Vec::from_iter((1..=16).map(|flood| samples.filter(|it| it.volume == flood).0.len()));
    shares.sort_unstable();
    assert!(shares[15] * 2 < shares[0] * 3, "equal floods got {shares:?}");
    let warnings = cluster.status().unwrap().warnings;
    assert!(!warnings.iter().any(|it| it.contains("has waited")), "{warnings:?}");
}

/// The test above looks at `status` once, and on one seed. Not every seed shows this.
#[test]
#[should_panic = "known issue verdicts-5"]
fn floods_never_raise_a_warning() {
    for seed in 1..32 {
        let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
        let (mut cluster, mut load) = seeded_rig(seed, 400, idle, 16, 8);
        load.start_floods(&mut cluster);
        for _ in 0..35 {
            load.run(&mut cluster, seconds(1));
            let mut warnings = cluster.status().unwrap().warnings;
            warnings.retain(|it| it.contains("has waited"));
            assert!(warnings.is_empty(), "known issue verdicts-5: seed {seed}: {warnings:?}");
        }
    }
}

/// These disks are so weak that writes must wait for seconds.
#[test]
fn a_long_wait_among_floods_is_put_down_to_the_overload() {
    let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
    let (mut cluster, mut load) = rig(100, idle, 16, 8);
    load.start_floods(&mut cluster);
    let mut warnings = Vec::new();
    for _ in 0..35 {
        load.run(&mut cluster, seconds(1));
        warnings.extend(cluster.status().unwrap().warnings);
    }
    assert!(!warnings.iter().any(|it| it.contains("is slow to answer")), "{warnings:?}");
    assert!(warnings.iter().any(|it| it.contains("is overloaded")), "{warnings:?}");
}
