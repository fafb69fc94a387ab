//! What a scrub's end means.

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId, NodeId, VolumeId};
use ballast_monitor::admin::{NodeOrder, Order, ScrubProgress, SnapshotOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, millis, seconds};
use ballast_store::Store;
use ballast_wire::{Blocks, ChecksumKey};

use crate::script::{Script, VOLUME, block};

fn progress(cluster: &mut Cluster) -> ScrubProgress {
    cluster.status().expect("a quorum").scrub
}

/// The one block has rotted on the node that is returned.
fn with_rot() -> (Script, NodeId) {
    let mut s = Script::exclusive();
    let [a, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    (s, a)
}

#[test]
fn a_node_that_restarts_in_the_middle_of_a_scrub_begins_it_again() {
    let (mut s, a) = with_rot();
    // This stands for the hours that a scrub takes.
    let questions = s.lose(Route::default().only("AskChunks"));
    s.order(Order::Scrub);
    s.run_for(seconds(1));
    s.restart(a);
    s.run_for(seconds(1));
    s.mend(questions);
    s.run_for(seconds(30));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.checked, scrub.corrupt), (0, 3, 1));
    s.restart(a);
    s.run_for(seconds(5));
    assert_eq!(progress(&mut s), scrub, "one that had finished does not");
}

#[test]
fn a_node_that_is_down_is_counted_as_skipped_and_does_its_part_when_it_returns() {
    let (mut s, a) = with_rot();
    s.kill(a);
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped), (0, 1));
    s.start(a);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped, scrub.repaired), (0, 0, 1));
}

#[test]
fn so_does_one_that_is_sidelined() {
    let (mut s, a) = with_rot();
    s.order_node(a, NodeOrder::Sideline);
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped), (0, 1));
    s.order_node(a, NodeOrder::Readmit);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped, scrub.repaired), (0, 0, 1));
}

#[test]
fn and_so_does_one_that_lags() {
    let (mut s, a) = with_rot();
    s.lag(a);
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped), (0, 1));
    s.take_back(a);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.nodes_skipped, scrub.repaired), (0, 0, 1));
}

#[test]
fn a_restart_does_not_put_the_weekly_scrub_off() {
    let week = 7 * 24 * 3600;
    let turn = ChunkKey::new(VolumeId(0), 1).hash() % week;
    let mut s = Script::on(seconds(3000 * week + turn - 30));
    let [a, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    for _ in 0..3 {
        s.restart(a);
        s.run_for(seconds(20));
    }
    s.order(Order::Scrub);
    s.run_for(seconds(5));
    let scrub = progress(&mut s);
    assert_eq!((scrub.nodes_left, scrub.checked, scrub.corrupt), (0, 3, 0), "it has been mended");
}

#[test]
fn the_weekly_scrub_does_not_reopen_an_operators() {
    let mut cluster =
        Cluster::serving(Spec { nodes: 3, max_copies_per_node: 180, ..Spec::default() });
    cluster.order(Order::Scrub);
    cluster.run_for(seconds(10));
    assert_eq!(progress(&mut cluster).nodes_left, 0);
    // This stands for the minutes that a full group takes.
    cluster.cut(Route::default().only("AskChunks"), Cut::Drops);
    let stagger =
        |(id, _): (GroupId, _)| ChunkKey::new(VolumeId(id.0.into()), 1).hash() % (7 * 24 * 3600);
    let first = cluster.map().all_groups().map(stagger).min().expect("there are groups");
    cluster.run_for(seconds(first + 5));
    assert_eq!(progress(&mut cluster).nodes_left, 0);
}

#[test]
fn a_damaged_read_across_a_split_does_not_hold_up_scrubs() {
    let mut s = Script::exclusive();
    let [a, others @ ..] = s.cast;
    s.order(Order::Snapshot {
        volume: VOLUME.into(),
        name: "one".into(),
        order: SnapshotOrder::Create,
    });
    let chunk = (0..8).find(|it| ChunkKey::new(VolumeId(1), *it).group(1) == GroupId(1));
    let chunk = u64::from(chunk.expect("one goes to the new group"));
    s.write(block(chunk, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    others.into_iter().for_each(|node| _ = s.lose(Route::towards(node).only("Read")));
    s.afflict(a, Some(DiskFault::SlowReads(seconds(3))));
    s.attempt(s.guest, Intent::Read, block(chunk, 0));
    s.run_for(millis(100));
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.afflict(a, None);
    s.run_for(seconds(4));
    s.mend_all();
    s.settle();
    s.order(Order::Scrub);
    s.run_for(seconds(10));
    assert_eq!(progress(&mut s).nodes_left, 0);
}

impl Script {
    /// Changes blocks of the first chunk behind the node's back.
    pub fn patch_disk(&mut self, node: NodeId, blocks: impl Fn(&ChecksumKey) -> Blocks) {
        self.patch_chunks(node, 1, blocks);
    }

    /// The same for so many chunks.
    pub fn patch_chunks(
        &mut self,
        node: NodeId,
        chunks: u32,
        blocks: impl Fn(&ChecksumKey) -> Blocks,
    ) {
        self.patch_keys(node, (0..chunks).map(|index| ChunkKey { index, ..first_chunk() }), blocks);
    }

    /// The same for one layer of the first chunk.
    pub fn patch_layer(
        &mut self,
        node: NodeId,
        layer: u32,
        blocks: impl Fn(&ChecksumKey) -> Blocks,
    ) {
        self.patch_keys(node, [first_chunk().in_layer(layer)], blocks);
    }

    fn patch_keys(
        &mut self,
        node: NodeId,
        keys: impl IntoIterator<Item = ChunkKey>,
        blocks: impl Fn(&ChecksumKey) -> Blocks,
    ) {
        self.kill(node);
        let config = ballast_store::Config::tiny();
        let disk = self.tamper(node);
        let mut store = Store::open(disk, &config).expect("the disk is sound");
        let blocks = blocks(store.checksum_key());
        for key in keys {
            store.patch(key, blocks.clone()).expect("it takes no space");
        }
        store.sync();
        while let Some(io) = store.poll_io() {
            let id = io.id;
            disk.submit(io);
            store.handle_io(id, disk.complete(id));
        }
        self.start(node);
    }
}

fn first_chunk() -> ChunkKey {
    ChunkKey::new(VolumeId(1), 0)
}

/// The node's copy of the block gets other bytes and their checksum, as a bug might leave it.
fn falsify(s: &mut Script, node: NodeId, at: u16) {
    let bytes = || vec![7; BLOCK_SIZE].into();
    s.patch_disk(node, |secret| Blocks::checksummed(secret, first_chunk(), at, bytes()));
}

#[test]
fn where_two_members_disagree_neither_is_believed_until_a_third_decides() {
    for liar in 0..2 {
        let mut s = Script::exclusive();
        let [a, b, c, ..] = s.cast;
        s.write(block(0, 0));
        s.run_for(seconds(2));
        s.down_to_two();
        falsify(&mut s, [a, b][liar], 0);
        s.until_active(&[a, b]);
        // The one that finds it out must tell the other.
        let listing = s.lose(Route::out_of(b).only("AskChunks"));
        s.order(Order::Scrub);
        s.run_for(seconds(2));
        s.mend(listing);
        let reads = [a, b].map(|other| {
            let route = s.lose(Route::towards(other).only("Read"));
            let read = s.attempt(s.guest, Intent::Read, block(0, 0));
            s.run_for(millis(100));
            assert!(!s.is_answered(read));
            s.mend(route);
            read
        });
        s.start(c);
        for read in reads {
            s.await_answer(read);
            assert!(s.history.request(read).done().is_some());
        }
        s.run_for(seconds(5));
        s.history.check();
        s.check_replicas();
    }
}

/// Two members dispute so many blocks, apart from each other, and then one restarts. Returns whether
/// it gives out the last of them before its scrub has come to that.
fn is_served_after_a_restart(disputed: u16, liar: usize) -> bool {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let blocks = (0..disputed).map(|at| 2 * at);
    blocks.clone().for_each(|at| s.write(block(0, at.into())));
    s.run_for(seconds(2));
    s.down_to_two();
    for at in blocks {
        falsify(&mut s, [a, b][liar], at);
        s.until_active(&[a, b]);
    }
    s.order(Order::Scrub);
    s.run_for(seconds(2));
    // This stands for the hours that a scrub takes.
    let questions = ["AskChunks", "AskSums"].map(|kind| s.lose(Route::default().only(kind)));
    s.restart(a);
    s.until_active(&[a, b]);
    let read = s.attempt(s.guest, Intent::Read, block(0, 2 * u64::from(disputed - 1)));
    s.run_for(seconds(2));
    if s.is_answered(read) {
        return true;
    }
    questions.into_iter().for_each(|route| s.mend(route));
    s.start(c);
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.history.check();
    false
}

#[test]
fn a_dispute_outlives_a_restart() {
    assert!((0..2).all(|liar| !is_served_after_a_restart(1, liar)));
}

#[test]
fn so_do_more_disputes_than_the_disk_keeps() {
    assert!((0..2).all(|liar| !is_served_after_a_restart(17, liar)));
}

#[test]
fn blocks_that_are_only_taken_for_disputed_are_served_again_once_they_have_been_compared() {
    let mut s = Script::exclusive();
    let [a, b, ..] = s.cast;
    let sound = [block(0, 100), block(1, 0), block(2, 5)];
    sound.iter().for_each(|sectors| s.write(sectors.clone()));
    s.run_for(seconds(2));
    s.down_to_two();
    for at in 0..20 {
        falsify(&mut s, b, 2 * at);
        s.until_active(&[a, b]);
    }
    s.order(Order::Scrub);
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.restart(node));
    sound.into_iter().for_each(|sectors| s.read(sectors));
    s.history.check();
}

#[test]
fn a_dispute_that_a_write_has_settled_does_not_come_back_after_a_power_cut() {
    for wait in 0..12 {
        let mut s = Script::exclusive();
        let [a, b, ..] = s.cast;
        s.write(block(0, 0));
        s.run_for(seconds(2));
        s.down_to_two();
        falsify(&mut s, b, 0);
        s.until_active(&[a, b]);
        s.order(Order::Scrub);
        s.run_for(seconds(2));
        s.write(block(0, 0));
        s.run_for(millis(1 << wait) / 16);
        [a, b].into_iter().for_each(|node| s.power_off(node));
        [a, b].into_iter().for_each(|node| s.start(node));
        s.until_active(&[a, b]);
        s.read(block(0, 0));
        s.history.check();
    }
}

#[test]
fn a_read_of_a_disputed_block_waits_for_a_third_member_that_lags() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.lag(c);
    falsify(&mut s, b, 0);
    s.until_active(&[a, b]);
    s.order(Order::Scrub);
    s.run_for(seconds(2));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(2));
    assert!(!s.is_answered(read), "{:?}", s.history.request(read));
    s.order_lag(c, false);
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.history.check();
}
