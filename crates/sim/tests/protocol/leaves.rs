//! A node goes on leave and comes back by its primaries' consents, and the monitors plan nothing.

use ballast_map::{GroupId, NodeId, Peer};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Route, Spec, millis, seconds};
use ballast_wire::Message;
use ballast_wire::control::FromNode;
use ballast_wire::leave::Back;
use ballast_wire::replica::{Body, Envelope, FeedId, Lead};

use crate::script::{Script, block};

impl Script {
    /// The third member has its consent, and its `Back` meets `fate` until the returned route is mended.
    pub fn about_to_come_back(&mut self, fate: Cut) -> Route {
        let [a, b, c, ..] = self.cast;
        self.write(block(0, 0));
        self.lag(c);
        self.until_active(&[a, b]);
        let back = Route::default().only("Back");
        self.cut(back, fate);
        self.order_lag(c, false);
        self.until_sent(Route::default().only("Consent"));
        self.run_for(millis(1));
        back
    }
}

fn script() -> Script {
    Script::retaining(1 << 20)
}

/// Nine nodes under load, of which the first is on leave.
fn fleet_with_a_leave() -> (Cluster, Load) {
    let mut cluster = Cluster::serving(Spec { nodes: 9, ..Spec::default() });
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.prefill(&mut cluster);
    cluster.order_lag(NodeId(0), true);
    load.run(&mut cluster, millis(50));
    assert!(cluster.map().groups.iter().all(|group| !group.acting.contains(&NodeId(0))));
    (cluster, load)
}

/// The groups that the monitors have planned since the founding.
fn planned(cluster: &Cluster) -> Vec<GroupId> {
    let founding = cluster.map().groups.iter().map(|group| group.planned_interval()).min();
    let groups = cluster.map().all_groups();
    groups.filter(|(_, it)| Some(it.planned_interval()) > founding).map(|(id, _)| id).collect()
}

#[test]
fn a_lag_and_its_return_are_two_epochs_and_plan_no_group() {
    let (mut cluster, mut load) = fleet_with_a_leave();
    let left = cluster.map().leaves.left(NodeId(0)).unwrap();
    cluster.order_lag(NodeId(0), false);
    load.run(&mut cluster, millis(10));
    assert!(cluster.is_clean());
    assert_eq!((cluster.map().epoch, planned(&cluster)), (left.next(), vec![]));
    cluster.history.check();
}

#[test]
fn only_the_groups_that_do_not_consent_are_pinned() {
    let (mut cluster, mut load) = fleet_with_a_leave();
    let map = cluster.map();
    let primary_of = |id: &GroupId| map.group(*id).unwrap().primary();
    let mut unheard = map.groups_of(NodeId(0)).to_vec();
    let silent = primary_of(&unheard[0]);
    unheard.retain(|id| primary_of(id) == silent);
    cluster.cut(Route::out_of(silent).only("Consent"), Cut::Drops);
    cluster.order_lag(NodeId(0), false);
    load.run(&mut cluster, millis(100));
    assert!(cluster.is_clean());
    assert_eq!(planned(&cluster), unheard);
}

#[test]
fn a_return_that_is_slow_in_every_group_pins_none() {
    let (mut cluster, mut load) = fleet_with_a_leave();
    let prompts = Route::default().only("Prompt");
    cluster.cut(prompts, Cut::Holds);
    cluster.order_lag(NodeId(0), false);
    load.run(&mut cluster, millis(300));
    cluster.mend(prompts);
    load.run(&mut cluster, millis(20));
    assert!(cluster.is_clean());
    assert_eq!(planned(&cluster), []);
}

#[test]
fn a_returning_node_does_not_hold_its_own_pause_against_its_primaries() {
    let (mut cluster, _) = fleet_with_a_leave();
    let first = cluster.map().group(cluster.map().groups_of(NodeId(0))[0]).unwrap();
    let consents = Route::out_of(first.primary()).only("Consent");
    cluster.cut(consents, Cut::Holds);
    cluster.order_lag(NodeId(0), false);
    cluster.run_for(millis(10));
    cluster.pause(NodeId(0));
    cluster.run_for(millis(80));
    cluster.resume(NodeId(0));
    cluster.run_for(millis(10));
    cluster.mend(consents);
    cluster.run_for(millis(10));
    assert!(cluster.is_clean());
    assert_eq!(planned(&cluster), []);
}

#[test]
fn a_short_leave_draws_no_report_and_no_question_about_room() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.until_sent(Route::default().only("Groups"));
    let before = (s.sent("Groups"), s.sent("Quotas"));
    s.lag(c);
    (0..4).for_each(|chunk| s.write(block(chunk, 0)));
    s.run_for(millis(500));
    s.take_back(c);
    s.until_active(&[a, b, c]);
    s.run_for(seconds(2));
    assert_eq!((s.sent("Groups"), s.sent("Quotas")), before);
    assert_eq!(s.status().unwrap().groups.clean, 1);
}

#[test]
fn a_group_that_leaves_have_held_up_for_a_second_is_shown_as_stalled() {
    let mut s = script();
    let [_, b, c, ..] = s.cast;
    s.lose(Route::out_of(b).only("Ack"));
    s.lag(c);
    s.run_for(millis(1800));
    assert_eq!(s.status().unwrap().groups.stalled, 1);
}

#[test]
fn a_primary_that_has_consented_commits_nothing_without_the_node() {
    let mut s = script();
    let back = s.about_to_come_back(Cut::Holds);
    let entries = s.lose(Route::towards(s.cast[2]).only("Append"));
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(500));
    s.mend(back);
    s.run_for(millis(10));
    assert!(s.group().acting.is_full() && !s.is_answered(write));
    s.mend(entries);
    s.await_answer(write);
    s.end();
}

#[test]
fn a_second_leave_frees_that_primary_and_voids_the_return() {
    let mut s = script();
    let (c, back) = (s.cast[2], s.about_to_come_back(Cut::Holds));
    s.lose(Route::towards(c).only("Append"));
    let write = s.begin_write(block(0, 0));
    s.order_lag(c, true);
    s.run_for(millis(10));
    assert!(s.is_answered(write), "the write waits out the second stall");
    s.mend(back);
    s.run_for(millis(10));
    assert_eq!(s.group().out(), Some(c));
    s.end();
}

#[test]
fn a_pin_frees_a_primary_that_has_consented() {
    let mut s = script();
    let c = s.cast[2];
    s.about_to_come_back(Cut::Drops);
    s.lose(Route::towards(c).only("Append"));
    let write = s.begin_write(block(0, 0));
    s.order_node(c, NodeOrder::Sideline);
    s.run_for(millis(50));
    assert!(s.is_answered(write), "the primary still waits on its consent");
    s.end();
}

/// The third member has a consent, and then misses a write under another primary.
fn overtake_a_return(fate: Cut) {
    let mut s = script();
    let ([a, b, c, ..], back) = (s.cast, s.about_to_come_back(fate));
    let entries = s.lose(Route::towards(c).only("Append"));
    s.lag(a);
    s.write(block(0, 0));
    s.mend(back);
    s.run_for(millis(200));
    assert!(!s.group().acting.contains(&c));
    s.mend(entries);
    s.take_back(a);
    s.until_active(&[a, b, c]);
    s.end();
}

#[test]
fn a_return_that_a_new_interval_has_overtaken_pins_the_group() {
    overtake_a_return(Cut::Holds);
}

#[test]
fn a_return_that_is_repeated_counts_no_consent_of_an_earlier_interval() {
    overtake_a_return(Cut::Drops);
}

#[test]
fn a_return_is_repeated_until_the_map_shows_it() {
    let mut s = script();
    let back = s.about_to_come_back(Cut::Drops);
    s.run_for(millis(200));
    s.mend(back);
    s.run_for(millis(30));
    assert!(s.is_clean());
}

#[test]
fn a_consent_that_is_lost_is_asked_for_again() {
    let mut s = script();
    let c = s.cast[2];
    let (planned, consents) = (s.group().interval, s.lose(Route::default().only("Consent")));
    s.lag(c);
    s.release(c);
    s.run_for(millis(50));
    s.mend(consents);
    s.run_for(millis(300));
    assert!(s.is_clean() && s.group().planned_interval() == planned);
}

#[test]
fn only_the_primary_can_consent_and_only_the_node_itself_can_come_back() {
    let mut s = script();
    let [_, b, c, stranger, _] = s.cast;
    s.leave_third_behind();
    s.write(block(0, 0));
    s.release(c);
    let (interval, incarnation) = (s.group().interval, s.map().nodes[&c].incarnation);
    let back = Back { incarnation, seen: s.map().epoch, except: Vec::new() };
    for liar in [b, stranger] {
        for feed in (0..4).map(FeedId) {
            let body = Body::Lead(Lead::Consent { feed });
            s.inject(liar, c, Message::Replica(Envelope { group: GroupId(0), interval, body }));
        }
        for monitor in s.monitors().map(Peer::from).collect::<Vec<_>>() {
            s.inject(liar, monitor, Message::FromNode(FromNode::Back(back.clone())));
        }
    }
    s.run_for(millis(200));
    assert_eq!(s.group().out(), Some(c));
    s.end();
}

#[test]
fn the_member_that_is_out_stays_out_through_later_leaves_and_its_own_second() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.leave_third_behind();
    s.write(block(0, 0));
    for node in [a, c, b, c] {
        s.order_lag(node, true);
        s.run_for(millis(10));
        assert_eq!(s.group().out(), Some(c));
    }
    s.end();
}

#[test]
fn a_leave_that_a_boot_or_an_order_ends_puts_nobody_back() {
    let by_boot: fn(&mut Script) = |s| {
        let c = s.cast[2];
        s.power_off(c);
        s.lose_marker(c);
        s.start(c);
    };
    for end_leave in [by_boot, |s| _ = s.order(Order::Set(Setting::Isolation(false)))] {
        let mut s = script();
        let [a, b, c, ..] = s.cast;
        s.leave_third_behind();
        s.write(block(0, 0));
        end_leave(&mut s);
        s.until("its leave is over", |it| !it.map().is_lagging(c));
        s.run_for(millis(100));
        assert!(!s.group().acting.contains(&c));
        s.take_back(c);
        s.mend_all();
        s.until_active(&[a, b, c]);
        s.end();
    }
}

#[test]
fn a_boot_on_a_proved_disk_keeps_the_leave_and_frees_a_primary_that_had_consented() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    let back = s.about_to_come_back(Cut::Drops);
    let offers = s.lose(Route::towards(c).only("Learn"));
    s.restart(c);
    s.mend(back);
    s.write(block(0, 1));
    s.run_for(millis(100));
    assert_eq!((s.group().out(), s.map().is_alive(c)), (Some(c), true));
    s.mend(offers);
    s.take_back(c);
    s.until_active(&[a, b, c]);
    s.end();
}

#[test]
fn the_only_live_member_does_not_go_out_on_leave() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let offers = s.lose(Route::default().only("Learn"));
    [a, b].into_iter().for_each(|node| s.kill(node));
    s.until("both are down", |it| !it.map().is_alive(a) && !it.map().is_alive(b));
    s.lag(c);
    s.mend(offers);
    let write = s.begin_write(block(0, 1));
    s.run_for(seconds(1));
    assert!(s.is_answered(write), "the group has disowned its last copy");
    s.end();
}

#[test]
fn nor_does_the_only_member_whose_disk_is_current() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let offers = s.lose(Route::default().only("Learn"));
    [a, b].into_iter().for_each(|node| s.replace_disk(node, None));
    [a, b].into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(1));
    s.order_lag(c, true);
    s.run_for(millis(100));
    s.mend(offers);
    let write = s.begin_write(block(0, 1));
    s.run_for(seconds(1));
    assert!(s.is_answered(write), "the group has disowned its last copy");
    s.end();
}

#[test]
fn a_group_whose_only_other_live_member_is_on_leave_soon_recruits() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.kill(b);
    s.until_active(&[a, c]);
    s.lose(Route::towards(c).only("Append"));
    s.lag(c);
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(200));
    assert!(s.group().learners.is_empty(), "a short stall has begun a copy");
    s.until("it recruits", |it| !it.map().groups[0].learners.is_empty());
    assert!(s.group().emergency);
    s.await_answer(write);
    let request = s.history.request(write);
    assert!(s.now() - request.start < millis(500));
    s.end();
}

#[test]
fn but_not_while_that_member_takes_its_writes() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    s.kill(b);
    s.until_active(&[a, c]);
    s.lag(c);
    for _ in 0..30 {
        s.write(block(0, 0));
        assert!(!s.run_until(millis(50), |it| !it.map().groups[0].learners.is_empty()));
    }
    s.end();
}
