//! A reactor's end of the transport, with its socket. It can be lent to another thread.

use std::io;

use ballast_map::Time;
use ballast_transport::Endpoint;
use ballast_wire::Machine;
use mio::event::Event;
use mio::{Registry, Token};

use crate::Keyring;
use crate::crew::{Berth, Source};
use crate::net::{Input, LinkInput, Udp};

pub struct Port {
    pub endpoint: Endpoint,
    /// A monitor has none.
    udp: Option<Udp>,
    keyring: Keyring,
    revocations_seen: u64,
}

impl Port {
    pub fn new(endpoint: Endpoint, udp: Option<Udp>, keyring: Keyring) -> Self {
        Self { endpoint, udp, keyring, revocations_seen: 0 }
    }

    /// Has another thread hear of its datagrams.
    pub fn move_events(&mut self, from: &Registry, to: &Registry) -> io::Result<()> {
        self.udp.iter_mut().try_for_each(|udp| udp.move_events(from, to, Token(Udp::TOKEN)))
    }

    /// Has the thread's crew hear of them.
    pub fn join(&mut self, own: &Registry, berth: &Berth) -> io::Result<()> {
        let token = berth.token(Source::Datagrams);
        self.udp.iter_mut().try_for_each(|udp| udp.move_events(own, &berth.registry, token))
    }

    pub fn never_segment(&mut self) {
        self.udp.iter_mut().for_each(|udp| udp.sender.can_segment = false);
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.udp.iter_mut().for_each(|udp| udp.handle_event(event));
    }

    /// Whether [`Port::receive`] has work that no event will announce.
    pub fn has_input(&self) -> bool {
        self.udp.as_ref().is_some_and(Udp::has_input)
    }

    pub fn follow_revocations(&mut self, now: Time, machine: &mut impl Machine) {
        let revocations = self.keyring.revocations();
        if std::mem::replace(&mut self.revocations_seen, revocations) != revocations {
            self.endpoint.revoke(now, &self.keyring.revoked(), machine);
        }
    }

    pub fn handle_link(&mut self, now: Time, input: LinkInput, machine: &mut impl Machine) {
        match input {
            LinkInput::Message(from, message) => {
                self.endpoint.handle_link_message(now, from, message, machine)
            }
            LinkInput::Hello(peer, newest) => machine.handle_hello(peer, newest),
            LinkInput::Lost(peer) => self.endpoint.handle_link_loss(now, peer, machine),
        }
    }

    /// Takes a turn's datagrams, and then runs the timers that they have not made needless.
    pub fn receive(&mut self, now: Time, machine: &mut impl Machine) {
        let Self { endpoint, udp, .. } = self;
        if let Some(udp) = udp {
            udp.receive(|input, sink| match input {
                Input::Datagram(from, bytes) => {
                    endpoint.handle_datagram(now, (from, bytes), machine, sink)
                }
                Input::Unreachable(quoted) => endpoint.handle_unreachable(now, quoted, machine),
            });
        }
        endpoint.advance(now, machine);
    }

    pub fn transmit(&mut self, now: Time) {
        if let Some(udp) = &mut self.udp {
            self.endpoint.transmit(now, &mut udp.sender);
            udp.sender.flush();
            udp.sender.sweep(now);
        }
    }
}
