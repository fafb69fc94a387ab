//! A throwaway cluster of real processes, and the faults that can be done to it from outside.
//!
//! [`Options::start`] moves the calling thread into a fresh network namespace. Threads and programs
//! that it starts afterwards inherit the namespace, so they reach the cluster at its usual addresses
//! while other clusters run beside it. Without the right to make a namespace, clusters take turns.
//!
//! Dropping the [`Cluster`] ends its processes and removes its files. So does the owner's death.

mod commands;
mod disk;
mod links;
mod network;
mod process;
mod script;

use std::fs;
use std::io;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde::Deserialize;

pub use commands::{Groups, Location, Member, Scrub, Status, output_of};
pub use disk::{Backup, Injector};
pub use links::DelayLine;
use network::Network;
pub use network::{Hook, has_namespaces};
use process::Family;
pub(crate) use process::Handle;
pub use process::Usage;
pub use script::Action;

const ANNOUNCEMENT: &str = "cluster.json";
const START_LIMIT: Duration = Duration::from_secs(120);
const ROLL_PAUSE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

/// Why something could not be done to a cluster.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or a process could not be used.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A command printed something other than was expected.
    #[error("unexpected JSON: {0}")]
    Json(#[from] serde_json::Error),
    /// A command failed.
    #[error("`{command}` failed: {stderr}")]
    Command {
        /// Its arguments.
        command: String,
        /// What it said.
        stderr: String,
    },
    /// The cluster did not start, with these last words.
    #[error("`ballast up` exited: {0}")]
    Exited(String),
    /// A wait ran out.
    #[error("gave up waiting for {what}; last seen: {last}")]
    Timeout {
        /// What was waited for.
        what: String,
        /// What was seen instead.
        last: String,
    },
    /// There is no such process or file.
    #[error("the cluster has no {0}")]
    Missing(String),
    /// The fault needs a network of the cluster's own.
    #[error("links can be cut only in a throwaway cluster, and only by root")]
    Unprivileged,
}

/// A result whose error is by default this module's.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What a throwaway cluster is made of.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `ballast` program.
    pub program: PathBuf,
    /// How many nodes it has.
    pub nodes: usize,
    /// How many monitors.
    pub monitors: usize,
    /// How many gateways.
    pub gateways: usize,
    /// The size of each node's disk, in bytes.
    pub disk_size: u64,
    /// What makes the disks misbehave.
    pub injector: Injector,
    /// Whether each monitor keeps its state on a disk of the FUSE injector too. That needs root.
    pub monitor_disks: bool,
    /// Orders that the FUSE injector gives to the disks so named, before their first use.
    pub first_orders: Vec<(String, String)>,
    /// Where the cluster's folder is made: `BALLAST_SCRATCH` if set, or else in memory.
    pub scratch: PathBuf,
    /// More arguments for `ballast up`.
    pub up_args: Vec<String>,
}

impl Options {
    /// A small cluster of this program's processes.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        let scratch = std::env::var_os("BALLAST_SCRATCH").unwrap_or_else(|| "/dev/shm".into());
        Self {
            program: program.into(),
            nodes: 6,
            monitors: 3,
            gateways: 1,
            disk_size: 1 << 30,
            injector: Injector::None,
            monitor_disks: false,
            first_orders: Vec::new(),
            scratch: scratch.into(),
            up_args: Vec::new(),
        }
    }

    /// Returns once the cluster serves I/O.
    pub fn start(self) -> Result<Cluster> {
        crate::allow_many_files();
        let network = Network::enter()?;
        fs::create_dir_all(&self.scratch)?;
        let root = tempfile::Builder::new().prefix("ballast-").tempdir_in(&self.scratch)?.keep();
        let cluster = Cluster {
            family: Some(Family::found(&root)?),
            dir: root.join("cluster"),
            root,
            options: self,
            running: Mutex::default(),
            network,
        };
        cluster.make_disks()?;
        cluster.up()?;
        Ok(cluster)
    }
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Process {
    /// `monitor`, `node` or `gateway`.
    pub role: String,
    /// Its name in the cluster.
    pub name: String,
    /// The id of its latest process.
    pub pid: i32,
    /// The command that starts it.
    pub argv: Vec<String>,
    /// Its loopback address, which no other process has.
    pub host: String,
    /// A monitor's state directory.
    pub state: Option<PathBuf>,
    /// A node's disk.
    pub disk: Option<PathBuf>,
    /// Where a gateway serves NBD.
    pub nbd: Option<String>,
    /// The rest, which differ from one role and one build to the next.
    #[serde(flatten)]
    pub other: serde_json::Map<String, serde_json::Value>,
}

impl Process {
    /// Its configuration file.
    pub fn config(&self) -> PathBuf {
        self.argv.last().map(PathBuf::from).unwrap_or_default()
    }

    /// One of the other fields, if it is there and is a string.
    pub fn field(&self, name: &str) -> Option<&str> {
        self.other.get(name)?.as_str()
    }
}

#[derive(Deserialize)]
struct Announcement {
    processes: Vec<Process>,
}

#[derive(Default)]
struct Running {
    up: Option<Handle>,
    processes: Vec<(Process, Handle)>,
    /// The order that gives a built-in injector the latency of a healthy disk.
    latency: Option<String>,
}

/// Processes are named as in `cluster.json`: `node-0`, `monitor-2`, `gateway-1`.
pub struct Cluster {
    options: Options,
    root: PathBuf,
    dir: PathBuf,
    running: Mutex<Running>,
    /// Missing if the cluster is someone else's.
    family: Option<Family>,
    network: Network,
}

impl Cluster {
    /// Joins a cluster that is already running, and leaves it running when dropped. Only commands
    /// work on one that `ballast up` did not start.
    pub fn attach(program: &Path, dir: &Path) -> Result<Self> {
        crate::allow_many_files();
        let cluster = Self {
            options: Options::new(program),
            root: dir.into(),
            dir: dir.into(),
            running: Mutex::default(),
            family: None,
            network: Network::Borrowed,
        };
        if dir.join(ANNOUNCEMENT).exists() {
            cluster.find_processes()?;
        }
        Ok(cluster)
    }

    /// What `--cluster` takes.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The `ballast` program that it runs.
    pub fn program(&self) -> &Path {
        &self.options.program
    }

    /// A path for a test's own file, removed with the cluster.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// Every process, whether it is alive or not.
    pub fn processes(&self) -> Vec<Process> {
        self.running().processes.iter().map(|(process, _)| process.clone()).collect()
    }

    /// The names of the processes that have this role.
    pub fn names(&self, role: &str) -> Vec<String> {
        self.processes().into_iter().filter(|p| p.role == role).map(|p| p.name).collect()
    }

    fn hosts(&self, names: &[String]) -> Result<Vec<String>> {
        names.iter().map(|name| Ok(self.process(name)?.host)).collect()
    }

    /// The process with this name.
    pub fn process(&self, name: &str) -> Result<Process> {
        self.with_process(name, |process, _| Ok(process.clone()))
    }

    /// Each gateway's NBD URI.
    pub fn gateways(&self) -> Vec<String> {
        self.processes().into_iter().filter_map(|process| process.nbd).collect()
    }

    /// The NBD URI of a volume on a gateway.
    pub fn uri(&self, gateway: usize, volume: &str) -> String {
        format!("{}/{volume}", self.gateways()[gateway])
    }

    /// All that the process has logged.
    pub fn log(&self, name: &str) -> String {
        let bytes = fs::read(self.log_path(name)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// Runs `ballast up`, which after [`Cluster::down`] or [`Cluster::kill_all`] brings back the
    /// same cluster.
    pub fn up(&self) -> Result<()> {
        let announcement = self.dir.join(ANNOUNCEMENT);
        let _ = fs::remove_file(&announcement);
        let mut up = self.spawn(&mut self.up_command(), &self.log_path("up"))?;
        let deadline = Instant::now() + START_LIMIT;
        while !announcement.exists() {
            if up.exits_within(POLL)? {
                return Err(Error::Exited(self.log("up")));
            }
            if Instant::now() > deadline {
                return Err(Error::Timeout { what: "`ballast up`".into(), last: self.log("up") });
            }
        }
        self.running().up = Some(up);
        self.find_processes()
    }

    /// Reads `cluster.json` again, which knows nothing of [`Cluster::restart`].
    pub fn find_processes(&self) -> Result<()> {
        let announcement = fs::read(self.dir.join(ANNOUNCEMENT))?;
        let Announcement { processes } = serde_json::from_slice(&announcement)?;
        let processes = processes.into_iter().map(|p| Handle::of(p.pid).map(|handle| (p, handle)));
        self.running().processes = processes.collect::<io::Result<_>>()?;
        Ok(())
    }

    /// Adds so many nodes, each on a new disk like the others'.
    pub fn add_nodes(&self, count: usize) -> Result<()> {
        let mut command = self.command("node add");
        for node in (self.names("node").len()..).take(count) {
            command.arg("--disk").arg(self.make_disk(node)?);
        }
        output_of(&mut command)?;
        let announcement = fs::read(self.dir.join(ANNOUNCEMENT))?;
        let (Announcement { processes }, known) =
            (serde_json::from_slice(&announcement)?, self.everyone());
        for process in processes.into_iter().filter(|process| !known.contains(&process.name)) {
            let handle = Handle::of(process.pid)?;
            self.running().processes.push((process, handle));
        }
        Ok(())
    }

    /// Starts a monitor that has been added by hand, and counts it among the processes.
    pub fn start_monitor(&self, name: &str, host: &str, config: &Path) -> Result<()> {
        let [program, config] = [self.program(), config].map(|path| path.display().to_string());
        let argv = vec![program, "daemon".into(), "monitor".into(), config];
        let handle = self.launch(name, Command::new(&argv[0]).args(&argv[1..]))?;
        let (role, name, host) = ("monitor".into(), name.into(), host.into());
        let process = Process { role, name, pid: handle.pid(), argv, host, ..Process::default() };
        self.running().processes.push((process, handle));
        Ok(())
    }

    /// Ceases to count a process that has been removed from the cluster.
    pub fn forget(&self, name: &str) {
        self.running().processes.retain(|(process, _)| process.name != name);
    }

    /// Starts some other program, which writes to the log of this name and ends with the cluster.
    pub(crate) fn launch(&self, log: &str, command: &mut Command) -> Result<Handle> {
        Ok(self.spawn(command, &self.log_path(log))?)
    }

    fn spawn(&self, command: &mut Command, log: &Path) -> io::Result<Handle> {
        Handle::spawn(command, log, self.family.as_ref())
    }

    fn up_command(&self) -> Command {
        let Options { program, monitors, gateways, nodes, up_args, .. } = &self.options;
        let mut command = Command::new(program);
        command.arg("up").arg("--dir").arg(&self.dir).args(up_args);
        command.args(["--monitors", &monitors.to_string(), "--gateways", &gateways.to_string()]);
        command.args(self.options.injector.up_args());
        for node in 0..*nodes {
            command.arg("--disk").arg(self.served_disk(node));
        }
        command
    }

    /// Stops the cluster in good order.
    pub fn down(&self) -> Result<()> {
        if let Some(up) = &mut self.running().up {
            up.end(Signal::TERM)?;
        }
        self.end_all(Signal::TERM)
    }

    /// Kills every process at one instant, `ballast up` among them.
    pub fn kill_all(&self) -> Result<()> {
        self.end_all(Signal::STOP)
    }

    fn end_all(&self, first: Signal) -> Result<()> {
        let running = &mut *self.running();
        let daemons = running.processes.iter_mut().map(|(_, handle)| handle);
        let mut handles: Vec<_> = running.up.iter_mut().chain(daemons).collect();
        handles.iter().try_for_each(|handle| handle.signal(first))?;
        let last = if first == Signal::STOP { Signal::KILL } else { Signal::CONT };
        Ok(handles.iter_mut().try_for_each(|handle| handle.end(last))?)
    }

    /// Sends SIGKILL, and waits for the process to be gone.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.with_process(name, |_, handle| handle.end(Signal::KILL))
    }

    /// Sends SIGKILL to each at nearly one instant, and does not wait.
    pub fn strike(&self, names: &[impl AsRef<str>]) -> Result<()> {
        names.iter().try_for_each(|name| self.signal(name.as_ref(), Signal::KILL))
    }

    /// Sends SIGTERM, and waits for the process to be gone.
    pub fn terminate(&self, name: &str) -> Result<()> {
        self.with_process(name, |_, handle| handle.end(Signal::TERM))
    }

    /// Sends any signal, and does not wait.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        self.with_process(name, |_, handle| handle.signal(signal))
    }

    /// Stops the process with SIGSTOP.
    pub fn pause(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::STOP)
    }

    /// Lets a paused process go on.
    pub fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Has a gateway become the program that it was started as, which may be a new one by now.
    pub fn reload(&self, name: &str) -> Result<()> {
        self.with_process(name, |_, handle| handle.signal(Signal::USR2))
    }

    /// Lets any client write a bare name on every gateway, and returns once they have been reloaded.
    pub fn trust_bare_names(&self) -> Result<()> {
        for name in self.names("gateway") {
            let path = self.process(&name)?.config();
            let text = std::fs::read_to_string(&path)?;
            std::fs::write(path, format!("trust-bare-names = true\n{text}"))?;
            let starts = || self.log(&name).matches("starting").count();
            let before = starts();
            self.reload(&name)?;
            self.wait_until("the reload", Duration::from_secs(60), |_| starts() > before)?;
        }
        Ok(())
    }

    /// Chooses the program that the next [`Cluster::restart`] of this process runs.
    pub fn set_program(&self, name: &str, program: &Path) -> Result<()> {
        self.with_process(name, |process, _| {
            process.argv[0] = program.display().to_string();
            Ok(())
        })
    }

    /// Confines a process to the first few of the processors that this one may use.
    pub fn confine(&self, name: &str, processors: usize) -> Result<()> {
        self.with_process(name, |_, handle| handle.confine(processors))
    }

    /// Stops each in good order and starts it again, once the one before has caught up.
    pub fn roll(&self, names: &[String]) -> Result<()> {
        for name in names {
            if self.process(name)?.role == "node" {
                // The answer is no while another member of one of its groups lags.
                let ask = format!("node ok-to-stop {name}");
                self.wait_until(&format!("`{ask}`"), START_LIMIT, |_| self.run(&ask).is_ok())?;
            }
            self.terminate(name)?;
            thread::sleep(ROLL_PAUSE);
            self.restart(name)?;
            thread::sleep(ROLL_PAUSE);
            self.wait_healthy(START_LIMIT)?;
        }
        Ok(())
    }

    /// Whether the process exists. It may be paused.
    pub fn is_alive(&self, name: &str) -> Result<bool> {
        self.with_process(name, |_, handle| Ok(!handle.exits_within(Duration::ZERO)?))
    }

    /// Runs the process's `argv` again, after killing it if it still lives.
    pub fn restart(&self, name: &str) -> Result<()> {
        self.with_process(name, |process, handle| {
            handle.end(Signal::KILL)?;
            let mut command = Command::new(&process.argv[0]);
            *handle = self.spawn(command.args(&process.argv[1..]), &self.log_path(name))?;
            process.pid = handle.pid();
            Ok(())
        })?;
        self.restore_latency(name)
    }

    /// Copies the logs to a folder that outlives the cluster.
    pub fn save_logs(&self) -> Result<PathBuf> {
        let kept = tempfile::Builder::new().prefix("ballast-logs-").tempdir()?.keep();
        self.copy_logs(&kept)?;
        Ok(kept)
    }

    /// Copies the logs into `kept`, which must exist.
    pub fn copy_logs(&self, kept: &Path) -> Result<()> {
        for entry in fs::read_dir(self.dir.join("logs"))? {
            let entry = entry?;
            fs::copy(entry.path(), kept.join(entry.file_name()))?;
        }
        Ok(())
    }

    pub(crate) fn log_path(&self, name: &str) -> PathBuf {
        let folder = if name == "up" { self.root.clone() } else { self.dir.join("logs") };
        folder.join(format!("{name}.log"))
    }

    fn running(&self) -> std::sync::MutexGuard<'_, Running> {
        self.running.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn with_process<T>(
        &self,
        name: &str,
        action: impl FnOnce(&mut Process, &mut Handle) -> io::Result<T>,
    ) -> Result<T> {
        let mut running = self.running();
        let found = running.processes.iter_mut().find(|(process, _)| process.name == name);
        let (process, handle) = found.ok_or_else(|| Error::Missing(name.into()))?;
        Ok(action(process, handle)?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.family.is_none() {
            return;
        }
        if thread::panicking()
            && let Ok(kept) = self.save_logs()
        {
            // A closed pipe must not keep the processes from being ended.
            _ = writeln!(std::io::stderr(), "the cluster's logs are in {}", kept.display());
        }
        self.release_disks();
        let _ = self.kill_all();
    }
}
