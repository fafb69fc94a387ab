//! No write is acknowledged within one failure domain, even while a copy moves within it.

use ballast_map::{CHUNK_SIZE, FailureDomain, NodeId};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Cut, Route, Spec, gateway, seconds};

use crate::script::{Script, block};

const ALONE: NodeId = NodeId(2);

/// One rack of three is lost, and a copy has moved within another. Returns the member in each of the
/// two racks that are left, the one that was moved first, each with its neighbour.
fn move_within_a_rack() -> (Script, [[NodeId; 2]; 2]) {
    let mut script = Script::in_three_racks();
    let racks = [[0, 3], [1, 4]].map(|rack| {
        let mut rack = rack.map(NodeId);
        rack.sort_by_key(|node| !script.group().acting.contains(node));
        rack
    });
    let [[old, new], [other, _]] = racks;
    script.write(block(0, 0));
    script.kill(ALONE);
    script.until_active(&[old, other]);
    script.order_node(old, NodeOrder::Drain);
    script.until("the copy has moved", |it| it.map().groups[0].acting.contains(&new));
    (script, racks)
}

#[test]
fn a_write_outlives_the_rack_within_which_its_copy_was_moving() {
    let (mut script, [[old, new], [other, spare]]) = move_within_a_rack();
    script.kill(other);
    script.write(block(0, 1));
    assert!(script.group().acting.contains(&spare), "the write is in one rack alone");
    script.until_active(&[new, spare]);

    script.kill(old);
    script.kill(new);
    script.start(ALONE);
    script.until_active(&[spare, ALONE]);
    script.read(block(0, 1));
    script.end();
}

#[test]
fn a_group_that_has_only_one_rack_left_waits() {
    let (mut script, [_, [other, spare]]) = move_within_a_rack();
    script.kill(spare);
    script.kill(other);
    let write = script.begin_write(block(0, 1));
    script.run_for(seconds(10));
    assert!(!script.is_answered(write), "the write is in one rack alone");
    script.start(other);
    script.await_answer(write);
    script.end();
}

#[test]
fn new_labels_leave_no_write_within_one_rack() {
    let mut cluster = Cluster::serving(Spec { nodes: 6, racks: 3, ..Spec::default() });
    cluster.ignore_racks();
    // In rack 0, and so in some groups beside another node of that rack.
    assert_eq!(cluster.add_node(), NodeId(6));
    cluster.run_for(seconds(10));
    cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let write_all = |cluster: &mut Cluster| {
        for first in (0..64).map(|chunk| chunk * CHUNK_SECTORS) {
            cluster.perform(guest, Intent::Write, first..first + 64);
        }
    };
    write_all(&mut cluster);
    assert!(cluster.becomes_clean(seconds(60)));
    let is_in_one_rack = |it: &Cluster| {
        let mut sets = it.map().groups.iter().map(|group| &group.acting);
        sets.any(|acting| acting.iter().all(|node| node.0 % 3 == acting[0].0 % 3))
    };
    // As if the copies took long to move.
    let promotions = Route::default().only("Promote");
    cluster.cut(promotions, Cut::Drops);
    cluster.order(Order::Set(Setting::FailureDomain(FailureDomain::Rack)));
    cluster.kill(NodeId(1));
    assert!(!cluster.run_until(seconds(5), is_in_one_rack));
    cluster.mend(promotions);
    assert!(!cluster.run_until(seconds(20), is_in_one_rack));
    write_all(&mut cluster);
    cluster.history.check();
}
