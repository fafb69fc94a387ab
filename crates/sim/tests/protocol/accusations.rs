//! Who may have a node sent on leave, or sidelined, and how often.

use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer};
use ballast_sim::check::Intent;
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, gateway, millis, seconds};
use ballast_wire::Message;
use ballast_wire::control::{Complaint, FromGateway, FromNode, Heartbeat, Trouble};
use ballast_wire::leave::Leave;
use ballast_wire::vitals::{Accusation, Late, Symptoms, Weather};

use crate::script::{Script, block};

/// Unlike the other stories, these have the detector.
fn script() -> Script {
    let mut s = Script::retaining(1 << 20);
    s.hides_slowness = false;
    s.write(block(0, 0));
    s.run_for(seconds(3));
    s
}

fn tell_leader(cluster: &mut Cluster, from: NodeId, message: FromNode) {
    let leader = cluster.leader().expect("there is one");
    cluster.inject(from, leader, Message::FromNode(message));
}

fn accuse(s: &mut Script, accuser: impl Into<Peer>, node: NodeId, has_consented: bool) {
    let all = vec![Accusation { node, silence: millis(5).into(), has_consented }];
    let leader = s.leader().expect("there is one");
    match accuser.into() {
        Peer::Node(accuser) => tell_leader(s, accuser, FromNode::Accusations(all)),
        other => s.inject(other, leader, Message::FromGateway(FromGateway::Accusations(all))),
    }
}

fn ask_for_leave(cluster: &mut Cluster, node: NodeId) {
    let leave = Leave::of(cluster.map(), node).expect("it is on the map");
    tell_leader(cluster, node, FromNode::Leave(leave));
}

#[test]
fn a_lone_write_waits_only_milliseconds_for_any_member_that_pauses_or_hangs() {
    for (place, hangs) in (0..3).flat_map(|place| [(place, false), (place, true)]) {
        let mut s = script();
        let node = s.cast[place];
        if hangs {
            s.afflict(node, Some(DiskFault::Hang))
        } else {
            s.pause(node)
        }
        let guest = s.guest;
        let write = s.submit(guest, Intent::Write, block(0, 0));
        s.run_for(millis(5));
        assert!(s.is_answered(write), "member {place}, which hangs: {hangs}");
        assert!(s.map().leaves.open().eq([node]));
    }
}

#[test]
fn a_node_whose_disk_stalls_does_not_leave_in_favour_of_two_that_have_just_stopped() {
    let mut s = script();
    let [a, b, c, ..] = s.cast;
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    s.lose(Route::default().only("Accusations"));
    [a, b].into_iter().for_each(|node| s.pause(node));
    s.afflict(c, Some(DiskFault::Hang));
    s.run_for(seconds(1));
    assert!(s.group().acting.contains(&c), "the only good copy has been disowned");
    [c, a, b].into_iter().for_each(|node| s.kill(node));
    s.afflict(c, None);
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
fn one_node_and_any_number_of_gateways_cannot_have_a_prompt_node_sent_on_leave() {
    let mut s = script();
    let [liar, victim, ..] = s.cast;
    for _ in 0..200 {
        accuse(&mut s, liar, victim, true);
        (0..2).for_each(|number| accuse(&mut s, gateway(number), victim, true));
        s.run_for(millis(5));
    }
    assert_eq!(s.map().leaves.touched(victim).0, 0, "it has been on leave");
}

#[test]
fn a_node_on_leave_is_accused_again_only_by_a_primary_that_has_consented() {
    let mut s = script();
    let [a, b, c, d, _] = s.cast;
    s.pause(c);
    s.write(block(0, 0));
    s.run_for(millis(50));
    let mut is_heeded = |first, has_consented| {
        let before = s.map().leaves.touched(c);
        accuse(&mut s, first, c, has_consented);
        [a, b, d].into_iter().for_each(|other| accuse(&mut s, other, c, false));
        s.run_for(millis(30));
        s.map().leaves.touched(c) != before
    };
    assert_eq!([is_heeded(a, false), is_heeded(b, true), is_heeded(a, true)], [false, false, true]);
}

#[test]
fn a_node_that_stops_again_as_it_returns_keeps_no_write_waiting() {
    for hangs in [false, true] {
        let mut s = script();
        let c = s.cast[2];
        let back = s.lose(Route::out_of(c).only("Back"));
        ask_for_leave(&mut s, c);
        s.until_sent(back);
        if hangs {
            s.afflict(c, Some(DiskFault::Hang))
        } else {
            s.pause(c)
        }
        let guest = s.guest;
        let write = s.submit(guest, Intent::Write, block(0, 0));
        s.run_for(millis(10));
        assert!(s.is_answered(write), "it hangs: {hangs}");
    }
}

#[test]
fn a_node_that_asks_for_leaves_without_end_gets_few_and_leaves_enough_for_others() {
    let mut s = script();
    let ([_, _, c, _, liar], before) = (s.cast, s.map().epoch);
    for _ in 0..1000 {
        ask_for_leave(&mut s, liar);
        s.run_for(millis(2));
    }
    let epochs = s.map().epoch.0 - before.0;
    assert!(epochs < 100, "it has caused {epochs} epochs in 2 s");
    s.afflict(c, Some(DiskFault::Hang));
    let write = s.begin_write(block(0, 0));
    s.run_for(millis(5));
    assert!(s.is_answered(write));
}

#[test]
fn the_fleets_budget_refuses_first_leaves_and_no_second_one() {
    let spec = Spec { nodes: 120, max_copies_per_node: 1, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.cut(Route::default().only("Back"), Cut::Drops);
    let nodes = Vec::from_iter(cluster.nodes());
    nodes.iter().for_each(|node| ask_for_leave(&mut cluster, *node));
    cluster.run_for(millis(5));
    let (gone, epoch) = (Vec::from_iter(cluster.map().leaves.open()), cluster.map().epoch);
    assert!((40..80).contains(&gone.len()), "{} nodes are on leave", gone.len());
    gone.iter().for_each(|node| ask_for_leave(&mut cluster, *node));
    cluster.run_for(millis(5));
    let is_freed = |node: &NodeId| cluster.map().leaves.touched(*node) > epoch;
    assert!(gone.iter().all(is_freed), "a second leave was refused");
}

/// Whether node 2 is sidelined, once these have said for ten seconds that it is always late.
fn is_sidelined_on_the_word_of(accusers: [u32; 2]) -> bool {
    let (mut s, victim) = (Script::in_three_racks(), NodeId(2));
    let late = vec![Late { node: victim, by: Duration::MAX.into(), moments: u32::MAX }];
    for _ in 0..40 {
        for accuser in accusers.map(NodeId) {
            let heartbeat = Heartbeat {
                incarnation: s.map().nodes[&accuser].incarnation,
                symptoms: Some(Symptoms { late: late.clone(), ..Symptoms::default() }.into()),
                ..Heartbeat::default()
            };
            tell_leader(&mut s, accuser, FromNode::Heartbeat(heartbeat));
        }
        let leader = s.leader().expect("there is one");
        s.inject(gateway(0), leader, Message::FromGateway(FromGateway::Late(late.clone())));
        s.run_for(millis(250));
    }
    s.map().state_of(victim) == NodeState::Sidelined
}

#[test]
fn sidelining_takes_accusers_in_two_failure_domains() {
    assert!(!is_sidelined_on_the_word_of([0, 3]), "one rack and a gateway have sidelined a node");
    assert!(is_sidelined_on_the_word_of([0, 1]));
}

#[test]
fn pongs_that_nobody_asked_for_do_not_make_a_node_think_its_link_slow() {
    let mut s = script();
    let [victim, .., liar] = s.cast;
    for _ in 0..5000 {
        let pong = Message::Pong { token: 1, allowance: 0, weather: Some(Weather::default()) };
        s.inject(liar, victim, pong);
        s.run_for(millis(1));
    }
    assert_eq!((s.map().state_of(victim), s.map().leaves.touched(victim).0), (NodeState::Up, 0));
}

#[test]
fn a_cut_is_not_believed_until_the_leader_has_heard_of_it_for_long() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.run_for(seconds(3));
    let (leader, node, before) = (cluster.leader().unwrap(), NodeId(0), cluster.map().epoch);
    for silence in [millis(1), seconds(2), seconds(60)] {
        let (incarnation, trouble) =
            (cluster.map().nodes[&node].incarnation, Trouble::Silent(silence));
        let complaints = FromGateway::Complaints(vec![Complaint { node, incarnation, trouble }]);
        cluster.inject(gateway(0), leader, Message::FromGateway(complaints));
        cluster.run_for(millis(200));
    }
    assert_eq!(cluster.map().epoch, before);
}

#[test]
fn a_leader_that_has_heard_nobody_gives_each_link_time_to_come_back() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.run_for(seconds(3));
    let routes = Vec::from_iter(cluster.nodes().map(|node| Route::out_of(node).only("Heartbeat")));
    routes.iter().for_each(|route| cluster.cut(*route, Cut::Drops));
    cluster.run_for(seconds(8));
    for route in routes {
        cluster.mend(route);
        cluster.run_for(millis(600));
        assert!(cluster.nodes().all(|node| cluster.map().is_alive(node)));
    }
}
