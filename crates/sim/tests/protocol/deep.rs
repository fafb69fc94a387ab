//! Beneath many snapshots, one request takes bounded memory, and one turn bounded work.

use ballast_monitor::admin::{Order, SnapshotOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{Dice, DiskFault, millis, seconds};

use crate::script::{Script, VOLUME, block};

/// Every layer has the first block of the segment, and only the lowest has the others.
fn beneath_snapshots(count: u32) -> Script {
    let mut s = Script::exclusive();
    s.write(block(0, 0).start..block(0, 64).start);
    for number in 0..count {
        let (volume, name) = (VOLUME.into(), format!("s{number}"));
        s.order(Order::Snapshot { volume, name, order: SnapshotOrder::Create });
        s.write(block(0, 0));
    }
    s.run_for(seconds(2));
    s
}

/// Until every request is answered: the most reads that a node had under way.
fn watch(s: &mut Script) -> usize {
    let mut most = 0;
    s.until("every request is answered", |cluster| {
        let nodes = cluster.nodes().filter_map(|id| cluster.node(id));
        most = nodes.map(|node| node.reads_under_way()).fold(most, usize::max);
        cluster.waiting().next().is_none()
    });
    most
}

#[test]
fn a_read_beneath_many_layers_asks_a_few_at_a_time() {
    let mut s = beneath_snapshots(200);
    let guest = s.guest;
    s.cast.into_iter().for_each(|node| s.afflict(node, Some(DiskFault::SlowReads(millis(3)))));
    s.submit(guest, Intent::Read, block(0, 9));
    let most = watch(&mut s);
    assert!((1..=16).contains(&most), "{most} reads were under way at once");
    s.history.check();
}

#[test]
fn partial_writes_beneath_many_layers_do_not_each_go_through_them_one_by_one() {
    let mut s = beneath_snapshots(60);
    let (guest, began) = (s.guest, s.now());
    for first in (1..64).map(|it| block(0, it).start) {
        s.submit(guest, Intent::Write, first..first + 1);
    }
    watch(&mut s);
    // Each round trip to the disk has the primary try every write that waits again.
    let trips = (s.now() - began).as_micros() / 100;
    assert!(trips < 50, "they took as long as {trips} reads in a row");
    s.read(block(0, 0).start..block(0, 64).start);
    s.history.check();
}

#[test]
fn searches_through_many_layers_miss_no_block_that_a_merge_moves_meanwhile() {
    for seed in 0..4 {
        let (mut s, mut dice) = (Script::exclusive(), Dice::new(seed));
        let snapshot = |s: &mut Script, number: u64, order| {
            s.order(Order::Snapshot { volume: VOLUME.into(), name: format!("s{number}"), order });
        };
        for number in 0..60 {
            s.write(block(0, dice.below(40) as u64));
            snapshot(&mut s, number, SnapshotOrder::Create);
        }
        s.run_for(seconds(2));
        // With cold caches, every layer is in doubt.
        for node in s.cast {
            s.restart(node);
            s.settle();
            s.afflict(node, Some(DiskFault::SlowReads(millis(2))));
        }
        let guest = s.guest;
        for number in (0..60).map(|it| it * 7 % 60) {
            snapshot(&mut s, number, SnapshotOrder::Delete);
            let sector = dice.below(40 * 8) as u64;
            s.submit(guest, Intent::Write, sector..sector + 1);
            s.submit(guest, Intent::Read, 0..block(0, 64).start);
            watch(&mut s);
        }
        s.until("the merges end", |it| it.map().reclaim.plans.is_empty());
        s.read(0..block(0, 64).start);
        s.history.check();
    }
}
