//! One process of a local cluster: its files, and its entry in `cluster.json`.

use std::fs::{self, OpenOptions};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::Context;
use ballast_cast::Cast;
use ballast_daemon::api::Client;
use ballast_daemon::config::{
    self, FailureDomain, GatewayConfig, LogConfig, MonitorConfig, Monitors, NodeConfig, Ports,
};
use ballast_daemon::files;
use ballast_map::{MonitorId, NodeId};
use ballast_runtime::trust::{self, Authority};
use serde::Serialize;

use super::plan::{self, Disk, Plan};
use crate::cluster_dir::ClusterDir;

const MAX_SOCKET_PATH: usize = 107;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Monitor,
    Node,
    Gateway,
}

#[derive(Clone, Copy)]
pub struct Member<'a> {
    plan: &'a Plan,
    pub role: Role,
    index: u32,
}

#[derive(Serialize)]
pub struct Entry {
    role: Role,
    name: String,
    pid: u32,
    argv: Vec<String>,
    host: IpAddr,
    metrics: String,
    #[serde(flatten)]
    details: serde_json::Value,
}

impl Plan {
    pub fn cluster_dir(&self) -> ClusterDir {
        ClusterDir::new(&self.dir)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        self.cluster_dir().client(self.cluster_dir().admin()?)
    }

    pub fn members(&self) -> impl Iterator<Item = Member<'_>> {
        [Role::Monitor, Role::Node, Role::Gateway].into_iter().flat_map(|role| self.all(role))
    }

    pub fn all(&self, role: Role) -> impl Iterator<Item = Member<'_>> {
        let count = match role {
            Role::Monitor => self.monitors,
            Role::Node => self.disks.len().exact::<u32>(),
            Role::Gateway => self.gateways,
        };
        (0..count).map(move |index| Member { plan: self, role, index })
    }

    /// The plan, disks and state directories that starting will make, as they are not there yet.
    pub fn first_files(&self) -> Vec<PathBuf> {
        let disks = self.all(Role::Node).filter(|node| node.disk_to_create().is_some());
        let states = self.all(Role::Monitor).map(|monitor| monitor.monitor_config().state);
        // The plan goes last, as a directory with only the other file is a deployed cluster's.
        let files = [self.cluster_dir().client_path(), self.dir.join(plan::FILE)];
        let others = states.chain(files).filter(|path| !path.exists());
        disks.map(|node| node.disk()).chain(others).collect()
    }

    pub fn monitor_addresses(&self) -> Monitors {
        let address = |monitor: Member| (MonitorId(monitor.number()), monitor.ports().cluster());
        self.all(Role::Monitor).map(address).collect()
    }
}

impl Member<'_> {
    /// So many nodes share each core that, unless they give way, the monitors and gateways would
    /// get no more of it than one of them does. As many gateways give way too, or they would starve
    /// the nodes that they wait for.
    pub fn is_one_of_a_crowd(&self) -> bool {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let crowd = (8 * cores).max(200);
        let size = |role| if role == Role::Node { self.plan.crew_of(0).len() } else { 1 };
        let count = |role| self.plan.all(role).count() / size(role);
        self.role != Role::Monitor && count(Role::Node).min(count(self.role)) >= crowd
    }

    fn role_name(&self) -> &'static str {
        ["monitor", "node", "gateway"][self.role as usize]
    }

    pub fn name(&self) -> String {
        format!("{}-{}", self.role_name(), self.index)
    }

    /// Monitors are numbered from one.
    pub fn number(&self) -> u64 {
        u64::from(self.index) + u64::from(self.role == Role::Monitor)
    }

    pub fn ports(&self) -> Ports {
        self.plan.layout.ports(self.role, self.index)
    }

    pub fn nbd(&self) -> SocketAddr {
        self.plan.layout.nbd(self.index)
    }

    fn nvme(&self) -> SocketAddr {
        self.plan.layout.nvme(self.index)
    }

    pub fn listens_on(&self) -> Vec<SocketAddr> {
        let ports = self.ports();
        match self.role {
            Role::Monitor => {
                vec![ports.cluster(), ports.admin(), ports.metrics(), ports.dashboard()]
            }
            Role::Node => vec![ports.cluster(), ports.metrics()],
            Role::Gateway => vec![self.nbd(), self.nvme(), ports.metrics()],
        }
    }

    fn path(&self, directory: &str, extension: &str) -> PathBuf {
        self.plan.dir.join(directory).join(self.name()).with_extension(extension)
    }

    fn socket(&self, extension: &str) -> Option<PathBuf> {
        // A directory of sockets needs room for at least its own control socket.
        let fits = |path: &PathBuf| path.join("control").as_os_str().len() <= MAX_SOCKET_PATH;
        Some(self.path("", extension)).filter(fits)
    }

    pub fn log(&self) -> PathBuf {
        self.path("logs", "log")
    }

    fn credential(&self) -> PathBuf {
        self.plan.cluster_dir().credential_path(&self.name())
    }

    pub fn disk(&self) -> PathBuf {
        match &self.plan.disks[self.index as usize] {
            Disk::Given { path, .. } => path.clone(),
            Disk::Created { .. } => self.path("", "disk"),
        }
    }

    fn drive(&self) -> Option<String> {
        match &self.plan.disks[self.index as usize] {
            Disk::Given { drive, .. } => drive.clone(),
            Disk::Created { .. } => None,
        }
    }

    pub fn node_id(&self) -> NodeId {
        NodeId(self.index)
    }

    pub fn config_path(&self) -> String {
        self.path("config", "toml").display().to_string()
    }

    /// The members that its process runs.
    pub fn crew(&self) -> impl Iterator<Item = Self> {
        let (own, alone) = (*self, self.index..self.index + 1);
        let indices = if self.role == Role::Node { self.plan.crew_of(self.index) } else { alone };
        indices.map(move |index| Self { index, ..own })
    }

    /// What follows the program's name in `argv`.
    pub fn arguments(&self) -> impl Iterator<Item = String> {
        let command = ["daemon", self.role_name()].map(String::from);
        command.into_iter().chain(self.crew().map(|it| it.config_path()))
    }

    /// The size of this node's disk file, if that is ours to make and nothing is in its place. A
    /// disk that is there is not touched: it may be hung.
    pub fn disk_to_create(&self) -> Option<u64> {
        match self.plan.disks[self.index as usize] {
            Disk::Created { size } if fs::symlink_metadata(self.disk()).is_err() => Some(size),
            _ => None,
        }
    }

    pub fn create_disk(&self) -> anyhow::Result<()> {
        let (Some(size), path) = (self.disk_to_create(), self.disk()) else { return Ok(()) };
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|file| file.set_len(size))
            .with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn write_files(&self, authority: &Authority) -> anyhow::Result<()> {
        let (role, config) = match self.role {
            Role::Monitor => (trust::Role::Monitor, toml::to_string(&self.monitor_config())),
            Role::Node => (trust::Role::Node, toml::to_string(&self.node_config())),
            Role::Gateway => (trust::Role::Gateway, toml::to_string(&self.gateway_config())),
        };
        self.plan.cluster_dir().provide_credential(authority, role, self.number(), &self.name())?;
        let config = format!("# Written anew by each `ballast up`.\n{}", config?);
        files::replace(&self.path("config", "toml"), &config)
    }

    fn log_config(&self) -> LogConfig {
        LogConfig { file: Some(self.log()), ..LogConfig::default() }
    }

    fn monitor_config(&self) -> MonitorConfig {
        // A monitor must not forget those that `monitor add` has told it of.
        let earlier = config::load::<MonitorConfig>(&self.path("config", "toml"));
        let mut monitors = earlier.map(|config| config.monitors).unwrap_or_default();
        monitors.retain(|id, _| id.0 > u64::from(self.plan.monitors));
        monitors.extend(self.plan.monitor_addresses());
        MonitorConfig {
            credential: self.credential(),
            listen: self.ports().cluster(),
            state: self.path("", ""),
            dashboard: Some(self.ports().dashboard()),
            authority: Some(self.plan.cluster_dir().authority_path()),
            failure_domain: self.plan.racks.map_or(FailureDomain::Host, |_| FailureDomain::Rack),
            founding_nodes: self.plan.disks.len(),
            metrics: Some(self.ports().metrics()),
            monitors,
            log: self.log_config(),
        }
    }

    fn node_config(&self) -> NodeConfig {
        let host = self.index / self.plan.nodes_per_host.unwrap_or(1);
        NodeConfig {
            credential: self.credential(),
            listen: self.ports().cluster(),
            disk: self.disk(),
            drive: self.drive(),
            // A script may put a new device behind the same name, and then only runs the node again.
            encryption: None,
            any_zeroed_drive: true,
            sparse: self.plan.sparse,
            never_poll: self.plan.never_poll,
            never_segment: false,
            checksum_cache_bytes: self.plan.checksum_cache.map(|bytes| bytes.exact::<usize>()),
            host: format!("host-{host}"),
            pool: self.plan.pool_of(self.index),
            rack: format!("rack-{}", host % self.plan.racks.unwrap_or(1)),
            faults: self.plan.faults.then(|| self.path("", "faults")),
            metrics: Some(self.ports().metrics()),
            monitors: self.plan.monitor_addresses(),
            log: self.log_config(),
        }
    }

    fn gateway_config(&self) -> GatewayConfig {
        GatewayConfig {
            credential: self.credential(),
            address: Some(self.ports().cluster().ip()),
            nbd: Some(self.nbd()),
            nbd_tls: None,
            nbd_insecure: false,
            nbd_socket: self.socket("sock"),
            nvme: Some(self.nvme()),
            nvme_secrets: None,
            nvme_insecure: false,
            behind_proxy: false,
            trust_bare_names: false,
            trust_loopback: true,
            vhost: self.socket("vhost"),
            vhost_memory_slots: false,
            lanes: self.plan.lanes,
            never_poll: self.plan.never_poll,
            never_segment: false,
            metrics: Some(self.ports().metrics()),
            monitors: self.plan.monitor_addresses(),
            log: self.log_config(),
        }
    }

    pub fn entry(&self, program: &str, pid: u32) -> Entry {
        let details = match self.role {
            Role::Monitor => serde_json::json!({
                "state": self.monitor_config().state,
                "admin": format!("https://{}", self.ports().admin()),
                "dashboard": format!("http://{}", self.ports().dashboard()),
            }),
            Role::Node => {
                let NodeConfig { disk, rack, faults, .. } = self.node_config();
                serde_json::json!({ "disk": disk, "rack": rack, "faults": faults })
            }
            Role::Gateway => serde_json::json!({
                "nbd": format!("nbd://{}", self.nbd()),
                "nbd_socket": self.socket("sock"),
                "nvme": self.nvme(),
                "vhost": self.socket("vhost"),
            }),
        };
        Entry {
            role: self.role,
            name: self.name(),
            pid,
            argv: [program.to_owned()].into_iter().chain(self.arguments()).collect(),
            host: self.ports().cluster().ip(),
            metrics: format!("http://{}/metrics", self.ports().metrics()),
            details,
        }
    }
}
