//! The three daemons: each reads one file, and runs its role's machine on real sockets and disks.

pub mod gateway;
mod monitor;
mod node;

use std::path::PathBuf;

use crate::config::{self, GatewayConfig, LogConfig, MonitorConfig, NodeConfig};
use crate::logging;

#[derive(clap::Subcommand)]
pub enum Daemon {
    /// Keep the map and the volume catalogue
    Monitor {
        config: PathBuf,
        /// Fill the empty state directory from a backup, and exit. Empty the other monitors' too
        #[arg(long, value_name = "BACKUP")]
        restore: Option<PathBuf>,
    },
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
        raise_file_limit();
        match self {
            Self::Monitor { config, restore: Some(backup) } => {
                monitor::restore(&config::load(&config)?, &std::fs::read(backup)?)
            }
            Self::Monitor { config, restore: None } => {
                let config: MonitorConfig = config::load(&config)?;
                logged(&config.log, || monitor::run(&config))
            }
            Self::Node { config, force } => {
                let config: NodeConfig = config::load(&config)?;
                logged(&config.log, || node::run(&config, force))
            }
            Self::Gateway { config } => {
                let config: GatewayConfig = config::load(&config)?;
                logged(&config.log, || gateway::run(&config))
            }
        }
    }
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

/// A monitor has a link to every node, and the customary soft limit is 1,024 files.
pub fn raise_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls get a pointer to a live `rlimit`.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}
