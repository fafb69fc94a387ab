//! While repair runs, tenants' p99 stays within twice what it was, and the repair ends.
//!
//! A fixed starting rate and floor once broke that on each of these.

use ballast_map::NodeId;
use ballast_monitor::admin::{Order, Setting};
use ballast_sim::check::Intent;
use ballast_sim::load::{Flood, Load, Profile, Samples};
use ballast_sim::repair::{Case, Hardware, Outcome, Trial};
use ballast_sim::world::{Cluster, DiskModel, Spec, gateway, millis, seconds};

/// The promise is 2, and real machines are noisier than this one.
const WITH_SLACK: f64 = 1.8;

fn run(case: Case, hardware: Hardware, requests_per_second: f64, chunks: u64) -> Outcome {
    Trial { case, hardware, requests_per_second, write_share: 0.7, chunks, seed: 0 }.run()
}

fn holds(case: Case, hardware: Hardware, requests_per_second: f64) {
    let outcome = run(case, hardware, requests_per_second, 6);
    assert!(outcome.mib > 64 && outcome.worst_window < WITH_SLACK, "{outcome}");
}

#[test]
fn on_slow_disks() {
    holds(Case::Rebuild, Hardware::Slow, 1140.0);
}

#[test]
fn on_disks_that_stall_as_they_fill() {
    holds(Case::Drain, Hardware::Thin, 4000.0);
}

#[test]
fn behind_narrow_links() {
    holds(Case::Add, Hardware::Links, 5000.0);
}

/// It has no tenants to tell it so.
#[test]
fn a_new_node_does_not_stall_its_own_disk_until_it_is_sidelined() {
    let outcome = run(Case::Add, Hardware::Thin, 11_400.0, 8);
    assert!(outcome.sidelined == 0 && outcome.worst_window < WITH_SLACK, "{outcome}");
}

#[test]
fn a_node_that_returns_after_forty_seconds_is_clean_within_three() {
    let outcome = run(Case::Return, Hardware::Virtual, 4000.0, 24);
    // The trial's time leaves out the first fifth of a second.
    assert!(outcome.took < millis(2800) && outcome.worst_window < WITH_SLACK, "{outcome}");
}

/// A start that overshot would be most of what tenants saw in so short a rebuild.
#[test]
fn from_the_first_seconds_on_disks_that_stall_as_they_fill() {
    let outcome = run(Case::Rebuild, Hardware::Thin, 11_400.0, 5);
    assert!(outcome.sidelined == 0 && outcome.worst_window < WITH_SLACK, "{outcome}");
}

#[test]
fn on_slow_disks_at_three_fifths_of_their_peak() {
    let outcome = run(Case::Rebuild, Hardware::Slow, 3420.0, 6);
    assert!(outcome.worst_window < 2.0, "{outcome}");
}

/// Eight disks then barely carry what nine did. One draw alone has passed by chance.
#[test]
#[should_panic = "known issue own-7"]
fn on_slow_disks_at_four_fifths_of_their_peak() {
    let (case, hardware, requests_per_second) = (Case::Rebuild, Hardware::Slow, 4560.0);
    for seed in [0, 1] {
        let trial =
            Trial { case, hardware, requests_per_second, write_share: 0.7, chunks: 6, seed };
        let outcome = trial.run();
        assert!(outcome.worst_window < 2.0, "known issue own-7, seed {seed}: {outcome}");
    }
}

/// Repair's own pieces then outnumber the requests, and must not outvote them.
#[test]
fn with_few_requests_behind_narrow_links() {
    holds(Case::Rebuild, Hardware::Links, 63.0);
}

#[test]
fn with_few_requests_on_disks_that_stall_as_they_fill() {
    holds(Case::Rebuild, Hardware::Thin, 285.0);
}

/// At 70% of their peak, tenants are late whatever repair does.
#[test]
fn a_rebuild_has_its_least_share_of_disks_that_are_short_of_operations() {
    let outcome = run(Case::Rebuild, Hardware::Scarce, 2000.0, 6);
    assert!(outcome.took < seconds(90), "{outcome}");
}

/// Disks that are short of operations, and their tenants, who have been at work for two seconds.
fn on_scarce_disks(requests_per_second: f64, chunks: u64) -> (Cluster, Load) {
    let (case, hardware) = (Case::Rebuild, Hardware::Scarce);
    let trial = Trial { case, hardware, requests_per_second, write_share: 0.7, chunks, seed: 0 };
    let (mut cluster, mut load) = trial.prepare();
    load.run(&mut cluster, seconds(2));
    (cluster, load)
}

#[test]
fn a_rebuild_does_not_keep_the_limit_of_a_busy_spell_that_is_over() {
    let (mut cluster, mut load) = on_scarce_disks(570.0, 16);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    let healthy = load.run(&mut cluster, seconds(15)).quantile(0.99);
    load.profile.requests_per_second = 2000.0;
    load.run(&mut cluster, seconds(12));
    cluster.kill(NodeId(3));
    load.run(&mut cluster, seconds(4));
    load.profile.requests_per_second = 570.0;
    load.run(&mut cluster, seconds(5));
    assert!(!cluster.is_clean());
    while !cluster.is_clean() {
        let ratio = load.run(&mut cluster, seconds(10)).quantile(0.99).div_duration_f64(healthy);
        assert!(ratio < 2.0, "p99 is {ratio:.2} times what it was");
    }
}

/// Nine nodes with disks of 4 GiB, and the stores that the real program would give those.
fn nine_nodes() -> Cluster {
    let disk_bytes = 4 << 30;
    Cluster::serving(Spec {
        nodes: 9,
        disk_bytes,
        store: ballast_store::Config::for_disk(disk_bytes),
        max_retained_bytes: ballast_node::retained_bytes_for(disk_bytes),
        max_copies_per_node: 180,
        ..Spec::default()
    })
}

/// Most of tenants' wait is then behind checkpoints. A rebuild that put those off would find tenants
/// prompt and go ever faster, until the journals were full.
#[test]
fn a_rebuild_does_not_run_away_on_disks_that_checkpoints_keep_busy() {
    let mut cluster = nine_nodes();
    let shape = Profile { volumes: 24, chunks_per_volume: 12, ..Profile::default() };
    let shape = Profile { blocks_per_chunk: 1024, write_share: 0.9, ..shape };
    let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 1400.0, ..shape });
    load.prefill(&mut cluster);
    cluster.run_for(seconds(3));
    (0..9).for_each(|node| Hardware::Scarce.install(&mut cluster, NodeId(node)));
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    load.run(&mut cluster, seconds(5));
    let healthy = load.run(&mut cluster, seconds(10)).quantile(0.99);
    cluster.kill(NodeId(5));
    load.run(&mut cluster, seconds(1));
    let ratio = load.run(&mut cluster, seconds(15)).quantile(0.99).div_duration_f64(healthy);
    assert!(ratio < 2.0, "p99 is {ratio:.2} times what it was");
}

/// Sixteen volumes that will each keep 32 small requests outstanding.
fn floods(cluster: &mut Cluster) -> Load {
    let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
    let mut floods = Load::attach(cluster, idle);
    for intent in [Intent::Write, Intent::Write, Intent::Read].into_iter().cycle().take(16) {
        let (blocks, depth, chunks, blocks_per_chunk) = (1, 32, 8, 64);
        let flood = Flood { intent, blocks, depth, sequential: false, chunks, blocks_per_chunk };
        floods.add_flood(cluster, gateway(0), flood);
    }
    floods
}

#[test]
fn a_flood_that_is_over_does_not_loosen_the_brake() {
    let mut cluster = nine_nodes();
    let shape = Profile { chunks_per_volume: 12, blocks_per_chunk: 1024, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 1110.0, ..shape });
    load.prefill(&mut cluster);
    let mut floods = floods(&mut cluster);
    cluster.run_for(seconds(3));
    let (bytes_per_second, operations_per_second) = (Some(20 << 20), Some(2000));
    let weak = DiskModel { bytes_per_second, operations_per_second, ..DiskModel::default() };
    (0..9).for_each(|node| cluster.disk_mut(NodeId(node)).model = weak);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    floods.start_floods(&mut cluster);
    floods.run(&mut cluster, seconds(3));
    floods.drain(&mut cluster);

    load.run(&mut cluster, seconds(2));
    let healthy = load.run(&mut cluster, seconds(5)).quantile(0.99);
    cluster.kill(NodeId(3));
    let mut samples = Samples::default();
    for second in 0..15 {
        if second < 2 || !cluster.is_clean() {
            samples.0.extend(load.run(&mut cluster, seconds(1)).0);
        }
    }
    let ratio = samples.quantile(0.99).div_duration_f64(healthy);
    assert!(ratio < WITH_SLACK, "p99 is {ratio:.2} times what it was");
}
