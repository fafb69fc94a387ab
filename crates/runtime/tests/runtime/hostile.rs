//! What a holder of a true credential can make a daemon keep in memory.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use ballast_runtime::Keyring;
use ballast_runtime::trust::{Authority, Role};
use ballast_wire::{Message, frame};
use rustls::{ClientConnection, StreamOwned};

use crate::host::{Host, authority, credential, run_until};

type Tls = StreamOwned<ClientConnection, TcpStream>;

fn host(authority: &Authority, role: Role, number: u64) -> Host {
    Host::start(credential(authority, role, number), "127.0.0.1:0".parse().unwrap(), 0)
}

/// Opens a link to monitor 1, and sends all but the last byte of a frame of `len` bytes.
fn leave_unfinished(keyring: &Keyring, address: SocketAddr, lane: u8, len: u32) -> Tls {
    let name = "monitor-1.ballast".try_into().unwrap();
    let tls = ClientConnection::new(keyring.client_config(), name).unwrap();
    let mut link = StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    let [low, high] = [ballast_map::Format::NEWEST.0, 0];
    link.write_all(&[b'B', b'L', b'S', b'T', low, high, lane]).unwrap();
    link.read_exact(&mut [0; 7]).unwrap();
    let mut bytes = [0, len].map(u32::to_le_bytes).concat();
    bytes.resize(frame::PREFIX_LEN + len as usize - 1, 0);
    _ = link.write_all(&bytes);
    link
}

fn is_open(link: &mut Tls) -> bool {
    link.sock.set_nonblocking(true).unwrap();
    link.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// The links that are still open once `monitor` has read all that `attack` sent.
fn survivors(monitor: &mut Host, attack: impl FnOnce() -> Vec<Tls> + Send) -> usize {
    let mut links = thread::scope(|scope| {
        let attacker = scope.spawn(attack);
        while !attacker.is_finished() {
            monitor.turn();
        }
        attacker.join().unwrap()
    });
    (0..1000).for_each(|_| monitor.turn());
    thread::sleep(Duration::from_millis(50));
    links.iter_mut().map(is_open).filter(|open| *open).count()
}

#[test]
fn a_gateway_may_not_begin_a_frame_that_only_a_monitor_could_need() {
    let authority = authority();
    let mut monitor = host(&authority, Role::Monitor, 1);
    let (gateway, address) = (host(&authority, Role::Gateway, 5).keyring, monitor.address());
    assert_eq!(
        survivors(&mut monitor, || vec![leave_unfinished(&gateway, address, 0, 4 << 20)]),
        0
    );
}

#[test]
fn unfinished_frames_on_many_lanes_are_bounded_and_cost_only_their_sender() {
    let authority = authority();
    let mut monitor = host(&authority, Role::Monitor, 1);
    let [hostile, honest] = [5, 6].map(|number| host(&authority, Role::Gateway, number).keyring);
    let address = monitor.address();
    let mut bystander = None;
    let open = survivors(&mut monitor, || {
        bystander = Some(leave_unfinished(&honest, address, 0, 1 << 20));
        (0..100).map(|lane| leave_unfinished(&hostile, address, lane, 1 << 20)).collect()
    });
    assert!(open <= 24, "{open} MiB are held");
    assert!(is_open(&mut bystander.unwrap()));
}

#[test]
fn a_message_that_is_too_long_is_dropped_and_the_next_one_arrives() {
    let authority = authority();
    for role in [Role::Monitor, Role::Node] {
        let (mut sender, mut receiver) = (Host::node(&authority, 1), host(&authority, role, 2));
        sender.send(&receiver, Message::Consensus(vec![0; 65 << 20].into()));
        sender.send(&receiver, Message::Ping { token: 1 });
        run_until(&mut sender, &mut receiver, |_, to| !to.received.is_empty());
        assert_eq!(receiver.notes.received, [(sender.me, Message::Ping { token: 1 })]);
    }
}

#[test]
fn many_peers_that_do_not_read_cost_bounded_memory_together() {
    let authority = authority();
    let mut sender = Host::node(&authority, 1);
    let mut peers: Vec<_> = (2..22).map(|number| Host::node(&authority, number)).collect();
    let message = Message::Consensus(vec![0; 1 << 20].into());
    for peer in &peers {
        (0..20).for_each(|_| sender.send(peer, message.clone()));
    }
    let mut kept = 0;
    for peer in &mut peers {
        while !matches!(peer.notes.received.last(), Some((_, Message::Ping { .. }))) {
            sender.send(peer, Message::Ping { token: 1 });
            sender.turn();
            peer.turn();
        }
        kept += peer.notes.received.iter().filter(|(_, it)| *it == message).count();
    }
    assert!(kept <= 66, "{kept} MiB were queued");
}
