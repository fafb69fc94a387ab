//! What the leading monitor tells nodes.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::map::UnknownFormat;

/// Why the cluster will not have a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// This is for good: the disk can come back only as a new node.
    #[error("this node has been removed from the cluster")]
    Removed,
    /// A node with another number has its name.
    #[error("another node already has this name")]
    NameTaken,
    /// The map names a later incarnation.
    #[error("another process has started as this node")]
    Superseded,
    /// No valid name is as long as its own, its host's or its rack's.
    #[error("its name, or that of its host or rack, is too long")]
    NameTooLong,
    /// The node finds this out for itself: the monitors' [`ChecksumKey`] is not its disk's.
    #[error(
        "its disk was written under an earlier founding of this cluster. Keep the disk, and \
         restore the monitors from a backup"
    )]
    OtherFounding,
    /// Its program is too old for the cluster, or too new.
    #[error(transparent)]
    Format(UnknownFormat),
    /// The node's present incarnation has answered since this process started.
    #[error(
        "this node is already serving at {serving}, and this is a second process with its \
         credential. To move the node, stop that one first"
    )]
    Twin {
        /// Where the node listens.
        serving: SocketAddr,
    },
}

/// What the monitor makes of a booting node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskAge {
    /// The first under this node's number, or the one last seen with no sign of having gone back.
    Current,
    /// Damaged, or behind its mark: the node marks every copy on it incomplete.
    Old,
    /// A replacement: the node holds nothing of what the map says it holds.
    Blank,
}
