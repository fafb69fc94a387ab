//! Monitors give nothing out until nodes have vouched for their history.

use ballast_map::{Epoch, MonitorId};
use ballast_monitor::admin::{
    Error, NewVolume, NodeOrder, Order, Query, Reply, Request, Setting, SnapshotOrder, VolumeOrder,
};
use ballast_sim::world::{Image, gateway, name_of, seconds};

use crate::script::{Script, VOLUME, block};

fn image_monitors(s: &mut Script) -> Vec<(MonitorId, Image)> {
    Vec::from_iter(s.monitors()).into_iter().map(|id| (id, s.image(id))).collect()
}

fn start_monitors_on(s: &mut Script, images: &[(MonitorId, Image)]) {
    images.iter().for_each(|(id, image)| s.replace_disk(*id, Some(image.clone())));
    s.expect_another_history();
    images.iter().for_each(|(id, _)| s.start(*id));
    s.run_for(seconds(5));
}

#[test]
fn old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads() {
    let mut s = Script::exclusive();
    let [others @ .., spare] = s.cast;
    s.write(block(0, 0));
    s.power_off(spare);
    let old = image_monitors(&mut s);
    s.create_volume("later", 1 << 30, false);
    s.run_for(seconds(1));
    others.into_iter().for_each(|node| s.power_off(node));
    let current = image_monitors(&mut s);

    start_monitors_on(&mut s, &old);
    s.start(spare);
    s.restart(gateway(1));
    for _ in 0..2 {
        let new = NewVolume { name: "ghost".into(), size: 1 << 30, shared: false };
        for request in [
            Request::Order(Order::CreateVolumes(vec![new])),
            Request::Query(Query::Volumes),
            Request::Query(Query::Backup { even_if_outdated: false }),
        ] {
            let answer = s.ask(request);
            assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
        }
        assert!(s.status().is_some());
        assert_eq!(s.gateway(gateway(1)).expect("it is up").map().epoch, Epoch(0));
        let leader = s.leader().expect("there is one");
        s.restart(leader);
        s.run_for(seconds(3));
    }

    s.replace_disk(spare, None);
    start_monitors_on(&mut s, &current);
    others.into_iter().for_each(|node| s.start(node));
    s.open(gateway(1), "later");
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn a_gateway_of_a_forgotten_history_serves_nobody_until_it_is_restarted() {
    let mut s = Script::exclusive();
    let old = image_monitors(&mut s);
    s.cast.into_iter().for_each(|node| s.keep_in_the_dark(node));
    s.keep_in_the_dark(gateway(1));
    s.create_unconfirmed("forgotten");
    s.open(gateway(0), "forgotten");
    s.run_for(seconds(1));
    start_monitors_on(&mut s, &old);
    assert_eq!(s.live_connections().count(), 0);

    s.restart(gateway(0));
    s.mend_all();
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
}

fn power_off_nodes(s: &mut Script) {
    s.cast.into_iter().for_each(|node| s.power_off(node));
}

fn refusal(s: &mut Script) -> String {
    s.ask(Request::Query(Query::Volumes)).expect_err("the monitors answer").to_string()
}

#[test]
fn monitors_cannot_go_back_past_a_confirmed_order_unnoticed() {
    let new = NewVolume { name: "new".into(), size: 1 << 30, shared: false };
    for order in [
        Order::CreateVolumes(vec![new]),
        Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order: SnapshotOrder::Create },
        Order::Volume { name: VOLUME.into(), order: VolumeOrder::Resize(1 << 30) },
        Order::Set(Setting::RebuildAfter(seconds(77))),
    ] {
        let mut s = Script::exclusive();
        let old = image_monitors(&mut s);
        s.order(order);
        power_off_nodes(&mut s);
        start_monitors_on(&mut s, &old);
        s.cast.into_iter().for_each(|node| s.start(node));
        s.run_for(seconds(3));
        assert!(refusal(&mut s).contains("older than what"));
    }
}

#[test]
fn old_monitors_give_nothing_out_though_nodes_of_two_domains_are_blank_or_as_old() {
    for are_blank in [false, true] {
        let mut s = Script::exclusive();
        let [others @ .., one, other] = s.cast;
        [one, other].into_iter().for_each(|node| s.power_off(node));
        let old = image_monitors(&mut s);
        s.create_volume("later", 1 << 30, false);
        others.into_iter().for_each(|node| s.power_off(node));
        start_monitors_on(&mut s, &old);
        s.order_unconfirmed(Order::Set(Setting::RebuildAfter(seconds(1))));
        for node in [one, other] {
            if are_blank {
                s.replace_disk(node, None);
            }
            s.start(node);
        }
        for _ in 0..2 {
            s.run_for(seconds(10));
            assert!(refusal(&mut s).contains(&name_of(others[0])));
            let leader = s.leader().expect("there is one");
            s.restart(leader);
        }
    }
}

#[test]
fn after_a_power_cut_they_wait_for_two_missing_domains_until_one_is_declared_lost() {
    let mut s = Script::exclusive();
    let [others @ .., _, spare] = s.cast;
    s.write(block(0, 0));
    power_off_nodes(&mut s);
    let monitors = Vec::from_iter(s.monitors());
    monitors.iter().for_each(|id| s.power_off(*id));
    monitors.iter().for_each(|id| s.start(*id));
    others.into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    assert!(refusal(&mut s).contains("declare-lost"));
    let warnings = s.status().expect("there is a quorum").warnings;
    assert!(warnings.iter().any(|it| it.contains(&name_of(spare))), "{warnings:?}");
    s.order_node(spare, NodeOrder::DeclareLost);
    s.create_volume("later", 1 << 30, false);
    s.read(block(0, 0));
}

/// No bit of this differs from an orderly reboot after which those nodes stay away.
#[test]
#[should_panic = "known issue vouching-1"]
fn old_monitors_give_nothing_out_though_two_nodes_have_been_stopped_since_that_very_state() {
    let mut s = Script::exclusive();
    let [others @ .., one, other] = s.cast;
    let old = image_monitors(&mut s);
    [one, other].into_iter().for_each(|node| s.kill(node));
    s.create_volume("later", 1 << 30, false);
    others.into_iter().for_each(|node| s.power_off(node));
    start_monitors_on(&mut s, &old);
    [one, other].into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    assert!(s.ask(Request::Query(Query::Volumes)).is_err(), "known issue vouching-1");
}

#[test]
fn no_right_is_said_to_have_ended_while_only_one_domain_has_heard_of_that() {
    let mut s = Script::exclusive();
    s.cast.into_iter().skip(1).for_each(|node| s.kill(node));
    s.run_for(seconds(3));
    let detach = Order::Volume { name: VOLUME.into(), order: VolumeOrder::Detach(None) };
    for order in [detach, Order::Revoke { serial: 7 }, Order::WithdrawTokens] {
        let error = s.ask(Request::Order(order)).expect_err("it is confirmed");
        assert!(error.to_string().contains("only one failure domain"), "{error}");
    }
}

#[test]
fn a_setting_or_a_drain_is_not_confirmed_with_no_node_up() {
    let mut s = Script::exclusive();
    power_off_nodes(&mut s);
    s.run_for(seconds(10));
    let drain = Order::Node { name: name_of(s.cast[0]), order: NodeOrder::Drain };
    for order in [Order::Set(Setting::RebuildAfter(seconds(77))), drain] {
        let error = s.ask(Request::Order(order)).expect_err("it is confirmed");
        assert!(error.to_string().contains("carried out, but no node has heard"), "{error}");
    }
    s.cast.into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    let Ok(Reply::Settings(settings)) = s.ask(Request::Query(Query::Settings)) else { panic!() };
    assert_eq!(settings.rebuild_after, seconds(77));
}

#[test]
#[should_panic = "known issue k-64"]
fn monitors_cannot_go_back_unnoticed_past_a_setting_that_was_confirmed_with_no_node_up() {
    let mut s = Script::exclusive();
    power_off_nodes(&mut s);
    s.run_for(seconds(10));
    let old = image_monitors(&mut s);
    s.order(Order::Set(Setting::Isolation(false)));
    start_monitors_on(&mut s, &old);
    s.cast.into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(10));
    assert!(s.ask(Request::Query(Query::Volumes)).is_err(), "known issue k-64");
}
