//! Every member loses power and forgets its last write, of which only the gateway may know.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use ballast_map::{Epoch, GroupId, NodeId};
use ballast_monitor::admin::{self, NodeOrder, Order, Setting};
use ballast_sim::check::{Intent, RequestNumber};
use ballast_sim::world::{
    Connection, Cut, Dice, Line, Route, Trace, gateway, millis, name_of, seconds,
};
use ballast_wire::client::{Reminder, Request};
use ballast_wire::old_disks::Proof;
use ballast_wire::{Message, Position};

use crate::script::{Script, VOLUME, block};

fn forget_a_write() -> (Script, [NodeId; 3]) {
    forget_a_write_and_start(3)
}

/// The gateway's proof comes only with its next request.
fn forget_a_write_and_start(members: usize) -> (Script, [NodeId; 3]) {
    let mut s = Script::exclusive();
    s.lose(Route::default().only("Reminder"));
    s.lose(Route::default().only("Relay"));
    s.lose(Route::default().only("Deposit"));
    let all = lose_power_and_a_write(&mut s);
    all.into_iter().take(members).for_each(|node| s.start(node));
    s.run_for(seconds(5));
    (s, all)
}

pub fn lose_power_and_a_write(s: &mut Script) -> [NodeId; 3] {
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
    let seen = Rc::new(RefCell::new(None));
    let note = seen.clone();
    s.trace = Trace::to(move |_, line| {
        if let Line::Message { message: Message::Reminder(reminder), .. } = line {
            note.replace(Some(reminder.clone()));
        }
    });
    [a, b].into_iter().for_each(|node| s.restart(node));
    s.settle();
    let real = seen.take().expect("two members have restarted");
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.settle();
    s.until("those replaced are let go", |it| {
        it.map().groups.iter().all(|it| it.former_holders.is_empty())
    });

    let proof = real.proofs[0];
    let later = Position { sequence: proof.acknowledged.sequence + 1000, ..proof.acknowledged };
    let with = |proof| Reminder { proofs: vec![proof], group_bits: 1, ..real.clone() };
    let reminders = [
        real.clone(),
        with(proof),
        with(Proof { group: GroupId(1), ..proof }),
        with(Proof { group: GroupId(u32::MAX), ..proof }),
        with(Proof { acknowledged: later, ..proof }),
        Reminder { epoch: Epoch(u64::MAX), ..real.clone() },
    ];
    let epoch = s.map().epoch;
    for node in s.nodes().collect::<Vec<_>>() {
        for reminder in reminders.clone() {
            s.inject(gateway(1), node, Message::Reminder(reminder));
        }
    }
    s.run_for(seconds(10));
    assert_eq!(s.map().epoch, epoch, "a group has changed");
    s.restart(c);
    assert!(is_served(&mut s, Intent::Write));
    s.end();
}

#[test]
fn the_proof_counts_though_its_gateway_is_unheard_through_more_restarts_than_a_log_has_gaps() {
    let (mut s, members) = forget_a_write();
    for _ in 0..32 {
        members.into_iter().for_each(|node| s.restart(node));
        s.run_for(seconds(2));
    }
    assert!(!is_served(&mut s, Intent::Read), "the group has gone on");
}

#[test]
fn and_through_as_many_power_cuts() {
    let (mut s, members) = forget_a_write();
    for _ in 0..32 {
        members.into_iter().for_each(|node| s.power_off(node));
        members.into_iter().for_each(|node| s.start(node));
        s.run_for(seconds(2));
    }
    assert!(!is_served(&mut s, Intent::Read), "the group has gone on");
}

/// The first gateway's proofs go by no other way either.
fn cut_reminders(s: &mut Script, cut: Cut) -> Route {
    s.lose(Route::out_of(gateway(0)).only("Relay"));
    s.lose(Route::out_of(gateway(0)).only("Deposit"));
    let reminders = Route::out_of(gateway(0)).only("Reminder");
    s.cut(reminders, cut);
    reminders
}

/// The forgotten block is read, so the history shows any answer to be wrong.
fn assert_is_not_read(s: &mut Script, reader: Connection, reminders: Route) {
    let request = s.attempt(reader, Intent::Read, block(0, 1));
    s.run_for(seconds(6));
    assert!(!s.is_answered(request), "the group has not waited");
    s.mend(reminders);
    s.run_for(seconds(20));
    assert!(!s.is_answered(request), "the group has gone on");
    assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
}

#[test]
fn another_gateways_read_waits_for_a_reminder_that_is_late_or_lost() {
    for cut in [Cut::Holds, Cut::Drops] {
        let mut s = Script::shared();
        let other = s.open(gateway(1), VOLUME);
        let reminders = cut_reminders(&mut s, cut);
        lose_power_and_a_write(&mut s).into_iter().for_each(|node| s.start(node));
        assert_is_not_read(&mut s, other, reminders);
    }
}

#[test]
fn even_if_the_members_restart_again_meanwhile() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    let reminders = cut_reminders(&mut s, Cut::Drops);
    let members = lose_power_and_a_write(&mut s);
    members.into_iter().for_each(|node| s.start(node));
    s.until_active(&members);
    members.into_iter().for_each(|node| s.restart(node));
    assert_is_not_read(&mut s, other, reminders);
}

#[test]
fn or_if_the_writer_has_given_the_volume_back() {
    let mut s = Script::exclusive();
    let reminders = cut_reminders(&mut s, Cut::Drops);
    let members = lose_power_and_a_write(&mut s);
    let writer = s.guest;
    s.hang_up(writer);
    let other = s.open(gateway(1), VOLUME);
    members.into_iter().for_each(|node| s.start(node));
    assert_is_not_read(&mut s, other, reminders);
}

#[test]
fn or_if_a_node_that_was_up_all_along_is_about_to_join() {
    for replaced in 1..=2 {
        let mut s = Script::shared();
        let other = s.open(gateway(1), VOLUME);
        let reminders = cut_reminders(&mut s, Cut::Drops);
        let members = lose_power_and_a_write(&mut s);
        members.into_iter().for_each(|node| s.start(node));
        s.until_active(&members);
        members.into_iter().take(replaced).for_each(|node| s.order_node(node, NodeOrder::Drain));
        assert_is_not_read(&mut s, other, reminders);
    }
}

/// The longest that a read takes, as they follow each other for `time`.
fn slowest_read(s: &mut Script, reader: Connection, time: Duration) -> Duration {
    let (end, mut slowest) = (s.now() + time, Duration::ZERO);
    while s.now() < end {
        for chunk in 0..8 {
            let began = s.now();
            assert!(s.perform(reader, Intent::Read, block(chunk, 0)).done().is_some());
            slowest = slowest.max(s.now() - began);
        }
        s.run_for(millis(20));
    }
    slowest
}

#[test]
fn a_dead_gateway_delays_no_read_as_the_nodes_are_restarted_in_turn() {
    let mut s = Script::shared();
    let [a, b, c, _, e] = s.cast;
    let other = s.open(gateway(1), VOLUME);
    s.lag(e);
    s.power_off(gateway(0));
    let began = s.now();
    for node in [a, b, c] {
        s.terminate(node);
        s.until("it has handed over", |it| !it.is_up(node));
        s.start(node);
        s.until_active(&[a, b, c]);
        let slowest = slowest_read(&mut s, other, seconds(1));
        assert!(slowest < millis(100), "a read has waited {slowest:?}");
    }
    assert!(s.now() - began < seconds(5), "a node has been kept out");
}

#[test]
fn a_learner_that_is_kept_out_for_a_dead_gateway_is_not_blamed_and_joins_after_the_wait() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    s.guest = s.open(gateway(1), VOLUME);
    s.power_off(gateway(0));
    [a, b, c].into_iter().for_each(|node| s.kill(node));
    s.run_for(seconds(5));
    s.start(a);
    s.run_for(seconds(1));
    let (epoch, write) = (s.map().epoch, s.begin_write(block(0, 0)));
    s.run_for(seconds(8));
    assert_eq!(s.map().epoch, epoch, "the group has been changed");
    s.run_for(seconds(2));
    assert!(s.is_answered(write));
}

#[test]
fn no_old_data_is_read_once_the_volume_has_been_taken_from_a_gateway_that_is_cut_off() {
    let mut s = Script::exclusive();
    let members = lose_power_and_a_write(&mut s);
    s.hold(Route::out_of(gateway(0)));
    members.into_iter().for_each(|node| s.start(node));
    s.guest = s.open(gateway(1), VOLUME);
    assert_is_not_read_until_the_writer_is_heard(&mut s);
}

#[test]
fn nor_once_the_members_have_given_up_waiting_for_it() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    let members = lose_power_and_a_write(&mut s);
    s.hold(Route::out_of(gateway(0)));
    members.into_iter().for_each(|node| s.start(node));
    s.guest = other;
    assert_is_not_read_until_the_writer_is_heard(&mut s);
}

fn assert_is_not_read_until_the_writer_is_heard(s: &mut Script) {
    let request = s.attempt(s.guest, Intent::Read, block(0, 1));
    s.run_for(seconds(60));
    let is_read = s.is_answered(request);
    s.mend_all();
    s.run_for(seconds(10));
    assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
    assert!(!is_read, "the forgotten block was read");
}

#[test]
fn a_dead_gateway_delays_reads_of_its_own_volumes_for_seconds_and_nothing_else_if_disks_are_trusted()
 {
    let (s, delayed) = after_a_power_cut_with_a_dead_gateway(true);
    assert!(s.is_answered(delayed));
}

#[test]
fn otherwise_it_does_so_until_it_is_back_or_given_up() {
    let ends: [fn(&mut Script); 3] = [
        |s| s.start(gateway(0)),
        |s| _ = s.order(Order::DeclareGatewayLost { name: name_of(gateway(0)) }),
        |s| _ = s.order(Order::Set(Setting::TrustDisks(true))),
    ];
    for end in ends {
        let (mut s, delayed) = after_a_power_cut_with_a_dead_gateway(false);
        s.run_for(seconds(100));
        let warnings = s.status().expect("there is a quorum").warnings.concat();
        assert!(!s.is_answered(delayed) && warnings.contains("gateway declare-lost"), "{warnings}");
        end(&mut s);
        s.run_for(seconds(2));
        assert!(s.is_answered(delayed));
    }
}

#[test]
fn one_that_lost_its_volume_well_before_the_power_cut_is_not_awaited() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    change_gateways(&mut s);
    s.run_for(seconds(5));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.read(block(0, 0));
}

#[test]
fn one_that_lost_it_while_the_members_were_down_is() {
    let mut s = Script::exclusive();
    let members = lose_power_and_a_write(&mut s);
    s.hold(Route::out_of(gateway(0)));
    s.guest = s.open(gateway(1), VOLUME);
    s.run_for(seconds(100));
    members.into_iter().for_each(|node| s.start(node));
    assert_is_not_read_until_the_writer_is_heard(&mut s);
}

#[test]
fn a_proof_outlives_the_loss_of_a_node_that_its_group_does_not_need() {
    let mut s = Script::exclusive();
    let stranger = s.cast[4];
    s.power_off(stranger);
    let members = lose_power_and_a_write(&mut s);
    s.run_for(seconds(10));
    s.order_node(stranger, NodeOrder::DeclareLost);
    members.into_iter().for_each(|node| s.start(node));
    assert_stopped_for_all(&mut s);
}

/// Returns a read of a volume that it shares, some 11 s after that was sent.
fn after_a_power_cut_with_a_dead_gateway(trusts_disks: bool) -> (Script, RequestNumber) {
    let mut s = Script::shared();
    s.order(Order::Set(Setting::TrustDisks(trusts_disks)));
    let [a, b, c, ..] = s.cast;
    s.create_volume("other", 1 << 20, true);
    let [sharer, stranger] = [VOLUME, "other"].map(|name| s.open(gateway(1), name));
    s.kill(gateway(0));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.until_active(&[a, b, c]);
    let delayed = s.attempt(sharer, Intent::Read, block(0, 0));
    let prompt = [(stranger, Intent::Read), (stranger, Intent::Write), (sharer, Intent::Write)];
    for (guest, intent) in prompt {
        let request = s.attempt(guest, intent, block(0, 1));
        s.run_for(millis(100));
        assert!(s.is_answered(request));
    }
    s.run_for(seconds(5));
    let warnings = s.status().expect("there is a quorum").warnings;
    assert!(warnings.iter().any(|it| it.contains("waiting for another gateway")), "{warnings:?}");
    s.run_for(seconds(6));
    (s, delayed)
}

#[test]
fn one_that_has_lost_power_too_delays_nothing_once_it_is_back() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    let other = s.open(gateway(1), VOLUME);
    s.power_off(gateway(0));
    [a, b, c].into_iter().for_each(|node| s.restart(node));
    s.until_active(&[a, b, c]);
    let request = s.attempt(other, Intent::Read, block(0, 0));
    s.start(gateway(0));
    s.run_for(seconds(1));
    assert!(s.is_answered(request));
}

#[test]
fn even_if_the_leaders_wall_clock_is_stepped_meanwhile() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    let other = s.open(gateway(1), VOLUME);
    s.power_off(gateway(0));
    [a, b, c].into_iter().for_each(|node| s.restart(node));
    s.until_active(&[a, b, c]);
    let leader = s.leader().expect("there is a quorum");
    s.step_wall_clock(leader, seconds(3600));
    let request = s.attempt(other, Intent::Read, block(0, 0));
    s.start(gateway(0));
    s.run_for(seconds(1));
    assert!(s.is_answered(request));
}

#[test]
fn a_gateway_hands_its_proofs_to_the_next_process() {
    for (down_for, reader) in [(0, 0), (0, 1), (60, 0), (60, 1)] {
        let mut s = Script::exclusive();
        let members = lose_power_and_a_write(&mut s);
        s.kill(gateway(0));
        members.into_iter().for_each(|node| s.start(node));
        s.run_for(seconds(down_for));
        s.start(gateway(0));
        s.guest = s.open(gateway(reader), VOLUME);
        assert!(!is_served(&mut s, Intent::Read), "the group has gone on");
        assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);

        [0, 1].into_iter().for_each(|number| s.kill(gateway(number)));
        s.order_node(members[0], NodeOrder::Salvage);
        s.start(gateway(0));
        s.guest = s.open(gateway(0), VOLUME);
        assert!(is_served(&mut s, Intent::Write), "the proof has outlived the salvage");
    }
}

#[test]
fn and_they_count_though_the_group_has_split_in_between() {
    let mut s = Script::exclusive();
    let members = lose_power_and_a_write(&mut s);
    s.kill(gateway(0));
    members.into_iter().for_each(|node| s.start(node));
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.settle();
    s.start(gateway(0));
    s.run_for(seconds(1));
    s.guest = s.open(gateway(0), VOLUME);
    assert_stopped_for_all(&mut s);
}

/// Nothing that is kept can tell: this is just how things would stand had the write never been sent.
#[test]
#[should_panic = "known issue own-2"]
fn the_loss_is_noticed_though_the_gateway_has_forgotten_too() {
    let mut s = Script::exclusive();
    let members = lose_power_and_a_write(&mut s);
    s.power_off(gateway(0));
    s.start(gateway(0));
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

/// Nodes die, stop, return, drain and arrive at random, all within the members' wait.
#[test]
fn no_change_of_members_cuts_the_wait_for_a_writer_short() {
    for seed in 0..100 {
        let mut dice = Dice::new(seed);
        // A spare draw, so that each seed keeps its story.
        dice.below(2);
        let mut s = Script::shared();
        let other = s.open(gateway(1), VOLUME);
        cut_reminders(&mut s, Cut::Drops);
        let members = lose_power_and_a_write(&mut s);
        s.run_for(dice.up_to(seconds(3)));
        let end = s.now() + seconds(9);
        members.into_iter().filter(|_| dice.below(4) > 0).for_each(|node| s.start(node));
        let (read, mut story) = (s.attempt(other, Intent::Read, block(0, 1)), Vec::new());
        while s.now() < end {
            assert!(!s.is_answered(read), "seed {seed}: {story:?}");
            let (node, act) = (dice.pick(&s.cast), dice.below(12));
            story.push((node, act));
            let order = |order| admin::Request::Order(Order::Node { name: name_of(node), order });
            match act {
                _ if !s.is_up(node) => s.start(node),
                0 => s.kill(node),
                1 => s.terminate(node),
                2 => _ = s.ask(order(NodeOrder::Drain)),
                3 => _ = s.ask(order(NodeOrder::Sideline)),
                4 if s.map().nodes.len() < 7 => _ = s.add_node(),
                _ => {}
            }
            s.run_for(dice.any_scale(millis(5), millis(900)));
        }
    }
}

/// The stale member keeps the primary from making a no-op, while a learner is quickly fed.
#[test]
fn a_primary_that_is_proved_to_lack_a_write_feeds_no_learner() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    let other = s.open(gateway(1), VOLUME);
    s.kill(c);
    s.until_active(&[a, b]);
    s.run_for(seconds(2));
    let mut images = vec![(b, s.image(b))];
    (0..3).for_each(|_| s.write(block(0, 1)));
    images.push((a, s.image(a)));
    s.write(block(0, 1));
    [a, b].into_iter().for_each(|node| s.power_off(node));
    s.give_up_writes();
    images.into_iter().for_each(|(node, image)| s.replace_disk(node, Some(image)));
    s.lose(Route::out_of(b).only("AskChunks"));
    s.lose(Route::default().only("Forgotten"));
    [c, a, b].into_iter().for_each(|node| s.start(node));
    let read = s.attempt(other, Intent::Read, block(0, 1));
    s.run_for(seconds(30));
    assert!(!s.is_answered(read), "the group has gone on");
}
