//! A volume whose snapshots have all been deleted takes and frees space as one that never had any.

use ballast_map::CHUNK_SIZE;
use ballast_monitor::admin::{Order, SnapshotOrder, VolumeOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Route, Spec, gateway, seconds};

use crate::script::{Script, VOLUME, block};

fn snapshot(cluster: &mut Cluster, name: &str, order: SnapshotOrder) {
    cluster.order(Order::Snapshot { volume: VOLUME.into(), name: name.into(), order });
    cluster.run_for(seconds(10));
}

fn trim(s: &mut Script, at: u64) {
    let guest = s.guest;
    assert!(s.perform(guest, Intent::Zero, block(0, at)).done().is_some());
    s.read(block(0, at));
}

fn taken(s: &mut Script) -> u32 {
    s.run_for(seconds(5));
    s.node(s.cast[0]).expect("it is up").store().taken_segments()
}

#[test]
fn trims_in_a_chunk_that_was_first_written_under_a_snapshot_take_nothing_and_free_all() {
    let mut s = Script::exclusive();
    snapshot(&mut s, "one", SnapshotOrder::Create);
    s.write(block(0, 0));
    snapshot(&mut s, "one", SnapshotOrder::Delete);
    trim(&mut s, 100);
    assert_eq!(taken(&mut s), 1);
    trim(&mut s, 0);
    assert_eq!(taken(&mut s), 0);
    s.history.check();
}

#[test]
fn a_trim_of_what_no_layer_has_takes_nothing_even_beside_a_snapshot() {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    snapshot(&mut s, "one", SnapshotOrder::Create);
    trim(&mut s, 100);
    assert_eq!(taken(&mut s), 1);
    s.history.check();
}

#[test]
fn a_mask_goes_with_the_last_snapshot_that_lay_beneath_it() {
    let mut s = Script::exclusive();
    snapshot(&mut s, "one", SnapshotOrder::Create);
    s.write(block(0, 0));
    snapshot(&mut s, "two", SnapshotOrder::Create);
    trim(&mut s, 0);
    ["one", "two"].into_iter().for_each(|it| snapshot(&mut s, it, SnapshotOrder::Delete));
    assert_eq!(taken(&mut s), 0);
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn in_a_full_cluster_it_can_overwrite_all_that_it_has() {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(256);
    let mut cluster = Cluster::serving(Spec { nodes: 3, store, disk_bytes, ..Spec::default() });
    let [guest, filler] = [VOLUME, "filler"].map(|name| {
        cluster.create_volume(name, 256 * CHUNK_SIZE, false);
        cluster.open(gateway(0), name)
    });
    let write = |it: &mut Cluster, guest, at| it.perform(guest, Intent::Write, at).done().is_some();
    assert!((0..20).all(|chunk| write(&mut cluster, guest, block(chunk, 0))));
    snapshot(&mut cluster, "one", SnapshotOrder::Create);
    assert!((0..20).all(|chunk| write(&mut cluster, guest, block(chunk, 100))));
    assert!(!(0..256).all(|chunk| write(&mut cluster, filler, block(chunk, 0))));
    snapshot(&mut cluster, "one", SnapshotOrder::Delete);
    assert!((0..20).all(|chunk| write(&mut cluster, guest, block(chunk, 0))));
    cluster.history.check();
}

#[test]
fn trims_beside_the_masks_of_a_flattened_clone_free_their_segment() {
    let mut s = Script::exclusive();
    snapshot(&mut s, "one", SnapshotOrder::Create);
    snapshot(&mut s, "one", SnapshotOrder::Clone(vec!["clone".into()]));
    let guest = s.open(gateway(0), "clone");
    s.guest = guest;
    assert!(s.perform(guest, Intent::Zero, 0..block(0, 63).end).done().is_some());
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.run_for(seconds(30));
    s.write(block(0, 0));
    trim(&mut s, 0);
    assert_eq!(taken(&mut s), 0);
}

#[test]
fn a_mask_stays_though_its_layer_had_nothing_beneath_it_at_an_earlier_trim() {
    let mut s = Script::shared();
    let (guest, other) = (s.guest, s.open(gateway(1), VOLUME));
    snapshot(&mut s, "one", SnapshotOrder::Create);
    // This gateway's floor stays above the other's.
    for monitor in Vec::from_iter(s.monitors()) {
        s.lose(Route::between(monitor, gateway(0)));
    }
    trim(&mut s, 100);
    let (volume, name) = (VOLUME.into(), "one".into());
    s.order(Order::Snapshot { volume, name, order: SnapshotOrder::Delete });
    s.run_for(seconds(1));
    assert!(s.perform(other, Intent::Write, block(0, 0)).done().is_some());
    assert!(s.perform(guest, Intent::Zero, block(0, 0)).done().is_some());
    s.run_for(seconds(1));
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn a_clones_trim_of_what_nobody_has_written_takes_nothing() {
    let mut s = Script::exclusive();
    snapshot(&mut s, "one", SnapshotOrder::Create);
    snapshot(&mut s, "one", SnapshotOrder::Clone(vec!["clone".into()]));
    s.guest = s.open(gateway(0), "clone");
    s.write(block(0, 0));
    trim(&mut s, 100);
    let (guest, first) = (s.guest, block(0, 200).start + 1);
    assert!(s.perform(guest, Intent::Zero, first..first + 8).done().is_some());
    assert_eq!(taken(&mut s), 1);
}
