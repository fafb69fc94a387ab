//! The messages that gateways, nodes and monitors exchange, and the shape that all three share.
//!
//! Links may lose, repeat, delay and reorder messages. Every exchange here is safe under all four,
//! and is retried by the side that wants the answer.

#![deny(clippy::disallowed_methods)]

pub mod accept;
mod block;
mod budget;
pub mod buffer;
pub mod client;
pub mod control;
mod decay;
pub mod delay;
mod doors;
mod fixed;
pub mod frame;
mod histogram;
pub mod holders;
pub mod inventory;
pub mod keys;
pub mod layers;
pub mod leave;
mod log;
mod machine;
mod map_feed;
pub mod old_disks;
pub mod origin;
mod packed;
pub mod relay;
pub mod replica;
mod requests;
mod rewind;
mod ring;
pub mod send_queue;
mod serial;
pub mod share;
mod signature;
mod steps;
mod traffic;
mod uplink;
pub mod vitals;
mod waits;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use block::{Blocks, Checksum, ChecksumKey, MAX_BLOCKS};
pub use budget::{Budget, Price};
pub use decay::Decay;
pub use histogram::Histogram;
pub use log::{CopyState, Entry, Mark, Op, Position};
pub use machine::{Backlog, Machine, Outbox, PathFault, Tempo};
pub use map_feed::{LARGE_NEWS, MapFeed, MapMessage, MapNews, WATCH_FOR};
pub use old_disks::Marker;
pub use packed::Packed;
pub use requests::{RequestId, Requests};
pub use rewind::Rewind;
pub use ring::Ring;
pub use serial::Serial;
pub use signature::{Chain, MapKey, Reach, Signature, Signer};
pub use steps::Steps;
pub use traffic::{Traffic, VolumeTraffic};
pub use uplink::{Allowance, Complaints};
pub use waits::{Debt, Delay, Stake, Straggling, Waits};

/// Anything that one daemon sends another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Gateway to node.
    Request(client::Request),
    /// Node to gateway.
    Reply(client::Reply),
    /// Node to node, about one group.
    Replica(replica::Envelope),
    /// Node to monitor.
    FromNode(control::FromNode),
    /// Monitor to node.
    ToNode(control::ToNode),
    /// Gateway to monitor.
    FromGateway(control::FromGateway),
    /// Monitor to gateway.
    ToGateway(control::ToGateway),
    /// Between a holder of the map and one who follows it.
    Map(MapMessage),
    /// Monitor to monitor, in the monitor crate's own encoding.
    Consensus(#[serde(skip)] Bytes),
    /// Anyone to a node, which answers at once from its I/O thread, without touching its disk.
    Ping {
        /// Echoed in the pong.
        token: u64,
    },
    /// Answers [`Message::Ping`].
    Pong {
        /// Echoes the ping's.
        token: u64,
        /// How many new segments each group may have in flight to this node, unannounced.
        allowance: u32,
    },
    /// Between the transports of two processes. No machine sees it.
    Keys(keys::KeyMessage),
    /// Gateway to node. Repeated until answered.
    Reminder(client::Reminder),
    /// Answers [`Message::Reminder`], with the node's life.
    Reminded(ballast_map::Incarnation),
    /// Gateway to a node that is to pass it on, and that node or the leader to the one that it is for.
    Relay(relay::Relay),
    /// Tells a gateway that its relay for this node has been passed on, or that the node is down.
    Carried(ballast_map::NodeId),
}

impl Message {
    /// About the most memory that it takes. Each byte of its head may have been a whole number.
    pub fn footprint(&mut self) -> usize {
        let head = postcard::experimental::serialized_size(self).expect("messages serialize");
        let payload = self.payload_mut().map_or(0, |payload| payload.len());
        size_of::<Self>() + head * size_of::<u64>() + payload
    }

    /// The bulk of the message, which travels beside the serialized part and is never parsed.
    pub fn payload_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Request(request) => request.payload_mut(),
            Self::Reply(reply) => reply.payload_mut(),
            Self::Replica(envelope) => envelope.body.payload_mut(),
            Self::Consensus(bytes)
            | Self::Map(
                MapMessage::Whole(Packed(bytes)) | MapMessage::Steps(Steps { bytes, .. }),
            ) => Some(bytes),
            _ => None,
        }
    }
}
