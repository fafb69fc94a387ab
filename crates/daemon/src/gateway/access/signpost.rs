//! A note among the vhost sockets, which says where the gateway serves NBD.
//!
//! By it libvirt's hook tells Ballast's disks from other people's, even while the gateway is down.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::notes;

const NAME: &str = "gateway";

/// Where a gateway serves NBD.
#[derive(Serialize, Deserialize)]
pub struct Signpost {
    /// The absolute path of its Unix socket.
    pub nbd_socket: Option<PathBuf>,
    /// Where it listens for TCP.
    pub nbd: Option<SocketAddr>,
}

impl Signpost {
    /// Replaces the one in `directory`.
    pub fn put_up(&self, directory: &Path) -> io::Result<()> {
        notes::write(&directory.join(NAME), &serde_json::to_string(self)?)
    }

    /// Nothing if no gateway has had `directory`.
    pub fn read(directory: &Path) -> Option<Self> {
        serde_json::from_str(&notes::read(&directory.join(NAME))?).ok()
    }
}
