//! Counts of messages and their bytes.

use std::ops::Add;

use ballast_map::Peer;
use rustc_hash::FxHashMap;

/// How much has been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many messages.
    pub messages: u64,
    /// Their size in all.
    pub bytes: u64,
}

/// Take it, to count afresh.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// The kinds that are not counted.
    pub ignored: Vec<&'static str>,
    /// How many packets carried them, or acknowledged them, if the real transport is used.
    pub datagrams: u64,
    /// By kind of message.
    pub by_kind: FxHashMap<&'static str, Tally>,
    /// By sender.
    pub sent: FxHashMap<Peer, Tally>,
    /// By receiver.
    pub received: FxHashMap<Peer, Tally>,
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { messages: self.messages + other.messages, bytes: self.bytes + other.bytes }
    }
}

impl Tally {
    fn count(&mut self, bytes: usize) {
        *self = *self + Self { messages: 1, bytes: bytes as u64 };
    }
}

impl Traffic {
    /// All that has been counted.
    pub fn total(&self) -> Tally {
        self.by_kind.values().copied().fold(Tally::default(), Add::add)
    }

    /// Sent and received.
    pub fn at(&self, peer: Peer) -> Tally {
        let [sent, received] = [&self.sent, &self.received].map(|all| all.get(&peer).copied());
        sent.unwrap_or_default() + received.unwrap_or_default()
    }

    pub(super) fn count_sent(&mut self, from: Peer, kind: &'static str, bytes: usize) {
        if !self.ignored.contains(&kind) {
            self.by_kind.entry(kind).or_default().count(bytes);
            self.sent.entry(from).or_default().count(bytes);
        }
    }

    pub(super) fn count_received(&mut self, to: Peer, kind: &'static str, bytes: usize) {
        if !self.ignored.contains(&kind) {
            self.received.entry(to).or_default().count(bytes);
        }
    }
}
