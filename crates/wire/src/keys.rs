//! How keys for datagrams are handed out. These messages travel over TLS, and no machine sees them.

use std::fmt;

use ballast_map::NodeId;
use serde::{Deserialize, Serialize};

/// Between the transports of two processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeyMessage {
    /// From a node to a monitor, which can then issue tickets for it.
    Deposit {
        /// The node's.
        secret: Secret,
        /// It was drawn moments ago, so nobody has a ticket from it yet.
        is_new: bool,
    },
    /// Asks a node for its ticket. A monitor answers with the tickets of these nodes, and for a
    /// lane, of all whose secrets it has been given since it last answered on this link.
    Want(Vec<NodeId>),
    /// Answers [`KeyMessage::Want`], or brings news from a monitor of nodes that have restarted.
    Tickets {
        /// The nodes that were asked about, and whose secrets the monitor lacks.
        unknown: Vec<NodeId>,
        /// The certificate that the asker showed. The tickets end when it is revoked.
        holder_serial: u64,
        /// For the others.
        tickets: Vec<Ticket>,
    },
}

/// What a node derives the keys of all its peers from. It is drawn at random, and never stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Secret {
    /// Names the secret in public.
    pub id: u64,
    /// Known to the node and the monitors.
    pub key: Key,
}

/// Lets one lane or node exchange datagrams with one node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    /// The other end.
    pub node: NodeId,
    /// The certificate that the node showed. The ticket ends when it is revoked.
    pub node_serial: u64,
    /// The [`Secret::id`] that the key comes from.
    pub secret: u64,
    /// Known to the two ends and the monitors.
    pub key: Key,
}

/// Key material, which is never printed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Key(pub [u8; 16]);

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}
