//! Naming a node that keeps this lane waiting.
//!
//! A late write may be the fault of any member of the group, or of the queue at the primary. So the
//! lane pings the node that owes it, and names the node only if the ping is late too: then it is the
//! node itself that is slow, or the path to it. Reads need none of this: a late one is hedged.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Map, NodeId, Peer, Time};
use ballast_wire::{Debt, Delay, Message, Outbox, Stake, Waits};

use super::questions::{Question, Questions};

/// A ping may have been lost.
const PING_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Overdue {
    /// When to look over the writes in flight, if there are any.
    review_due: Option<Time>,
    pings: BTreeMap<NodeId, Ping>,
    waits: Waits,
}

/// One that has yet to be answered.
struct Ping {
    first_sent: Time,
    /// It is judged by what writes take, and needs half as long, so its wait counts from earlier.
    owed_since: Time,
    due: Time,
}

impl Ping {
    fn debt(&self, node: NodeId) -> Debt {
        Debt { node, since: self.owed_since, stake: Stake::Tenant }
    }

    /// Says whether it was sent.
    fn send_if_due(
        &mut self,
        now: Time,
        node: NodeId,
        questions: &mut Questions,
        out: &mut Outbox,
    ) -> bool {
        let is_sent = now >= self.due && questions.may_ask(now, Question::IsItSlow);
        if is_sent {
            self.due = now + PING_AGAIN;
            out.push_back((Peer::Node(node), Message::Ping { token: now.0 }));
        }
        is_sent
    }
}

impl Overdue {
    /// How long a write may take before it is late.
    pub fn patience(&self) -> Duration {
        self.waits.patience()
    }

    pub fn handle_write_sent(&mut self, now: Time) {
        let due = now + self.waits.patience();
        self.review_due = Some(self.review_due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn handle_written(&mut self, now: Time, sent: Time) {
        self.waits.learn(now - sent, None);
    }

    /// The answer to a later ping ends the wait for one that was lost.
    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) {
        if let Some(ping) = self.pings.get(&node).filter(|ping| token >= ping.first_sent.0) {
            self.waits.end(now, ping.debt(node));
            self.pings.remove(&node);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.review_due.unwrap_or(Time::NEVER).min(self.waits.poll_timeout())
    }

    /// Takes the node that each write in flight was last sent to, and when.
    pub fn ping(
        &mut self,
        now: Time,
        writes: impl Iterator<Item = (NodeId, Time)>,
        questions: &mut Questions,
        out: &mut Outbox,
    ) {
        if self.review_due.is_none_or(|due| now < due) {
            return;
        }
        let (patience, mut due) = (self.waits.patience(), Time::NEVER);
        for (node, sent) in writes {
            if now < sent + patience {
                due = due.min(sent + patience);
                continue;
            }
            due = due.min(now + (now - sent).min(PING_AGAIN));
            let owed_since = now - self.waits.usual();
            let mut ping = Ping { first_sent: now, owed_since, due: now };
            if self.pings.contains_key(&node) || ping.send_if_due(now, node, questions, out) {
                self.pings.entry(node).or_insert(ping).send_if_due(now, node, questions, out);
                self.waits.begin(owed_since);
            }
        }
        // Under load some write is always about to be overdue.
        self.review_due = Some(due.max(now + patience / 4));
    }

    /// Repeats the pings that may have been lost. Returns what the monitor is to be told.
    pub fn advance(
        &mut self,
        now: Time,
        map: &Map,
        questions: &mut Questions,
        out: &mut Outbox,
    ) -> Option<Vec<Delay>> {
        if self.waits.is_review_due(now) {
            self.pings.retain(|node, _| map.is_alive(*node));
            for (node, ping) in &mut self.pings {
                ping.send_if_due(now, *node, questions, out);
            }
            self.waits.review(now, self.pings.iter().map(|(node, ping)| ping.debt(*node)));
        }
        self.waits.poll_report(now, map)
    }
}
