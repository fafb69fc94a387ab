//! Who follows the map. Their fronts send it, once the sequencer has weighed what each has seen.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Epoch, NodeId, Peer, Time};
use ballast_wire::{Budget, MapMessage, Message, Price, Signature};
use rustc_hash::FxHashMap;

use super::{Leader, World};
use crate::front::Notice;

/// Telling a node's hundreds of neighbours of its leave is two hops quicker than having it tell them, but
/// the fronts cannot do that thousands of times a second.
const TELLING_NEIGHBOURS: Price = Price::one_in(Duration::from_millis(20), 32);
/// A node that has asked for its own leave so lately is running.
const LATELY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Subscribers {
    /// The epoch of the map that each last said it had.
    have: BTreeMap<Peer, Epoch>,
    /// When each node last asked for a leave.
    pub askers: FxHashMap<NodeId, Time>,
    telling: Budget,
}

impl Subscribers {
    pub fn admit(&mut self, world: &mut World, peer: Peer, have: Epoch, lost: bool) {
        self.have.insert(peer, have);
        world.fronts.tell(peer, Notice::Admit(peer, have, lost));
    }

    pub fn remove(&mut self, peer: Peer) {
        self.have.remove(&peer);
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = Peer> {
        self.have.keys().copied()
    }

    /// Whether `node` has said that it holds a map, however old.
    pub fn has_map(&self, node: NodeId) -> bool {
        self.have.get(&node.into()).is_some_and(|have| *have > Epoch(0))
    }
}

impl Leader {
    /// Whether `node`, whose leave has just been recorded, is to be the only one who is told at once.
    pub fn is_herald(&mut self, node: NodeId) -> bool {
        let (now, Subscribers { askers, telling, .. }) = (self.clock.1, &mut self.subscribers);
        let is_running = askers.remove(&node).is_some_and(|asked| now - asked < LATELY);
        is_running && !telling.take(now, TELLING_NEIGHBOURS)
    }

    /// A front has answered this poll already.
    pub fn handle_polled(&mut self, world: &World, peer: Peer, have: Epoch, seen: Arc<Signature>) {
        let poll = Message::Map(MapMessage::Subscribe { have, lost: false, seen });
        if let Peer::Node(node) = peer
            && self.weigh_evidence(world, node, &poll)
        {
            self.subscribers.have.insert(peer, have);
        }
    }

    /// `peer` has been `sent` so much of the map, and the rest is large news.
    pub fn handle_want(&mut self, peer: Peer, sent: Epoch) {
        self.transfers.enqueue(peer, sent);
    }
}
