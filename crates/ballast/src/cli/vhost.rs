//! `ballast vhost`: which volumes this machine's gateway serves over vhost-user-blk.

use std::path::PathBuf;

use ballast_daemon::gateway::exports::{self, Export, Order};

use super::{Options, libvirt, output};

const PACKAGED_DIRECTORY: &str = "/run/ballast/vhost";

#[derive(clap::Args)]
pub struct Vhost {
    /// The gateway's `vhost` directory [default: the first gateway's under `up`, or else
    /// /run/ballast/vhost]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a socket for a volume, and print its path
    Add { volume: String },
    /// Remove a volume's socket. A guest that is connected stays so, but cannot reconnect
    Remove { volume: String },
    /// List the volumes that have sockets
    List,
    /// Attach, serve and detach the disks of a libvirt domain; libvirt runs this
    Hook(libvirt::Hook),
    /// Tell the gateway whether a migrating domain has arrived; the hook runs this
    #[command(hide = true)]
    Witness(libvirt::Record),
}

impl Vhost {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let under_up = options.cluster.as_ref().map(|cluster| cluster.join("gateway-0.vhost"));
        let directory = self.dir.or(under_up.filter(|directory| directory.exists()));
        let directory = directory.unwrap_or(PACKAGED_DIRECTORY.into());
        let order = |order| exports::order(&directory, &order);
        match self.action {
            Action::Add { volume } => {
                let mut exports = order(Order::Add(volume.clone()))?;
                exports.retain(|export| export.volume == volume);
                options.show(&exports[0], |export| export.socket.display().to_string())
            }
            Action::Remove { volume } => {
                order(Order::Remove(volume.clone()))?;
                options.done(format!("{volume} no longer has a socket"))
            }
            Action::Hook(hook) => hook.run(&directory),
            Action::Witness(record) => libvirt::witness(&record),
            Action::List => options.show(&order(Order::List)?, |exports| {
                let row = |it: &Export| [it.volume.clone(), it.socket.display().to_string()];
                output::table(["VOLUME", "SOCKET"], exports.iter().map(row))
            }),
        }
    }
}
