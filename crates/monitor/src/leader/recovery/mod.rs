//! Keeping the monitors' history provable, and going on once some of it or some data is lost.

pub(super) mod accept;
pub(super) mod outdated;
pub(super) mod receipts;
pub(super) mod remnants;
pub(super) mod vouching;

use ballast_map::Peer;
use ballast_wire::Signature;

use super::{Leader, World};
use crate::state::State;

pub(super) struct Recovery {
    pub evidence: outdated::Evidence,
    pub vouching: vouching::Vouching,
    pub acceptances: accept::Acceptances,
    pub receipts: receipts::Receipts,
    pub remnants: remnants::Remnants,
}

impl Recovery {
    pub fn new(term: u64, state: &State) -> Self {
        Self {
            evidence: outdated::Evidence::new(state),
            vouching: Default::default(),
            acceptances: accept::Acceptances::new(term),
            receipts: Default::default(),
            remnants: Default::default(),
        }
    }
}

impl Leader {
    pub(crate) fn hear_signature(&mut self, world: &World, from: Peer, seen: &Signature) {
        let state = world.state;
        match from {
            Peer::Node(node) => {
                self.recovery.vouching.hear(state, node, seen);
                if !self.recovery.vouching.awaits_all() {
                    self.review_vouching(world);
                }
            }
            Peer::Gateway(gateway) => self.recovery.evidence.hear_gateway(state, gateway, seen),
            Peer::Monitor(_) => {}
        }
    }

    pub(crate) fn review_vouching(&mut self, world: &World) {
        if self.recovery.vouching.review(world) {
            let lanes = self.subscribers().filter(|peer| matches!(peer, Peer::Gateway(_)));
            Vec::from_iter(lanes).into_iter().for_each(|lane| self.publisher.hurry(lane));
            self.has_news = true;
        }
    }
}
