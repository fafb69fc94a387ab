//! An entry that takes longer to apply than an election does.

use ballast_map::Map;
use ballast_monitor::admin::{Key, NodeOrder, Order, Query, Request};

use crate::harness::Quorum;
use crate::restores::join_blank_node;
use crate::seconds;

fn map_of(quorum: &Quorum, id: u64) -> &Map {
    quorum.seats[&id].monitor.as_ref().unwrap().map()
}

/// Three nodes have joined, and their 8,192 groups are about to be made. Returns the leader and its followers.
fn about_to_be_founded() -> (Quorum, [u64; 3]) {
    let mut quorum = Quorum::default();
    (quorum.founders, quorum.max_copies) = (3, Some(8192));
    (1..=3).for_each(|id| quorum.start(id));
    quorum.run(seconds(2));
    (1..=3).for_each(|number| join_blank_node(&mut quorum, number));
    let leader = quorum.leader().unwrap();
    assert!(map_of(&quorum, leader).groups.is_empty());
    (quorum, [leader, leader % 3 + 1, (leader + 1) % 3 + 1])
}

fn assert_agreed(quorum: &mut Quorum) {
    quorum.seats.values_mut().for_each(|seat| seat.is_worker_busy = false);
    quorum.run(seconds(5));
    assert_eq!(map_of(quorum, 1).groups.len(), 8192);
    assert!((2..=3).all(|id| map_of(quorum, id) == map_of(quorum, 1)));
    quorum.ask(1, Request::Query(Query::Status)).unwrap();
}

#[test]
fn a_monitor_keeps_its_quorum_while_another_thread_applies_the_founding() {
    let (mut quorum, [leader, one, other]) = about_to_be_founded();
    [one, other].into_iter().for_each(|id| quorum.seat(id).is_worker_busy = true);
    quorum.run(seconds(10));
    assert_eq!(quorum.leader(), Some(leader));
    assert_eq!([leader, one, other].map(|id| map_of(&quorum, id).groups.len()), [8192, 0, 0]);
    assert_agreed(&mut quorum);
}

#[test]
fn one_that_is_elected_meanwhile_leads_only_once_it_has_applied_it() {
    let (mut quorum, [leader, one, other]) = about_to_be_founded();
    [one, other].into_iter().for_each(|id| quorum.seat(id).is_worker_busy = true);
    quorum.run(seconds(10));
    quorum.seat(leader).is_cut_off = true;
    quorum.run(seconds(3));
    assert_eq!(quorum.leader(), None);
    quorum.seat(leader).is_cut_off = false;
    assert_agreed(&mut quorum);
}

#[test]
fn a_long_entry_does_not_wait_for_a_thread_that_has_other_work() {
    let (mut quorum, [leader, ..]) = about_to_be_founded();
    assert_agreed(&mut quorum);
    quorum.seat(leader).is_worker_busy = true;
    quorum.run(seconds(1));
    let order = Order::Node { name: "n1".into(), order: NodeOrder::Reweight(90) };
    quorum.submit(leader, Key(1), Request::Order(order));
    quorum.run(seconds(7));
    // No node has confirmed it, since none is running.
    let answer = format!("{:?}", quorum.answer(Key(1)));
    assert!(answer.contains("carried out"), "{answer}");
    assert_agreed(&mut quorum);
}
