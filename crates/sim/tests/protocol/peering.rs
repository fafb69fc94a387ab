//! Which log wins, and what becomes of old and empty disks.

use ballast_map::GroupId;
use ballast_monitor::admin::NodeOrder;
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, DiskFault, Route, gateway, millis, name_of, seconds};

use crate::script::{Script, VOLUME, block, the_end};

#[test]
fn a_restarted_primary_pulls_the_tail_that_it_lost() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let before = s.image(a);
    s.afflict(a, Some(DiskFault::Hang));
    let write = s.begin_write(block(0, 0));
    s.power_off(a);
    s.roll_back(a, before);
    s.afflict(a, None);
    s.show(&["Report", "Pull", "Pulled", "Adopt", "Append", "Written"]);
    s.start(a);
    s.await_answer(write);
    s.until_active(&[a, b, c]);
    the_end!(s);
}

#[test]
fn a_discarded_tail_never_wins_again_however_long() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let entries = s.lose(Route::out_of(a).only("Append"));
    s.begin_write(block(0, 0));
    s.begin_write(block(0, 0));
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);

    // The cut makes the second member primary, and it has neither write.
    let adoption = s.hold(Route::towards(a).only("Adopt"));
    s.lose(Route::between(a, c));
    s.lose(Route::between(c, a));
    s.until_sent(adoption);
    let with_long_tail = s.image(a);
    s.mend(adoption);
    s.until_active(&[a, b, c]);
    s.read(block(0, 0));

    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    s.roll_back(a, with_long_tail);
    s.mend(entries);
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(millis(100));
    s.read(block(0, 0));
    the_end!(s);
}

/// The first member has a write in its tail, and the others a no-op in its place.
fn diverge(s: &mut Script) -> Route {
    let [a, _, c, ..] = s.cast;
    s.write(block(0, 0));
    s.lose(Route::out_of(a).only("Append"));
    s.begin_write(block(0, 0));
    let adoption = s.lose(Route::towards(a).only("Adopt"));
    s.partition(&[a.into()], &[c.into()]);
    s.until_sent(adoption);
    s.run_for(millis(1));
    adoption
}

#[test]
fn a_restarted_primary_gives_up_its_own_tail_for_a_later_one() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    diverge(&mut s);
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    s.mend_all();
    s.run_for(seconds(10));
    s.show(&["Pull"]);
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(millis(100));
    s.until_active(&[a, b, c]);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_tail_that_differs_is_replaced_and_not_extended() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let adoption = diverge(&mut s);
    s.restart(c);
    s.until_sent(Route::out_of(c).only("Report"));
    let tail_of = |it: &Cluster| {
        let log = it.node(a).and_then(|it| it.store().log(GroupId(0))).expect("it is up");
        Vec::from_iter(log.tail.iter().map(|entry| entry.position))
    };
    let own = tail_of(&s).pop().expect("it has an entry of its own");
    s.mend(adoption);
    s.until_sent(Route::out_of(a).only("Ack"));
    assert!(!tail_of(&s).contains(&own), "it has kept its own entry");
    s.until_active(&[a, b, c]);
    s.mend_all();
    s.run_for(seconds(10));
    assert_eq!(s.unrest(), None);
    the_end!(s);
}

#[test]
fn an_old_disk_that_nobody_noticed_is_found_by_the_commit_point() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let old = s.image(a);
    (0..3).for_each(|_| s.write(block(0, 0)));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    s.roll_back(a, old);
    [a, b, c].into_iter().for_each(|node| s.start(node));
    s.run_for(millis(100));
    s.until_active(&[a, b, c]);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn an_old_disk_counts_as_the_second_report() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    let old = s.image(b);
    s.write(block(0, 0));
    s.run_for(seconds(1));
    s.roll_back(b, old);
    s.power_off(a);
    s.start(a);
    s.start(b);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_copy_that_is_half_caught_up_is_still_stale_after_a_restart() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    s.write(block(0, 0));
    s.run_for(millis(100));
    let questions = s.lose(Route::default().only("AskChunks"));
    s.replace_disk(b, None);
    s.start(b);
    s.until_sent(Route::out_of(b).only("Ack"));
    s.restart(b);
    s.run_for(millis(100));
    s.lose(Route::towards(a).only("Read"));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(100));
    s.mend(questions);
    s.await_answer(read);
    the_end!(s);
}

#[test]
fn a_restarted_survivor_waits_for_the_other_member() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    let old = s.image(b);
    s.write(block(0, 0));
    s.kill(a);
    s.roll_back(b, old);
    s.start(b);
    s.run_for(seconds(60));
    s.start(a);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn or_for_an_operator_to_declare_it_lost() {
    let mut s = Script::exclusive();
    let [a, b, _] = s.down_to_two();
    s.write(block(0, 0));
    s.kill(a);
    s.power_off(b);
    s.start(b);
    let write = s.begin_write(block(0, 1));
    s.run_for(seconds(60));
    assert!(!s.is_answered(write));
    s.order_node(a, NodeOrder::DeclareLost);
    s.await_answer(write);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn two_empty_disks_do_not_outvote_the_good_one() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.kill(c);
    for node in [a, b] {
        s.replace_disk(node, None);
        s.start(node);
    }
    let write = s.begin_write(block(0, 1));
    s.run_for(seconds(60));
    assert!(!s.is_answered(write));
    s.start(c);
    s.await_answer(write);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_copy_is_not_caught_up_until_it_holds_the_tail_that_its_primary_inherited() {
    let mut s = Script::exclusive();
    let [a, b, c] = s.down_to_two();
    s.lose(Route::between(a, b).only("Commit"));
    s.write(block(0, 0));
    s.replace_disk(a, None);
    s.lose_marker(a);

    // The one copy of the write is in the tail of a member that does not know it to be committed.
    s.lose(Route::between(b, a).only("Append"));
    s.start(a);
    s.run_for(millis(500));
    s.kill(b);
    s.mend_all();
    s.start(c);
    s.run_for(seconds(10));
    s.start(b);
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_group_with_no_current_copy_goes_on_from_the_one_that_an_operator_names() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(1));
    let older = s.image(b);
    s.write(block(0, 1));
    s.run_for(seconds(1));
    let newer = s.image(c);
    s.write(block(1, 0));
    s.run_for(seconds(1));
    [(a, None), (b, Some(older)), (c, Some(newer))].into_iter().for_each(|(node, image)| {
        s.replace_disk(node, image);
        s.start(node);
    });
    let write = s.begin_write(block(0, 2));
    s.run_for(seconds(60));
    assert!(!s.is_answered(write));
    let named = s.status().expect("there is a quorum").salvageable;
    assert_eq!((named.len(), named.last()), (3, Some(&name_of(a))));

    s.order_node(b, NodeOrder::Salvage);
    s.await_answer(write);
    s.until_active(&[a, b, c]);
    s.read(block(0, 0));
    s.read(block(0, 2));
    s.history.check();
    assert_eq!(s.unrest(), None);
}
