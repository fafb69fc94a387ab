//! Runs the real transport between a process's machine and the network, where [`Spec::datagrams`]
//! asks for it. The network then loses, repeats and delays sealed packets, and not whole messages.
//!
//! [`Spec::datagrams`]: super::Spec::datagrams

use std::net::SocketAddr;
use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{Format, Peer, Time};
use ballast_transport::{Config, Counters, Endpoint, Path, Sink};
use ballast_wire::{Machine, Message, PathFault};

use super::process::Input;
use super::seats::refuses_once_vacated;
use super::spec::peer_at;
use super::{Cluster, Due};
use crate::meter;

/// A process's spare ports lie this far apart, above its main one.
const PORT_STEP: u16 = 2048;
const FIRST_PORT: u16 = 7000;

fn port_of_flow(main: SocketAddr, flow: u8) -> SocketAddr {
    SocketAddr::new(main.ip(), main.port() + u16::from(flow) * PORT_STEP)
}

/// The main address, and the flow.
fn split(address: SocketAddr) -> (SocketAddr, u8) {
    let flow = address.port().saturating_sub(FIRST_PORT) / PORT_STEP;
    (SocketAddr::new(address.ip(), address.port() - flow * PORT_STEP), flow.exact())
}

/// A datagram, or word that one found nobody listening.
#[derive(Clone)]
pub(super) struct Packet {
    from: SocketAddr,
    to: SocketAddr,
    bytes: Vec<u8>,
    is_returned: bool,
}

/// A process's end of the transport, and what that has sealed in this turn.
pub(super) struct Transport {
    endpoint: Endpoint,
    sealed: Sealed,
    /// Empty between turns. It changes places with the inbox, so that neither is allocated again.
    opened: Vec<Input>,
}

struct Sealed {
    max_datagram: usize,
    /// Each with its place in `bytes`, which is used again in every turn, as a real socket's is.
    datagrams: Vec<(Path, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Sink for Sealed {
    fn max_datagram(&mut self, _: SocketAddr) -> usize {
        self.max_datagram
    }

    fn reserve(&mut self, to: Path, len: usize) -> &mut [u8] {
        let start = self.datagrams.last().map_or(0, |(_, last)| last.end);
        self.datagrams.push((to, start..start + len));
        self.bytes.resize(self.bytes.len().max(start + len), 0);
        &mut self.bytes[start..][..len]
    }
}

/// Stands in for the machine, so that the simulator sees every message that passes.
#[derive(Default)]
struct Tap {
    inputs: Vec<Input>,
    bad_path: Option<(Peer, PathFault)>,
    output: Option<(Peer, Message)>,
    address: Option<SocketAddr>,
    format: Format,
}

impl Machine for Tap {
    fn handle_message(&mut self, _: Time, from: Peer, message: Message) {
        self.inputs.push(Input::Message(from, message));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.inputs.push(Input::Disconnect(peer));
    }

    fn handle_bad_path(&mut self, peer: Peer, fault: PathFault) {
        self.bad_path = Some((peer, fault));
    }

    fn advance(&mut self, _: Time) {}

    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.output.take()
    }

    fn format(&self) -> Format {
        self.format
    }

    fn address_of(&self, _: Peer) -> Option<SocketAddr> {
        self.address
    }
}

impl Transport {
    pub fn poll_timeout(&self) -> Time {
        self.endpoint.poll_timeout()
    }

    /// Takes the machine's message, if any. Returns those that must go over links.
    pub fn send(
        &mut self,
        now: Time,
        output: &mut Option<(Peer, Message)>,
        address: Option<SocketAddr>,
        format: Format,
    ) -> Vec<(Peer, Message)> {
        let mut tap = Tap { output: output.take(), address, format, ..Tap::default() };
        std::iter::from_fn(|| self.endpoint.poll_link_message(now, &mut tap)).collect()
    }
}

impl Cluster {
    /// What the process's transport has done in its present life.
    pub fn transport_counters(&self, peer: impl Into<Peer>) -> Counters {
        let transport = self.processes[peer.into()].transport.as_ref();
        transport.map(|it| it.endpoint.counters()).unwrap_or_default()
    }

    pub(super) fn start_transport(&mut self, me: Peer) {
        let Some(max_datagram) = self.spec.datagrams else { return };
        let seed = (u128::from(self.dice.any()) << 64 | u128::from(self.dice.any())).to_le_bytes();
        // The host's wall clock may have been set back by up to a minute.
        let started = self.now.0 + self.dice.among(1..=60_000_000_000);
        let endpoint = Endpoint::new(Config { me, seed, started });
        let sealed = Sealed { max_datagram, datagrams: Vec::new(), bytes: Vec::new() };
        self.process(me).transport =
            Some(Box::new(Transport { endpoint, sealed, opened: Vec::new() }));
    }

    /// Replaces what the network has brought by what the transport makes of it.
    pub(super) fn open_inbox(&mut self, me: Peer, local: Time) {
        let process = &mut self.processes[me];
        let Some(Transport { endpoint, sealed, opened }) = process.transport.as_deref_mut() else {
            return;
        };
        let mut tap = Tap { inputs: std::mem::take(opened), ..Tap::default() };
        for input in process.inbox.drain(..) {
            let seen = tap.inputs.len();
            match input {
                Input::Packet(Packet { bytes, is_returned: true, .. }) => {
                    endpoint.handle_unreachable(local, &bytes, &mut tap);
                }
                Input::Packet(Packet { from, to, mut bytes, .. }) => {
                    let from = Path { flow: split(to).1, far: from };
                    meter::charge(me, || {
                        endpoint.handle_datagram(local, (from, &mut bytes), &mut tap, sealed)
                    });
                    for input in &tap.inputs[seen..] {
                        if let Input::Message(from, message) = input {
                            self.trace.message(self.now, *from, me, message, true);
                        }
                    }
                }
                Input::Message(from, message)
                    if !Endpoint::uses_datagrams(from, me)
                        || matches!(message, Message::Keys(_)) =>
                {
                    endpoint.handle_link_message(local, (from, 0), message, &mut tap);
                }
                Input::Disconnect(peer) => endpoint.handle_link_loss(local, peer, &mut tap),
                other => tap.inputs.push(other),
            }
        }
        meter::charge(me, || endpoint.advance(local, &mut tap));
        *opened = std::mem::replace(&mut process.inbox, tap.inputs);
        if let (Some((peer, fault)), Some(machine)) = (tap.bad_path, process.role.machine()) {
            machine.handle_bad_path(peer, fault);
        }
    }

    /// Sends what the transport has to say at the end of a turn.
    pub(super) fn send_datagrams(&mut self, me: Peer, local: Time) {
        let Some(transport) = self.process(me).transport.as_deref_mut() else { return };
        let linked = transport.send(local, &mut None, None, Format::default());
        let Transport { endpoint, sealed, .. } = transport;
        meter::charge(me, || endpoint.transmit(local, sealed));
        let copy = |(to, place): (_, Range<usize>)| (to, sealed.bytes[place].to_vec());
        for (Path { flow, far: to }, bytes) in
            sealed.datagrams.drain(..).map(copy).collect::<Vec<_>>()
        {
            assert!(flow == 0 || split(to).1 == 0, "a firewall passes nothing between spare ports");
            let from = port_of_flow(self.process(me).seat.address, flow);
            self.traffic.datagrams += 1;
            self.send_packet(Packet { from, to, bytes, is_returned: false });
        }
        linked.into_iter().for_each(|(to, message)| self.send(me, to, message));
    }

    fn send_packet(&mut self, packet: Packet) {
        let (ends, len) = ((peer_at(packet.from), peer_at(packet.to)), packet.bytes.len());
        let mut arrivals = self.network.carry_datagram(self.now, ends, len, &mut self.dice);
        let Some(delay) = self.network.fabric.pass(self.now, [packet.from, packet.to], len) else {
            return;
        };
        arrivals.iter_mut().for_each(|time| *time = *time + delay);
        let Some((last, others)) = arrivals.split_last() else { return };
        let packet = Box::new(packet);
        others.iter().for_each(|time| self.agenda.add(*time, Due::Packet(packet.clone())));
        self.agenda.add(*last, Due::Packet(packet));
    }

    pub(super) fn land(&mut self, packet: Packet) {
        let Packet { from, to, is_returned, .. } = packet;
        if self.network.cut_on(peer_at(from), peer_at(to), "").is_some() {
            return;
        }
        let receiver = self.process(peer_at(to));
        let (main, _) = split(to);
        let is_vacated = receiver.seat.address != main;
        let is_refused = if is_vacated { refuses_once_vacated(main) } else { receiver.powered };
        if receiver.is_up() && !is_vacated {
            self.give(peer_at(to), Input::Packet(packet));
        } else if is_refused && !is_returned {
            self.send_packet(Packet { from: to, to: from, is_returned: true, ..packet });
        }
    }
}
