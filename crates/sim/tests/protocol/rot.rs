//! A large write goes straight to its place on the disk, and rots there while it is still in the tail.

use std::ops::Range;

use ballast_map::NodeId;
use ballast_monitor::admin::NodeOrder;
use ballast_sim::check::{Intent, RequestNumber, fill};
use ballast_sim::world::{Route, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block};

fn segment() -> Range<u64> {
    block(0, 0).start..block(0, 64).start
}

/// The write reaches the primary's disk, and that of each backup but those that are `left_out`.
fn leave_in_the_tail(s: &mut Script, left_out: &[NodeId]) -> RequestNumber {
    s.write(segment());
    s.run_for(seconds(1));
    s.lose(Route::default().only("Ack"));
    left_out.iter().for_each(|node| _ = s.lose(Route::towards(*node).only("Append")));
    s.begin_write(segment())
}

/// Kills the three members, rots the write's first block on some of them, and starts them again.
fn rot_and_restart(s: &mut Script, write: RequestNumber, rotten: &[NodeId]) {
    let members: Vec<_> = s.cast[..3].into();
    members.iter().for_each(|node| s.kill(*node));
    let bytes = fill(s.history.request(write).stamp().expect("it is a write"), block(0, 0));
    for &node in rotten {
        let disk = s.tamper(node);
        disk.flip_bit(disk.find(&bytes)[0], 0);
    }
    s.mend_all();
    members.iter().for_each(|node| s.start(*node));
    s.until_active(&members);
}

/// The member answers for the whole segment by itself.
fn assert_sound(s: &mut Script, node: NodeId) {
    for other in s.cast.into_iter().filter(|other| *other != node) {
        s.lose(Route::towards(other).only("Read"));
        s.lose(Route::towards(other).only("AskData"));
    }
    s.read(segment());
    s.mend_all();
}

#[test]
fn the_primary_takes_the_bytes_from_a_backup_before_it_sends_them_on() {
    let mut s = Script::exclusive();
    let [a, _, c, ..] = s.cast;
    let write = leave_in_the_tail(&mut s, &[c]);
    rot_and_restart(&mut s, write, &[a]);
    s.await_answer(write);
    s.run_for(millis(100));
    s.end();
    assert_sound(&mut s, a);
}

#[test]
fn a_write_that_nobody_else_has_is_discarded() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let write = leave_in_the_tail(&mut s, &[b, c]);
    s.kill(gateway(0));
    rot_and_restart(&mut s, write, &[a]);
    s.start(gateway(0));
    s.run_for(seconds(5));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(segment());
    s.end();
}

#[test]
fn if_it_rots_on_every_member_only_that_block_is_lost() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let write = leave_in_the_tail(&mut s, &[]);
    rot_and_restart(&mut s, write, &[a, b, c]);
    s.await_answer(write);
    s.read(block(0, 1).start..segment().end);
    let guest = s.guest;
    assert!(s.perform(guest, Intent::Read, block(0, 0)).done().is_none());
    s.write(block(0, 0));
    s.read(segment());
    s.end();
}

#[test]
fn if_it_rots_on_both_that_have_it_the_group_goes_on() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    let write = leave_in_the_tail(&mut s, &[c]);
    rot_and_restart(&mut s, write, &[a, b]);
    s.await_answer(write);
    s.read(block(0, 1).start..segment().end);
    s.history.check();
}

#[test]
fn a_learner_that_lacks_a_write_does_not_show_that_it_was_never_acknowledged() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(segment());
    s.order_node(c, NodeOrder::Sideline);
    s.until_active(&[a, b]);
    s.run_for(seconds(2));
    s.lose(Route::towards(c).only("Append"));
    let guest = s.guest;
    let stamp = s.perform(guest, Intent::Write, segment()).stamp().expect("it is a write");
    s.kill(gateway(0));
    [a, b].into_iter().for_each(|node| s.kill(node));
    let disk = s.tamper(a);
    disk.flip_bit(disk.find(&fill(stamp, block(0, 0)))[0], 0);
    s.replace_disk(b, None);
    s.mend_all();
    [a, b].into_iter().for_each(|node| s.start(node));
    s.start(gateway(0));
    s.run_for(seconds(10));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 1).start..segment().end);
    s.history.check();
}

/// In a power cut two disks forget the last write, and on the third the bytes of that write or of
/// the one before it rot. Returns whether a read is answered, which it must be rightly.
fn goes_on_after_two_forget(honest: usize, rots_itself: bool) -> bool {
    goes_on_after_two_forget_and(honest, rots_itself, |_, _| ())
}

/// The same, where something befalls the third as all start again.
fn goes_on_after_two_forget_and(
    honest: usize,
    rots_itself: bool,
    befall: fn(&mut Script, NodeId),
) -> bool {
    let mut s = Script::exclusive();
    let (guest, mut forgetful) = (s.guest, Vec::from(&s.cast[..3]));
    let honest = forgetful.remove(honest);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let write = |s: &mut Script, sectors: Range<u64>| {
        let stamp = s.perform(guest, Intent::Write, sectors.clone()).stamp();
        fill(stamp.expect("it is a write"), sectors)
    };
    let earlier = write(&mut s, block(1, 0));
    let images: Vec<_> = forgetful.iter().map(|node| (*node, s.image(*node))).collect();
    let written = [earlier, write(&mut s, block(0, 0))];
    if rots_itself {
        // Rot in a journal's very last batch cannot be told from a write that the cut has torn.
        write(&mut s, block(2, 0));
    }
    let all = Vec::from_iter(s.peers());
    all.iter().for_each(|peer| s.power_off(*peer));
    images.into_iter().for_each(|(node, image)| s.roll_back(node, image));
    let disk = s.tamper(honest);
    disk.flip_bit(disk.find(&written[usize::from(rots_itself)])[0], 0);
    all.iter().for_each(|peer| s.start(*peer));
    befall(&mut s, honest);
    s.run_for(seconds(5));
    s.guest = s.open(gateway(0), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(30));
    s.history.check();
    let salvageable = s.status().expect("there is a quorum").salvageable;
    assert_eq!(s.is_answered(read), salvageable.is_empty());
    s.is_answered(read)
}

#[test]
fn a_write_that_two_disks_forget_is_taken_from_beyond_the_rot_in_the_third() {
    assert!((0..3).all(|honest| goes_on_after_two_forget(honest, false)));
}

#[test]
fn if_that_write_has_rotted_itself_the_group_waits() {
    assert!(!(0..3).any(|honest| goes_on_after_two_forget(honest, true)));
}

#[test]
fn the_third_is_waited_for_if_it_goes_down_again_before_it_has_been_heard() {
    assert!(goes_on_after_two_forget_and(2, false, |s, honest| {
        let reports = s.lose(Route::out_of(honest).only("Report"));
        s.until("it is dropped", |it| !it.map().groups[0].acting.contains(&honest));
        s.kill(honest);
        s.mend(reports);
        s.run_for(seconds(10));
        assert_eq!(s.status().expect("there is a quorum").groups.stalled, 1);
        s.start(honest);
    }));
}
