//! On full disks, overwrites and trims go on, and a node that was away can come back.

use std::collections::BTreeMap;

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, VolumeId};
use ballast_monitor::admin::{Order, Setting, SnapshotOrder};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Connection, Cut, Route, Spec, gateway, millis, seconds};

use crate::script::block;

const CHUNKS: u64 = 256;
const SMALL: NodeId = NodeId(0);

/// Three nodes, of which one has room for about half of the volume's chunks.
fn with_a_small_node(groups: u32) -> (Cluster, Connection) {
    let mut cluster =
        Cluster::serving(Spec { nodes: 3, max_copies_per_node: groups, ..Spec::default() });
    cluster.refit(SMALL, 64 << 20);
    cluster.run_for(seconds(5));
    cluster.create_volume("disk", CHUNKS * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    (cluster, guest)
}

/// Returns the chunks that were written.
fn fill(cluster: &mut Cluster, guest: Connection, chunks: impl Iterator<Item = u64>) -> Vec<u64> {
    chunks
        .filter(|at| cluster.perform(guest, Intent::Write, block(*at, 0)).done().is_some())
        .collect()
}

fn is_idle(cluster: &Cluster) -> bool {
    cluster.waiting().next().is_none()
}

#[test]
fn a_node_can_catch_up_however_much_was_written_in_its_absence() {
    for groups in [1, 16] {
        let (mut cluster, guest) = with_a_small_node(groups);
        let capacity = cluster.node(SMALL).unwrap().store().capacity_segments() as usize;
        cluster.kill(SMALL);
        let written = fill(&mut cluster, guest, 0..CHUNKS).len();
        assert!(
            written >= capacity * 31 / 32,
            "{written} fitted, and there is room for {capacity}"
        );
        let warnings = cluster.status().unwrap().warnings;
        cluster.start(SMALL);
        cluster.run_for(seconds(5));
        cluster.kill(NodeId(1));
        let trim = cluster.submit(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS);
        assert!(
            cluster.run_until(seconds(60), is_idle),
            "the trim waits for the room that it would free"
        );
        assert!(cluster.history.request(trim).done().is_some());
        assert!(warnings.iter().any(|it| it.contains("will be full")), "{warnings:?}");
    }
}

#[test]
fn first_writes_beside_an_absent_node_do_not_depend_on_the_monitors() {
    let (mut cluster, guest) = with_a_small_node(1);
    cluster.kill(SMALL);
    assert_eq!(fill(&mut cluster, guest, 0..8).len(), 8);
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));
    assert_eq!(fill(&mut cluster, guest, 8..100).len(), 92);
}

#[test]
fn a_group_of_two_withdraws_a_write_for_which_its_backup_has_no_room() {
    let (mut cluster, guest) = with_a_small_node(16);
    let other = NodeId(1);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3600))));
    cluster.kill(NodeId(2));
    cluster.run_for(seconds(6));
    let group_of = |at: u64| cluster.map().group_of(ChunkKey::at(VolumeId(1), at * CHUNK_SIZE));
    let is_held = |at: &u64| cluster.map().group(group_of(*at)).unwrap().primary() == other;
    let (held, rest): (Vec<_>, Vec<_>) = (0..CHUNKS).partition(is_held);
    let one_in_each: BTreeMap<_, _> = held[60..].iter().map(|at| (group_of(*at), *at)).collect();
    let old = fill(&mut cluster, guest, held[..60].iter().copied());

    // Entries that were made within the allowance come only when the disk has been filled.
    let late = Route::between(other, SMALL).only("Append");
    cluster.cut(late, Cut::Holds);
    one_in_each.values().for_each(|at| _ = cluster.submit(guest, Intent::Write, block(*at, 0)));
    cluster.run_for(millis(10));
    rest.iter().for_each(|at| _ = cluster.submit(guest, Intent::Write, block(*at, 0)));
    cluster.run_for(millis(500));
    let free = cluster.node(SMALL).unwrap().store().free_segments() as usize;
    assert!(free < one_in_each.len(), "{free} segments are room for all that is late");
    cluster.mend(late);
    let began = cluster.now();
    assert!(cluster.run_until(seconds(60), is_idle), "{}", cluster.describe());
    assert!(cluster.now() - began < seconds(1), "it took {:?}", cluster.now() - began);
    assert_eq!(fill(&mut cluster, guest, old.iter().copied()), old);
    assert!(cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS).done().is_some());
    cluster.history.check();
}

fn free_segments(cluster: &mut Cluster) -> u32 {
    cluster.run_for(seconds(3));
    cluster.node(SMALL).unwrap().store().free_segments()
}

#[test]
fn trimming_a_clone_takes_room_only_where_its_parent_has_data() {
    let (mut cluster, parent) = with_a_small_node(16);
    fill(&mut cluster, parent, [7].into_iter());
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["clone".into()])] {
        cluster.order(Order::Snapshot { volume: "disk".into(), name: "s".into(), order });
    }
    let (guest, before) = (cluster.open(gateway(0), "clone"), free_segments(&mut cluster));
    fill(&mut cluster, guest, [9].into_iter());
    assert!(cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS).done().is_some());
    assert_eq!(
        free_segments(&mut cluster),
        before - 2,
        "one chunk hides the parent's, and one was written"
    );
    [7, 9].into_iter().for_each(|at| _ = cluster.perform(guest, Intent::Read, block(at, 0)));
    cluster.history.check();
}

#[test]
fn a_chunk_that_is_trimmed_in_parts_is_freed() {
    let (mut cluster, guest) = with_a_small_node(16);
    let before = free_segments(&mut cluster);
    for chunk in fill(&mut cluster, guest, 0..32) {
        assert!(cluster.perform(guest, Intent::Zero, block(chunk, 0)).done().is_some());
    }
    assert_eq!(free_segments(&mut cluster), before);
    assert!(cluster.is_clean());
}
