//! How one end of a link tells the other that it can also be reached through its host's relay.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub relay: SocketAddr,
    pub slot: Slot,
    /// Seals what is sent there, so that relays need not be trusted.
    pub secret: [u8; 32],
}

/// One link of one daemon, as its relay knows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub postbox: u64,
    pub link: u32,
    /// Tells the link from earlier ones that had the same number.
    pub generation: u32,
}

impl fmt::Debug for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Offer").field("relay", &self.relay).finish_non_exhaustive()
    }
}
