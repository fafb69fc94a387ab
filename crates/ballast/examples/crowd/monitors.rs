//! Three real monitors on the loopback, with their state in memory.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Context;
use ballast_daemon::api::Client;
use ballast_daemon::config::{LogConfig, MonitorConfig, founder_name};
use ballast_map::{ClusterId, MonitorId};
use ballast_runtime::Keyring;
use ballast_runtime::trust::{Authority, Role};
use tempfile::TempDir;

pub const LIFETIME: Duration = Duration::from_secs(3650 * 86_400);

pub struct Monitors {
    pub authority: Authority,
    pub client: Client,
    children: Vec<Child>,
    folder: TempDir,
}

impl Monitors {
    pub fn start(program: &Path, nodes: u32) -> anyhow::Result<Self> {
        let authority = Authority::generate(ClusterId(rand::random()))?;
        let address = |last: u8| SocketAddr::from(([127, 0, 1, last], 7400));
        let addresses: BTreeMap<_, _> =
            (1..=3).map(|number| (MonitorId(number.into()), address(number))).collect();
        let admin = Keyring::new(authority.issue(Role::Admin, 0, "admin", LIFETIME)?)?;
        let client = Client::new(admin.client_config(), addresses.values().copied())?;
        let folder = TempDir::with_prefix_in("crowd-", "/dev/shm")?;
        let mut all =
            Self { authority, client: client.founding(|| {}), children: Vec::new(), folder };
        for (&id, &listen) in &addresses {
            let name = founder_name(id);
            let path = |ending| all.folder.path().join(&name).with_extension(ending);
            let credential = all.authority.issue(Role::Monitor, id.0, &name, LIFETIME)?;
            ballast_daemon::files::replace(&path("pem"), credential.to_pem())?;
            let config = MonitorConfig {
                credential: path("pem"),
                listen,
                state: path("state"),
                dashboard: None,
                authority: None,
                failure_domain: Default::default(),
                founding_nodes: nodes as usize,
                metrics: None,
                monitors: addresses.clone(),
                log: LogConfig { file: Some(path("log")), ..LogConfig::default() },
            };
            fs::write(path("toml"), toml::to_string(&config)?)?;
            let mut command = Command::new(program);
            all.children.push(command.args(["daemon", "monitor"]).arg(path("toml")).spawn()?);
        }
        Ok(all)
    }

    /// The processor time that each thread has used, by its kind and its number.
    pub fn thread_times(&self) -> anyhow::Result<BTreeMap<(String, u32), Duration>> {
        let mut times = BTreeMap::new();
        for child in &self.children {
            for task in fs::read_dir(format!("/proc/{}/task", child.id()))? {
                let task = task?;
                let read = |file| fs::read_to_string(task.path().join(file));
                // It may just have ended.
                let (Ok(name), Ok(figures)) = (read("comm"), read("schedstat")) else { continue };
                let id: u32 = task.file_name().to_string_lossy().parse()?;
                let kind = name.trim_end_matches(|it: char| !it.is_alphabetic());
                let kind = if id == child.id() { "sequencer" } else { kind };
                let nanos = figures.split(' ').next().context("it has no time")?.parse()?;
                times.insert((kind.to_owned(), id), Duration::from_nanos(nanos));
            }
        }
        Ok(times)
    }
}

impl Drop for Monitors {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.kill().and_then(|()| child.wait());
        }
        let log = |id| self.folder.path().join(founder_name(MonitorId(id))).with_extension("log");
        let logs: String = (1..=3).flat_map(|id| fs::read_to_string(log(id))).collect();
        println!("{} leaders", logs.matches("leading term").count());
        let warnings = logs.lines().filter(|it| it.contains("WARN") && !it.contains("no writes"));
        warnings.take(3).for_each(|line| println!("{line:.150}"));
    }
}
