//! Dropping, promoting, and what a primary owes a learner that it has asked to promote.

use ballast_map::NodeId;
use ballast_monitor::admin::NodeOrder;
use ballast_sim::check::Intent;
use ballast_sim::world::{Route, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block, the_end};

impl Script {
    /// The third member is killed and dropped.
    pub fn down_to_two(&mut self) -> [NodeId; 3] {
        let [a, b, c, ..] = self.cast;
        self.kill(c);
        self.until_active(&[a, b]);
        [a, b, c]
    }

    /// It returns and catches up, and the request to promote it is held on the returned route.
    pub fn about_to_promote(&mut self) -> ([NodeId; 3], Route) {
        let [a, b, c] = self.down_to_two();
        self.write(block(0, 0));
        let request = self.hold(Route::default().only("Promote"));
        self.start(c);
        self.until_sent(request);
        ([a, b, c], request)
    }
}

#[test]
fn a_write_is_acknowledged_once_every_member_has_it() {
    let mut s = Script::exclusive();
    s.show(&["Blocks", "Append", "Ack", "Written", "Read", "Data"]);
    s.write(block(0, 0));
    let third = s.cast[2];
    let acks = s.hold(Route::out_of(third).only("Ack"));
    let write = s.begin_write(block(0, 0));
    assert!(!s.is_answered(write));
    s.mend(acks);
    s.await_answer(write);
    the_end!(s);
}

#[test]
fn a_dead_primary_is_dropped_and_its_write_is_retried() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.lose(Route::out_of(a).only("Written"));
    let write = s.begin_write(block(0, 0));
    s.kill(a);
    s.await_answer(write);
    s.until_active(&[b, c]);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_promotion_from_an_earlier_interval_is_ignored() {
    let mut s = Script::exclusive();
    let ([a, b, c], request) = s.about_to_promote();
    s.lose(Route::between(a, c).only("Learn"));
    s.restart(b);
    s.run_for(millis(20));
    s.until_active(&[a, b]);
    s.write(block(0, 0));
    s.mend(request);
    s.run_for(millis(100));
    the_end!(s);
}

#[test]
fn a_learner_that_has_restarted_is_not_promoted() {
    let mut s = Script::exclusive();
    let ([a, _, c], request) = s.about_to_promote();
    s.lose(Route::between(a, c).only("Learn"));
    s.replace_disk(c, None);
    s.start(c);
    s.run_for(millis(100));
    s.mend(request);
    for _ in 0..100 {
        s.run_for(millis(1));
        assert!(!s.group().acting.contains(&c), "an empty disk has joined the acting set");
    }
    the_end!(s);
}

#[test]
fn a_survivor_hands_on_its_whole_tail() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    s.lose(Route::default().only("Commit"));
    s.write(block(0, 0));
    let entries = s.lose(Route::default().only("Append"));
    s.kill(a);
    s.run_for(millis(500));
    s.mend(entries);
    s.until("the dead member is exchanged", |it| !it.map().groups[0].acting.contains(&a));
    assert!(s.group().acting.contains(&b));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn the_primary_waits_for_a_learner_that_may_be_promoted() {
    let mut s = Script::exclusive();
    let ([a, _, c], request) = s.about_to_promote();
    let entries = s.lose(Route::between(a, c).only("Append"));
    let write = s.begin_write(block(0, 0));
    s.mend(request);
    s.run_for(millis(10));
    s.mend(entries);
    s.await_answer(write);
    the_end!(s);
}

#[test]
fn a_refused_promotion_frees_the_primary() {
    let mut s = Script::exclusive();
    let ([_, _, c], request) = s.about_to_promote();
    s.kill(c);
    let write = s.begin_write(block(0, 0));
    s.until("the learner is known to be down", |it| !it.map().is_alive(c));
    s.mend(request);
    let asked = s.now();
    s.await_answer(write);
    assert!(s.now() - asked < millis(500), "it was left to the cure for stalled groups");
    the_end!(s);
}

#[test]
fn with_one_live_member_no_write_is_acknowledged() {
    let mut s = Script::exclusive();
    let [_, b, c, ..] = s.cast;
    let offers = s.lose(Route::default().only("Learn"));
    let acks = s.lose(Route::default().only("Append"));
    let write = s.begin_write(block(0, 0));
    [b, c].into_iter().for_each(|node| s.power_off(node));
    s.mend(acks);
    s.run_for(seconds(2));
    assert!(!s.is_answered(write), "a write was acknowledged with one copy");
    s.mend(offers);
    s.await_answer(write);
    the_end!(s);
}

#[test]
fn a_restarted_node_answers_nothing_under_its_old_map() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    let reader = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let old = s.image(c);
    s.write(block(0, 0));
    s.lose(Route::default().only("Steps"));
    s.roll_back(c, old);
    s.start(c);
    [a, b].into_iter().for_each(|node| _ = s.lose(Route::between(gateway(1), node)));
    s.run_for(millis(50));
    let read = s.attempt(reader, Intent::Read, block(0, 0));
    s.run_for(millis(120));
    s.mend_all();
    s.await_answer(read);
    the_end!(s);
}

#[test]
fn the_bytes_copied_are_counted_by_the_time_that_the_group_is_clean() {
    let mut s = Script::exclusive();
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    s.start(c);
    s.until_sent(Route::out_of(c).only("AskData"));
    s.lose(Route::out_of(c).only("Heartbeat"));
    s.until_active(&[a, b, c]);
    let status = s.status().expect("there is a quorum");
    assert_eq!((status.groups.clean, status.bytes_copied), (1, 4096));
}

#[test]
fn a_removed_node_is_turned_away_whatever_its_disk_holds() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    s.write(block(0, 0));
    s.order_node(c, NodeOrder::Drain);
    s.settle();
    s.order_node(c, NodeOrder::Remove);
    for is_blank in [false, true] {
        s.until("it exits", |it| !it.is_up(c));
        if is_blank {
            s.replace_disk(c, None);
        }
        s.start(c);
        s.run_for(seconds(2));
        assert!(!s.map().nodes.contains_key(&c), "a removed node has rejoined");
    }
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_restarted_node_begins_its_life_only_under_a_map_that_names_it() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    let boots = s.lose(Route::default().only("Boot"));
    s.restart(c);
    s.until("it has a map", |it| it.node(c).is_some_and(|node| !node.map().nodes.is_empty()));
    s.keep_in_the_dark(c);
    s.mend(boots);
    s.run_for(seconds(2));
    let node = s.node(c).expect("it is up");
    let named = node.map().nodes[&c].incarnation;
    assert!(named < s.map().nodes[&c].incarnation, "it has not been given a new one");
    assert_eq!(node.store().mark().incarnation, named);
}
