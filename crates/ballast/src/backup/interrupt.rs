//! Turns a signal into an error, so that an interrupted command tidies up as a failed one does.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use signal_hook::consts::{SIGINT, SIGTERM};

/// A signal that comes just before a wait is noticed after this long.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// SIGHUP is left as it is, or `nohup` would not work.
pub fn catch_signals() -> io::Result<()> {
    let catch = |signal| signal_hook::flag::register(signal, IS_INTERRUPTED.clone()).map(drop);
    [SIGINT, SIGTERM].into_iter().try_for_each(catch)
}

/// The error is not of the kind `Interrupted`, which readers and writers try again.
pub fn check() -> io::Result<()> {
    if IS_INTERRUPTED.load(Ordering::SeqCst) {
        Err(io::Error::other("interrupted"))
    } else {
        Ok(())
    }
}

/// A file that may be a pipe, whose other end may never move again.
pub struct Interruptible(pub File);

impl Interruptible {
    fn wait_for(&self, readiness: PollFlags) -> io::Result<()> {
        loop {
            check()?;
            match poll(&mut [PollFd::new(&self.0, readiness)], Some(&LOOK_EVERY)) {
                Ok(0) | Err(Errno::INTR) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }
}

impl Read for Interruptible {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.wait_for(PollFlags::IN)?;
        self.0.read(buffer)
    }
}

impl Write for Interruptible {
    /// A signal ends a write that has moved some bytes, and restarts one that has not.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wait_for(PollFlags::OUT)?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
