//! `ballast daemon`: one daemon, in the foreground.

use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Daemon {
    /// Keep the map and the volume catalogue
    Monitor { config: PathBuf },
    /// Store data on one disk
    ///
    /// With several files, those nodes of one host share a thread. With a crew's file, it runs the nodes
    /// that are listed there, each for as long as that node's own process lives.
    Node {
        #[arg(required = true)]
        config: Vec<PathBuf>,
        /// Format the disk even if it holds foreign data, or another cluster's
        #[arg(long)]
        force: bool,
        /// Only make this user the owner of the disk, and a file's only reader, if it is this node's
        #[arg(long, value_name = "USER", conflicts_with = "force")]
        give_disk_to: Option<String>,
    },
    /// Serve volumes to the VMs of this machine
    ///
    /// On SIGUSR2 it becomes the program that is now installed, and keeps its guests.
    Gateway {
        config: PathBuf,
        /// Only check that it could start, in a cluster that uses this format
        #[arg(long, value_name = "FORMAT")]
        check: Option<u8>,
    },
    /// Hold one vhost-user connection open while its gateway restarts; the gateway runs this
    #[command(hide = true)]
    Keeper {
        volume: String,
        socket: PathBuf,
        /// Offer memory slots to QEMU
        // The gateway passes this if `GatewayConfig::vhost_memory_slots` is on, which says why it
        // is off. See journal/bugs/vms-3-qemu-gave-up-on-a-gateway.md.
        #[arg(long)]
        memory_slots: bool,
    },
    /// Hold copies of a gateway's NVMe sockets, and close them gently; the gateway runs this
    #[command(hide = true)]
    Holder,
}

impl Daemon {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Monitor { config } => ballast_daemon::run_monitor(&config),
            Self::Node { config, give_disk_to: Some(user), .. } => {
                let paths: Vec<_> =
                    config.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
                paths
                    .iter()
                    .filter(|it| !ballast_daemon::config::CrewConfig::is_at(it))
                    .try_for_each(|it| ballast_daemon::give_disk(&ballast_daemon::load(it)?, &user))
            }
            Self::Node { config, force, give_disk_to: None } => {
                ballast_daemon::run_nodes(&config, force)
            }
            Self::Gateway { config, check: Some(format) } => {
                ballast_daemon::check_gateway(&config, ballast_map::Format(format))
            }
            Self::Gateway { config, check: None } => ballast_daemon::run_gateway(&config),
            Self::Keeper { volume, socket, memory_slots } => {
                ballast_daemon::gateway::keeper::run(volume, &socket, memory_slots)
            }
            Self::Holder => ballast_daemon::gateway::holder::run(),
        }
    }
}
