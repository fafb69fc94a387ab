//! Where each process listens, and what a node's file says of its machine.

use std::net::SocketAddr;

use ballast_map::Peer;

use super::spec::address_of;
use super::{Cluster, Dice};

/// What a process is started with. A change takes effect at its next start.
#[derive(Clone, Debug)]
pub struct Seat {
    /// Over the real transport, only the port may be changed.
    pub address: SocketAddr,
    /// In place of the one that the [`Spec`](super::Spec) gives.
    pub host: Option<String>,
    /// Likewise.
    pub rack: Option<String>,
}

impl Seat {
    pub(super) fn of(peer: Peer) -> Self {
        Self { address: address_of(peer), host: None, rack: None }
    }

    pub(super) fn apply_to(&self, config: ballast_node::Config) -> ballast_node::Config {
        let Self { address, host, rack } = self.clone();
        let (host, rack) = (host.unwrap_or(config.host), rack.unwrap_or(config.rack));
        ballast_node::Config { address, host, rack, ..config }
    }
}

/// Whether a datagram for an address that has been given up is refused, or meets only silence.
pub(super) fn refuses_once_vacated(address: SocketAddr) -> bool {
    address.port() % 4 != 1
}

impl Cluster {
    /// The seat of a process that is down, to be changed.
    pub fn seat(&mut self, peer: impl Into<Peer> + Copy) -> &mut Seat {
        assert!(!self.is_up(peer), "a process keeps its seat while it runs");
        &mut self.process(peer).seat
    }

    /// Gives a node or a gateway that is down an address that nobody has had.
    pub fn renumber(&mut self, peer: impl Into<Peer>) {
        let peer = peer.into();
        let address = &mut self.seat(peer).address;
        address.set_port(address.port() + 1);
        let address = *address;
        self.trace.note(self.now, format_args!("{peer} moves to {address}"));
    }

    /// From now on, half the restarts of nodes and gateways are at new addresses.
    pub fn renumber_at_restarts(&mut self, dice: Dice) {
        self.renumbering = Some(dice);
    }

    /// Whether any process has left its first address.
    pub fn has_renumbered(&self) -> bool {
        self.peers().any(|peer| self.processes[peer].seat.address != address_of(peer))
    }

    pub(super) fn renumber_by_chance(&mut self, peer: Peer) {
        if !matches!(peer, Peer::Monitor(_))
            && self.renumbering.as_mut().is_some_and(|dice| dice.chance(0.5))
        {
            self.renumber(peer);
        }
    }
}
