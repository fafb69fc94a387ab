//! The `ballast-csi` program.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use ballast::nvme_host::USUAL_GATEWAY;
use ballast_csi::{Controller, Node, Service, serve};
use clap::Parser;

/// The controller's calls beyond so many wait their turn, since each takes one of a monitor's connections.
const CONTROLLER_THREADS: usize = 32;
/// A node's calls can hang with their volume, so there are enough for each to have one.
const NODE_THREADS: usize = 1024;

/// Ballast's driver for Kubernetes
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// The socket to listen on
    #[arg(long, env = "CSI_ENDPOINT", value_name = "unix://PATH", value_parser = socket)]
    endpoint: PathBuf,
    #[command(subcommand)]
    side: Side,
}

#[derive(clap::Subcommand)]
enum Side {
    /// Make, attach and delete volumes
    Controller {
        /// A directory that has the cluster's client.toml
        #[arg(long, env = "BALLAST_CLUSTER", value_name = "DIR")]
        cluster: PathBuf,
        /// From `ballast credential issue driver PREFIX`
        #[arg(long, env = "BALLAST_CREDENTIAL", value_name = "FILE")]
        credential: PathBuf,
    },
    /// Connect and mount volumes on this machine
    Node {
        /// This node's name in Kubernetes
        #[arg(long, env = "BALLAST_NODE")]
        name: String,
        /// Where this machine's gateway serves NVMe
        #[arg(long, env = "BALLAST_NVME", value_name = "ADDRESS", default_value = USUAL_GATEWAY)]
        gateway: SocketAddr,
    },
}

fn socket(endpoint: &str) -> Result<PathBuf, &'static str> {
    endpoint.strip_prefix("unix://").map(Into::into).ok_or("it must begin with unix://")
}

fn main() -> anyhow::Result<()> {
    let Cli { endpoint, side } = Cli::parse();
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).init();
    let (service, threads) = match side {
        Side::Controller { cluster, credential } => (
            Service::Controller(Arc::new(Controller::new(&cluster, &credential)?)),
            CONTROLLER_THREADS,
        ),
        Side::Node { name, gateway } => {
            (Service::Node(Arc::new(Node::new(name, gateway)?)), NODE_THREADS)
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(threads)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(&endpoint, &service));
    runtime.shutdown_background();
    outcome
}
