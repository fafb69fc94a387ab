//! A flattened clone's deleted parent is kept, though a rebuild lacks room.

use ballast_history::Stamp;
use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, VolumeId};
use ballast_monitor::admin::{Order, Setting, SnapshotOrder, VolumeOrder};
use ballast_sim::check::{Intent, fill};
use ballast_sim::world::{Cluster, Spec, gateway, seconds};

use crate::script::block;

const ABSENT: NodeId = NodeId(3);
/// It follows its parent and the snapshot.
const CLONE: VolumeId = VolumeId(3);

/// One node of four is down, and the others have room for the clone or its parent, but not for both.
/// Unless the monitors have recorded what that node holds, they begin a rebuild that cannot end.
fn with_a_kept_parent(is_rebuild_refused: bool) -> Cluster {
    with_its_data_in(0, is_rebuild_refused)
}

/// The parent has written this one block of each chunk.
fn with_its_data_in(place: u64, is_rebuild_refused: bool) -> Cluster {
    let mut cluster =
        Cluster::serving(Spec { max_copies_per_node: 32, ..Spec::as_shipped(4, 128 << 20) });
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3600))));
    cluster.order(Order::Set(Setting::KeepRoom(false)));
    let chunks = u64::from(cluster.node(NodeId(0)).unwrap().store().capacity_segments()) * 53 / 100;
    cluster.create_volume("image", chunks * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "image");
    for chunk in 0..chunks {
        assert!(cluster.perform(guest, Intent::Write, block(chunk, place)).done().is_some());
    }
    cluster.hang_up(guest);
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["vm".into()])] {
        cluster.order(Order::Snapshot { volume: "image".into(), name: "base".into(), order });
    }
    if is_rebuild_refused {
        cluster.run_for(seconds(70));
    }
    cluster.kill(ABSENT);
    for (name, order) in [("vm", VolumeOrder::Flatten), ("image", VolumeOrder::Delete)] {
        cluster.order(Order::Volume { name: name.into(), order });
        cluster.run_for(seconds(30));
    }
    assert_eq!(cluster.status().unwrap().rebuild_obstacle.is_some(), is_rebuild_refused);
    cluster
}

#[test]
#[should_panic = "known issue mends16-2"]
fn a_kept_parent_makes_room_for_the_rebuild_that_it_waits_for() {
    for mut cluster in [true, false].map(with_a_kept_parent) {
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        cluster.run_for(seconds(60));
        let status = cluster.status().unwrap();
        assert!(status.groups.degraded == 0, "known issue mends16-2: {:?}", status.warnings);
    }
}

#[test]
fn it_is_named_meanwhile_and_mends_what_rots_on_the_clone_s_two_copies() {
    let mut cluster = with_a_kept_parent(true);
    let guest = cluster.open(gateway(0), "vm");
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.run_for(seconds(60));
    let warnings = cluster.status().unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("the deleted parent of vm")), "{warnings:?}");
    let bytes = |chunk| fill(Stamp(chunk + 1), block(chunk, 0));
    let is_rescuable = |chunk: &u64| {
        let id = cluster.map().group_of(ChunkKey::at(CLONE, chunk * CHUNK_SIZE));
        cluster.map().group(id).unwrap().home.contains(&ABSENT)
            && !cluster.disk(ABSENT).contents.find(&bytes(*chunk)).is_empty()
    };
    let chunk = (0..16).find(is_rescuable).expect("the absent node has most of the parent");
    for node in (0..3).map(NodeId) {
        let disk = cluster.tamper(node);
        disk.find(&bytes(chunk)).into_iter().for_each(|at| disk.flip_bit(at, 0));
    }
    cluster.start(ABSENT);
    cluster.run_for(seconds(120));
    assert!(cluster.perform(guest, Intent::Read, block(chunk, 0)).done().is_some());
}

/// So many blocks before it in its chunk are lost for good.
fn a_read_waits_for_the_kept_parent_beside(others: u64) {
    const PLACE: u64 = 400;
    let mut cluster = with_its_data_in(PLACE, true);
    let guest = cluster.open(gateway(0), "vm");
    let bytes = |chunk| fill(Stamp(chunk + 1), block(chunk, PLACE));
    let is_rescuable = |chunk: &u64| {
        let id = cluster.map().group_of(ChunkKey::at(CLONE, chunk * CHUNK_SIZE));
        cluster.map().group(id).unwrap().home.contains(&ABSENT)
            && !cluster.disk(ABSENT).contents.find(&bytes(*chunk)).is_empty()
    };
    let chunk = (0..16).find(is_rescuable).expect("the absent node has most of the parent");
    let mut rotten = vec![bytes(chunk)];
    for at in 0..others {
        let stamp = cluster.perform(guest, Intent::Write, block(chunk, at)).stamp().unwrap();
        rotten.push(fill(stamp, block(chunk, at)));
    }
    // The absent node then cannot resume the log, which has those blocks too.
    for _ in 0..100 {
        cluster.perform(guest, Intent::Write, block(chunk, 512).start..block(chunk, 767).end);
    }
    cluster.run_for(seconds(5));
    for node in (0..3).map(NodeId) {
        let disk = cluster.tamper(node);
        let places = Vec::from_iter(rotten.iter().flat_map(|it| disk.find(it)));
        places.into_iter().for_each(|at| disk.flip_bit(at, 0));
    }
    let read = cluster.submit(guest, Intent::Read, block(chunk, PLACE));
    cluster.run_for(seconds(3));
    cluster.start(ABSENT);
    cluster.run_for(seconds(60));
    let read = cluster.history.request(read);
    assert!(read.done().is_some() && read.seen[0] == Stamp(chunk + 1), "{read:?}");
}

#[test]
fn a_read_waits_until_the_kept_parent_has_been_asked() {
    a_read_waits_for_the_kept_parent_beside(0);
}

#[test]
fn even_among_more_lost_blocks_than_a_heartbeat_names() {
    a_read_waits_for_the_kept_parent_beside(300);
}
