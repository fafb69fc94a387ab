//! Processes that cannot be mistaken for others, and cannot outlive their cluster.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

const EXIT_LIMIT: Duration = Duration::from_secs(60);

/// Waits for the end of its input, which comes however its parent ends.
const JANITOR: &str = r#"trap '' INT TERM HUP; read -r _
for mount in "$1"/*.mount; do umount -l "$mount"; done 2>/dev/null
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

    pub fn spawn(&self, command: &mut Command, log: &Path) -> io::Result<Handle> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.process_group(self.janitor.id() as i32).spawn()?;
        let pid = child.id() as i32;
        Ok(Handle { child: Some(child), ..Handle::of(pid)? })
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
    fd: OwnedFd,
    child: Option<Child>,
}

impl Handle {
    pub fn of(pid: i32) -> io::Result<Self> {
        let fd = pidfd_open(Pid::from_raw(pid).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
        Ok(Self { pid, fd, child: None })
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.fd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub fn end(&mut self, signal: Signal) -> io::Result<()> {
        self.signal(signal)?;
        if self.exits_within(EXIT_LIMIT)? {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("process {} will not end", self.pid)))
    }

    pub fn exits_within(&mut self, limit: Duration) -> io::Result<bool> {
        let limit = limit.try_into().map_err(io::Error::other)?;
        let ready =
            retry_on_intr(|| poll(&mut [PollFd::new(&self.fd, PollFlags::IN)], Some(&limit)))?;
        if ready > 0
            && let Some(child) = &mut self.child
        {
            child.wait()?;
        }
        Ok(ready > 0)
    }
}
