//! Threads that carry a machine's messages, so that one node can use several cores.
//!
//! TCP and TLS are most of a node's work and need none of its state. Each courier is a reactor of
//! its own with a share of the peers, and trades whole turns of messages with the machine's thread.
//! That adds two hand-offs to each request, so it pays only where one core is the limit.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::{io, mem, thread};

use ballast_map::{Peer, Time};
use ballast_wire::{Machine, Message};
use rustc_hash::FxHashMap;

use crate::net::share_of;
use crate::{Reactor, Waker};

/// A courier that is this many turns ahead of the machine waits, and its sockets push back.
const MOST_TURNS_AHEAD: usize = 16;

/// A message, or else the loss of the link.
type Incoming = (Peer, Option<Message>);
type Outgoing = (Peer, Option<SocketAddr>, Message);

/// The machine's end.
pub struct Courier {
    incoming: Receiver<Vec<Incoming>>,
    outgoing: Option<mpsc::Sender<Vec<Outgoing>>>,
    batch: Vec<Outgoing>,
    waker: Waker,
}

impl Courier {
    pub fn spawn(reactor: Reactor, machine: Waker) -> io::Result<Self> {
        let (to_machine, incoming) = mpsc::sync_channel(MOST_TURNS_AHEAD);
        let (outgoing, from_machine) = mpsc::channel();
        let waker = reactor.waker();
        let carry = move || StandIn::default().run(reactor, &from_machine, &to_machine, &machine);
        thread::Builder::new().name("courier".into()).spawn(carry)?;
        Ok(Self { incoming, outgoing: Some(outgoing), batch: Vec::new(), waker })
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.outgoing = None;
        self.waker.wake();
    }
}

pub fn receive(couriers: &[Courier], now: Time, machine: &mut impl Machine) {
    for courier in couriers {
        // Whatever is left was sent after this turn began, and has rung the waker again.
        for (peer, message) in courier.incoming.try_iter().take(MOST_TURNS_AHEAD + 1).flatten() {
            match message {
                Some(message) => machine.handle_message(now, peer, message),
                None => machine.handle_disconnect(now, peer),
            }
        }
    }
}

pub fn transmit(couriers: &mut [Courier], machine: &mut impl Machine) {
    while let Some((peer, message)) = machine.poll_transmit() {
        let courier = &mut couriers[share_of(peer, couriers.len())];
        courier.batch.push((peer, machine.address_of(peer), message));
    }
    for courier in couriers.iter_mut().filter(|courier| !courier.batch.is_empty()) {
        let batch = mem::take(&mut courier.batch);
        let sent = courier.outgoing.as_ref().is_some_and(|queue| queue.send(batch).is_ok());
        assert!(sent, "a courier outlives its handle");
        courier.waker.wake();
    }
}

/// Stands in for the machine on a courier's thread.
#[derive(Default)]
struct StandIn {
    incoming: Vec<Incoming>,
    outgoing: VecDeque<Outgoing>,
    addresses: FxHashMap<Peer, Option<SocketAddr>>,
}

impl StandIn {
    fn run(
        mut self,
        mut reactor: Reactor,
        from_machine: &Receiver<Vec<Outgoing>>,
        to_machine: &SyncSender<Vec<Incoming>>,
        machine: &Waker,
    ) {
        loop {
            reactor.wait(&mut self, Time::NEVER).expect("epoll does not fail");
            if !self.incoming.is_empty() {
                _ = to_machine.send(mem::take(&mut self.incoming));
                machine.wake();
            }
            let end = loop {
                match from_machine.try_recv() {
                    Ok(batch) => self.outgoing.extend(batch),
                    Err(end) => break end,
                }
            };
            reactor.transmit(&mut self);
            if end == TryRecvError::Disconnected {
                return;
            }
        }
    }
}

impl Machine for StandIn {
    fn handle_message(&mut self, _: Time, from: Peer, message: Message) {
        self.incoming.push((from, Some(message)));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.incoming.push((peer, None));
    }

    fn advance(&mut self, _: Time) {}

    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let (peer, address, message) = self.outgoing.pop_front()?;
        self.addresses.insert(peer, address);
        Some((peer, message))
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        *self.addresses.get(&peer)?
    }
}
