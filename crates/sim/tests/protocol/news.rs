//! A change of roles is hurried only to the group's own nodes, and others hear of it from those.

use ballast_map::{Epoch, Peer};
use ballast_monitor::admin::{NodeOrder, Order};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Route, Spec, gateway, millis, seconds};

use crate::script::{Script, block};

fn begin() -> Script {
    let mut s = Script::fully_retaining();
    s.write(block(0, 0));
    s.run_for(millis(10));
    s
}

/// Whatever the gateway learns from now on, it learns from nodes.
fn keep_monitors_from_telling_gateway(s: &mut Script) {
    for monitor in s.monitors().collect::<Vec<_>>() {
        s.lose(Route::between(monitor, gateway(0)).only("Steps"));
    }
}

fn interval_known_to_gateway(s: &Script) -> Epoch {
    s.gateway(gateway(0)).expect("it is up").map().groups[0].interval
}

#[test]
fn a_gateway_learns_the_roles_from_the_node_that_refuses_it() {
    let mut s = begin();
    keep_monitors_from_telling_gateway(&mut s);
    s.lag(s.cast[0]);
    s.run_for(millis(100));
    assert!(interval_known_to_gateway(&s) < s.group().interval);
    let write = s.begin_write(block(0, 0));
    assert!(s.is_answered(write));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn or_from_another_member_if_that_node_is_paused() {
    let mut s = begin();
    let a = s.cast[0];
    keep_monitors_from_telling_gateway(&mut s);
    s.pause(a);
    s.lag(a);
    s.run_for(millis(10));
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(2));
    assert!(s.is_answered(write));
    s.end();
}

#[test]
fn a_write_that_waits_for_a_paused_primary_goes_on_as_soon_as_that_is_replaced() {
    for waited in [0, 30, 120] {
        let mut s = begin();
        let a = s.cast[0];
        keep_monitors_from_telling_gateway(&mut s);
        s.pause(a);
        let write = s.begin_write(block(0, 0));
        s.run_for(millis(waited));
        s.order_lag(a, true);
        s.until("another leads", |it| it.map().groups[0].primary() != a);
        s.run_for(millis(2));
        assert!(s.is_answered(write), "after {waited} ms");
        s.end();
    }
}

#[test]
fn a_gateway_that_reaches_no_monitor_gets_the_map_from_a_node() {
    let mut s = begin();
    let monitors: Vec<_> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.lag(s.cast[0]);
    s.write(block(0, 0));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn an_old_home_finds_out_that_the_group_is_clean_without_it() {
    let mut s = begin();
    let [_, b, c, ..] = s.cast;
    s.order_node(c, NodeOrder::Drain);
    s.until("it has left", |it| !it.map().groups[0].involves(c));
    s.lag(b);
    s.take_back(b);
    assert!(s.run_until(seconds(2), |it| it.unrest().is_none()), "{:?}", s.unrest());
    s.end();
}

#[test]
fn a_lag_that_is_over_costs_a_gateway_no_refusal() {
    let mut s = begin();
    let a = s.cast[0];
    s.lag(a);
    s.take_back(a);
    s.quietly(|it| it.run_for(seconds(2)));
    let retries = |s: &Script| s.gateway(gateway(0)).expect("it is up").counters().retries;
    let before = retries(&s);
    s.write(block(0, 0));
    s.read(block(0, 0));
    assert_eq!(retries(&s), before);
    s.end();
}

#[test]
fn a_gateway_that_has_not_heard_of_a_primary_s_death_gets_past_it_at_once() {
    let mut s = begin();
    let a = s.cast[0];
    keep_monitors_from_telling_gateway(&mut s);
    s.quietly(|it| {
        it.kill(a);
        assert!(it.run_until(seconds(5), |it| !it.map().is_alive(a)));
        it.run_for(millis(50));
    });
    assert_eq!(s.gateway(gateway(0)).expect("it is up").map().groups[0].primary(), a);
    let write = s.begin_write(block(0, 0));
    assert!(s.is_answered(write));
    s.read(block(0, 0));
    s.end();
}

/// Every process must apply every change of a third of the groups, several times over.
#[test]
fn a_rack_dies_and_returns_with_no_long_wait_and_everyone_ends_with_the_same_map() {
    let spec = Spec { gateways: 20, racks: 10, ..Spec::as_shipped(60, 1 << 30) };
    let mut cluster = Cluster::serving(Spec { datagrams: Some(1472), ..spec });
    let profile = Profile { volumes: 80, requests_per_second: 2000.0, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, seconds(1));
    let rack: Vec<_> = cluster.nodes().step_by(10).collect();
    rack.iter().for_each(|node| cluster.kill(*node));
    let at_death = load.run(&mut cluster, seconds(2)).quantile(1.0);
    rack.iter().for_each(|node| cluster.start(*node));
    let at_return = load.run(&mut cluster, seconds(3)).quantile(1.0);
    println!("the longest waits were {at_death:?} and {at_return:?}");
    assert!(at_death.max(at_return) < millis(100));
    load.drain(&mut cluster);
    cluster.settle();
    cluster.run_for(seconds(1));
    let nodes = cluster.nodes().map(|id| cluster.node(id).expect("it is up").map());
    let lanes = (0..20).map(|id| cluster.gateway(gateway(id)).expect("it is up").map());
    assert!(nodes.chain(lanes).all(|map| map == cluster.map()));
    cluster.history.check();
}

/// The gateway is cut off while the map changes so many times, and then reaches no monitor.
fn gets_past_a_dead_primary_after(changes: usize) -> bool {
    let mut s = begin();
    let a = s.cast[0];
    let others = Vec::from_iter(s.peers().filter(|it| *it != gateway(0).into()));
    s.partition(&[gateway(0).into()], &others);
    s.quietly(|it| {
        it.kill(a);
        for serial in (1 << 60..).take(changes) {
            it.order(Order::Revoke { serial });
        }
        it.run_for(seconds(1));
    });
    s.mend_all();
    let monitors = Vec::from_iter(s.monitors().map(Peer::from));
    s.partition(&[gateway(0).into()], &monitors);
    let write = s.begin_write(block(0, 0));
    s.run_for(seconds(30));
    s.is_answered(write)
}

#[test]
#[should_panic = "known issue k-77"]
fn a_gateway_that_reaches_no_monitor_gets_the_map_from_a_node_however_far_behind_it_is() {
    assert!(gets_past_a_dead_primary_after(10));
    assert!(gets_past_a_dead_primary_after(600), "known issue k-77: its write waits");
}
