//! Who may say what to a node. Every message passes here before it is held or acted on, and again
//! when it has been held. `docs/internals/senders.md` has the rules of all three roles.

use std::collections::BTreeMap;

use ballast_map::{NodeId, Peer};
use ballast_wire::replica::{Body, Envelope, Follow};
use ballast_wire::{MapMessage, Message};

use crate::context::Context;

/// Far more than repairs have open at once. The oldest is forgotten, and so is asked again.
const MAX_QUESTIONS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Senders {
    /// Who was asked each question that has had no answer, by its token.
    asked: BTreeMap<u64, NodeId>,
}

impl Senders {
    pub fn note_sent(&mut self, to: Peer, message: &Message) {
        if let (Peer::Node(node), Message::Replica(Envelope { body: Body::Ask(ask), .. })) =
            (to, message)
        {
            self.asked.insert(ask.token, node);
            if self.asked.len() > MAX_QUESTIONS {
                self.asked.pop_first();
            }
        }
    }

    /// Whether `from` may say this.
    pub fn admit(&mut self, cx: &Context, from: Peer, message: &Message) -> bool {
        match (from, message) {
            (_, Message::Ping { .. }) => true,
            // Its pass is checked next, so that it can be refused.
            (Peer::Gateway(_), Message::Request(_)) => true,
            // Each position counts only with the primary's proof.
            (Peer::Gateway(_), Message::Reminder(_) | Message::Relay(_)) => true,
            (_, Message::Relay(relay)) => relay.to == cx.id,
            (Peer::Node(_), Message::Pong { .. }) => true,
            (Peer::Node(node), Message::Replica(envelope)) => {
                self.admit_envelope(cx, node, envelope)
            }
            (Peer::Monitor(_), Message::ToNode(_) | Message::Map(_)) => true,
            (_, Message::Map(MapMessage::Behind { .. })) => true,
            (Peer::Gateway(_), Message::Map(MapMessage::Watch { .. })) => true,
            // The feed believes them only if the monitors have signed them.
            (_, Message::Map(MapMessage::Steps(_))) => true,
            _ => false,
        }
    }

    fn admit_envelope(&mut self, cx: &Context, from: NodeId, envelope: &Envelope) -> bool {
        let is_ours = cx.map().group(envelope.group).is_some_and(|group| group.informs(from));
        match &envelope.body {
            Body::Answer(answer) => {
                let was_asked = self.asked.get(&answer.token) == Some(&from);
                was_asked && self.asked.remove(&answer.token).is_some()
            }
            // All that it can get is leave to delete a copy, or a question about a damaged block.
            Body::Follow(Follow::Stray) => true,
            // It counts only if it has the checksum of a block that is lost.
            Body::Original { .. } => true,
            // One that is early is held, until there is a map by which to judge it.
            _ => is_ours || envelope.interval > cx.map().epoch,
        }
    }
}
