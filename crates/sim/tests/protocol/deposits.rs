//! Every member forgets a write, and the gateway that can prove it has gone before they return.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use ballast_map::{GroupId, NodeId, Peer};
use ballast_monitor::admin::NodeOrder;
use ballast_sim::check::Intent;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Line, Route, Spec, Trace, gateway, millis, seconds};
use ballast_wire::control::{FromGateway, ToNode};
use ballast_wire::old_disks::{Deposit, KeptProof, Proof};
use ballast_wire::{Message, Position};

use crate::forgotten::lose_power_and_a_write;
use crate::relays::assert_is_never_read;
use crate::script::{Script, VOLUME, block};

/// Gathers what `pick` finds in the messages from now on.
fn watch<T: 'static>(s: &mut Cluster, pick: fn(&Message) -> Vec<T>) -> Rc<RefCell<Vec<T>>> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let note = seen.clone();
    s.trace = Trace::to(move |_, line| {
        if let Line::Message { message, .. } = line {
            note.borrow_mut().extend(pick(message));
        }
    });
    seen
}

fn deposited(message: &Message) -> Vec<KeptProof> {
    let Message::FromGateway(FromGateway::Deposit(it)) = message else { return Vec::new() };
    it.proofs.clone()
}

fn welcomed(message: &Message) -> Vec<Proof> {
    let Message::ToNode(ToNode::Welcome { proofs, .. }) = message else { return Vec::new() };
    proofs.clone()
}

/// That ends the wait for it, and leaves its deposit good.
fn give_up_the_writer(s: &mut Script) {
    s.order(ballast_monitor::admin::Order::DeclareGatewayLost {
        name: ballast_sim::world::name_of(gateway(0)),
    });
}

fn start(s: &mut Script, members: [NodeId; 3]) {
    members.into_iter().for_each(|node| s.start(node));
}

#[test]
fn a_gateway_that_outlives_the_members_by_seconds_need_not_see_them_return() {
    let ends: [fn(&mut Script); 3] = [
        |s| s.power_off(gateway(0)),
        |s| _ = s.hold(Route::out_of(gateway(0))),
        |s| {
            s.power_off(gateway(0));
            s.start(gateway(0));
        },
    ];
    for end in ends {
        let mut s = Script::shared();
        let other = s.open(gateway(1), VOLUME);
        let members = lose_power_and_a_write(&mut s);
        s.run_for(seconds(3));
        end(&mut s);
        start(&mut s, members);
        assert_is_never_read(&mut s, other);
    }
}

#[test]
fn though_every_node_has_lost_power_and_then_every_monitor() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    lose_power_and_a_write(&mut s);
    let (nodes, monitors) = (s.cast, s.monitors().collect::<Vec<_>>());
    nodes[3..].iter().for_each(|node| s.power_off(*node));
    s.run_for(seconds(3));
    s.power_off(gateway(0));
    monitors.iter().for_each(|monitor| s.power_off(*monitor));
    monitors.iter().for_each(|monitor| s.start(*monitor));
    nodes.into_iter().for_each(|node| s.start(node));
    assert_is_never_read(&mut s, other);
}

#[test]
fn or_though_only_its_next_process_or_a_follower_was_there_to_pass_the_proof_on() {
    let hindrances: [fn(&mut Script); 3] = [
        |s| {
            s.kill(gateway(0));
            s.run_for(seconds(3));
            s.start(gateway(0));
        },
        |s| {
            let leader = s.leader().expect("there is a quorum");
            s.partition(&[gateway(0).into()], &[leader.into()]);
        },
        |s| {
            let deposits = s.lose(Route::default().only("Deposit"));
            s.run_for(seconds(3));
            s.mend(deposits);
        },
    ];
    for hinder in hindrances {
        let mut s = Script::shared();
        let other = s.open(gateway(1), VOLUME);
        let members = lose_power_and_a_write(&mut s);
        hinder(&mut s);
        s.run_for(seconds(5));
        s.power_off(gateway(0));
        start(&mut s, members);
        assert_is_never_read(&mut s, other);
    }
}

#[test]
fn a_deposit_stops_no_group_that_has_kept_the_write_or_has_given_it_up() {
    for is_forgotten in [false, true] {
        let mut s = Script::shared();
        let [a, b, c, ..] = s.cast;
        let other = s.open(gateway(1), VOLUME);
        if is_forgotten {
            lose_power_and_a_write(&mut s);
        } else {
            s.write(block(0, 0));
            [a, b, c].into_iter().for_each(|node| s.power_off(node));
        }
        s.run_for(seconds(3));
        s.power_off(gateway(0));
        let shown = watch(&mut s, welcomed);
        start(&mut s, [a, b, c]);
        s.run_for(seconds(12));
        assert_eq!(shown.take().len(), 3);
        if is_forgotten {
            s.order_node(a, NodeOrder::Salvage);
        }
        s.guest = other;
        for round in 0..3 {
            s.write(block(0, 2));
            if round == 1 {
                s.add_node();
                s.until("the group splits", |it| it.map().groups.len() == 2);
            }
            s.settle();
            let nodes: Vec<_> = s.nodes().collect();
            nodes.iter().for_each(|node| s.power_off(*node));
            nodes.iter().for_each(|node| s.start(*node));
            s.run_for(seconds(12));
        }
        assert_eq!(shown.take().is_empty(), is_forgotten);
        give_up_the_writer(&mut s);
        s.read(block(0, 0));
        s.settle();
    }
}

/// The third member is dropped just after the write, and still has it.
#[test]
fn a_deposit_does_not_keep_a_write_from_being_taken_back() {
    let mut s = Script::exclusive();
    let [a, b, c, ..] = s.cast;
    s.write(block(0, 0));
    s.run_for(seconds(2));
    let images = [a, b].map(|node| (node, s.image(node)));
    s.write(block(0, 0));
    [a, b].into_iter().for_each(|node| s.power_off(node));
    s.order_node(c, NodeOrder::Sideline);
    s.until("it is dropped", |it| !it.map().groups[0].acting.contains(&c));
    s.power_off(c);
    s.run_for(seconds(3));
    s.power_off(gateway(0));
    let shown = watch(&mut s, welcomed);
    for (node, image) in images {
        s.replace_disk(node, Some(image));
        s.start(node);
    }
    s.run_for(seconds(5));
    assert_eq!(shown.take().len(), 2);
    s.start(c);
    give_up_the_writer(&mut s);
    s.guest = s.open(gateway(1), VOLUME);
    s.read(block(0, 0));
    s.settle();
    s.end();
}

#[test]
fn a_gateway_that_forges_deposits_or_floods_the_leader_keeps_no_proof_out() {
    let mut s = Script::shared();
    let (leader, other) = (s.leader().expect("there is a quorum"), s.open(gateway(1), VOLUME));
    let deposits = s.hold(Route::out_of(gateway(0)).only("Deposit"));
    let members = lose_power_and_a_write(&mut s);
    s.run_for(seconds(3));
    let acknowledged = Position { interval: s.group().interval, sequence: u64::MAX };
    let (given_up, last_boot, pass) = Default::default();
    let forge = |(group, group_bits)| {
        let proof = Proof { group: GroupId(group), acknowledged, pass };
        KeptProof { proof, group_bits, given_up, last_boot }
    };
    let proofs = [(0, 0), (u32::MAX, 0), (0, u8::MAX)].map(forge).to_vec();
    let junk =
        Message::FromGateway(FromGateway::Deposit(Deposit { round: None, proofs, next: None }));
    for step in 0..200 {
        (0..50).for_each(|_| s.inject(gateway(1), leader, junk.clone()));
        s.run_for(millis(10));
        if step == 100 {
            s.mend(deposits);
        }
    }
    s.power_off(gateway(0));
    let shown = watch(&mut s, welcomed);
    start(&mut s, members);
    assert_is_never_read(&mut s, other);
    assert!(shown.take().iter().all(|proof| proof.acknowledged < acknowledged));
}

#[test]
fn one_death_brings_no_deposit_and_a_fleets_power_cut_brings_every_proof_in_pages() {
    let mut cluster = Cluster::serving(Spec { nodes: 96, gateways: 1, ..Spec::default() });
    let profile =
        Profile { volumes: 4, chunks_per_volume: 1024, skewed: false, ..Profile::default() };
    Load::attach(&mut cluster, profile).run(&mut cluster, seconds(3));
    let (sent, nodes) = (watch(&mut cluster, deposited), cluster.nodes().collect::<Vec<_>>());
    cluster.power_off(nodes[0]);
    cluster.run_for(seconds(3));
    assert_eq!(sent.take(), []);

    nodes[1..].iter().for_each(|node| cluster.power_off(*node));
    cluster.run_for(seconds(10));
    let groups: BTreeSet<_> = sent.take().iter().map(|it| it.proof.group).collect();
    assert!(groups.len() > Deposit::MAX_PROOFS, "{} fit one page", groups.len());
    cluster.run_for(seconds(30));
    assert!(sent.take().len() <= 3 * groups.len());

    let shown = watch(&mut cluster, welcomed);
    nodes.iter().for_each(|node| cluster.start(*node));
    assert!(cluster.becomes_clean(seconds(30)));
    assert_eq!(shown.take().iter().map(|it| it.group).collect::<BTreeSet<_>>(), groups);
}

/// It cannot judge what it has inherited without the monitors, and knows no node's address.
#[test]
fn a_new_process_that_reaches_no_monitor_is_waited_for() {
    let mut s = Script::shared();
    let other = s.open(gateway(1), VOLUME);
    let members = lose_power_and_a_write(&mut s);
    let monitors: Vec<_> = s.monitors().map(Peer::Monitor).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.restart(gateway(0));
    start(&mut s, members);
    let request = s.attempt(other, Intent::Read, block(0, 1));
    s.run_for(seconds(30));
    assert!(!s.is_answered(request), "the forgotten block was read");
}

#[test]
fn a_gateway_that_has_only_read_the_write_remembers_it() {
    for down_for in [0, 3] {
        let mut s = Script::shared();
        let ([a, b, c, ..], other) = (s.cast, s.open(gateway(1), VOLUME));
        s.run_for(seconds(2));
        let images = [a, b, c].map(|node| (node, s.image(node)));
        s.write(block(0, 1));
        assert!(s.perform(other, Intent::Read, block(0, 1)).done().is_some());
        s.power_off(gateway(0));
        [a, b, c].into_iter().for_each(|node| s.power_off(node));
        s.give_up_writes();
        images.into_iter().for_each(|(node, image)| s.replace_disk(node, Some(image)));
        s.run_for(seconds(down_for));
        start(&mut s, [a, b, c]);
        assert_is_never_read(&mut s, other);
    }
}

#[test]
fn a_gateway_that_restarts_leaves_its_proofs_with_a_leader_that_no_node_has_vouched_for() {
    let mut s = Script::shared();
    lose_power_and_a_write(&mut s);
    let (nodes, leader) = (s.cast, s.leader().expect("there is a quorum"));
    nodes[3..].iter().for_each(|node| s.power_off(*node));
    s.restart(leader);
    s.restart(gateway(0));
    s.run_for(seconds(8));
    s.power_off(gateway(0));
    let shown = watch(&mut s, welcomed);
    nodes.into_iter().for_each(|node| s.start(node));
    s.run_for(seconds(5));
    assert_eq!(shown.take().len(), 3);
}
