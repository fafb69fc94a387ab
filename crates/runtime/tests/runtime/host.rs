//! A reactor with a machine that only takes notes.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ballast_map::{ClusterId, Peer, Time};
use ballast_runtime::trust::{Authority, Credential, Role};
use ballast_runtime::{Keyring, Reactor, ReactorConfig, now};
use ballast_wire::{Machine, Message, Outbox};

pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Notes {
    pub addresses: HashMap<Peer, SocketAddr>,
    pub outbox: Outbox,
    pub received: Vec<(Peer, Message)>,
    pub disconnected: Vec<Peer>,
}

impl Machine for Notes {
    fn handle_message(&mut self, _: Time, from: Peer, message: Message) {
        self.received.push((from, message));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.disconnected.push(peer);
    }

    fn advance(&mut self, _: Time) {}

    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.addresses.get(&peer).copied()
    }
}

pub struct Host {
    pub me: Peer,
    pub keyring: Keyring,
    pub reactor: Reactor,
    pub notes: Notes,
}

pub fn authority() -> Authority {
    Authority::generate(ClusterId(7)).unwrap()
}

pub fn credential(authority: &Authority, role: Role, number: u64) -> Credential {
    authority.issue(role, number, &format!("{role}-{number}"), Duration::from_secs(3600)).unwrap()
}

impl Host {
    pub fn node(authority: &Authority, number: u64) -> Self {
        Self::start(credential(authority, Role::Node, number), "127.0.0.1:0".parse().unwrap(), 0)
    }

    pub fn start(credential: Credential, address: SocketAddr, lane: u8) -> Self {
        let me = credential.identity().peer(lane).unwrap_or(Peer::Node(Default::default()));
        let keyring = Keyring::new(credential).unwrap();
        let (source, listen) = (Some(address.ip()), Some(address));
        let config = ReactorConfig { keyring: keyring.clone(), source, listen, lane };
        Self { me, keyring, reactor: Reactor::new(config).unwrap(), notes: Notes::default() }
    }

    pub fn address(&self) -> SocketAddr {
        self.reactor.address().unwrap()
    }

    pub fn send(&mut self, to: &Self, message: Message) {
        self.notes.addresses.insert(to.me, to.address());
        self.notes.outbox.push_back((to.me, message));
    }

    pub fn turn(&mut self) {
        self.reactor.transmit(&mut self.notes);
        self.reactor.wait(&mut self.notes, now() + Duration::from_micros(200)).unwrap();
    }
}

pub fn run_until(a: &mut Host, b: &mut Host, done: impl Fn(&Notes, &Notes) -> bool) {
    let start = Instant::now();
    while !done(&a.notes, &b.notes) {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        a.turn();
        b.turn();
    }
}
