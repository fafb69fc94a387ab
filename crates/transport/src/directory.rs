//! The nodes' secrets, at a monitor, so that one TLS link gives a peer its tickets for every node.
//!
//! It is only a cache, and is kept in memory alone. A peer that finds nothing here asks the node.
//!
//! When a node restarts, its new ticket travels ahead of the next message for each peer. So it
//! arrives before the map that brings the node back, and no request waits for a monitor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::keys::{KeyMessage, Secret, Ticket};
use rustc_hash::FxHashMap;

use crate::cipher::ticket_key;
use crate::packet::Name;

/// The most nodes that one question may name.
pub(crate) const MAX_WANTED: usize = 16;

/// A question costs more to answer than to ask. So a credential pays this for each, from its savings.
const PRICE: Duration = Duration::from_millis(1);
const MAX_SAVINGS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Directory {
    deposits: BTreeMap<NodeId, Deposit>,
    /// Counts deposits.
    version: u64,
    /// The nodes whose secrets were new when they were deposited, by version.
    news: BTreeMap<u64, NodeId>,
    holders: FxHashMap<Peer, Holder>,
    /// When each credential will have paid for its questions.
    paid_at: FxHashMap<Peer, Time>,
}

struct Deposit {
    secret: Secret,
    node_serial: u64,
    version: u64,
}

/// A node or a lane that has a link to this monitor.
struct Holder {
    name: Name,
    serial: u64,
    /// It has been sent every ticket up to this version.
    answered: u64,
    /// And the news up to this one.
    told: u64,
}

impl Holder {
    fn tickets<'a>(
        &self,
        is_answer: bool,
        deposits: impl Iterator<Item = (&'a NodeId, &'a Deposit)>,
    ) -> KeyMessage {
        let issue = |(&node, &Deposit { secret, node_serial, .. }): (_, &Deposit)| {
            let key = ticket_key(&secret, self.name, self.serial);
            Ticket { node, node_serial, secret: secret.id, key }
        };
        let tickets = deposits.map(issue).collect();
        KeyMessage::Tickets { is_answer, holder_serial: self.serial, tickets }
    }
}

impl Directory {
    /// Some message has come from `peer`, which showed the certificate `serial`.
    pub fn hear(&mut self, peer: Peer, serial: u64) {
        if let Some(name) = Name::of(peer) {
            let new = Holder { name, serial, answered: 0, told: self.version };
            self.holders.entry(peer).or_insert(new).serial = serial;
        }
    }

    /// Returns any answer.
    pub fn handle(&mut self, now: Time, from: Peer, message: KeyMessage) -> Option<KeyMessage> {
        let holder = self.holders.get_mut(&from)?;
        match (from, message) {
            (Peer::Node(node), KeyMessage::Deposit { secret, is_new }) => {
                self.version += 1;
                let deposit = Deposit { secret, node_serial: holder.serial, version: self.version };
                if let Some(old) = self.deposits.insert(node, deposit) {
                    self.news.remove(&old.version);
                }
                self.news.extend(is_new.then_some((self.version, node)));
                None
            }
            (_, KeyMessage::Want(nodes)) if nodes.len() <= MAX_WANTED => {
                let paid_at = self.paid_at.entry(from.credential()).or_default();
                if *paid_at - now >= MAX_SAVINGS {
                    return None;
                }
                *paid_at = now.max(*paid_at) + PRICE;
                let known = holder.answered;
                (holder.answered, holder.told) = (self.version, self.version);
                let is_due = |(node, deposit): &(&NodeId, &Deposit)| {
                    deposit.version > known || nodes.contains(node)
                };
                Some(holder.tickets(true, self.deposits.iter().filter(is_due)))
            }
            _ => None,
        }
    }

    /// The tickets for the nodes that have started since `peer` was last told.
    pub fn take_news(&mut self, peer: Peer) -> Option<KeyMessage> {
        let holder = self.holders.get_mut(&peer)?;
        let told = std::mem::replace(&mut holder.told, self.version);
        let mut nodes = self.news.range(told + 1..).map(|(_, node)| node).peekable();
        nodes.peek()?;
        Some(holder.tickets(false, nodes.filter_map(|node| self.deposits.get_key_value(node))))
    }

    pub fn handle_link_loss(&mut self, peer: Peer) {
        self.holders.remove(&peer);
    }

    /// A node that is out of touch cannot replace a secret that a revoked monitor knew.
    pub fn revoke(&mut self, serials: &BTreeSet<u64>) {
        self.deposits.retain(|node, deposit| {
            !serials.contains(&deposit.node_serial) && self.holders.contains_key(&(*node).into())
        });
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::GatewayId;

    use super::*;

    #[test]
    fn a_gateway_s_lanes_share_one_ration_of_questions() {
        let mut directory = Directory::default();
        let mut answers = |now, number, lane| {
            let from = Peer::Gateway(GatewayId { number, lane });
            directory.hear(from, 1);
            let ask = |_: &u32| directory.handle(now, from, KeyMessage::Want(Vec::new())).is_some();
            (0..2000).filter(ask).count()
        };
        let (start, later) = (Time(0), Time(0) + MAX_SAVINGS);
        assert_eq!([answers(start, 1, 0), answers(start, 1, 1)], [1000, 0]);
        assert_eq!([answers(start, 2, 0), answers(later, 1, 1)], [1000, 1000]);
    }
}
