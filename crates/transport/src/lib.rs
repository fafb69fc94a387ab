//! How messages travel between processes, without the I/O.
//!
//! Gateways and nodes exchange sealed datagrams, as a rule from one socket each, and with no connection. The
//! monitors are reached over TLS links, which also hand out the keys for those datagrams. An
//! [`Endpoint`] stands between a [`Machine`](ballast_wire::Machine) and both. The daemons and the
//! simulator drive the same one.
//!
//! | module | its concern |
//! | --- | --- |
//! | `endpoint` | what goes which way, and what a datagram may change |
//! | `sessions`, `timers` | all peers: their timers, and the sum of their memory |
//! | `session`, `expectation` | one peer: what to send, and who notices a loss |
//! | `outgoing`, `incoming` | the two halves of a session, each an ordered stream of `frames` |
//! | `congestion`, `probing`, `reordering` | how much may be in flight, when to ask what became of it, and when it is lost |
//! | `flows`, `narrowness` | what is assumed of the path to a peer, and when that is given up |
//! | `packet`, `cipher` | a datagram's format, and its seal |
//! | `keys`, `directory` | getting keys, and handing them out at a monitor |

#![deny(clippy::disallowed_methods)]

mod aes;
mod assembler;
pub mod budget;
mod cipher;
mod congestion;
mod directory;
mod endpoint;
mod expectation;
mod flows;
mod frames;
mod incoming;
mod keys;
mod kinds;
mod narrowness;
mod outgoing;
mod packet;
mod probing;
mod reordering;
mod session;
mod sessions;
mod timers;

use std::net::SocketAddr;

pub use assembler::Assembler;
pub use endpoint::{Config, Endpoint};
pub use flows::{FLOWS, Path};
pub use kinds::Kinds;
pub use packet::{MAX_DATAGRAM, MIN_DATAGRAM};

/// Where an [`Endpoint`] puts its datagrams.
pub trait Sink {
    /// The longest datagram that the route to `to` carries in one packet.
    fn max_datagram(&mut self, to: SocketAddr) -> usize;

    /// Room for one datagram, which is sent once the caller has filled it.
    fn reserve(&mut self, path: Path, len: usize) -> &mut [u8];

    /// The last datagram is not to be joined with the next, in a run that the kernel or the card cuts up.
    fn end_run(&mut self) {}
}

/// How many paths do without each thing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::AddAssign)]
pub struct Fallbacks {
    /// Their main flow.
    pub rerouted: u64,
    /// Long packets.
    pub short: u64,
    /// Runs.
    pub unsegmented: u64,
}

/// What an [`Endpoint`] has done since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::AddAssign)]
pub struct Counters {
    /// Messages that it has handed to the machine.
    pub delivered: u64,
    /// Datagrams of every kind.
    pub sent: u64,
    /// Those that repeated bytes which the peer had reported missing.
    pub resent: u64,
    /// Those that only asked what the peer had received.
    pub probes: u64,
    /// Messages that were dropped because too much waited for their peer.
    pub dropped: u64,
    /// How often a key was asked of a node itself, at the price of a TLS handshake.
    pub handshakes: u64,
    /// What has been given up on the paths that are in use now.
    pub paths: Fallbacks,
    /// The messages that it has sent, and those that monitors have sent it.
    pub kinds: Kinds,
}
