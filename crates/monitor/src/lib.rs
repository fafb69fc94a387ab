//! A monitor, as a state machine.

pub mod admin;
mod durable;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ballast_map::{FailureDomain, Map, MonitorId, Peer, Time};
use ballast_wire::{Machine, Message};

pub use durable::{Save, Stored, StoredError};

#[derive(Clone, Debug)]
pub struct Config {
    pub id: MonitorId,
    /// The monitors to ask at start, this one included. Once it has a map, that names them.
    pub monitors: BTreeMap<MonitorId, admin::MonitorInfo>,
    /// Drawn afresh at each start. A new cluster's secret comes from it.
    pub seed: [u8; 32],
    /// Milliseconds since 1970 at `Time(0)`. Only events and join tokens use it.
    pub unix_ms_at_zero: u64,
    /// Used only to make a new cluster.
    pub founding: Founding,
}

#[derive(Clone, Copy, Debug)]
pub struct Founding {
    /// The groups are made once this many nodes have joined, or if zero, once nodes stop joining.
    pub expected_nodes: u32,
    pub failure_domain: FailureDomain,
    /// Groups split whenever that leaves the average node with no more copies than this.
    pub most_copies_per_node: u32,
}

impl Default for Founding {
    fn default() -> Self {
        Self { expected_nodes: 0, failure_domain: FailureDomain::Host, most_copies_per_node: 180 }
    }
}

pub struct Monitor(Map);

impl Stored {
    /// The disk of the first monitor of a cluster that starts again from a backup.
    pub fn restore(_backup: &[u8], _config: &Config) -> Result<Self, StoredError> {
        Err(StoredError::Damaged)
    }
}

impl Monitor {
    pub fn new(_config: Config, _stored: Stored, _now: Time) -> Result<Self, StoredError> {
        Ok(Self(Map::default()))
    }

    /// The next write. No other is offered until [`Monitor::handle_saved`].
    pub fn poll_save(&mut self) -> Option<Save> {
        None
    }

    pub fn handle_saved(&mut self, _now: Time) {}

    pub fn handle_admin(&mut self, _now: Time, _key: admin::Key, _request: admin::Request) {}

    pub fn poll_admin(&mut self) -> Option<(admin::Key, admin::Answer)> {
        None
    }

    pub fn map(&self) -> &Map {
        &self.0
    }

    pub fn state(&self) -> admin::MonitorState {
        admin::MonitorState::CatchingUp
    }
}

impl Machine for Monitor {
    fn handle_message(&mut self, _: Time, _: Peer, _: Message) {}
    fn handle_disconnect(&mut self, _: Time, _: Peer) {}
    fn advance(&mut self, _: Time) {}
    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }
    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        None
    }
    fn address_of(&self, _: Peer) -> Option<SocketAddr> {
        None
    }
}
