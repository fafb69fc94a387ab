//! Leave for the first command to found a new cluster.
//!
//! Empty monitors cannot tell whether they are new or have lost their state, so they go by the client's
//! word. That word must be given once. So the leave names the very `client.toml` that was written with
//! it, which no copy can pass for, and it soon lapses in case the cluster is founded from elsewhere.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use ballast_daemon::files;

const LIFETIME: Duration = Duration::from_secs(3600);

pub struct FoundingPermit {
    client_path: PathBuf,
}

impl FoundingPermit {
    /// The one that lies beside this `client.toml`, if any does.
    pub fn beside(client_path: PathBuf) -> Self {
        Self { client_path }
    }

    fn path(&self) -> PathBuf {
        self.client_path.with_file_name("founding")
    }

    /// No tool can give a copy the inode and the time of change of its original.
    fn fingerprint(&self) -> anyhow::Result<String> {
        let file = self.client_path.metadata().context("cannot examine client.toml")?;
        Ok(format!("{} {}.{:09}\n", file.ino(), file.ctime(), file.ctime_nsec()))
    }

    pub fn grant(&self) -> anyhow::Result<()> {
        // An earlier one would keep its date.
        self.spend();
        files::replace(&self.path(), self.fingerprint()?)
    }

    pub fn holds_at(&self, now: SystemTime) -> bool {
        let check = || -> anyhow::Result<bool> {
            let is_fresh = now < self.path().metadata()?.modified()? + LIFETIME;
            Ok(is_fresh && files::read(&self.path())? == self.fingerprint()?)
        };
        check().unwrap_or(false)
    }

    /// If the file cannot be removed, the next command tries again.
    pub fn spend(&self) {
        _ = fs::remove_file(self.path());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_holds_until_it_is_spent_or_lapses() {
        let dir = tempfile::tempdir().unwrap();
        let (permit, now) = (FoundingPermit::beside(dir.path().join("client")), SystemTime::now());
        fs::write(&permit.client_path, "").unwrap();
        permit.grant().unwrap();
        assert!(permit.holds_at(now) && !permit.holds_at(now + 2 * LIFETIME));
        permit.spend();
        assert!(!permit.holds_at(now));
    }
}
