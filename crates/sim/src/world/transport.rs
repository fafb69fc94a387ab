//! Carries messages from one process's outputs to another's inputs, through the real framing.

use ballast_map::{Format, Peer, Time};
use ballast_transport::Endpoint;
use ballast_wire::{Message, frame};

use super::process::Input;
use super::{Cluster, Cut, Due, Notice, Program, Route, kind_of, previous};
use crate::check;
use crate::meter;

/// Sees each message as it leaves, with its sender and receiver, and may put a lie ahead of it.
pub type Forger = Box<dyn FnMut(Peer, Peer, &Message) -> Option<(Peer, Message)>>;

#[derive(Clone)]
pub(super) struct Parcel {
    from: Peer,
    /// The sender's.
    life: u64,
    to: Peer,
    kind: &'static str,
    bytes: usize,
    message: Message,
}

impl Cluster {
    /// Replaces any cut of the same route.
    pub fn cut(&mut self, route: Route, cut: Cut) {
        self.trace.note(self.now, format_args!("cut {route}"));
        self.network.cuts.insert(route, cut);
    }

    /// Ends the cut on a route, and delivers what it held.
    pub fn mend(&mut self, route: Route) {
        if self.network.cuts.remove(&route).is_some() {
            self.trace.note(self.now, format_args!("mend {route}"));
            for parcel in std::mem::take(&mut self.held) {
                self.agenda.add(self.now, Due::Arrival(parcel));
            }
        }
    }

    /// Cuts the process off from all others, both ways.
    pub fn isolate(&mut self, peer: impl Into<Peer> + Copy, cut: Cut) {
        self.cut(Route::out_of(peer), cut);
        self.cut(Route::towards(peer), cut);
    }

    /// Ends every cut.
    pub fn mend_all(&mut self) {
        let routes: Vec<Route> = self.network.cuts.keys().copied().collect();
        routes.into_iter().for_each(|route| self.mend(route));
    }

    /// Both ends are told that their link broke.
    pub fn break_link(&mut self, one: Peer, other: Peer) {
        self.trace.note(self.now, format_args!("reset the link between {one} and {other}"));
        self.send_reset(one, other);
        self.send_reset(other, one);
    }

    /// Asks for one [`Notice::Sent`], in place of any that is still awaited.
    pub fn watch(&mut self, route: Route) {
        self.watched = Some(route);
    }

    /// Hands `to` a message as if `from` had sent it, as whoever has stolen that credential can.
    pub fn inject(&mut self, from: impl Into<Peer>, to: impl Into<Peer>, message: Message) {
        let (from, to) = (from.into(), to.into());
        self.network.accept(from, to);
        self.give(to, Input::Message(from, message));
    }

    pub(super) fn transmit(&mut self, from: Peer, local: Time) {
        loop {
            let machine = self.process(from).role.machine().expect("it is up");
            let Some((to, message)) = meter::charge(from, || machine.poll_transmit()) else {
                break;
            };
            let (address, format) = (machine.address_of(to), machine.format());
            let is_datagram = self.travels_in_datagrams(from, to, &message);
            if !is_datagram && address.is_none() && !self.network.is_linked(from, to) {
                continue;
            }
            let message = if is_datagram { self.observe(from, to, message).0 } else { message };
            match self.process(from).transport.as_mut() {
                Some(transport) if is_datagram || !Endpoint::uses_datagrams(from, to) => {
                    let mut output = Some((to, message));
                    let linked =
                        meter::charge(from, || transport.send(local, &mut output, address, format));
                    linked.into_iter().for_each(|(to, message)| self.send(from, to, message));
                }
                _ => self.send(from, to, message),
            }
        }
        self.send_datagrams(from, local);
    }

    fn format_of(&mut self, peer: Peer) -> Format {
        self.process(peer).role.machine().expect("it is up").format()
    }

    /// A sealed packet hides its messages, so one that a cut picks by its kind travels whole.
    fn travels_in_datagrams(&self, from: Peer, to: Peer, message: &Message) -> bool {
        self.spec.datagrams.is_some()
            && Endpoint::uses_datagrams(from, to)
            && (self.network.cuts.is_empty()
                || self.network.cut_on(from, to, kind_of(message))
                    == self.network.cut_on(from, to, ""))
    }

    /// Counts and checks a message as it leaves its machine. Returns it with its kind and size.
    fn observe(
        &mut self,
        from: Peer,
        to: Peer,
        mut message: Message,
    ) -> (Message, &'static str, usize) {
        if self.program_of(from) == Program::Previous {
            previous::backdate(&mut message);
        }
        let kind = kind_of(&message);
        let format = self.format_of(from);
        let (message, bytes) = reframe(format, message, &mut self.frame);
        // Its receiver may go back to the previous release before it arrives.
        if !self.on_previous.is_empty() {
            previous::read_frame(&self.frame, bytes::Bytes::new());
        }
        self.traffic.count_sent(from, kind, bytes);
        check::message(self, from, to, &message);
        if self.watched.take_if(|route| route.matches(from, to, kind)).is_some() {
            self.notices.push_back(Notice::Sent { from, to });
        }
        (message, kind, bytes)
    }

    pub(super) fn send(&mut self, from: Peer, to: Peer, message: Message) {
        let (message, kind, bytes) = self.observe(from, to, message);
        let life = self.process(from).life;
        let parcel = Box::new(Parcel { from, life, to, kind, bytes, message });
        if let Some((from, message)) =
            self.forger.as_mut().and_then(|it| it(from, to, &parcel.message))
        {
            let life = self.process(from).life;
            let lie = Parcel { from, life, to, kind, bytes, message };
            self.agenda.add(self.now, Due::Arrival(Box::new(lie)));
        }
        let arrivals = self.network.carry(self.now, (from, to), bytes, &mut self.dice);
        let Some((last, others)) = arrivals.split_last() else { return self.lose(&parcel) };
        others.iter().for_each(|time| self.agenda.add(*time, Due::Arrival(parcel.clone())));
        self.agenda.add(*last, Due::Arrival(parcel));
    }

    pub(super) fn arrive(&mut self, parcel: Box<Parcel>) {
        let Parcel { from, life, to, kind, bytes, .. } = *parcel;
        match self.network.cut_on(from, to, kind) {
            Some(Cut::Holds) => return self.held.push(parcel),
            Some(Cut::Drops) => return self.lose(&parcel),
            None => {}
        }
        let receiver = self.process(to);
        if !receiver.is_up() {
            if receiver.powered {
                self.send_reset(from, to);
            }
            return self.lose(&parcel);
        }
        // What a dead process left in its buffers may or may not get out.
        if self.process(from).life != life && self.dice.chance(0.5) {
            return self.lose(&parcel);
        }
        // No real link outlives a restore, which stops both its ends. Other messages may come late all
        // the same, but a map is true proof that the inventories are out of date, and rightly stops it.
        if life < self.process(from).restored_life && matches!(parcel.message, Message::Map(_)) {
            return self.lose(&parcel);
        }
        self.traffic.count_received(to, kind, bytes);
        self.trace.message(self.now, from, to, &parcel.message, true);
        self.network.accept(from, to);
        self.greet(from, to);
        self.give(to, Input::Message(from, parcel.message));
    }

    /// A link has no beginning here, so its hello comes before each of its messages.
    fn greet(&mut self, from: Peer, to: Peer) {
        let is_previous = self.program_of(from) == Program::Previous;
        let newest = if is_previous { previous::PREVIOUS_FORMAT } else { Format::NEWEST };
        if !Endpoint::uses_datagrams(from, to)
            && let Some(machine) = self.process(to).role.machine()
        {
            machine.handle_hello(from, newest);
        }
    }

    fn lose(&mut self, parcel: &Parcel) {
        self.trace.message(self.now, parcel.from, parcel.to, &parcel.message, false);
    }

    pub(super) fn send_reset(&mut self, at: Peer, by: Peer) {
        let life = self.process(at).life;
        let due = self.now + self.network.latency.draw(&mut self.dice);
        self.agenda.add(due, Due::Reset { at, life, by });
    }

    pub(super) fn reset_link(&mut self, at: Peer, life: u64, by: Peer) {
        let gets_through = self.network.cut_on(by, at, "").is_none();
        if gets_through && self.process(at).life == life && self.network.is_linked(at, by) {
            self.network.unlink(at, by);
            self.give(at, Input::Disconnect(by));
        }
    }
}

/// The message as it would come out of a socket, and its size. Maps stay shared, to save memory.
fn reframe(format: Format, message: Message, head: &mut Vec<u8>) -> (Message, usize) {
    let shared = matches!(message, Message::Map(_)).then(|| message.clone());
    head.clear();
    let payload = frame::encode(format, message, head);
    let bytes = head.len() + payload.len();
    let (format, head) = (frame::format_of(head), &head[frame::PREFIX_LEN..]);
    let decode = || frame::decode(format, head, payload).expect("it was encoded");
    (shared.unwrap_or_else(decode), bytes)
}
