//! No write of an earlier client lands behind the back of a later one.

use ballast_map::{GroupId, Peer};
use ballast_sim::check::Intent;
use ballast_sim::world::{ConnectionState, Route, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block, the_end};

#[test]
fn a_restarted_gateway_fences_the_group_before_it_reads() {
    let mut s = Script::exclusive();
    let [a, ..] = s.cast;
    s.write(block(0, 0));
    let entries = s.hold(Route::out_of(a).only("Append"));
    s.begin_write(block(0, 0));
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    s.show(&["Fence"]);
    s.lose(Route::towards(a).only("Read"));
    s.try_to(Intent::Read, block(0, 0));
    s.mend(entries);
    s.run_for(millis(50));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn an_open_that_has_waited_long_is_not_refused_for_an_election() {
    let mut s = Script::exclusive();
    s.create_volume("other", 1 << 20, false);
    let requests = s.lose(Route::out_of(gateway(1)).only("Attach"));
    let guest = s.connect(gateway(1), "other");
    s.run_for(seconds(10));
    let leader = s.leader().expect("there is one");
    s.power_off(leader);
    s.run_for(seconds(2));
    let leader = s.leader().expect("another has been elected");
    s.break_link(leader.into(), gateway(1).into());
    s.run_for(seconds(1));
    s.mend(requests);
    s.run_for(seconds(3));
    assert_eq!(*s.state_of(guest), ConnectionState::Open);
}

#[test]
fn a_volume_is_detached_only_once_its_writes_are_done() {
    let mut s = Script::exclusive();
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.connect(gateway(1), VOLUME);
    s.run_for(millis(100));
    s.try_to(Intent::Read, block(0, 0));
    s.mend(writes);
    s.run_for(millis(50));
    s.until_open();
    s.read(block(0, 0));
    the_end!(s);
}

/// Here the first gateway's pass stays good, so nothing else would stop its write.
#[test]
fn so_is_a_shared_one() {
    let mut s = Script::shared();
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.connect(gateway(1), VOLUME);
    s.run_for(millis(100));
    s.try_to(Intent::Read, block(0, 0));
    s.mend(writes);
    s.run_for(millis(50));
    s.until_open();
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_client_that_reconnects_waits_for_its_former_writes() {
    let mut s = Script::exclusive();
    let writes = s.hold(Route::default().only("Blocks"));
    s.begin_write(block(0, 0));
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.open(gateway(0), VOLUME);
    s.try_to(Intent::Read, block(0, 0));
    s.mend(writes);
    s.run_for(millis(50));
    s.read(block(0, 0));
    the_end!(s);
}

/// Gateway 0 loses the monitors, and gateway 1 takes the volume and writes.
fn take_over(s: &mut Script) {
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.guest = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    s.run_for(seconds(1));
}

#[test]
fn a_gateway_that_has_been_ended_cannot_write() {
    let mut s = Script::exclusive();
    let ousted = s.guest;
    take_over(&mut s);
    s.attempt(ousted, Intent::Write, block(0, 0));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn nor_can_it_read() {
    let mut s = Script::exclusive();
    let ousted = s.guest;
    take_over(&mut s);
    s.attempt(ousted, Intent::Read, block(0, 0));
    assert_eq!(*s.state_of(ousted), ConnectionState::Closed, "it has read its successor's data");
    the_end!(s);
}

#[test]
fn a_write_that_was_admitted_commits_though_its_gateway_has_ended() {
    let mut s = Script::exclusive();
    let entries = s.hold(Route::default().only("Append"));
    s.begin_write(block(0, 0));
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    s.run_for(millis(20));
    s.mend(entries);
    let write = s.begin_write(block(0, 1));
    assert!(s.is_answered(write), "the group is stuck behind an ended gateway's entry");
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_newcomer_to_a_shared_volume_waits_for_the_writes_on_other_gateways() {
    let mut s = Script::shared();
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.connect(gateway(1), VOLUME);
    s.run_for(millis(100));
    s.try_to(Intent::Write, block(0, 0));
    s.mend(writes);
    s.run_for(millis(50));
    s.until_open();
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_silent_holder_of_a_shared_volume_is_ended_before_a_newcomer_is_served() {
    let mut s = Script::shared();
    // This one has the volume attached all along.
    s.open(gateway(1), VOLUME);
    let everything = s.hold(Route::out_of(gateway(0)));
    s.begin_write(block(0, 0));
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    s.mend(everything);
    s.run_for(seconds(2));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn groups_forget_a_lane_that_has_closed_its_volumes_and_gone() {
    let mut s = Script::exclusive();
    s.create_volume("other", 1 << 20, false);
    let guest = s.open(gateway(1), "other");
    s.perform(guest, Intent::Write, block(0, 0));
    s.hang_up(guest);
    // The lane that stays is the later one.
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
    s.run_for(seconds(5));
    [0, 1].into_iter().for_each(|number| s.pause(gateway(number)));
    s.run_for(seconds(20));
    for member in s.group().acting.clone() {
        let requests = &s.node(member).unwrap().store().log(GroupId(0)).unwrap().requests;
        assert!(requests.has_lane(gateway(0)), "a lane that holds a volume has been ended");
        assert!(!requests.has_lane(gateway(1)));
    }

    // It had not gone after all, and is none the worse.
    s.resume(gateway(1));
    s.run_for(seconds(1));
    let guest = s.open(gateway(1), "other");
    assert!(s.perform(guest, Intent::Write, block(0, 0)).done().is_some());
}
