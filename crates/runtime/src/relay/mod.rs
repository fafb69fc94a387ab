//! One connection between two hosts, shared by all their daemons.
//!
//! Among a thousand nodes each link is almost idle, so each message would be a packet, a TCP
//! acknowledgement and a wake-up of its own. A host may therefore run a [`Relay`]. Each daemon hands
//! it a whole turn's messages in one write, as a *parcel* for each peer, and the relay sends all that
//! its daemons have for another host down one *trunk*.
//!
//! The relay is a short cut for a link, and never a substitute. The link is still made, and it is
//! what says who the peer is and when the peer has died. Each end sends the other a key over it,
//! with which parcels are sealed, so a relay has no credential and can do no more than the network
//! could: lose, repeat or delay. Every exchange is safe under those.
//!
//! Nothing waits for anything else. A relay gives back a parcel that it cannot pass on, and
//! the sender uses the link, where TCP pushes back on that peer alone. A daemon whose relay is dead
//! or has stopped uses its links for everything; one that is merely behind is waited for.

mod hub;
mod parcel;
mod patience;
mod pipe;
mod postbox;
mod shortcut;

pub use hub::{Relay, RelayCounts, RelayError};
pub(crate) use parcel::{Kind, Parcel, parcels};
pub(crate) use postbox::Postbox;
pub(crate) use shortcut::Shortcut;
