//! `ballast join`: turn a token into a credential and a configuration, and start the daemon.

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::fs::symlink;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use anyhow::{Context, ensure};
use ballast_cast::Cast;
use ballast_daemon::config::{self, GatewayConfig, LogConfig, NodeConfig, Ports};
use ballast_daemon::files::{self, SYSTEM_DIR};
use ballast_map::{FailureDomain, NodeId};
use ballast_monitor::admin;
use ballast_runtime::trust::Role;
use ballast_store::device::Device;

use super::{Token, obtain};

#[derive(clap::Args)]
pub struct JoinArgs {
    /// From `ballast token`
    #[arg(env = "BALLAST_TOKEN", hide_env_values = true)]
    token: Token,
    /// [default: this machine's name, and for a node the disk's]
    #[arg(long)]
    name: Option<String>,
    /// This machine's address in the cluster [default: the one that reaches the monitors]
    #[arg(long)]
    address: Option<IpAddr>,
    /// Where to write the configuration and the credential
    #[arg(long, value_name = "DIR", default_value = SYSTEM_DIR)]
    config_dir: PathBuf,
    /// A node's block device or file
    #[arg(long, value_name = "PATH")]
    disk: Option<PathBuf>,
    /// Erase the disk even if it holds foreign data, or another cluster's
    #[arg(long, requires = "disk")]
    force: bool,
    /// Leave the holes in a disk file unallocated, so that a full file system can fail writes later
    #[arg(long, requires = "disk")]
    sparse: bool,
    /// A node's host [default: this machine's name]
    #[arg(long, requires = "disk")]
    host: Option<String>,
    /// A node's rack; required if racks are the cluster's failure domains
    #[arg(long)]
    rack: Option<String>,
}

/// Returns what to tell the operator.
pub fn join(args: &JoinArgs) -> anyhow::Result<String> {
    let role = args.role()?;
    let name = args.name.clone().map_or_else(|| args.default_name(), Ok)?;
    let file = |extension: &str| args.config_dir.join(format!("{name}.{extension}"));

    // Whatever can fail here fails before the token is spent and the name taken.
    ensure!(!file("toml").exists(), "{} already exists", file("toml").display());
    ensure!(
        args.host.iter().chain(&args.rack).all(|it| it.len() <= admin::MAX_LOCATION),
        "the name of a host or a rack has at most {} bytes",
        admin::MAX_LOCATION
    );
    fs::create_dir_all(&args.config_dir)
        .and_then(|()| tempfile::tempfile_in(&args.config_dir))
        .with_context(|| format!("cannot write in {}", args.config_dir.display()))?;
    let ports = args.free_ports()?;
    let disk = args
        .disk
        .as_ref()
        .map(|disk| ballast_daemon::open_vetted(disk, args.sparse, None, args.force))
        .transpose()?;

    let credential = obtain(&args.token.client()?, &["join", &args.token.secret], role, &name)?;
    files::replace_secret(&file("pem"), credential.to_pem())?;
    let config = match disk.zip(args.disk.as_ref()) {
        Some((mut disk, path)) => {
            let identity = credential.identity();
            let (node, sizes) = (
                NodeId(identity.number.clamped::<u32>()),
                ballast_store::Config::for_disk(disk.size()),
            );
            ballast_daemon::claim(&mut disk, identity.cluster, node, &sizes, args.force)?;
            let (target, link) = (path::absolute(path)?, path::absolute(file("disk"))?);
            if target != link {
                symlink(target, &link)
                    .with_context(|| format!("cannot make {}", link.display()))?;
            }
            toml::to_string(&args.node_config(&name, ports)?)
        }
        None => toml::to_string(&args.gateway_config(&name, ports)),
    };
    files::replace(&file("toml"), &config?)?;
    Ok(format!("{name} has joined. {}", args.start(role, &name, &file("toml"))?))
}

fn hostname() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned())
}

impl JoinArgs {
    /// The token's, if the other arguments suit it.
    fn role(&self) -> anyhow::Result<Role> {
        if self.token.role != admin::Role::Node {
            ensure!(self.disk.is_none(), "this is a gateway's token, and a gateway has no disk");
            return Ok(Role::Gateway);
        }
        ensure!(self.disk.is_some(), "this is a node's token: name its disk with --disk");
        // A default would count as one more rack, and let two copies share a real one.
        ensure!(
            self.token.failure_domain != FailureDomain::Rack || self.rack.is_some(),
            "this cluster keeps copies apart by rack: pass --rack"
        );
        Ok(Role::Node)
    }

    fn default_name(&self) -> anyhow::Result<String> {
        let disk = self.disk.as_ref().and_then(|disk| disk.file_stem());
        let name = hostname()? + &disk.map(|it| format!("-{}", it.display())).unwrap_or_default();
        Ok(name.replace(|c: char| !c.is_ascii_alphanumeric() && c != '.', "-"))
    }

    /// The first ports that nothing listens on, and that no other daemon's file here names.
    fn free_ports(&self) -> anyhow::Result<Ports> {
        let address = self.address.map_or_else(|| self.route_to_monitors(), Ok)?;
        TcpListener::bind((address, 0)).with_context(|| format!("cannot listen on {address}"))?;
        let paths = fs::read_dir(&self.config_dir)?.flatten().map(|entry| entry.path());
        let configs = paths.filter(|path| path.extension().is_some_and(|it| it == "toml"));
        let taken: String = configs.flat_map(fs::read_to_string).collect();
        let is_free =
            |at: SocketAddr| !taken.contains(&at.to_string()) && TcpListener::bind(at).is_ok();
        let mut all =
            (1..100).map(|step| Ports(SocketAddr::new(address, config::PORT + 10 * step)));
        all.find(|ports| is_free(ports.cluster()) && is_free(ports.metrics()))
            .context("no port is free")
    }

    fn route_to_monitors(&self) -> anyhow::Result<IpAddr> {
        let monitor = self.token.monitors.values().next().context("the token names no monitor")?;
        let socket = UdpSocket::bind(if monitor.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
        socket.connect(monitor).with_context(|| format!("no route to {monitor}"))?;
        Ok(socket.local_addr()?.ip())
    }

    fn node_config(&self, name: &str, ports: Ports) -> io::Result<NodeConfig> {
        Ok(NodeConfig {
            credential: format!("{name}.pem").into(),
            listen: ports.cluster(),
            disk: format!("{name}.disk").into(),
            sparse: self.sparse,
            never_poll: false,
            checksum_cache_bytes: None,
            host: self.host.clone().map_or_else(hostname, Ok)?,
            rack: self.rack.clone().unwrap_or("default".into()),
            faults: None,
            metrics: Some(ports.metrics()),
            monitors: self.token.monitors.clone(),
            log: LogConfig::default(),
        })
    }

    fn gateway_config(&self, name: &str, ports: Ports) -> GatewayConfig {
        let sockets = if self.is_for_systemd() { Path::new("/run/ballast") } else { Path::new("") };
        GatewayConfig {
            credential: format!("{name}.pem").into(),
            address: Some(ports.cluster().ip()),
            nbd_socket: Some(sockets.join("nbd.sock")),
            vhost: Some(sockets.join("vhost")),
            metrics: Some(ports.metrics()),
            monitors: self.token.monitors.clone(),
            ..GatewayConfig::default()
        }
    }

    fn is_for_systemd(&self) -> bool {
        self.config_dir == Path::new(SYSTEM_DIR) && Path::new("/run/systemd/system").exists()
    }

    fn start(&self, role: Role, name: &str, config: &Path) -> anyhow::Result<String> {
        if !self.is_for_systemd() {
            return Ok(format!("Start it with:\n\n    ballast daemon {role} {}", config.display()));
        }
        let unit = format!("ballast-{role}@{name}");
        let status = Command::new("systemctl").args(["enable", "--now", &unit]).status()?;
        ensure!(status.success(), "{name} has joined, but `systemctl enable --now {unit}` failed");
        Ok(format!("It runs as {unit}."))
    }
}
