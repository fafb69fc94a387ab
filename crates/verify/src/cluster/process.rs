//! Processes that cannot be mistaken for others, and cannot outlive their cluster.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ballast_cast::Cast;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const EXIT_LIMIT: Duration = Duration::from_secs(60);

/// Waits for the end of its input, which comes however its parent ends. A stray is a member that
/// some other program restarted, outside this process group.
const JANITOR: &str = r#"trap '' INT TERM HUP; read -r _
for stray in $(grep -lsF "$1/cluster/config/" /proc/[0-9]*/cmdline | cut -d/ -f3); do
    kill -KILL "$stray"
done 2>/dev/null
for mount in "$1"/cluster/monitor-* "$1"/*.mount; do umount -l "$mount"; done 2>/dev/null
rm -rf "$1"; kill -KILL 0"#;

/// A process group, led by a shell that clears up after it.
pub struct Family {
    janitor: Child,
}

impl Family {
    pub fn found(root: &Path) -> io::Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", JANITOR, "janitor"]).arg(root).process_group(0);
        let janitor = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
        Ok(Self { janitor })
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.janitor.wait();
    }
}

/// Holds a process by descriptor, so that a signal never reaches a later user of its pid.
pub struct Handle {
    pid: i32,
    /// Missing if the process was already gone.
    fd: Option<OwnedFd>,
    child: Option<Child>,
}

impl Handle {
    pub fn spawn(command: &mut Command, log: &Path, family: Option<&Family>) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child =
            command.process_group(family.map_or(0, |it| it.janitor.id().exact::<i32>())).spawn()?;
        let pid = child.id().exact::<i32>();
        Ok(Self { child: Some(child), ..Self::of(pid)? })
    }

    pub fn of(pid: i32) -> io::Result<Self> {
        let fd = match pidfd_open(Pid::from_raw(pid).ok_or(Errno::INVAL)?, PidfdFlags::empty()) {
            Err(Errno::SRCH) => None,
            result => Some(result?),
        };
        Ok(Self { pid, fd, child: None })
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        let Some(fd) = &self.fd else { return Ok(()) };
        match pidfd_send_signal(fd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Moves all of its threads to the first `count` of the processors that this thread may use.
    pub fn confine(&self, count: usize) -> io::Result<()> {
        let (allowed, mut few) = (sched_getaffinity(None)?, CpuSet::new());
        (0..CpuSet::MAX_CPU)
            .filter(|it| allowed.is_set(*it))
            .take(count)
            .for_each(|it| few.set(it));
        for task in std::fs::read_dir(format!("/proc/{}/task", self.pid))? {
            let id = task?.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            match sched_setaffinity(Some(id.ok_or(Errno::INVAL)?), &few) {
                Ok(()) | Err(Errno::SRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub fn end(&mut self, signal: Signal) -> io::Result<()> {
        self.signal(signal)?;
        if self.exits_within(EXIT_LIMIT)? {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("process {} will not end", self.pid)))
    }

    pub fn exits_within(&mut self, limit: Duration) -> io::Result<bool> {
        let Some(fd) = &self.fd else { return Ok(true) };
        let limit = limit.try_into().map_err(io::Error::other)?;
        let ready = retry_on_intr(|| poll(&mut [PollFd::new(fd, PollFlags::IN)], Some(&limit)))?;
        if ready > 0
            && let Some(child) = &mut self.child
        {
            child.wait()?;
        }
        Ok(ready > 0)
    }
}

/// What a process has consumed, as the kernel counts it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Its own processor time.
    pub cpu_seconds: f64,
    /// Of those that it has waited for.
    pub childrens_seconds: f64,
    /// Its memory.
    pub resident_bytes: u64,
    /// The process group that it belongs to.
    pub process_group: u64,
}

impl Usage {
    /// The most memory that the process has ever had resident, in bytes.
    pub fn peak_resident_bytes(pid: i32) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    }

    /// Reads the kernel's account of a process, if that still exists.
    pub fn of(pid: i32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // proc(5) numbers the fields from 1, and the name is the second.
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let seconds = |ticks: u64| ticks as f64 / clock_ticks_per_second() as f64;
        Some(Self {
            cpu_seconds: seconds(field(14)? + field(15)?),
            childrens_seconds: seconds(field(16)? + field(17)?),
            process_group: field(5)?,
            resident_bytes: field(24)? * page_size() as u64,
        })
    }
}
