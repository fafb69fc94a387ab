//! One TOML file configures a daemon. Who it is, it learns from its certificate.
//!
//! Unknown keys are refused, so that a misspelt setting is never silently ignored. Relative paths
//! start from the file's own directory. The three files repeat their common keys: a flattened struct
//! would neither refuse unknown keys nor give a mistake's line.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

use ballast_map::MonitorId;
pub use ballast_monitor::admin::CREDENTIAL_LIFETIME;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

/// Where monitors and nodes listen unless told otherwise.
pub const PORT: u16 = 7400;

/// A daemon's address, and what is served on the ports after it. Only the admin API must be there:
/// that lets one address stand for a monitor.
#[derive(Clone, Copy)]
pub struct Ports(pub SocketAddr);

impl Ports {
    /// Where the other daemons reach it.
    pub fn cluster(self) -> SocketAddr {
        self.0
    }

    /// Where it serves the admin API.
    pub fn admin(self) -> SocketAddr {
        self.plus(1)
    }

    /// Where it serves its metrics.
    pub fn metrics(self) -> SocketAddr {
        self.plus(2)
    }

    /// Where it serves the dashboard.
    pub fn dashboard(self) -> SocketAddr {
        self.plus(3)
    }

    fn plus(self, ports: u16) -> SocketAddr {
        SocketAddr::new(self.0.ip(), self.0.port().wrapping_add(ports))
    }
}

/// Why a configuration could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file could not be read.
    #[error("cannot read {path}: {cause}")]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file is not a valid configuration.
    #[error("{path}: {cause}")]
    Mistake {
        /// The file.
        path: PathBuf,
        /// What is wrong, and on which line.
        cause: Box<toml::de::Error>,
    },
}

/// Reads and parses a configuration file.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse(path, &read(path)?)
}

pub(crate) fn read(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path)
        .map_err(|cause| ConfigError::Unreadable { path: path.to_owned(), cause })
}

/// `text` is what was read from `path`.
pub(crate) fn parse<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    toml::from_str(text)
        .map_err(|cause| ConfigError::Mistake { path: path.to_owned(), cause: Box::new(cause) })
}

/// A node's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct NodeConfig {
    /// The PEM file with the node's key and certificate.
    pub credential: PathBuf,
    /// The node listens here, and connects from the same IP address.
    pub listen: SocketAddr,
    /// A block device or a file that exists, used at its present size.
    pub disk: PathBuf,
    /// The [identity](crate::drive::identity) of the block device that it was given. It formats no other.
    pub drive: Option<String>,
    /// Lets it format another block device too, once it has read all of it and found only zeroes.
    #[serde(default)]
    pub any_zeroed_drive: bool,
    /// Leaves the holes in a disk file unallocated.
    #[serde(default)]
    pub sparse: bool,
    /// Gives up some latency at light load, so that waiting never keeps a core busy.
    #[serde(default)]
    pub never_poll: bool,
    /// Memory for checksums. By default they all fit, up to 128 MiB, which covers 64 GiB of data.
    pub checksum_cache_bytes: Option<usize>,
    /// The machine that the disk is in. By default, no two copies of a group share one.
    pub host: String,
    /// The rack that the machine is in, which matters if the failure domain is `rack`.
    pub rack: String,
    /// Turns on the fault injector beneath the store, which takes its orders from this path.
    pub faults: Option<PathBuf>,
    /// Where Prometheus metrics are served.
    pub metrics: Option<SocketAddr>,
    /// The monitors to ask at start. After that, the map names them.
    #[serde(deserialize_with = "at_least_one")]
    pub monitors: Monitors,
    /// Where the log goes, and how much it says.
    #[serde(default)]
    pub log: LogConfig,
}

/// A monitor's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct MonitorConfig {
    /// The PEM file with the monitor's key and certificate.
    pub credential: PathBuf,
    /// The monitor listens here, serves the admin API on the next port, and connects from the
    /// same IP address.
    pub listen: SocketAddr,
    /// The directory that holds all that the monitor stores.
    pub state: PathBuf,
    /// Where the dashboard is served without a credential. Must be a loopback address.
    pub dashboard: Option<SocketAddr>,
    /// The cluster's signing key. Without it, this monitor cannot admit members or renew credentials.
    pub authority: Option<PathBuf>,
    /// What no two copies of a group may share. Counts only when the cluster is founded.
    #[serde(default)]
    pub failure_domain: FailureDomain,
    /// The first groups are made once this many nodes have joined; by default, once nodes stop joining.
    #[serde(default)]
    pub founding_nodes: usize,
    /// Where Prometheus metrics are served.
    pub metrics: Option<SocketAddr>,
    /// The founders, if this monitor is among them; otherwise the monitors that it joins.
    /// Changes are noticed without a restart.
    #[serde(deserialize_with = "at_least_one")]
    pub monitors: Monitors,
    /// Where the log goes, and how much it says.
    #[serde(default)]
    pub log: LogConfig,
}

/// A gateway's configuration file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct GatewayConfig {
    /// The PEM file with the gateway's key and certificate.
    pub credential: PathBuf,
    /// The address that the gateway connects from.
    pub address: Option<IpAddr>,
    /// Where NBD is served over TCP.
    pub nbd: Option<SocketAddr>,
    /// With this, NBD over TCP requires TLS and a client certificate.
    pub nbd_tls: Option<NbdTls>,
    /// Allows NBD beyond loopback without TLS, and so to anyone who can reach it.
    #[serde(default)]
    pub nbd_insecure: bool,
    /// Where NBD is served over a Unix socket.
    pub nbd_socket: Option<PathBuf>,
    /// Where NVMe over TCP is served, usually on port 4420.
    pub nvme: Option<SocketAddr>,
    /// A file of NVMe hosts and their secrets. With this, every host must be authenticated.
    pub nvme_secrets: Option<PathBuf>,
    /// Allows NVMe beyond loopback without secrets, so that a host is whoever it says it is.
    #[serde(default)]
    pub nvme_insecure: bool,
    /// Says that NBD or NVMe clients may come through a proxy or a tunnel, which can hide a client's
    /// death. A connection then writes only until its volume gets a newer client, unless it is that of
    /// an NVMe host that can be pinged.
    #[serde(default)]
    pub behind_proxy: bool,
    /// The directory in which vhost-user-blk sockets appear.
    pub vhost: Option<PathBuf>,
    /// Lets QEMU share more than eight regions of memory. With QEMU 7.2, a restart then hangs paused guests.
    #[serde(default)]
    pub vhost_memory_slots: bool,
    /// How many threads serve volumes. By default this follows the number of cores.
    pub lanes: Option<u8>,
    /// Gives up some latency at light load, so that waiting never keeps a core busy.
    #[serde(default)]
    pub never_poll: bool,
    /// Where Prometheus metrics are served.
    pub metrics: Option<SocketAddr>,
    /// The monitors to ask at start. After that, the map names them.
    #[serde(deserialize_with = "at_least_one")]
    pub monitors: Monitors,
    /// Where the log goes, and how much it says.
    #[serde(default)]
    pub log: LogConfig,
}

/// PEM files. They are apart from the cluster's own credentials, which no guest's host should need.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct NbdTls {
    /// The certificate that the gateway shows to NBD clients.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
    /// A client's certificate must be signed by one of these.
    pub client_authority: PathBuf,
}

/// What no two copies of a group may share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FailureDomain {
    /// Each copy is on a different machine.
    #[default]
    Host,
    /// Each copy is in a different rack.
    Rack,
}

impl From<FailureDomain> for ballast_map::FailureDomain {
    fn from(domain: FailureDomain) -> Self {
        match domain {
            FailureDomain::Host => Self::Host,
            FailureDomain::Rack => Self::Rack,
        }
    }
}

/// Where to find the monitors at start-up. After that the map says where they are.
pub type Monitors = BTreeMap<MonitorId, SocketAddr>;

fn at_least_one<'de, D: Deserializer<'de>>(table: D) -> Result<Monitors, D::Error> {
    let monitors = Some(Monitors::deserialize(table)?).filter(|monitors| !monitors.is_empty());
    monitors.ok_or_else(|| D::Error::custom("name at least one monitor"))
}

/// The name of one of the monitors that found a cluster.
pub fn founder_name(id: MonitorId) -> String {
    format!("monitor-{}", id.0.saturating_sub(1))
}

/// The `[log]` table of any daemon's configuration.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    /// Appended to. Without it, the log goes to standard error.
    pub file: Option<PathBuf>,
    /// The least severe events that are logged.
    pub level: LogLevel,
    /// How each event is written.
    pub format: LogFormat,
}

/// How much a daemon logs. Each level includes those above it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogLevel {
    /// Failures that need an operator.
    Error,
    /// Trouble that the cluster works around.
    Warn,
    /// Changes of state, such as starts and verdicts.
    #[default]
    Info,
    /// Detail for developers.
    Debug,
    /// Everything.
    Trace,
}

/// How a log's events are written.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogFormat {
    /// A message, then `key=value` pairs.
    #[default]
    Text,
    /// One JSON object on each line.
    Json,
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAY: &str = "credential = '/g'\nnbd = '127.0.0.1:1'\n[monitors]\n1 = '10.0.0.1:2'\n";

    fn load_text(text: &str) -> Result<GatewayConfig, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        load(file.path())
    }

    #[test]
    fn what_is_written_can_be_read() {
        let written = toml::to_string(&load_text(GATEWAY).unwrap()).unwrap();
        assert_eq!(load_text(&written).unwrap().monitors[&MonitorId(1)].port(), 2);
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        for (right, wrong, line) in
            [("nbd", "ndb", 2), (":1'", "'", 2), ("1 =", "one =", 4), ("1 =", "#", 3)]
        {
            let error = load_text(&GATEWAY.replace(right, wrong)).unwrap_err().to_string();
            assert!(error.contains(&format!("line {line}")), "{error}");
        }
    }
}
