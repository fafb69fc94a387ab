//! Messages that are in no hurry, and wait for others that are going the same way.
//!
//! On a link that is nearly idle, a message costs a packet and a wake-up whatever its size. One that
//! leaves with another costs almost nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::{Message, Outbox};

/// With a tick before and after, this is still less than a backup waits before it asks.
const MAX_WAIT: Duration = Duration::from_millis(150);

/// Each group adds at most one for each member in a tick.
#[derive(Default)]
pub(crate) struct Notices {
    waiting: BTreeMap<NodeId, (Time, Vec<Message>)>,
}

impl Notices {
    pub fn hold(&mut self, now: Time, to: NodeId, message: Message) {
        self.waiting.entry(to).or_insert((now + MAX_WAIT, Vec::new())).1.push(message);
    }

    /// Something else is going to `peer`.
    pub fn release(&mut self, peer: Peer, out: &mut Outbox) {
        if let Peer::Node(node) = peer
            && let Some((_, messages)) = self.waiting.remove(&node)
        {
            out.extend(messages.into_iter().map(|message| (peer, message)));
        }
    }

    /// Sends those that have waited long enough.
    pub fn tick(&mut self, now: Time, out: &mut Outbox) {
        for (node, (_, messages)) in self.waiting.extract_if(.., |_, (due, _)| now >= *due) {
            out.extend(messages.into_iter().map(|message| (Peer::Node(node), message)));
        }
    }

    /// When the first will have.
    pub fn due(&self) -> Time {
        self.waiting.values().map(|(due, _)| *due).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_leaves_with_other_traffic_or_else_in_the_end() {
        let (mut notices, mut out) = (Notices::default(), Outbox::new());
        let notice = |node| (Peer::Node(NodeId(node)), Message::Ping { token: node.into() });
        (1..=2).for_each(|node| notices.hold(Time(0), NodeId(node), notice(node).1));
        notices.tick(Time(0) + MAX_WAIT / 2, &mut out);
        assert_eq!(notices.due(), Time(0) + MAX_WAIT);
        notices.release(notice(2).0, &mut out);
        assert_eq!(out, [notice(2)]);
        notices.tick(Time(0) + MAX_WAIT, &mut out);
        assert_eq!(notices.due(), Time::NEVER);
        assert_eq!(out, [notice(2), notice(1)]);
    }
}
