//! What strangers, eavesdroppers and holders of true credentials can and cannot do.

use ballast_map::Peer;
use ballast_transport::budget;
use ballast_wire::Message;

use crate::delivery::bulk;
use crate::rig::{MONITOR, Rig, lane, millis, node, serial};

const LANE: Peer = lane(1, 0);
const A: Peer = node(1);

/// A rig in which the lane's one datagram to the node was intercepted.
fn intercepted() -> (Rig, Vec<u8>) {
    let mut rig = Rig::new(1, &[LANE, A]);
    rig.conditions.lost = 1.0;
    rig.send(LANE, A, bulk(0x55, 64));
    rig.run_for(millis(1));
    rig.host(LANE).is_paused = true;
    let datagram = rig.log[0].2.clone();
    (rig, datagram)
}

#[test]
fn a_datagram_is_unreadable_and_void_if_any_bit_is_changed_or_cut_off() {
    let (mut rig, datagram) = intercepted();
    assert!(!datagram.windows(8).any(|bytes| bytes == [0x55; 8]));
    for bit in 0..datagram.len() * 8 {
        let mut forged = datagram.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        rig.inject(LANE, A, forged);
        rig.inject(LANE, A, datagram[..bit / 8].to_vec());
    }
    rig.run_for(millis(1));
    assert_eq!((rig.received(A), rig.host(A).endpoint.held()), (vec![], 0));
    assert!(rig.log.iter().filter(|it| it.0 == A).all(|it| it.2.len() <= 43), "it amplifies");
    rig.inject(LANE, A, datagram);
    rig.run_for(millis(1));
    assert_eq!(rig.host(A).notes.received, [(LANE, bulk(0x55, 64))]);
}

#[test]
fn a_replay_is_never_delivered_whoever_has_restarted_since() {
    for restarted in [None, Some(LANE), Some(A)] {
        let mut rig = Rig::new(1, &[LANE, A]);
        rig.ping(LANE, A);
        let recording = rig.log.clone();
        rig.run_for(millis(5000));
        restarted.into_iter().for_each(|peer| rig.start(peer));
        for has_spoken in [false, true] {
            if has_spoken {
                rig.ping(LANE, A);
            }
            [LANE, A].into_iter().for_each(|peer| _ = rig.received(peer));
            recording.iter().for_each(|(from, to, bytes)| rig.inject(*from, *to, bytes.clone()));
            rig.run_for(millis(10));
            assert_eq!([rig.received(LANE), rig.received(A)], [[], []], "{restarted:?}");
        }
    }
}

#[test]
fn a_datagram_for_one_node_means_nothing_to_another() {
    let (mut rig, datagram) = intercepted();
    rig.start(node(2));
    rig.inject(LANE, node(2), datagram);
    rig.run_for(millis(1));
    assert_eq!(rig.received(node(2)), []);
}

#[test]
fn a_revoked_certificate_is_refused_though_its_holder_has_a_ticket() {
    for (revoked, honest) in [(LANE, A), (A, LANE)] {
        let mut rig = Rig::new(1, &[LANE, A]);
        rig.ping(LANE, A);
        rig.received(honest);
        let (now, host) = (rig.now, rig.host(honest));
        host.endpoint.revoke(now, &[serial(revoked)].into(), &mut host.notes);
        assert_eq!(host.notes.disconnected, [revoked]);
        rig.send(revoked, honest, Message::Ping { token: 1 });
        rig.run_for(millis(2));
        assert_eq!(rig.received(honest), []);
    }
}

#[test]
fn a_secret_that_a_revoked_monitor_knew_is_replaced() {
    let (mut rig, datagram) = intercepted();
    rig.revoke(serial(MONITOR));
    rig.inject(LANE, A, datagram);
    rig.run_for(millis(1));
    assert_eq!(rig.received(A), []);
    (rig.conditions.lost, rig.host(LANE).is_paused) = (0.0, false);
    rig.ping(LANE, A);
}

#[test]
fn unfinished_messages_on_many_lanes_are_bounded_and_cost_only_their_sender() {
    let (hostile, honest): (Vec<_>, _) =
        ((0..100).map(|number| lane(1, number)).collect(), lane(2, 0));
    let mut rig = Rig::new(1, &[&hostile[..], &[honest, A]].concat());
    rig.mtu = 60_000;
    for peer in [honest].into_iter().chain(hostile) {
        rig.ping(peer, A);
        rig.send(peer, A, bulk(1, 1_000_000));
        rig.take_turn(peer);
        rig.host(peer).is_paused = true;
        rig.run_for(millis(1));
        assert!(rig.host(A).endpoint.held() <= budget::MAX_UNFINISHED + (64 << 10));
    }
    rig.received(A);
    rig.host(honest).is_paused = false;
    rig.run_for(millis(100));
    assert_eq!(rig.host(A).notes.received, [(honest, bulk(1, 1_000_000))]);
}

#[test]
fn a_thief_cannot_lock_the_true_holder_out_beyond_the_revocation() {
    let mut rig = Rig::new(1, &[LANE, A]);
    rig.start_at(LANE, u64::MAX - 1);
    rig.ping(LANE, A);
    rig.revoke(serial(LANE));
    rig.renewed.insert(LANE);
    rig.start(LANE);
    assert!(rig.ping(LANE, A) < millis(1));
}
