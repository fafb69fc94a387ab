//! In a large cluster, a change of roles is told only to the group's own nodes.

use ballast_map::{Epoch, Peer};
use ballast_monitor::admin::NodeOrder;
use ballast_sim::world::{Route, gateway, millis, seconds};

use crate::script::{Script, block};

/// The first lag sends everyone the whole map, so it is got out of the way.
fn begin() -> Script {
    let mut s = Script::with_summaries();
    let outsider = s.cast[4];
    s.lag(outsider);
    s.take_back(outsider);
    s.write(block(0, 0));
    s.run_for(millis(10));
    s
}

fn interval_known_to_gateway(s: &Script) -> Epoch {
    s.gateway(gateway(0)).expect("it is up").map().groups[0].interval
}

#[test]
fn a_gateway_learns_the_roles_from_the_node_that_refuses_it() {
    let mut s = begin();
    s.lag(s.cast[0]);
    s.run_for(millis(100));
    assert!(interval_known_to_gateway(&s) < s.group().interval);
    let write = s.begin_write(block(0, 0));
    assert!(s.is_answered(write));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn or_from_the_monitor_if_that_node_is_paused() {
    let mut s = begin();
    let a = s.cast[0];
    s.mend(Route::default().only("Delays"));
    s.pause(a);
    s.lag(a);
    s.run_for(millis(10));
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(20));
    assert!(s.is_answered(write));
    s.end();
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
    assert_eq!(s.group().primary(), a);
    assert!(interval_known_to_gateway(&s) < s.group().interval);
    let retries = |s: &Script| s.gateway(gateway(0)).expect("it is up").counters().retries;
    let before = retries(&s);
    s.write(block(0, 0));
    s.read(block(0, 0));
    assert_eq!(retries(&s), before);
    s.end();
}

#[test]
fn a_gateway_passes_over_a_primary_that_it_knows_to_be_dead() {
    let mut s = begin();
    let a = s.cast[0];
    let roles = s.lose(Route::default().only("Roles"));
    s.quietly(|it| {
        it.kill(a);
        assert!(it.run_until(seconds(5), |it| !it.map().is_alive(a)));
        it.run_for(millis(50));
    });
    assert_eq!(s.gateway(gateway(0)).expect("it is up").map().groups[0].primary(), a);
    s.mend(roles);
    let write = s.begin_write(block(0, 0));
    assert!(s.is_answered(write));
    s.read(block(0, 0));
    s.end();
}
