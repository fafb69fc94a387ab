//! What a stranger, or a peer that is silent or stuck, can cost two that are well.

use ballast_map::Peer;
use ballast_wire::Message;

use crate::delivery::bulk;
use crate::rig::{MONITOR, ONE_WAY, Rig, lane, millis, node, serial};

const LANE: Peer = lane(1, 0);
const A: Peer = node(1);
/// It never takes a turn, so it is only an address from which bytes are injected.
const STRANGER: Peer = lane(9, 0);

/// The stranger has one datagram of the lane's, from before the lane last restarted.
fn overheard() -> (Rig, Vec<u8>) {
    let mut rig = Rig::new(1, &[LANE, A, STRANGER]);
    rig.host(STRANGER).is_paused = true;
    rig.ping(LANE, A);
    let old = rig.log[0].2.clone();
    rig.start(LANE);
    rig.ping(LANE, A);
    rig.log.clear();
    (rig, old)
}

#[test]
fn a_replay_does_not_turn_a_peers_traffic_to_a_stranger() {
    let (mut rig, old) = overheard();
    let (mut diverted, mut seen) = (0, 0);
    rig.received(LANE);
    // The stranger sees only what is sent to it, and can drop nothing.
    for turn in 0..40_000 {
        rig.inject(STRANGER, A, old.clone());
        let own: Vec<_> = rig.log[seen..].iter().filter(|it| it.1 == STRANGER).cloned().collect();
        seen = rig.log.len();
        for (from, _, bytes) in own {
            if from == A {
                rig.inject(STRANGER, LANE, bytes);
            } else {
                diverted += 1;
            }
        }
        if turn % 200 == 100 {
            rig.send(LANE, A, Message::Ping { token: turn });
        }
        rig.run_for(ONE_WAY);
    }
    let answered = rig.received(LANE).len();
    assert_eq!((diverted, answered), (0, 200), "datagrams diverted, and pings of 200 answered");
}

#[test]
fn a_replay_is_not_answered_with_more_bytes() {
    let (mut rig, old) = overheard();
    rig.doomed.extend((0..40).step_by(2));
    rig.send(LANE, A, bulk(1, 50_000));
    rig.take_turn(LANE);
    rig.host(LANE).is_paused = true;
    rig.run_for(millis(1));
    rig.inject(STRANGER, A, old.clone());
    rig.run_for(millis(1));
    let answer = rig.log.iter().find(|it| it.1 == STRANGER).map_or(0, |it| it.2.len());
    assert!(answer <= old.len(), "{} bytes were answered with {answer}", old.len());
}

/// The node is not told, and so plays the revoked monitor, which knows its secret.
#[test]
fn a_lane_refuses_a_secret_that_a_revoked_monitor_knew() {
    let mut rig = Rig::new(1, &[LANE, A]);
    rig.ping(LANE, A);
    rig.received(LANE);
    let (now, host) = (rig.now, rig.host(LANE));
    host.endpoint.revoke(now, &[serial(MONITOR)].into(), &mut host.notes);
    rig.hosts.remove(&MONITOR);
    rig.run_for(millis(60_000));
    rig.send(A, LANE, bulk(0x66, 4));
    rig.run_for(millis(10));
    assert_eq!(rig.received(LANE), []);
}

/// The node's earlier life plays a monitor that knew its secret, and that the lane has never heard from.
#[test]
fn and_one_that_was_replaced_before_the_lane_heard_of_the_revocation() {
    let mut rig = Rig::new(1, &[LANE, A]);
    rig.ping(LANE, A);
    rig.received(LANE);
    let impostor = rig.hosts.remove(&A).unwrap();
    rig.start(A);
    rig.run_for(millis(500));
    // The new ticket comes with the answer to the lane's next check-in.
    rig.send(MONITOR, LANE, Message::Ping { token: 1 });
    rig.run_for(millis(10));
    rig.received(LANE);
    rig.hosts.insert(A, impostor);
    rig.revoke(987_654);
    rig.send(A, LANE, bulk(0x66, 4));
    rig.run_for(millis(10));
    assert_eq!(rig.received(LANE), []);
}

/// As when a rack has lost power, and then one packet to a healthy node is lost.
#[test]
fn silent_peers_do_not_take_the_probes_that_a_healthy_one_needs() {
    let mut waits = Vec::new();
    for phase in (0..400).step_by(10) {
        let dead: Vec<_> = (2..102).map(node).collect();
        let mut rig = Rig::new(1, &[&dead[..], &[LANE, A]].concat());
        rig.ping(LANE, A);
        for peer in dead {
            rig.host(peer).is_paused = true;
            rig.send(LANE, peer, Message::Ping { token: 1 });
            rig.run_for(millis(4));
        }
        rig.run_for(millis(2000 + phase));
        rig.doomed.insert(rig.log.len());
        waits.push(rig.ping(LANE, A));
    }
    let late = waits.iter().filter(|wait| **wait > millis(600)).count();
    assert_eq!(late, 0, "of 40 lost packets, the dearest of which cost {:?}", waits.iter().max());
}

/// No peer here is hostile. They stop acknowledging one after another, each with large replies due.
#[test]
fn stuck_peers_leave_room_for_a_prompt_one_in_whatever_order_they_stick() {
    let stuck: Vec<_> = (2..12).map(|number| lane(number, 0)).collect();
    let mut rig = Rig::new(1, &[&stuck[..], &[LANE, A]].concat());
    stuck.iter().for_each(|peer| _ = rig.ping(*peer, A));
    for peer in stuck {
        rig.host(peer).is_paused = true;
        (0..64).for_each(|_| rig.send(A, peer, bulk(1, 256 << 10)));
        rig.run_for(millis(1));
    }
    rig.send(LANE, A, Message::Ping { token: 1 });
    rig.run_for(millis(1000));
    assert_eq!(rig.received(LANE).len(), 1, "the node holds {}", rig.host(A).endpoint.held());
}

#[test]
fn a_gateway_s_stuck_lanes_cost_only_that_gateway_its_queues() {
    let stuck: Vec<_> = (0..200).map(|number| lane(2, number)).collect();
    let mut rig = Rig::new(1, &[&stuck[..], &[LANE, A]].concat());
    stuck.iter().chain([&LANE]).for_each(|peer| _ = rig.ping(*peer, A));
    rig.received(LANE);
    // Its queue is longer than any one of theirs.
    rig.host(LANE).is_paused = true;
    (0..8).for_each(|_| rig.send(A, LANE, bulk(1, 256 << 10)));
    for peer in stuck {
        rig.host(peer).is_paused = true;
        rig.send(A, peer, bulk(1, 256 << 10));
        rig.run_for(millis(1));
    }
    (0..4).for_each(|_| rig.send(A, LANE, bulk(1, 256 << 10)));
    rig.host(LANE).is_paused = false;
    rig.run_for(millis(1000));
    assert_eq!(rig.received(LANE).len(), 12);
}

#[test]
fn a_node_that_meets_its_neighbours_one_after_another_shakes_hands_with_none() {
    let others: Vec<_> = (2..102).map(node).collect();
    let mut rig = Rig::new(1, &[&others[..], &[A]].concat());
    for peer in &others {
        rig.send(A, *peer, Message::Ping { token: 1 });
        rig.take_turn(A);
    }
    rig.run_for(millis(1000));
    assert_eq!((rig.received(A).len(), rig.counters(A).handshakes), (100, 0));
}
