//! The nodes' secrets, at a monitor, so that one TLS link gives a peer all its tickets.
//!
//! A lane may use any node, and is given every ticket. A node has only a few hundred neighbours, and is
//! given those that it names.
//!
//! It is only a cache, and is kept in memory alone. A peer that finds nothing here asks the node.
//!
//! When a node restarts, its new ticket travels ahead of the next message for each peer. So it
//! arrives before the map that brings the node back, and no request waits for a monitor. Only those that
//! start together are not told of each other, or a cold start would be news to everyone about everyone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::keys::{KeyMessage, Secret, Ticket};
use rustc_hash::FxHashMap;

use crate::cipher::ticket_key;
use crate::packet::Name;

/// The most nodes that one question may name.
pub(crate) const MAX_WANTED: usize = 1024;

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
    /// Those of them that took the place of an earlier one.
    restarts: BTreeMap<u64, NodeId>,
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
    /// It has only just started, and so has no tickets. A lane is new until it asks for them.
    is_new: bool,
}

/// Tickets that have yet to be worked out. That takes long, so it is done without the directory's lock.
pub(crate) struct Owed {
    holder: (Name, u64),
    unknown: Vec<NodeId>,
    secrets: Vec<(NodeId, u64, Secret)>,
}

impl Owed {
    pub fn issue(self) -> KeyMessage {
        let Self { holder: (name, holder_serial), unknown, secrets } = self;
        let issue = |(node, node_serial, secret)| {
            let key = ticket_key(&secret, name, holder_serial);
            Ticket { node, node_serial, secret: secret.id, key }
        };
        let tickets = secrets.into_iter().map(issue).collect();
        KeyMessage::Tickets { unknown, holder_serial, tickets }
    }
}

/// One directory for all of a monitor's threads.
#[derive(Clone, Default)]
pub(crate) struct SharedDirectory(Arc<Mutex<Directory>>);

impl SharedDirectory {
    pub fn lock(&self) -> MutexGuard<'_, Directory> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Holder {
    fn tickets<'a>(
        &self,
        unknown: Vec<NodeId>,
        deposits: impl Iterator<Item = (&'a NodeId, &'a Deposit)>,
    ) -> Owed {
        let secrets = deposits.map(|(&node, it)| (node, it.node_serial, it.secret)).collect();
        Owed { holder: (self.name, self.serial), unknown, secrets }
    }
}

impl Directory {
    /// Some message has come from `peer`, which showed the certificate `serial`.
    pub fn hear(&mut self, peer: Peer, serial: u64) {
        if let Some(name) = Name::of(peer) {
            let new = Holder { name, serial, answered: 0, told: self.version, is_new: false };
            self.holders.entry(peer).or_insert(new).serial = serial;
        }
    }

    /// `lane` has asked to boot.
    pub fn hear_new_lane(&mut self, lane: Peer) {
        self.holders.entry(lane).and_modify(|holder| holder.is_new = holder.answered == 0);
    }

    /// Returns any answer.
    pub fn handle(&mut self, now: Time, from: Peer, message: KeyMessage) -> Option<Owed> {
        let holder = self.holders.get_mut(&from)?;
        match (from, message) {
            (Peer::Node(node), KeyMessage::Deposit { secret, is_new }) => {
                self.version += 1;
                holder.is_new = is_new;
                let deposit = Deposit { secret, node_serial: holder.serial, version: self.version };
                if let Some(old) = self.deposits.insert(node, deposit) {
                    self.news.remove(&old.version);
                    self.restarts.remove(&old.version);
                    self.restarts.extend(is_new.then_some((self.version, node)));
                }
                self.news.extend(is_new.then_some((self.version, node)));
                None
            }
            (_, KeyMessage::Want(mut nodes)) if nodes.len() <= MAX_WANTED => {
                let paid_at = self.paid_at.entry(from.credential()).or_default();
                if *paid_at - now >= MAX_SAVINGS {
                    return None;
                }
                *paid_at = now.max(*paid_at) + PRICE;
                nodes.sort_unstable();
                nodes.dedup();
                let unknown = nodes.iter().filter(|node| !self.deposits.contains_key(node));
                let unknown = unknown.copied().collect();
                if let Peer::Node(_) = from {
                    let named = nodes.iter().filter_map(|node| self.deposits.get_key_value(node));
                    return Some(holder.tickets(unknown, named));
                }
                let known = holder.answered;
                (holder.answered, holder.told, holder.is_new) = (self.version, self.version, false);
                let is_due = |(node, deposit): &(&NodeId, &Deposit)| {
                    deposit.version > known || nodes.binary_search(node).is_ok()
                };
                Some(holder.tickets(unknown, self.deposits.iter().filter(is_due)))
            }
            _ => None,
        }
    }

    /// The tickets for the nodes that have started since `peer` was last told.
    pub fn take_news(&mut self, peer: Peer) -> Option<Owed> {
        let holder = self.holders.get_mut(&peer)?;
        let told = std::mem::replace(&mut holder.told, self.version);
        let news = if holder.is_new { &self.restarts } else { &self.news };
        let nodes = news.range(told + 1..).map(|(_, node)| node);
        let mut news = nodes.filter_map(|node| self.deposits.get_key_value(node)).peekable();
        news.peek()?;
        Some(holder.tickets(Vec::new(), news))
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
    use ballast_wire::keys::Key;

    use super::*;

    /// The node starts, and makes a link.
    fn start(directory: &mut Directory, node: u32) {
        let (from, secret) = (Peer::Node(NodeId(node)), Secret { id: 1, key: Key([0; 16]) });
        directory.handle_link_loss(from);
        directory.hear(from, 1);
        directory.handle(Time(0), from, KeyMessage::Deposit { secret, is_new: true });
    }

    fn named(owed: Option<Owed>) -> Vec<u32> {
        let Some(KeyMessage::Tickets { tickets, .. }) = owed.map(Owed::issue) else {
            return Vec::new();
        };
        tickets.iter().map(|ticket| ticket.node.0).collect()
    }

    #[test]
    fn in_a_cold_start_a_node_gets_only_the_tickets_that_it_names_and_later_those_of_restarts() {
        let (mut directory, node) = (Directory::default(), Peer::Node(NodeId(0)));
        (0..1500).for_each(|node| start(&mut directory, node));
        assert_eq!(named(directory.take_news(node)), []);
        let want = KeyMessage::Want((100..400).map(NodeId).collect());
        assert_eq!(named(directory.handle(Time(0), node, want)), Vec::from_iter(100..400));
        start(&mut directory, 200);
        assert_eq!(named(directory.take_news(node)), [200]);

        let lane = Peer::Gateway(GatewayId { number: 1, lane: 0 });
        directory.hear(lane, 1);
        let want = KeyMessage::Want(vec![NodeId(7)]);
        assert_eq!(named(directory.handle(Time(0), lane, want)).len(), 1500);
    }

    #[test]
    fn a_new_lane_hears_of_new_nodes_only_once_it_has_asked_for_tickets() {
        let (mut directory, lane) =
            (Directory::default(), Peer::Gateway(GatewayId { number: 1, lane: 0 }));
        directory.hear(lane, 1);
        directory.hear_new_lane(lane);
        (0..3).for_each(|node| start(&mut directory, node));
        assert_eq!(named(directory.take_news(lane)), []);
        assert_eq!(named(directory.handle(Time(0), lane, KeyMessage::Want(Vec::new()))), [0, 1, 2]);
        start(&mut directory, 3);
        assert_eq!(named(directory.take_news(lane)), [3]);
    }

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
