//! A snapshot is one moment and never changes, and a clone never shows what it should hide.

use ballast_map::{CHUNK_SIZE, Peer, Time, VolumeId};
use ballast_monitor::admin::{
    Key, NodeOrder, Order, Query, Reply, Request, Setting, SnapshotOrder, VolumeOrder,
};
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Connection, Route, Spec, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block};

fn about_snapshot(order: SnapshotOrder) -> Order {
    Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order }
}

fn snapshot() -> String {
    format!("{VOLUME}@s")
}

/// An order to take the snapshot, and when it was given.
struct Taking(Key, Time);

impl Taking {
    fn begin(s: &mut Script) -> Self {
        let leader = s.leader().expect("there is a leader");
        Self(s.send_admin(leader, Request::Order(about_snapshot(SnapshotOrder::Create))), s.now())
    }

    /// Whether the snapshot is taken within so many milliseconds.
    fn ends(&self, s: &mut Script, within: u64) -> bool {
        let answer = (0..within).find_map(|_| {
            s.run_for(millis(1));
            s.answer(self.0)
        });
        let (is_taken, now) = (answer.is_some_and(|answer| answer.is_ok()), s.now());
        if is_taken {
            s.history.genealogy.note_snapshot(&snapshot(), self.1..now);
        }
        is_taken
    }
}

fn take(s: &mut Script) {
    assert!(Taking::begin(s).ends(s, 1000));
}

fn read_snapshot(s: &mut Script) -> Connection {
    let reader = s.open(gateway(1), &snapshot());
    s.perform(reader, Intent::Read, block(0, 0).start..block(0, 1).end);
    reader
}

/// The guest moves to a clone of a snapshot in which the first block is written.
fn move_to_a_clone(s: &mut Script) {
    s.write(block(0, 0));
    take(s);
    let readers = [read_snapshot(s), s.guest];
    readers.into_iter().for_each(|reader| s.hang_up(reader));
    s.order(about_snapshot(SnapshotOrder::Clone(vec!["clone".into()])));
    s.history.genealogy.note_clone(&snapshot(), "clone");
    s.guest = s.open(gateway(0), "clone");
}

#[test]
fn a_snapshot_waits_for_the_writes_that_are_under_way() {
    let mut s = Script::exclusive();
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    let taking = Taking::begin(&mut s);
    let is_early = taking.ends(&mut s, 100);
    if is_early {
        read_snapshot(&mut s);
    }
    s.mend(writes);
    assert!(is_early || taking.ends(&mut s, 100));
    s.run_for(millis(50));
    read_snapshot(&mut s);
    s.end();
    assert!(!is_early, "it was taken while a write to its layers was under way");
}

#[test]
fn only_a_write_to_a_block_with_an_older_one_under_way_is_held() {
    let mut s = Script::exclusive();
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    let taking = Taking::begin(&mut s);
    s.run_for(millis(50));
    s.write(block(0, 1).start..block(0, 1).start + 1);
    s.try_to(Intent::Write, block(0, 0).start..block(0, 0).start + 1);
    s.mend(writes);
    assert!(taking.ends(&mut s, 100));
    s.run_for(millis(50));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn no_holder_of_a_shared_volume_writes_the_new_layer_until_all_know_of_it() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    let news = s.hold(Route::towards(gateway(1)).only("Changed"));
    let taking = Taking::begin(&mut s);
    s.run_for(millis(50));
    s.try_to(Intent::Write, block(0, 0));
    s.perform(other, Intent::Read, block(0, 0));
    s.perform(other, Intent::Write, block(0, 1));
    s.mend(news);
    assert!(taking.ends(&mut s, 500));
    read_snapshot(&mut s);
    s.end();
}

#[test]
fn a_silent_holder_of_a_shared_volume_fails_the_snapshot_and_ends_the_pause() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    s.lose(Route::towards(gateway(1)).only("Changed"));
    let taking = Taking::begin(&mut s);
    s.run_for(millis(50));
    let write = s.begin_write(block(0, 0));
    assert!(!taking.ends(&mut s, 3000));
    s.await_answer(write);
    s.perform(other, Intent::Read, block(0, 0));
    s.end();
}

#[test]
fn a_reader_of_a_snapshot_fences_a_holder_that_has_ended() {
    let mut s = Script::exclusive();
    let [a, ..] = s.cast;
    let entries = s.hold(Route::out_of(a).only("Append"));
    s.begin_write(block(0, 0));
    s.run_for(millis(1));
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    take(&mut s);
    s.guest = s.open(gateway(1), &snapshot());
    s.lose(Route::towards(a).only("Read"));
    s.try_to(Intent::Read, block(0, 0));
    s.mend(entries);
    s.run_for(millis(50));
    s.read(block(0, 0));
    s.end();
}

/// The holder is cut off from the monitors and ended, and no member hears of that or of `meanwhile`.
fn snapshot_behind_an_ended_holder(meanwhile: impl FnOnce(&mut Script)) {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    let monitors: Vec<Peer> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.cast.into_iter().for_each(|node| s.keep_in_the_dark(node));
    let taking = Taking::begin(&mut s);
    let is_early = taking.ends(&mut s, 5500);
    meanwhile(&mut s);
    let is_taken = is_early || taking.ends(&mut s, 2500);
    s.run_for(millis(1));
    s.write(block(0, 0));
    s.mend_all();
    s.run_for(seconds(2));
    if !is_taken {
        take(&mut s);
    }
    read_snapshot(&mut s);
    s.end();
}

#[test]
fn a_snapshot_is_not_taken_while_an_ended_holder_could_still_write_to_it() {
    snapshot_behind_an_ended_holder(|_| {});
}

#[test]
fn nor_does_a_new_interval_shut_it_out_before_the_members_have_entered_that() {
    snapshot_behind_an_ended_holder(|s| {
        let (primary, interval) = (s.group().primary(), s.group().interval);
        let name = ballast_sim::world::name_of(primary);
        s.order_unconfirmed(Order::Node { name, order: NodeOrder::Sideline });
        s.until("a new interval", |it| it.map().groups[0].interval > interval);
    });
}

#[test]
fn a_trimmed_block_never_shows_the_parents_bytes() {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    s.read(block(0, 0));
    s.try_to(Intent::Zero, block(0, 0));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_holder_whose_lease_is_over_asks_the_clone_again() {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    s.read(block(0, 0));
    let (holder, monitors) = (s.guest, Vec::from_iter(s.monitors().map(Peer::from)));
    s.partition(&[gateway(0).into()], &monitors);
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Share(true) });
    s.guest = s.open(gateway(1), "clone");
    s.write(block(0, 0));
    s.attempt(holder, Intent::Read, block(0, 0));
    s.end();
}

/// Whether the volume is rolled back within a second.
fn rolls_back(s: &mut Script) -> bool {
    let leader = s.leader().expect("there is a leader");
    let key = s.send_admin(leader, Request::Order(about_snapshot(SnapshotOrder::Rollback)));
    s.run_for(seconds(1));
    let (is_done, now) = (s.answer(key).is_some_and(|answer| answer.is_ok()), s.now());
    if is_done {
        s.history.genealogy.note_rollback(&snapshot(), now);
    }
    is_done
}

#[test]
fn a_volume_is_not_rolled_back_while_an_ended_holder_could_still_be_served() {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    take(&mut s);
    let monitors: Vec<Peer> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.cast.into_iter().for_each(|node| s.keep_in_the_dark(node));
    let successor = s.open(gateway(1), VOLUME);
    s.hang_up(successor);
    s.run_for(millis(50));
    rolls_back(&mut s);
    s.run_for(millis(1));
    s.write(block(0, 0));
    s.end();
}

/// The earlier process may live on, and answer from its cache. No run has both, so this asserts the rule.
#[test]
fn nor_while_a_gateway_that_has_been_succeeded_may_have_a_lease() {
    let mut s = Script::exclusive();
    take(&mut s);
    s.power_off(gateway(0));
    s.start(gateway(0));
    s.run_for(millis(500));
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::ForgetGuests });
    assert!(!rolls_back(&mut s), "it was rolled back under a lease");
    s.run_for(seconds(5));
    assert!(rolls_back(&mut s));
}

#[test]
fn a_parent_stays_until_the_holder_of_its_flattened_clone_has_heard() {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    s.read(block(0, 0));
    s.lose(Route::towards(gateway(0)).only("Changed"));
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Delete });
    s.run_for(seconds(2));
    let guest = s.guest;
    let read = s.perform(guest, Intent::Read, block(0, 1));
    assert!(read.done().is_some(), "the parent went too soon: {read}");
    s.end();
}

#[test]
fn trims_that_make_more_chunks_than_a_member_has_room_for_are_refused_and_hold_nothing_up() {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(64);
    let mut cluster = Cluster::serving(Spec { nodes: 4, store, disk_bytes, ..Spec::default() });
    cluster.order(Order::Set(Setting::KeepRoom(false)));
    cluster.create_volume(VOLUME, 20 * CHUNK_SIZE, false);
    let parent = cluster.open(gateway(0), VOLUME);
    (0..20).for_each(|at| _ = cluster.perform(parent, Intent::Write, block(at, 0)));
    cluster.order(about_snapshot(SnapshotOrder::Create));
    for first in (0..200).step_by(20) {
        let name = format!("clone-{first}");
        cluster.order(about_snapshot(SnapshotOrder::Clone(vec![name.clone()])));
        let guest = cluster.open(gateway(0), &name);
        let chunks = (0..20).map(|at| block(at, 0).start..block(at + 1, 0).start);
        let trims: Vec<_> = chunks.map(|it| cluster.submit(guest, Intent::Zero, it)).collect();
        assert!(cluster.run_until(seconds(1), |it| it.waiting().next().is_none()));
        let is_refused = trims.iter().any(|it| cluster.history.request(*it).done().is_none());
        assert!(is_refused || first < 100);
    }
    assert!(cluster.is_clean(), "a member was dropped for want of room");
    cluster.run_for(seconds(1));
    let status = cluster.status().expect("there is a quorum");
    assert!(status.used_bytes * 10 > status.capacity_bytes * 8, "the disks show as empty");
}

#[test]
fn a_catch_up_neither_fetches_nor_stores_what_is_masked() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    move_to_a_clone(&mut s);
    // Until the third member has applied the parent's write, and has that on its disk.
    s.run_for(seconds(2));
    s.kill(c);
    s.until_active(&[a, b]);
    let (guest, used) = (s.guest, s.node(a).expect("it is up").store().used_segments());
    s.perform(guest, Intent::Zero, block(0, 0).start..block(1, 0).start);
    s.start(c);
    s.until_active(&[a, b, c]);
    assert_eq!(s.node(c).expect("it is up").store().used_segments(), used);
    assert!(!s.traffic.by_kind.contains_key("AskData"));
    s.end();
}

#[test]
fn deleting_a_snapshot_waits_for_a_holder_that_is_cut_off_and_does_not_end_it() {
    let mut s = Script::exclusive();
    take(&mut s);
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.order(about_snapshot(SnapshotOrder::Delete));
    s.run_for(seconds(30));
    assert!(s.map().gateways.contains_key(&gateway(0)));
    s.write(block(0, 0));
    s.end();
}

#[test]
fn nor_does_a_flattening_end_a_gateway_that_is_cut_off() {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    // The flattening goes to the guest's gateway, which is cut off before it can finish.
    s.kill(gateway(1));
    s.run_for(seconds(10));
    let copies = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.until_sent(copies);
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.mend(copies);
    s.restart(gateway(1));
    s.run_for(seconds(30));
    let has_lasted = s.map().gateways.contains_key(&gateway(0));
    assert!(has_lasted, "its guests have been dropped");
    let answer = s.ask(Request::Query(Query::Volume { name: "clone".into() }));
    let Ok(Reply::Volume(clone)) = answer else { panic!("{answer:?}") };
    assert_eq!(clone.flattening, None, "the other gateway has not finished the work");
    s.write(block(0, 1));
    s.end();
}

#[test]
fn a_copy_that_arrives_after_another_gateway_has_finished_the_flattening_changes_nothing() {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    let first = s.guest;
    s.hang_up(first);
    // A gateway that holds nothing would be retired.
    s.open(gateway(0), VOLUME);
    s.kill(gateway(1));
    s.run_for(seconds(10));
    let copies = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.until_sent(copies);
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.restart(gateway(1));
    s.guest = s.open(gateway(1), "clone");
    s.write(block(0, 0));
    // By then the guest's write has been merged into the layer that the copy is for.
    s.run_for(seconds(25));
    s.mend(copies);
    s.run_for(seconds(1));
    s.read(block(0, 0));
    s.write(block(0, 0));
    s.read(block(0, 0));
    s.end();
}

/// That member would still serve the first gateway's reads, of layers that were being freed.
#[test]
fn a_parent_stays_until_every_member_refuses_the_gateway_that_lost_the_flattening() {
    let mut s = Script::exclusive();
    let [_, _, c, ..] = s.cast;
    move_to_a_clone(&mut s);
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Delete });
    s.kill(gateway(1));
    s.run_for(seconds(20));
    let copies = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.until_sent(copies);
    // A holder of the clone would keep the parent by itself.
    let first = s.guest;
    s.hang_up(first);
    s.run_for(millis(100));
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    let copies = s.hold(Route::out_of(gateway(1)).only("Blocks"));
    s.restart(gateway(1));
    s.run_for(seconds(14));
    s.until_sent(copies);
    let news = ["Steps", "Whole"].map(|kind| s.lose(Route::towards(c).only(kind)));
    s.mend(copies);
    let has_gone = |it: &Cluster| it.map().deleted.contains(VolumeId(1));
    assert!(!s.run_until(seconds(1), has_gone), "the parent went too soon");
    news.into_iter().for_each(|route| s.mend(route));
    assert!(s.run_until(seconds(5), has_gone));
    s.guest = s.open(gateway(1), "clone");
    s.read(block(0, 0));
    s.end();
}

/// A trim that needs no mask is kept from its primary while `order` is carried out and its chunk is written.
fn late_erase(order: Option<Order>, is_written_first: bool) {
    let mut s = Script::exclusive();
    move_to_a_clone(&mut s);
    if is_written_first {
        s.write(block(0, 1));
    }
    let erases = s.hold(Route::out_of(gateway(0)).only("Erase"));
    let trim = s.attempt(s.guest, Intent::Zero, block(0, 1).start..block(0, 2).end);
    assert!(!s.is_answered(trim));
    let (leader, began) = (s.leader().expect("there is a leader"), s.now());
    let is_snapshot = matches!(order, Some(Order::Snapshot { .. }));
    let key = order.map(|order| s.send_admin(leader, Request::Order(order)));
    s.run_for(millis(100));
    s.try_to(Intent::Write, block(0, 1).start..block(0, 1).start + 1);
    s.try_to(Intent::Write, block(0, 3));
    s.mend(erases);
    s.await_answer(trim);
    s.run_for(seconds(2));
    assert!(key.is_none_or(|key| s.answer(key).is_some_and(|answer| answer.is_ok())));
    let all = block(0, 0).start..block(0, 3).end;
    if is_snapshot {
        let now = s.now();
        s.history.genealogy.note_snapshot("clone@t", began..now);
        let reader = s.open(gateway(1), "clone@t");
        s.perform(reader, Intent::Read, all.clone());
    }
    s.read(all);
    s.end();
}

#[test]
fn a_trim_that_needs_no_mask_may_be_overtaken_by_writes_a_snapshot_or_a_flattening() {
    let snapshot =
        Order::Snapshot { volume: "clone".into(), name: "t".into(), order: SnapshotOrder::Create };
    let flatten = Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten };
    for order in [None, Some(snapshot), Some(flatten)] {
        [false, true].into_iter().for_each(|is_written| late_erase(order.clone(), is_written));
    }
}

#[test]
fn a_trim_hides_a_grandparents_block_beside_one_that_its_parent_has_trimmed() {
    let mut s = Script::exclusive();
    s.write(block(0, 1));
    move_to_a_clone(&mut s);
    s.try_to(Intent::Zero, block(0, 0));
    let began = s.now();
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["child".into()])] {
        s.order(Order::Snapshot { volume: "clone".into(), name: "t".into(), order });
    }
    let now = s.now();
    s.history.genealogy.note_snapshot("clone@t", began..now);
    s.history.genealogy.note_clone("clone@t", "child");
    s.guest = s.open(gateway(0), "child");
    let both = block(0, 0).start..block(0, 1).end;
    s.try_to(Intent::Zero, both.clone());
    s.read(both);
    s.end();
}
