//! The monitors are off the I/O path, and do not forget.

use ballast_map::{GroupId, MonitorId, NodeId};
use ballast_monitor::admin::{Error, NodeOrder, Order, Query, Request, Setting};
use ballast_sim::check::Intent;
use ballast_sim::world::{
    Cluster, Cut, DiskFault, Image, Route, Spec, gateway, micros, millis, name_of, seconds,
};
use ballast_wire::Message;
use ballast_wire::replica::{Body, Envelope};

use crate::script::{Script, block, the_end};

#[test]
fn an_open_volume_works_with_every_monitor_down() {
    let mut s = Script::exclusive();
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    s.run_for(seconds(10));
    s.show(&["Read", "ConfirmedRead"]);
    s.write(block(0, 0));
    s.read(block(0, 0));
    the_end!(s);
}

/// The last that the monitors say is that every member is down, which each of those knows to be untrue.
#[test]
fn and_survives_a_lost_entry_though_they_had_given_up_on_its_silent_members() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    let members = [a, b, c];
    let silences = members.map(|id| s.lose(Route::out_of(id)));
    s.until("all are down", |it| members.iter().all(|&id| !it.map().is_alive(id)));
    s.lose(Route::default().only("Heartbeat"));
    silences.into_iter().for_each(|route| s.mend(route));
    s.until("the primary hears that", |it| !it.node(a).unwrap().map().is_alive(c));
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    s.write(block(0, 0));
    let entries = s.lose(Route::between(a, c).only("Append"));
    let write = s.begin_write(block(0, 1));
    assert!(!s.is_answered(write));
    s.mend(entries);
    s.await_answer(write);
    s.mend_all();
    s.end();
}

/// `stalled-disk-no-monitors` turns isolation off, to be sure of the members. Here it is on.
#[test]
fn but_takes_no_write_past_a_hung_disk() {
    for member in 0..3 {
        let mut s = Script::exclusive();
        s.write(block(0, 0));
        let node = s.cast[member];
        assert!(s.map().settings.isolation && s.group().acting.contains(&node));
        s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
        s.afflict(node, Some(DiskFault::Hang));
        let write = s.begin_write(block(0, 0));
        s.run_for(seconds(20));
        assert!(!s.is_answered(write), "it was answered without {node:?}");
        s.afflict(node, None);
        s.await_answer(write);
        s.read(block(0, 0));
        s.history.check();
    }
}

/// Just before the monitors stop, so many volumes are made and one is opened. Its primary has
/// heard of none of that. Says whether a write is then answered.
fn writes_after_a_primary_has_missed(mut s: Script, volumes: u32) -> bool {
    let route = Route::between(s.leader().expect("there is one"), s.cast[0]);
    s.lose(route);
    (1..=volumes).for_each(|it| s.create_unconfirmed(&format!("v{it}")));
    s.guest = s.open(gateway(0), "v1");
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    // Some of these chunks are that primary's.
    let writes: Vec<_> = (0..32).map(|chunk| s.begin_write(block(chunk, 0))).collect();
    s.run_for(seconds(10));
    writes.into_iter().all(|write| s.is_answered(write))
}

#[test]
fn so_does_one_whose_opening_a_primary_has_missed() {
    assert!(writes_after_a_primary_has_missed(Script::exclusive(), 1));
}

#[test]
fn however_many_epochs_it_has_missed() {
    assert!(writes_after_a_primary_has_missed(Script::exclusive(), 40));
    assert!(writes_after_a_primary_has_missed(Script::exclusive(), 500));
}

#[test]
fn and_across_a_split_and_changes_of_role() {
    let mut s = Script::fully_retaining();
    let [primary, backup, .., outsider] = s.cast;
    s.write(block(0, 0));
    s.lag(outsider);
    s.run_for(seconds(1));
    s.take_back(outsider);
    s.keep_in_the_dark(primary);
    s.add_node();
    s.until("the group splits", |it| it.map().groups.len() == 2);
    s.order_node(backup, NodeOrder::Sideline);
    s.create_volume("new", 1 << 30, false);
    let guest = s.open(gateway(0), "new");
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    let map = s.node(primary).expect("it is up").map();
    assert_eq!(map.groups.len(), 1);
    s.mend_all();
    (0..8).for_each(|chunk| _ = s.perform(guest, Intent::Write, block(chunk, 0)));
    assert_eq!(s.node(primary).expect("it is up").map().groups.len(), 2);
    let reader = s.guest;
    s.perform(reader, Intent::Read, block(0, 0));
}

/// No node hears any news from the monitors, so only the gateway has the step.
fn keep_news_from_nodes(s: &mut Script) {
    for monitor in s.monitors().collect::<Vec<_>>() {
        for (node, kind) in s.cast.into_iter().flat_map(|it| [(it, "Steps"), (it, "Whole")]) {
            s.lose(Route::between(monitor, node).only(kind));
        }
    }
}

#[test]
fn and_though_every_other_node_has_missed_the_step_too() {
    for volumes in [1, 100] {
        let mut s = Script::exclusive();
        keep_news_from_nodes(&mut s);
        assert!(writes_after_a_primary_has_missed(s, volumes));
    }
}

#[test]
fn even_if_the_gateway_has_started_since_that_step() {
    let mut s = Script::exclusive();
    keep_news_from_nodes(&mut s);
    s.create_unconfirmed("earlier");
    s.restart(gateway(0));
    assert!(writes_after_a_primary_has_missed(s, 1));
}

/// Every node misses a step for a while, and the primary hears nothing from the monitors at all. Nor
/// does anybody hear it from the gateway.
fn writes_after_the_nodes_have_missed(meanwhile: impl Fn(&mut Script)) -> bool {
    let mut s = Script::exclusive();
    let (primary, monitors) = (s.cast[0], s.monitors().collect::<Vec<_>>());
    for monitor in &monitors {
        s.lose(Route::between(*monitor, primary).only("Steps"));
    }
    s.lose(Route::out_of(gateway(0)).only("Steps"));
    let news = s.cast.map(|node| s.lose(Route::towards(node).only("Steps")));
    s.create_unconfirmed("new");
    s.guest = s.open(gateway(0), "new");
    s.run_for(millis(20));
    meanwhile(&mut s);
    news.into_iter().for_each(|route| s.mend(route));
    s.run_for(seconds(2));
    assert!(s.node(primary).expect("it is up").map().epoch < s.map().epoch);
    monitors.into_iter().for_each(|id| s.kill(id));
    let writes: Vec<_> = (0..32).map(|chunk| s.begin_write(block(chunk, 0))).collect();
    s.run_for(seconds(10));
    writes.into_iter().all(|write| s.is_answered(write))
}

#[test]
fn a_step_that_the_nodes_have_missed_is_sent_again() {
    assert!(writes_after_the_nodes_have_missed(|_| {}));
}

#[test]
fn even_by_the_next_leader() {
    assert!(writes_after_the_nodes_have_missed(|s| {
        let leader = s.leader().expect("there is one");
        s.kill(leader);
    }));
}

/// Most groups do not have that node among their members, and some have new roles.
#[test]
fn even_if_only_one_node_has_heard_and_the_gateway_passes_nothing_on() {
    let mut cluster = Cluster::serving(Spec { nodes: 30, ..Spec::default() });
    let leader = cluster.leader().expect("there is one");
    for node in cluster.nodes().skip(1).collect::<Vec<_>>() {
        cluster.cut(Route::between(leader, node), Cut::Drops);
    }
    cluster.cut(Route::out_of(gateway(0)).only("Steps"), Cut::Drops);
    let name = ballast_sim::world::name_of(NodeId(1));
    cluster.order_unconfirmed(Order::Node { name, order: NodeOrder::Sideline });
    cluster.create_unconfirmed("new");
    let guest = cluster.open(gateway(0), "new");
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|id| cluster.kill(id));
    let write = |chunk| cluster.submit(guest, Intent::Write, block(chunk, 0));
    let writes: Vec<_> = (0..64).map(write).collect();
    cluster.run_for(seconds(10));
    assert!(writes.iter().all(|write| cluster.history.request(*write).answer.is_some()));
}

#[test]
fn an_empty_monitor_and_a_stale_one_make_no_majority() {
    let mut s = Script::exclusive();
    let leader = s.leader().expect("there is one");
    let others: Vec<_> = s.monitors().filter(|id| *id != leader).collect();
    let [stale, emptied] = others[..] else { panic!("there are three") };
    s.isolate(stale, Cut::Drops);
    s.create_volume("new", 1 << 30, false);
    s.kill(leader);
    s.replace_disk(emptied, None);
    s.start(emptied);
    s.mend_all();
    s.run_for(seconds(10));
    assert_eq!(s.leader(), None, "a monitor leads that lacks a committed change");
    s.start(leader);
    s.open(gateway(1), "new");
    the_end!(s);
}

/// Three monitors, of which the last is dead, and then one of the others is restarted.
fn two_go_on(restart: impl Fn(&mut Cluster, MonitorId)) -> [bool; 2] {
    [1, 2].map(MonitorId).map(|id| {
        let mut cluster = Cluster::serving(Spec { nodes: 3, ..Spec::default() });
        cluster.run_for(seconds(1));
        cluster.kill(MonitorId(3));
        restart(&mut cluster, id);
        cluster.start(id);
        cluster.run_for(seconds(2));
        cluster.status().is_some()
    })
}

#[test]
fn with_one_of_three_dead_another_may_restart_only_if_its_disk_is_proved() {
    assert_eq!(two_go_on(Cluster::kill), [true; 2]);
    assert_eq!(two_go_on(Cluster::power_off), [false; 2]);
    let go_back = |cluster: &mut Cluster, id: MonitorId| {
        let image = cluster.image(id);
        cluster.create_volume("new", 1 << 30, false);
        cluster.replace_disk(id, Some(image));
    };
    assert_eq!(two_go_on(go_back), [false; 2]);
}

#[test]
fn nobody_waits_for_an_entry_that_only_a_lost_leader_had() {
    let mut cluster = Cluster::serving(Spec { nodes: 3, ..Spec::default() });
    cluster.run_for(seconds(1));
    let leader = cluster.leader().expect("there is one");
    let others: Vec<_> = cluster.monitors().filter(|id| *id != leader).collect();
    let [restarted, other] = others[..] else { panic!("there are three") };
    // The leader appends an entry that reaches nobody.
    cluster.power_off(restarted);
    cluster.cut(Route::between(leader, other), Cut::Drops);
    cluster.kill(NodeId(0));
    cluster.start(NodeId(0));
    cluster.run_for(millis(200));
    // It reports that entry, and dies before its next heartbeat would have sent it.
    cluster.start(restarted);
    cluster.run_for(millis(10));
    cluster.power_off(leader);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.leader(), None);
    cluster.send_admin(other, Request::DeclareMonitorLost(name_of(leader)));
    assert!(cluster.run_until(seconds(5), |it| it.leader().is_some()));
}

/// The leader comes first.
fn five_monitors() -> (Cluster, [MonitorId; 5]) {
    let mut cluster = Cluster::serving(Spec { monitors: 5, nodes: 3, ..Spec::default() });
    cluster.run_for(seconds(1));
    let mut monitors: Vec<_> = cluster.monitors().collect();
    monitors.sort_by_key(|id| Some(*id) != cluster.leader());
    (cluster, monitors.try_into().expect("there are five"))
}

/// Stops all five, starts all but the leader, and says whether they elect another.
fn four_go_on(
    cluster: &mut Cluster,
    all: [MonitorId; 5],
    stop: fn(&mut Cluster, MonitorId),
) -> bool {
    cluster.create_volume("new", 1 << 30, false);
    all.into_iter().for_each(|id| stop(cluster, id));
    all[1..].iter().for_each(|id| cluster.start(*id));
    cluster.run_until(seconds(10), |it| it.leader().is_some())
}

#[test]
fn two_old_monitors_of_five_wait_for_the_only_other_that_knows() {
    let (mut cluster, [leader, b, c, d, e]) = five_monitors();
    let images = [b, c].map(|id| (id, cluster.image(id)));
    [d, e].into_iter().for_each(|id| cluster.isolate(id, Cut::Drops));
    cluster.create_volume("new", 1 << 30, false);
    cluster.kill(leader);
    images.into_iter().for_each(|(id, image)| cluster.replace_disk(id, Some(image)));
    cluster.mend_all();
    for _ in 0..2 {
        [b, c].into_iter().for_each(|id| cluster.kill(id));
        [b, c].into_iter().for_each(|id| cluster.start(id));
        cluster.run_for(seconds(30));
        assert_eq!(cluster.leader(), None, "a monitor leads that lacks a committed change");
    }
    cluster.start(leader);
    cluster.open(gateway(0), "new");
}

#[test]
fn four_of_five_that_were_only_killed_go_on() {
    let (mut cluster, all) = five_monitors();
    assert!(four_go_on(&mut cluster, all, Cluster::kill));
    cluster.open(gateway(0), "new");
}

#[test]
fn after_a_power_cut_they_wait_for_an_operator_to_tell_any_one_of_them() {
    let (mut cluster, all) = five_monitors();
    assert!(!four_go_on(&mut cluster, all, Cluster::power_off));
    cluster.send_admin(all[3], Request::DeclareMonitorLost(name_of(all[0])));
    cluster.open(gateway(0), "new");
}

#[test]
fn unless_their_disks_are_trusted() {
    let (mut cluster, all) = five_monitors();
    cluster.order(Order::Set(Setting::TrustDisks(true)));
    cluster.run_for(seconds(1));
    assert!(four_go_on(&mut cluster, all, Cluster::power_off));
}

/// Every monitor goes back to before the group moved off all three of its members.
fn all_go_back(restart_nodes: bool) {
    let mut s = Script::exclusive();
    let spare = s.add_node();
    s.until("it has joined", |it| it.map().is_alive(spare));
    s.run_for(seconds(1));
    let monitors: Vec<_> = s.monitors().collect();
    let images: Vec<_> = monitors.iter().map(|id| s.image(*id)).collect();
    s.write(block(0, 0));
    s.group().acting.clone().into_iter().for_each(|node| s.order_node(node, NodeOrder::Drain));
    s.run_for(seconds(5));
    let stored = monitors.iter().map(|id| s.image(*id)).collect();

    let nodes: Vec<_> = s.nodes().filter(|_| restart_nodes).collect();
    let start_on = |s: &mut Script, images: Vec<Image>| {
        monitors.iter().zip(images).for_each(|(id, image)| s.replace_disk(*id, Some(image)));
        monitors.iter().for_each(|id| s.start(*id));
        nodes.iter().for_each(|node| s.restart(*node));
        s.run_for(seconds(10));
    };
    start_on(&mut s, images);
    let answer = s.ask(Request::Query(Query::Volumes));
    assert!(matches!(&answer, Err(Error::Refused(why)) if why.contains("older")), "{answer:?}");
    start_on(&mut s, stored);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn monitors_that_are_all_old_are_stopped_by_running_nodes() {
    all_go_back(false);
}

#[test]
fn or_by_what_is_on_the_disks() {
    all_go_back(true);
}

#[test]
fn a_gateway_that_reaches_no_monitor_gets_past_a_dead_primary_however_far_behind() {
    let mut s = Script::exclusive();
    let [a, .., spare] = s.cast;
    let monitors: Vec<_> = s.monitors().map(Into::into).collect();
    s.partition(&[gateway(0).into()], &monitors);
    for order in [NodeOrder::Sideline, NodeOrder::Readmit].into_iter().cycle().take(40) {
        s.order_node(spare, order);
    }
    s.power_off(a);
    s.write(block(0, 0));
    s.end();
}

#[test]
fn reads_go_on_if_the_monitors_stop_with_a_promotion_outstanding() {
    let mut s = Script::shared();
    let [a, b, c] = s.down_to_two();
    s.write(block(0, 0));
    s.lose(Route::default().only("Promote"));
    s.start(c);
    s.until_sent(Route::default().only("Promote"));
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    for shunned in [a, b] {
        let reads = s.lose(Route::towards(shunned).only("ConfirmedRead"));
        s.read(block(0, 0));
        s.mend(reads);
    }
    s.end();
}

#[test]
fn monitors_that_have_all_forgotten_a_volume_do_not_give_its_number_to_another() {
    let mut s = Script::exclusive();
    let images: Vec<_> =
        s.monitors().collect::<Vec<_>>().into_iter().map(|id| (id, s.image(id))).collect();
    s.create_volume("new", 1 << 30, false);
    s.guest = s.open(gateway(0), "new");
    s.write(block(0, 0));
    for (id, image) in &images {
        s.replace_disk(*id, Some(image.clone()));
    }
    images.iter().for_each(|(id, _)| s.start(*id));
    s.cut(Route::default().only("Heartbeat"), Cut::Holds);
    s.cut(Route::default().only("Groups"), Cut::Holds);
    let key = s.send_admin(images[0].0, Request::Query(Query::Volumes));
    s.run_for(seconds(1));
    s.mend(Route::default().only("Heartbeat"));
    s.run_for(seconds(1));
    assert!(matches!(s.answer(key), Some(Err(Error::Refused(_)))));
}

/// Starts `node` on a disk from another cluster, in which it has had a later incarnation.
fn claim_to_be_ahead(s: &mut Script, node: NodeId) {
    let mut elsewhere = Script::elsewhere();
    elsewhere.restart(node);
    elsewhere.run_for(seconds(1));
    s.replace_disk(node, Some(elsewhere.image(node)));
    s.start(node);
}

#[test]
fn one_node_that_claims_to_be_ahead_stops_no_failover() {
    let mut s = Script::exclusive();
    let [a, .., spare] = s.cast;
    claim_to_be_ahead(&mut s, spare);
    s.run_for(seconds(5));
    s.create_volume("new", 1 << 30, false);
    assert!(!s.map().is_alive(spare));

    let leader = s.leader().unwrap();
    s.restart(leader);
    s.power_off(a);
    s.write(block(0, 0));
}

#[test]
fn nor_do_two_even_if_the_monitors_may_be_old_and_a_node_is_silent() {
    let mut s = Script::exclusive();
    let [_, _, silent, other, spare] = s.cast;
    let monitors: Vec<_> = s.monitors().collect();
    monitors.iter().for_each(|id| s.power_off(*id));
    s.pause(silent);
    claim_to_be_ahead(&mut s, other);
    claim_to_be_ahead(&mut s, spare);
    monitors.iter().for_each(|id| s.start(*id));
    s.run_for(seconds(10));
    s.create_volume("new", 1 << 30, false);
    s.write(block(0, 0));
}

/// Every monitor goes back to before a `change` that only the spare node knows of.
fn forget_what_one_node_has_seen(s: &mut Script, change: impl Fn(&mut Script)) {
    let [.., spare] = s.cast;
    let monitors: Vec<_> = s.monitors().collect();
    let images: Vec<_> = monitors.iter().map(|id| s.image(*id)).collect();
    let others: Vec<_> = s.nodes().filter(|node| *node != spare).collect();
    others.iter().for_each(|node| s.keep_in_the_dark(*node));
    change(s);
    monitors.iter().zip(images).for_each(|(id, image)| s.replace_disk(*id, Some(image)));
    monitors.iter().for_each(|id| s.start(*id));
    s.mend_all();
}

#[test]
fn one_node_that_proves_a_later_map_stops_them_though_all_the_others_agree_with_them() {
    let mut s = Script::exclusive();
    let [.., spare] = s.cast;
    forget_what_one_node_has_seen(&mut s, |s| {
        s.restart(spare);
        s.run_for(seconds(1));
        s.power_off(spare);
    });
    s.start(spare);
    s.run_for(seconds(10));
    assert!(matches!(s.ask(Request::Query(Query::Volumes)), Err(Error::Refused(_))));
}

/// The node returns once the old monitors are past all that it has seen. It has kept running, or not.
fn overtake_what_one_node_has_seen(stop: fn(&mut Script, NodeId), go_on: fn(&mut Script, NodeId)) {
    let mut s = Script::exclusive();
    let [.., other, spare] = s.cast;
    forget_what_one_node_has_seen(&mut s, |s| {
        s.restart(spare);
        s.run_for(seconds(1));
        stop(s, spare);
        s.expect_another_history();
    });
    s.run_for(seconds(5));
    for _ in 0..5 {
        s.restart(other);
        s.run_for(seconds(1));
    }
    s.create_volume("new", 1 << 30, false);
    go_on(&mut s, spare);
    s.run_for(seconds(5));
    assert!(matches!(s.ask(Request::Query(Query::Volumes)), Err(Error::Refused(_))));
}

#[test]
fn it_stops_them_even_if_they_have_overtaken_it_while_it_was_off() {
    overtake_what_one_node_has_seen(|s, node| s.power_off(node), |s, node| s.start(node));
}

#[test]
fn or_while_it_was_paused() {
    overtake_what_one_node_has_seen(|s, node| s.pause(node), |s, node| s.resume(node));
}

/// The node that knows better hears of the later epochs from another, before it reaches any monitor.
fn hear_first_from_a_node(s: &mut Script, node: NodeId) {
    let monitors: Vec<_> = s.monitors().map(Into::into).collect();
    s.partition(&[node.into()], &monitors);
    s.resume(node);
    let (interval, body) = (s.map().epoch, Body::Confirm { round: 0 });
    let other = s.cast[0];
    s.inject(other, node, Message::Replica(Envelope { group: GroupId(0), interval, body }));
    s.run_for(seconds(3));
    s.mend_all();
}

#[test]
fn and_even_if_another_node_offers_it_the_later_steps_first() {
    overtake_what_one_node_has_seen(|s, node| s.pause(node), hear_first_from_a_node);
}

#[test]
fn or_the_whole_map() {
    overtake_what_one_node_has_seen(
        |s, node| s.pause(node),
        |s, node| {
            (0..40).for_each(|it| s.create_volume(&format!("v{it}"), 1 << 20, false));
            hear_first_from_a_node(s, node);
        },
    );
}

#[test]
fn a_leader_that_a_node_has_stopped_goes_on_once_that_is_revoked() {
    let mut s = Script::exclusive();
    let [a, b, c, _, spare] = s.cast;
    forget_what_one_node_has_seen(&mut s, |s| {
        s.create_unconfirmed("forgotten");
        s.run_for(seconds(1));
        s.expect_another_history();
    });
    s.run_for(seconds(60));
    assert!(matches!(s.ask(Request::Query(Query::Volumes)), Err(Error::Refused(_))));

    // The simulator has no credentials, so this stands for the closing of its links.
    s.kill(spare);
    let interval = s.group().interval;
    s.order(Order::Revoke { serial: 1 });
    s.create_volume("new", 1 << 30, false);
    s.run_for(seconds(10));
    s.until_active(&[a, b, c]);
    assert_eq!(s.group().interval, interval, "the long silence was held against a node");
    // The gateway has heard of the volume that was given up, whose number is now another's.
    assert_eq!(s.live_connections().count(), 0);
    s.restart(gateway(0));
    s.guest = s.open(gateway(0), crate::script::VOLUME);
    s.write(block(0, 0));
}

#[test]
fn no_change_of_leader_makes_a_true_signature_look_forgotten() {
    let mut s = Script::exclusive();
    let [.., other, spare] = s.cast;
    for round in 0..18 {
        if round % 6 == 0 {
            s.power_off(spare);
        }
        // The leader dies at another point of its proposal each time, and one monitor starts afresh.
        let leader = s.leader().expect("there is one");
        s.restart(other);
        s.run_for(micros(300 * round));
        s.power_off(leader);
        s.run_for(seconds(2));
        if round % 3 == 0 {
            s.replace_disk(leader, None);
        }
        s.start(leader);
        if round % 6 == 5 {
            s.start(spare);
        }
        s.run_for(seconds(3));
        s.create_volume(&format!("new-{round}"), 1 << 20, false);
    }
    assert!(s.map().is_alive(spare));
    s.write(block(0, 0));
}
