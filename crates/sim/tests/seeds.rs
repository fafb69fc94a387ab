//! Random runs. See `docs/internals/simulator.md`.

use ballast_sim::seed::{
    FIRST_CREW_SEED, FIRST_DATAGRAM_SEED, FIRST_RESERVE_SEED, FIRST_RESTORE_SEED,
    FIRST_SHIPPED_SEED, FIRST_SNAPSHOT_SEED, FIRST_VARIED_VM_SEED, FIRST_VM_SEED, run, search,
};
use ballast_sim::world::Trace;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn two_thousand_seeds_pass_and_reach_the_rare_cases() {
    let summary = search(0..2000, cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    let wanted = include_str!("reached.txt").lines().filter(|line| !line.starts_with('#'));
    let missed: Vec<_> = wanted.filter(|line| !summary.reached.contains_key(*line)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:#?}");
}

#[test]
fn the_seeds_that_once_failed_pass() {
    let lines = include_str!("failed_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds =
        lines.flat_map(|line| line.split(':').next().unwrap_or_default().split_whitespace());
    let summary = search(seeds.map(|seed| seed.parse().expect("a seed")), cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let elsewhere = std::thread::spawn(move || run(seed, Trace::default()));
        let traced = run(seed, Trace::to(|_, _| {}));
        assert_eq!(traced, elsewhere.join().expect("it passes"), "seed {seed}");
    }
}

#[test]
fn seeds_pass_over_the_real_transport_and_replay_exactly() {
    let summary = search(FIRST_DATAGRAM_SEED..FIRST_DATAGRAM_SEED + 500, cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.reached.contains_key("fault NewAddress"), "no process changed its address");
    assert!(summary.reached.contains_key("fault Flaw"), "no datagram met a bad link");
    let [once, again] = [(); 2].map(|()| run(FIRST_DATAGRAM_SEED, Trace::default()));
    assert_eq!(once, again);
}

#[test]
fn seeds_pass_with_snapshots_and_clones_and_replay_exactly() {
    let summary = search(FIRST_SNAPSHOT_SEED..FIRST_SNAPSHOT_SEED + 1000, cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for deed in ["Create", "Delete", "Clone", "Flatten", "Rollback", "Diff"] {
        assert!(summary.reached.contains_key(&format!("deed {deed}")), "no seed did {deed}");
    }
    let [once, again] = [(); 2].map(|()| run(FIRST_SNAPSHOT_SEED, Trace::default()));
    assert_eq!(once, again);
}

#[test]
fn seeds_pass_with_the_shipped_limits_on_small_disks() {
    // Each holds a few hundred megabytes.
    let summary = search(FIRST_SHIPPED_SEED..FIRST_SHIPPED_SEED + 30, cores().min(4), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn seeds_pass_on_full_clusters_that_keep_their_reserve() {
    let firsts = [FIRST_RESERVE_SEED, FIRST_RESERVE_SEED + FIRST_SNAPSHOT_SEED];
    let summary = search(firsts.into_iter().flat_map(|first| first..first + 150), cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn seeds_pass_in_which_replaced_vms_keep_coming_back_and_replay_exactly() {
    let real = FIRST_VM_SEED + FIRST_DATAGRAM_SEED;
    let summary = search((FIRST_VM_SEED..FIRST_VM_SEED + 300).chain(real..real + 50), cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    let deeds = "BootBare Read Attach Force StartDomain Detach ShutDown Migrate FailToMigrate Mirror \
                 Save Restore RollBack Recreate StaleBare StaleToken StaleDomain ServedDomain";
    for deed in deeds.split(' ') {
        assert!(summary.reached.contains_key(&format!("vm {deed}")), "no seed reached {deed}");
    }
    let [once, again] = [(); 2].map(|()| run(FIRST_VM_SEED, Trace::default()));
    assert_eq!(once, again);
}

#[test]
fn seeds_pass_in_which_vms_meet_reloads_second_lanes_and_sharing() {
    let summary = search(FIRST_VARIED_VM_SEED..FIRST_VARIED_VM_SEED + 100, cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for deed in ["Reload", "ChangeLanes", "Succeed", "ShareAndMigrate", "StrandAndShutDown"] {
        assert!(summary.reached.contains_key(&format!("vm {deed}")), "no seed reached {deed}");
    }
}

#[test]
fn seeds_pass_in_which_crews_fail_together_and_volumes_change_lanes() {
    let firsts = [0, FIRST_SNAPSHOT_SEED, FIRST_DATAGRAM_SEED].map(|it| it + FIRST_CREW_SEED);
    let summary = search(firsts.into_iter().flat_map(|first| first..first + 80), cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(["lanes Moved", "lanes Stayed"].iter().all(|it| summary.reached.contains_key(*it)));
    let [once, again] = [(); 2].map(|()| run(FIRST_CREW_SEED, Trace::default()));
    assert_eq!(once, again);
}

#[test]
fn seeds_pass_in_which_the_monitors_are_restored_beside_vms_and_snapshots() {
    let firsts = [FIRST_RESTORE_SEED, FIRST_RESTORE_SEED + FIRST_SNAPSHOT_SEED];
    let summary = search(firsts.into_iter().flat_map(|first| first..first + 75), cores(), 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.reached.contains_key("vm RestoreMonitors"));
}
