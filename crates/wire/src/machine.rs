//! What the real program and the simulator both drive.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Format, Peer, Time};
use serde::{Deserialize, Serialize};

use crate::Message;

/// Messages that are waiting to be sent, each with its receiver.
pub type Outbox = VecDeque<(Peer, Message)>;

/// How a machine would like its driver to wait. It is only advice, and changes no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tempo {
    /// Sleep until there is an input.
    Prompt,
    /// Somebody waits for an input that is imminent, so stay awake for it until then.
    Poll {
        /// When to give up and sleep.
        until: Time,
    },
    /// Nothing is gained by haste, so take turns no more often than this.
    Batch {
        /// The least time from one turn to the next.
        period: Duration,
    },
}

impl Tempo {
    /// Beside a longer wait than this, a wake-up is not worth a core.
    pub const MAX_POLL: Duration = Duration::from_millis(1);
    /// Turns that are further apart than this would save little more, and would leave a disk idle.
    pub const MAX_PERIOD: Duration = Duration::from_millis(1);
}

/// What has been sent over a link, and has yet to be acknowledged by the machine at its far end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// How much that is.
    pub bytes: usize,
    /// It waits only because the receiver does not read.
    pub is_held_by_receiver: bool,
}

/// What a path between two sound machines loses, with no word of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PathFault {
    /// Packets that are as long as the sender's MTU allows.
    LongPackets,
    /// Those of one pair of ports, and not those of another.
    Flow,
    /// Runs of datagrams that the sender's kernel or card is asked to cut up.
    Runs,
}

impl std::fmt::Display for PathFault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::LongPackets => "drops long packets, so short ones are sent",
            Self::Flow => "loses the packets of one flow, so another source port is used",
            Self::Runs => "loses segmented runs, so datagrams are sent one by one",
        })
    }
}

/// A role's logic. It does no I/O, reads no clock, and is deterministic.
///
/// The driver hands over every input that is ready, calls [`Machine::advance`] once, and then
/// drains the outputs. Whatever arrived together is therefore journalled and sent together.
pub trait Machine {
    /// Takes one message. Its sender has been authenticated, but what it says is not to be trusted.
    fn handle_message(&mut self, now: Time, from: Peer, message: Message);

    /// The link to `peer` was closed, reset or refused, and messages on it may be lost. A silent
    /// peer causes this only after seconds, if ever. The next message for `peer` dials again.
    fn handle_disconnect(&mut self, now: Time, peer: Peer);

    /// A link to `peer` has opened, and its program knows the formats up to `newest`. It may be sent
    /// their messages at once, if they change nothing that is stored. This comes before the link's first
    /// message, and holds until the next hello. Only monitors have links: nodes and gateways learn
    /// no more of each other than the map's format.
    fn handle_hello(&mut self, _peer: Peer, _newest: Format) {}

    /// The path to `peer` has a fault, which the transport is going round.
    fn handle_bad_path(&mut self, _peer: Peer, _fault: PathFault) {}

    /// Lets a machine that sends bulk look at its links, before each [`Machine::advance`]. A peer
    /// without a link has no backlog.
    fn review_links(&mut self, _now: Time, _backlog_of: &mut dyn FnMut(Peer) -> Option<Backlog>) {}

    /// Ends a batch of inputs and runs the timers that are due.
    fn advance(&mut self, now: Time);

    /// When to call [`Machine::advance`] if no input comes first.
    fn poll_timeout(&self) -> Time;

    /// How the driver should wait for the next input.
    fn tempo(&self) -> Tempo {
        Tempo::Prompt
    }

    /// Takes the next message to be sent, with its receiver.
    fn poll_transmit(&mut self) -> Option<(Peer, Message)>;

    /// Whether it is a lane that can take no guests yet, and so has no use for tickets.
    fn is_starting(&self) -> bool {
        false
    }

    /// The format to write its messages in. One that follows the map gives the format that that names.
    fn format(&self) -> Format {
        Format::OLDEST
    }

    /// Where to dial `peer`. Without an address, messages reach it only over a link that it opened.
    fn address_of(&self, peer: Peer) -> Option<SocketAddr>;
}
