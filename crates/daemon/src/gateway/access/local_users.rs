//! Who may use a port on loopback that asks for no credential: root, the gateway's own user, and the
//! group that may use the package's Unix sockets. The kernel says whose a connection is.
//!
//! Release 0.4 also admits, until the machine reboots, whoever had connected before its `upgrade finish`.
//! Their guests may still run, so its list of them is honoured.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::ensure;
use ballast_runtime::{Keepsake, Keyring};
use nix::unistd::{Group, Uid, User};
use tokio::task::spawn_blocking;

use super::peer;

const GROUP: &str = "ballast-guests";
const FILE: &str = "earlier-users-1";

pub struct LocalUsers {
    earlier: BTreeSet<u32>,
}

impl LocalUsers {
    pub fn open(keyring: &Keyring, config: &Path) -> Self {
        let file = Keepsake::open(&keyring.identity(), config, FILE).ok();
        let earlier = file.and_then(|it| serde_json::from_slice(&it.read()?).ok());
        Self { earlier: earlier.unwrap_or_default() }
    }

    /// Fails unless the user at the far end of `socket` may open volumes.
    pub async fn check(&self, socket: &impl AsFd) -> anyhow::Result<()> {
        let user = peer::user_at(socket)?;
        let id = Uid::from_raw(user);
        ensure!(
            id.is_root()
                || id == Uid::effective()
                || self.earlier.contains(&user)
                || spawn_blocking(move || is_in_group(id)).await?,
            "user {user} may not use a port on loopback; add it to the group {GROUP}"
        );
        Ok(())
    }
}

fn is_in_group(user: Uid) -> bool {
    let (Ok(Some(user)), Ok(Some(group))) = (User::from_uid(user), Group::from_name(GROUP)) else {
        return false;
    };
    user.gid == group.gid || group.mem.contains(&user.name)
}
