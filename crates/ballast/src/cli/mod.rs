//! The command tree. Each command lives in a module of its own.

use std::path::PathBuf;

use crate::daemon::Daemon;

/// A replicated block store that stays fast when disks go slow
#[derive(clap::Parser)]
#[command(name = "ballast", version)]
pub struct Cli {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    command: Command,
}

/// What every command takes.
#[derive(clap::Args)]
pub struct Options {
    /// The directory that `up` or `init` made
    #[arg(long, global = true, env = "BALLAST_CLUSTER", value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// Print one JSON value and nothing else
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one monitor, node or gateway
    #[command(subcommand)]
    Daemon(Daemon),
}

impl Cli {
    pub fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Daemon(daemon) => daemon.run(),
        }
    }
}
