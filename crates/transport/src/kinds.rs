//! Counts messages by what they are for, which shows what a fault has set off.

use ballast_wire::replica::{Body, Follow, Lead};
use ballast_wire::{MapMessage, Message};

/// Every kind, in the order of [`Kind`].
const NAMES: [&str; 12] = [
    "request", "reply", "append", "ack", "probe", "peering", "repair", "ping", "watch", "map",
    "keys", "control",
];

enum Kind {
    Request,
    Reply,
    /// A write on its way to a backup, or word that it is committed.
    Append,
    Ack,
    /// A primary asks how far a member has come, or whether it still leads.
    Probe,
    /// All else between the members of a group.
    Peering,
    Repair,
    Ping,
    Watch,
    Map,
    Keys,
    /// All else, which is mostly to and from the monitors.
    Control,
}

impl Kind {
    fn of(message: &Message) -> Self {
        match message {
            Message::Request(_) => Self::Request,
            Message::Reply(_) => Self::Reply,
            Message::Replica(envelope) => match envelope.body {
                Body::Lead(Lead::Append { .. } | Lead::Commit { .. }) => Self::Append,
                Body::Follow(Follow::Ack(_)) => Self::Ack,
                Body::Lead(Lead::Probe { .. }) | Body::Confirm { .. } | Body::Confirmed { .. } => {
                    Self::Probe
                }
                Body::Ask(_) | Body::Answer(_) => Self::Repair,
                _ => Self::Peering,
            },
            Message::Ping { .. } | Message::Pong { .. } => Self::Ping,
            Message::Map(MapMessage::Watch { .. }) => Self::Watch,
            Message::Map(_) => Self::Map,
            Message::Keys(_) => Self::Keys,
            _ => Self::Control,
        }
    }
}

/// How many messages there have been of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kinds([u64; NAMES.len()]);

impl Kinds {
    pub(crate) fn count(&mut self, message: &Message) {
        self.0[Kind::of(message) as usize] += 1;
    }

    /// Each kind's name, with its sum over all of these.
    pub fn sum<'a>(
        all: impl Iterator<Item = &'a Self> + Clone,
    ) -> [(&'static str, u64); NAMES.len()] {
        std::array::from_fn(|kind| (NAMES[kind], all.clone().map(|it| it.0[kind]).sum()))
    }
}

impl std::ops::AddAssign for Kinds {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, more)| *own += more);
    }
}
