//! Floods share the cluster fairly, and keep neither quiet tenants nor each other waiting.

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId};
use ballast_monitor::admin::{Order, VolumeOrder};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::flood::{Kind, Trial};
use ballast_sim::repair::Hardware;
use ballast_sim::world::{
    Cluster, Cut, DiskFault, Latency, Route, Spec, gateway, micros, millis, seconds,
};
use ballast_wire::control::Limits;
use ballast_wire::share::Weight;

fn trial(kind: Kind, floods: usize) -> Trial {
    let (hardware, length) = (Hardware::Usual, seconds(1));
    Trial { kind, floods, hardware, requests_per_second: 4000.0, length, seed: 0 }
}

#[test]
fn quiet_tenants_stay_within_twice_their_p99_and_equal_floods_keep_equal_halves() {
    let outcome = trial(Kind::SmallWrites, 8).run();
    assert!(outcome.during < 2.0 && outcome.evenness > 0.8, "{outcome}");
    assert!(outcome.among_others > outcome.alone / 2.0, "{outcome}");
}

#[test]
fn floods_share_by_their_weights() {
    let (mut cluster, mut load) = trial(Kind::SmallWrites, 4).prepare();
    let order = VolumeOrder::Limit(Limits { weight: Weight(200), ..Limits::default() });
    cluster.order(Order::Volume { name: "flood-16".into(), order });
    load.start_floods(&mut cluster);
    load.run(&mut cluster, seconds(1));
    let samples = load.run(&mut cluster, millis(500));
    let served = |volume| samples.filter(|it| it.volume == volume).0.len() as f64;
    let ratio = served(16) / served(17);
    assert!((1.6..2.4).contains(&ratio), "{ratio}");
}

/// Latency that no flood causes must not be fought until an ordinary tenant is held below its load.
#[test]
fn a_machine_that_turns_noisy_during_a_flood_starves_nobody() {
    let (mut cluster, mut load) = trial(Kind::SmallWrites, 4).prepare();
    load.run(&mut cluster, seconds(1));
    load.start_floods(&mut cluster);
    load.run(&mut cluster, millis(200));
    for node in cluster.nodes().collect::<Vec<_>>() {
        cluster.cpu(node).wake = Latency { spread: micros(500), ..Latency::default() };
    }
    let quiet = load.run(&mut cluster, seconds(3)).filter(|it| it.volume < 16);
    assert!(quiet.quantile(1.0) < millis(100), "{:?}", quiet.quantile(1.0));
}

/// After a stall every volume has a backlog, as a flood does.
#[test]
fn tenants_work_off_a_stall_on_a_machine_that_stays_slow() {
    let (mut cluster, mut load) = trial(Kind::SmallWrites, 0).prepare();
    load.profile.requests_per_second = 12_000.0;
    load.run(&mut cluster, seconds(2));
    let nodes: Vec<_> = cluster.nodes().collect();
    nodes.iter().for_each(|node| cluster.afflict(*node, Some(DiskFault::Hang)));
    load.run(&mut cluster, millis(100));
    nodes.iter().for_each(|node| cluster.afflict(*node, Some(DiskFault::Slow(millis(2)))));
    load.run(&mut cluster, seconds(1));
    let longest = load.run(&mut cluster, seconds(1)).quantile(1.0);
    assert!(longest < millis(50), "{longest:?}");
}

#[test]
fn trims_are_slowed_to_what_checkpoints_can_do() {
    let (mut cluster, mut load) = trial(Kind::Trims, 8).prepare();
    load.profile.requests_per_second = 1.0;
    load.start_floods(&mut cluster);
    for _ in 0..20 {
        load.run(&mut cluster, millis(25));
        let behind = cluster.nodes().map(|node| cluster.node(node).unwrap().store().arrears());
        assert!(behind.fold(0.0, f64::max) <= 3.0);
    }
}

#[test]
fn a_stalled_group_does_not_block_its_volumes_other_requests() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let whole = |chunk: u32| u64::from(chunk) * CHUNK_SECTORS..u64::from(chunk + 1) * CHUNK_SECTORS;
    cluster.perform(guest, Intent::Write, whole(0));
    let volume = cluster.nodes().map(|it| cluster.node(it).unwrap().store().latest_volume()).max();
    let members = |chunk| -> Vec<NodeId> {
        let id = cluster.map().group_of(ChunkKey::new(volume.unwrap(), chunk));
        cluster.map().group(id).unwrap().acting.to_vec()
    };
    let (primary, backup) = (members(0)[0], members(0)[1]);
    let is_beside =
        |chunk: &u32| members(*chunk)[0] == primary && !members(*chunk).contains(&backup);
    let other = (1..64).find(is_beside).expect("the primary leads a group without that backup");

    // With no monitor, nothing can drop the backup.
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|monitor| cluster.kill(monitor));
    cluster.cut(Route::towards(backup), Cut::Holds);
    let stalled = [(); 2].map(|()| cluster.submit(guest, Intent::Write, whole(0)));
    let beside = cluster.submit(guest, Intent::Write, whole(other));
    cluster.run_for(millis(200));
    assert!(cluster.history.request(beside).done().is_some());
    assert!(stalled.iter().all(|number| cluster.history.request(*number).answer.is_none()));

    cluster.mend_all();
    assert!(cluster.run_until(seconds(10), |it| it.waiting().next().is_none()));
    cluster.history.check();
}
