//! Two hosts lose power and return with old disks, at about the moment that the third member goes.

use ballast_map::NodeId;
use ballast_monitor::admin::{HostOrder, NodeOrder, Order, Request};
use ballast_sim::check::{Intent, RequestNumber};
use ballast_sim::world::{Image, Route, gateway, millis, name_of, seconds};

use crate::script::{Script, VOLUME, block};

type Images = [(NodeId, Image); 2];

/// The first two members' disks, just before a write that all three acknowledge.
fn write_to_be_forgotten(s: &mut Script) -> Images {
    let [a, b, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    images
}

/// The gateway goes too, since it would remember the write.
fn lose_power(s: &mut Script) {
    let [a, b, ..] = s.cast;
    [a, b].into_iter().for_each(|node| s.power_off(node));
    s.kill(gateway(0));
}

/// Returns a read of the block that the two have forgotten.
fn return_old(s: &mut Script, images: Images) -> RequestNumber {
    for (node, image) in images {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.start(gateway(0));
    s.run_for(seconds(5));
    s.guest = s.open(gateway(0), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(10));
    s.history.check();
    read
}

fn sideline_third(s: &mut Script) {
    let c = s.cast[2];
    s.order_node(c, NodeOrder::Sideline);
    s.until("it is dropped", |it| !it.map().groups[0].acting.contains(&c));
}

fn salvage(s: &mut Script, read: RequestNumber) {
    let c = s.cast[2];
    assert!(!s.is_answered(read), "the group has gone on from old disks");
    assert_eq!(s.status().expect("there is a quorum").salvageable[0], name_of(c));
    s.order_node(c, NodeOrder::Salvage);
    s.await_answer(read);
    s.end();
}

#[test]
fn a_write_in_the_tail_of_the_sidelined_member_is_taken_back() {
    let mut s = Script::exclusive();
    let images = write_to_be_forgotten(&mut s);
    lose_power(&mut s);
    sideline_third(&mut s);
    let read = return_old(&mut s, images);
    assert!(s.is_answered(read));
    s.end();
}

#[test]
fn one_that_it_has_applied_stops_the_group_until_an_operator_goes_on_from_it() {
    let mut s = Script::exclusive();
    let images = write_to_be_forgotten(&mut s);
    s.write(block(0, 1));
    lose_power(&mut s);
    sideline_third(&mut s);
    let read = return_old(&mut s, images);
    salvage(&mut s, read);
}

#[test]
fn it_keeps_its_log_until_the_group_is_active_without_it() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let images = write_to_be_forgotten(&mut s);
    s.power_off(b);
    let entries = s.lose(Route::between(a, c).only("Append"));
    sideline_third(&mut s);
    s.run_for(millis(5));
    lose_power(&mut s);
    s.mend(entries);
    let read = return_old(&mut s, images);
    assert!(s.is_answered(read));
    s.end();
}

#[test]
fn it_is_awaited_if_it_is_down() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    let images = write_to_be_forgotten(&mut s);
    lose_power(&mut s);
    sideline_third(&mut s);
    s.power_off(c);
    let read = return_old(&mut s, images);
    assert!(!s.is_answered(read), "the group has gone on without proof");
    assert_eq!(s.status().expect("there is a quorum").awaited, [name_of(c)]);
    s.start(c);
    s.await_answer(read);
    s.end();
}

#[test]
fn it_is_awaited_if_it_was_on_leave() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    let images = write_to_be_forgotten(&mut s);
    s.lag(c);
    lose_power(&mut s);
    s.power_off(c);
    let read = return_old(&mut s, images);
    assert!(!s.is_answered(read), "the group has gone on without proof");
    s.start(c);
    s.await_answer(read);
    s.end();
}

#[test]
fn it_cannot_be_removed_while_its_group_has_only_two() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    let images = write_to_be_forgotten(&mut s);
    lose_power(&mut s);
    sideline_third(&mut s);
    s.order_node(c, NodeOrder::Drain);
    let removal = Order::Node { name: name_of(c), order: NodeOrder::Remove };
    assert!(s.ask(Request::Order(removal)).is_err());
    let read = return_old(&mut s, images);
    assert!(s.is_answered(read));
    s.end();
}

#[test]
fn it_is_not_awaited_once_the_monitors_have_later_marks() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.power_off(c);
    s.write(block(0, 0));
    s.run_for(seconds(1));
    [a, b].into_iter().for_each(|node| s.power_off(node));
    [a, b].into_iter().for_each(|node| s.start(node));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn as_a_learner_it_knows_of_what_the_two_wrote_without_it() {
    let mut s = Script::exclusive();
    sideline_third(&mut s);
    let images = write_to_be_forgotten(&mut s);
    s.write(block(0, 1));
    lose_power(&mut s);
    let read = return_old(&mut s, images);
    salvage(&mut s, read);
}

#[test]
fn members_whose_current_disks_are_put_back_are_listed_before_it() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let images = write_to_be_forgotten(&mut s);
    s.write(block(0, 1));
    s.lose(Route::towards(c).only("Append"));
    sideline_third(&mut s);
    s.write(block(0, 0));
    lose_power(&mut s);
    let current = [a, b].map(|node| (node, s.image(node)));
    let read = return_old(&mut s, images);
    assert!(!s.is_answered(read), "the group has gone on from old disks");
    for (node, image) in current {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.mend_all();
    s.run_for(seconds(5));
    let listed = s.status().expect("there is a quorum").salvageable;
    assert_eq!(listed.last(), Some(&name_of(c)));
    s.order(Order::Node { name: listed[0].clone(), order: NodeOrder::Salvage });
    s.await_answer(read);
    s.end();
}

fn restart_twice(s: &mut Script, node: NodeId) {
    for _ in 0..2 {
        s.kill(node);
        s.start(node);
        s.run_for(seconds(5));
    }
}

#[test]
fn restarts_change_no_disks_place_in_the_list() {
    let mut s = Script::exclusive();
    let mut members = [s.cast[0], s.cast[1], s.cast[2]];
    members.sort_unstable();
    let [blank, old, put_back] = members;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [None, Some(s.image(old)), Some(s.image(put_back))];
    s.write(block(0, 0));
    s.run_for(seconds(2));
    members.into_iter().for_each(|node| s.power_off(node));
    let current = s.image(put_back);
    for (node, image) in members.into_iter().zip(images) {
        s.replace_disk(node, image);
        s.start(node);
    }
    s.run_for(seconds(5));
    members.into_iter().for_each(|node| restart_twice(&mut s, node));
    s.power_off(put_back);
    s.replace_disk(put_back, Some(current));
    s.start(put_back);
    s.run_for(seconds(5));
    restart_twice(&mut s, put_back);
    let listed = s.status().expect("there is a quorum").salvageable;
    assert_eq!(listed, [put_back, old, blank].map(name_of));
}

#[test]
fn a_member_that_was_dropped_for_its_old_disk_is_salvaged_on_its_current_one() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    let images = write_to_be_forgotten(&mut s);
    let old = s.image(c);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    // The monitors still take the two for alive when the third is back.
    lose_power(&mut s);
    s.power_off(c);
    let current = s.image(c);
    s.replace_disk(c, Some(old));
    s.start(c);
    s.until("it is dropped", |it| !it.map().groups[0].acting.contains(&c));
    let read = return_old(&mut s, images);
    s.power_off(c);
    s.replace_disk(c, Some(current));
    s.start(c);
    s.run_for(seconds(5));
    salvage(&mut s, read);
}

#[test]
fn a_node_that_was_being_rebuilt_is_listed_after_the_members_when_all_go_back() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    s.write(block(0, 0));
    s.hold(Route::default().only("AskChunks"));
    s.kill(c);
    s.replace_disk(c, None);
    s.start(c);
    s.run_for(seconds(5));
    let half_built = s.image(c);
    restart_twice(&mut s, c);
    let images = write_to_be_forgotten(&mut s);
    s.run_for(seconds(2));
    lose_power(&mut s);
    s.power_off(c);
    s.replace_disk(c, Some(half_built));
    s.start(c);
    return_old(&mut s, images);
    assert_eq!(s.status().expect("there is a quorum").salvageable[2..], [name_of(c)]);
}

#[test]
fn a_disk_that_was_blank_when_its_node_last_started_can_be_put_back() {
    let mut s = Script::exclusive();
    let members = [s.cast[0], s.cast[1], s.cast[2]];
    let rebuilt = members.into_iter().max().expect("there are three");
    s.kill(rebuilt);
    s.replace_disk(rebuilt, None);
    s.start(rebuilt);
    s.run_for(seconds(10));
    let images = members.map(|node| s.image(node));
    s.write(block(0, 0));
    s.run_for(seconds(10));
    members.into_iter().for_each(|node| s.power_off(node));
    let current = s.image(rebuilt);
    for (node, image) in members.into_iter().zip(images) {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.run_for(seconds(5));
    s.power_off(rebuilt);
    s.replace_disk(rebuilt, Some(current));
    s.start(rebuilt);
    s.run_for(seconds(5));
    assert_eq!(s.status().expect("there is a quorum").salvageable[0], name_of(rebuilt));
}

#[test]
fn it_resumes_without_cutting_the_write_that_the_two_will_forget() {
    let mut s = Script::retaining(1 << 20);
    let c = s.cast[2];
    let images = write_to_be_forgotten(&mut s);
    let entries = s.lose(Route::towards(c).only("Append"));
    s.lag(c);
    s.run_for(millis(5));
    lose_power(&mut s);
    s.mend(entries);
    let read = return_old(&mut s, images);
    salvage(&mut s, read);
}

#[test]
fn a_gateway_that_stayed_up_is_served_after_a_salvage_gives_up_its_write() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    [a, b].into_iter().for_each(|node| s.replace_disk(node, None));
    s.give_up_writes();
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    s.order_node(c, NodeOrder::Salvage);
    s.run_for(seconds(5));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.await_answer(read);
    s.write(block(0, 2));
}

#[test]
fn so_is_one_that_learns_of_a_lost_node_and_a_salvage_only_from_a_node_s_whole_map() {
    let mut s = Script::exclusive();
    let [a, b, c, _, spare] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 1));
    let monitors: Vec<_> = s.monitors().map(Into::into).collect();
    s.partition(&[gateway(0).into()], &monitors);
    [a, b].into_iter().for_each(|node| s.replace_disk(node, None));
    s.give_up_writes();
    [b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    s.order_node(a, NodeOrder::DeclareLost);
    s.order_node(c, NodeOrder::Salvage);
    for order in [NodeOrder::Sideline, NodeOrder::Readmit].into_iter().cycle().take(40) {
        s.order_node(spare, order);
    }
    s.run_for(seconds(5));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.await_answer(read);
    s.write(block(0, 2));
}

#[test]
fn so_is_one_whose_acknowledgement_of_that_write_comes_after_the_salvage() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    let late = s.hold(Route::between(a, gateway(0)).only("Written"));
    let write = s.begin_write(block(0, 1));
    assert!(!s.is_answered(write));
    let retries = s.lose(Route::out_of(gateway(0)).only("Blocks"));
    [a, b].into_iter().for_each(|node| s.replace_disk(node, None));
    s.give_up_writes();
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    s.order_node(c, NodeOrder::Salvage);
    s.run_for(seconds(5));
    s.mend(late);
    s.run_for(millis(10));
    s.mend(retries);
    s.await_answer(write);
    let read = s.attempt(s.guest, Intent::Read, block(0, 1));
    s.await_answer(read);
    s.history.check();
}

#[test]
fn a_gateway_that_remembers_the_write_does_not_keep_it_from_being_taken_back() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let images = write_to_be_forgotten(&mut s);
    [a, b].into_iter().for_each(|node| s.power_off(node));
    sideline_third(&mut s);
    s.power_off(c);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    for (node, image) in images {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.run_for(seconds(5));
    s.start(c);
    s.await_answer(read);
    s.end();
}

#[test]
fn no_order_drops_it_in_favour_of_two_that_have_just_been_killed() {
    for order in [HostOrder::Sideline, HostOrder::Maintenance(true)] {
        let mut s = Script::exclusive();
        let [a, b, c, ..] = s.cast;
        s.run_for(seconds(2));
        [a, b].into_iter().for_each(|node| s.kill(node));
        s.run_for(millis(5));
        _ = s.ask(Request::Order(Order::Hosts { names: vec![name_of(c)], order }));
        s.write(block(0, 0));
    }
}

#[test]
fn it_is_heard_though_another_has_just_taken_its_place() {
    for is_late in [false, true] {
        let mut s = Script::exclusive();
        let [a, b, c, d, e] = s.cast;
        s.run_for(seconds(2));
        let spares = [d, e].map(|node| (node, s.image(node)));
        let heartbeats = [a, b, d, e].map(|node| Route::out_of(node).only("Heartbeat"));
        let images = write_to_be_forgotten(&mut s);
        heartbeats.into_iter().for_each(|route| _ = s.lose(route));
        s.write(block(0, 1));
        s.order_node(c, NodeOrder::Drain);
        s.until("it is replaced", |it| !it.map().groups[0].acting.contains(&c));
        s.run_for(millis(100));
        assert!(s.group().acting.is_full());
        [a, b, c, d, e].into_iter().for_each(|node| s.power_off(node));
        s.power_off(gateway(0));
        s.mend_all();
        for (node, image) in spares {
            s.replace_disk(node, Some(image));
            s.start(node);
        }
        if !is_late {
            s.start(c);
        }
        let read = return_old(&mut s, images);
        if is_late {
            assert_eq!(s.status().expect("there is a quorum").awaited, [name_of(c)]);
            s.start(c);
            s.run_for(seconds(10));
        }
        salvage(&mut s, read);
    }
}

/// The primary has found it stale, and is gone before it can tell it so.
#[test]
fn a_member_that_only_the_monitors_know_to_be_stale_does_not_go_on_alone() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.kill(c);
    let [_, (_, image)] = write_to_be_forgotten(&mut s);
    s.write(block(0, 1));
    s.power_off(gateway(0));
    s.lose(Route::out_of(a).only("Learn"));
    s.power_off(b);
    s.replace_disk(b, Some(image));
    s.start(b);
    s.run_for(seconds(1));
    s.kill(a);
    s.replace_disk(a, None);
    [a.into(), ballast_map::Peer::from(gateway(0))].into_iter().for_each(|peer| s.start(peer));
    s.run_for(seconds(5));
    s.restart(b);
    s.guest = s.open(gateway(0), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(20));
    assert!(!s.is_answered(read), "the group has gone on from a stale copy");
}

#[test]
fn a_replaced_member_is_still_needed_once_a_stale_one_has_been_dropped() {
    use ballast_map::{Epoch, Members, NodeId};
    use ballast_wire::old_disks::{Continuity, Doubts};

    let set = |ids: &[_]| ids.iter().copied().map(NodeId).collect::<Members>();
    let mut doubts = Doubts::default();
    doubts.note_members_and_replaced(&set(&[0, 1, 2]), &set(&[3, 1, 2]), Epoch(5));
    doubts.note_restart(NodeId(3), Continuity::Stale, Epoch(4));
    doubts.unproved = set(&[3, 1, 2]);
    doubts.note_members_and_replaced(&set(&[3, 1, 2]), &set(&[1, 2]), Epoch(6));
    assert_eq!(doubts.needed_former(&set(&[1, 2])), Some(NodeId(0)));
}
