//! The queue for large news of the map, which waits for [room on the link](crate::outflow).

use std::collections::{BTreeSet, VecDeque};

use ballast_map::Peer;

/// One turn in so many goes to a gateway if one waits, or nodes that keep asking would have them all.
const TURNS_IN_A_ROUND: u8 = 4;

/// Those who wait for large news.
#[derive(Default)]
pub struct Transfers {
    nodes: VecDeque<Peer>,
    gateways: VecDeque<Peer>,
    queued: BTreeSet<Peer>,
    /// How many nodes in a row have been served while a gateway waited.
    overtaken: u8,
}

impl Transfers {
    pub fn enqueue(&mut self, peer: Peer) {
        if self.queued.insert(peer) {
            let is_node = matches!(peer, Peer::Node(_));
            if is_node { &mut self.nodes } else { &mut self.gateways }.push_back(peer);
        }
    }

    /// A gateway that waits holds up its own tenants, and a node those of every gateway.
    pub fn first(&self) -> Option<Peer> {
        let node = self.nodes.front().filter(|_| self.overtaken + 1 < TURNS_IN_A_ROUND);
        node.or(self.gateways.front()).copied()
    }

    pub fn end_turn(&mut self) {
        let Some(peer) = self.first() else { return };
        self.queued.remove(&peer);
        if let Peer::Node(_) = peer {
            self.nodes.pop_front();
            if !self.gateways.is_empty() {
                self.overtaken += 1;
            }
        } else {
            self.gateways.pop_front();
            self.overtaken = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_keep_asking_leave_gateways_a_quarter_of_the_turns() {
        let mut transfers = Transfers::default();
        (0..3).for_each(|it| transfers.enqueue(ballast_map::NodeId(it).into()));
        (0..100).for_each(|number| {
            transfers.enqueue(ballast_map::GatewayId { number, lane: 0 }.into())
        });
        for _ in 0..400 {
            let peer = transfers.first().unwrap();
            transfers.end_turn();
            if let Peer::Node(_) = peer {
                transfers.enqueue(peer);
            }
        }
        assert_eq!(transfers.gateways.len(), 0);
    }
}
