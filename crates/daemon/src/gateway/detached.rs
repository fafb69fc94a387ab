//! Processes that a gateway starts, and that outlive it: a vhost [keeper](super::vhost::keeper), and the
//! [holder](super::nvme::holder) of NVMe sockets. Each gets its descriptors as standard streams.

use std::ffi::CStr;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::bail;
use tokio::time::sleep;

const START_POLL: Duration = Duration::from_millis(1);

/// `ballast daemon ROLE`. Whatever has been installed since, it is the program that is running.
pub fn command(role: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("ballast").args(["daemon", role]);
    command
}

/// Runs a [`command`], and returns once it has called [`detach`].
pub async fn start(mut command: Command) -> anyhow::Result<()> {
    let mut child = command.spawn()?;
    // It has copies of the child's descriptors.
    drop(command);
    // The child may have had the last process that we are allowed, so no thread can wait for it.
    loop {
        match child.try_wait()? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => bail!("it ended with {status}"),
            None => sleep(START_POLL).await,
        }
    }
}

/// Ends the process that was started, and returns in a child of it that is called `name`. That child
/// has no descriptors but the copies that `keep` has made of the standard streams.
///
/// # Safety
///
/// The process has one thread, and nothing in it owns a descriptor yet.
pub unsafe fn detach<T>(name: &CStr, keep: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    // Whoever started the gateway may have left it a lock or a pipe, and wait for that to close.
    // SAFETY: nothing here owns a descriptor.
    unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, 0) };
    let kept = keep()?;
    super::signals::unblock_all()?;
    // It leaves the gateway's session, so that no signal to that reaches it, and closes the streams.
    // SAFETY: the process has one thread, and the name ends in a zero.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, name.as_ptr());
        if libc::daemon(1, 0) != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(kept)
}
