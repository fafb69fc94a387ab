//! An operator accepts an old copy of a block whose checksum every member has lost.

use std::ops::Range;

use ballast_history::Stamp;
use ballast_map::{BLOCK_SIZE, NodeId, Span};
use ballast_monitor::admin::{
    Answer, ByteRange, Error, NodeOrder, OldBlocks, Order, Query, Reply, Request, SnapshotOrder,
    VolumeOrder,
};
use ballast_sim::check::{BLOCK_SECTORS, Intent};
use ballast_sim::world::{Route, millis, seconds};
use ballast_wire::{Blocks, Checksum};

use crate::script::{Script, VOLUME, block};

fn order_for(blocks: Range<u64>) -> Request {
    order_on(VOLUME, blocks)
}

pub fn order_on(volume: &str, blocks: Range<u64>) -> Request {
    let [offset, length] =
        [blocks.start, blocks.end - blocks.start].map(|it| it * BLOCK_SIZE as u64);
    let order = VolumeOrder::AcceptOld(ByteRange { offset, length });
    Request::Order(Order::Volume { name: volume.into(), order })
}

pub fn outcome(accepted: u32, still_lost: u32) -> Answer {
    Ok(Reply::OldBlocks(OldBlocks { accepted, still_lost }))
}

impl Script {
    pub fn accept(&mut self, blocks: Range<u64>) -> Answer {
        self.ask(order_for(blocks))
    }

    /// Which write the block of the first chunk reads as. Nothing if it gives an error.
    pub fn stamp_of(&mut self, at: u64) -> Option<Stamp> {
        let guest = self.guest;
        let read = self.perform(guest, Intent::Read, block(0, at));
        read.done().map(|_| read.seen[0])
    }

    fn lose_checksums(&mut self, members: [NodeId; 2], blocks: u16) {
        for node in members {
            self.patch_disk(node, |_| {
                Blocks::filled(Span { first: 0, count: blocks }, Checksum::DAMAGED)
            });
            self.until_active(&members);
        }
    }

    fn scrub_for_a_while(&mut self) {
        self.order(Order::Scrub);
        self.run_for(seconds(10));
    }

    fn lost(&mut self) -> usize {
        self.status().expect("a quorum").lost_blocks.len()
    }

    /// Each member's own disk has every block.
    fn assert_whole(&mut self) {
        self.settle();
        self.scrub_for_a_while();
        let status = self.status().expect("a quorum");
        assert_eq!((status.lost_blocks, status.scrub.corrupt), (vec![], 0));
    }
}

/// Writes 1 and 2 go to blocks 0 and 1, and block 2 is a hole. The third node then goes, and misses
/// a write to block 1, and the others lose the checksums of all three blocks.
fn while_the_third_is_away() -> Script {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    // The last of these tells the third node that the others are committed.
    [0, 1, 10].into_iter().for_each(|at| s.write(block(0, at)));
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    s.run_for(seconds(2));
    s.lose_checksums([a, b], 3);
    s
}

fn after_its_return() -> Script {
    let mut s = while_the_third_is_away();
    let [a, b, c, ..] = s.cast;
    s.start(c);
    s.until_active(&[a, b, c]);
    s.scrub_for_a_while();
    assert_eq!(s.lost(), 3);
    s
}

const OLD: [Option<Stamp>; 3] = [Some(Stamp(1)), Some(Stamp(2)), Some(Stamp::ZEROES)];

#[test]
fn old_copies_are_served_only_once_accepted_and_the_order_is_an_event() {
    let mut s = after_its_return();
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), [None; 3]);
    assert_eq!(s.accept(1..2), outcome(1, 0));
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), [None, OLD[1], None]);
    assert_eq!(s.accept(0..64), outcome(2, 0));
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), OLD);
    s.assert_whole();
    let Ok(Reply::Events(events)) = s.ask(Request::Query(Query::Events { after: 0 })) else {
        panic!()
    };
    let said = "accept old copies of any lost blocks in 4096 bytes at offset 4096";
    assert_eq!(events.iter().filter(|it| it.subject == VOLUME && it.detail == said).count(), 1);
}

#[test]
fn a_kept_copy_outlasts_restarts_and_a_second_absence() {
    let mut s = after_its_return();
    let [a, b, c, ..] = s.cast;
    s.power_off(c);
    s.until_active(&[a, b]);
    s.write(block(0, 9));
    s.start(c);
    s.until_active(&[a, b, c]);
    for node in [c, b, a, c] {
        s.restart(node);
        s.run_for(seconds(40));
    }
    assert_eq!(s.accept(0..3), outcome(3, 0));
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), OLD);
}

#[test]
fn the_copy_of_a_node_that_was_drained_in_its_absence_can_be_accepted() {
    let mut s = while_the_third_is_away();
    let [_, _, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(10));
    s.start(c);
    s.run_for(seconds(70));
    assert!(!s.group().involves(c) && s.lost() == 3);
    assert_eq!(s.accept(0..3), outcome(3, 0));
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), OLD);
    s.assert_whole();
}

#[test]
fn an_old_copy_beneath_a_snapshot_can_be_accepted_and_hides_no_later_write() {
    let mut s = after_its_return();
    s.order(Order::Snapshot {
        volume: VOLUME.into(),
        name: "s".into(),
        order: SnapshotOrder::Create,
    });
    s.write(block(0, 1));
    let later = s.stamp_of(1);
    assert_eq!(s.accept(0..3), outcome(3, 0));
    assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), [OLD[0], later, OLD[2]]);
    s.assert_whole();
}

#[test]
fn accepting_changes_no_block_that_can_be_read_or_has_been_overwritten() {
    let mut s = after_its_return();
    let (guest, all) = (s.guest, 0..64 * BLOCK_SECTORS);
    [0, 1, 5].into_iter().for_each(|at| s.write(block(0, at)));
    assert!(s.perform(guest, Intent::Zero, block(0, 2)).done().is_some());
    assert_eq!(s.accept(0..64), outcome(0, 0));
    s.read(all);
    s.end();
}

/// The write comes at each moment of the order, and is left in the tail for a while.
#[test]
fn accepting_never_replaces_a_write_that_comes_meanwhile() {
    for delay in (0..400).step_by(20).map(millis) {
        let mut s = after_its_return();
        let (leader, [a, ..]) = (s.leader().expect("there is one"), s.cast);
        let key = s.send_admin(leader, order_for(1..2));
        s.run_for(delay);
        let acks = s.hold(Route::towards(a).only("Ack"));
        let write = s.begin_write(block(0, 1));
        s.run_for(millis(150));
        s.mend(acks);
        s.await_answer(write);
        s.run_for(seconds(1));
        assert!(matches!(s.answer(key), Some(Ok(_))), "after {delay:?}");
        s.read(block(0, 1));
        s.history.check();
    }
}

#[test]
fn a_kept_copy_that_has_rotted_is_not_accepted() {
    let mut s = after_its_return();
    let [_, _, c, ..] = s.cast;
    s.rot(c, 2);
    assert_eq!(s.accept(0..3), outcome(2, 1));
    assert_eq!(s.stamp_of(1), None);
}

#[test]
fn a_copy_that_a_members_checksum_shows_to_be_old_is_not_accepted() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    [0, 10].into_iter().for_each(|at| s.write(block(0, at)));
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.rot(node, 3));
    s.order_node(c, NodeOrder::Drain);
    s.run_for(seconds(10));
    s.start(c);
    s.run_for(seconds(70));
    assert_eq!(s.accept(0..1), outcome(0, 1));
    assert_eq!(s.stamp_of(0), None);
}

#[test]
fn an_order_to_accept_fails_while_a_holder_is_down_and_has_no_effect_later() {
    let mut s = after_its_return();
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    assert!(matches!(s.accept(0..3), Err(Error::Refused(_))));
    s.start(c);
    s.run_for(seconds(20));
    assert_eq!(s.lost(), 3);
    assert_eq!(s.accept(0..3), outcome(3, 0));
}

#[test]
fn an_order_to_accept_survives_a_fault_at_any_moment() {
    let faults: [fn(&mut Script); 5] = [
        |s| s.restart(s.leader().expect("there is one")),
        |s| s.restart(s.cast[0]),
        |s| s.restart(s.cast[2]),
        |s| {
            s.cast.into_iter().for_each(|node| s.power_off(node));
            s.cast.into_iter().for_each(|node| s.start(node));
        },
        |s| {
            let kinds = ["Accept", "Accepted", "AskKept", "Answer", "Append"];
            let routes = kinds.map(|kind| s.lose(Route::default().only(kind)));
            s.run_for(millis(500));
            routes.into_iter().for_each(|route| s.mend(route));
        },
    ];
    let delays = [0, 1, 50, 100, 101, 102, 150, 200, 201, 202, 203, 250, 300].map(millis);
    for (fault, delay) in faults.into_iter().flat_map(|fault| delays.map(|delay| (fault, delay))) {
        let mut s = after_its_return();
        let follower = s.monitors().find(|id| Some(*id) != s.leader()).expect("there are three");
        let key = s.send_admin(follower, order_for(0..3));
        s.run_for(delay);
        fault(&mut s);
        s.run_for(seconds(8));
        let answer = s.answer(key);
        let is_done = matches!(answer, Some(Ok(Reply::OldBlocks(it))) if it.still_lost == 0);
        assert!(is_done, "after {delay:?}: {answer:?}");
        assert_eq!([0, 1, 2].map(|at| s.stamp_of(at)), OLD, "after {delay:?}");
        s.assert_whole();
    }
}

#[test]
fn an_order_to_accept_a_range_that_makes_no_sense_is_refused() {
    let mut s = Script::exclusive();
    for blocks in [0..0, 63..65, 0..65, 8192..8193, (1 << 51)..(1 << 52) - 1] {
        assert!(matches!(s.accept(blocks), Err(Error::Invalid(_))));
    }
    assert_eq!(s.accept(64..128), outcome(0, 0));
}

#[test]
fn more_blocks_than_a_store_has_room_to_keep_can_all_be_accepted() {
    many_blocks_are_accepted(false);
}

#[test]
fn so_they_can_if_the_group_takes_no_writes_until_their_copy_is_complete() {
    many_blocks_are_accepted(true);
}

fn many_blocks_are_accepted(is_stalled: bool) {
    const BLOCKS: u64 = 8 * 1024;
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    (0..BLOCKS).step_by(64).for_each(|at| s.write(block(0, at).start..block(0, at + 63).end));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    (0..8).for_each(|chunk| s.write(block(chunk, 0)));
    s.run_for(seconds(2));
    s.give_up_writes();
    for node in [a, b] {
        s.patch_chunks(node, 8, |_| Blocks::filled(Span::WHOLE, Checksum::DAMAGED));
        s.until_active(&[a, b]);
    }
    if is_stalled {
        [b, s.cast[3], s.cast[4]].into_iter().for_each(|node| s.kill(node));
        s.run_for(seconds(5));
        s.order_node(b, NodeOrder::DeclareLost);
    }
    s.start(c);
    s.run_for(seconds(30));
    if is_stalled {
        s.until_active(&[a, c]);
        [s.cast[3], s.cast[4]].into_iter().for_each(|node| s.start(node));
        s.run_for(seconds(90));
        // A second catch-up must leave what the first has kept.
        s.kill(c);
        s.write(block(0, 0));
        s.start(c);
        s.run_for(seconds(30));
    }
    for (stamp, first) in (1..).zip((0..BLOCKS).step_by(64)) {
        s.accept(first..first + 64).expect("it is carried out");
        assert_eq!(s.stamp_of(first + 63), Some(Stamp(stamp)), "{first}");
    }
    s.assert_whole();
}

#[test]
fn an_order_for_a_clone_reaches_only_what_it_reads_of_its_parent() {
    let mut s = after_its_return();
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["clone".into()])] {
        s.order(Order::Snapshot { volume: VOLUME.into(), name: "one".into(), order });
    }
    let (parent, clone) = (s.guest, s.open(ballast_sim::world::gateway(0), "clone"));
    s.guest = clone;
    s.write(block(0, 1));
    assert_eq!(s.ask(order_on("clone", 0..2)), outcome(1, 0));
    assert_eq!(s.stamp_of(0), OLD[0]);
    s.guest = parent;
    assert_eq!(s.stamp_of(1), None);
}
