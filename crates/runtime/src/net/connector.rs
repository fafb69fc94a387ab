//! The thread that makes links, so that the data path never waits for public-key arithmetic.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};
use std::{mem, thread};

use ballast_map::Peer;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use super::handshake::{Handshake, HandshakeError};
use super::link::Link;
use super::socket;
use crate::{Mailbox, ReactorConfig, Sender, Waker};

const WAKER: Token = Token(usize::MAX - 1);
const LISTENER: Token = Token(usize::MAX - 2);

/// An unanswered connect starts afresh this often, instead of backing off as TCP would. Any sooner,
/// and none would get through a full queue.
const CONNECT_AGAIN: Duration = Duration::from_millis(900);
/// Counted from the last sign of life. If every handshake of a busy cold start had a fixed time, they
/// would all run out of it together, and begin again.
const GIVE_UP: Duration = Duration::from_secs(10);
const MAX_HANDSHAKE: Duration = Duration::from_secs(60);
/// Strangers can hold no more descriptors than this.
const MAX_ATTEMPTS: usize = 4096;
/// An address keeps so many more than a newcomer's has, so that a crowd of hosts lets each other finish.
const SURE_PLACES: usize = 16;
/// So many are accepted at a time, or a flood of them would hold up the handshakes under way.
const ACCEPTS_IN_A_TURN: usize = 256;
/// After a failure, such as a lack of descriptors. No event says when that is over.
const ACCEPT_AGAIN: Duration = Duration::from_secs(1);
const WARN_AT_MOST_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Dial {
    pub peer: Peer,
    pub address: SocketAddr,
    pub after: Duration,
}

/// Every dial has exactly one outcome.
pub enum Outcome {
    Linked(Box<Link>),
    /// Nothing listens there, or nothing answers.
    Unreachable(Peer),
    /// One side would not have the other, and an early retry is pointless.
    Rejected(Peer),
}

enum Order {
    Dial(Dial),
    Hurry(Peer),
    Stop,
}

/// The reactor's end.
pub struct Connector {
    orders: Sender<Order>,
    outcomes: Mailbox<Outcome>,
    handle: Option<thread::JoinHandle<()>>,
}

impl Connector {
    /// Returns an end for each of the `reactors`. Any but the first are a monitor's fronts, which get
    /// the links of the [peers that are theirs](Peer::front).
    pub fn spawn(
        config: ReactorConfig,
        mut listener: Option<TcpListener>,
        reactors: &[Waker],
    ) -> io::Result<Vec<Self>> {
        let poll = Poll::new()?;
        if let Some(listener) = &mut listener {
            poll.registry().register(listener, LISTENER, Interest::READABLE)?;
        }
        let waker = Waker::new(poll.registry(), WAKER)?;
        let (orders, inbox) = waker.mailbox();
        let (outboxes, outcomes): (_, Vec<_>) = reactors.iter().map(Waker::mailbox).unzip();
        let attempts = Slab::new();
        let worker = Worker {
            config,
            poll,
            listener,
            waker,
            inbox,
            outboxes,
            attempts,
            accept_at: None,
            warned: None,
        };
        let mut handle =
            Some(thread::Builder::new().name("connector".into()).spawn(|| worker.run())?);
        let end = |outcomes| Self { orders: orders.clone(), outcomes, handle: handle.take() };
        Ok(outcomes.into_iter().map(end).collect())
    }

    pub fn dial(&self, dial: Dial) {
        let sent = self.orders.send(Order::Dial(dial));
        assert!(sent.is_ok(), "the connector outlives its handles");
    }

    /// Has a connect to `peer` that is going unanswered start afresh now.
    pub fn hurry(&self, peer: Peer) {
        _ = self.orders.send(Order::Hurry(peer));
    }

    pub fn poll_outcome(&self) -> Option<Outcome> {
        self.outcomes.take()
    }
}

impl Drop for Connector {
    /// Waits, so that the port is free afterwards.
    fn drop(&mut self) {
        if let Some(handle) = self.handle.take() {
            _ = self.orders.send(Order::Stop);
            _ = handle.join();
        }
    }
}

struct Attempt {
    /// Whom we dialled, unless it was they who called.
    wanted: Option<Peer>,
    address: SocketAddr,
    stage: Stage,
    began: Instant,
    give_up_at: Instant,
}

enum Stage {
    /// To connect at this time, in place of any connect that is under way.
    Connecting(Instant, Option<TcpStream>),
    Greeting(Box<Handshake>),
}

impl Attempt {
    fn due(&self) -> Instant {
        match self.stage {
            Stage::Connecting(at, _) => at.min(self.give_up_at),
            Stage::Greeting(_) => self.give_up_at,
        }
    }
}

struct Worker {
    config: ReactorConfig,
    poll: Poll,
    listener: Option<TcpListener>,
    waker: Waker,
    inbox: Mailbox<Order>,
    outboxes: Vec<Sender<Outcome>>,
    attempts: Slab<Attempt>,
    accept_at: Option<Instant>,
    warned: Option<Instant>,
}

impl Worker {
    fn run(mut self) {
        let mut events = Events::with_capacity(256);
        loop {
            let due =
                self.attempts.iter().map(|(_, attempt)| attempt.due()).chain(self.accept_at).min();
            let timeout = due.map(|due| due.saturating_duration_since(Instant::now()));
            if let Err(error) = self.poll.poll(&mut events, timeout) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll failed: {error}");
                continue;
            }
            let now = Instant::now();
            for event in &events {
                match event.token() {
                    WAKER => self.waker.handle_wake(),
                    LISTENER => self.accept_all(now),
                    Token(key) => self.step(key, Self::handle_event),
                }
            }
            if self.accept_at.take_if(|at| *at <= now).is_some() {
                self.accept_all(now);
            }
            while let Some(order) = self.inbox.take() {
                match order {
                    Order::Dial(dial) => self.begin(now, dial),
                    Order::Hurry(peer) => self.hurry(now, peer),
                    Order::Stop => return,
                }
            }
            let due = self.attempts.iter().filter(|(_, attempt)| attempt.due() <= now);
            for key in due.map(|(key, _)| key).collect::<Vec<_>>() {
                self.step(key, Self::handle_timeout);
            }
        }
    }

    fn begin(&mut self, now: Instant, Dial { peer, address, after }: Dial) {
        let (stage, give_up_at) = (Stage::Connecting(now + after, None), now + GIVE_UP);
        self.attempts.insert(Attempt {
            wanted: Some(peer),
            address,
            stage,
            began: now,
            give_up_at,
        });
    }

    fn hurry(&mut self, now: Instant, peer: Peer) {
        for (_, attempt) in self.attempts.iter_mut().filter(|(_, it)| it.wanted == Some(peer)) {
            if let Stage::Connecting(at, Some(_)) = &mut attempt.stage {
                *at = now;
            }
        }
    }

    fn accept_all(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_IN_A_TURN {
            let Some(listener) = &self.listener else { return };
            let accepted = match listener.accept() {
                Ok((stream, address)) => self.admit(now, stream, address),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    self.accept_at = Some(now + ACCEPT_AGAIN);
                    return tracing::warn!(%error, "cannot accept connections");
                }
            };
            if let Err(error) = accepted {
                tracing::debug!(%error, "dropped a new connection");
            }
        }
        self.accept_at = Some(now);
    }

    /// When all places are taken, the address that has the most gives up its oldest to one that has far fewer.
    fn make_room_for(&mut self, newcomer: IpAddr) -> bool {
        if self.attempts.len() < MAX_ATTEMPTS {
            return true;
        }
        let callers = || self.attempts.iter().filter(|(_, it)| it.wanted.is_none());
        let from = |source| callers().filter(move |(_, it)| it.address.ip() == source);
        let own = from(newcomer).count();
        // This makes a flood from one address cheap to turn away.
        if 2 * own >= self.attempts.len() {
            return false;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        callers().for_each(|(_, it)| *counts.entry(it.address.ip()).or_default() += 1);
        let most = counts.into_iter().max_by_key(|(_, count)| *count);
        let oldest = most
            .filter(|(_, count)| *count > own + SURE_PLACES)
            .and_then(|(source, _)| from(source).min_by_key(|(_, it)| it.began));
        let Some((key, _)) = oldest else { return false };
        self.attempts.remove(key);
        true
    }

    fn admit(
        &mut self,
        now: Instant,
        mut stream: TcpStream,
        address: SocketAddr,
    ) -> Result<(), HandshakeError> {
        if !self.make_room_for(address.ip()) {
            return Ok(());
        }
        self.watch(self.attempts.vacant_key(), &mut stream)?;
        let handshake = Handshake::accept(stream, &self.config.keyring, self.config.lane)?;
        let stage = Stage::Greeting(Box::new(handshake));
        self.attempts.insert(Attempt {
            wanted: None,
            address,
            stage,
            began: now,
            give_up_at: now + GIVE_UP,
        });
        Ok(())
    }

    fn watch(&self, key: usize, stream: &mut TcpStream) -> io::Result<()> {
        socket::tune(stream)?;
        self.poll.registry().register(stream, Token(key), Interest::READABLE | Interest::WRITABLE)
    }

    /// Does something to an attempt, and ends the attempt if that fails.
    fn step(&mut self, key: usize, action: fn(&mut Self, usize) -> Result<(), HandshakeError>) {
        let Some(&Attempt { wanted, address, .. }) = self.attempts.get(key) else { return };
        let Err(error) = action(self, key) else { return };
        self.attempts.try_remove(key);
        let outcome = if let HandshakeError::Io(error) = error {
            tracing::debug!(%address, %error, "no link");
            Outcome::Unreachable
        } else {
            if self.warned.is_none_or(|at| at.elapsed() >= WARN_AT_MOST_EVERY) {
                self.warned = Some(Instant::now());
                tracing::warn!(%address, "link refused: {error}");
            }
            Outcome::Rejected
        };
        if let Some(peer) = wanted {
            self.report(peer, outcome(peer));
        }
    }

    fn report(&self, peer: Peer, outcome: Outcome) {
        let front = peer.front(self.outboxes.len() - 1);
        _ = self.outboxes[front.map_or(0, |front| front + 1)].send(outcome);
    }

    fn handle_timeout(&mut self, key: usize) -> Result<(), HandshakeError> {
        let (now, attempt) = (Instant::now(), &self.attempts[key]);
        if now >= attempt.give_up_at {
            return Err(io::Error::from(ErrorKind::TimedOut).into());
        }
        // It may have connected while this thread was busy with others.
        self.start_tls_if_connected(key)?;
        if let Attempt { stage: Stage::Connecting(..), address, .. } = self.attempts[key] {
            let mut stream = socket::dial(self.config.source, address)?;
            self.watch(key, &mut stream)?;
            self.attempts[key].stage = Stage::Connecting(now + CONNECT_AGAIN, Some(stream));
        }
        self.handle_ready(key)
    }

    fn handle_event(&mut self, key: usize) -> Result<(), HandshakeError> {
        let attempt = &mut self.attempts[key];
        attempt.give_up_at = (Instant::now() + GIVE_UP).min(attempt.began + MAX_HANDSHAKE);
        self.handle_ready(key)
    }

    fn handle_ready(&mut self, key: usize) -> Result<(), HandshakeError> {
        self.start_tls_if_connected(key)?;
        if let Stage::Greeting(handshake) = &mut self.attempts[key].stage
            && let Some(greeting) = handshake.advance(&self.config.keyring)?
            && let Stage::Greeting(mut handshake) = self.attempts.remove(key).stage
        {
            self.poll.registry().deregister(&mut handshake.stream)?;
            let link = handshake.into_link(greeting);
            self.report(link.peer, Outcome::Linked(Box::new(link)));
        }
        Ok(())
    }

    fn start_tls_if_connected(&mut self, key: usize) -> Result<(), HandshakeError> {
        let Attempt { wanted: Some(peer), stage, .. } = &mut self.attempts[key] else {
            return Ok(());
        };
        let Stage::Connecting(_, slot @ Some(_)) = stage else { return Ok(()) };
        let stream = mem::take(slot).expect("just matched");
        if let Some(error) = stream.take_error()? {
            return Err(error.into());
        }
        if stream.peer_addr().is_ok() {
            let handshake = Handshake::dial(stream, &self.config.keyring, self.config.lane, *peer)?;
            *stage = Stage::Greeting(Box::new(handshake));
        } else {
            *slot = Some(stream);
        }
        Ok(())
    }
}
