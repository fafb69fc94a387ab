//! `ballast daemon`: one daemon, in the foreground.

use std::path::PathBuf;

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
        match self {
            Self::Monitor { config } => ballast_daemon::run_monitor(&config),
            Self::Node { config, force } => ballast_daemon::run_node(&config, force),
            Self::Gateway { config } => ballast_daemon::run_gateway(&config),
        }
    }
}
