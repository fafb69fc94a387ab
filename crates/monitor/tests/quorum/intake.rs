//! What members and admins can make the monitors store, and how much of it.

use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};
use ballast_monitor::admin::{Error, Key, NewVolume, Order, Reply, Request, VolumeOrder};
use ballast_wire::Message;
use ballast_wire::control::{FromGateway, ToGateway};

use crate::harness::Quorum;
use crate::{create, seconds};

const MOMENT: Duration = Duration::from_millis(250);

fn say(quorum: &mut Quorum, number: u32, lane: u8, message: FromGateway) {
    let from = Peer::Gateway(GatewayId { number, lane });
    quorum.deliver(quorum.leader().unwrap(), from, Message::FromGateway(message));
}

fn boot(quorum: &mut Quorum, number: u32, lane: u8) -> Incarnation {
    say(
        quorum,
        number,
        lane,
        FromGateway::Boot {
            machine_boot: None,
            nonce: 1,
            name: "g".into(),
            replaces: None,
            version: Default::default(),
        },
    );
    quorum.run(MOMENT);
    match quorum.sent.pop() {
        Some((_, Message::ToGateway(ToGateway::Welcome { incarnation, .. }))) => incarnation,
        other => panic!("{other:?}"),
    }
}

fn stored_bytes(quorum: &mut Quorum) -> usize {
    let disk = &quorum.seat(1).disk;
    disk.snapshot.len() + disk.log.values().map(|entry| entry.len()).sum::<usize>()
}

#[test]
fn a_message_that_would_change_nothing_is_not_logged() {
    let mut quorum = Quorum::new(3, 0);
    let incarnation = boot(&mut quorum, 1, 0);
    let before = stored_bytes(&mut quorum);
    for volume in (0..100).map(VolumeId) {
        say(&mut quorum, 1, 0, FromGateway::Heeded { incarnation, volume, revision: 1 });
    }
    quorum.run(MOMENT);
    assert_eq!(stored_bytes(&mut quorum), before);
}

#[test]
fn all_the_lanes_of_a_gateway_have_one_share_and_a_flood_leaves_room_for_others() {
    let mut quorum = Quorum::new(3, 0);
    let lanes: Vec<_> = (0..16).map(|lane| (lane, boot(&mut quorum, 1, lane))).collect();
    let (honest, before) = (boot(&mut quorum, 2, 0), stored_bytes(&mut quorum));
    for number in 1..10_000 {
        for &(lane, incarnation) in &lanes {
            let (token, volume) = (number, VolumeId(number));
            say(&mut quorum, 1, lane, FromGateway::Detach { incarnation, token, volume });
        }
    }
    say(&mut quorum, 2, 0, FromGateway::Renew { incarnation: honest, sent: 1 });
    say(&mut quorum, 1, 0, FromGateway::Renew { incarnation: lanes[0].1, sent: 1 });
    quorum.submit(quorum.leader().unwrap(), Key(1), create("v"));
    quorum.run(MOMENT);

    assert_eq!(quorum.answer(Key(1)), Some(Ok(Reply::Done)));
    let is_renewal = |it: &&(_, _)| matches!(it.1, Message::ToGateway(ToGateway::Renewed { .. }));
    assert_eq!(quorum.sent.iter().filter(is_renewal).count(), 2);
    assert!(stored_bytes(&mut quorum) - before < 64 << 10);
}

#[test]
fn a_gateway_that_never_heeds_its_grants_is_reminded_ever_less() {
    const VOLUMES: usize = 50;
    let mut quorum = Quorum::new(3, 0);
    let incarnation = boot(&mut quorum, 1, 0);
    for token in 1..=VOLUMES as u64 {
        let name = format!("v{token}");
        quorum.ask(1, create(&name)).unwrap();
        say(&mut quorum, 1, 0, FromGateway::Attach { incarnation, token, name, resumes: None });
    }
    for sent in 0..60 {
        quorum.sent.clear();
        say(&mut quorum, 1, 0, FromGateway::Renew { incarnation, sent });
        quorum.run(seconds(1));
    }
    let is_reminder = |it: &&(_, _)| matches!(it.1, Message::ToGateway(ToGateway::Changed { .. }));
    let reminders = quorum.sent.iter().filter(is_reminder).count();
    assert!(reminders <= VOLUMES, "{reminders} a second, a minute later");
}

#[test]
fn long_names_and_lists_are_refused_before_they_reach_the_log() {
    let mut quorum = Quorum::new(3, 0);
    quorum.ask(1, create("v")).unwrap();
    let (long, before) = ("a".repeat(1 << 20), stored_bytes(&mut quorum));
    let grant = |names| Order::Volume { name: "v".into(), order: VolumeOrder::Grant(Some(names)) };
    for request in [
        create(&long),
        Request::Order(Order::RemoveMonitor { name: long.clone(), leave_one: false }),
        Request::Order(grant(vec![long.clone()])),
        Request::Order(grant(vec!["g".into(); 100_000])),
    ] {
        let answer = quorum.ask(1, request);
        assert!(matches!(answer, Err(Error::Invalid(why)) if why.len() < 1000));
    }
    say(
        &mut quorum,
        1,
        0,
        FromGateway::Boot {
            machine_boot: None,
            nonce: 1,
            name: long,
            replaces: None,
            version: Default::default(),
        },
    );
    quorum.run(MOMENT);
    assert_eq!(stored_bytes(&mut quorum), before);
}

#[test]
fn large_orders_that_come_together_do_not_make_one_large_entry() {
    let mut quorum = Quorum::new(3, 0);
    let keys = (0..8).map(Key);
    for key in keys.clone() {
        let name = |number| format!("{}-{number:0100}", key.0);
        let volume = |number| NewVolume { name: name(number), size: 512, shared: false };
        let order = Order::CreateVolumes((0..5000).map(volume).collect());
        quorum.submit(1, key, Request::Order(order));
    }
    let end = quorum.now + seconds(2);
    while quorum.now < end {
        quorum.run(Duration::from_millis(5));
        assert!(quorum.seat(1).disk.log.values().all(|entry| entry.len() < 2 << 20));
    }
    keys.for_each(|key| assert_eq!(quorum.answer(key), Some(Ok(Reply::Done))));
}

/// As after a restore from a backup that is older than the member.
#[test]
fn revoking_a_member_whose_certificate_is_not_on_record_fails() {
    let mut quorum = Quorum::new(3, 0);
    boot(&mut quorum, 200_000, 0);
    let answer = quorum.ask(1, Request::Order(Order::RevokeHolder { name: "g".into() }));
    assert!(matches!(answer, Err(Error::NotFound(_))), "{answer:?}");
}
