//! Whether a gateway could start on a configuration. The next program is asked this before a reload,
//! while the running one still has its addresses.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use anyhow::{Context, ensure};
use ballast_runtime::trust::Identity;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use crate::config::GatewayConfig;
use crate::gateway::lobby::{listen_tcp, listen_unix, nbd_guard};
use crate::gateway::nvme::Target;
use crate::gateway::setup::{Setup, Texts};
use crate::gateway::vhost::exports::control_socket;
use crate::gateway::{lane_count, tcp_addresses};

/// Is set if the running program describes itself on the standard input.
pub const RUNNING: &str = "BALLAST_RUNNING";

/// What the running gateway is, and has.
#[derive(Serialize, Deserialize)]
pub struct Running {
    cluster: String,
    name: String,
    monitors: Vec<SocketAddr>,
    tcp: Vec<SocketAddr>,
    unix: Vec<PathBuf>,
}

impl Running {
    pub fn new(identity: &Identity, monitors: Vec<SocketAddr>, listeners: &[OwnedFd]) -> Self {
        let addresses = || listeners.iter().filter_map(|it| SockRef::from(it).local_addr().ok());
        let paths = addresses().filter_map(|it| Some(it.as_pathname()?.to_owned()));
        Self {
            cluster: identity.cluster.to_string(),
            name: identity.name.clone(),
            monitors,
            tcp: addresses().filter_map(|it| it.as_socket()).collect(),
            unix: paths.collect(),
        }
    }

    /// Guests go on only with the same gateway, and only once it has found the monitors.
    fn check_succession(&self, config: &GatewayConfig, identity: &Identity) -> anyhow::Result<()> {
        ensure!(
            self.cluster == identity.cluster.to_string() && self.name == identity.name,
            "the credential is no longer that of {} in this cluster; restart the gateway instead",
            self.name
        );
        ensure!(
            config.monitors.values().any(|it| self.monitors.contains(it)),
            "the configuration names none of the cluster's monitors, which are at {:?}",
            self.monitors
        );
        Ok(())
    }

    fn try_tcp(&self, wanted: &[SocketAddr]) -> anyhow::Result<()> {
        let is_freed = |port| self.tcp.iter().any(|it| it.port() == port && !wanted.contains(it));
        for (at, address) in wanted.iter().enumerate() {
            let is_repeated = wanted[..at].iter().any(|other| overlap(*address, *other));
            ensure!(!is_repeated, "the configuration uses the port of {address} twice");
            let tried = match self.tcp.contains(address) {
                true => Ok(()),
                false => listen_tcp(*address).map(drop),
            };
            match tried {
                Err(error)
                    if error.kind() == io::ErrorKind::AddrInUse && is_freed(address.port()) => {}
                tried => tried.with_context(|| format!("cannot listen on {address}"))?,
            }
        }
        Ok(())
    }

    fn try_unix(&self, path: &Path) -> anyhow::Result<()> {
        if !self.unix.iter().any(|it| it == path) {
            drop(listen_unix(path)?);
            fs::remove_file(path)?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct Output<'a> {
    #[serde(flatten)]
    texts: &'a Texts,
    /// Both are true. Without them a gateway of release 0.4 hands over as to 0.3.
    looks_at_blocked_stops: bool,
    reads_changes_file: bool,
}

fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let is_any = one.ip().is_unspecified() || other.ip().is_unspecified();
    one.port() != 0 && one.port() == other.port() && (is_any || one.ip() == other.ip())
}

/// Does all that a start does that could fail, short of booting. A running gateway is then told, on
/// the standard output, what to start the program with.
pub(crate) fn try_start(setup: &Setup) -> anyhow::Result<()> {
    let Setup { config, keyring, texts } = setup;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let _entered = runtime.enter();
    lane_count(config)?;
    nbd_guard(setup)?;
    if let Some(address) = config.nvme {
        Target::new(address, config, keyring.identity().cluster)?.check_secrets()?;
    }
    if let Some(source) = config.address {
        UdpSocket::bind((source, 0)).with_context(|| format!("cannot connect from {source}"))?;
    }
    // Somebody who asks by hand may have a gateway running, whose addresses are not known here.
    if env::var_os(RUNNING).is_none() {
        return Ok(());
    }
    let running: Running = serde_json::from_reader(io::stdin().lock())?;
    running.check_succession(config, &keyring.identity())?;
    running.try_tcp(&tcp_addresses(config))?;
    config.nbd_socket.iter().try_for_each(|path| running.try_unix(path))?;
    if let Some(directory) = &config.vhost {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot make {}", directory.display()))?;
        running.try_unix(&control_socket(directory))?;
    }
    let output = Output { texts, looks_at_blocked_stops: true, reads_changes_file: true };
    Ok(serde_json::to_writer(io::stdout(), &output)?)
}
