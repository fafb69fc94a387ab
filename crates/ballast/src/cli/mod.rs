//! The command tree. Each command lives in a module of its own.

mod accept;
mod attach;
mod backup;
mod bench;
mod credential;
mod daemon;
mod demo;
mod df;
mod events;
mod explain;
mod forced;
mod hosts;
mod libvirt;
mod litter;
mod manual;
mod map;
mod moment;
mod monitor;
mod node;
mod nvme;
mod output;
pub(crate) mod pool;
mod report;
mod scrub;
mod settings;
mod several;
mod snapshot;
mod status;
mod top;
mod upgrade;
mod verify;
mod vhost;
mod volume;
mod wait;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use ballast_daemon::api::Client;
use ballast_runtime::trust::Credential;

pub(crate) use self::snapshot::SnapshotName;
pub(crate) use self::volume::patiently;
use crate::cluster_dir::ClusterDir;
use crate::deploy::{self, InitArgs, JoinArgs, TokenCommand};
use crate::local::{self, UpArgs};
use crate::output::note;
use crate::route::Route;

const EXPIRY_WARNING: Duration = Duration::from_secs(90 * 24 * 3600);

/// A replicated block store that stays fast when disks go slow
#[derive(clap::Parser)]
#[command(name = "ballast", version, arg_required_else_help = true)]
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
    fn route<'a>(&self, client: &'a Client, gateway: &'a str) -> anyhow::Result<Route<'a>> {
        Ok(Route { cluster: self.credential()?.identity().cluster, client, gateway })
    }

    /// This program again, with the same cluster and credential.
    fn command(&self) -> anyhow::Result<std::process::Command> {
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg("--cluster").arg(self.cluster()?);
        command.envs(self.credential.iter().map(|path| ("BALLAST_CREDENTIAL", path)));
        Ok(command)
    }

    fn cluster(&self) -> anyhow::Result<&Path> {
        self.cluster.as_deref().context("which cluster? Pass --cluster DIR, or set BALLAST_CLUSTER")
    }

    fn credential(&self) -> anyhow::Result<Credential> {
        match &self.credential {
            Some(path) => Ok(Credential::load(path)?),
            None => ClusterDir::new(self.cluster()?).admin(),
        }
    }

    /// Makes a client of the cluster's admin API, and warns if the credential is about to expire.
    pub fn client(&self) -> anyhow::Result<Client> {
        let credential = self.credential()?;
        if credential.expiry() < SystemTime::now() + EXPIRY_WARNING {
            let date = humantime::format_rfc3339(credential.expiry());
            note(format!(
                "warning: your credential ends at {date}. Renew it with `ballast credential renew`."
            ));
        }
        ClusterDir::new(self.cluster()?).client(credential)
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Up(UpArgs),
    /// Start daemons again that have ended while `up` runs
    Start {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Say what is wrong, whom it affects and what to do
    #[command(short_flag = 's')]
    Status {
        /// Show progress, and return only when every group is clean
        #[arg(long)]
        wait: bool,
    },
    /// Say only what is wrong. Exit with 0 if healthy, 3 if degraded, and 1 if failing or unreachable
    Health,
    /// Show the racks, their hosts and their nodes, with each disk's path, model and serial number
    Tree {
        /// Only these nodes, hosts or racks
        #[arg(value_name = "NAME")]
        names: Vec<String>,
    },
    /// Show what tenants can still write, and whether the loss of a host would fit
    Df,
    /// Show the pools: sets of disks, such as fast and cheap ones
    #[command(subcommand)]
    Pool(pool::PoolCommand),
    /// Watch nodes and volumes, live; q leaves
    Top(top::Top),
    /// List verdicts, failovers, and orders with who gave them
    Events(events::Events),
    /// Make, change and inspect volumes
    #[command(subcommand)]
    Volume(volume::Volume),
    /// Take, compare, export, roll back to and delete snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    /// Save volumes to a directory or a bucket, and restore them
    #[command(subcommand)]
    Backup(backup::Backup),
    /// Serve volumes to this machine's VMs over vhost-user-blk
    Vhost(vhost::Vhost),
    /// Say which hosts may use a volume over NVMe
    #[command(subcommand)]
    Nvme(nvme::Nvme),
    /// Inspect, drain and remove nodes
    #[command(subcommand)]
    Node(node::Node),
    /// Take hosts or racks out of service for a while, with no rebuilding
    #[command(subcommand)]
    Maintenance(hosts::Maintenance),
    /// List gateways
    #[command(subcommand)]
    Gateway(hosts::Gateway),
    /// See which releases run, and finish an upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Print this program's release, and the formats that it knows
    Version,
    /// Add, remove and back up monitors
    #[command(subcommand)]
    Monitor(monitor::Monitor),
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
    /// See a sick disk hurt tenants, and then fail to, on a throwaway cluster
    Demo(demo::Demo),
    /// Cause faults under load, and check that no client ever gets a wrong answer
    Verify(verify::Verify),
    /// Make a cluster for machines of its own
    Init(InitArgs),
    /// Make and list the tokens with which nodes or gateways can join, for a time
    #[command(subcommand)]
    Token(TokenCommand),
    /// Join this machine's disks to a cluster, or its gateway. It is safe to repeat
    Join(JoinArgs),
    /// Issue, renew and revoke credentials
    #[command(subcommand)]
    Credential(credential::Credential),
    /// Run one monitor, node or gateway
    #[command(subcommand)]
    Daemon(daemon::Daemon),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write the man pages into a directory
    #[command(hide = true)]
    ManPages { directory: PathBuf },
}

/// Reads a time, with an error that says how to write one.
pub(crate) fn parse_time(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(text)
        .map_err(|_| "write a time with its unit, such as 500ms, 10s or 5min")
}

impl Cli {
    /// Carries out the command.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let options = &self.options;
        let outcome = match self.command {
            Command::Up(args) => local::up(&args),
            Command::Status { wait } => status::status(options, wait),
            Command::Events(events) => events.run(options),
            Command::Volume(command) => command.run(options),
            Command::Snapshot(command) => command.run(options),
            Command::Backup(command) => command.run(options),
            Command::Vhost(command) => command.run(options),
            Command::Nvme(command) => command.run(options),
            Command::Node(command) => command.run(options),
            Command::Config(command) => command.run(options),
            Command::Scrub { wait } => scrub::scrub(options, wait),
            Command::Bench(bench) => bench.run(options),
            Command::Demo(demo) => demo.run(options),
            Command::Verify(verify) => verify.run(options),
            Command::Top(top) => top.run(options),
            Command::Monitor(command) => command.run(options),
            Command::Init(args) => options.done(deploy::init(&args)?),
            Command::Token(command) => credential::token(options, &command),
            Command::Start { names } => {
                options.done(local::start_again(options.cluster()?, &names)?)
            }
            Command::Health => return status::health(options),
            Command::Tree { names } => hosts::tree(options, &names),
            Command::Pool(command) => command.run(options),
            Command::Df => df::df(options),
            Command::Maintenance(command) => command.run(options),
            Command::Gateway(command) => command.run(options),
            Command::Upgrade(command) => command.run(options),
            Command::Version => upgrade::version(options),
            Command::Join(args) => options.done(deploy::join(&args)?),
            Command::Credential(command) => command.run(options),
            Command::Daemon(daemon) => daemon.run(),
            Command::Completions { shell } => manual::completions(shell),
            Command::ManPages { directory } => manual::man_pages(&directory),
        };
        outcome.map(|()| ExitCode::SUCCESS)
    }
}
