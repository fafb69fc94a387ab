//! The directory that `--cluster` names: where the monitors are, and a credential to show them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use ballast_daemon::api::Client;
use ballast_daemon::config::{self, Monitors};
use ballast_daemon::files;
use ballast_map::ClusterId;
use ballast_monitor::admin::{FIRST_ADMIN, first_serial};
use ballast_runtime::Keyring;
use ballast_runtime::trust::{Authority, Credential, Identity, KEY_HOLDER, Role};
use serde::{Deserialize, Serialize};

/// Its path.
pub struct ClusterDir(PathBuf);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientConfig {
    /// The cluster has never answered. Once it has, no command can found it a second time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    founding: bool,
    monitors: Monitors,
}

impl ClusterDir {
    /// It reads nothing yet.
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    pub(crate) fn credential_path(&self, name: &str) -> PathBuf {
        self.0.join("credentials").join(format!("{name}.pem"))
    }

    pub(crate) fn client_path(&self) -> PathBuf {
        self.0.join("client.toml")
    }

    pub(crate) fn authority_path(&self) -> PathBuf {
        self.credential_path("authority")
    }

    /// Waits for any other command that is changing the directory's keys or monitors, and keeps the
    /// next one out until this is dropped.
    pub(crate) fn lock(&self) -> anyhow::Result<File> {
        let locked = File::open(&self.0).and_then(|dir| dir.lock().map(|()| dir));
        locked.with_context(|| format!("cannot lock {}", self.0.display()))
    }

    /// Fails if a new cluster's files could replace a key here, or be mixed with one.
    pub(crate) fn check_has_no_keys(&self) -> anyhow::Result<()> {
        for folder in ["credentials", "monitors"].map(|name| self.0.join(name)) {
            if folder.is_dir() && fs::read_dir(&folder)?.next().is_some() {
                bail!(
                    "{} holds a cluster's keys, which may be their last copy, so name another \
                     directory. If an `init` that was cut short left the directory so, delete it and \
                     begin again",
                    folder.display()
                );
            }
        }
        Ok(())
    }

    /// Loads the cluster's authority, or makes a new cluster's, and the first admin credential.
    pub(crate) fn authority(&self) -> anyhow::Result<Authority> {
        if !self.authority_path().exists() {
            self.check_has_no_keys()?;
            let authority = Authority::generate(ClusterId(rand::random()))?;
            files::replace_secret(&self.authority_path(), authority.to_pem())?;
        }
        let authority = Authority::from_pem(&files::read(&self.authority_path())?)?;
        self.provide_credential(&authority, Role::Admin, 0, FIRST_ADMIN)?;
        Ok(authority)
    }

    /// Leaves a credential that is already there, which may have been renewed.
    pub(crate) fn provide_credential(
        &self,
        authority: &Authority,
        role: Role,
        number: u64,
        name: &str,
    ) -> anyhow::Result<()> {
        let path = self.credential_path(name);
        if !path.exists() {
            let (cluster, serial) = (authority.cluster(), first_serial(name));
            let holder = Identity { cluster, role, number, name: name.into(), serial };
            let credential = authority.issue_to(&holder, config::CREDENTIAL_LIFETIME)?;
            files::replace_secret(&path, credential.to_pem())?;
        }
        Ok(())
    }

    fn config(&self) -> anyhow::Result<ClientConfig> {
        config::load(&self.client_path())
            .with_context(|| format!("{} is not a cluster's directory", self.0.display()))
    }

    fn save(&self, config: &ClientConfig) -> anyhow::Result<()> {
        files::replace(&self.client_path(), &toml::to_string(config)?)
    }

    pub(crate) fn monitors(&self) -> anyhow::Result<Monitors> {
        Ok(self.config()?.monitors)
    }

    pub(crate) fn set_monitors(&self, monitors: Monitors) -> anyhow::Result<()> {
        self.save(&ClientConfig { founding: false, monitors })
    }

    /// The first command that reaches these monitors has them found the cluster.
    pub(crate) fn set_founders(&self, monitors: Monitors) -> anyhow::Result<()> {
        self.save(&ClientConfig { founding: true, monitors })
    }

    pub(crate) fn admin(&self) -> anyhow::Result<Credential> {
        self.monitors()?;
        Ok(Credential::load(self.credential_path("admin"))?)
    }

    /// A client whose credential is signed here, and is on no record. Its key never leaves this process,
    /// so it need not end, which would depend on the clock.
    pub(crate) fn key_holder(&self, authority: &Authority) -> anyhow::Result<Client> {
        self.client(authority.issue(Role::Admin, KEY_HOLDER, FIRST_ADMIN, Duration::MAX)?)
    }

    /// A client of the admin API, which shows this credential.
    pub fn client(&self, credential: Credential) -> anyhow::Result<Client> {
        let ClientConfig { founding, monitors } = self.config()?;
        let client =
            Client::new(Keyring::new(credential)?.client_config(), monitors.into_values())?;
        let dir = Self::new(&self.0);
        // If the file cannot be written, the next command tries again.
        let record = move || _ = dir.monitors().and_then(|monitors| dir.set_monitors(monitors));
        Ok(if founding { client.founding(record) } else { client })
    }
}
