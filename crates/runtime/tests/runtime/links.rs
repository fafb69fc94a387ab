use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use ballast_map::{GatewayId, NodeId, Peer, Time};
use ballast_runtime::trust::{Authority, Role};
use ballast_runtime::{Reactor, ReactorConfig, now};
use ballast_wire::Message;
use ballast_wire::control::FromGateway;

use crate::host::{Host, authority, credential, run_until};

const PING: Message = Message::Ping { token: 1 };

fn bulk(fill: u8, len: usize) -> Message {
    Message::Consensus(vec![fill; len].into())
}

fn holder(authority: &Authority, role: Role, lane: u8) -> Host {
    Host::start(credential(authority, role, 5), "127.0.0.1:0".parse().unwrap(), lane)
}

fn deliver(from: &mut Host, to: &mut Host) {
    to.notes.received.clear();
    from.send(to, PING);
    run_until(from, to, |_, to| !to.received.is_empty());
    assert_eq!(to.notes.received, [(from.me, PING)]);
}

fn assert_refused(from: &mut Host, to: &mut Host) {
    to.notes.received.clear();
    run_until(from, to, |from, _| !from.disconnected.is_empty());
    assert_eq!(to.notes.received, []);
}

#[test]
fn crossing_dials_lose_and_reorder_nothing() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    let messages: Vec<_> = (0..=255).map(|n| bulk(n, usize::from(n).pow(2) * 3)).collect();
    for message in &messages {
        a.send(&b, message.clone());
        b.send(&a, message.clone());
    }
    run_until(&mut a, &mut b, |a, b| a.received.len() + b.received.len() == 2 * messages.len());
    for host in [a, b] {
        assert!(host.notes.received.iter().map(|(_, message)| message).eq(&messages));
        assert_eq!(host.notes.disconnected, []);
    }
}

#[test]
fn a_lane_is_answered_on_the_link_that_it_opened() {
    let authority = authority();
    let (mut lane, mut node) = (holder(&authority, Role::Gateway, 3), Host::node(&authority, 1));
    assert_eq!(lane.me, Peer::Gateway(GatewayId { number: 5, lane: 3 }));
    deliver(&mut lane, &mut node);
    node.notes.outbox.push_back((lane.me, PING));
    run_until(&mut lane, &mut node, |lane, _| !lane.received.is_empty());
}

#[test]
fn a_courier_that_comes_and_goes_loses_and_reorders_nothing() {
    let authority = authority();
    let (mut lane, mut node) = (holder(&authority, Role::Gateway, 0), Host::node(&authority, 1));
    let mut monitor = holder(&authority, Role::Monitor, 0);
    let messages = Vec::from_iter((0..6000).map(|token| Message::Ping { token }));
    let mut echoed = [0; 2];
    let mut turn = |lane: &mut Host, peers: [&mut Host; 2]| {
        lane.turn();
        for (peer, echoed) in peers.into_iter().zip(&mut echoed) {
            peer.notes.outbox.extend(peer.notes.received[*echoed..].iter().cloned());
            *echoed = peer.notes.received.len();
            peer.turn();
        }
    };
    for (round, lot) in messages.chunks(30).enumerate() {
        lane.reactor.use_courier(round % 3 != 1, &mut lane.notes).unwrap();
        for message in lot {
            lane.send(&node, message.clone());
            lane.send(&monitor, message.clone());
        }
        turn(&mut lane, [&mut node, &mut monitor]);
    }
    let start = std::time::Instant::now();
    while lane.notes.received.len() < 2 * messages.len() {
        assert!(start.elapsed() < crate::host::PATIENCE, "some were lost");
        turn(&mut lane, [&mut node, &mut monitor]);
    }
    for peer in [node.me, monitor.me] {
        let echoes = lane.notes.received.iter().filter(|(from, _)| *from == peer);
        assert!(echoes.map(|(_, message)| message).eq(&messages));
    }
    assert_eq!(lane.notes.disconnected, []);
}

#[test]
fn a_lane_that_has_no_descriptors_for_a_courier_goes_on_without_one() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let authority = authority();
    let (mut lane, mut node) = (holder(&authority, Role::Gateway, 0), Host::node(&authority, 1));
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let outcome = lane.reactor.use_courier(true, &mut lane.notes);
    setrlimit(Resource::Nofile, limit).unwrap();
    outcome.unwrap();
    deliver(&mut lane, &mut node);
    lane.reactor.use_courier(false, &mut lane.notes).unwrap();
}

#[test]
fn a_courier_reports_a_death_and_reads_only_so_far_ahead_of_its_machine() {
    let authority = authority();
    let (mut lane, mut node) = (holder(&authority, Role::Gateway, 0), Host::node(&authority, 1));
    lane.reactor.use_courier(true, &mut lane.notes).unwrap();
    deliver(&mut lane, &mut node);
    for _ in 0..1000 {
        node.notes.outbox.push_back((lane.me, bulk(1, 64 << 10)));
        node.turn();
    }
    lane.turn();
    assert!(lane.notes.received.len() < 600, "it took {}", lane.notes.received.len());
    let dead = node.me;
    drop(node);
    lane.notes.outbox.push_back((dead, PING));
    run_until(&mut lane, &mut Host::node(&authority, 2), |lane, _| {
        lane.disconnected.contains(&dead)
    });
}

#[test]
fn a_sender_that_has_had_its_ration_waits_and_loses_nothing() {
    let authority = authority();
    let [mut lane, mut reader] =
        [Role::Gateway, Role::Monitor].map(|role| holder(&authority, role, 0));
    reader.reactor.ration(1 << 20);
    let start = std::time::Instant::now();
    (0..32).for_each(|fill| lane.send(&reader, bulk(fill, 64 << 10)));
    run_until(&mut lane, &mut reader, |_, reader| reader.received.len() == 32);
    assert!(start.elapsed().as_millis() >= 1500, "2 MiB came in {:?}", start.elapsed());
}

#[test]
fn a_death_is_reported_and_the_successor_is_reached() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    deliver(&mut a, &mut b);
    let (peer, address) = (b.me, b.address());
    let mut bystander = Host::node(&authority, 3);
    drop(b);
    run_until(&mut a, &mut bystander, |a, _| a.disconnected == [peer]);
    a.notes.outbox.push_back((peer, PING));
    run_until(&mut a, &mut bystander, |a, _| a.disconnected == [peer, peer]);
    deliver(&mut a, &mut Host::start(credential(&authority, Role::Node, 2), address, 0));
}

#[test]
fn a_new_link_replaces_one_that_was_never_closed() {
    let authority = authority();
    let (mut a, mut old) = (Host::node(&authority, 1), Host::node(&authority, 2));
    deliver(&mut old, &mut a);
    let mut new = Host::node(&authority, 2);
    deliver(&mut new, &mut a);
    a.notes.outbox.push_back((new.me, PING));
    run_until(&mut a, &mut new, |_, new| !new.received.is_empty());
}

#[test]
fn a_peer_that_does_not_read_costs_bounded_memory() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    deliver(&mut a, &mut b);
    let message = bulk(1, 1 << 20);
    (0..500).for_each(|_| a.send(&b, message.clone()));
    run_until(&mut a, &mut b, |_, b| b.received.len() > 14);
    a.send(&b, PING);
    run_until(&mut a, &mut b, |_, b| b.received.last().unwrap().1 == PING);
    assert!(b.notes.received.len() < 24);
}

#[test]
fn another_authority_is_refused_in_both_directions() {
    let (mut ours, mut theirs) = (Host::node(&authority(), 1), Host::node(&authority(), 2));
    theirs.send(&ours, PING);
    assert_refused(&mut theirs, &mut ours);
    ours.send(&theirs, PING);
    assert_refused(&mut ours, &mut theirs);
}

#[test]
fn one_node_cannot_answer_for_another() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    b.me = Peer::Node(NodeId(3));
    a.send(&b, PING);
    assert_refused(&mut a, &mut b);
}

#[test]
fn a_person_gets_no_link() {
    let authority = authority();
    let (mut admin, mut node) = (holder(&authority, Role::Admin, 0), Host::node(&authority, 1));
    admin.send(&node, PING);
    assert_refused(&mut admin, &mut node);
}

#[test]
fn a_gateway_cannot_boot_under_another_name() {
    let authority = authority();
    let [mut gateway, mut monitor] =
        [Role::Gateway, Role::Monitor].map(|role| holder(&authority, role, 0));
    let boot = FromGateway::Boot {
        machine_boot: None,
        nonce: 1,
        name: "gateway-6".into(),
        replaces: None,
        version: Default::default(),
    };
    gateway.send(&monitor, Message::FromGateway(boot));
    assert_refused(&mut gateway, &mut monitor);
}

#[test]
fn a_link_that_is_lost_as_it_arrives_is_dialled_again() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    a.send(&b, PING);
    a.reactor.transmit(&mut a.notes);
    // The connectors shake hands meanwhile.
    std::thread::sleep(std::time::Duration::from_millis(300));
    a.keyring.revoke(&[b.keyring.identity().serial].into());
    assert_refused(&mut a, &mut b);
    b.keyring.renew(credential(&authority, Role::Node, 2)).unwrap();
    deliver(&mut a, &mut b);
}

#[test]
fn revocation_ends_datagrams_and_renewal_brings_them_back() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    deliver(&mut a, &mut b);
    b.keyring.revoke(&[a.keyring.identity().serial].into());
    // With no connection to close, the holder finds out when it next sends.
    for _ in 0..2 {
        a.notes.disconnected.clear();
        a.send(&b, PING);
        assert_refused(&mut a, &mut b);
    }
    assert_eq!(b.notes.disconnected, [a.me]);
    a.keyring.renew(credential(&authority, Role::Node, 1)).unwrap();
    deliver(&mut a, &mut b);
}

#[test]
fn revocation_closes_a_link_and_renewal_opens_another() {
    let authority = Authority::from_pem(&authority().to_pem()).unwrap();
    let (mut a, mut b) = (Host::node(&authority, 1), holder(&authority, Role::Monitor, 0));
    deliver(&mut a, &mut b);
    b.keyring.revoke(&[a.keyring.identity().serial].into());
    assert_refused(&mut a, &mut b);
    a.notes.disconnected.clear();
    a.send(&b, PING);
    assert_refused(&mut a, &mut b);

    assert!(a.keyring.renew(credential(&authority, Role::Node, 2)).is_err());
    a.keyring.renew(credential(&authority, Role::Node, 1)).unwrap();
    deliver(&mut a, &mut b);
}

#[test]
fn an_older_list_takes_no_revocation_back() {
    let keyring = Host::node(&authority(), 1).keyring;
    keyring.revoke(&[1, 2].into());
    keyring.revoke(&[1].into());
    assert!(keyring.is_revoked(2));
}

#[test]
fn strangers_disturb_nobody() {
    let authority = authority();
    let (mut a, mut b) = (Host::node(&authority, 1), Host::node(&authority, 2));
    let _silent = TcpStream::connect(b.address()).unwrap();
    TcpStream::connect(b.address()).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    deliver(&mut a, &mut b);
}

#[test]
fn a_port_in_use_is_named() {
    let host = Host::node(&authority(), 1);
    let listen = Some(host.address());
    let config = ReactorConfig { keyring: host.keyring.clone(), source: None, listen, lane: 0 };
    let error = Reactor::new(config).err().unwrap().to_string();
    assert!(error.contains(&format!("cannot listen on {}", host.address())), "{error}");
}

#[test]
fn an_idle_reactor_sleeps_until_its_deadline_or_a_letter() {
    let mut host = Host::node(&authority(), 1);
    let deadline = now() + Duration::from_millis(20);
    assert!(host.reactor.wait(&mut host.notes, deadline).unwrap() >= deadline);

    let (sender, mailbox) = host.reactor.mailbox();
    for letter in 0..1000 {
        let sender = sender.clone();
        std::thread::spawn(move || sender.send(letter));
        while mailbox.take() != Some(letter) {
            host.reactor.wait(&mut host.notes, Time::NEVER).unwrap();
        }
    }
}
