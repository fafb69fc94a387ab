//! `ballast init` and `ballast monitor add`. A monitor holds the authority's key, so no token admits
//! one: the operator carries a folder of files to its machine.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ballast_daemon::api::{self, Client};
use ballast_daemon::config::{self, FailureDomain, LogConfig, MonitorConfig, Monitors, Ports};
use ballast_daemon::files;
use ballast_map::MonitorId;
use ballast_monitor::admin::{MonitorInfo, MonitorState};
use ballast_runtime::trust::{Credential, Role};

use super::obtain;
use crate::cluster_dir::ClusterDir;

const STATE_DIR: &str = "/var/lib/ballast-monitor";

#[derive(clap::Args)]
pub struct InitArgs {
    /// Where to keep the cluster's authority and admin credential; what --cluster will name
    #[arg(long)]
    dir: PathBuf,
    /// A monitor's address; give three, or in production five
    #[arg(long = "monitor", required = true, value_name = "IP[:PORT]", value_parser = address)]
    monitors: Vec<SocketAddr>,
    /// What no two copies of a group may share
    // Racks are off by default. See `MonitorConfig::failure_domain` for what they gain, which was
    // not measured, and when to choose them. No journal entry covers the default.
    #[arg(long, value_enum, default_value_t)]
    failure_domain: FailureDomain,
    /// Where on its machine each monitor keeps its state
    #[arg(long, value_name = "DIR", default_value = STATE_DIR)]
    state_dir: PathBuf,
}

#[derive(clap::Args)]
pub struct NewMonitor {
    name: String,
    #[arg(value_name = "IP[:PORT]", value_parser = address)]
    address: SocketAddr,
    /// Where on its machine it keeps its state
    #[arg(long, value_name = "DIR", default_value = STATE_DIR)]
    state_dir: PathBuf,
}

fn address(text: &str) -> anyhow::Result<SocketAddr> {
    let address =
        text.parse().or_else(|_| text.parse().map(|ip| SocketAddr::new(ip, config::PORT)))?;
    ensure!(!address.ip().is_unspecified() && address.port() > 0, "others must be able to dial it");
    Ok(address)
}

/// Returns what to tell the operator.
pub fn init(args: &InitArgs) -> anyhow::Result<String> {
    let cluster = ClusterDir::new(&args.dir);
    let dir = args.dir.display();
    let ports = args.monitors.iter().map(|address| Ports(*address));
    let all: Vec<_> = ports.flat_map(|it| [it.cluster(), it.admin(), it.metrics()]).collect();
    let distinct = BTreeSet::from_iter(&all).len() == all.len();
    ensure!(distinct, "each monitor needs an address of its own, and the two ports after it");
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {dir}"))?;
    let _lock = cluster.lock()?;
    ensure!(!cluster.client_path().exists(), "{dir} already holds a cluster");
    cluster.check_has_no_keys()?;
    let authority = cluster.authority()?;
    let monitors: Monitors = (1..).map(MonitorId).zip(args.monitors.iter().copied()).collect();

    let mut advice =
        "Made a cluster. It starts at your first command, once every monitor runs:\n".to_owned();
    for (id, address) in &monitors {
        let name = config::founder_name(*id);
        cluster.provide_credential(&authority, Role::Monitor, id.0, &name)?;
        let credential = Credential::load(cluster.credential_path(&name))?;
        let monitor = NewMonitor { name, address: *address, state_dir: args.state_dir.clone() };
        let config = MonitorConfig {
            failure_domain: args.failure_domain,
            ..monitor.config(monitors.clone())
        };
        advice += &monitor.write_folder(&args.dir, &credential, &config)?;
    }
    // It goes last, and so marks the directory as whole.
    cluster.set_founders(monitors)?;
    Ok(advice + &format!("\nThen: ballast --cluster {dir} token node"))
}

/// Returns what to tell the operator.
pub fn add_monitor(dir: &Path, client: &Client, new: &NewMonitor) -> anyhow::Result<String> {
    let cluster = ClusterDir::new(dir);
    let _lock = cluster.lock()?;
    files::read(&cluster.authority_path())?;
    let present = client.status()?.monitors;
    for monitor in &present {
        let is_other = monitor.name != new.name && monitor.address != new.address;
        ensure!(is_other, "{} is a monitor, at {}; remove it first", monitor.name, monitor.address);
    }
    let credential = obtain(client, &["credentials"], Role::Monitor, &new.name)?;
    let (id, mut monitors) = (credential.identity().number, client.monitors()?);
    monitors.insert(MonitorId(id), new.address);
    let advice = new.write_folder(dir, &credential, &new.config(monitors.clone()))?;
    let monitor = MonitorInfo { name: new.name.clone(), address: new.address };
    client.order(&["monitors"], &api::NewMonitor { id, monitor })?;
    cluster.set_monitors(monitors)?;
    let mut advice = format!("Added {}. It votes once it has caught up:\n{advice}", new.name);
    let voters: Vec<_> = present.iter().filter(|it| it.state != MonitorState::CatchingUp).collect();
    for monitor in &present {
        let updated = name_in_file(dir, &monitor.name, MonitorId(id), new.address)?;
        if matches!(voters[..], [only] if only.id == monitor.id) {
            advice += &format!(
                "\n{} has been the only monitor, so {} also waits until that one's file has this \
                 line under [monitors]. No restart is needed:\n    {id} = \"{}\"\n",
                monitor.name, new.name, new.address
            );
            advice.extend(updated.map(|path| format!("  {} has it now.\n", path.display())));
        }
    }
    Ok(advice)
}

/// Adds a monitor to the file that `init`, `monitor add` or `up` wrote for `holder`, if it is here.
fn name_in_file(
    dir: &Path,
    holder: &str,
    id: MonitorId,
    address: SocketAddr,
) -> anyhow::Result<Option<PathBuf>> {
    let folders = [dir.join("monitors").join(holder), dir.join("config")];
    let mut paths = folders.iter().map(|folder| folder.join(format!("{holder}.toml")));
    let Some(path) = paths.find(|path| path.exists()) else { return Ok(None) };
    let mut config: MonitorConfig = config::load(&path)?;
    config.monitors.insert(id, address);
    files::replace(&path, &toml::to_string(&config)?)?;
    Ok(Some(path))
}

impl NewMonitor {
    fn config(&self, monitors: Monitors) -> MonitorConfig {
        let ports = Ports(self.address);
        MonitorConfig {
            credential: format!("{}.pem", self.name).into(),
            listen: self.address,
            state: self.state_dir.join(&self.name),
            dashboard: Some((Ipv4Addr::LOCALHOST, ports.dashboard().port()).into()),
            authority: Some("authority.pem".into()),
            failure_domain: FailureDomain::default(),
            founding_nodes: 0,
            metrics: Some(ports.metrics()),
            monitors,
            log: LogConfig::default(),
        }
    }

    /// Returns what to do with the folder.
    fn write_folder(
        &self,
        dir: &Path,
        credential: &Credential,
        config: &MonitorConfig,
    ) -> anyhow::Result<String> {
        let (name, folder) = (&self.name, dir.join("monitors").join(&self.name));
        let authority = files::read(&ClusterDir::new(dir).authority_path())?;
        files::replace_secret(&folder.join("authority.pem"), &authority)?;
        files::replace_secret(&folder.join(&config.credential), credential.to_pem())?;
        files::replace(&folder.join(format!("{name}.toml")), &toml::to_string(config)?)?;
        Ok(format!(
            "\n  on {}, from a copy of {}:\n    install -m 640 -g ballast-monitor * /etc/ballast/ && \
             systemctl enable --now ballast-monitor@{name}\n",
            self.address.ip(),
            folder.display()
        ))
    }
}
