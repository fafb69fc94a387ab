//! Many groups with large writes at once, which fill every node's room for tails.

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, VolumeId};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Dice, DiskFault, Route, Spec, gateway, millis, seconds};

#[test]
fn groups_whose_tails_fill_the_disks_do_not_wait_for_each_other() {
    [6, 7, 10, 11].into_iter().for_each(stall_over_and_over);
}

fn stall_over_and_over(seed: u64) {
    let mut dice = Dice::new(seed);
    let spec = Spec { seed, max_copies_per_node: 128, gateways: 2, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3))));
    let profile = Profile {
        volumes: 4,
        blocks_per_chunk: 64,
        blocks_per_request: dice.pick(&[8, 32, 64]),
        requests_per_second: 400.0,
        skewed: false,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, millis(300));
    for _ in 0..8 {
        let [one, other] = [(); 2].map(|()| NodeId(dice.below(6).exact::<u32>()));
        match dice.below(3) {
            0 => cluster.pause(one),
            1 => cluster.afflict(one, Some(DiskFault::Hang)),
            _ => cluster.kill(one),
        }
        load.run(&mut cluster, dice.up_to(millis(600)));
        let stop = if dice.chance(0.5) { Cluster::kill } else { Cluster::pause };
        stop(&mut cluster, other);
        load.run(&mut cluster, dice.up_to(millis(600)));
        if dice.chance(0.5) {
            cluster.kill(one);
        }
        for node in [one, other] {
            cluster.afflict(node, None);
            cluster.resume(node);
            cluster.start(node);
        }
        load.run(&mut cluster, dice.up_to(millis(200)));
    }
    let is_served = cluster.run_until(seconds(30), |it| it.waiting().next().is_none());
    assert!(is_served, "seed {seed}: requests are left waiting\n{}", cluster.describe());
    cluster.history.check();
}

fn large_writes(volumes: usize, blocks: u64, requests_per_second: f64) -> Profile {
    Profile {
        volumes,
        chunks_per_volume: 16,
        blocks_per_chunk: 64,
        blocks_per_request: blocks,
        requests_per_second,
        write_share: 1.0,
        skewed: false,
        ..Profile::default()
    }
}

fn assert_served(cluster: &mut Cluster, patience: u64) {
    let is_served = cluster.run_until(seconds(patience), |it| it.waiting().next().is_none());
    assert!(is_served, "after {patience} s: {:?}", cluster.status().expect("a quorum").groups);
    cluster.history.check();
}

#[test]
fn bursts_of_large_writes_do_not_jam_the_smallest_disks() {
    for nodes in [3, 9] {
        let mut cluster =
            Cluster::serving(Spec { gateways: nodes, ..Spec::as_shipped(nodes, 64 << 20) });
        let profile = large_writes(32 * nodes as usize, 64, 100_000.0 * f64::from(nodes));
        let mut load = Load::attach(&mut cluster, Profile { chunks_per_volume: 1, ..profile });
        load.prefill(&mut cluster);
        // Every primary makes its entries before it hears of another's.
        let appends = Route::default().only("Append");
        cluster.cut(appends, Cut::Holds);
        load.run(&mut cluster, millis(1));
        cluster.run_for(millis(1));
        cluster.mend(appends);
        assert_served(&mut cluster, 10);
    }
}

#[test]
fn full_tails_do_not_shut_out_the_no_op() {
    let mut cluster = Cluster::serving(Spec { gateways: 2, ..Spec::as_shipped(9, 4 << 30) });
    (3..9).for_each(|node| cluster.order_node(NodeId(node), NodeOrder::Drain));
    cluster.settle();
    let mut load = Load::attach(&mut cluster, large_writes(64, 64, 1500.0));
    load.run(&mut cluster, millis(200));
    (0..3).for_each(|it| cluster.afflict(NodeId(it), Some(DiskFault::Hang)));
    load.run(&mut cluster, millis(1500));
    cluster.kill(NodeId(2));
    cluster.run_for(millis(500));
    (0..3).for_each(|it| cluster.afflict(NodeId(it), None));
    cluster.run_for(seconds(3));
    cluster.start(NodeId(2));
    assert_served(&mut cluster, 60);
}

#[test]
fn a_learner_takes_the_whole_tail_of_each_stalled_group() {
    let spec = Spec { racks: 3, gateways: 4, ..Spec::as_shipped(18, 4 << 30) };
    let mut cluster = Cluster::serving(spec);
    let mut load = Load::attach(&mut cluster, large_writes(64, 16, 8000.0));
    // This stands for the time that it takes to fill a disk.
    let copying = Route::out_of(NodeId(0)).only("AskChunks");
    cluster.cut(copying, Cut::Drops);
    cluster.replace_disk(NodeId(0), None);
    cluster.start(NodeId(0));
    cluster.run_for(seconds(1));
    (0..18).filter(|it| it % 3 == 1).for_each(|it| cluster.kill(NodeId(it)));
    load.run(&mut cluster, millis(1500));
    cluster.mend(copying);
    assert_served(&mut cluster, 120);
}

#[test]
fn a_restarted_primary_pulls_no_more_than_its_disk_has_room_for() {
    let mut cluster = Cluster::serving(Spec {
        gateways: 2,
        max_copies_per_node: 512,
        ..Spec::as_shipped(3, 64 << 30)
    });
    let (small, others) = (NodeId(0), [NodeId(1), NodeId(2)]);
    cluster.refit(small, 64 << 20);
    cluster.run_for(seconds(5));
    cluster.settle();
    let profile = Profile { chunks_per_volume: 1, ..large_writes(100, 32, 10_000.0) };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    // With no monitor to drop it, the others make entries that the small disk never hears of.
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));
    cluster.power_off(small);
    load.run(&mut cluster, millis(100));
    others.into_iter().for_each(|node| cluster.power_off(node));
    // The groups of the one that is late get other primaries.
    let prompt: Vec<_> = cluster.peers().filter(|peer| *peer != others[0].into()).collect();
    prompt.into_iter().for_each(|peer| cluster.start(peer));
    cluster.run_for(seconds(10));
    cluster.start(others[0]);
    assert_served(&mut cluster, 60);
}

/// Nodes die in turn while others are peering or joining, and so hold the steps for whole tails.
#[test]
fn failures_that_interrupt_the_taking_of_whole_tails_leave_no_jam() {
    for seed in 0..4 {
        let mut dice = Dice::new(seed);
        let mut cluster =
            Cluster::serving(Spec { seed, gateways: 2, ..Spec::as_shipped(5, 64 << 20) });
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        let profile = Profile { chunks_per_volume: 1, ..large_writes(40, 64, 1000.0) };
        let mut load = Load::attach(&mut cluster, profile);
        for _ in 0..8 {
            let victims = [(); 2].map(|()| NodeId(dice.below(5).exact::<u32>()));
            for node in victims {
                cluster.afflict(node, Some(DiskFault::Hang));
                load.run(&mut cluster, dice.up_to(millis(30)));
                cluster.power_off(node);
            }
            load.run(&mut cluster, dice.up_to(millis(100)));
            cluster.run_for(dice.up_to(seconds(3)));
            for node in victims {
                cluster.afflict(node, None);
                cluster.start(node);
            }
            load.run(&mut cluster, dice.up_to(millis(60)));
        }
        assert_served(&mut cluster, 60);
    }
}

/// Two small disks take whole tails of so many writes, and then lose the other members of those groups.
fn survivors_serve_after(writes: usize) -> bool {
    let spec = Spec { gateways: 8, max_copies_per_node: 32, ..Spec::as_shipped(4, 16 << 30) };
    let mut cluster = Cluster::serving(spec);
    let (small, large) = ([0, 1].map(NodeId), [2, 3].map(NodeId));
    small.into_iter().for_each(|node| cluster.refit(node, 64 << 20));
    cluster.run_for(seconds(5));
    cluster.settle();
    cluster.create_volume("disk", 128 * CHUNK_SIZE, true);
    let guests = Vec::from_iter((0..8).map(|id| cluster.open(gateway(id), "disk")));
    let is_led_by_a_large_one = |chunk: &u64| {
        let id = cluster.map().group_of(ChunkKey::at(VolumeId(1), chunk * CHUNK_SIZE));
        large.contains(&cluster.map().group(id).unwrap().primary())
    };
    let chunks = Vec::from_iter((0..128).filter(is_led_by_a_large_one).take(writes));
    // Nobody is dropped for being slow.
    for kind in ["ProbeDisk", "Delays", "Stragglers", "Complaints", "Stalls", "Waits", "Leave"] {
        cluster.cut(Route::default().only(kind), Cut::Drops);
    }
    let appends = small.map(|node| Route::towards(node).only("Append"));
    appends.into_iter().for_each(|route| cluster.cut(route, Cut::Drops));
    for (chunk, guest) in chunks.iter().zip(guests.iter().cycle()) {
        let start = chunk * CHUNK_SECTORS;
        cluster.submit(*guest, Intent::Write, start..start + 512);
    }
    cluster.run_for(millis(50));
    // In a new interval those tails are needed whole.
    large.into_iter().for_each(|node| cluster.kill(node));
    large.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(millis(300));
    // The small ones are the last to take them, and are slow to acknowledge them.
    small.into_iter().for_each(|node| cluster.afflict(node, Some(DiskFault::Hang)));
    appends.into_iter().for_each(|route| cluster.mend(route));
    cluster.run_for(millis(600));
    large.into_iter().for_each(|node| cluster.kill(node));
    small.into_iter().for_each(|node| cluster.afflict(node, None));
    cluster.run_until(seconds(60), |it| it.waiting().next().is_none())
}

#[test]
#[should_panic = "known issue store-2"]
fn two_survivors_whose_tails_are_full_become_each_other_s_second_copies() {
    assert!(survivors_serve_after(16));
    assert!(survivors_serve_after(64), "known issue store-2: each waits for room on the other");
}
