//! Every member loses power and forgets its last write, of which only the gateway may know.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use ballast_map::{Epoch, GroupId, NodeId};
use ballast_monitor::admin::NodeOrder;
use ballast_sim::check::Intent;
use ballast_sim::world::{Line, Route, Trace, gateway, seconds};
use ballast_wire::client::{Reminder, Request};
use ballast_wire::{Message, Position};

use crate::script::{Script, VOLUME, block};

fn forget_a_write() -> (Script, [NodeId; 3]) {
    forget_a_write_and_start(3)
}

/// The gateway's proof comes only with its next request.
fn forget_a_write_and_start(members: usize) -> (Script, [NodeId; 3]) {
    let mut s = Script::exclusive();
    s.lose(Route::default().only("Reminder"));
    let all = lose_power_and_a_write(&mut s);
    all.into_iter().take(members).for_each(|node| s.start(node));
    s.run_for(seconds(5));
    (s, all)
}

fn lose_power_and_a_write(s: &mut Script) -> [NodeId; 3] {
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b, c].map(|node| (node, s.image(node)));
    s.write(block(0, 1));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    s.give_up_writes();
    for (node, image) in images {
        s.replace_disk(node, Some(image));
    }
    [a, b, c]
}

/// Whether a request is answered. It is for a block that was not forgotten, so that any answer is right.
fn is_served(s: &mut Script, intent: Intent) -> bool {
    let request = s.attempt(s.guest, intent, block(0, 0));
    s.run_for(seconds(10));
    s.is_answered(request)
}

fn change_gateways(s: &mut Script) {
    s.kill(gateway(0));
    s.guest = s.open(gateway(1), VOLUME);
}

#[test]
fn what_one_gateway_proves_stops_the_group_for_all_until_an_operator_acts() {
    for intent in [Intent::Read, Intent::Write] {
        let (mut s, members) = forget_a_write();
        assert!(!is_served(&mut s, intent));
        change_gateways(&mut s);
        members.into_iter().for_each(|node| s.restart(node));
        assert!(!is_served(&mut s, Intent::Read), "the group has gone on from old disks");
        assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
        s.order_node(members[0], NodeOrder::Salvage);
        assert!(is_served(&mut s, Intent::Write));
    }
}

#[test]
fn status_says_why_the_members_refuse_a_gateway() {
    for (members, cause) in [(3, "lack acknowledged writes"), (2, "without node-1, which")] {
        let (mut s, _) = forget_a_write_and_start(members);
        assert!(!is_served(&mut s, Intent::Read));
        let warnings = s.status().expect("there is a quorum").warnings;
        assert!(warnings.iter().any(|it| it.contains(cause)), "{warnings:?}");
    }
}

#[test]
fn a_proof_that_comes_during_peering_counts_after_its_gateway_has_gone() {
    for intent in [Intent::Read, Intent::Write] {
        let (mut s, [.., last]) = forget_a_write_and_start(2);
        assert!(!is_served(&mut s, Intent::Read));
        change_gateways(&mut s);
        let request = s.attempt(s.guest, intent, block(0, 0));
        s.start(last);
        s.run_for(seconds(10));
        assert!(!s.is_answered(request), "the group has gone on from old disks");
        assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
    }
}

/// Two members forget a write, and an operator gives up the third. Returns a request with its proof.
fn give_up_a_write(s: &mut Script) -> Request {
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 1));
    let seen = Rc::new(RefCell::new(None));
    let note = seen.clone();
    s.trace = Trace::to(move |_, line| {
        if let Line::Message { message: Message::Request(request), .. } = line {
            note.replace(Some(request.clone()));
        }
    });
    s.read(block(0, 0));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    s.give_up_writes();
    for (node, image) in images {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.run_for(seconds(5));
    s.order_node(c, NodeOrder::DeclareLost);
    s.run_for(seconds(5));
    seen.take().expect("the read was sent")
}

#[test]
fn the_proof_of_a_write_that_was_given_up_stops_nobody() {
    let mut s = Script::exclusive();
    let request = give_up_a_write(&mut s);
    let request = Request { epoch: s.map().epoch, ..request };
    let primary = s.group().primary();
    s.inject(gateway(0), primary, Message::Request(request));
    s.create_volume("other", 1 << 20, false);
    s.guest = s.open(gateway(1), "other");
    assert!(is_served(&mut s, Intent::Write), "the group has stopped again");
}

#[test]
fn the_proof_counts_though_the_members_restart_again_before_it_comes() {
    let (mut s, members) = forget_a_write();
    members.into_iter().for_each(|node| s.restart(node));
    s.run_for(seconds(5));
    assert_stopped_for_all(&mut s);
}

/// The first gateway speaks, and goes.
fn assert_stopped_for_all(s: &mut Script) {
    assert!(!is_served(s, Intent::Read), "the group has gone on");
    change_gateways(s);
    assert!(!is_served(s, Intent::Read), "the group has gone on for others");
}

#[test]
fn and_though_the_group_has_since_moved_to_other_nodes_which_have_lost_power() {
    let (mut s, [a, b, c]) = forget_a_write();
    let [.., d, e] = s.cast;
    for node in [a, b] {
        s.order_node(node, NodeOrder::Drain);
        s.settle();
    }
    s.kill(c);
    s.replace_disk(c, None);
    s.start(c);
    s.settle();
    // The journals are retired meanwhile.
    s.run_for(seconds(5));
    [c, d, e].into_iter().for_each(|node| s.power_off(node));
    [c, d, e].into_iter().for_each(|node| s.start(node));
    s.until_active(&[c, d, e]);
    assert_stopped_for_all(&mut s);
}

#[test]
fn and_though_it_has_split() {
    let (mut s, _) = forget_a_write();
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.settle();
    assert_stopped_for_all(&mut s);
}

#[test]
fn a_proof_that_comes_during_peering_outlives_the_members_that_heard_it() {
    let (mut s, [a, b, c]) = forget_a_write_and_start(2);
    assert!(!is_served(&mut s, Intent::Read));
    change_gateways(&mut s);
    [a, b].into_iter().for_each(|node| s.restart(node));
    s.start(c);
    assert!(!is_served(&mut s, Intent::Read), "the group has gone on from old disks");
}

#[test]
fn an_idle_gateway_shows_its_proof_unasked_and_need_not_outlast_the_gaps() {
    for restarts in [0, 40] {
        let mut s = Script::exclusive();
        let members = lose_power_and_a_write(&mut s);
        members.into_iter().for_each(|node| s.start(node));
        for _ in 0..restarts {
            s.run_for(seconds(2));
            members.into_iter().for_each(|node| s.restart(node));
        }
        s.run_for(seconds(5));
        if restarts == 0 {
            change_gateways(&mut s);
        }
        assert!(!is_served(&mut s, Intent::Read), "the group has gone on");
        assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
    }
}

#[test]
fn its_proof_stops_no_group_that_has_kept_the_write() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    for _ in 0..3 {
        [a, b, c].into_iter().for_each(|node| s.power_off(node));
        [a, b, c].into_iter().for_each(|node| s.start(node));
        s.until_sent(Route::default().only("Reminder"));
        s.until_active(&[a, b, c]);
    }
    s.read(block(0, 0));
    s.end();
}

/// Each member that has kept its disk would give up its copy if it believed one.
#[test]
fn nor_does_a_reminder_that_is_forged_or_comes_after_the_group_has_split() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let seen = Rc::new(Cell::new(None));
    let note = seen.clone();
    s.trace = Trace::to(move |_, line| {
        if let Line::Message { message: Message::Reminder(reminder), .. } = line {
            note.set(Some(*reminder));
        }
    });
    [a, b].into_iter().for_each(|node| s.restart(node));
    s.settle();
    let real = seen.get().expect("two members have restarted");
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.settle();

    let later = Position { sequence: real.acknowledged.sequence + 1000, ..real.acknowledged };
    let reminders = [
        real,
        Reminder { group: GroupId(1), ..real },
        Reminder { group: GroupId(u32::MAX), ..real },
        Reminder { acknowledged: later, ..real },
        Reminder { interval: Epoch(u64::MAX), ..real },
    ];
    let epoch = s.map().epoch;
    for node in s.nodes().collect::<Vec<_>>() {
        reminders.into_iter().for_each(|it| s.inject(gateway(1), node, Message::Reminder(it)));
    }
    s.run_for(seconds(10));
    assert_eq!(s.map().epoch, epoch, "a group has changed");
    s.restart(c);
    assert!(is_served(&mut s, Intent::Write));
    s.end();
}

#[test]
#[should_panic = "known issue own-2"]
fn the_proof_counts_though_its_gateway_is_unheard_through_more_restarts_than_a_log_has_gaps() {
    let (mut s, members) = forget_a_write();
    for _ in 0..32 {
        members.into_iter().for_each(|node| s.restart(node));
        s.run_for(seconds(2));
    }
    assert!(!is_served(&mut s, Intent::Read), "known issue own-2: the group has gone on");
}

/// Nothing that is kept can tell: this is just how things would stand had the write never been sent.
#[test]
#[should_panic = "known issue own-2"]
fn the_loss_is_noticed_though_the_gateway_has_forgotten_too() {
    let mut s = Script::exclusive();
    let members = lose_power_and_a_write(&mut s);
    s.kill(gateway(0));
    members.into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(5));
    s.guest = s.open(gateway(1), VOLUME);
    assert!(!is_served(&mut s, Intent::Read), "known issue own-2: the group has gone on");
}

#[test]
fn requests_that_cross_an_order_to_give_writes_up_are_answered_and_stop_nobody() {
    for victim in [0, 1, 4] {
        let mut s = Script::shared();
        let (node, other) = (s.cast[victim], s.open(gateway(1), VOLUME));
        s.write(block(0, 0));
        let replies = s.hold(Route::towards(gateway(0)).only("Reply"));
        let write = s.begin_write(block(0, 1));
        let zero = s.attempt(s.guest, Intent::Zero, block(1, 0));
        s.power_off(node);
        s.until("it is down", |it| !it.map().is_alive(node));
        s.order_node(node, NodeOrder::DeclareLost);
        s.attempt(other, Intent::Write, block(0, 1));
        s.run_for(seconds(1));
        s.mend(replies);
        [write, zero].into_iter().for_each(|request| s.await_answer(request));
        s.read(block(0, 1));
        s.settle();
        s.end();
    }
}
