//! The command tree. Each command lives in a module of its own.

mod bench;
mod node;
mod output;
mod settings;
mod status;
mod verify;
mod vhost;
mod volume;
mod wait;

use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::api::Client;
use crate::cluster_dir::ClusterDir;
use crate::daemon::Daemon;
use crate::local::{self, UpArgs};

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
#[command(next_help_heading = "Options of every command")]
pub struct Options {
    /// The directory that `up` or `init` made
    #[arg(long, global = true, env = "BALLAST_CLUSTER", value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// The credential to show, instead of the directory's admin credential
    #[arg(long, global = true, env = "BALLAST_CREDENTIAL", value_name = "FILE")]
    pub credential: Option<PathBuf>,
    /// Print one JSON value and nothing else
    #[arg(long, global = true)]
    pub json: bool,
}

impl Options {
    fn cluster(&self) -> anyhow::Result<&Path> {
        self.cluster.as_deref().context("which cluster? Pass --cluster DIR, or set BALLAST_CLUSTER")
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        ClusterDir::new(self.cluster()?).client(self.credential.as_deref())
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Up(UpArgs),
    /// Say what is wrong, whom it affects and what to do
    Status {
        /// Show progress, and return only when every group is clean
        #[arg(long)]
        wait: bool,
    },
    /// List recent verdicts, failovers and orders
    Events {
        /// Go on printing them as they happen
        #[arg(long, short)]
        follow: bool,
    },
    /// Make, change and inspect volumes
    #[command(subcommand)]
    Volume(volume::Volume),
    /// Serve volumes to this machine's VMs over vhost-user-blk
    Vhost(vhost::Vhost),
    /// Inspect, drain and remove nodes
    #[command(subcommand)]
    Node(node::Node),
    /// Show or change the cluster's settings
    #[command(subcommand)]
    Config(settings::Config),
    /// Verify every copy of every block now, and repair what is damaged
    Scrub {
        /// Show progress, and report what was found
        #[arg(long)]
        wait: bool,
    },
    /// Measure latency under load, checking every answer
    Bench(Box<bench::Bench>),
    /// Cause faults under load, and check that no client ever gets a wrong answer
    Verify(verify::Verify),
    /// Run one monitor, node or gateway
    #[command(subcommand)]
    Daemon(Daemon),
}

impl Cli {
    pub fn run(self) -> anyhow::Result<()> {
        let options = &self.options;
        match self.command {
            Command::Up(args) => local::up(&args),
            Command::Status { wait } => status::status(options, wait),
            Command::Events { follow } => status::events(options, follow),
            Command::Volume(command) => command.run(options),
            Command::Vhost(command) => command.run(options),
            Command::Node(command) => command.run(options),
            Command::Config(command) => command.run(options),
            Command::Scrub { wait } => status::scrub(options, wait),
            Command::Bench(bench) => bench.run(options),
            Command::Verify(verify) => verify.run(options),
            Command::Daemon(daemon) => daemon.run(),
        }
    }
}
