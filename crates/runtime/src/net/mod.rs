//! Links to peers: TCP, mutual TLS, a hello, then frames.
//!
//! A `greeter` thread dials, accepts and shakes hands, which is slow, and passes each finished
//! `link` to the reactor's thread. There `links` decides which of them reaches each peer.

mod greeter;
mod handshake;
mod link;
mod links;
mod negotiation;
mod records;
pub mod socket;
mod ways;

pub use greeter::{Greeter, share_of};
pub use links::Links;
pub use ways::{Way, Ways};
