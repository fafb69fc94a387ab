//! A repair that cannot go on holds up no other.

use std::ops::Range;

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId};
use ballast_monitor::admin::{Order, Setting};
use ballast_sim::check::{Intent, fill};
use ballast_sim::world::{Cluster, Connection, Cut, DiskFault, Route, Spec, gateway, seconds};
use ballast_wire::Message;
use ballast_wire::control::{QuotaWanted, ToNode};

use crate::script::block;

fn allocate(cluster: &mut Cluster, guest: Connection, chunks: Range<u64>) {
    for chunk in chunks {
        assert!(cluster.perform(guest, Intent::Write, block(chunk, 0)).done().is_some());
    }
}

fn groups_short_of_copies(cluster: &Cluster) -> usize {
    let live = |acting: &[NodeId]| acting.iter().filter(|node| cluster.is_up(**node)).count();
    cluster.map().groups.iter().filter(|group| live(&group.acting) < 3).count()
}

#[test]
fn a_group_that_waits_for_its_dead_holds_up_no_other() {
    let mut cluster = Cluster::serving(Spec { nodes: 8, ..Spec::default() });
    cluster.create_volume("disk", 128 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    allocate(&mut cluster, guest, 1..128);
    let stamp = cluster.perform(guest, Intent::Write, block(0, 0)).stamp().unwrap();
    cluster.run_for(seconds(3));
    let key = ChunkKey::new(cluster.node(NodeId(0)).unwrap().store().latest_volume(), 0);
    let members = cluster.map().group(cluster.map().group_of(key)).unwrap().acting.clone();
    let survivor = cluster.tamper(members[0]);
    let place = *survivor.find(&fill(stamp, block(0, 0))).last().unwrap();
    survivor.flip_bit(place, 1);

    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    members[1..].iter().for_each(|node| cluster.kill(*node));
    cluster.run_for(seconds(30));
    assert_eq!((groups_short_of_copies(&cluster), cluster.stopped_repair()), (1, None));
}

#[test]
fn chunks_that_lack_a_slot_hold_up_none_that_has_one() {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(1024);
    let spec = Spec { nodes: 4, max_copies_per_node: 96, disk_bytes, store, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 2048 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    allocate(&mut cluster, guest, 0..800);

    // Tenants take the room that the rebuild was planned for, as they can if their quotas are wrong.
    cluster.cut(Route::default().only("Quotas"), Cut::Drops);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.cut(Route::default().only("AskChunks"), Cut::Drops);
    cluster.kill(NodeId(3));
    cluster.run_for(seconds(5));
    let nodes = [0, 1, 2].map(NodeId);
    let boundless = nodes.map(|node| (QuotaWanted { node, spent: 0 }, u32::MAX));
    let boundless = Message::ToNode(ToNode::Quotas(boundless.into()));
    let leader = cluster.leader().expect("there is a leader");
    for chunk in 800..1170 {
        nodes.into_iter().for_each(|node| cluster.inject(leader, node, boundless.clone()));
        allocate(&mut cluster, guest, chunk..chunk + 1);
    }
    cluster.mend_all();
    cluster.run_for(seconds(20));
    assert!(groups_short_of_copies(&cluster) > 16, "the rebuild has not run out of room");
    assert_eq!(cluster.stopped_repair(), None);

    cluster.order(Order::Scrub);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.status().unwrap().scrub.nodes_left, 0);
}

#[test]
fn a_source_that_never_answers_holds_up_no_other() {
    let spec = Spec { nodes: 6, max_copies_per_node: 128, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 256 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    allocate(&mut cluster, guest, 0..256);
    cluster.run_for(seconds(3));

    let mute = NodeId(2);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.afflict(mute, Some(DiskFault::SlowReads(seconds(3600))));
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.run_for(seconds(30));
    let of_others = cluster.map().groups.iter().filter(|group| !group.involves(mute));
    for group in of_others {
        assert!(group.acting.is_full() && group.acting.iter().all(|node| cluster.is_up(*node)));
    }
}

#[test]
fn nodes_whose_copies_would_not_fit_elsewhere_hold_up_no_other_rebuild() {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(1024);
    let mut cluster =
        Cluster::serving(Spec { nodes: 13, racks: 3, disk_bytes, store, ..Spec::default() });
    cluster.create_volume("disk", 4096 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    allocate(&mut cluster, guest, 0..3000);
    cluster.run_for(seconds(3));

    // The last is in the one rack of five nodes, and a rack of four can spare none.
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    [1, 2, 4, 12].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.run_for(seconds(10));
    let is_a_home = |node| cluster.map().groups.iter().any(|it| it.home.contains(&NodeId(node)));
    assert_eq!([1, 2, 4, 12].map(is_a_home), [true, true, true, false]);
}
