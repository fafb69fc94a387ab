//! No write is acknowledged within one failure domain, even while a copy moves within it.

use ballast_map::NodeId;
use ballast_monitor::admin::NodeOrder;
use ballast_sim::world::seconds;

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
