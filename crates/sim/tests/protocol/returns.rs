//! A member lags, is left out, and returns for the price of what it missed.

use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, NodeId, VolumeId};
use ballast_monitor::admin::Order;
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, gateway, millis, seconds};

use crate::script::{Script, block, the_end};

const AMPLE: usize = 1 << 20;

impl Script {
    pub fn lag(&mut self, node: NodeId) {
        self.order_lag(node, true);
        self.until("it lags", |it| it.map().is_lagging(node));
    }

    #[track_caller]
    pub fn take_back(&mut self, node: NodeId) {
        self.order_lag(node, false);
        assert!(self.run_until(millis(20), |it| !it.map().is_lagging(node)), "it is not back");
    }

    /// The node sets out to come back, in a story that keeps its primary from consenting for now.
    pub fn release(&mut self, node: NodeId) {
        self.order_lag(node, false);
        self.run_for(millis(1));
    }

    /// The third member lags, and gets no entries until the returned route is mended.
    pub fn leave_third_behind(&mut self) -> Route {
        let [a, b, c, ..] = self.cast;
        self.write(block(0, 0));
        let entries = self.lose(Route::towards(c).only("Append"));
        self.lag(c);
        self.until_active(&[a, b]);
        entries
    }

    pub fn sent(&self, kind: &str) -> u64 {
        self.traffic.by_kind.get(kind).map_or(0, |tally| tally.messages)
    }

    /// Every copy must be the same, down to its bytes.
    fn end_alike(&mut self) {
        self.until("all is at rest", |it| it.unrest().is_none());
        self.check_replicas();
        self.end();
    }
}

#[test]
fn a_laggard_is_sent_what_it_missed_and_leads_again_after_a_calm() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.lag(a);
    s.take_back(a);
    s.until_active(&[a, b, c]);
    assert_eq!(s.group().primary(), a, "one lag alone does not cost it the lead");
    s.pause(a);
    let write = s.begin_write(block(0, 0));
    s.lag(a);
    s.await_answer(write);
    s.write(block(1, 0));
    s.resume(a);
    s.take_back(a);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(3));
    assert_eq!(s.group().primary(), b);
    s.until("it leads again", |it| it.map().groups[0].primary() == a);
    s.read(block(1, 0));
    assert_eq!((s.sent("AskChunks"), s.node(b).unwrap().retained_bytes()), (0, 0));
    the_end!(s);
}

#[test]
fn the_first_laggard_takes_the_place_of_a_primary_that_stalls_next() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    let entries = s.leave_third_behind();
    (0..3).for_each(|chunk| s.write(block(chunk, 1)));
    s.pause(a);
    let write = s.begin_write(block(0, 2));
    s.lag(a);
    s.run_for(millis(10));
    assert!(s.group().nodes().all(|node| [a, b, c].contains(&node)), "a lag has recruited");
    s.mend(entries);
    s.take_back(c);
    s.run_for(millis(10));
    assert!(s.is_answered(write), "the write waits out the stall");
    assert_eq!(s.sent("AskChunks"), 0, "the first laggard was copied afresh");
    s.end();
}

#[test]
fn a_retry_finds_its_request_among_the_entries_that_were_missed() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    let entries = s.leave_third_behind();
    let answers = s.lose(Route::default().only("Written"));
    let first = s.begin_write(block(0, 0));
    s.read(block(0, 0));
    s.mend(answers);
    s.write(block(0, 0));
    s.lose(answers);
    s.mend(entries);
    s.release(c);
    s.until_active(&[a, b, c]);
    [a, b].into_iter().for_each(|node| s.lag(node));
    s.until("it leads", |it| it.map().groups[0].primary() == c);
    s.run_for(millis(5));
    s.mend(answers);
    s.await_answer(first);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_laggard_cuts_an_entry_that_the_group_has_discarded() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let entries = s.lose(Route::out_of(a).only("Append"));
    s.begin_write(block(0, 0));
    s.lose(Route::default().only("Blocks"));
    s.lag(a);
    s.until_active(&[b, c]);
    s.mend(entries);
    s.take_back(a);
    s.end_alike();
    assert_eq!(s.sent("AskChunks"), 0);
}

#[test]
fn a_laggard_that_has_missed_more_than_was_retained_catches_up() {
    let mut s = Script::retaining(16 << 10);
    let entries = s.leave_third_behind();
    (0..8).for_each(|chunk| s.write(block(chunk, 1)));
    s.mend(entries);
    s.release(s.cast[2]);
    s.end_alike();
    assert!(s.sent("AskChunks") > 0);
}

#[test]
fn a_laggard_is_promoted_only_on_what_its_disk_has_flushed() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.afflict(c, Some(DiskFault::Hang));
    s.lag(c);
    s.write(block(0, 0));
    s.pause(a);
    s.lag(a);
    s.release(c);
    s.run_for(millis(20));
    assert!(!s.group().acting.contains(&c), "it was promoted on entries that it has in memory");
    s.afflict(c, None);
    s.run_for(millis(10));
    assert!([b, c].iter().all(|node| s.group().acting.contains(node)), "it is never promoted");
    s.end();
}

#[test]
fn a_joiner_that_is_late_is_let_go() {
    let mut s = Script::retaining(AMPLE);
    let c = s.cast[2];
    s.lag(c);
    s.run_for(millis(5));
    s.lose(Route::out_of(c).only("Ack"));
    s.write(block(0, 0));
    s.release(c);
    let (until, mut longest) = (s.now() + millis(280), millis(0));
    while s.now() < until {
        let began = s.now();
        s.write(block(0, 0));
        longest = longest.max(s.now() - began);
    }
    assert!(longest > millis(2) && longest < millis(20), "a write has waited {longest:?}");
    s.end();
}

#[test]
fn one_slow_answer_of_a_member_does_not_make_a_joiner_or_a_write_wait_long() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.lag(c);
    s.run_for(millis(5));
    let joiners = s.lose(Route::out_of(c).only("Ack"));
    s.write(block(0, 0));
    s.release(c);
    s.run_for(seconds(20));
    let members = s.hold(Route::out_of(b).only("Ack"));
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(1500));
    s.mend(members);
    s.await_answer(write);
    s.run_for(seconds(1));
    let began = s.now();
    s.write(block(0, 0));
    assert!(s.now() - began < millis(300), "a write has waited {:?}", s.now() - began);
    s.mend(joiners);
    s.run_for(seconds(2));
    assert_eq!(s.group().acting[..], [a, b, c]);
}

#[test]
fn a_node_that_has_rebooted_and_returned_is_a_witness() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.power_off(c);
    s.write(block(0, 0));
    s.start(c);
    s.until_sent(Route::default().only("Promote"));
    let openings = s.lose(Route::default().only("Adopt"));
    s.until("it is promoted", |it| it.map().groups[0].acting.contains(&c));
    [a, b].into_iter().for_each(|node| s.power_off(node));
    s.mend(openings);
    let write = s.begin_write(block(0, 1));
    s.await_answer(write);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_laggard_does_not_vouch_for_a_primary_with_an_old_disk() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, ..] = s.cast;
    let entries = s.leave_third_behind();
    s.run_for(seconds(2));
    let old = s.image(a);
    s.write(block(0, 0));
    [a, b].into_iter().for_each(|node| s.power_off(node));
    s.replace_disk(a, Some(old));
    s.mend(entries);
    s.start(a);
    s.run_for(seconds(5));
    assert!(s.group().acting.contains(&b), "the only good copy has been exchanged");
    s.start(b);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_catch_up_goes_on_through_new_intervals_and_is_not_complete_before_its_end() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    (0..4).for_each(|chunk| s.write(block(chunk, 0)));
    s.replace_disk(c, None);
    s.until_active(&[a, b]);
    let fetches = s.lose(Route::default().only("AskData"));
    s.start(c);
    s.until_sent(fetches);
    for node in [a, b, a] {
        s.lag(node);
        s.write(block(0, 1));
        s.take_back(node);
        assert!(!s.group().acting.contains(&c), "a half-filled copy has been promoted");
    }
    s.mend(fetches);
    s.end_alike();
    assert_eq!(s.sent("AskChunks"), 1, "the catch-up began again");
}

#[test]
fn a_scrub_goes_on_when_its_node_is_back() {
    let mut s = Script::retaining(AMPLE);
    let c = s.cast[2];
    (0..4).for_each(|chunk| s.write(block(chunk, 0)));
    let questions = s.lose(Route::out_of(c).only("AskSums"));
    s.order(Order::Scrub);
    s.until_sent(questions);
    s.lag(c);
    s.run_for(millis(100));
    s.mend(questions);
    s.take_back(c);
    s.run_for(seconds(2));
    let scrub = s.status().expect("there is a quorum").scrub;
    assert_eq!((scrub.nodes_left, scrub.checked), (0, 12));
    s.end();
}

#[test]
fn a_member_that_has_caught_up_just_as_the_interval_ends_is_no_longer_stale() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let requests = s.lose(Route::default().only("Promote"));
    s.replace_disk(b, None);
    s.kill(c);
    s.until("both are down", |it| !it.map().is_alive(b) && !it.map().is_alive(c));
    s.start(b);
    s.run_for(millis(200));
    assert!(s.group().acting.is_full() && s.group().learners.is_empty());
    s.restart(a);
    s.run_for(millis(10));
    s.mend(requests);
    let write = s.attempt(s.guest, Intent::Write, block(0, 1));
    s.await_answer(write);
    s.end();
}

#[test]
fn reads_go_on_while_two_laggards_hold_the_group_up() {
    let mut s = Script::retaining(AMPLE);
    let [a, _, c, ..] = s.cast;
    s.write(block(0, 0));
    s.lag(c);
    s.run_for(millis(5));
    s.pause(a);
    s.lag(a);
    let write = s.begin_write(block(0, 1));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(25));
    assert!(s.is_answered(read) && !s.is_answered(write));
    s.end();
}

#[test]
fn a_member_with_an_old_disk_is_no_witness_while_it_is_behind() {
    let mut s = Script::retaining(AMPLE);
    let [a, b, _] = s.down_to_two();
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let old = s.image(b);
    s.write(block(0, 0));
    s.lose(Route::between(a, b).only("Append"));
    s.lose(Route::between(b, a).only("AskChunks"));
    s.lose(Route::out_of(a).only("Groups"));
    s.roll_back(b, old);
    s.start(b);
    s.until_sent(Route::between(a, b).only("Learn"));
    s.run_for(millis(5));
    s.kill(a);
    s.run_for(seconds(5));
    assert!(s.group().acting.contains(&a), "the only good copy has been exchanged");
    s.end();
}

#[test]
fn a_late_acknowledgement_does_not_vouch_for_a_copy_that_has_since_been_emptied() {
    let mut s = Script::retaining(AMPLE);
    let [a, _, c, ..] = s.cast;
    s.lag(c);
    s.run_for(millis(5));
    let acks = s.hold(Route::between(c, a).only("Ack"));
    s.write(block(0, 0));
    // It answers several probes, so that some answer outlives its process.
    s.run_for(seconds(2));
    s.lose(Route::out_of(c).only("AskChunks"));
    s.replace_disk(c, None);
    s.start(c);
    s.until_sent(Route::out_of(c).only("AskChunks"));
    s.run_for(millis(5));
    s.take_back(c);
    s.mend(acks);
    for _ in 0..20 {
        s.run_for(millis(1));
        assert!(!s.group().acting.contains(&c), "an empty disk has joined the acting set");
    }
    s.end();
}

#[test]
fn a_laggard_that_has_no_room_for_what_it_missed_catches_up_instead() {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(64);
    let spec = Spec { nodes: 3, max_copies_per_node: 2, store, disk_bytes, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 256 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let chunks_of = |group| {
        let is_own =
            |at: &u64| cluster.map().group_of(ChunkKey::at(VolumeId(1), at * CHUNK_SIZE)) == group;
        (0..256).filter(is_own).take(50).collect::<Vec<_>>()
    };
    let [first, second] = [GroupId(0), GroupId(1)].map(chunks_of);
    let perform = |cluster: &mut Cluster, intent, chunks: &[u64]| {
        for &chunk in chunks {
            let sectors = match intent {
                Intent::Zero => block(chunk, 0).start..block(chunk + 1, 0).start,
                _ => block(chunk, 0),
            };
            assert!(cluster.perform(guest, intent, sectors).done().is_some());
        }
    };
    // The second group frees its space first, but the laggard does not hear of that in time.
    let laggard = NodeId(2);
    perform(&mut cluster, Intent::Write, &[&first[..25], &second[..25]].concat());
    cluster.pause(laggard);
    cluster.order_lag(laggard, true);
    perform(&mut cluster, Intent::Zero, &second[..25]);
    perform(&mut cluster, Intent::Write, &first[25..]);
    perform(&mut cluster, Intent::Zero, &first);
    let second_primary = cluster.map().groups[1].primary();
    assert_ne!(second_primary, cluster.map().groups[0].primary());
    cluster.cut(Route::between(second_primary, laggard).only("Append"), Cut::Holds);
    cluster.resume(laggard);
    cluster.order_lag(laggard, false);
    let is_back = |it: &Cluster| it.map().groups[0].acting.contains(&laggard);
    assert!(cluster.run_until(seconds(30), is_back), "{}", cluster.describe());
    cluster.mend_all();
    assert!(cluster.run_until(seconds(60), |it| it.unrest().is_none()), "{}", cluster.describe());
    cluster.check_replicas();
}

/// The laggard is as good as stuck, and is never sidelined. So is the first choice of a substitute.
#[test]
fn a_group_that_has_lost_a_copy_does_not_wait_long_for_a_laggard() {
    for spare in 3..5 {
        for dies_first in [true, false] {
            let mut s = Script::retaining(1 << 20);
            let [a, b, c, ..] = s.cast;
            s.write(block(0, 0));
            if dies_first {
                s.kill(b);
                s.until_active(&[a, c]);
            }
            for laggard in [c, s.cast[spare]] {
                s.lag(laggard);
                s.lose(Route::towards(laggard).only("Append"));
            }
            if !dies_first {
                s.write(block(0, 1));
                s.kill(b);
            }
            let write = s.begin_write(block(0, 0));
            s.run_for(millis(2500));
            assert!(s.is_answered(write));
            s.end();
        }
    }
}

#[test]
fn a_slower_node_makes_up_at_once_for_what_it_missed_if_no_tenant_could_feel_that() {
    let mut s = Script::retaining(16 * AMPLE);
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    s.until_active(&[a, b]);
    (0..1000).for_each(|at| s.write(block(0, at)));
    s.start(c);
    s.afflict(c, Some(DiskFault::Slow(millis(3))));
    s.run_for(seconds(15));
    assert_eq!(s.group().acting[..], [a, b, c]);
    s.end_alike();
}
