//! A storage node, as a state machine.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ballast_map::{MonitorId, Peer, Time};
use ballast_store::Store;
use ballast_store::device::{Io, IoId, IoResult};
use ballast_wire::{Machine, Message};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub host: String,
    pub rack: String,
    pub address: SocketAddr,
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// Drawn at random at each start.
    pub nonce: u64,
}

pub struct Node {}

impl Node {
    pub fn new(config: Config, store: Store) -> Self {
        todo!()
    }
    pub fn poll_io(&mut self, now: Time) -> Option<Io> {
        todo!()
    }
    pub fn handle_io(&mut self, now: Time, id: IoId, result: IoResult) {
        todo!()
    }
    /// Asks the monitor to move the node's duties elsewhere before it stops.
    pub fn leave(&mut self, now: Time) {
        todo!()
    }
    pub fn has_left(&self) -> bool {
        todo!()
    }
    /// Why the monitor will not have this node, if it will not.
    pub fn rejection(&self) -> Option<&str> {
        todo!()
    }
    pub fn store(&self) -> &Store {
        todo!()
    }
    pub fn map(&self) -> &ballast_map::Map {
        todo!()
    }
    pub fn is_active(&self, group: ballast_map::GroupId) -> bool {
        todo!()
    }
}

impl Machine for Node {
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
