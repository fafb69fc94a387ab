//! A small cluster keeps room from tenants, so that any two nodes can die.

use std::ops::Range;

use ballast_map::{CHUNK_SIZE, NodeId};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Connection, Spec, gateway, seconds};

use crate::script::block;

/// Each disk has room for 1,024 chunks.
fn serving(nodes: u32, racks: u32) -> (Cluster, Connection) {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(1024);
    let spec =
        Spec { nodes, racks, max_copies_per_node: 128, disk_bytes, store, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 8192 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    (cluster, guest)
}

/// Returns how many were refused.
fn write(cluster: &mut Cluster, guest: Connection, chunks: Range<u64>) -> usize {
    let is_refused =
        |at: &u64| cluster.perform(guest, Intent::Write, block(*at, 0)).done().is_none();
    let refused = chunks.filter(is_refused).count();
    cluster.run_for(seconds(3));
    refused
}

fn stalled_after_two_deaths(cluster: &mut Cluster) -> u32 {
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.run_for(seconds(40));
    cluster.status().expect("there is a quorum").groups.stalled
}

fn warns_of(cluster: &mut Cluster, words: &str) -> bool {
    cluster.status().expect("there is a quorum").warnings.iter().any(|it| it.contains(words))
}

#[test]
fn every_group_takes_writes_again_when_two_nodes_of_a_full_cluster_die() {
    for (nodes, racks) in [(4, 0), (5, 0), (6, 0), (6, 3), (8, 4), (14, 0)] {
        let (mut cluster, guest) = serving(nodes, racks);
        assert!(write(&mut cluster, guest, 0..400 * u64::from(nodes)) > 0);
        assert_eq!(stalled_after_two_deaths(&mut cluster), 0, "of {nodes} nodes in {racks} racks");
    }
}

#[test]
fn second_copies_take_the_reserve_and_not_the_tenants_room() {
    let (mut cluster, guest) = serving(4, 0);
    assert_eq!(write(&mut cluster, guest, 0..850), 0);
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.run_for(seconds(20));
    assert_eq!(write(&mut cluster, guest, 850..930), 0);
}

#[test]
fn status_says_why_a_disk_is_full_early_and_an_operator_can_give_the_reserve_up() {
    let (mut cluster, guest) = serving(4, 0);
    assert!(!warns_of(&mut cluster, "keep-room"));
    assert!(write(&mut cluster, guest, 0..1200) > 0);
    assert!(warns_of(&mut cluster, "73% full"));
    cluster.order(Order::Set(Setting::KeepRoom(false)));
    cluster.run_for(seconds(1));
    assert_eq!(write(&mut cluster, guest, 0..1200), 0);
}

#[test]
fn a_fourth_node_adds_room_to_a_full_cluster() {
    let (mut cluster, guest) = serving(3, 0);
    assert_eq!(write(&mut cluster, guest, 0..950), 0);
    cluster.add_node();
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)));
    assert_eq!(write(&mut cluster, guest, 950..1200), 0);
    assert!(warns_of(&mut cluster, "too full to keep 27% free"));

    assert!(cluster.perform(guest, Intent::Zero, 0..block(600, 0).start).done().is_some());
    cluster.run_for(seconds(20));
    assert_eq!(cluster.map().settings.reserve_percent, 27);
}

/// The data was there before the reserve could be, and does not fit twice on the two disks that are left.
#[test]
#[should_panic = "known issue promises-11a"]
fn no_group_waits_though_the_disks_were_too_full_to_keep_the_reserve() {
    let (mut cluster, guest) = serving(3, 0);
    assert_eq!(write(&mut cluster, guest, 0..950), 0);
    cluster.add_node();
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)));
    write(&mut cluster, guest, 950..1200);
    let stalled = stalled_after_two_deaths(&mut cluster);
    assert!(stalled == 0, "known issue promises-11a: {stalled} groups take no writes");
}

#[test]
fn a_rebuild_onto_four_nodes_does_not_fill_them_for_tenants() {
    let (mut cluster, guest) = serving(5, 0);
    assert_eq!(write(&mut cluster, guest, 0..1000), 0);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.kill(NodeId(4));
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)));
    assert_eq!(write(&mut cluster, guest, 1000..1050), 0);
}

/// Five nodes are 70% full, and four would be 88% full: more than five may be.
#[test]
fn nor_does_a_rebuild_or_a_drain_that_eats_into_the_reserve_that_was_kept() {
    for is_drained in [false, true] {
        let (mut cluster, guest) = serving(5, 0);
        assert_eq!(write(&mut cluster, guest, 0..1190), 0);
        if is_drained {
            cluster.order_node(NodeId(4), NodeOrder::Drain);
        } else {
            cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
            cluster.kill(NodeId(4));
        }
        cluster.run_for(seconds(5));
        assert!(cluster.becomes_clean(seconds(120)));
        assert_eq!(write(&mut cluster, guest, 1190..1220), 0);
        assert!(warns_of(&mut cluster, "too full to keep 27% free"));
    }
}

#[test]
fn status_says_why_a_disk_is_full_early_though_the_reserve_is_too_small() {
    let (mut cluster, guest) = serving(5, 0);
    assert_eq!(write(&mut cluster, guest, 0..1000), 0);
    cluster.order_node(NodeId(4), NodeOrder::Drain);
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)));
    assert!(write(&mut cluster, guest, 1000..1300) > 0);
    assert!(warns_of(&mut cluster, "too full to keep 27% free"));
    let limit = 100 - cluster.map().settings.reserve_percent;
    assert!(warns_of(&mut cluster, &format!("ENOSPC once a disk is {limit}% full")));
}

/// The fourth disk is about a third as large as the others, and they are as full as tenants can make them.
fn filled_beside_a_small_node() -> Cluster {
    let (mut cluster, guest) = serving(4, 0);
    cluster.refit(NodeId(3), 128 << 20);
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)));
    assert!(!warns_of(&mut cluster, "two nodes died"));
    assert!(write(&mut cluster, guest, 0..1200) > 0);
    cluster
}

#[test]
fn status_says_when_the_disks_are_too_unequal_for_the_reserve() {
    assert!(warns_of(&mut filled_beside_a_small_node(), "so unequal"));
}

/// If two of the large disks die, the small one must hold everything.
#[test]
#[should_panic = "known issue promises-11a"]
fn no_group_waits_though_the_disks_are_that_unequal() {
    let stalled = stalled_after_two_deaths(&mut filled_beside_a_small_node());
    assert!(stalled == 0, "known issue promises-11a: {stalled} groups take no writes");
}

#[test]
fn the_reserve_comes_back_with_a_node_that_was_being_rebuilt() {
    let (mut cluster, guest) = serving(5, 0);
    assert_eq!(write(&mut cluster, guest, 0..1190), 0);
    let reserve = |it: &Cluster| it.map().settings.reserve_percent;
    let before = reserve(&cluster);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.kill(NodeId(4));
    cluster.run_for(seconds(5));
    assert!(cluster.becomes_clean(seconds(120)) && reserve(&cluster) < before);
    cluster.start(NodeId(4));
    let is_back = cluster.run_until(seconds(600), |it| reserve(it) == before);
    assert!(is_back, "{}% is kept, and {before}% was", reserve(&cluster));
}
