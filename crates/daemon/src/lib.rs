//! The daemons: each reads one file, and runs its role's machine on real sockets and disks.
//!
//! Beside them is what they serve to operators: the admin API, the dashboard and the metrics.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "a daemon speaks through its log")]

pub mod api;
pub mod config;
mod dashboard;
mod diagnosis;
pub mod drive;
mod farewell;
pub mod files;
pub mod gateway;
pub mod http;
mod logging;
pub mod luks;
mod metrics;
mod monitor;
mod monitors_file;
mod node;
mod quota;
pub mod renewal;
mod switch_secret;
pub mod units;

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::ensure;
use ballast_runtime::trust::Role;
use ballast_runtime::{Keyring, raise_descriptor_limit};
use nix::sys::signal::{SigSet, SigmaskHow};
use serde::de::DeserializeOwned;

use crate::config::{CrewConfig, LogConfig, MonitorConfig};
pub use monitor::restore;
pub use node::{
    MayFormat, check_middle, check_size, claim, erase, give_disk, inventory, open_vetted, owner,
};
pub use switch_secret::SwitchSecret;

/// Runs the monitor that the file at `path` configures, until it is told to stop.
pub fn run_monitor(path: &Path) -> anyhow::Result<()> {
    raise_descriptor_limit();
    let path = path::absolute(path)?;
    let config: MonitorConfig = load(&path)?;
    _ = patiently(|| TcpListener::bind(config.listen));
    logged(&config.log, || monitor::run(&config, path))
}

/// Runs the nodes that these files configure, on one thread. With `force`, each formats a disk that holds
/// foreign data, or another cluster's. A single file may also be a crew's, or that of a node which a crew lists.
pub fn run_nodes(paths: &[PathBuf], force: bool) -> anyhow::Result<()> {
    raise_descriptor_limit();
    if let [path] = paths
        && CrewConfig::is_at(path)
    {
        let path = path::absolute(path)?;
        return logged(&load::<CrewConfig>(&path)?.log, || node::run_lodge(&path));
    }
    let recruits = node::recruit(paths)?;
    let stand_in = match &recruits[..] {
        [recruit] => node::StandIn::of(recruit, force)?,
        _ => None,
    };
    let log = recruits[0].config.log.clone();
    let run = || node::run(recruits, force);
    logged(&log, || match stand_in {
        Some(stand_in) => stand_in.run(run),
        None => run(),
    })
}

/// Runs the gateway that the file at `path` configures, until it is told to stop.
pub fn run_gateway(path: &Path) -> anyhow::Result<()> {
    raise_descriptor_limit();
    let invocation = gateway::Invocation::of_this_process(path)?;
    let Some((setup, guests)) = gateway::take_over(path)? else {
        let setup = gateway::Setup::read(path)?;
        _ = patiently(|| setup.config.nbd.map(TcpListener::bind).transpose());
        return logged(&setup.config.log, || gateway::run(&setup, &invocation, None));
    };
    let log = logging::without_lost_file(&setup.config.log);
    logged(&log, || gateway::run(&setup, &invocation, Some(guests)))
}

/// Fails if this program could not start on a gateway's configuration, or does not know
/// the cluster's `format`. A gateway asks this of its successor before it reloads.
pub fn check_gateway(path: &Path, format: ballast_map::Format) -> anyhow::Result<()> {
    gateway::unblock_all()?;
    let setup = gateway::Setup::read(path)?;
    format.check()?;
    logging::start(&setup.config.log)?;
    let outcome = gateway::try_start(&setup);
    logging::finish();
    outcome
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

/// The address from which this machine would reach `peer`. Nothing is sent.
pub fn source_towards(peer: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}

/// Also moves to the file's directory, where its relative paths start.
pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let config = config::load(path)?;
    enter_directory_of(path)?;
    Ok(config)
}

fn enter_directory_of(path: &Path) -> io::Result<()> {
    env::set_current_dir(path::absolute(path)?.parent().unwrap_or(path))
}

fn load_keyring(path: &Path, role: Role) -> anyhow::Result<Keyring> {
    let credential = renewal::load(path)?;
    let (holder, path) = (credential.identity(), path.display());
    ensure!(holder.role == role, "{path} is the credential of {holder}, not of a {role}");
    Ok(Keyring::new(credential)?)
}

fn logged(log: &LogConfig, run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    logging::start(log)?;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), pid = std::process::id(), "starting");
    quota::follow()?;
    let outcome = run().inspect_err(|error| {
        if log.file.is_some() {
            tracing::error!("{error:#}");
        }
    });
    logging::finish();
    outcome
}

/// Starts a thread that leaves every signal to the others, whatever they block later.
fn spawn_without_signals(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let spawned = thread::Builder::new().name(name.into()).spawn(run);
    before.thread_set_mask()?;
    spawned.map(drop)
}
