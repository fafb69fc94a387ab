//! What a gateway knows of where a client comes from, and so of when it has ended for good.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The most [`Identity`]s that are told apart among one name's clients on one gateway.
pub const MAX_IDENTIFIED: usize = 32;

/// Clients of one origin cannot be told apart. The default is any client on another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// The boot of the gateway's machine, if the client runs there. It ends with that boot.
    pub boot: Option<u64>,
    /// Who it is, if that is known. Such a client is recognised when it returns.
    pub identity: Option<Identity>,
}

/// One client, across its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Identity {
    /// The process at the other end of a Unix socket.
    Process {
        /// The inode of the gateway's PID namespace.
        namespace: u64,
        /// Its number there. If it has none this is zero, and `namespace` alone names the process.
        pid: u32,
    },
    /// An NVMe host, by a hash of its name. It has one controller for a volume.
    NvmeHost(u64),
    /// The far end of an NBD connection on TCP, which may stand for several clients.
    Peer {
        /// A hash of its address, or on loopback of its user and control group.
        service: u64,
        /// Its process, or zero if that cannot be seen.
        pid: u32,
    },
}

impl Identity {
    /// That of the NVMe host with this name.
    pub fn of_host(nqn: &str) -> Self {
        let digest = Sha256::digest(nqn);
        Self::NvmeHost(u64::from_le_bytes(*digest.first_chunk().expect("a whole hash is longer")))
    }
}

/// Some clients, as far as they can be told apart.
pub type Origins = BTreeSet<Origin>;

impl Origin {
    /// Stands for this client and for any other from the same place.
    #[must_use]
    pub fn anonymous(self) -> Self {
        Self { identity: None, ..self }
    }

    /// That of an [`Identity::Peer`].
    pub fn service(self) -> Option<u64> {
        let Identity::Peer { service, .. } = self.identity? else { return None };
        Some(service)
    }

    /// Leaves out what may change while the client runs: a process's user and control group.
    #[must_use]
    pub fn steady(mut self) -> Self {
        if let Some(Identity::Peer { service, pid: 1.. }) = &mut self.identity {
            *service = 0;
        }
        self
    }

    /// Whether it names one process or host, and not just a place that many clients may have.
    pub fn is_one_client(self) -> bool {
        !matches!(self.identity, None | Some(Identity::Peer { pid: 0, .. }))
    }

    /// Keeps only an identity that stands for one client, as all those of format 8 do.
    #[must_use]
    pub fn without_peer(self) -> Self {
        if self.service().is_some() { self.anonymous() } else { self }
    }
}

/// What a lane tells the monitors of the clients that use a volume's bare name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClientReport {
    /// Those that it serves or is about to. They are lost if the lane ends.
    pub present: Origins,
    /// Those that have gone since the last report without leaving, and so may come back.
    pub lost: Origins,
    /// This life ended in a reload, and every one of its clients has come through.
    pub kept_from: Option<ballast_map::Incarnation>,
}

/// A client that a gateway has served and has not seen leave, by that gateway's own register.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registered {
    /// Where it came from.
    pub origin: Origin,
    /// What the name led to.
    pub volume: ballast_map::VolumeId,
    /// When it last opened that.
    pub epoch: ballast_map::Epoch,
    /// Its own door has been shut since then, so it may be the successor of a lost sharer.
    pub may_succeed: bool,
}

impl ClientReport {
    /// Whether it is no longer than an honest lane's.
    pub fn is_bounded(&self) -> bool {
        // A lane has two anonymous origins: its own machine, and all others.
        self.present.len().max(self.lost.len()) <= MAX_IDENTIFIED + 2
    }
}
