//! Every member forgets a write, and the gateway that can prove it reaches none of them.

use std::cell::RefCell;
use std::rc::Rc;

use ballast_map::{GroupId, NodeId, Peer};
use ballast_sim::check::Intent;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{
    Cluster, Connection, Cut, Line, Route, Spec, Trace, Traffic, gateway, millis, seconds,
};
use ballast_wire::control::FromGateway;
use ballast_wire::old_disks::Proof;
use ballast_wire::relay::Relay;
use ballast_wire::{Message, Position};

use crate::forgotten::lose_power_and_a_write;
use crate::script::{Script, VOLUME, block};

/// Returns another gateway's guest.
fn forget_a_write_out_of_reach(s: &mut Script, unreached: &[Peer]) -> Connection {
    let other = s.open(gateway(1), VOLUME);
    let members = lose_power_and_a_write(s);
    s.partition(&[gateway(0).into()], unreached);
    members.into_iter().for_each(|node| s.start(node));
    other
}

pub fn assert_is_never_read(s: &mut Script, reader: Connection) {
    let request = s.attempt(reader, Intent::Read, block(0, 1));
    s.run_for(seconds(30));
    assert!(!s.is_answered(request), "the forgotten block was read");
    assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
}

#[test]
fn the_leader_passes_on_the_proof_of_a_lane_that_reaches_no_node() {
    let mut s = Script::shared();
    let nodes = s.cast.map(Peer::Node);
    let reader = forget_a_write_out_of_reach(&mut s, &nodes);
    assert_is_never_read(&mut s, reader);
}

#[test]
fn a_bystander_passes_on_that_of_one_that_reaches_no_monitor_either() {
    let mut s = Script::shared();
    let members = s.cast[..3].iter().copied().map(Peer::Node);
    let unreached: Vec<_> = members.chain(s.monitors().map(Peer::Monitor)).collect();
    let reader = forget_a_write_out_of_reach(&mut s, &unreached);
    assert_is_never_read(&mut s, reader);
}

#[test]
fn an_idle_lane_that_reaches_no_monitor_learns_of_the_restart_from_the_nodes() {
    let mut s = Script::shared();
    let monitors: Vec<_> = s.monitors().map(Peer::Monitor).collect();
    let reader = forget_a_write_out_of_reach(&mut s, &monitors);
    assert_is_never_read(&mut s, reader);
}

#[test]
fn a_monitor_that_does_not_lead_will_do() {
    let mut s = Script::shared();
    let leader = s.leader().expect("there is a quorum");
    let unreached: Vec<_> = s.nodes().map(Peer::Node).chain([leader.into()]).collect();
    let reader = forget_a_write_out_of_reach(&mut s, &unreached);
    assert_is_never_read(&mut s, reader);
}

#[test]
fn and_it_carries_the_relays_of_a_lane_that_has_learned_of_the_restart() {
    let mut s = Script::shared();
    let leader = s.leader().expect("there is a quorum");
    let other = s.open(gateway(1), VOLUME);
    let members = lose_power_and_a_write(&mut s);
    members.into_iter().for_each(|node| s.start(node));
    s.lose(Route::out_of(gateway(0)).only("Reminder"));
    s.lose(Route::out_of(gateway(0)).only("Deposit"));
    s.until_active(&members);
    let unreached: Vec<_> = s.nodes().map(Peer::Node).chain([leader.into()]).collect();
    s.partition(&[gateway(0).into()], &unreached);
    assert_is_never_read(&mut s, other);
}

#[test]
fn a_gateway_that_floods_the_carriers_keeps_no_proof_out() {
    let mut s = Script::shared();
    let (leader, nodes) = (s.leader().expect("there is a quorum"), s.cast.map(Peer::Node));
    let reader = forget_a_write_out_of_reach(&mut s, &nodes);
    let request = s.attempt(reader, Intent::Read, block(0, 1));
    let junk = FromGateway::Relay(Relay { to: s.cast[0], proofs: vec![] });
    s.traffic = Traffic::default();
    for _ in 0..400 {
        (0..50).for_each(|_| s.inject(gateway(1), leader, Message::FromGateway(junk.clone())));
        s.run_for(millis(10));
    }
    let carried = s.traffic.by_kind["Carried"].messages;
    assert!(carried < 3100, "{carried} of 20,000 were carried");
    assert_eq!(s.status().expect("there is a quorum").salvageable.len(), 3);
    assert!(!s.is_answered(request));
}

#[test]
fn a_relay_that_is_forged_or_replayed_stops_no_sound_group_and_ends_no_wait() {
    let mut s = Script::shared();
    let ([a, b, c, ..], leader) = (s.cast, s.leader().expect("there is a quorum"));
    let other = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    let seen = Rc::new(RefCell::new(None));
    let note = seen.clone();
    s.trace = Trace::to(move |_, line| {
        if let Line::Message { message: Message::Relay(relay), .. } = line {
            note.borrow_mut().get_or_insert(relay.proofs[0]);
        }
    });
    s.lose(Route::out_of(gateway(0)).only("Reminder"));
    [a, b, c].into_iter().for_each(|node| s.power_off(node));
    [a, b, c].into_iter().for_each(|node| s.start(node));
    let request = s.attempt(other, Intent::Read, block(0, 0));
    s.run_for(seconds(5));

    let real: Proof = seen.take().expect("the reminders have gone unanswered");
    let later = Position { sequence: real.acknowledged.sequence + 1000, ..real.acknowledged };
    let proofs = vec![
        real,
        Proof { acknowledged: later, ..real },
        Proof { group: GroupId(u32::MAX), ..real },
    ];
    let epoch = s.map().epoch;
    for to in [a, b, c, NodeId(u32::MAX)] {
        let relay = Relay { to, proofs: proofs.clone() };
        s.inject(gateway(1), leader, Message::FromGateway(FromGateway::Relay(relay.clone())));
        for (from, node) in [gateway(1).into(), Peer::Node(s.cast[4])].into_iter().zip([a, b]) {
            s.inject(from, node, Message::Relay(relay.clone()));
        }
    }
    s.run_for(seconds(1));
    assert!(!s.is_answered(request), "the wait has ended");
    s.run_for(seconds(10));
    assert_eq!(s.map().epoch, epoch, "a group has changed");
    s.mend_all();
    s.await_answer(request);
    s.end();
}

/// How many relays reach the leader in the ten seconds after a cold start, and how many it passes on.
fn relays_in_a_cold_start(are_reminders_lost: bool) -> [u64; 2] {
    const GATEWAYS: u32 = 24;
    let mut cluster = Cluster::serving(Spec { nodes: 48, gateways: GATEWAYS, ..Spec::default() });
    let profile =
        Profile { volumes: 24, chunks_per_volume: 16, skewed: false, ..Profile::default() };
    Load::attach(&mut cluster, profile).run(&mut cluster, seconds(3));
    cluster.run_for(seconds(1));
    if are_reminders_lost {
        cluster.cut(Route::default().only("Reminder"), Cut::Drops);
    }
    let counts = Rc::new(RefCell::new([0; 2]));
    let note = counts.clone();
    cluster.trace = Trace::to(move |_, line| match line {
        Line::Message { message: Message::FromGateway(FromGateway::Relay(_)), .. } => {
            note.borrow_mut()[0] += 1
        }
        Line::Message { from: Peer::Monitor(_), message: Message::Relay(_), .. } => {
            note.borrow_mut()[1] += 1
        }
        _ => {}
    });
    let nodes: Vec<_> = cluster.nodes().collect();
    nodes.iter().for_each(|node| cluster.power_off(*node));
    nodes.iter().for_each(|node| cluster.start(*node));
    cluster.run_for(seconds(10));
    let counts = counts.take();
    // No learner is let in until the wait for lost reminders is over.
    assert!(cluster.is_clean() || are_reminders_lost && cluster.becomes_clean(seconds(5)));
    counts
}

#[test]
fn a_cold_start_sends_nothing_by_the_leader_unless_the_reminders_are_lost() {
    assert_eq!(relays_in_a_cold_start(false), [0, 0]);
    let [asked, carried] = relays_in_a_cold_start(true);
    println!("{asked} relays reached the leader, which passed on {carried}");
    assert!((1..=30_000).contains(&carried) && asked <= carried + 24 * 7);
}
