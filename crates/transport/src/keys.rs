//! The keys of a node or a lane: its own secret, its tickets for nodes, and how it gets more.
//!
//! A missing ticket is asked of a monitor, whose one answer brings a lane every node's. Only if that
//! fails is it asked of the node itself, so the monitors stay off the data path. That takes a TLS
//! handshake, so it is done for a few nodes at a time.
//!
//! A lane asks once it has its map, so that its tickets are there before its guests, and come no faster than maps.
//!
//! In a cold start every node wants hundreds at once, and the leader takes seconds to answer them all.
//! Their handshakes would be far more work than the rest of the start, so a node then waits for longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{MonitorId, NodeId, Peer, Time};
use ballast_wire::keys::{KeyMessage, Secret, Ticket};
use ballast_wire::{Message, Outbox};
use rustc_hash::FxHashMap;

use crate::cipher::{PairKey, Random, ticket_key};
use crate::directory::MAX_WANTED;
use crate::packet::{Header, KeyId, Kind, Name};

/// How long a monitor has to answer. It is also the length of one step of handshakes.
const PATIENCE: Duration = Duration::from_millis(50);
/// A node gives it that for each ticket that it has asked for, up to this.
const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// A lane gives it this long for its first tickets, since the whole fleet may be asking.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MAX_HANDSHAKES_IN_A_STEP: usize = 16;
/// How often a node that does not answer is asked again.
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A node that has just started finds the leader within this long.
const NEW_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Keys {
    me: Peer,
    /// Only a node has one.
    secret: Option<Secret>,
    first_deposit: Option<Time>,
    /// The monitors that have been given the secret over their present link.
    deposited: BTreeSet<MonitorId>,
    /// The certificates of all that ever were.
    confidants: BTreeSet<u64>,
    /// The certificates of all the monitors that have spoken, any of which may know any ticket.
    monitors: BTreeSet<u64>,
    /// The last that spoke as the leader, or failing that, any that has spoken.
    monitor: Option<MonitorId>,
    tickets: FxHashMap<NodeId, PairKey>,
    /// The monitor that has been asked for every ticket over its present link.
    asked_for_all: Option<MonitorId>,
    revoked: BTreeSet<u64>,
    wanted: BTreeMap<NodeId, Want>,
    /// When [`Keys::advance`] next has something to do.
    due: Time,
    pub handshakes: u64,
    /// The nodes whose earlier tickets a revoked monitor may know.
    withdrawn: BTreeSet<NodeId>,
    /// To be sent over links.
    pub out: Outbox,
}

struct Want {
    stage: Stage,
    /// A ticket that the node has refused, and that a monitor may still be handing out.
    refused: Option<KeyId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    New,
    AskedMonitor(Time),
    AwaitingStep,
    AskedNode(Time),
}

fn new_secret(random: &mut Random) -> Secret {
    Secret { id: random.number(), key: random.key() }
}

impl Keys {
    pub fn new(me: Peer, random: &mut Random) -> Self {
        Self {
            me,
            secret: matches!(me, Peer::Node(_)).then(|| new_secret(random)),
            first_deposit: None,
            deposited: BTreeSet::new(),
            confidants: BTreeSet::new(),
            monitors: BTreeSet::new(),
            monitor: None,
            tickets: FxHashMap::default(),
            asked_for_all: None,
            revoked: BTreeSet::new(),
            wanted: BTreeMap::new(),
            due: Time::NEVER,
            handshakes: 0,
            withdrawn: BTreeSet::new(),
            out: Outbox::new(),
        }
    }

    /// The key that opens a packet, unless this process has none or its sender has been revoked.
    pub fn for_packet(&self, header: &Header) -> Option<PairKey> {
        match (header.kind, header.sender.peer()) {
            (Kind::FromHolder, _) => {
                let peer_serial = header.key.holder_serial.get();
                let secret = self.secret.filter(|secret| secret.id == header.key.secret.get())?;
                let key = ticket_key(&secret, header.sender, peer_serial);
                let pair = PairKey { id: header.key, seals: Kind::FromIssuer, peer_serial, key };
                self.is_valid(&pair).then_some(pair)
            }
            (Kind::FromIssuer, Peer::Node(node)) => {
                self.tickets.get(&node).copied().filter(|ticket| ticket.id == header.key)
            }
            _ => None,
        }
    }

    /// Whether no revocation has ended the key.
    pub fn is_valid(&self, key: &PairKey) -> bool {
        let is_current = key.seals == Kind::FromHolder
            || self.secret.is_some_and(|secret| secret.id == key.id.secret.get());
        is_current && !self.revoked.contains(&key.peer_serial)
    }

    /// The ticket for `node`. If there is none, one is sent for.
    pub fn ticket(&mut self, node: NodeId) -> Option<PairKey> {
        let ticket = self.tickets.get(&node).copied();
        if ticket.is_none() && !self.wanted.contains_key(&node) {
            self.want(node, None);
        }
        ticket
    }

    /// `node` could not open what was sealed under `key`.
    pub fn handle_refusal(&mut self, node: NodeId, key: KeyId) {
        if self.tickets.get(&node).is_some_and(|ticket| ticket.id == key) {
            self.tickets.remove(&node);
            self.want(node, Some(key));
        }
    }

    fn want(&mut self, node: NodeId, refused: Option<KeyId>) {
        self.wanted.insert(node, Want { stage: Stage::New, refused });
        self.due = Time(0);
    }

    /// Nothing waits for a ticket for `node` any longer.
    pub fn cancel(&mut self, node: NodeId) {
        if self.wanted.remove(&node).is_some() {
            self.due = Time(0);
        }
    }

    /// A message has come from the monitor, which showed the certificate `serial`. One that `follows`
    /// another knows only the nodes that have happened to ask it who leads.
    pub fn handle_monitor(&mut self, now: Time, monitor: MonitorId, serial: u64, follows: bool) {
        if self.monitor.is_none() || !follows && self.monitor != Some(monitor) {
            self.monitor = Some(monitor);
            self.stop_waiting_for_monitor(Stage::New);
        }
        self.monitors.insert(serial);
        if let Some(secret) = self.secret
            && self.deposited.insert(monitor)
        {
            self.confidants.insert(serial);
            let is_new = now - *self.first_deposit.get_or_insert(now) < NEW_FOR;
            self.send(monitor.into(), KeyMessage::Deposit { secret, is_new });
        }
    }

    /// The leader has spoken to this lane as one of its own, so guests may come at any time.
    pub fn prepare_lane(&mut self, leader: MonitorId) {
        if self.tickets.is_empty() && self.asked_for_all.replace(leader) != Some(leader) {
            self.send(leader.into(), KeyMessage::Want(Vec::new()));
        }
    }

    /// Returns whether `peer` was the last hope of a ticket for it.
    pub fn handle_link_loss(&mut self, peer: Peer) -> bool {
        match peer {
            Peer::Monitor(monitor) => {
                self.deposited.remove(&monitor);
                self.asked_for_all.take_if(|asked| *asked == monitor);
                if self.monitor.take_if(|asked| *asked == monitor).is_some() {
                    self.stop_waiting_for_monitor(Stage::AwaitingStep);
                }
                false
            }
            Peer::Node(node) => {
                self.wanted.get(&node).is_some_and(|want| matches!(want.stage, Stage::AskedNode(_)))
            }
            Peer::Gateway(_) => false,
        }
    }

    /// Takes a message from the holder of the certificate `serial`. Returns the nodes whose tickets
    /// were wanted and have now come.
    pub fn handle(&mut self, from: Peer, serial: u64, message: KeyMessage) -> Vec<NodeId> {
        match message {
            KeyMessage::Want(_) => self.issue(from, serial),
            KeyMessage::Deposit { .. } => {}
            KeyMessage::Tickets { unknown: mut answered, holder_serial, tickets } => {
                answered.extend(tickets.iter().map(|ticket| ticket.node));
                let accept = |ticket| self.accept(from, serial, holder_serial, ticket);
                let arrived = tickets.into_iter().filter_map(accept).collect();
                // The monitor has no better ticket for these. Others may be in its next answer.
                for node in answered.iter().filter(|_| matches!(from, Peer::Monitor(_))) {
                    if let Some(want) = self.wanted.get_mut(node)
                        && let Stage::AskedMonitor(_) = want.stage
                    {
                        (want.stage, self.due) = (Stage::AwaitingStep, Time(0));
                    }
                }
                return arrived;
            }
        }
        Vec::new()
    }

    fn issue(&mut self, to: Peer, holder_serial: u64) {
        if let (Peer::Node(node), Some(secret), Some(holder)) = (self.me, self.secret, Name::of(to))
        {
            let key = ticket_key(&secret, holder, holder_serial);
            // The holder takes our serial from the link.
            let tickets = vec![Ticket { node, node_serial: 0, secret: secret.id, key }];
            self.send(to, KeyMessage::Tickets { unknown: Vec::new(), holder_serial, tickets });
        }
    }

    fn accept(
        &mut self,
        from: Peer,
        serial: u64,
        holder_serial: u64,
        ticket: Ticket,
    ) -> Option<NodeId> {
        let id = KeyId { secret: ticket.secret.into(), holder_serial: holder_serial.into() };
        let refused = self.wanted.get(&ticket.node).and_then(|want| want.refused);
        let peer_serial = match from {
            Peer::Monitor(_) if refused != Some(id) => ticket.node_serial,
            Peer::Node(node) if node == ticket.node => serial,
            _ => return None,
        };
        let key = PairKey { id, seals: Kind::FromHolder, peer_serial, key: ticket.key };
        if !self.is_valid(&key) {
            return None;
        }
        // The node may have drawn another secret because a monitor was revoked.
        let old = self.tickets.insert(ticket.node, key);
        if old.is_some_and(|old| old.id.secret != id.secret) {
            self.withdrawn.insert(ticket.node);
        }
        self.wanted.remove(&ticket.node)?;
        // Its place in the step is free for the next.
        self.due = Time(0);
        Some(ticket.node)
    }

    fn stop_waiting_for_monitor(&mut self, next: Stage) {
        for want in self.wanted.values_mut() {
            if let Stage::AskedMonitor(_) = want.stage {
                (want.stage, self.due) = (next, Time(0));
            }
        }
    }

    /// These are all that are revoked. Drops their tickets, and all tickets if one is a monitor's. A secret that
    /// one of them has seen is replaced.
    pub fn revoke(&mut self, serials: &BTreeSet<u64>, random: &mut Random) {
        self.revoked.clone_from(serials);
        self.tickets.retain(|_, ticket| !serials.contains(&ticket.peer_serial));
        if self.monitors.extract_if(.., |serial| serials.contains(serial)).count() > 0 {
            self.withdrawn.extend(self.tickets.drain().map(|(node, _)| node));
        }
        if !self.confidants.is_disjoint(serials) {
            (self.secret, self.first_deposit) = (Some(new_secret(random)), None);
            self.confidants.clear();
            self.deposited.clear();
        }
    }

    /// The nodes whose earlier tickets are to be used no longer. They are kept until there has been
    /// a revocation, since a node's new ticket may come before the news of that.
    pub fn take_withdrawn(&mut self) -> BTreeSet<NodeId> {
        if self.revoked.is_empty() { BTreeSet::new() } else { std::mem::take(&mut self.withdrawn) }
    }

    /// Asks for what is wanted.
    pub fn advance(&mut self, now: Time) {
        if now < self.due {
            return;
        }
        let is_in_step =
            |want: &&Want| matches!(want.stage, Stage::AskedNode(at) if now < at + PATIENCE);
        let mut in_step = self.wanted.values().filter(is_in_step).count();
        let (patience, mut of_monitor) = (self.patience(), Vec::new());
        self.due = Time::NEVER;
        for (&node, want) in &mut self.wanted {
            let is_nodes_turn = match want.stage {
                Stage::New if self.monitor.is_some() => {
                    of_monitor.push(node);
                    want.stage = Stage::AskedMonitor(now);
                    false
                }
                Stage::New | Stage::AwaitingStep => true,
                Stage::AskedMonitor(at) => now >= at + patience,
                Stage::AskedNode(at) => now >= at + ASK_AGAIN,
            };
            if is_nodes_turn && in_step < MAX_HANDSHAKES_IN_A_STEP {
                (want.stage, in_step) = (Stage::AskedNode(now), in_step + 1);
                self.handshakes += 1;
                self.out.push_back((node.into(), Message::Keys(KeyMessage::Want(vec![node]))));
            }
            self.due = now + PATIENCE;
        }
        if let Some(monitor) = self.monitor.filter(|_| !of_monitor.is_empty()) {
            of_monitor.truncate(MAX_WANTED);
            self.send(monitor.into(), KeyMessage::Want(of_monitor));
        }
    }

    /// How long the monitor has to answer. Guests are waiting for a lane's tickets.
    fn patience(&self) -> Duration {
        let asked = self.wanted.values().filter(|it| matches!(it.stage, Stage::AskedMonitor(_)));
        match self.me {
            Peer::Node(_) => asked.map(|_| PATIENCE).sum::<Duration>().min(MAX_PATIENCE),
            _ if self.tickets.is_empty() && self.asked_for_all.is_some() => FIRST_PATIENCE,
            _ => PATIENCE,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.wanted.is_empty() { Time::NEVER } else { self.due }
    }

    fn send(&mut self, to: Peer, message: KeyMessage) {
        self.out.push_back((to, Message::Keys(message)));
    }
}
