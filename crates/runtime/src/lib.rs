//! Sockets, TLS, disks and timers: the only I/O.
//!
//! A daemon owns its loop. Each *turn*, [`Reactor::wait`] hands a [`Machine`](ballast_wire::Machine)
//! everything that has arrived, the daemon advances the machine, and [`Reactor::transmit`] sends
//! what it has to say, in one system call for all peers. The busier a thread is, the more each turn holds,
//! so batching needs no timer.

mod clock;
mod courier;
mod crew;
mod disk;
pub mod fault;
mod heap;
mod keepsake;
mod mailbox;
mod marker;
mod net;
mod poller;
mod port;
mod proofs;
mod reaches;
mod reactor;
mod signal;
pub mod trust;

pub use ballast_transport::{Counters, Kinds};
pub use clock::now;
pub use crew::{Call, Crew};
pub use disk::{Disk, DiskError, DiskQueue};
pub use heap::tune_heap;
pub use keepsake::Keepsake;
pub use mailbox::{Mailbox, Sender, Waker};
pub use marker::MarkerFile;
pub use mio::Interest;
pub use net::socket::use_short_packets;
pub use poller::{Ready, allow_polling};
pub use proofs::{ProofFile, ProofFiles};
pub use reaches::ReachFile;
pub use reactor::{Reactor, ReactorConfig, ReactorError, raise_descriptor_limit};
pub use signal::StopSignal;
pub use trust::Keyring;
