//! Catch-up, and the mending of damaged blocks.

use ballast_gateway::CommandError;
use ballast_map::{BLOCK_SIZE, NodeId};
use ballast_monitor::admin::{NodeOrder, Order};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Route, Spec, millis, name_of, seconds};

use crate::script::{Script, block, the_end};

impl Script {
    /// Only `node` can answer reads.
    pub fn read_from(&mut self, node: NodeId, sectors: std::ops::Range<u64>) {
        let others = self.group().acting.clone().into_iter().filter(|other| *other != node);
        let routes: Vec<_> =
            others.map(|other| self.lose(Route::towards(other).only("Read"))).collect();
        self.read(sectors);
        routes.into_iter().for_each(|route| self.mend(route));
    }

    /// Flips a bit in every block on the disk that the write numbered `stamp` left.
    pub fn rot(&mut self, node: NodeId, stamp: u64) {
        use ballast_store::device::Device;
        self.note(format_args!("write #{stamp} rots on node {node}"));
        let disk = self.tamper(node);
        for offset in disk.written() {
            if disk.read(offset, BLOCK_SIZE).is_ok_and(|it| it.starts_with(&stamp.to_le_bytes())) {
                disk.flip_bit(offset, 1000);
            }
        }
    }
}

#[test]
fn a_returning_node_copies_only_what_changed() {
    let mut s = Script::exclusive();
    (0..3).for_each(|chunk| s.write(block(chunk, 0).start..block(chunk, 15).end));
    s.run_for(seconds(1));
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 3));
    let guest = s.guest;
    s.perform(guest, Intent::Zero, CHUNK_SECTORS..2 * CHUNK_SECTORS);
    s.run_for(millis(100));
    s.show(&["Learn", "AskChunks", "AskSums", "AskData"]);
    s.start(c);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(1));
    assert_eq!(s.status().expect("a quorum").bytes_copied, BLOCK_SIZE as u64);
    s.read_from(c, block(1, 0));
    the_end!(s);
}

#[test]
fn a_live_write_does_not_pass_a_stale_chunk_off_as_current() {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    s.run_for(millis(100));
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    let questions = s.hold(Route::default().only("AskChunks"));
    s.start(c);
    s.until_sent(questions);
    s.write(block(0, 1));
    s.run_for(millis(50));
    s.mend(questions);
    s.until_active(&[a, b, c]);
    s.read_from(c, block(0, 0));
    the_end!(s);
}

#[test]
fn a_slow_fetch_does_not_undo_a_live_write() {
    let mut s = Script::exclusive();
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    s.run_for(millis(100));
    s.start(c);
    s.until_sent(Route::out_of(c).only("AskData"));
    let answers = s.hold(Route::default().only("Answer"));
    s.run_for(millis(5));
    s.write(block(0, 0));
    s.run_for(millis(300));
    s.mend(answers);
    s.until_active(&[a, b, c]);
    s.read_from(c, block(0, 0));
    the_end!(s);
}

#[test]
fn a_source_that_is_behind_the_learner_catches_up_before_it_answers() {
    let mut s = Script::exclusive();
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    s.lose(Route::between(a, b).only("Commit"));
    s.write(block(0, 0));
    s.lose(Route::between(c, a).only("AskSums"));
    s.start(c);
    s.until("it is promoted", |it| it.map().groups[0].acting.contains(&c));
    s.mend_all();
    s.until_active(&[a, b, c]);
    s.read_from(c, block(0, 0));
    the_end!(s);
}

#[test]
fn a_learner_that_has_fetched_from_the_future_waits_for_it() {
    let mut s = Script::exclusive();
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    s.run_for(millis(100));
    let questions = s.hold(Route::default().only("AskChunks"));
    s.start(c);
    s.until_sent(questions);
    let entries = s.hold(Route::towards(c).only("Append"));
    s.write(block(0, 1));
    s.mend(questions);
    s.run_for(millis(50));
    s.mend(entries);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(1));
    assert_eq!(s.unrest(), None);
    the_end!(s);
}

#[test]
fn a_rotten_block_is_read_elsewhere_and_mended() {
    let mut s = Script::exclusive();
    let [a, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    s.show(&["DamagedData", "AskData"]);
    s.read_from(a, block(0, 0));
    the_end!(s);
}

#[test]
fn with_no_good_copy_that_block_alone_fails() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.write(block(0, 1));
    s.run_for(seconds(2));
    [a, b, c].into_iter().for_each(|node| s.rot(node, 1));
    let guest = s.guest;
    let answer = s.perform(guest, Intent::Read, block(0, 0)).answer;
    assert!(matches!(answer, Some((_, Err(CommandError::Unreadable)))));
    s.read(block(0, 1));
    s.run_for(seconds(1));
    assert_eq!(s.status().expect("a quorum").lost_blocks.len(), 1);
    s.write(block(0, 0));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn the_one_good_copy_is_not_exchanged_for_a_copy_of_a_rotten_one() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    s.kill(b);
    s.run_for(seconds(400));
    assert_eq!(s.status().expect("a quorum").last_copies, [name_of(b)]);
    s.start(b);
    s.read(block(0, 0));
    the_end!(s);
}

/// The first write has rotted on both members. The third node, which is sidelined, has it.
fn with_one_good_copy_sidelined(mut s: Script) -> (Script, NodeId) {
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.order_node(c, NodeOrder::Sideline);
    s.until_active(&[a, b]);
    [a, b].into_iter().for_each(|node| s.rot(node, 1));
    (s, c)
}

#[test]
fn the_one_good_copy_is_fetched_from_a_sidelined_node() {
    let (mut s, _) = with_one_good_copy_sidelined(Script::exclusive());
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(100));
    assert!(s.history.request(read).done().is_some());
    s.end();
}

#[test]
fn a_read_waits_for_the_one_good_copy_however_long_its_node_is_away() {
    for script in [Script::exclusive(), Script::retaining(1 << 20)] {
        let (mut s, c) = with_one_good_copy_sidelined(script);
        s.kill(c);
        s.write(block(0, 1));
        let read = s.attempt(s.guest, Intent::Read, block(0, 0));
        s.run_for(seconds(60));
        assert!(!s.is_answered(read));
        s.start(c);
        s.await_answer(read);
        assert!(s.history.request(read).done().is_some());
        s.end();
    }
}

#[test]
fn a_learner_that_is_behind_does_not_mend_a_block_with_old_bytes() {
    let mut s = Script::retaining(1 << 20);
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.order_node(c, NodeOrder::Sideline);
    s.until_active(&[a, b]);
    let entries = s.lose(Route::towards(c).only("Append"));
    let offers = s.lose(Route::towards(c).only("Learn"));
    s.write(block(0, 0));
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.rot(node, 2));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(1));
    assert!(!s.is_answered(read));
    [entries, offers].into_iter().for_each(|route| s.mend(route));
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.end();
}

#[test]
fn a_block_that_the_sidelined_node_lacks_too_fails_at_once() {
    let (mut s, c) = with_one_good_copy_sidelined(Script::exclusive());
    s.rot(c, 1);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(100));
    assert!(matches!(s.history.request(read).answer, Some((_, Err(CommandError::Unreadable)))));
    assert_eq!(s.status().expect("a quorum").lost_blocks.len(), 1);
    s.end();
}

#[test]
fn nor_does_a_read_wait_for_a_blank_learner_that_is_getting_nowhere() {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let [a, b, c] = s.down_to_two();
    [a, b].into_iter().for_each(|node| s.rot(node, 1));
    s.lose(Route::out_of(c).only("AskChunks"));
    s.replace_disk(c, None);
    s.start(c);
    s.run_for(seconds(1));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(100));
    assert!(matches!(s.history.request(read).answer, Some((_, Err(CommandError::Unreadable)))));
}

#[test]
fn a_scrub_goes_on_through_a_split() {
    let mut s = Script::exclusive();
    let [a, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(a, 1);
    let questions = s.lose(Route::default().only("AskChunks"));
    let offers = s.lose(Route::default().only("Learn"));
    s.order(Order::Scrub);
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.mend(questions);
    s.run_for(seconds(2));
    assert_eq!(s.status().expect("a quorum").scrub.repaired, 1);
    s.mend(offers);
    the_end!(s);
}

/// Large writes exchange extents, so an index that has lost a frame is wrong about other chunks too.
#[test]
fn after_damage_to_its_index_a_copy_is_complete_only_once_its_bytes_are_verified() {
    use ballast_store::device::Device;
    let filled = || {
        let mut s = Script::exclusive();
        for chunk in 0..4 {
            for first in (0..256).step_by(64) {
                s.write(block(chunk, first).start..block(chunk, first + 63).end);
            }
            s.run_for(seconds(1));
        }
        s
    };
    let mut s = filled();
    let [a, b, c, ..] = s.cast;
    let disk = s.tamper(c);
    let mut blocks = disk.written();
    blocks.retain(|&at| disk.read(at, BLOCK_SIZE).is_ok_and(|it| is_metadata(&it)));
    for offset in blocks {
        let mut s = filled();
        s.kill(c);
        s.tamper(c).flip_bit(offset, 60 * 8);
        s.start(c);
        s.run_for(seconds(1));
        s.until_active(&[a, b, c]);
        s.end();
    }
}

#[test]
fn damage_to_the_index_is_mended_within_an_hour_unasked() {
    use ballast_store::device::Device;
    // With a tiny journal, probes alone would soon bring about a new index.
    let disk_bytes = 4 << 30;
    let store = ballast_store::Config::for_disk(disk_bytes);
    let spec = Spec { nodes: 3, max_copies_per_node: 1, disk_bytes, store, ..Spec::default() };
    let (mut s, a) = (Cluster::serving(spec), NodeId(0));
    s.run_for(seconds(2));
    let disk = s.tamper(a);
    for offset in disk.written() {
        if is_metadata(&disk.read(offset, BLOCK_SIZE).expect("it is readable")) {
            disk.flip_bit(offset, 60 * 8);
        }
    }
    s.run_for(seconds(3610));
    s.kill(a);
    s.start(a);
    assert!(!s.node(a).expect("it is up").store().was_damaged());
}

fn is_metadata(block: &[u8]) -> bool {
    ballast_store::testing::rechecksum(&mut block.to_vec(), |_| {})
}

#[test]
fn a_block_whose_one_good_copy_lags_is_waited_for() {
    let mut s = Script::retaining(1 << 20);
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.rot(node, 1));
    s.lag(c);
    s.until_active(&[a, b]);
    let questions = s.hold(Route::towards(c).only("AskData"));
    s.traffic = Default::default();
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.order(Order::Scrub);
    s.run_for(seconds(1));
    assert!(s.traffic.by_kind["AskData"].messages < 100, "the members ask each other without end");
    assert!(!s.is_answered(read) && s.status().expect("a quorum").lost_blocks.is_empty());
    s.mend(questions);
    s.await_answer(read);
    assert!(s.history.request(read).done().is_some());
    s.take_back(c);
    s.run_for(seconds(2));
    let scrub = s.status().expect("a quorum").scrub;
    assert_eq!((scrub.nodes_left, scrub.repaired), (0, scrub.corrupt));
    s.end();
}

#[test]
fn a_scrub_that_gives_way_to_a_catch_up_begins_again() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.rot(c, 1);
    let entries = s.lose(Route::towards(c).only("Append"));
    s.lag(c);
    s.until_active(&[a, b]);
    s.order(Order::Scrub);
    s.write(block(1, 0));
    s.run_for(seconds(1));
    s.mend(entries);
    s.take_back(c);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(2));
    let scrub = s.status().expect("a quorum").scrub;
    assert_eq!((scrub.nodes_left, scrub.corrupt, scrub.repaired), (0, 1, 1));
    s.end();
}

/// The rot stands for any way in which damage leaves a right checksum over wrong bytes.
#[test]
fn a_suspect_copy_is_read_through_even_if_it_restarts_first() {
    use ballast_store::device::Device;
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.kill(c);
    s.rot(c, 1);
    let disk = s.tamper(c);
    let image = ballast_store::testing::areas(disk.size(), &ballast_store::Config::tiny()).image;
    // Past the roots, and short of the image: so the logs are lost, and the checksums are kept.
    for offset in disk.written().into_iter().filter(|at| (1 << 20..image).contains(at)) {
        if disk.read(offset, BLOCK_SIZE).is_ok_and(|it| is_metadata(&it)) {
            disk.flip_bit(offset, 60 * 8);
        }
    }
    let questions = s.lose(Route::out_of(c).only("AskChunks"));
    s.start(c);
    s.until_sent(questions);
    s.run_for(seconds(1));
    s.restart(c);
    s.mend(questions);
    s.run_for(seconds(1));
    s.until_active(&[a, b, c]);
    s.order(Order::Scrub);
    s.run_for(seconds(2));
    let scrub = s.status().expect("a quorum").scrub;
    assert_eq!((scrub.checked, scrub.corrupt), (3, 0));
}
