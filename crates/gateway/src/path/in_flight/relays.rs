//! Sending proofs round about, to nodes that do not answer their reminders.
//!
//! They go by the leader, and by the node that was last heard. Each is handed one relay at a time, and
//! the next when it has answered. So a carrier that is busy hears from a lane only once in each round.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::Message;
use ballast_wire::control::FromGateway;
use ballast_wire::old_disks::Proof;
use ballast_wire::relay::Relay;

use crate::lane::Lane;

/// How long a reminder goes unanswered first, and the least time between rounds.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Relays {
    /// Since when each node has not answered, and the proofs for it.
    unanswered: BTreeMap<NodeId, (Time, Vec<Proof>)>,
    pub last_heard: Option<NodeId>,
    /// Whose relay each carrier has been handed, and has not answered. A round goes on from there.
    with_leader: Option<NodeId>,
    with_node: Option<NodeId>,
    next_round: Time,
}

impl Relays {
    /// These are all the reminders that are owed, and they are being sent.
    pub fn handle_round(
        &mut self,
        lane: &mut Lane,
        now: Time,
        lists: &BTreeMap<NodeId, Vec<Proof>>,
    ) {
        let since = |node| self.unanswered.get(node).map_or(now, |(since, _)| *since);
        let lists = lists.iter().filter(|(_, proofs)| !proofs.is_empty());
        self.unanswered = lists.map(|(node, it)| (*node, (since(node), it.clone()))).collect();
        if now < self.next_round || self.first_overdue(now, NodeId(0)).is_none() {
            return;
        }
        self.next_round = now + PATIENCE;
        for carrier in [lane.feed.monitor()].into_iter().chain(self.last_heard.map(Peer::Node)) {
            let rest = self.handed_to(carrier).and_then(|from| self.first_overdue(now, from));
            self.send(lane, carrier, rest.or_else(|| self.first_overdue(now, NodeId(0))));
        }
    }

    pub fn handle_answer(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
    }

    pub fn handle_carried(&mut self, lane: &mut Lane, now: Time, carrier: Peer, to: NodeId) {
        if *self.handed_to(carrier) == Some(to) {
            self.send(lane, carrier, self.first_overdue(now, NodeId(to.0.saturating_add(1))));
        }
    }

    fn send(&mut self, lane: &mut Lane, carrier: Peer, relay: Option<Relay>) {
        *self.handed_to(carrier) = relay.as_ref().map(|it| it.to);
        match (carrier, relay) {
            (_, None) => {}
            (Peer::Monitor(_), Some(relay)) => lane.tell_monitor(FromGateway::Relay(relay)),
            (_, Some(relay)) => lane.out.push_back((carrier, Message::Relay(relay))),
        }
    }

    fn first_overdue(&self, now: Time, from: NodeId) -> Option<Relay> {
        let mut rest = self.unanswered.range(from..);
        let (&to, (_, proofs)) = rest.find(|(_, (since, _))| now - *since >= PATIENCE)?;
        Some(Relay { to, proofs: proofs.clone() })
    }

    fn handed_to(&mut self, carrier: Peer) -> &mut Option<NodeId> {
        match carrier {
            Peer::Monitor(_) => &mut self.with_leader,
            _ => &mut self.with_node,
        }
    }
}
