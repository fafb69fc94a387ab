//! Noticing that a node has gone silent, and telling the monitor.
//!
//! A node that owes a late answer is pinged, which a live one answers whatever its disk is doing.
//! Only total silence is complained of, and only silence that this lane was awake to hear.
//! Answers are late mostly because of overload, so the later they are the fewer pings are added.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use ballast_map::{Map, NodeId, Peer, Time};
use ballast_wire::control::{Complaint, Trouble};
use ballast_wire::{Allowance, Complaints, Message, Outbox};

use super::questions::{Question, Questions};

const PING_AFTER: Duration = Duration::from_millis(50);
const REDIAL_AFTER: Duration = Duration::from_millis(20);
/// A node that is heard from while it owes only old answers is left alone for up to this long.
const MAX_RESPITE: Duration = Duration::from_millis(400);
/// A debt is noticed within this long, unless the lane was not running.
const NOTICE: Duration = Duration::from_millis(20);
const SILENCE: Duration = Duration::from_millis(150);
const COMPLAIN_EVERY: Duration = Duration::from_millis(50);
/// A node that answers its pings stays watched this long after its last debt.
const WATCH_FOR: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Liveness {
    watched: BTreeMap<NodeId, Watch>,
    retractions: Vec<(NodeId, Duration)>,
    complaints: Complaints,
    allowance: Allowance,
}

struct Watch {
    heard: Time,
    /// In the future, during a respite.
    silent_since: Time,
    last_owed: Time,
    /// When the latest of the requests that it is late with was sent.
    latest_debt: Time,
    next_ping: Time,
    next_complaint: Time,
    is_disconnected: bool,
    /// Nothing has come from it since it was last asked something.
    is_awaited: bool,
    /// Nor since it was last pinged. A live node may well say nothing about a write that it waits for.
    is_pinged: bool,
    is_accused: bool,
}

impl Liveness {
    /// `node` has yet to answer something that was `sent`.
    pub fn expect(&mut self, now: Time, node: NodeId, sent: Time) {
        let since = sent.max(now - NOTICE);
        let watch = self.watch(now, node, since);
        watch.last_owed = now;
        if sent > watch.latest_debt {
            (watch.latest_debt, watch.is_awaited) = (sent, true);
            watch.silent_since = watch.silent_since.min(since.max(watch.heard));
            watch.next_ping = watch.next_ping.min(since.max(watch.heard) + PING_AFTER);
        }
    }

    pub fn handle_heard(&mut self, now: Time, node: NodeId) {
        if let Some(watch) = self.watched.get_mut(&node) {
            if take(&mut watch.is_accused) {
                self.retractions.push((node, now - watch.silent_since));
            }
            let since = now + ((now - watch.latest_debt) / 2).min(MAX_RESPITE);
            (watch.heard, watch.silent_since, watch.next_ping) = (now, since, since + PING_AFTER);
            (watch.is_disconnected, watch.is_awaited, watch.is_pinged) = (false, false, false);
        }
    }

    pub fn handle_disconnect(&mut self, now: Time, node: NodeId) {
        let watch = self.watch(now, node, now);
        (watch.is_disconnected, watch.is_awaited) = (true, true);
        (watch.silent_since, watch.next_ping) = (watch.silent_since.min(now), now + REDIAL_AFTER);
    }

    /// This lane has not been running, so it cannot know who was silent.
    pub fn handle_own_pause(&mut self, now: Time) {
        self.watched.values_mut().for_each(|watch| watch.silent_since = now);
    }

    pub fn is_answering(&self, now: Time, node: NodeId) -> bool {
        self.silence(now, node) < SILENCE
    }

    /// For how long nothing has come from `node`, though it owes an answer.
    pub fn silence(&self, now: Time, node: NodeId) -> Duration {
        self.watched.get(&node).map_or(Duration::ZERO, |watch| now - watch.silent_since)
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty() || !self.complaints.is_empty()
    }

    /// Sends the pings that are due, and returns the complaints that the monitor may now be told.
    pub fn advance(
        &mut self,
        now: Time,
        map: &Map,
        questions: &mut Questions,
        out: &mut Outbox,
    ) -> Vec<Complaint> {
        // The monitor takes a cut for healed when the complaints stop, so they outlast the debts.
        self.watched.retain(|node, watch| {
            now - watch.last_owed < WATCH_FOR || (watch.is_awaited && map.is_alive(*node))
        });
        let mut troubles: Vec<_> =
            self.retractions.drain(..).map(|(node, after)| (node, Trouble::Over(after))).collect();
        // The longest overdue go first, so that a short budget passes no node over for ever.
        let mut due = Vec::from_iter(self.watched.iter_mut().filter(|(_, it)| now >= it.next_ping));
        due.sort_by_key(|(_, watch)| watch.next_ping);
        due.into_iter().for_each(|(node, watch)| watch.ping(now, *node, questions, out));
        for (&node, watch) in &mut self.watched {
            if let Some(trouble) = watch.trouble(now) {
                watch.next_complaint = now + COMPLAIN_EVERY;
                watch.is_accused |= trouble != Trouble::Disconnected;
                troubles.push((node, trouble));
            }
        }
        let complain = |(node, trouble)| {
            let info = map.nodes.get(&node).filter(|info| info.state.is_alive())?;
            Some(Complaint { node, incarnation: info.incarnation, trouble })
        };
        troubles.into_iter().filter_map(complain).for_each(|it| self.complaints.add(it));
        if self.complaints.is_empty() || now < self.allowance.next_turn() {
            return Vec::new();
        }
        self.allowance.spend(now, map);
        self.complaints.take_digest()
    }

    fn watch(&mut self, now: Time, node: NodeId, since: Time) -> &mut Watch {
        self.watched.entry(node).or_insert(Watch {
            heard: Time(0),
            silent_since: since,
            last_owed: now,
            latest_debt: Time(0),
            next_ping: since + PING_AFTER,
            next_complaint: now,
            is_disconnected: false,
            is_awaited: true,
            is_pinged: false,
            is_accused: false,
        })
    }
}

impl Watch {
    fn ping(&mut self, now: Time, node: NodeId, questions: &mut Questions, out: &mut Outbox) {
        if questions.may_ask(now, Question::IsItThere) {
            // The longer the silence, the fewer pings queue up behind it.
            self.next_ping = now + PING_AFTER.max((now - self.silent_since) / 2).min(SILENCE);
            (self.is_awaited, self.is_pinged) = (true, true);
            out.push_back((Peer::Node(node), Message::Ping { token: now.0 }));
        } else if !self.is_pinged {
            self.silent_since = self.silent_since.max(now - PING_AFTER);
        }
    }

    fn trouble(&self, now: Time) -> Option<Trouble> {
        let silence = now - self.silent_since;
        match self.is_disconnected {
            _ if now < self.next_complaint => None,
            true => Some(Trouble::Disconnected),
            false => (silence >= SILENCE).then_some(Trouble::Silent(silence)),
        }
    }
}
