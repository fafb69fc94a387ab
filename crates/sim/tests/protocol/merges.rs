//! A node misses the merge of a deleted snapshot, and has the one good copy of a block a layer up.

use ballast_history::Stamp;
use ballast_map::{NodeId, Span};
use ballast_monitor::admin::{NodeOrder, Order, SnapshotOrder, VolumeOrder};
use ballast_sim::world::{gateway, seconds};
use ballast_wire::{Blocks, Checksum};

use crate::old_copies::outcome;
use crate::script::{Script, VOLUME, block};

fn snapshot(s: &mut Script, order: SnapshotOrder) {
    s.order(Order::Snapshot { volume: VOLUME.into(), name: "one".into(), order });
}

/// Write 2 replaces the snapshot's first block, and write 3 goes where the snapshot has a hole.
fn merged_without_the_third() -> (Script, [NodeId; 3]) {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    snapshot(&mut s, SnapshotOrder::Create);
    [0, 1].into_iter().for_each(|at| s.write(block(0, at)));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    snapshot(&mut s, SnapshotOrder::Delete);
    s.run_for(seconds(10));
    assert_eq!(s.node(a).expect("it is up").store().used_segments(), 1);
    (s, [a, b, c])
}

fn lose_checksums(s: &mut Script, members: [NodeId; 2]) {
    lose_checksums_in(s, members, 0);
}

fn lose_checksums_in(s: &mut Script, members: [NodeId; 2], layer: u32) {
    for node in members {
        s.patch_layer(node, layer, |_| {
            Blocks::filled(Span { first: 0, count: 2 }, Checksum::DAMAGED)
        });
        s.until_active(&members);
    }
}

fn assert_current(mut s: Script) {
    [0, 1].into_iter().for_each(|at| s.read(block(0, at)));
    s.history.check();
}

#[test]
fn it_takes_the_block_down_before_it_frees_that_layer() {
    let (mut s, [a, b, c]) = merged_without_the_third();
    [a, b].into_iter().for_each(|node| s.rot(node, 2));
    s.start(c);
    s.until_active(&[a, b, c]);
    assert_eq!(s.node(c).expect("it is up").store().used_segments(), 1);
    assert_current(s);
}

#[test]
fn and_keeps_it_for_an_operator_if_no_member_has_its_checksum() {
    let (mut s, [a, b, c]) = merged_without_the_third();
    lose_checksums(&mut s, [a, b]);
    s.start(c);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(10));
    assert_eq!(s.accept(0..2), outcome(2, 0));
    assert_current(s);
}

#[test]
fn its_layers_are_gone_through_for_it_if_it_has_been_replaced() {
    for has_checksums in [true, false] {
        let (mut s, [a, b, c]) = merged_without_the_third();
        if has_checksums {
            [a, b].into_iter().for_each(|node| s.rot(node, 2));
        } else {
            lose_checksums(&mut s, [a, b]);
        }
        s.order_node(c, NodeOrder::Drain);
        s.until("it is replaced", |it| it.map().groups[0].acting.is_full());
        s.start(c);
        s.run_for(seconds(10));
        if !has_checksums {
            assert_eq!(s.accept(0..2), outcome(2, 0));
        }
        assert_current(s);
    }
}

#[test]
fn a_layer_that_was_rolled_back_is_not_taken_for_a_merged_one() {
    for is_replaced in [false, true] {
        let mut s = Script::exclusive();
        let ([a, b, c, ..], guest) = (s.cast, s.guest);
        s.write(0..2 * block(0, 0).end);
        snapshot(&mut s, SnapshotOrder::Create);
        s.write(block(0, 0));
        s.hang_up(guest);
        s.run_for(seconds(2));
        s.kill(c);
        s.until_active(&[a, b]);
        snapshot(&mut s, SnapshotOrder::Rollback);
        snapshot(&mut s, SnapshotOrder::Delete);
        s.run_for(seconds(10));
        s.guest = s.open(gateway(0), VOLUME);
        s.write(block(0, 5));
        s.run_for(seconds(2));
        lose_checksums(&mut s, [a, b]);
        if is_replaced {
            s.order_node(c, NodeOrder::Drain);
            s.until("it is replaced", |it| it.map().groups[0].acting.is_full());
        }
        s.start(c);
        s.run_for(seconds(10));
        assert_eq!(s.accept(0..2), outcome(2, 0));
        assert_eq!(s.stamp_of(0), Some(Stamp(1)));
    }
}

fn order(s: &mut Script, name: &str, order: SnapshotOrder) {
    s.order(Order::Snapshot { volume: VOLUME.into(), name: name.into(), order });
}

/// The snapshot "two" has write 1, and the volume has written that block again, on another branch if it
/// `is_rolled_back`. The third node misses a merge beneath "two", and what `frees` the volume's own layer.
fn a_clone_gets_its_snapshots_bytes(is_rolled_back: bool, frees: fn(&mut Script)) {
    let mut s = Script::exclusive();
    let ([a, b, c, ..], guest) = (s.cast, s.guest);
    order(&mut s, "empty", SnapshotOrder::Create);
    for (name, at) in [("one", 0), ("two", 5)] {
        s.write(block(0, at));
        order(&mut s, name, SnapshotOrder::Create);
    }
    order(&mut s, "two", SnapshotOrder::Clone(vec!["clone".into()]));
    if is_rolled_back {
        s.hang_up(guest);
        s.run_for(seconds(2));
        order(&mut s, "empty", SnapshotOrder::Rollback);
        s.guest = s.open(gateway(0), VOLUME);
    }
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    order(&mut s, "one", SnapshotOrder::Delete);
    frees(&mut s);
    s.run_for(seconds(10));
    lose_checksums_in(&mut s, [a, b], 1);
    s.start(c);
    s.run_for(seconds(10));
    assert_eq!(s.ask(crate::old_copies::order_on("clone", 0..1)), outcome(1, 0));
    s.history.check();
    s.guest = s.open(gateway(0), "clone");
    assert_eq!(s.stamp_of(0), Some(Stamp(1)));
}

#[test]
fn nor_is_a_layer_of_another_branch_that_has_been_trimmed() {
    a_clone_gets_its_snapshots_bytes(true, |s| {
        let guest = s.guest;
        s.perform(guest, ballast_sim::check::Intent::Zero, block(0, 0));
    });
}

#[test]
fn nor_the_top_layer_of_a_volume_that_has_been_deleted() {
    a_clone_gets_its_snapshots_bytes(false, |s| {
        let guest = s.guest;
        order(s, "empty", SnapshotOrder::Clone(vec!["other".into()]));
        s.hang_up(guest);
        s.run_for(seconds(2));
        s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Delete });
    });
}
