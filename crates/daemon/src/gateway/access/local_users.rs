//! Who may use a port on loopback that asks for no credential: root, the gateway's own user, and the
//! group that may use the package's Unix sockets. The kernel says whose a connection is.
//!
//! Release 0.3 admitted every user, and a guest that runs must not lose its disk. So whoever has
//! connected before `upgrade finish` is admitted until the machine reboots.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use ballast_map::Format;
use ballast_runtime::{Keepsake, Keyring};
use nix::unistd::{Group, Uid, User};
use tokio::task::spawn_blocking;

use super::peer;
use crate::gateway::lanes::Lanes;

const GROUP: &str = "ballast-guests";
const FORMAT_OF_0_3: Format = Format(8);
const FILE: &str = "earlier-users-1";

pub struct LocalUsers {
    keyring: Keyring,
    /// Those who are admitted only for having connected before `upgrade finish`.
    earlier: Mutex<BTreeSet<u32>>,
    file: Option<Keepsake>,
}

impl LocalUsers {
    pub fn open(keyring: &Keyring, config: &Path) -> Self {
        let file = Keepsake::open(&keyring.identity(), config, FILE).ok();
        let earlier = file.as_ref().and_then(|it| serde_json::from_slice(&it.read()?).ok());
        Self { keyring: keyring.clone(), earlier: Mutex::new(earlier.unwrap_or_default()), file }
    }

    /// Fails unless the user at the far end of `socket` may open volumes.
    pub async fn check(&self, socket: &impl AsFd, lanes: &Lanes) -> anyhow::Result<()> {
        let user = peer::user_at(socket)?;
        self.check_user(user, lanes).await
    }

    pub async fn check_user(&self, user: u32, lanes: &Lanes) -> anyhow::Result<()> {
        let id = Uid::from_raw(user);
        let earlier = || self.earlier.lock().expect("nothing panics while it holds the users");
        if id.is_root() || id == Uid::effective() || earlier().contains(&user) {
            return Ok(());
        }
        if spawn_blocking(move || is_in_group(id)).await? {
            return Ok(());
        }
        if self.keyring.format() <= FORMAT_OF_0_3 {
            lanes.await_boot().await.context("cannot tell whether the upgrade is finished")?;
        }
        ensure!(
            self.keyring.format() == FORMAT_OF_0_3,
            "user {user} may not use a port on loopback; add it to the group {GROUP}"
        );
        tracing::warn!(
            "user {user} has connected on loopback. Add it to the group {GROUP}, or it will be \
             refused after `upgrade finish` and this machine's next reboot"
        );
        let mut earlier = earlier();
        earlier.insert(user);
        let bytes = serde_json::to_vec(&*earlier)?;
        if let Some(Err(error)) = self.file.as_ref().map(|it| it.write(&bytes)) {
            tracing::warn!(%error, "cannot keep a file of the users who have connected");
        }
        Ok(())
    }
}

fn is_in_group(user: Uid) -> bool {
    let (Ok(Some(user)), Ok(Some(group))) = (User::from_uid(user), Group::from_name(GROUP)) else {
        return false;
    };
    user.gid == group.gid || group.mem.contains(&user.name)
}
