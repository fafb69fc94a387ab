//! What the processes store, and what can go wrong with it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use super::{Cluster, Error, POLL, Result, START_LIMIT, output_of};

const MONITOR_DISK_SIZE: u64 = 512 << 20;
const LISTEN_LIMIT: Duration = Duration::from_secs(10);

/// What carries out [`Cluster::disk_fault`].
#[derive(Clone, Debug, PartialEq)]
pub enum Injector {
    /// Nothing does, so the disks take no orders.
    None,
    /// The one beneath the store.
    BuiltIn,
    /// A FUSE program, run as `PROGRAM BACKING_FILE MOUNT_DIR`, that serves `MOUNT_DIR/disk` and
    /// takes its orders in `MOUNT_DIR/ctl`.
    Fuse(PathBuf),
}

impl Injector {
    /// Disks are sparse, so that only what a test writes takes up memory.
    pub(super) fn up_args(&self) -> &'static [&'static str] {
        if *self == Self::BuiltIn { &["--sparse", "--faults"] } else { &["--sparse"] }
    }
}

/// A copy of all that a node or monitor had stored at some moment.
pub struct Backup {
    copy: PathBuf,
    original: PathBuf,
    _folder: tempfile::TempDir,
}

impl Backup {
    /// Rolls the disk or state back. Its process must be dead.
    pub fn restore(&self) -> Result<()> {
        self.restore_to(&self.original)
    }

    /// Puts it in the place of any process's disk or state.
    pub fn restore_to(&self, storage: &Path) -> Result<()> {
        if storage.is_dir() {
            fs::remove_dir_all(storage)?;
        }
        copy(&self.copy, storage)
    }

    /// Where the copy is, until this is dropped.
    pub fn path(&self) -> &Path {
        &self.copy
    }
}

impl Cluster {
    /// Orders a fault, such as `slow 50 50 1`, `limit 200 20000`, `stall`, `eio 0.1` or `heal`.
    /// It is in force when this returns.
    pub fn disk_fault(&self, node: &str, order: &str) -> Result<()> {
        if let Injector::Fuse(_) = self.options.injector {
            return Ok(fs::write(
                self.scratch(&format!("{node}.mount/ctl")),
                format!("{order}\n"),
            )?);
        }
        let process = self.process(node)?;
        let socket = process.other.get("faults").and_then(|path| path.as_str());
        let socket = socket.ok_or_else(|| Error::Missing(format!("fault injector on {node}")))?;
        let latency = self.running().latency.clone().filter(|_| order == "heal");
        // A node that is starting has yet to listen.
        let deadline = Instant::now() + LISTEN_LIMIT;
        loop {
            match send_order(Path::new(socket), order) {
                Err(_) if Instant::now() < deadline => thread::sleep(POLL),
                result => break result?,
            }
        }
        latency.map_or(Ok(()), |order| self.disk_fault(node, &order))
    }

    /// Has every node's healthy disk take so long, also after `heal` or [`Cluster::restart`].
    pub fn set_latency(&self, ms: f64) -> Result<()> {
        let mut order = format!("latency {ms}");
        if self.options.injector == Injector::BuiltIn {
            order = format!("slow {ms} {ms} 1");
            self.running().latency = Some(order.clone());
        }
        self.names("node").iter().try_for_each(|node| self.disk_fault(node, &order))
    }

    /// The built-in injector forgets its orders with its process.
    pub(super) fn restore_latency(&self, name: &str) -> Result<()> {
        let is_node = self.process(name)?.role == "node";
        let latency = self.running().latency.clone().filter(|_| is_node);
        latency.map_or(Ok(()), |order| self.disk_fault(name, &order))
    }

    /// The file that holds a node's bytes, beneath any injector, or a monitor's folder.
    pub fn storage(&self, name: &str) -> Result<PathBuf> {
        Ok(self.process(name)?.state.unwrap_or_else(|| self.scratch(&format!("{name}.disk"))))
    }

    /// The process should be dead or paused, or the copy is torn.
    pub fn back_up(&self, name: &str) -> Result<Backup> {
        let folder = tempfile::tempdir_in(&self.root)?;
        let backup = Backup {
            copy: folder.path().join(name),
            original: self.storage(name)?,
            _folder: folder,
        };
        copy(&backup.original, &backup.copy)?;
        Ok(backup)
    }

    /// Zeroes a node's disk, or empties a monitor's state. The process must be dead.
    pub fn wipe(&self, name: &str) -> Result<()> {
        let storage = self.storage(name)?;
        if storage.is_dir() {
            fs::remove_dir_all(&storage)?;
            return Ok(fs::create_dir(&storage)?);
        }
        Ok(File::create(storage)?.set_len(self.options.disk_size)?)
    }

    /// Kills a process, and removes any marker that a reboot would take from its host.
    pub fn power_off(&self, name: &str) -> Result<()> {
        self.kill(name)?;
        let process = self.process(name)?;
        let Some(stored) = process.state.or(process.disk) else { return Ok(()) };
        let markers = format!("/dev/shm/ballast-{}", rustix::process::geteuid().as_raw());
        for entry in fs::read_dir(markers).into_iter().flatten() {
            let path = entry?.path();
            if fs::read(&path).is_ok_and(|it| it.ends_with(stored.as_os_str().as_encoded_bytes())) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub(super) fn served_disk(&self, node: usize) -> PathBuf {
        match self.options.injector {
            Injector::Fuse(_) => self.scratch(&format!("node-{node}.mount/disk")),
            _ => self.scratch(&format!("node-{node}.disk")),
        }
    }

    /// Returns the path that its node is to open.
    pub(super) fn make_disk(&self, node: usize) -> Result<PathBuf> {
        let (file, served) = (self.scratch(&format!("node-{node}.disk")), self.served_disk(node));
        File::create(&file)?.set_len(self.options.disk_size)?;
        if let Injector::Fuse(program) = &self.options.injector {
            self.mount(program, &file, &served)?;
        }
        Ok(served)
    }

    pub(super) fn make_disks(&self) -> Result<()> {
        (0..self.options.nodes).try_for_each(|node| self.make_disk(node).map(drop))?;
        if let (Injector::Fuse(program), true) =
            (&self.options.injector, self.options.monitor_disks)
        {
            for monitor in 0..self.options.monitors {
                self.make_monitor_disk(program, &format!("monitor-{monitor}"))?;
            }
        }
        self.options.first_orders.iter().try_for_each(|(name, order)| self.disk_fault(name, order))
    }

    /// A monitor's state is a folder, so its disk gets a file system.
    fn make_monitor_disk(&self, program: &Path, name: &str) -> Result<()> {
        let (file, state) = (self.scratch(&format!("{name}.disk")), self.dir.join(name));
        let served = self.scratch(&format!("{name}.mount/disk"));
        File::create(&file)?.set_len(MONITOR_DISK_SIZE)?;
        let eagerly = "lazy_itable_init=0,lazy_journal_init=0";
        output_of(Command::new("mkfs.ext4").args(["-q", "-b", "4096", "-E", eagerly]).arg(&file))?;
        self.mount(program, &file, &served)?;
        fs::create_dir_all(&state)?;
        output_of(Command::new("mount").args(["-o", "loop"]).args([&served, &state]))?;
        Ok(fs::remove_dir(state.join("lost+found"))?)
    }

    fn mount(&self, program: &Path, file: &Path, served: &Path) -> Result<()> {
        let (mount, log) = (file.with_extension("mount"), file.with_extension("log"));
        fs::create_dir(&mount)?;
        let mut server = self.spawn(Command::new(program).arg(file).arg(mount), &log)?;
        let deadline = Instant::now() + START_LIMIT;
        while !served.exists() {
            if server.exits_within(POLL / 10)? || Instant::now() > deadline {
                let command = program.display().to_string();
                return Err(Error::Command { command, stderr: fs::read_to_string(log)? });
            }
        }
        Ok(())
    }

    /// Heals every FUSE disk. A process cannot finish dying while one holds its requests.
    pub fn release_disks(&self) {
        if let Injector::Fuse(_) = self.options.injector {
            self.everyone().iter().for_each(|name| drop(self.disk_fault(name, "heal")));
        }
    }
}

/// Gives an order to the injector of a node that runs with faults enabled.
fn send_order(socket: &Path, order: &str) -> io::Result<()> {
    let mut stream = UnixStream::connect(socket)?;
    stream.write_all(format!("{order}\n").as_bytes())?;
    let mut answer = String::new();
    BufReader::new(stream).read_line(&mut answer)?;
    match answer.trim() {
        "ok" => Ok(()),
        refusal => Err(io::Error::other(format!("the injector refused `{order}`: {refusal}"))),
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    output_of(Command::new("cp").args(["-aT", "--sparse=always"]).args([from, to])).map(drop)
}
