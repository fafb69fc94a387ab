//! One lane of a gateway, as a state machine.
#![allow(unused_variables)]

mod guest;
mod stats;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ballast_map::{Map, MonitorId, Peer, Time};
use ballast_wire::{Machine, Message};

pub use guest::{
    Answer, ClientId, Command, CommandError, Event, Extent, MOST_BYTES, Opened, Segment, Ticket,
};
pub use stats::{Counters, Traffic, VolumeStats};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// Drawn at random at each start.
    pub nonce: u64,
}

/// Every call below is an input: call [`Machine::advance`] after a batch of them, then drain
/// [`Machine::poll_transmit`] and [`Gateway::poll_event`].
pub struct Gateway {}

impl Gateway {
    pub fn new(config: Config) -> Self {
        todo!()
    }
    /// Whether it has an incarnation and a map with groups.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    pub fn list(&mut self, now: Time) -> Ticket {
        todo!()
    }
    pub fn describe(&mut self, now: Time, name: &str) -> Ticket {
        todo!()
    }
    /// Answered by [`Event::Opened`].
    pub fn open(&mut self, now: Time, name: &str) -> ClientId {
        todo!()
    }
    /// No more events come for `client`. Its writes that are under way are seen through.
    pub fn close(&mut self, now: Time, client: ClientId) {
        todo!()
    }
    /// Answered by [`Event::Completed`], in any order.
    pub fn submit(&mut self, now: Time, client: ClientId, tag: u64, command: Command) {
        todo!()
    }
    /// Whether to take more commands from `client`. If not, ask again after its next completion.
    pub fn has_room(&self, client: ClientId) -> bool {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Whether every volume has been drained and detached, so that stopping is clean.
    pub fn is_idle(&self) -> bool {
        todo!()
    }
    pub fn volumes(&self) -> impl Iterator<Item = (&str, &VolumeStats)> {
        std::iter::empty()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    pub fn map(&self) -> &Map {
        todo!()
    }
}

impl Machine for Gateway {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        todo!()
    }
    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        todo!()
    }
    fn advance(&mut self, now: Time) {
        todo!()
    }
    fn poll_timeout(&self) -> Time {
        todo!()
    }
    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        todo!()
    }
    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        todo!()
    }
}
