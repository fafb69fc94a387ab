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
    // Off by default, though `up` sets it. Gain: the node rejoins on a new, zeroed device with no
    // command; that was not measured. It is off because a device's name can lead to another drive
    // after a reboot, and a node once formatted the wrong one. Turn it on where a script puts new
    // devices behind the same name. See journal/bugs/operator2-1-a-new-zeroed-device.md and
    // journal/bugs/operator-7-disks-were-taken-by-name.md.
    #[serde(default)]
    pub any_zeroed_drive: bool,
    /// Leaves the holes in a disk file unallocated.
    // Off by default. Gain: a file takes space only as it is written, and the first start allocates
    // nothing. That was not measured, but the virtual machines of one trial took 45 s to touch 16
    // GB of disks in memory (journal/relay.md). It is off because the file system can fill later,
    // and writes then wait (journal/bugs/store-6-a-full-file-system.md). Turn it on for trials, and
    // for disks in memory.
    #[serde(default)]
    pub sparse: bool,
    /// Gives up some latency at light load, so that waiting never keeps a core busy.
    // Off by default. Gain: with it in nodes and gateway, a write at depth 1 took 537 µs of
    // processor time instead of 697, and a read 253 instead of 264. It is off because that write
    // then took 457 µs instead of 346, and the read 268 instead of 179 (each the worst of three
    // runs, with disks in memory: docs/results/performance.md). Turn it on where cores are scarce
    // or shared with batch jobs, which kept a polling daemon waiting for 6 ms
    // (journal/snapshots.md). journal/speed.md says why polling was chosen.
    #[serde(default)]
    pub never_poll: bool,
    /// Sends each datagram by itself, and none in runs that the kernel or the card cuts up.
    // Off by default, since runs save most of the processor time of a large transfer
    // (journal/transport.md). Turn it on behind a card that loses runs: each path otherwise finds
    // that out for itself, once a minute, at the cost of a late request (journal/paths.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_segment: bool,
    /// Memory for checksums. By default they all fit, up to 128 MiB, which covers 64 GiB of data.
    pub checksum_cache_bytes: Option<usize>,
    /// The machine that the disk is in. By default, no two copies of a group share one.
    pub host: String,
    /// The rack that the machine is in, which matters if the failure domain is `rack`.
    pub rack: String,
    /// The pool that it joins at its first start, and stays in. With none, that is the default pool.
    pub pool: Option<String>,
    /// Turns on the fault injector beneath the store, which takes its orders from this path.
    // Off by default. Gain: tests and demonstrations can make a healthy disk slow, stall or fail;
    // there is no gain to measure. No reason for the default is recorded, but whoever can write to
    // the socket can harm the disk. Turn it on only in a cluster whose data does not matter. No
    // journal entry covers the switch; journal/scoreboard.md describes the FUSE disk that can stand
    // in for it.
    pub faults: Option<PathBuf>,
    /// Where Prometheus metrics are served.
    // Off if left out, though `join` and `up` set it. Gain: Prometheus can watch the daemon;
    // neither that nor its cost was measured. No reason for the default is recorded. Set it
    // wherever Prometheus runs. See journal/operating.md, "Metrics beyond loopback".
    pub metrics: Option<SocketAddr>,
    /// Set by `join --encrypt`. The node unlocks this drive before it opens `disk`.
    pub encryption: Option<crate::luks::Encryption>,
    /// The monitors to ask at start. After that, the map names them.
    #[serde(deserialize_with = "at_least_one")]
    pub monitors: Monitors,
    /// Where the log goes, and how much it says.
    #[serde(default)]
    pub log: LogConfig,
}

/// A crew's file, which lies beside those of its nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrewConfig {
    /// The nodes that run on its thread, by their files' names without `.toml`. Each looks as it starts.
    pub crew: Vec<String>,
    /// Where the log goes, for what concerns none of its nodes.
    #[serde(default)]
    pub log: LogConfig,
}

impl CrewConfig {
    /// How the name of such a file begins.
    pub const PREFIX: &str = "crew-";

    /// Whether the file at `path` is meant as a crew's, and not as a node's.
    pub fn is_at(path: &Path) -> bool {
        load::<toml::Table>(path).is_ok_and(|table| table.contains_key("crew"))
    }

    /// The file of the crew that lists the node whose own file is at `node`.
    pub fn listing(node: &Path) -> Option<PathBuf> {
        let name = node.file_stem()?.to_str()?;
        let lists_it = |path: &PathBuf| {
            path.extension().is_some_and(|it| it == "toml")
                && load::<Self>(path).is_ok_and(|it| it.crew.iter().any(|it| it == name))
        };
        let entries = fs::read_dir(std::path::absolute(node).ok()?.parent()?).ok()?.flatten();
        let crews = entries.filter(|it| it.file_name().to_string_lossy().starts_with(Self::PREFIX));
        crews.map(|it| it.path()).filter(lists_it).min()
    }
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
    // Off if left out, though `init` and `up` set it. Gain: a browser needs no certificate; that
    // was not measured. No reason for the default is recorded, but every user of the machine can
    // then read the dashboard. Set it if they may. No journal entry covers the switch;
    // journal/operating.md describes the dashboard.
    pub dashboard: Option<SocketAddr>,
    /// The cluster's signing key. Without it, this monitor cannot admit members or renew credentials.
    // Off if left out, though `init` and `up` set it. Gain: joins and renewals through this
    // monitor; there is nothing to measure. No reason for the default is recorded, but it names a
    // secret file. Set it on every monitor that may hold the key. No journal entry covers the
    // switch; journal/operating.md and journal/hosts.md cover joining and renewal.
    pub authority: Option<PathBuf>,
    /// What no two copies of a group may share. Counts only when the cluster is founded.
    // Racks are off by default. Gain: the loss of a rack takes at most one copy of any group; that
    // was not measured against `host`. No reason for the default is recorded, but `rack` needs
    // three racks, and every node must name its own. Choose it when you have them. No journal entry
    // covers the default; see journal/placement.md, and "Two copies in one rack" in
    // journal/reflex.md.
    #[serde(default)]
    pub failure_domain: FailureDomain,
    /// The first groups are made once this many nodes have joined; by default, once nodes stop joining.
    // Off (zero) by default, though `up` sets it. Gain: the groups are made as soon as the last
    // node has joined, and not before; that was not measured. No reason for the default is
    // recorded, but `init` is not told how many nodes will come. Set it if you know that. No
    // journal entry covers it.
    #[serde(default)]
    pub founding_nodes: usize,
    /// Where Prometheus metrics are served.
    // Off if left out, though `init` and `up` set it. See `NodeConfig::metrics`, and
    // journal/operating.md.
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
    // Off by default, though `up` sets it. Gain: clients that cannot use the Unix socket. It gains
    // no speed: 98,000 reads a second at depth 128, against 106,000 over the socket
    // (journal/vhost.md, "Measured again"). No reason for the default is recorded, but without TLS
    // whoever reaches the port reaches the volumes. Set it for clients on other machines.
    pub nbd: Option<SocketAddr>,
    /// With this, NBD over TCP requires TLS and a client certificate.
    // Off by default. Gain: NBD clients must prove who they are, and their data is encrypted; its
    // cost was not measured. No reason for the default is recorded, but it needs certificates that
    // only the operator can supply. Set it whenever `nbd` is beyond loopback. No journal entry
    // covers it; see docs/operating/qemu.md.
    pub nbd_tls: Option<NbdTls>,
    /// Allows NBD beyond loopback without TLS, and so to anyone who can reach it. On loopback it
    /// admits every user.
    // Off by default. Gain: NBD over a network with no certificates; any gain in speed was not
    // measured. It is off because strangers could read and write every volume that the gateway is
    // granted. Turn it on only on a network that you trust. No journal entry covers it; see
    // docs/operating/security.md.
    #[serde(default)]
    pub nbd_insecure: bool,
    /// Where NBD is served over a Unix socket.
    // Off if left out, though `join` and `up` set it. Gain: local NBD clients need no port. At
    // depth its speed is like TCP's (journal/vhost.md; the figures are beside `nbd`). No reason for
    // the default is recorded. Set it for guests on this machine.
    pub nbd_socket: Option<PathBuf>,
    /// Where NVMe over TCP is served, usually on port 4420.
    // Off by default, though `up` sets it. Gain: hosts that can attach neither NBD nor
    // vhost-user-blk, such as OpenStack's. It gains no speed: 96,000 reads a second at depth 128,
    // the same as NBD over TCP, on a busy machine (journal/nvme.md). No reason for the default is
    // recorded. Set it for such hosts.
    pub nvme: Option<SocketAddr>,
    /// A file of NVMe hosts and their secrets. With this, every host must be authenticated.
    // Off by default. Gain: an NVMe host cannot pass for another; its cost was not measured. No
    // reason for the default is recorded, but the operator must make the secrets, and OpenStack's
    // os-brick cannot pass one on (journal/nvme.md, "Other choices"). Set it whenever `nvme` is
    // beyond loopback and the hosts can authenticate.
    pub nvme_secrets: Option<PathBuf>,
    /// Allows NVMe beyond loopback without secrets, so that a host is whoever it says it is. On
    /// loopback it admits every user.
    // Off by default. Gain: remote hosts that cannot authenticate, as with os-brick or Debian 12's
    // usual kernel; any gain in speed was not measured. It is off because anyone who knows a host's
    // name could use its volumes. Turn it on only on a network that you trust. No journal entry
    // covers the switch; see docs/operating/nvme.md, and journal/nvme.md on os-brick.
    #[serde(default)]
    pub nvme_insecure: bool,
    /// Says that NBD or NVMe clients may come through a proxy or a tunnel, which can hide a client's
    /// death. A connection then writes only until its volume gets a newer client, unless it is that of
    /// an NVMe host that can be pinged.
    // Off by default. Gain: a dead client's write that a proxy has held cannot land on its
    // successor's. Tests show that; nothing was measured. It is off because it would cut off
    // `nbdcopy`, and any VM whose volume somebody has looked at. Turn it on whenever NBD clients,
    // or NVMe hosts that never ask for events, come through a proxy or a tunnel.
    // journal/bugs/guests-8b-a-proxy-hides-a-death.md shows that no default is right for both.
    #[serde(default)]
    pub behind_proxy: bool,
    /// Lets a client write a volume by its bare name, with no attachment, though it is on another
    /// machine or outside the gateway's PID namespace.
    // Off by default. Gain: such a client needs no `volume attach`; nothing is faster. It is off
    // because a replaced VM can look just like its successor there, and overwrite its data. Turn it
    // on only if something else makes sure that an old client has ended. See journal/refusals.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_bare_names: bool,
    /// Lets an NBD client on loopback write a bare name, though the gateway cannot see its process.
    // Off by default, though `up` sets it. Gain: another user's fio or `qemu-img` needs no attachment;
    // nothing is faster. It is off because two such VMs look like one, and can both write a private
    // volume. Turn it on where no VM uses the port. See journal/refusals.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_loopback: bool,
    /// The directory in which vhost-user-blk sockets appear.
    // Off if left out, though `join` and `up` set it. Gain: a read at depth 1 took 169 µs at the
    // median, against 307 over NBD's Unix socket; at depth they are alike. What a VM saves in
    // QEMU's own block layer was not measured (journal/vhost.md, "Measured again"). No reason for
    // the default is recorded. Set it for guests on this machine that can share their memory.
    pub vhost: Option<PathBuf>,
    /// Lets QEMU share more than eight regions of memory. With QEMU 7.2, a restart then hangs paused guests.
    // Off by default. Gain: a VM may have more NUMA nodes or memory modules; no gain in speed was
    // measured. It is off because a paused guest's QEMU 7.2 then reconnects without sending its
    // memory, so its disk hangs if its keeper is killed. Turn it on if QEMU says that it lacks
    // memory slots. See journal/bugs/vms-3-qemu-gave-up-on-a-gateway.md.
    #[serde(default)]
    pub vhost_memory_slots: bool,
    /// How many threads serve volumes. By default this follows the number of cores.
    pub lanes: Option<u8>,
    /// Gives up some latency at light load, so that waiting never keeps a core busy.
    // Off by default. Gain: polling raised the gateway's processor time for a write at depth 1 from
    // 97 to 338 µs, which this saves. It is off because polling cut that write from 440 to 391 µs,
    // and a read from 204 to 157 (journal/speed.md). Turn it on where cores are scarce or shared
    // with batch jobs. `NodeConfig::never_poll` has later figures, for the switch itself.
    #[serde(default)]
    pub never_poll: bool,
    /// Sends each datagram by itself, and none in runs that the kernel or the card cuts up.
    // Off by default, since runs save most of the processor time of a large transfer
    // (journal/transport.md). Turn it on behind a card that loses runs: each path otherwise finds
    // that out for itself, once a minute, at the cost of a late request (journal/paths.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_segment: bool,
    /// Where Prometheus metrics are served.
    // Off if left out, though `join` and `up` set it. See `NodeConfig::metrics`, and
    // journal/operating.md.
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
    // Off by default, though `up` sets it. Gain: a log of its own for each daemon; there is nothing
    // to measure. No reason for the default is recorded, but systemd keeps the standard error. Set
    // it where nothing does. No journal entry covers it.
    pub file: Option<PathBuf>,
    /// The least severe events that are logged.
    // `debug` and `trace` are off by default. Gain: detail for finding a fault; their cost was not
    // measured, and no reason for the default is recorded. Turn them on while you look for one. No
    // journal entry covers them.
    pub level: LogLevel,
    /// How each event is written.
    // JSON is off by default. Gain: a program can parse the log; that was not measured, and no
    // reason for the default is recorded. Choose it if a collector reads the log. No journal entry
    // covers it.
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
