//! The nodes' secrets, at a monitor, so that one TLS link gives a peer its tickets for every node.
//!
//! It is only a cache, and is kept in memory alone. A peer that finds nothing here asks the node.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{NodeId, Peer};
use ballast_wire::keys::{KeyMessage, Secret, Ticket};
use rustc_hash::FxHashMap;

use crate::cipher::ticket_key;
use crate::packet::Name;

/// The most nodes that one question may name.
pub(crate) const MAX_WANTED: usize = 16;

#[derive(Default)]
pub(crate) struct Directory {
    deposits: BTreeMap<NodeId, Deposit>,
    /// Counts deposits.
    version: u64,
    /// The version at which each linked peer was last answered.
    answered: FxHashMap<Peer, u64>,
}

struct Deposit {
    secret: Secret,
    node_serial: u64,
    version: u64,
}

impl Directory {
    /// Takes a message from the holder of the certificate `serial`, and returns any answer.
    pub fn handle(&mut self, from: Peer, serial: u64, message: KeyMessage) -> Option<KeyMessage> {
        match (from, message) {
            (Peer::Node(node), KeyMessage::Deposit(secret)) => {
                self.version += 1;
                let deposit = Deposit { secret, node_serial: serial, version: self.version };
                self.deposits.insert(node, deposit);
                None
            }
            (_, KeyMessage::Want(nodes)) if nodes.len() <= MAX_WANTED => {
                let holder = Name::of(from)?;
                let known = self.answered.insert(from, self.version).unwrap_or(0);
                let is_due = |(node, deposit): &(&NodeId, &Deposit)| {
                    deposit.version > known || nodes.contains(node)
                };
                let issue = |(&node, &Deposit { secret, node_serial, .. }): (_, &Deposit)| {
                    let key = ticket_key(&secret, holder, serial);
                    Ticket { node, node_serial, secret: secret.id, key }
                };
                let tickets = self.deposits.iter().filter(is_due).map(issue).collect();
                Some(KeyMessage::Tickets { holder_serial: serial, tickets })
            }
            _ => None,
        }
    }

    pub fn handle_link_loss(&mut self, peer: Peer) {
        self.answered.remove(&peer);
    }

    pub fn revoke(&mut self, serials: &BTreeSet<u64>) {
        self.deposits.retain(|_, deposit| !serials.contains(&deposit.node_serial));
    }
}
