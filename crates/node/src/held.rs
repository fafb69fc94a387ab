//! Messages that came before the map that they need. Their senders try again if they are dropped.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{Epoch, Peer, Time};
use ballast_wire::Message;
use rustc_hash::FxHashMap;

use crate::context::Context;

/// Beyond this, the credential that has the most loses it all.
const MAX_BYTES: usize = 16 << 20;
/// The map that a message names may never come, and its sender may have been revoked meanwhile.
const MAX_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Held {
    messages: VecDeque<Early>,
    /// By credential, and in all.
    shares: FxHashMap<Peer, usize>,
    bytes: usize,
}

pub(crate) struct Early {
    pub from: Peer,
    pub message: Message,
    needs: Epoch,
    since: Time,
    bytes: usize,
}

impl Held {
    pub fn push(&mut self, cx: &mut Context, from: Peer, needs: Epoch, mut message: Message) {
        cx.feed.want(cx.now, needs, from);
        let bytes = message.footprint();
        self.bytes += bytes;
        *self.shares.entry(from.credential()).or_default() += bytes;
        self.messages.push_back(Early { from, message, needs, since: cx.now, bytes });
        while self.bytes > MAX_BYTES
            && let Some((&heaviest, _)) =
                self.shares.iter().max_by_key(|(peer, bytes)| (**bytes, **peer))
        {
            self.take_where(|early| early.from.credential() == heaviest);
        }
    }

    pub fn expire(&mut self, now: Time) {
        if self.messages.front().is_some_and(|early| now - early.since >= MAX_WAIT) {
            self.take_where(|early| now - early.since >= MAX_WAIT);
        }
    }

    /// Those that the map of this epoch is late enough for.
    pub fn take(&mut self, epoch: Epoch) -> VecDeque<Early> {
        self.take_where(|early| early.needs <= epoch)
    }

    fn take_where(&mut self, is_due: impl Fn(&Early) -> bool) -> VecDeque<Early> {
        let (due, rest): (VecDeque<_>, _) = self.messages.drain(..).partition(is_due);
        self.messages = rest;
        for early in &due {
            self.bytes -= early.bytes;
            self.shares.entry(early.from.credential()).and_modify(|share| *share -= early.bytes);
        }
        self.shares.retain(|_, share| *share > 0);
        due
    }
}
