//! Repair never destroys the last good copy of a block, and never forgets damage.

use std::ops::Range;

use ballast_history::Stamp;
use ballast_map::{CHUNK_SIZE, NodeId, Peer, Span};
use ballast_monitor::admin::{
    NodeOrder, Order, Query, Reply, Request, SnapshotOrder, Status, VolumeOrder,
};
use ballast_sim::check::{Intent, fill};
use ballast_sim::world::{
    Cluster, Connection, DiskFault, Route, gateway, millis, name_of, seconds,
};
use ballast_store::device::Device;
use ballast_store::testing::{Areas, areas};
use ballast_wire::{Blocks, Checksum};

use crate::old_copies::outcome;
use crate::script::{Script, VOLUME, block};

/// Eight blocks of one chunk, far apart.
fn eight() -> impl Iterator<Item = Range<u64>> {
    (0..8).map(|at| block(0, 100 * at))
}

impl Script {
    /// The eight blocks are written, and rot on so many members.
    fn with_rot_on(mut self, members: usize) -> Self {
        eight().for_each(|sectors| self.write(sectors));
        self.run_for(seconds(2));
        for node in self.cast.into_iter().take(members) {
            (1..=8).for_each(|stamp| self.rot(node, stamp));
        }
        self
    }

    fn seen(&mut self) -> Status {
        self.status().expect("a quorum")
    }

    /// As in a cluster of three, no other node can come to the rescue.
    fn without_spares(mut self) -> Self {
        let [.., d, e] = self.cast;
        [d, e].into_iter().for_each(|node| self.kill(node));
        self
    }

    fn refill(&mut self, node: NodeId) {
        self.kill(node);
        self.replace_disk(node, None);
        self.start(node);
        self.run_for(seconds(5));
    }

    /// With no read or scrub to prompt it, the group has got three good copies of everything.
    fn assert_mended(&mut self) {
        self.settle();
        self.run_for(seconds(2));
        assert_eq!(self.seen().lost_blocks, []);
        self.order(Order::Scrub);
        self.run_for(seconds(2));
        let scrub = self.seen().scrub;
        assert_eq!((scrub.nodes_left, scrub.corrupt), (0, 0));
        eight().for_each(|sectors| self.read(sectors));
        self.history.check();
    }

    /// The same for the copy that is left once `node` has gone.
    fn assert_read_without(&mut self, node: NodeId) {
        self.until("it has deleted its copy", |it| {
            it.node(node).is_some_and(|it| it.store().used_segments() == 0)
        });
        self.assert_mended();
    }
}

#[test]
fn a_drain_keeps_the_one_good_copy_of_a_sidelined_node() {
    let mut s = Script::retaining(1 << 20).with_rot_on(2);
    let [a, b, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Sideline);
    s.until_active(&[a, b]);
    s.order_node(c, NodeOrder::Drain);
    s.assert_read_without(c);
}

#[test]
fn so_does_a_rebuild() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Sideline);
    s.run_for(seconds(400));
    s.assert_read_without(c);
}

#[test]
fn a_drain_keeps_the_one_good_copy_of_a_node_that_lags_and_answers_late() {
    let mut s = Script::retaining(1 << 20).with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.hold(Route::towards(c).only("AskData"));
    let copying = s.hold(Route::default().only("AskChunks"));
    s.order_node(c, NodeOrder::Drain);
    s.order_lag(c, true);
    s.run_for(millis(10));
    s.mend(copying);
    s.run_for(millis(100));
    s.mend_all();
    s.order_lag(c, false);
    s.assert_read_without(c);
}

#[test]
fn a_node_that_is_down_while_it_is_drained_is_waited_for_though_its_chunk_is_written() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.kill(c);
    s.order_node(c, NodeOrder::Drain);
    s.write(block(0, 1));
    s.run_for(seconds(100));
    let status = s.seen();
    assert_eq!((status.groups.clean, status.groups.degraded), (0, 1));
    assert_eq!((status.lost_blocks, status.last_copies), (vec![], vec![name_of(c)]));
    let remove = Order::Node { name: name_of(c), order: NodeOrder::Remove };
    assert!(s.ask(Request::Order(remove)).is_err());
    s.start(c);
    s.assert_read_without(c);
}

#[test]
fn a_read_waits_for_that_node_though_another_has_taken_its_place() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.kill(c);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(20));
    assert!(s.map().groups[0].acting.is_full());
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(20));
    assert!(!s.is_answered(read));
    s.start(c);
    s.await_answer(read);
    s.assert_read_without(c);
}

/// The third node's disk hangs while its process lives, and another node takes its place.
fn with_hung_holder() -> Script {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.afflict(c, Some(DiskFault::Hang));
    s.order_node(c, NodeOrder::Sideline);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(60));
    assert!(s.map().is_alive(c) && s.map().groups[0].acting.is_full());
    let status = s.seen();
    assert_eq!((status.lost_blocks, status.last_copies), (vec![], vec![name_of(c)]));
    s
}

#[test]
fn a_holder_whose_disk_hangs_is_named_until_it_answers() {
    let mut s = with_hung_holder();
    let [_, _, c, ..] = s.cast;
    s.afflict(c, None);
    // By now the mend is tried only once a minute.
    s.run_for(seconds(60));
    s.assert_read_without(c);
    assert!(s.seen().last_copies.is_empty());
}

#[test]
fn the_wait_for_a_hung_holder_ends_once_it_is_stopped_and_declared_lost() {
    let mut s = with_hung_holder();
    let [_, _, c, ..] = s.cast;
    s.kill(c);
    s.run_for(seconds(10));
    s.order_node(c, NodeOrder::DeclareLost);
    s.run_for(seconds(10));
    let status = s.seen();
    assert_eq!((status.lost_blocks.len(), status.last_copies), (8, vec![]));
}

#[test]
fn a_sidelined_node_that_has_said_that_it_lacks_the_blocks_is_not_named() {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Sideline);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(15));
    let status = s.seen();
    assert_eq!((status.lost_blocks.len(), status.last_copies), (8, vec![]));
}

#[test]
fn blocks_are_given_up_once_that_node_is_declared_lost() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.kill(c);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(10));
    s.order_node(c, NodeOrder::DeclareLost);
    s.run_for(seconds(2));
    assert_eq!(s.seen().lost_blocks.len(), 8);
    s.order_node(c, NodeOrder::Remove);
}

#[test]
fn a_block_that_is_good_nowhere_does_not_hold_up_a_drain_for_ever() {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(70));
    let status = s.seen();
    assert_eq!((status.groups.clean, status.lost_blocks.len()), (1, 8));
    s.order_node(c, NodeOrder::Remove);
}

#[test]
fn nor_do_hiccups_keep_its_group_degraded() {
    let mut s = Script::retaining(1 << 20).with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    s.order(Order::Scrub);
    for _ in 0..6 {
        s.run_for(seconds(10));
        let questions = s.lose(Route::towards(c).only("AskData"));
        s.lag(c);
        s.run_for(seconds(3));
        s.mend(questions);
        s.take_back(c);
    }
    s.run_for(seconds(2));
    assert_eq!(s.seen().groups.degraded, 0);
}

/// The third node is away, and misses a write, while the second is refilled from the rotten first.
fn refilled_from_rot() -> Script {
    let mut s = Script::exclusive().with_rot_on(1).without_spares();
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    s.refill(b);
    s
}

#[test]
fn a_node_that_returns_keeps_the_one_good_copy_whichever_member_it_asks() {
    for silent in 0..2 {
        let mut s = refilled_from_rot();
        let [a, b, c, ..] = s.cast;
        s.lose(Route::between(c, s.cast[silent]).only("AskSums"));
        s.start(c);
        s.until_active(&[a, b, c]);
        s.mend_all();
        s.assert_mended();
    }
}

#[test]
fn damage_is_mended_when_its_holder_returns_though_every_member_has_restarted() {
    let mut s = refilled_from_rot();
    let [a, b, c, ..] = s.cast;
    [a, b].into_iter().for_each(|node| s.restart(node));
    s.run_for(seconds(5));
    s.start(c);
    s.until_active(&[a, b, c]);
    s.assert_mended();
}

#[test]
fn every_damaged_block_that_a_read_meets_is_mended() {
    let mut s = Script::exclusive().with_rot_on(1);
    let [a, b, c, ..] = s.cast;
    let routes = [b, c].map(|node| s.lose(Route::towards(node).only("Read")));
    let questions = s.hold(Route::out_of(a).only("AskData"));
    let guest = s.guest;
    s.traffic = Default::default();
    eight().for_each(|sectors| _ = s.submit(guest, Intent::Read, sectors));
    let has_met_all = |it: &Cluster| {
        it.traffic.by_kind.get("DamagedData").is_some_and(|tally| tally.messages >= 8)
    };
    s.until("each read has met its damage", has_met_all);
    routes.into_iter().for_each(|route| s.mend(route));
    s.until("each is answered by another member", |it| it.waiting().next().is_none());
    s.mend(questions);
    s.assert_mended();
}

#[test]
fn a_read_outlasts_errors_that_pass_on_every_member() {
    let mut s = Script::exclusive().with_rot_on(0);
    let [a, b, c, ..] = s.cast;
    let failing = Some(DiskFault::Errors { reads: 1.0, writes: 0.0 });
    [a, b, c].into_iter().for_each(|node| s.afflict(node, failing));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(500));
    assert!(!s.is_answered(read));
    [a, b, c].into_iter().for_each(|node| s.afflict(node, None));
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.assert_mended();
}

#[test]
fn read_errors_that_pass_cost_no_copy() {
    let mut s = Script::exclusive().with_rot_on(0).without_spares();
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    s.tamper(a);
    s.afflict(a, Some(DiskFault::Errors { reads: 0.5, writes: 0.0 }));
    s.refill(b);
    s.afflict(a, None);
    s.start(c);
    s.until_active(&[a, b, c]);
    s.assert_mended();
}

#[test]
fn a_block_that_was_given_up_is_mended_when_a_disk_can_read_it_again() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.tamper(c);
    s.afflict(c, Some(DiskFault::Errors { reads: 1.0, writes: 0.0 }));
    s.order(Order::Scrub);
    s.run_for(seconds(2));
    assert_ne!(s.seen().lost_blocks, []);
    s.afflict(c, None);
    s.run_for(seconds(10));
    assert_eq!(s.seen().lost_blocks, []);
    s.order_node(c, NodeOrder::Readmit);
    s.assert_mended();
}

/// For longer than a block that is good nowhere holds anything up.
fn fail_every_read(s: &mut Script, node: NodeId, meanwhile: impl FnOnce(&mut Script)) {
    s.tamper(node);
    s.afflict(node, Some(DiskFault::Errors { reads: 1.0, writes: 0.0 }));
    meanwhile(s);
    s.run_for(seconds(120));
    s.afflict(node, None);
    s.run_for(seconds(10));
}

#[test]
fn a_drain_keeps_the_one_good_copy_on_a_disk_that_fails_every_read_for_minutes() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    fail_every_read(&mut s, c, |s| s.order_node(c, NodeOrder::Drain));
    s.assert_read_without(c);
}

#[test]
fn and_on_one_that_garbles_what_it_reads_for_minutes() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.tamper(c);
    s.afflict(c, Some(DiskFault::Garbles));
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(120));
    s.afflict(c, None);
    s.run_for(seconds(10));
    assert!(s.seen().lost_blocks.is_empty(), "the good copy has been deleted");
    s.assert_read_without(c);
}

/// For those two minutes nothing tells it from rot, so the copy is kept in either case.
#[test]
fn and_on_one_that_garbles_only_those_blocks() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    // A second call puts them right.
    let garble = |s: &mut Script| (1..=8).for_each(|stamp| s.rot(c, stamp));
    garble(&mut s);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(120));
    garble(&mut s);
    s.run_for(seconds(70));
    assert!(s.seen().lost_blocks.is_empty(), "the good copy has been deleted");
    s.assert_read_without(c);
}

/// The eight blocks have rotted everywhere, and have been given up so long ago that tries are rare.
fn with_lost_blocks() -> Script {
    let mut s = Script::exclusive().with_rot_on(3).without_spares();
    s.order(Order::Scrub);
    s.run_for(seconds(200));
    assert_eq!(s.seen().lost_blocks.len(), 8);
    s
}

#[test]
fn status_ceases_to_call_a_block_lost_as_soon_as_it_is_overwritten() {
    let mut s = with_lost_blocks();
    for (sectors, left) in eight().zip((0..8).rev()) {
        s.write(sectors);
        s.run_for(millis(30));
        assert_eq!(s.seen().lost_blocks.len(), left);
    }
}

#[test]
fn even_if_a_node_that_called_it_so_is_down() {
    let mut s = with_lost_blocks();
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    eight().for_each(|sectors| s.write(sectors));
    s.run_for(seconds(1));
    assert_eq!(s.seen().lost_blocks, []);
}

#[test]
fn and_as_soon_as_one_member_has_mended_it() {
    let mut s = with_lost_blocks();
    let [a, _, c, ..] = s.cast;
    // One member's tries fall out of step with the others'.
    s.hold(Route::between(a, c).only("AskData"));
    s.run_for(seconds(200));
    s.mend_all();
    s.run_for(seconds(1));
    // The same bits flip back.
    (1..=8).for_each(|stamp| s.rot(c, stamp));
    let has_mended = |it: &Cluster| it.node(c).is_some_and(|it| it.lost_blocks().count() == 0);
    assert!(s.run_until(seconds(70), has_mended));
    s.run_for(millis(100));
    assert_eq!(s.seen().lost_blocks, []);
}

/// The third node has been drained, and the blocks are good nowhere.
fn drained_with_lost_blocks() -> Script {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(70));
    let status = s.seen();
    assert_eq!((status.groups.clean, &s.map().groups[0].former_holders[..]), (1, &[c][..]));
    assert!(status.nodes.iter().all(|it| it.keeps_lost_blocks == (it.name == name_of(c))));
    assert!(status.nodes.iter().all(|it| !(it.draining && it.is_empty)));
    s
}

#[test]
fn a_drained_node_keeps_its_copy_until_the_lost_blocks_are_overwritten() {
    let mut s = drained_with_lost_blocks();
    let [_, _, c, ..] = s.cast;
    eight().for_each(|sectors| s.write(sectors));
    s.assert_read_without(c);
    assert_eq!(s.seen().warnings, [""; 0]);
}

#[test]
fn or_until_it_is_removed_even_if_it_is_down_by_then() {
    for is_down in [false, true] {
        let mut s = drained_with_lost_blocks();
        let [a, _, c, ..] = s.cast;
        if is_down {
            s.kill(c);
            s.restart(a);
            s.run_for(seconds(60));
        }
        s.order_node(c, NodeOrder::Remove);
        s.run_for(seconds(120));
        let status = s.seen();
        assert_eq!((status.groups.clean, status.lost_blocks.len()), (1, 8));
        assert_eq!(s.map().groups[0].former_holders, []);
    }
}

#[test]
fn it_keeps_it_through_restarts_and_writes_to_the_same_chunk() {
    let mut s = drained_with_lost_blocks();
    let [_, _, c, ..] = s.cast;
    for node in s.cast {
        s.restart(node);
        s.write(block(0, 1));
        s.run_for(seconds(60));
    }
    // Its disk reads the blocks right after all.
    (1..=8).for_each(|stamp| s.rot(c, stamp));
    s.run_for(seconds(70));
    s.assert_read_without(c);
}

#[test]
fn and_through_a_split_whether_it_is_up_or_not() {
    for is_down in [false, true] {
        let mut s = drained_with_lost_blocks();
        let [_, _, c, ..] = s.cast;
        if is_down {
            s.kill(c);
        }
        (0..3).for_each(|_| _ = s.add_node());
        s.run_for(seconds(180));
        assert!(s.map().groups.len() > 1);
        if is_down {
            s.start(c);
        }
        s.run_for(seconds(120));
        let keepers = s.map().groups.iter().filter(|it| it.former_holders.contains(&c));
        assert_eq!(keepers.count(), 1, "only one child has the lost blocks");
        (1..=8).for_each(|stamp| s.rot(c, stamp));
        s.run_for(seconds(70));
        s.assert_read_without(c);
    }
}

#[test]
fn and_when_it_becomes_a_member_again() {
    let mut s = drained_with_lost_blocks();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 1));
    s.order_node(c, NodeOrder::Undrain);
    [a, b].into_iter().for_each(|node| s.order_node(node, NodeOrder::Drain));
    s.run_for(seconds(120));
    assert!(s.group().acting.contains(&c));
    (1..=8).for_each(|stamp| s.rot(c, stamp));
    s.run_for(seconds(70));
    s.assert_read_without(a);
}

#[test]
fn the_kept_copy_gives_back_the_room_of_a_volume_that_is_deleted() {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    let used = |s: &Script| s.node(c).expect("it is up").store().used_segments();
    let before = used(&s);
    s.create_volume("other", CHUNK_SIZE, false);
    let guest = s.open(gateway(0), "other");
    s.perform(guest, Intent::Write, block(0, 0));
    s.hang_up(guest);
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(70));
    assert!(used(&s) > before);
    s.order(Order::Volume { name: "other".into(), order: VolumeOrder::Delete });
    s.run_for(seconds(30));
    assert_eq!(used(&s), before);
}

#[test]
fn a_snapshots_lost_block_keeps_the_copy_until_the_snapshot_is_deleted() {
    let mut s = with_rot_between_snapshots(3, 0);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(120));
    assert_eq!(s.group().former_holders, [c]);
    snapshot(&mut s, VOLUME, "two", SnapshotOrder::Delete);
    s.run_for(seconds(70));
    assert_eq!(s.group().former_holders, []);
}

#[test]
fn or_that_garbles_its_checksums_too_and_is_written_meanwhile() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.restart(c);
    s.settle();
    s.tamper(c);
    s.afflict(c, Some(DiskFault::Garbles));
    (1..=40).for_each(|at| s.write(block(0, at)));
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(120));
    s.afflict(c, None);
    s.run_for(seconds(10));
    s.assert_read_without(c);
}

#[test]
fn a_label_that_has_really_rotted_holds_up_a_drain_only_until_it_is_rewritten() {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(10));
    s.tamper(c).flip_bit(0, 0);
    s.run_for(seconds(120));
    assert_eq!(s.seen().groups.clean, 0);
    s.run_for(seconds(3600));
    assert_eq!(s.seen().groups.clean, 1);
    s.order_node(c, NodeOrder::Remove);
}

#[test]
fn such_a_disk_is_let_go_once_it_is_declared_lost() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [_, _, c, ..] = s.cast;
    s.tamper(c);
    s.afflict(c, Some(DiskFault::Errors { reads: 1.0, writes: 0.0 }));
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(120));
    let status = s.seen();
    assert_eq!((status.groups.degraded, status.lost_blocks.len()), (1, 8));
    s.kill(c);
    s.run_for(seconds(10));
    s.order_node(c, NodeOrder::DeclareLost);
    s.run_for(seconds(60));
    assert_eq!(s.seen().groups.clean, 1);
    s.order_node(c, NodeOrder::Remove);
}

#[test]
fn a_former_holder_keeps_the_one_good_copy_after_a_lag() {
    let mut s = Script::fully_retaining().with_rot_on(2);
    let [a, _, c, ..] = s.cast;
    s.lag(a);
    s.take_back(a);
    s.kill(c);
    s.order_node(c, NodeOrder::Drain);
    s.until("it is a former holder", |it| it.map().groups[0].former_holders == [c]);
    s.write(block(0, 1));
    s.run_for(seconds(60));
    s.start(c);
    s.assert_read_without(c);
}

#[test]
fn a_block_is_mended_from_one_members_checksum_and_anothers_bytes() {
    for with_checksum in 1..=2 {
        let mut s = Script::exclusive().with_rot_on(with_checksum).without_spares();
        let [a, b, c, ..] = s.cast;
        for node in [a, b, c].into_iter().skip(with_checksum) {
            s.patch_disk(node, |_| Blocks::filled(Span::block(0), Checksum::DAMAGED));
            s.until_active(&[a, b, c]);
        }
        s.order(Order::Scrub);
        s.run_for(seconds(10));
        s.assert_mended();
    }
}

#[test]
fn a_bad_sector_of_checksums_on_each_member_costs_no_block_while_the_third_misses_writes() {
    for trimmed in [None, Some(2), Some(0)] {
        let mut s = Script::exclusive().without_spares();
        let [a, b, c, ..] = s.cast;
        // Enough for their checksums to go to a page.
        let all = block(0, 0).start..block(0, 40).end;
        s.write(all.clone());
        s.run_for(seconds(2));
        s.miss_a_write_and_trim(trimmed);
        for node in [a, b] {
            let areas = s.areas();
            let disk = s.tamper(node);
            let page =
                disk.written().into_iter().find(|at| (areas.pages..areas.twins).contains(at));
            disk.spoil_sector(page.expect("one has been written"));
            s.restart(node);
            s.until_active(&[a, b]);
        }
        s.start(c);
        s.until_active(&[a, b, c]);
        s.order(Order::Scrub);
        s.run_for(seconds(10));
        assert_eq!(s.seen().lost_blocks, []);
        s.read(all);
        s.assert_mended();
    }
}

#[test]
#[should_panic = "known issue k-88"]
fn a_scrub_counts_a_page_of_checksums_that_it_mends() {
    let mut s = Script::exclusive();
    // Enough for their checksums to go to a page.
    s.write(block(0, 0).start..block(0, 40).end);
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let (node, areas) = (s.cast[0], s.areas());
    let disk = s.tamper(node);
    let page = disk.written().into_iter().find(|at| (areas.pages..areas.twins).contains(at));
    disk.spoil_sector(page.expect("one has been written"));
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let scrub = s.seen().scrub;
    assert_eq!(scrub.nodes_left, 0);
    assert!(scrub.repaired > 0, "known issue k-88: it reports {scrub:?}");
}

/// The holder's bytes are right, but a trim of this block leaves the members with the same records.
#[test]
fn once_accepted_a_holder_that_missed_a_trim_mends_a_block_whose_checksum_no_member_has() {
    let mut s = without_checksum_after_trimming(Some(2));
    assert_eq!(s.seen().lost_blocks.len(), 1);
    assert_eq!(s.accept(0..1), outcome(1, 0));
    s.assert_mended();
}

/// Here it is a lost write of this block that leaves them with the same.
#[test]
fn once_accepted_a_holder_that_missed_a_write_mends_a_block_whose_checksum_no_member_has() {
    let mut s = without_checksum_after_trimming(None);
    assert_eq!(s.seen().lost_blocks.len(), 1);
    assert_eq!(s.accept(0..1), outcome(1, 0));
    s.assert_mended();
}

#[test]
fn it_does_not_bring_back_a_block_that_was_trimmed_in_its_absence() {
    let mut s = without_checksum_after_trimming(Some(0));
    assert_eq!(s.seen().lost_blocks.len(), 1);
    let guest = s.guest;
    assert!(s.perform(guest, Intent::Read, block(0, 0)).done().is_none());
}

/// All three disks have the same bytes there, and nothing was trimmed. Yet those bytes are old.
#[test]
fn nor_one_whose_later_write_the_members_disks_have_lost() {
    let mut s = Script::exclusive().with_rot_on(0).without_spares();
    let [a, b, ..] = s.cast;
    let (old, data) = (fill(Stamp(1), block(0, 0)), s.areas().data);
    let places = [a, b].map(|node| s.disk(node).contents.find(&old).pop().filter(|at| *at >= data));
    s.miss_a_write_and_trim(None);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    for (node, place) in [a, b].into_iter().zip(places) {
        s.tamper(node).write(place.expect("it is in its extent"), &old).unwrap();
    }
    s.return_to_no_checksum();
    let guest = s.guest;
    assert!(s.perform(guest, Intent::Read, block(0, 0)).done().is_none());
}

fn without_checksum_after_trimming(trimmed: Option<u64>) -> Script {
    let mut s = Script::exclusive().with_rot_on(0).without_spares();
    s.miss_a_write_and_trim(trimmed);
    s.return_to_no_checksum();
    s
}

impl Script {
    fn areas(&self) -> Areas {
        areas(self.disk(self.cast[0]).contents.size(), &ballast_store::Config::tiny())
    }

    /// The third node goes, and misses a write, and perhaps a trim of one block.
    fn miss_a_write_and_trim(&mut self, trimmed: Option<u64>) {
        let [a, b, c, ..] = self.cast;
        self.kill(c);
        self.until_active(&[a, b]);
        self.write(block(0, 1));
        if let Some(trimmed) = trimmed {
            let guest = self.guest;
            assert!(self.perform(guest, Intent::Zero, block(0, trimmed)).done().is_some());
        }
        self.run_for(seconds(2));
    }

    /// The members lose the first block's checksum, from its page and the twin, and the third node returns.
    fn return_to_no_checksum(&mut self) {
        let [a, b, c, ..] = self.cast;
        for node in [a, b] {
            self.patch_disk(node, |_| Blocks::filled(Span::block(0), Checksum::DAMAGED));
            self.until_active(&[a, b]);
        }
        self.start(c);
        self.until_active(&[a, b, c]);
        self.order(Order::Scrub);
        self.run_for(seconds(10));
    }
}

#[test]
fn partial_writes_that_wait_for_the_one_good_copy_do_not_fail_as_it_returns() {
    let mut s = Script::exclusive().with_rot_on(2);
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    let writes: Vec<_> = eight().map(|it| s.begin_write(it.start..it.start + 1)).collect();
    s.run_for(seconds(1));
    s.start(c);
    for write in writes {
        s.await_answer(write);
        assert!(s.history.request(write).done().is_some());
    }
    s.assert_mended();
}

#[test]
fn a_member_that_was_stale_when_it_was_asked_is_asked_again() {
    let mut s = Script::exclusive().with_rot_on(0).without_spares();
    let [a, b, c, ..] = s.cast;
    [b, c].into_iter().for_each(|node| s.kill(node));
    [b, c].into_iter().for_each(|node| s.replace_disk(node, None));
    // The survivor is slow to answer one of them, which asks the other.
    s.lose(Route::between(c, a).only("AskSums"));
    let listing = s.hold(Route::out_of(b).only("AskChunks"));
    [b, c].into_iter().for_each(|node| s.start(node));
    s.until_sent(Route::between(c, b).only("AskSums"));
    s.run_for(millis(10));
    s.mend(listing);
    s.until_active(&[a, b]);
    s.kill(a);
    s.mend_all();
    s.run_for(seconds(5));
    s.order_node(a, NodeOrder::DeclareLost);
    let write = s.begin_write(block(0, 1));
    s.await_answer(write);
}

fn snapshot(s: &mut Script, volume: &str, name: &str, order: SnapshotOrder) {
    s.order(Order::Snapshot { volume: volume.into(), name: name.into(), order });
}

/// The first block has been written in two layers, and has rotted in the second on so many members.
/// The block `last` is written in a third.
fn with_rot_between_snapshots(members: usize, last: u64) -> Script {
    let mut s = Script::exclusive();
    for name in ["one", "two"] {
        s.write(block(0, 0));
        snapshot(&mut s, VOLUME, name, SnapshotOrder::Create);
    }
    s.run_for(seconds(2));
    s.cast.into_iter().take(members).for_each(|node| s.rot(node, 2));
    s.write(block(0, last));
    s
}

fn used_segments(s: &Script) -> u32 {
    s.node(s.cast[0]).expect("it is up").store().used_segments()
}

#[test]
fn a_lost_block_that_has_been_overwritten_goes_with_its_snapshot() {
    let mut s = with_rot_between_snapshots(3, 0);
    ["one", "two"].into_iter().for_each(|it| snapshot(&mut s, VOLUME, it, SnapshotOrder::Delete));
    s.run_for(seconds(60));
    s.read(block(0, 0));
    assert_eq!((s.map().reclaim.plans.len(), used_segments(&s)), (0, 1));
    assert_eq!(s.seen().lost_blocks, []);
    s.history.check();
}

#[test]
fn a_block_that_is_lost_in_a_snapshot_ends_no_wait_for_the_good_copy_of_its_overwrite() {
    let mut s = with_rot_between_snapshots(3, 0).without_spares();
    let [a, b, c, ..] = s.cast;
    s.order(Order::Scrub);
    s.run_for(seconds(60));
    assert_eq!(s.seen().lost_blocks.len(), 1);
    s.kill(c);
    s.until_active(&[a, b]);
    [a, b].into_iter().for_each(|node| s.rot(node, 3));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(20));
    assert!(!s.is_answered(read), "{}", s.history.request(read));
    s.start(c);
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.history.check();
}

#[test]
fn a_merge_keeps_the_one_good_copy_on_a_disk_that_fails_every_read_for_minutes() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    snapshot(&mut s, VOLUME, "one", SnapshotOrder::Create);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.rot(node, 2));
    fail_every_read(&mut s, c, |s| snapshot(s, VOLUME, "one", SnapshotOrder::Delete));
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn and_on_a_disk_that_garbles_only_that_block() {
    for garbler in 0..3 {
        let mut s = with_rot_between_snapshots(3, 1);
        ["one", "two"]
            .into_iter()
            .for_each(|it| snapshot(&mut s, VOLUME, it, SnapshotOrder::Delete));
        s.run_for(seconds(120));
        s.rot(s.cast[garbler], 2);
        s.run_for(seconds(70));
        assert_eq!(s.seen().lost_blocks, [], "the good copy has been deleted");
        s.read(block(0, 0));
        assert_eq!((s.map().reclaim.plans.len(), used_segments(&s)), (0, 1));
        s.history.check();
    }
}

#[test]
fn a_merge_that_waits_for_a_block_keeps_no_other_volume_waiting() {
    let mut s = with_rot_between_snapshots(2, 1);
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    ["one", "two"].into_iter().for_each(|it| snapshot(&mut s, VOLUME, it, SnapshotOrder::Delete));
    s.run_for(seconds(1));
    let stuck = used_segments(&s);
    // More of them than the map has room for, and the last has something to win back.
    for number in 0..=520 {
        let volume = format!("other-{number}");
        s.create_volume(&volume, CHUNK_SIZE, false);
        let guest = (number == 520).then(|| s.open(gateway(0), &volume));
        for order in [SnapshotOrder::Create, SnapshotOrder::Delete] {
            guest.into_iter().for_each(|it| _ = s.perform(it, Intent::Write, block(0, 0)));
            snapshot(&mut s, &volume, "s", order);
        }
    }
    s.run_for(seconds(10));
    assert_eq!((s.map().reclaim.plans.len(), used_segments(&s) - stuck), (1, 1));
    s.start(c);
    s.until("the merge ends", |it| it.map().reclaim.plans.is_empty());
    assert_eq!(used_segments(&s), 2);
}

#[test]
fn clones_that_a_lost_block_keeps_from_being_flattened_keep_no_other_waiting() {
    let mut s = with_rot_between_snapshots(3, 0);
    s.kill(gateway(1));
    s.run_for(seconds(10));
    for (name, parent) in [("a", "two"), ("b", "two"), ("c", "two"), ("d", "two"), ("e", "one")] {
        snapshot(&mut s, VOLUME, parent, SnapshotOrder::Clone(vec![name.into()]));
        s.order(Order::Volume { name: name.into(), order: VolumeOrder::Flatten });
        s.run_for(seconds(2));
    }
    let answer = s.ask(Request::Query(Query::Volume { name: "e".into() }));
    let Ok(Reply::Volume(sound)) = answer else { panic!("{answer:?}") };
    assert_eq!(sound.flattening, None);
}

#[test]
fn a_clone_that_has_overwritten_its_parents_lost_block_can_be_flattened() {
    let mut s = with_rot_between_snapshots(3, 0);
    snapshot(&mut s, VOLUME, "two", SnapshotOrder::Clone(vec!["clone".into()]));
    let guest = s.open(gateway(0), "clone");
    assert!(s.perform(guest, Intent::Write, block(0, 0)).done().is_some());
    flatten(&mut s);
    s.run_for(seconds(60));
    let answer = s.ask(Request::Query(Query::Volume { name: "clone".into() }));
    let Ok(Reply::Volume(clone)) = answer else { panic!("{answer:?}") };
    assert_eq!(clone.flattening, None);
    ["one", "two"].into_iter().for_each(|it| snapshot(&mut s, VOLUME, it, SnapshotOrder::Delete));
    s.run_for(seconds(60));
    assert_eq!(s.seen().lost_blocks, []);
}

/// Three blocks in a row are written, and the second rots on so many members. Returns a clone's guest.
fn clone_with_rot_on(s: &mut Script, members: usize) -> Connection {
    (0..3).for_each(|at| s.write(block(0, at)));
    snapshot(s, VOLUME, "one", SnapshotOrder::Create);
    s.run_for(seconds(2));
    s.cast.into_iter().take(members).for_each(|node| s.rot(node, 2));
    snapshot(s, VOLUME, "one", SnapshotOrder::Clone(vec!["clone".into()]));
    s.open(gateway(0), "clone")
}

fn flatten(s: &mut Script) {
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::FlattenWithoutLostBlocks });
}

fn readable(s: &mut Script, guest: Connection) -> [bool; 3] {
    [0, 1, 2].map(|at| s.perform(guest, Intent::Read, block(0, at)).done().is_some())
}

fn parent_of_clone(s: &mut Script) -> Option<String> {
    let answer = s.ask(Request::Query(Query::Volume { name: "clone".into() }));
    let Ok(Reply::Volume(clone)) = answer else { panic!("{answer:?}") };
    clone.parent
}

#[test]
fn one_that_has_not_is_flattened_too_and_that_block_alone_stays_lost() {
    let mut s = Script::exclusive();
    let guest = clone_with_rot_on(&mut s, 3);
    flatten(&mut s);
    s.run_for(seconds(60));
    assert_eq!((parent_of_clone(&mut s), readable(&mut s, guest)), (None, [true, false, true]));
    assert!(s.seen().lost_blocks.iter().any(|it| it.volume == "clone" && it.offset == 4096));
    s.perform(guest, Intent::Write, block(0, 1));
    assert_eq!(readable(&mut s, guest), [true; 3]);
}

#[test]
fn a_flattening_waits_for_the_one_good_copy_on_a_disk_that_fails_every_read_for_minutes() {
    let mut s = Script::exclusive();
    let [_, _, c, ..] = s.cast;
    let guest = clone_with_rot_on(&mut s, 2);
    fail_every_read(&mut s, c, flatten);
    s.run_for(seconds(60));
    assert_eq!((parent_of_clone(&mut s), readable(&mut s, guest)), (None, [true; 3]));
}

#[test]
fn a_flattening_waits_for_a_lost_block_until_a_disk_reads_it_or_it_is_given_up() {
    for is_given_up in [false, true] {
        let mut s = Script::exclusive();
        let guest = clone_with_rot_on(&mut s, 3);
        s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
        s.run_for(seconds(120));
        if is_given_up {
            flatten(&mut s);
        } else {
            s.rot(s.cast[2], 2);
        }
        s.run_for(seconds(70));
        let outcome = (parent_of_clone(&mut s), readable(&mut s, guest));
        assert_eq!(outcome, (None, [true, !is_given_up, true]));
    }
}

#[test]
fn a_late_mark_of_damage_spares_a_block_that_another_gateway_has_since_copied() {
    let mut s = Script::exclusive();
    clone_with_rot_on(&mut s, 3);
    s.kill(gateway(1));
    s.run_for(seconds(10));
    let marks = s.hold(Route::out_of(gateway(0)).only("Damage"));
    flatten(&mut s);
    s.run_for(seconds(60));
    // One disk reads the block right after all.
    s.rot(s.cast[0], 2);
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    let reports = s.lose(Route::out_of(gateway(1)).only("Flattening"));
    s.restart(gateway(1));
    s.until_sent(Route::out_of(gateway(1)).only("Blocks"));
    s.run_for(seconds(1));
    s.mend(marks);
    s.run_for(seconds(1));
    s.mend(reports);
    s.mend_all();
    s.run_for(seconds(10));
    s.kill(gateway(0));
    let guest = s.open(gateway(1), "clone");
    assert_eq!((parent_of_clone(&mut s), readable(&mut s, guest)), (None, [true; 3]));
}

#[test]
fn a_mark_of_damage_spares_a_guests_write_and_outlives_its_primary() {
    for victim in 0..3 {
        let mut s = Script::exclusive();
        let guest = clone_with_rot_on(&mut s, 3);
        let marks = s.hold(Route::default().only("Damage"));
        flatten(&mut s);
        s.run_for(seconds(60));
        assert!(s.perform(guest, Intent::Write, block(0, 1)).done().is_some());
        let node = s.cast[victim];
        s.hold(Route::default().only("Ack"));
        s.mend(marks);
        s.run_for(millis(2));
        s.restart(node);
        s.mend_all();
        s.run_for(seconds(120));
        assert_eq!((parent_of_clone(&mut s), readable(&mut s, guest)), (None, [true; 3]));
        assert!(s.seen().lost_blocks.iter().all(|it| it.volume != "clone"));
    }
}

#[test]
fn status_names_just_those_that_read_a_lost_block() {
    let mut s = Script::exclusive();
    let (parent, clone) = (s.guest, clone_with_rot_on(&mut s, 3));
    let named = |s: &mut Script| {
        s.run_for(seconds(5));
        Vec::from_iter(s.seen().lost_blocks.into_iter().map(|it| it.volume))
    };
    s.order(Order::Scrub);
    assert_eq!(named(&mut s), ["clone", "disk", "disk@one"]);
    s.write(block(0, 1));
    s.hang_up(parent);
    assert_eq!(named(&mut s), ["clone", "disk@one"]);
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Delete });
    assert_eq!(named(&mut s), ["clone"]);
    s.perform(clone, Intent::Write, block(0, 1));
    assert_eq!(named(&mut s), [""; 0]);
}

#[test]
fn it_names_hundreds_and_says_when_there_are_more() {
    for (lost, named) in [(40, 40), (300, 256)] {
        let mut s = Script::exclusive();
        (0..lost).for_each(|at| s.write(block(0, at)));
        s.run_for(seconds(2));
        for node in s.cast.into_iter().take(3) {
            (1..=lost).for_each(|stamp| s.rot(node, stamp));
        }
        s.order(Order::Scrub);
        s.run_for(seconds(10));
        let status = s.seen();
        let is_cut_short = status.warnings.iter().any(|it| it.contains("more blocks"));
        assert_eq!((status.lost_blocks.len(), is_cut_short), (named, lost > 256));
    }
}

#[test]
fn a_lone_survivor_makes_its_second_copy_without_the_blocks_that_were_lost_before() {
    let mut s = Script::exclusive().with_rot_on(3);
    let [_, b, c, ..] = s.cast;
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    [b, c].into_iter().for_each(|node| s.kill(node));
    let write = s.begin_write(block(0, 1));
    s.await_answer(write);
    s.run_for(seconds(5));
    assert_eq!(s.stamp_of(0), None);
}

#[test]
fn a_last_copy_that_reads_nothing_for_a_while_is_not_exchanged_for_empty_ones() {
    let mut s = Script::exclusive().with_rot_on(0).without_spares();
    let [a, b, c, ..] = s.cast;
    s.restart(a);
    s.until_active(&[a, b, c]);
    fail_every_read(&mut s, a, |s| {
        [b, c].into_iter().for_each(|node| s.replace_disk(node, None));
        [b, c].into_iter().for_each(|node| s.start(node));
        s.run_for(seconds(30));
        let is_whole = |node| s.node(node).is_some_and(|it| it.is_active(ballast_map::GroupId(0)));
        assert!(!is_whole(b) && !is_whole(c), "a copy without the blocks counts as complete");
    });
    s.assert_mended();
}

/// The third member is down, and the parent has been deleted.
fn flattened_onto_two_copies() -> (Script, Connection) {
    let mut s = Script::exclusive().without_spares();
    let ([a, b, c, ..], parent) = (s.cast, s.guest);
    let guest = clone_with_rot_on(&mut s, 0);
    s.hang_up(parent);
    s.kill(c);
    s.until_active(&[a, b]);
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.run_for(seconds(10));
    assert_eq!(parent_of_clone(&mut s), None);
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Delete });
    s.run_for(seconds(5));
    (s, guest)
}

/// The clone's second block rots on both members, and the third returns.
fn rot_and_return(s: &mut Script, stamp: u64) {
    let [a, b, c, ..] = s.cast;
    for node in [a, b] {
        let disk = s.tamper(node);
        let places = disk.find(&fill(Stamp(stamp), block(0, 1)));
        assert!(!places.is_empty());
        places.into_iter().for_each(|at| disk.flip_bit(at, 0));
    }
    s.start(c);
    s.run_for(seconds(90));
}

fn volumes_stored(s: &Script) -> usize {
    let chunks = s.node(s.cast[0]).expect("it is up").store().chunks(ballast_map::GroupId(0), None);
    std::collections::BTreeSet::from_iter(chunks.map(|(key, _)| key.volume)).len()
}

#[test]
fn a_clone_that_was_flattened_onto_two_copies_gets_a_block_back_from_its_deleted_parent() {
    let (mut s, guest) = flattened_onto_two_copies();
    rot_and_return(&mut s, 2);
    assert_eq!(readable(&mut s, guest), [true; 3]);
    assert!(s.perform(guest, Intent::Read, block(0, 1)).to_string().contains("saw 8 of #2"));
    assert_eq!(volumes_stored(&s), 1, "the parent has not been freed");
}

#[test]
fn but_never_in_place_of_one_that_it_has_written_itself() {
    let (mut s, guest) = flattened_onto_two_copies();
    s.perform(guest, Intent::Write, block(0, 1));
    s.run_for(seconds(5));
    rot_and_return(&mut s, 4);
    assert_eq!(readable(&mut s, guest), [true, false, true]);
}

#[test]
fn its_parent_is_not_kept_for_a_node_that_has_been_declared_lost() {
    let (mut s, _) = flattened_onto_two_copies();
    assert_eq!(volumes_stored(&s), 2);
    let [_, _, absent @ ..] = s.cast;
    for node in absent {
        s.order_node(node, ballast_monitor::admin::NodeOrder::DeclareLost);
    }
    s.run_for(seconds(20));
    assert_eq!(volumes_stored(&s), 1);
}
