//! Sockets, TLS, disks and timers: the only I/O.
//!
//! A daemon owns its loop. Each *turn*, [`Reactor::wait`] hands a [`Machine`](ballast_wire::Machine)
//! everything that has arrived, the daemon advances the machine, and [`Reactor::transmit`] sends
//! what it has to say, in one write for each peer. The busier a thread is, the more each turn holds,
//! so batching needs no timer.

mod clock;
mod courier;
mod disk;
pub mod fault;
mod mailbox;
mod marker;
mod net;
mod poller;
mod reactor;
mod relay;
mod signal;
pub mod trust;

pub use clock::{Preemption, now};
pub use disk::{Disk, DiskError, DiskQueue};
pub use mailbox::{Mailbox, Sender, Waker};
pub use marker::MarkerFile;
pub use mio::Interest;
pub use net::{Way, Ways};
pub use poller::Ready;
pub use reactor::{Reactor, ReactorConfig, ReactorError, raise_descriptor_limit};
pub use relay::{Relay, RelayCounts, RelayError};
pub use signal::StopSignal;
pub use trust::Keyring;
