//! When restarted members may go on without one that is down: on proof, or on an operator's word.

use std::time::Duration;

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{NodeOrder, Order, Query, Reply, Request, Setting};
use ballast_sim::check::{Intent, RequestNumber};
use ballast_sim::world::{Cluster, Route, Spec, gateway, millis, name_of, seconds};

use crate::script::{Script, VOLUME, block, the_end};

fn stop_all(s: &mut Script, how: fn(&mut Cluster, Peer)) {
    s.quietly(|cluster| {
        cluster.peers().collect::<Vec<_>>().into_iter().for_each(|it| how(cluster, it))
    });
    s.note(format_args!("every process stops"));
}

fn start_all_but(s: &mut Script, absent: &[NodeId]) {
    let present = s.peers().filter(|peer| absent.iter().all(|it| *peer != (*it).into()));
    let present: Vec<_> = present.collect();
    s.quietly(|cluster| present.into_iter().for_each(|peer| cluster.start(peer)));
    s.note(format_args!("all start but {:?}", absent.iter().map(|it| it.0).collect::<Vec<_>>()));
}

/// Every process is killed, and two disks lose a write of which no heartbeat has told.
fn roll_back_two(s: &mut Script) {
    let [a, b, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    stop_all(s, Cluster::kill);
    images.into_iter().for_each(|(node, image)| s.roll_back(node, image));
}

/// A read waits, and `status` says for whom, until `remedy`.
fn waits_for(s: &mut Script, absent: NodeId, remedy: impl FnOnce(&mut Script)) {
    s.run_for(seconds(5));
    s.guest = s.open(gateway(0), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(60));
    s.history.check();
    assert!(!s.is_answered(read), "the group has gone on without proof");
    assert_eq!(s.status().expect("there is a quorum").awaited, [name_of(absent)]);
    remedy(s);
    s.await_answer(read);
}

#[test]
fn two_barely_old_disks_wait_for_the_third_however_long() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    roll_back_two(&mut s);
    start_all_but(&mut s, &[c]);
    waits_for(&mut s, c, |s| s.start(c));
    the_end!(s);
}

#[test]
fn an_old_disk_is_not_proved_by_starting_again() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    roll_back_two(&mut s);
    for lasts in [millis(1), seconds(5)] {
        start_all_but(&mut s, &[c]);
        s.run_for(lasts);
        stop_all(&mut s, Cluster::kill);
    }
    start_all_but(&mut s, &[c]);
    waits_for(&mut s, c, |s| s.start(c));
    the_end!(s);
}

#[test]
fn nobody_is_dropped_in_favour_of_a_witness_that_is_only_thought_alive() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    [b, c].into_iter().for_each(|node| s.kill(node));
    s.begin_write(block(0, 1));
    s.until("both are down", |it| !it.map().is_alive(b) && !it.map().is_alive(c));
    stop_all(&mut s, Cluster::kill);
    images.into_iter().for_each(|(node, image)| s.roll_back(node, image));
    start_all_but(&mut s, &[a, c]);
    s.until("one is back", |it| it.map().is_alive(b));
    assert!(s.group().acting.contains(&c), "it was dropped in favour of the dead");
    s.start(a);
    waits_for(&mut s, c, |s| s.start(c));
    the_end!(s);
}

#[test]
fn nor_is_a_node_sidelined_in_favour_of_two() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    roll_back_two(&mut s);
    start_all_but(&mut s, &[a, b]);
    s.until("a monitor leads", |it| it.leader().is_some());
    let monitor = s.leader().expect("it does");
    let order = Order::Node { name: name_of(c), order: NodeOrder::Sideline };
    s.send_admin(monitor, Request::Order(order));
    let is_left_to_them =
        |it: &Cluster| it.map().groups[0].acting.iter().all(|it| [a, b].contains(it));
    assert!(!s.run_until(millis(500), is_left_to_them), "it was dropped in favour of the dead");
    [a, b].into_iter().for_each(|node| s.start(node));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 0));
    s.end();
}

/// Orders the third member to lag, which must not leave the group to the other two.
fn third_is_kept(s: &mut Script, complaint: &str) {
    let [a, b, c, ..] = s.cast;
    s.until("a monitor leads", |it| it.leader().is_some());
    s.order_lag(c, true);
    let is_left_to_them =
        |it: &Cluster| it.map().groups[0].acting.iter().all(|it| [a, b].contains(it));
    assert!(!s.run_until(millis(500), is_left_to_them), "{complaint}");
}

#[test]
fn nor_does_a_node_lag_in_favour_of_two() {
    let mut s = Script::exclusive();
    let [a, b, ..] = s.cast;
    roll_back_two(&mut s);
    start_all_but(&mut s, &[a, b]);
    third_is_kept(&mut s, "it was dropped in favour of the dead");
    s.end();
}

#[test]
fn nor_in_favour_of_two_that_have_stopped_with_it() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    [c, a, b].into_iter().for_each(|node| s.pause(node));
    s.order_lag(c, true);
    s.run_for(millis(20));
    [c, a, b].into_iter().for_each(|node| s.kill(node));
    s.order_lag(c, false);
    for (node, image) in images {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.run_for(seconds(5));
    s.start(c);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn nor_in_favour_of_two_whose_disks_are_yet_to_be_judged() {
    let mut s = Script::exclusive();
    roll_back_two(&mut s);
    s.lose(Route::default().only("Boot"));
    start_all_but(&mut s, &[]);
    third_is_kept(&mut s, "it was dropped in favour of old disks");
    s.end();
}

#[test]
fn members_that_were_only_killed_go_on_without_the_third() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    stop_all(&mut s, Cluster::kill);
    s.power_off(a);
    start_all_but(&mut s, &[c]);
    let began = s.now();
    s.until_active(&[a, b]);
    assert!(s.now() - began < seconds(3));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn after_a_power_cut_an_operator_ends_the_wait_and_loses_nothing() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    s.write(block(0, 0));
    stop_all(&mut s, Cluster::power_off);
    start_all_but(&mut s, &[c]);
    waits_for(&mut s, c, |s| s.order_node(c, NodeOrder::DeclareLost));
    the_end!(s);
}

#[test]
fn or_has_said_beforehand_that_disks_can_be_trusted() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    s.order(Order::Set(Setting::TrustDisks(true)));
    s.write(block(0, 0));
    stop_all(&mut s, Cluster::power_off);
    start_all_but(&mut s, &[c]);
    s.run_for(seconds(2));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 0));
    the_end!(s);
}

/// Every process is killed, and these disks lose a write of which no heartbeat has told.
fn roll_back_under_markers(s: &mut Script, old: &[NodeId]) {
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images: Vec<_> = old.iter().map(|node| (*node, s.image(*node))).collect();
    s.write(block(0, 0));
    stop_all(s, Cluster::kill);
    images.into_iter().for_each(|(node, image)| s.replace_disk(node, Some(image)));
}

/// Returns a read, which has been given a minute.
fn read_after_start(s: &mut Script, absent: &[NodeId]) -> RequestNumber {
    start_all_but(s, absent);
    s.run_for(seconds(5));
    s.guest = s.open(gateway(0), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(60));
    s.history.check();
    read
}

#[test]
fn two_disks_that_are_behind_their_markers_wait_for_the_third() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    roll_back_under_markers(&mut s, &[a, b]);
    let read = read_after_start(&mut s, &[c]);
    assert!(!s.is_answered(read), "the group has gone on from old disks");
    s.start(c);
    s.await_answer(read);
    s.end();
}

#[test]
fn markers_show_that_every_copy_has_gone_back() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    roll_back_under_markers(&mut s, &[a, b, c]);
    let read = read_after_start(&mut s, &[]);
    assert!(!s.is_answered(read), "the group has gone on from old disks");
    assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
}

/// Every node records a clean stop, and then every host loses its power.
fn shut_down(s: &mut Script) {
    s.quietly(|cluster| {
        cluster.nodes().collect::<Vec<_>>().into_iter().for_each(|it| cluster.stop_cleanly(it))
    });
    s.run_for(millis(5));
    stop_all(s, Cluster::power_off);
}

#[test]
fn after_an_orderly_reboot_one_member_can_go_on_without_the_others() {
    let mut s = Script::exclusive();
    let [_, b, c, ..] = s.cast;
    s.write(block(0, 0));
    shut_down(&mut s);
    let read = read_after_start(&mut s, &[b, c]);
    assert!(s.is_answered(read));
    s.end();
}

#[test]
fn the_clean_stop_of_an_earlier_incarnation_proves_nothing() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    shut_down(&mut s);
    let images = [a, b].map(|node| (node, s.image(node)));
    // So the monitors hear of no mark that would convict these images.
    let heartbeats = s.lose(Route::default().only("Heartbeat"));
    start_all_but(&mut s, &[]);
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
    stop_all(&mut s, Cluster::power_off);
    s.mend(heartbeats);
    images.into_iter().for_each(|(node, image)| s.roll_back(node, image));
    start_all_but(&mut s, &[c]);
    waits_for(&mut s, c, |s| s.start(c));
    s.end();
}

/// Several groups, so that the silence of one node can lead the monitor to another.
#[test]
fn a_node_that_misses_the_roll_call_has_the_roll_called_for_it_too() {
    for first in (0..8).map(NodeId) {
        let spec = Spec { nodes: 8, max_copies_per_node: 3, ..Spec::default() };
        let mut cluster = Cluster::serving(spec);
        let nodes: Vec<_> = cluster.nodes().collect();
        let others = nodes.iter().filter(|node| **node != first);
        others.for_each(|node| cluster.power_off(*node));
        cluster.kill(first);
        cluster.run_for(seconds(10));
        assert!(!cluster.map().is_alive(first));
        let is_whole = cluster.map().groups.iter().all(|group| group.acting.is_full());
        assert!(is_whole, "a member was dropped in favour of the dead\n{}", cluster.describe());
    }
}

#[test]
fn they_do_so_though_the_monitors_have_lost_theirs_or_the_nodes_die_again_before_the_verdict() {
    for has_rebooted in [true, false] {
        let mut s = Script::exclusive();
        let [a, b, c, ..] = s.cast;
        roll_back_under_markers(&mut s, &[a, b, c]);
        s.power_off(ballast_sim::world::gateway(0));
        if has_rebooted {
            Vec::from_iter(s.monitors()).into_iter().for_each(|monitor| s.lose_marker(monitor));
        } else {
            for node in [a, b, c] {
                s.start(node);
                s.kill(node);
            }
        }
        let read = read_after_start(&mut s, &[]);
        assert!(!s.is_answered(read), "the group has gone on from old disks");
    }
}

/// Every disk forgets a write, `lasts` after it, and only one member keeps its marker. Returns whether the group stops.
fn one_marker_stops_the_group(keeper: usize, lasts: Duration) -> bool {
    let mut s = Script::exclusive();
    let members = Vec::from(&s.cast[..3]);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images: Vec<_> = members.iter().map(|node| (*node, s.image(*node))).collect();
    let heartbeats = s.lose(Route::default().only("Heartbeat"));
    s.write(block(0, 0));
    s.run_for(lasts);
    stop_all(&mut s, Cluster::kill);
    s.mend(heartbeats);
    images.into_iter().for_each(|(node, image)| s.replace_disk(node, Some(image)));
    s.power_off(gateway(0));
    members.iter().filter(|it| **it != members[keeper]).for_each(|it| s.lose_marker(*it));
    // Its disk must remember what the marker said, since the marker is then replaced.
    let reports = s.lose(Route::default().only("Report"));
    start_all_but(&mut s, &[]);
    s.run_for(seconds(3));
    s.restart(members[keeper]);
    s.run_for(seconds(3));
    s.mend(reports);
    s.run_for(seconds(30));
    s.status().expect("there is a quorum").salvageable.len() == 3
}

#[test]
fn one_marker_is_enough_to_show_that_if_its_node_knew_of_the_commit() {
    assert!(one_marker_stops_the_group(0, Duration::ZERO));
    assert!((1..3).all(|backup| one_marker_stops_the_group(backup, millis(300))));
}

#[test]
#[should_panic = "known issue core1-2"]
fn and_though_it_is_a_backup_that_had_yet_to_hear() {
    assert!(one_marker_stops_the_group(1, Duration::ZERO), "known issue core1-2: it has gone on");
}

#[test]
fn but_it_stops_no_group_whose_other_members_have_its_last_write() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    roll_back_under_markers(&mut s, &[a]);
    s.power_off(gateway(0));
    [b, c].into_iter().for_each(|node| s.lose_marker(node));
    let read = read_after_start(&mut s, &[]);
    assert!(s.is_answered(read));
    s.end();
}

#[test]
fn no_record_reaches_a_journal_until_its_root_has_the_clusters_format() {
    let mut s = Script::exclusive();
    let a = s.cast[0];
    s.replace_disk(a, None);
    s.start(a);
    let has_format = |it: &Cluster| {
        it.node(a).is_some_and(|node| node.store().format_in_use() == it.map().settings.format)
    };
    assert!(!has_format(&s), "a new disk begins in the oldest format");
    s.until("it has recorded its start", |it| {
        let store = it.node(a).expect("it is up").store();
        let has_records =
            store.checksum_key().fingerprint().is_some() || store.signature().is_some();
        assert!(has_format(it) || !has_records, "a power cut would leave them under the old root");
        store.mark().incarnation.0 > 0
    });
}

#[test]
#[should_panic = "known issue k-78"]
fn after_a_power_cut_two_sound_members_go_on_without_an_operator() {
    let mut s = Script::exclusive();
    let c = s.cast[2];
    s.write(block(0, 0));
    stop_all(&mut s, Cluster::power_off);
    let read = read_after_start(&mut s, &[c]);
    assert_eq!(
        s.status().expect("there is a quorum").awaited.len(),
        usize::from(!s.is_answered(read))
    );
    assert!(s.is_answered(read), "known issue k-78: the third is waited for");
}

/// A gateway has the volume open in the backup, and then closes it and is retired.
fn is_read_after_restore(is_declared_lost: bool) -> bool {
    let mut s = Script::exclusive();
    let guest = s.guest;
    s.write(block(0, 0));
    let answer = s.ask(Request::Query(Query::Backup { even_if_outdated: false }));
    let Ok(Reply::Backup(backup)) = answer else { panic!("{answer:?}") };
    s.hang_up(guest);
    s.run_for(seconds(2));
    s.restore(&backup).expect("the backup is good");
    s.power_off(gateway(0));
    s.run_for(seconds(10));
    if is_declared_lost {
        s.order(Order::DeclareGatewayLost { name: name_of(gateway(0)) });
    }
    s.guest = s.open(gateway(1), VOLUME);
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(seconds(60));
    s.is_answered(read)
}

#[test]
#[should_panic = "known issue tools2-6"]
fn a_restore_waits_for_no_gateway_that_has_closed_the_volume_since_the_backup() {
    assert!(is_read_after_restore(true));
    assert!(is_read_after_restore(false), "known issue tools2-6: the gateway is waited for");
}
