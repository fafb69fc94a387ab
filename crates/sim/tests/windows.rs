//! What volumes' windows must spare: a modest tenant, a stalled group's neighbours, what is merely slow,
//! and healthy nodes.

use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, VolumeId};
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use ballast_sim::flood::{Kind, Trial};
use ballast_sim::load::{Flood, Load, Profile, Samples};
use ballast_sim::repair::Hardware;
use ballast_sim::world::{
    Cluster, Cut, DiskFault, DiskModel, Route, Spec, gateway, micros, millis, seconds,
};
use ballast_wire::Message;
use ballast_wire::share::{Demand, MAX_WEIGHT, Weight};
use rayon::prelude::*;

/// Nodes that can serve under 3,000 requests a second, and are offered 6,000.
fn overloaded(seed: u64, skewed: bool) -> (Cluster, Load) {
    let spec = Spec { seed, gateways: 2, ..Spec::default() };
    overloaded_by(spec, skewed, |cluster, node| cluster.cpu(node).each_input = micros(500))
}

fn overloaded_by(spec: Spec, skewed: bool, limit: fn(&mut Cluster, NodeId)) -> (Cluster, Load) {
    let mut cluster = Cluster::serving(spec);
    let profile = Profile { requests_per_second: 100.0, skewed, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    for node in cluster.nodes().collect::<Vec<_>>() {
        limit(&mut cluster, node);
    }
    load.run(&mut cluster, seconds(2));
    load.profile.requests_per_second = 6000.0;
    (cluster, load)
}

/// Most seeds are spared whatever goes wrong at the onset, so it takes many.
#[test]
fn a_volume_that_asks_for_less_than_its_share_does_not_wait_for_the_backlog() {
    (0..256).into_par_iter().for_each(|seed| {
        let (mut cluster, mut load) = overloaded(seed, true);
        load.run(&mut cluster, seconds(3));
        let samples = load.run(&mut cluster, seconds(2));
        let median = |volume| samples.filter(|it| it.volume == volume).quantile(0.5);
        assert!(median(0) > seconds(2), "there is no backlog: {:?}", median(0));
        assert!(median(15) < millis(200), "in seed {seed} it waits {:?}", median(15));
    });
}

/// About one seed in fifty shows it, so it takes many to do so surely.
#[test]
#[should_panic = "known issue health3-5"]
fn an_overload_of_narrow_links_does_not_begin_with_a_collapse() {
    let has_collapsed = |seed: &u64| {
        let spec = Spec { seed: *seed, gateways: 2, datagrams: Some(8972), ..Spec::default() };
        let (mut cluster, mut load) = overloaded_by(spec, true, |cluster, node| {
            cluster.network.port(node).bytes_per_second = Some(4 << 20);
        });
        load.run(&mut cluster, seconds(3));
        load.run(&mut cluster, seconds(2)).filter(|it| it.volume == 15).quantile(0.5) >= millis(200)
    };
    let seed = (0..512).into_par_iter().find_any(has_collapsed);
    assert!(seed.is_none(), "known issue health3-5: seed {seed:?}");
}

/// Several nodes lag in its first moments, and the others take over their groups.
#[test]
fn an_overload_does_not_leave_the_primaries_on_a_few_nodes() {
    for seed in 0..8 {
        let (mut cluster, mut load) = overloaded(seed, true);
        load.run(&mut cluster, seconds(3));
        assert!(cluster.map().groups.iter().all(|it| it.primary() == it.home[0]), "seed {seed}");
    }
}

/// The backlog grows by half a second in every second, and none of it may reach the nodes.
#[test]
fn an_overload_waits_at_the_gateways_from_its_start() {
    let mut modest = Samples::default();
    for seed in 0..16 {
        let (mut cluster, mut load) = overloaded(seed, true);
        load.run(&mut cluster, seconds(3));
        let samples = load.run(&mut cluster, seconds(2));
        assert!(samples.0.len() > 3000, "seed {seed} collapsed to {} answers", samples.0.len());
        modest.0.extend(samples.filter(|it| it.volume == 15).0);
    }
    assert!(modest.quantile(0.5) < millis(200), "{:?}", modest.quantile(0.5));
}

#[test]
fn a_stalled_group_does_not_fill_its_volumes_window() {
    let (mut cluster, mut load) = overloaded(0, false);
    cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let block = |chunk: u32| u64::from(chunk) * CHUNK_SECTORS;
    let block = |chunk| block(chunk)..block(chunk) + BLOCK_SECTORS;
    cluster.perform(guest, Intent::Write, block(0));
    let volume = cluster.nodes().map(|it| cluster.node(it).unwrap().store().latest_volume()).max();
    load.run(&mut cluster, seconds(2));
    let members = |chunk| -> Vec<NodeId> {
        let id = cluster.map().group_of(ChunkKey::new(volume.unwrap(), chunk));
        cluster.map().group(id).unwrap().acting.to_vec()
    };
    let backup = members(0)[1];
    let other = (1..64).find(|chunk| !members(*chunk).contains(&backup)).unwrap();
    let hears_window = cluster.submit(guest, Intent::Write, block(other));
    while cluster.history.request(hears_window).done().is_none() {
        load.run(&mut cluster, millis(10));
    }

    // With no monitor, nothing can drop the backup.
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|monitor| cluster.kill(monitor));
    cluster.cut(Route::towards(backup), Cut::Holds);
    let stalled = [(); 32].map(|()| cluster.submit(guest, Intent::Write, block(0)));
    let beside = cluster.submit(guest, Intent::Write, block(other));
    load.run(&mut cluster, millis(500));
    assert!(cluster.history.request(beside).done().is_some());
    assert!(stalled.iter().all(|number| cluster.history.request(*number).answer.is_none()));
}

/// The longest wait in three seconds of an ordinary load, once something has turned slow.
fn longest_after(slow_down: impl FnOnce(&mut Cluster)) -> Duration {
    let mut cluster = Cluster::serving(Spec { nodes: 9, ..Spec::default() });
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.prefill(&mut cluster);
    load.run(&mut cluster, seconds(1));
    slow_down(&mut cluster);
    load.run(&mut cluster, seconds(3)).quantile(1.0)
}

#[test]
fn slow_disks_are_not_taken_for_a_queue() {
    let longest = longest_after(|cluster| {
        for node in cluster.nodes().collect::<Vec<_>>() {
            cluster.afflict(node, Some(DiskFault::Slow(millis(50))));
        }
    });
    assert!(longest < millis(200), "{longest:?}");
}

#[test]
fn nor_is_a_distant_gateway() {
    let longest = longest_after(|cluster| cluster.network.port(gateway(0)).delay = millis(100));
    assert!(longest < millis(300), "{longest:?}");
}

#[test]
fn large_floods_on_narrow_links_get_nobody_sidelined() {
    let (kind, hardware, length) = (Kind::LargeWrites, Hardware::Links, seconds(8));
    let trial = Trial { kind, floods: 8, hardware, requests_per_second: 1.0, length, seed: 0 };
    let (mut cluster, mut load) = trial.prepare();
    load.run(&mut cluster, seconds(2));
    load.start_floods(&mut cluster);
    load.run(&mut cluster, length);
    let answer = cluster.ask(Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(mut events)) = answer else { panic!("the monitors answered {answer:?}") };
    events.retain(|event| [EventKind::Down, EventKind::Sidelined].contains(&event.kind));
    assert!(events.is_empty(), "{events:?}");
}

/// There is no overload here, so no node names a limit.
#[test]
fn a_deep_queue_for_stalled_groups_does_not_use_up_the_opening() {
    for (depth, blocks) in [(250, 1), (1000, 1), (8, 64), (1, 1024)] {
        let mut cluster = Cluster::serving(Spec::default());
        cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
        let guest = cluster.open(gateway(0), "disk");
        let write = |cluster: &mut Cluster, chunk: u32, first: u64, blocks: u64| {
            let start = u64::from(chunk) * CHUNK_SECTORS + first * BLOCK_SECTORS;
            cluster.submit(guest, Intent::Write, start..start + blocks * BLOCK_SECTORS)
        };
        let group = |chunk| cluster.map().group_of(ChunkKey::new(VolumeId(1), chunk));
        let members = |chunk| &cluster.map().group(group(chunk)).unwrap().acting;
        let backup = members(0)[1];
        let (stalled, sound): (Vec<_>, Vec<_>) =
            (0..64).partition(|chunk| members(*chunk).contains(&backup));
        cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));

        // A short stall comes first, whose round trip must not pass for a queue's.
        cluster.cut(Route::towards(backup), Cut::Holds);
        write(&mut cluster, 0, 0, 1);
        cluster.run_for(millis(400));
        cluster.mend_all();
        cluster.run_for(millis(300));
        cluster.cut(Route::towards(backup), Cut::Holds);
        for (number, chunk) in (0..depth).zip(stalled[..6].iter().cycle()) {
            write(&mut cluster, *chunk, number * blocks, blocks);
        }
        cluster.run_for(millis(1));
        let beside: Vec<_> = (0..8).map(|at| write(&mut cluster, sound[0], at, 1)).collect();
        cluster.run_for(millis(200));
        let is_done = |number| cluster.history.request(number).done().is_some();
        assert!(beside.into_iter().all(is_done), "they wait behind {depth} of {blocks} blocks");
        assert_eq!(cluster.waiting().count() as u64, depth);
    }
}

/// How many of a busy volume's writes are answered in two seconds, beside a gateway that tells this `lie`.
fn served_beside(lie: fn(&mut Demand)) -> usize {
    let disk = DiskModel::around(millis(1));
    let mut cluster =
        Cluster::serving(Spec { gateways: 2, datagrams: None, disk, ..Spec::default() });
    let profile =
        Profile { volumes: 2, requests_per_second: 100.0, skewed: false, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    for (number, intent, depth) in [(0, Intent::Write, 16), (1, Intent::Read, 8)] {
        let flood =
            Flood { intent, blocks: 1, depth, sequential: false, chunks: 32, blocks_per_chunk: 4 };
        load.add_flood(&mut cluster, gateway(number), flood);
    }
    load.start_floods(&mut cluster);
    cluster.forger = Some(Box::new(move |from, _, message| match message.clone() {
        Message::Request(mut request) if from == gateway(1).into() => {
            lie(&mut request.demand);
            Some((from, Message::Request(request)))
        }
        _ => None,
    }));
    load.run(&mut cluster, seconds(2));
    load.run(&mut cluster, seconds(2)).filter(|it| it.volume == 2).0.len()
}

fn assert_is_harmless(lie: fn(&mut Demand)) {
    let (usual, served) = (served_beside(|_| {}), served_beside(lie));
    assert!(served * 3 > usual * 2, "it got {served} answers, not {usual}");
}

#[test]
fn a_gateway_that_lies_about_its_queues_does_not_hold_back_anothers_volume() {
    assert_is_harmless(|demand| demand.queued_us = u32::MAX);
}

#[test]
fn nor_does_one_that_lies_about_its_use() {
    assert_is_harmless(|demand| demand.long_used = u32::MAX);
}

#[test]
fn nor_does_one_whose_lies_are_smaller_or_the_other_way() {
    assert_is_harmless(|demand| demand.queued_us = 50_000);
    assert_is_harmless(|demand| demand.long_used = 0);
    assert_is_harmless(|demand| demand.weight = Weight(MAX_WEIGHT));
}
