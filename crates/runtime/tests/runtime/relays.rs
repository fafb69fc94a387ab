//! Daemons on two hosts, each with a relay. One that is not given turns is a paused one.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use ballast_map::Time;
use ballast_runtime::Relay;
use ballast_runtime::trust::Authority;
use ballast_wire::Message;

use crate::host::{Host, PATIENCE, authority};

/// The first daemon is on the first host, and the other two on the second.
struct Pair {
    addresses: [SocketAddr; 2],
    relays: [Option<Relay>; 2],
    daemons: [Option<Host>; 3],
    authority: Authority,
    tokens: u64,
}

fn bind(address: SocketAddr) -> Option<Relay> {
    Some(Relay::bind(address, Duration::from_millis(1)).unwrap())
}

impl Pair {
    /// Returns once messages go through the relays.
    fn start() -> Self {
        // No link is dialled from these addresses, so nothing else takes the ports meanwhile.
        let free = |ip| TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
        let (addresses, authority) = (["127.9.0.1", "127.9.0.2"].map(free), authority());
        let daemons = [(1, 0), (2, 1), (3, 1)]
            .map(|(number, host)| Some(Host::node(&authority, number).with_relay(addresses[host])));
        let mut pair =
            Self { addresses, relays: addresses.map(bind), daemons, authority, tokens: 0 };
        [(0, 1), (1, 0), (0, 2)].into_iter().for_each(|(from, to)| pair.await_relaying(from, to));
        pair
    }

    fn daemon(&mut self, index: usize) -> &mut Host {
        self.daemons[index].as_mut().unwrap()
    }

    fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !done(self) {
            assert!(start.elapsed() < PATIENCE, "it never happened");
            self.daemons.iter_mut().flatten().for_each(Host::turn);
            self.relays.iter_mut().flatten().for_each(|relay| relay.turn(Time(0)).unwrap());
        }
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        let [from, to] = self.daemons.get_disjoint_mut([from, to]).unwrap();
        from.as_mut().unwrap().send(to.as_ref().unwrap(), message);
    }

    /// Asks again until it is heard, as any sender does.
    fn deliver(&mut self, from: usize, to: usize) {
        self.tokens += 1;
        let expected = (self.daemon(from).me, Message::Ping { token: self.tokens });
        self.run_until(|pair| {
            pair.send(from, to, expected.1.clone());
            pair.daemon(to).notes.received.contains(&expected)
        });
    }

    fn await_relaying(&mut self, from: usize, to: usize) {
        let passed = |relay: &mut Relay| relay.take_counts().passed > 0;
        self.run_until(|pair| {
            pair.deliver(from, to);
            pair.relays.iter_mut().flatten().for_each(|relay| _ = passed(relay));
            pair.deliver(from, to);
            pair.relays.iter_mut().flatten().all(passed)
        });
    }

    fn assert_no_link_was_lost(&self) {
        assert!(self.daemons.iter().flatten().all(|daemon| daemon.notes.disconnected.is_empty()));
    }
}

fn bulk(fill: u8, len: usize) -> Message {
    Message::Consensus(vec![fill; len].into())
}

#[test]
fn messages_of_every_size_arrive_once() {
    let mut pair = Pair::start();
    for fill in 0..=255 {
        let message = bulk(fill, usize::from(fill).pow(2));
        pair.send(0, 1, message.clone());
        pair.run_until(|pair| pair.daemon(1).notes.received.iter().any(|it| it.1 == message));
    }
    let received = pair.daemon(1).notes.received.iter();
    assert_eq!(received.filter(|it| matches!(it.1, Message::Consensus(_))).count(), 256);
}

#[test]
fn a_relay_that_pauses_or_dies_is_gone_round_and_then_used_again() {
    let mut pair = Pair::start();
    for (host, dies) in [(0, false), (1, false), (0, true), (1, true)] {
        let paused = pair.relays[host].take().filter(|_| !dies);
        pair.deliver(0, 1);
        pair.deliver(1, 0);
        pair.relays[host] = paused.or_else(|| bind(pair.addresses[host]));
        pair.await_relaying(0, 1);
        pair.await_relaying(1, 0);
    }
    pair.assert_no_link_was_lost();
}

#[test]
fn what_a_relay_had_when_it_stopped_or_died_goes_over_the_link() {
    for (host, dies) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut pair = Pair::start();
        let paused = pair.relays[host].take();
        let message = bulk(7, 100);
        pair.send(0, 1, message.clone());
        pair.daemon(0).turn();
        pair.relays.iter_mut().flatten().for_each(|relay| relay.turn(Time(0)).unwrap());
        let _paused = paused.filter(|_| !dies);
        pair.run_until(|pair| pair.daemon(1).notes.received.iter().any(|it| it.1 == message));
    }
}

#[test]
fn a_paused_daemon_holds_up_no_other_and_loses_nothing() {
    const MESSAGES: usize = 400;
    let mut pair = Pair::start();
    let paused = pair.daemons[2].take().unwrap();
    for _ in 0..MESSAGES {
        pair.daemon(0).send(&paused, bulk(1, 30_000));
        pair.deliver(0, 1);
    }
    pair.await_relaying(0, 1);
    pair.daemons[2] = Some(paused);
    let is_bulk = |(_, message): &&(_, Message)| matches!(message, Message::Consensus(_));
    pair.run_until(|pair| pair.daemon(2).notes.received.iter().filter(is_bulk).count() == MESSAGES);
}

#[test]
fn a_death_is_heard_without_the_relays_and_the_next_life_is_relayed() {
    let mut pair = Pair::start();
    let paused = std::mem::take(&mut pair.relays);
    let dead = pair.daemons[1].take().unwrap().me;
    pair.run_until(|pair| pair.daemon(0).notes.disconnected == [dead]);
    pair.relays = paused;
    pair.daemons[1] = Some(Host::node(&pair.authority, 2).with_relay(pair.addresses[1]));
    pair.await_relaying(0, 1);
}

#[test]
fn a_strangers_noise_reaches_nobody() {
    let mut pair = Pair::start();
    let mut stranger = TcpStream::connect(pair.addresses[1]).unwrap();
    for round in 0..2000_usize {
        // A label of the right version and length, of any kind, and noise for the rest.
        let mut noise: Vec<_> =
            (0..62 + round % 200).map(|at| (round * 31 + at * at) as u8).collect();
        noise[..4].copy_from_slice(&[1, (round % 200) as u8, 0, (round % 5) as u8]);
        stranger.write_all(&noise).unwrap();
        pair.relays[1].as_mut().unwrap().turn(Time(0)).unwrap();
    }
    pair.await_relaying(0, 1);
    pair.assert_no_link_was_lost();
}

#[test]
fn an_address_has_one_relay_and_must_be_exact() {
    let pair = Pair::start();
    for address in [pair.addresses[0], "0.0.0.0:7390".parse().unwrap()] {
        assert!(Relay::bind(address, Duration::ZERO).is_err());
    }
}
