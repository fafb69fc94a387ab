//! The daemons: each reads one file, and runs its role's machine on real sockets and disks.

pub mod gateway;
mod monitor;
mod node;

use std::net::TcpListener;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::ensure;
use ballast_runtime::trust::{Credential, Role};
use ballast_runtime::{Keyring, raise_descriptor_limit};
use serde::de::DeserializeOwned;

use crate::config::{self, GatewayConfig, LogConfig, MonitorConfig, NodeConfig};
use crate::logging;
pub use monitor::restore;
pub use node::{claim, inventory, open_vetted};

#[derive(clap::Subcommand)]
pub enum Daemon {
    /// Keep the map and the volume catalogue
    Monitor { config: PathBuf },
    /// Store data on one disk
    Node {
        config: PathBuf,
        /// Format the disk even if it holds foreign data, or another cluster's
        #[arg(long)]
        force: bool,
    },
    /// Serve volumes to the VMs of this machine
    Gateway { config: PathBuf },
}

impl Daemon {
    pub fn run(self) -> anyhow::Result<()> {
        raise_descriptor_limit();
        match self {
            Self::Monitor { config } => {
                let path = path::absolute(config)?;
                let config: MonitorConfig = load(&path)?;
                _ = patiently(|| TcpListener::bind(config.listen));
                logged(&config.log, || monitor::run(&config, path))
            }
            Self::Node { config, force } => {
                let config: NodeConfig = load(&config)?;
                logged(&config.log, || node::run(&config, force))
            }
            Self::Gateway { config } => {
                let config: GatewayConfig = load(&config)?;
                _ = patiently(|| config.nbd.map(TcpListener::bind).transpose());
                logged(&config.log, || gateway::run(&config))
            }
        }
    }
}

/// Tries for a moment: the kernel frees a killed process's ports and locks after the signal is sent.
pub fn patiently<T, E>(mut attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}

/// Also moves to the file's directory, where its relative paths start.
pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let config = config::load(path)?;
    env::set_current_dir(path::absolute(path)?.parent().unwrap_or(path))?;
    Ok(config)
}

fn load_keyring(path: &Path, role: Role) -> anyhow::Result<Keyring> {
    let credential = Credential::load(path)?;
    let (holder, path) = (credential.identity(), path.display());
    ensure!(holder.role == role, "{path} is the credential of {holder}, not of a {role}");
    Ok(Keyring::new(credential)?)
}

fn logged(log: &LogConfig, run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    logging::start(log)?;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), pid = std::process::id(), "starting");
    run().inspect_err(|error| {
        if log.file.is_some() {
            tracing::error!("{error:#}");
        }
    })
}
