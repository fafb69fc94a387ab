//! Messages that came before the map that they need.

use ballast_map::{Epoch, Peer};
use ballast_wire::Message;

use crate::context::Context;

/// Beyond this, messages are dropped, and their senders try again.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Held {
    messages: Vec<(Peer, Message)>,
    bytes: usize,
}

impl Held {
    pub fn push(&mut self, cx: &mut Context, from: Peer, needs: Epoch, mut message: Message) {
        cx.feed.want(cx.now, needs, from);
        let bytes = size_of::<Message>() + message.payload_mut().map_or(0, |payload| payload.len());
        if self.bytes + bytes <= MAX_BYTES {
            self.bytes += bytes;
            self.messages.push((from, message));
        }
    }

    pub fn take(&mut self) -> Vec<(Peer, Message)> {
        std::mem::take(self).messages
    }
}
