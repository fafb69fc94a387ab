//! Noticing that a node has gone silent, and telling the monitor.
//!
//! A node that owes a late answer is pinged, which a live one answers whatever its disk is doing.
//! Only total silence is complained of, and only silence that this lane was awake to hear.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Map, NodeId, Peer, Time};
use ballast_wire::control::{Complaint, Trouble};
use ballast_wire::{Message, Outbox};

const PING_EVERY: Duration = Duration::from_millis(20);
const SILENCE: Duration = Duration::from_millis(150);
const COMPLAIN_EVERY: Duration = Duration::from_millis(50);
/// A node that answers its pings stays watched this long after its last debt.
const WATCH_FOR: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Liveness {
    watched: BTreeMap<NodeId, Watch>,
}

struct Watch {
    silent_since: Time,
    last_owed: Time,
    next_ping: Time,
    next_complaint: Time,
    is_disconnected: bool,
    owes_pong: bool,
}

impl Liveness {
    /// `node` has yet to answer something that was `sent`.
    pub fn expect(&mut self, now: Time, node: NodeId, sent: Time) {
        self.watch(now, node, sent).last_owed = now;
    }

    pub fn handle_heard(&mut self, now: Time, node: NodeId) {
        if let Some(watch) = self.watched.get_mut(&node) {
            (watch.silent_since, watch.next_ping) = (now, now + PING_EVERY);
            (watch.is_disconnected, watch.owes_pong) = (false, false);
        }
    }

    pub fn handle_disconnect(&mut self, now: Time, node: NodeId) {
        let watch = self.watch(now, node, now);
        (watch.is_disconnected, watch.owes_pong, watch.next_ping) = (true, true, now + PING_EVERY);
    }

    /// This lane has not been running, so it cannot know who was silent.
    pub fn handle_own_pause(&mut self, now: Time) {
        self.watched.values_mut().for_each(|watch| watch.silent_since = now);
    }

    pub fn is_answering(&self, now: Time, node: NodeId) -> bool {
        self.watched.get(&node).is_none_or(|watch| now - watch.silent_since < SILENCE)
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Sends the pings that are due, and returns the complaints.
    pub fn advance(&mut self, now: Time, map: &Map, out: &mut Outbox) -> Vec<Complaint> {
        // The monitor takes a cut for healed when the complaints stop, so they outlast the debts.
        self.watched.retain(|node, watch| {
            now - watch.last_owed < WATCH_FOR || (watch.owes_pong && map.is_alive(*node))
        });
        let mut complaints = Vec::new();
        for (&node, watch) in &mut self.watched {
            if now >= watch.next_ping {
                // The longer the silence, the fewer pings queue up behind it.
                watch.next_ping = now + PING_EVERY.max((now - watch.silent_since) / 4).min(SILENCE);
                watch.owes_pong = true;
                out.push_back((Peer::Node(node), Message::Ping { token: now.0 }));
            }
            let alive = map.nodes.get(&node).filter(|info| info.state.is_alive());
            if let (Some(info), Some(trouble)) = (alive, watch.trouble(now)) {
                watch.next_complaint = now + COMPLAIN_EVERY;
                complaints.push(Complaint { node, incarnation: info.incarnation, trouble });
            }
        }
        complaints
    }

    fn watch(&mut self, now: Time, node: NodeId, since: Time) -> &mut Watch {
        self.watched.entry(node).or_insert(Watch {
            silent_since: since.max(Time(now.0.saturating_sub(PING_EVERY.as_nanos() as u64))),
            last_owed: now,
            next_ping: now,
            next_complaint: now,
            is_disconnected: false,
            owes_pong: false,
        })
    }
}

impl Watch {
    fn trouble(&self, now: Time) -> Option<Trouble> {
        let silence = now - self.silent_since;
        match self.is_disconnected {
            _ if now < self.next_complaint => None,
            true => Some(Trouble::Disconnected),
            false => (silence >= SILENCE).then_some(Trouble::Silent(silence)),
        }
    }
}
