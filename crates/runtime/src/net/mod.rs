//! The sockets beneath the transport: one for datagrams, and links of TCP and mutual TLS.
//!
//! A `connector` thread dials, accepts and shakes hands, which is slow, and passes each finished
//! `link` to the reactor's thread. There `links` decides which of them reaches each peer.

mod connector;
mod handshake;
mod link;
mod links;
pub mod socket;
mod udp;

pub use connector::{Connector, Switch};
pub use handshake::dial_and_wait;
pub use link::Link;
pub use links::{LinkInput, Links};
pub use udp::{Input, Udp};
