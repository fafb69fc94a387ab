//! A second thread for a reactor whose own is full. It borrows the [`Port`], and so does all the
//! encoding, sealing and system calls of datagrams.
//!
//! The machine stays on its thread, and its messages keep their order. So to the machine this is only a
//! network that is a little slower, and nothing that it promises can depend on it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::{io, mem, thread};

use ballast_map::{Format, Peer, Time};
use ballast_transport::Counters;
use ballast_wire::{Machine, Message, PathFault, Tempo};
use mio::Registry;

use crate::Waker;
use crate::clock::now;
use crate::net::{LinkInput, Links};
use crate::poller::Poller;
use crate::port::Port;

/// Arrivals are passed on in lots of so many, so that both threads work on a burst at once.
const LOT: usize = 24;
/// The courier reads no more while the machine has yet to take what so many of its turns have brought.
const MAX_TURNS_AHEAD: u8 = 16;

/// The reactor's end. The thread ends when this is dropped.
pub struct Courier {
    desk: Arc<Mutex<Desk>>,
    waker: Waker,
    registry: Registry,
    lent: mpsc::Sender<Port>,
    returned: mpsc::Receiver<Port>,
    /// These are kept only for their memory.
    arrivals: Vec<Arrival>,
    departures: VecDeque<Departure>,
    /// As of the last [`Courier::deliver`].
    pub state: State,
}

/// What the reactor would otherwise ask its port.
#[derive(Clone, Copy, Default)]
pub struct State {
    pub counters: Counters,
    pub has_input: bool,
}

/// What each thread leaves for the other.
#[derive(Default)]
struct Desk {
    arrivals: Vec<Arrival>,
    turns_ahead: u8,
    state: State,
    departures: VecDeque<Departure>,
    from_links: Vec<LinkInput>,
    format: Format,
    is_recalled: bool,
}

enum Arrival {
    Message(Peer, Message),
    Hello(Peer, Format),
    Disconnect(Peer),
    BadPath(Peer, PathFault),
    /// The reactor keeps the links.
    ForLink(Peer, Message),
}

struct Departure {
    to: Peer,
    address: Option<SocketAddr>,
    message: Message,
}

fn lock(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().expect("nothing panics while it holds the desk")
}

impl Courier {
    /// Starts the thread, which wakes `reactor` whenever it has something for it.
    pub fn spawn(reactor: Waker) -> io::Result<Self> {
        let (mut poller, desk) = (Poller::new()?, Arc::<Mutex<Desk>>::default());
        let (waker, registry) = (poller.waker.clone(), poller.registry().try_clone()?);
        let ((lent, borrowed), (give_back, returned)) = (mpsc::channel(), mpsc::channel());
        let (arrivals, departures, address, format) = Default::default();
        let mut proxy =
            Proxy { desk: desk.clone(), reactor, arrivals, departures, address, format };
        thread::Builder::new().name("courier".into()).spawn(move || {
            for mut port in borrowed {
                while proxy.take_turn(&mut poller, &mut port) {}
                _ = give_back.send(port);
            }
        })?;
        let (arrivals, departures, state) = Default::default();
        Ok(Self { desk, waker, registry, lent, returned, arrivals, departures, state })
    }

    /// The port's events have gone to `own` until now.
    pub fn lend(&mut self, mut port: Port, own: &Registry) -> io::Result<()> {
        port.move_events(own, &self.registry)?;
        self.state = State::of(&port);
        lock(&self.desk).state = self.state;
        self.lent.send(port).map_err(|_| io::Error::other("the courier has ended"))
    }

    /// Waits for the courier's turn to end. What it has brought must still be [delivered](Self::deliver).
    pub fn recall(&mut self, own: &Registry) -> io::Result<Port> {
        self.ask_to_stop();
        let mut port = self.returned.recv().map_err(io::Error::other)?;
        port.move_events(&self.registry, own).map(|()| port)
    }

    pub fn handle_link(&self, input: LinkInput) {
        lock(&self.desk).from_links.push(input);
        self.waker.wake();
    }

    pub fn deliver(&mut self, now: Time, links: &mut Links, machine: &mut impl Machine) {
        let mut desk = lock(&self.desk);
        mem::swap(&mut desk.arrivals, &mut self.arrivals);
        let has_waited = mem::take(&mut desk.turns_ahead) == MAX_TURNS_AHEAD;
        self.state = desk.state;
        drop(desk);
        if has_waited {
            self.waker.wake();
        }
        for arrival in self.arrivals.drain(..) {
            match arrival {
                Arrival::Message(from, message) => machine.handle_message(now, from, message),
                Arrival::Hello(peer, newest) => machine.handle_hello(peer, newest),
                Arrival::Disconnect(peer) => machine.handle_disconnect(now, peer),
                Arrival::BadPath(peer, fault) => machine.handle_bad_path(peer, fault),
                Arrival::ForLink(to, message) => links.queue(to, machine.format(), message),
            }
        }
    }

    /// Takes all that the machine has to say.
    pub fn collect(&mut self, machine: &mut impl Machine) {
        while let Some((to, message)) = machine.poll_transmit() {
            self.departures.push_back(Departure { to, address: machine.address_of(to), message });
        }
        if !self.departures.is_empty() {
            let mut desk = lock(&self.desk);
            desk.format = machine.format();
            desk.departures.append(&mut self.departures);
            drop(desk);
            self.waker.wake();
        }
    }

    fn ask_to_stop(&self) {
        lock(&self.desk).is_recalled = true;
        self.waker.wake();
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.ask_to_stop();
    }
}

impl State {
    pub fn of(port: &Port) -> Self {
        Self { counters: port.endpoint.counters(), has_input: port.has_input() }
    }
}

/// Stands for the machine on the courier's thread.
struct Proxy {
    desk: Arc<Mutex<Desk>>,
    reactor: Waker,
    arrivals: Vec<Arrival>,
    departures: VecDeque<Departure>,
    /// That of the last departure's receiver, which is the only one that the transport asks for.
    address: Option<(Peer, SocketAddr)>,
    format: Format,
}

impl Proxy {
    /// Returns whether the port may stay. If not, everything that was left for it has been sent.
    fn take_turn(&mut self, poller: &mut Poller, port: &mut Port) -> bool {
        let deadline = match lock(&self.desk).turns_ahead {
            MAX_TURNS_AHEAD => Time::NEVER,
            _ if port.has_input() => Time(0),
            _ => port.endpoint.poll_timeout(),
        };
        let woke = poller.wait(deadline, Tempo::Prompt, |_, event| port.handle_event(event));
        let woke = woke.expect("its own descriptors stay valid");

        let mut desk = lock(&self.desk);
        mem::swap(&mut desk.departures, &mut self.departures);
        self.format = desk.format;
        let (from_links, may_stay) =
            (mem::take(&mut desk.from_links), !mem::take(&mut desk.is_recalled));
        let may_read = desk.turns_ahead < MAX_TURNS_AHEAD;
        drop(desk);

        port.follow_revocations(woke, self);
        from_links.into_iter().for_each(|input| port.handle_link(woke, input, self));
        if may_read {
            port.receive(woke, self);
        }
        let now = now();
        while let Some((to, message)) = port.endpoint.poll_link_message(now, self) {
            self.arrive(Arrival::ForLink(to, message));
        }
        self.pass_on();
        port.transmit(now);

        let mut desk = lock(&self.desk);
        desk.state = State::of(port);
        desk.turns_ahead += u8::from(may_read && !desk.arrivals.is_empty());
        may_stay
    }

    fn arrive(&mut self, arrival: Arrival) {
        self.arrivals.push(arrival);
        if self.arrivals.len() == LOT {
            self.pass_on();
        }
    }

    fn pass_on(&mut self) {
        if !self.arrivals.is_empty() {
            lock(&self.desk).arrivals.append(&mut self.arrivals);
            self.reactor.wake();
        }
    }
}

impl Machine for Proxy {
    fn handle_message(&mut self, _: Time, from: Peer, message: Message) {
        self.arrive(Arrival::Message(from, message));
    }

    fn handle_hello(&mut self, peer: Peer, newest: Format) {
        self.arrive(Arrival::Hello(peer, newest));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.arrive(Arrival::Disconnect(peer));
    }

    fn handle_bad_path(&mut self, peer: Peer, fault: PathFault) {
        self.arrive(Arrival::BadPath(peer, fault));
    }

    fn advance(&mut self, _: Time) {}

    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let Departure { to, address, message } = self.departures.pop_front()?;
        self.address = address.map(|it| (to, it));
        Some((to, message))
    }

    fn format(&self) -> Format {
        self.format
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        let (last, address) = self.address?;
        assert_eq!(peer, last);
        Some(address)
    }
}
