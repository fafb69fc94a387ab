//! Each pool has its own groups, room and idea of what is slow, and its troubles stay in it.

use std::time::Duration;

use ballast_map::{CHUNK_SIZE, NodeId, PoolId};
use ballast_monitor::admin::{
    Error, NewVolume, NodeOrder, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder,
};
use ballast_monitor::{RestoreError, RestoreOptions};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use ballast_sim::load::{Flood, Load, Profile, Samples};
use ballast_sim::seed::{
    FIRST_DATAGRAM_SEED, FIRST_POOL_SEED, FIRST_RESTORE_SEED, FIRST_SNAPSHOT_SEED, FIRST_VM_SEED,
    search,
};
use ballast_sim::world::{
    Cluster, Dice, DiskFault, DiskModel, Spec, Trace, gateway, micros, millis, seconds,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The nodes before these are in the default pool.
const OTHER: std::ops::Range<u32> = 6..12;
const TENANTS: usize = 16;

fn others() -> impl Iterator<Item = NodeId> {
    OTHER.map(NodeId)
}

/// The other pool's disks take so many times as long, and have limits that a flood can reach.
fn two_pools(seed: u64, slowness: u32) -> Cluster {
    let spec = Spec { seed, nodes: OTHER.end, pools: [OTHER].into(), ..Spec::default() };
    let mut cluster = Cluster::new(spec, Trace::default());
    let (operations_per_second, bytes_per_second) = (Some(5000), Some(100 << 20));
    let model = DiskModel {
        operations_per_second,
        bytes_per_second,
        ..DiskModel::around(micros(100) * slowness)
    };
    others().for_each(|it| cluster.disk_mut(it).model = model);
    cluster.settle();
    cluster
}

fn create(cluster: &mut Cluster, name: &str) -> Result<Reply, Error> {
    let new = NewVolume { name: name.into(), size: CHUNK_SIZE, shared: false };
    cluster.ask(Request::Order(Order::CreateVolumes(vec![new])))
}

fn snapshot(volume: &str, order: SnapshotOrder) -> Order {
    Order::Snapshot { volume: volume.into(), name: "s".into(), order }
}

fn names_in(cluster: &mut Cluster, pool: &str) -> Vec<String> {
    let answer = cluster.ask(Request::Query(Query::VolumesIn { pool: pool.into() }));
    let Ok(Reply::Volumes(volumes)) = answer else { panic!("{answer:?}") };
    volumes.into_iter().map(|it| it.name).collect()
}

#[test]
fn groups_and_volumes_stay_in_their_pools() {
    let mut cluster = two_pools(0, 1);
    let map = cluster.map();
    assert_eq!(map.groups.pools().count(), 2);
    for (id, group) in map.all_groups() {
        assert!(group.informed().all(|it| OTHER.contains(&it.0) == (id.pool() != PoolId::DEFAULT)));
    }
    ["a", "pool-0/b"].into_iter().for_each(|name| _ = create(&mut cluster, name).unwrap());
    assert!(matches!(create(&mut cluster, "pool-0/a"), Err(Error::Exists(_))));
    assert!(matches!(create(&mut cluster, "typo/c"), Err(Error::NotFound(_))));
    assert!(matches!(create(&mut cluster, "pool-0/c/d"), Err(Error::Invalid(_))));
    cluster.order(snapshot("b", SnapshotOrder::Create));
    cluster.order(snapshot("b", SnapshotOrder::Clone(vec!["near".into(), "default/far".into()])));
    assert_eq!(names_in(&mut cluster, "default"), ["a", "far"]);
    assert_eq!(names_in(&mut cluster, "pool-0"), ["b", "near"]);
}

#[test]
fn a_cluster_that_names_no_pool_has_none_to_list() {
    assert!(Cluster::serving(Spec::default()).pools().is_empty());
}

#[test]
fn a_pool_is_never_drained_into_another() {
    let mut cluster = two_pools(0, 1);
    others().take(3).for_each(|node| cluster.order_node(node, NodeOrder::Drain));
    let fourth = Order::Node { name: "node-9".into(), order: NodeOrder::Drain };
    let refusal = cluster.ask(Request::Order(fourth)).unwrap_err().to_string();
    assert!(refusal.contains("in pool pool-0, three copies need"), "{refusal}");
    cluster.settle();
}

#[test]
fn a_pool_that_is_down_holds_up_no_snapshot_or_merge_in_another() {
    let mut cluster = two_pools(0, 1);
    cluster.create_volume("a", CHUNK_SIZE, false);
    cluster.open(gateway(0), "a");
    others().for_each(|node| cluster.kill(node));
    // Its end is a fence, which must spread before a snapshot can be taken.
    cluster.kill(gateway(0));
    cluster.run_for(seconds(2));
    cluster.start(gateway(0));
    cluster.run_for(seconds(20));
    cluster.open(gateway(0), "a");
    cluster.order(snapshot("a", SnapshotOrder::Create));
    cluster.order(snapshot("a", SnapshotOrder::Delete));
    assert!(cluster.run_until(seconds(20), |it| !it.map().reclaim.plans.is_empty()));
    assert!(cluster.run_until(seconds(20), |it| it.map().reclaim.plans.is_empty()));
}

#[test]
fn an_idle_pool_does_not_end_the_round_of_one_that_has_more_plans_than_fit() {
    let mut cluster = two_pools(0, 1);
    let names = Vec::from_iter((0..520).map(|at| format!("v{at}")));
    for name in &names {
        create(&mut cluster, &format!("pool-0/{name}")).unwrap();
        cluster.order(snapshot(name, SnapshotOrder::Create));
    }
    others().for_each(|node| cluster.kill(node));
    names.iter().for_each(|name| _ = cluster.order(snapshot(name, SnapshotOrder::Delete)));
    assert!(cluster.run_until(seconds(20), |it| it.map().reclaim.plans.len() == 512));
    let round = cluster.map().reclaim.round;
    cluster.run_for(seconds(3));
    assert_eq!(cluster.map().reclaim.round, round);
}

/// The nodes that [`add_pool`] adds to four.
const LATER: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];

fn awaiting_a_pool() -> Cluster {
    let later = 4..7;
    Cluster::serving(Spec { nodes: 4, pools: [later].into(), ..Spec::default() })
}

/// Returns a backup from before the pool.
fn add_pool(cluster: &mut Cluster) -> Vec<u8> {
    let backup = back_up(cluster);
    (0..3).for_each(|_| _ = cluster.add_node());
    assert!(cluster.run_until(seconds(20), |it| it.map().groups.pools().count() == 2));
    cluster.settle();
    backup
}

fn back_up(cluster: &mut Cluster) -> Vec<u8> {
    let backup = cluster.ask(Request::Query(Query::Backup { even_if_outdated: false }));
    let Ok(Reply::Backup(backup)) = backup else { panic!("{backup:?}") };
    backup.to_vec()
}

#[test]
fn a_pool_that_is_newer_than_the_backup_outlives_a_restore() {
    let mut cluster = awaiting_a_pool();
    let backup = add_pool(&mut cluster);
    let before = cluster.map().all_group_bits();
    cluster.restore(&backup).unwrap();
    cluster.settle();
    assert_eq!(cluster.map().all_group_bits(), before);
    create(&mut cluster, "pool-0/a").unwrap();
    cluster.order(Order::Volume { name: "a".into(), order: VolumeOrder::Delete });
}

#[test]
fn a_pool_that_a_restore_has_left_out_is_not_founded_over_its_disks() {
    let mut cluster = awaiting_a_pool();
    let backup = add_pool(&mut cluster);
    create(&mut cluster, "pool-0/a").unwrap();
    let guest = cluster.open(gateway(0), "a");
    assert!(cluster.perform(guest, Intent::Write, 0..BLOCK_SECTORS).done().is_some());
    cluster.hang_up(guest);
    cluster.restore_without(&backup, &LATER, RestoreOptions::default()).unwrap();
    cluster.run_for(seconds(5));
    LATER.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.map().groups.pools().count(), 1);
    assert!(!LATER.into_iter().any(|node| cluster.is_running(node)));
    cluster.restore(&backup).unwrap();
    cluster.settle();
    assert_eq!(cluster.map().groups.pools().count(), 2);
}

#[test]
fn a_newer_pool_that_is_lost_can_be_given_up_with_the_volume_that_had_moved_there() {
    let mut cluster = awaiting_a_pool();
    create(&mut cluster, "a").unwrap();
    let backup = add_pool(&mut cluster);
    cluster.order(Order::Volume { name: "a".into(), order: VolumeOrder::Move("pool-0".into()) });
    cluster.run_for(seconds(5));
    LATER.into_iter().for_each(|node| cluster.replace_disk(node, None));
    assert!(matches!(cluster.restore(&backup), Err(RestoreError::UnknownPool(_))));
    let options = RestoreOptions { give_up_lost_groups: true, ..RestoreOptions::default() };
    cluster.restore_without(&backup, &[], options).unwrap();
    cluster.settle();
    assert_eq!(names_in(&mut cluster, "pool-0"), ["a"]);
}

#[test]
fn a_mistyped_pool_in_a_backup_gives_way_to_the_one_that_has_taken_its_number() {
    let spec = Spec { nodes: 4, pools: [4..5, 5..8].into(), ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let mistyped = cluster.add_node();
    assert!(cluster.run_until(seconds(20), |it| it.map().nodes.contains_key(&mistyped)));
    let backup = back_up(&mut cluster);
    cluster.kill(mistyped);
    cluster.run_for(seconds(5));
    cluster.order_node(mistyped, NodeOrder::Remove);
    add_pool(&mut cluster);
    let options = RestoreOptions { forget_missing: true, ..RestoreOptions::default() };
    cluster.restore_without(&backup, &[mistyped], options).unwrap();
    cluster.settle();
    create(&mut cluster, "pool-1/a").unwrap();
}

/// Writes a block of the volume `a`, and reads all that may have been written.
fn use_volume(cluster: &mut Cluster, dice: &mut Dice) {
    let guest = cluster.open(gateway(0), "a");
    let block = |at: u64| at / 4 * CHUNK_SECTORS + at % 4 * BLOCK_SECTORS;
    let first = block(dice.among(0..=15));
    for (intent, first) in
        (0..16).map(|at| (Intent::Read, block(at))).chain([(Intent::Write, first)])
    {
        assert!(cluster.perform(guest, intent, first..first + BLOCK_SECTORS).done().is_some());
    }
    cluster.hang_up(guest);
    cluster.run_for(millis(dice.pick(&[5, 50, 2000])));
}

/// The backup is from before any of the moves, rollbacks and deaths, or from among them.
#[test]
fn a_volume_keeps_its_bytes_and_its_terms_through_moves_deaths_and_a_restore() {
    let mut moves = 0;
    for seed in 0..60 {
        let (mut cluster, mut dice) = (two_pools(seed, 1), Dice::new(seed));
        let change = |order| Order::Volume { name: "a".into(), order };
        cluster.create_volume("a", 4 * CHUNK_SIZE, false);
        cluster.order(change(VolumeOrder::AllowHost("nqn.old".into())));
        let (backup_at, mut backup, mut pools) = (dice.below(5), None, ["pool-0", "default"]);
        let (mut has_snapshot, mut taken) = (false, 0);
        let about = |name: u32, order| Order::Snapshot {
            volume: "a".into(),
            name: name.to_string(),
            order,
        };
        for step in 0..10 {
            use_volume(&mut cluster, &mut dice);
            if step == backup_at {
                backup =
                    Some(cluster.ask(Request::Query(Query::Backup { even_if_outdated: false })));
                cluster.order(change(VolumeOrder::DisallowHost("nqn.old".into())));
            }
            match dice.below(4) {
                0 if has_snapshot => {
                    cluster.order(about(taken, SnapshotOrder::Rollback));
                    let now = cluster.now();
                    cluster.history.genealogy.note_rollback(&format!("a@{taken}"), now);
                }
                1 => {
                    (has_snapshot, taken) = (true, taken + 1);
                    let (name, began) = (format!("a@{taken}"), cluster.now());
                    cluster.order(about(taken, SnapshotOrder::Create));
                    let now = cluster.now();
                    cluster.history.genealogy.note_snapshot(&name, began..now);
                    let reader = cluster.open(gateway(0), &name);
                    for first in (0..4).map(|chunk| chunk * CHUNK_SECTORS) {
                        cluster.perform(reader, Intent::Read, first..first + 4 * BLOCK_SECTORS);
                    }
                    cluster.hang_up(reader);
                }
                _ => {
                    cluster.order(change(VolumeOrder::Move(pools[0].into())));
                    (has_snapshot, moves) = (false, moves + 1);
                    pools.reverse();
                    let victim = dice.pick_from(cluster.peers()).unwrap();
                    cluster.kill(victim);
                    cluster.run_for(millis(dice.pick(&[1, 500])));
                    cluster.start(victim);
                    cluster.run_for(millis(dice.pick(&[500, 3000])));
                }
            }
        }
        let Some(Ok(Reply::Backup(backup))) = backup else { panic!("{backup:?}") };
        cluster.restore(&backup).unwrap();
        cluster.settle();
        cluster.order(change(VolumeOrder::ForgetGuests));
        use_volume(&mut cluster, &mut dice);
        cluster.run_for(seconds(10));
        use_volume(&mut cluster, &mut dice);
        cluster.history.check();
        assert!(names_in(&mut cluster, pools[1]).contains(&"a".into()), "seed {seed}");
        let detail = cluster.ask(Request::Query(Query::Volume { name: "a".into() }));
        let Ok(Reply::Volume(detail)) = detail else { panic!("{detail:?}") };
        assert_eq!((detail.parent, detail.nvme_hosts), (None, Vec::new()), "seed {seed}");
    }
    assert!(moves > 200, "{moves}");
}

fn verdicts(cluster: &mut Cluster) -> Vec<u32> {
    cluster.status().unwrap().nodes.iter().map(|it| it.times_sidelined).collect()
}

#[test]
fn a_pool_twenty_times_slower_has_no_node_sidelined_and_a_sick_one_in_it_is() {
    for seed in 0..2 {
        let mut cluster = two_pools(seed, 20);
        cluster.make_volumes_in(None);
        let profile = Profile { requests_per_second: 1500.0, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        assert!(cluster.pools().iter().all(|pool| pool.volumes > 0));
        load.prefill(&mut cluster);
        load.run(&mut cluster, seconds(30));
        assert_eq!(verdicts(&mut cluster), [0; 12], "seed {seed}");
        cluster.afflict(NodeId(1), Some(DiskFault::Slow(millis(20))));
        cluster.afflict(NodeId(7), Some(DiskFault::Slow(millis(100))));
        load.run(&mut cluster, seconds(20));
        assert_eq!(verdicts(&mut cluster), [0, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0], "seed {seed}");
    }
}

/// The default pool's p99 while `trouble` and eight floods strike the other, against its p99 before.
/// All share one lane.
fn p99_beside(intent: Intent, blocks: u64, trouble: impl Fn(&mut Cluster)) -> f64 {
    let mut cluster = two_pools(0, 20);
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.prefill(&mut cluster);
    cluster.make_volumes_in(Some("pool-0"));
    let flood =
        Flood { intent, blocks, depth: 256, sequential: false, chunks: 8, blocks_per_chunk: 32 };
    (0..8).for_each(|_| _ = load.add_flood(&mut cluster, gateway(0), flood));
    let p99 = |all: Samples| -> Duration { all.filter(|it| it.volume < TENANTS).quantile(0.99) };
    let before = p99(load.run(&mut cluster, seconds(3)));
    trouble(&mut cluster);
    load.start_floods(&mut cluster);
    let during = p99(load.run(&mut cluster, seconds(3)));
    println!("{during:?} against {before:?}");
    during.div_duration_f64(before)
}

#[test]
fn an_overloaded_pool_does_not_slow_its_neighbour() {
    for (intent, blocks) in [(Intent::Write, 1), (Intent::Read, 1), (Intent::Write, 32)] {
        let ratio = p99_beside(intent, blocks, |_| {});
        assert!(ratio < 1.25, "{ratio} beside {intent:?} of {blocks} blocks");
    }
}

#[test]
fn nor_does_one_that_is_dead_or_silent() {
    let dead = p99_beside(Intent::Write, 32, |it| others().for_each(|node| it.kill(node)));
    let silent = p99_beside(Intent::Read, 1, |it| others().for_each(|node| it.pause(node)));
    assert!(dead < 1.25 && silent < 1.25, "{dead}, {silent}");
}

#[test]
fn seeds_pass_with_pools_among_every_other_fault() {
    let firsts = [
        (0, 150),
        (FIRST_SNAPSHOT_SEED, 150),
        (FIRST_DATAGRAM_SEED, 25),
        (FIRST_VM_SEED, 25),
        (FIRST_RESTORE_SEED + FIRST_SNAPSHOT_SEED, 25),
    ];
    let seeds = firsts.into_iter().flat_map(|(first, count)| first..first + count);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = search(seeds.map(|seed| FIRST_POOL_SEED + seed), cores, 10);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for deed in ["deed Clone", "deed Move", "deed Flatten", "vm RestoreMonitors"] {
        assert!(summary.reached.contains_key(deed), "no seed reached {deed}");
    }
}
