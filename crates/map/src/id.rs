//! A newtype for each thing that has a number.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Drawn at random when a cluster is made, and written on its disks and certificates.
    ClusterId(u64)
}
id! {
    /// Drawn at random when a disk is formatted, so that a blank disk is never taken for the old one.
    DiskId(u64)
}
id! {
    /// A node's number, as written in its certificate.
    NodeId(u32)
}
id! {
    /// A monitor's number, as written in its certificate. Never zero, and never reused.
    MonitorId(u64)
}
id! {
    /// A volume's [pool](VolumeId::pool) and number. Never reused, so a deleted volume's chunks can be freed at leisure.
    VolumeId(u64)
}

impl VolumeId {
    /// The last number that is given out. It fits an NVMe namespace's UUID, and is exact in JavaScript.
    pub const LAST: Self = Self((1 << 48) - 1);
}

id! {
    /// A pool's number.
    PoolId(u8)
}
id! {
    /// A group's [pool](GroupId::pool), and its [number](GroupId::number) there.
    GroupId(u32)
}
id! {
    /// The version of the map. An interval is named by the epoch at which it began.
    Epoch(u64)
}
id! {
    /// One life of a node or gateway, from start to crash. The monitor issues them in rising order.
    Incarnation(u64)
}
id! {
    /// Names a run of lives in which a disk is proved never to have gone back. Drawn at random.
    Lineage(u64)
}

impl Epoch {
    /// The epoch that follows this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// One lane of a gateway process. Lanes share nothing, so the cluster sees each as a gateway.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GatewayId {
    /// The number in the process's certificate.
    pub number: u32,
    /// Which of the process's lanes it is.
    pub lane: u8,
}

/// The authenticated other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    /// A monitor.
    Monitor(MonitorId),
    /// A storage node.
    Node(NodeId),
    /// One lane of a gateway.
    Gateway(GatewayId),
}

impl From<MonitorId> for Peer {
    fn from(id: MonitorId) -> Self {
        Self::Monitor(id)
    }
}

impl From<NodeId> for Peer {
    fn from(id: NodeId) -> Self {
        Self::Node(id)
    }
}

impl From<GatewayId> for Peer {
    fn from(id: GatewayId) -> Self {
        Self::Gateway(id)
    }
}

impl Peer {
    /// Stands for all that share its credential, as a gateway's lanes do.
    pub fn credential(self) -> Self {
        match self {
            Self::Gateway(id) => Self::Gateway(GatewayId { lane: 0, ..id }),
            other => other,
        }
    }

    /// Which of a monitor's `count` fronts has its links. A credential's are all on one, and a
    /// monitor's on none.
    pub fn front(self, count: usize) -> Option<usize> {
        match self {
            Self::Monitor(_) => None,
            Self::Node(NodeId(number)) | Self::Gateway(GatewayId { number, .. }) => {
                (number as usize).checked_rem(count)
            }
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Monitor(id) => write!(f, "monitor {id}"),
            Self::Node(id) => write!(f, "node {id}"),
            Self::Gateway(id) => write!(f, "gateway {}.{}", id.number, id.lane),
        }
    }
}
