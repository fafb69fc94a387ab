//! The directory that `--cluster` names: where the monitors are, and a credential to show them.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use ballast_daemon::api::Client;
use ballast_daemon::config::{self, Monitors};
use ballast_daemon::files;
use ballast_map::ClusterId;
use ballast_monitor::admin::{FIRST_ADMIN, first_serial};
use ballast_runtime::Keyring;
use ballast_runtime::trust::{Authority, Credential, Identity, Role};
use serde::{Deserialize, Serialize};

use crate::founding::FoundingPermit;

pub struct ClusterDir(PathBuf);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientConfig {
    monitors: Monitors,
}

impl ClusterDir {
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    pub fn credential_path(&self, name: &str) -> PathBuf {
        self.0.join("credentials").join(format!("{name}.pem"))
    }

    pub fn client_path(&self) -> PathBuf {
        self.0.join("client.toml")
    }

    pub fn authority_path(&self) -> PathBuf {
        self.credential_path("authority")
    }

    /// Loads the cluster's authority, or makes a new cluster's, and the first admin credential.
    pub fn authority(&self) -> anyhow::Result<Authority> {
        if !self.authority_path().exists() {
            let authority = Authority::generate(ClusterId(rand::random()))?;
            files::replace_secret(&self.authority_path(), authority.to_pem())?;
        }
        let authority = Authority::from_pem(&files::read(&self.authority_path())?)?;
        self.provide_credential(&authority, Role::Admin, 0, FIRST_ADMIN)?;
        Ok(authority)
    }

    /// Leaves a credential that is already there, which may have been renewed.
    pub fn provide_credential(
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

    fn permit(&self) -> FoundingPermit {
        FoundingPermit::beside(self.client_path())
    }

    pub fn monitors(&self) -> anyhow::Result<Monitors> {
        Ok(self.config()?.monitors)
    }

    pub fn set_monitors(&self, monitors: Monitors) -> anyhow::Result<()> {
        files::replace(&self.client_path(), &toml::to_string(&ClientConfig { monitors })?)
    }

    /// The first command that reaches these monitors has them found the cluster.
    pub fn set_founders(&self, monitors: Monitors) -> anyhow::Result<()> {
        self.set_monitors(monitors)?;
        self.permit().grant()
    }

    pub fn admin(&self) -> anyhow::Result<Credential> {
        self.monitors()?;
        Ok(Credential::load(self.credential_path("admin"))?)
    }

    pub fn client(&self, credential: Credential) -> anyhow::Result<Client> {
        let (monitors, permit) = (self.monitors()?, self.permit());
        let client =
            Client::new(Keyring::new(credential)?.client_config(), monitors.into_values())?;
        let may_found = permit.holds_at(SystemTime::now());
        Ok(if may_found { client.founding(move || permit.spend()) } else { client })
    }
}
