//! Brings back a monitor whose disk's errors have stopped, with no operator.
//!
//! A failed write is never retried into a success. The process starts again in place, and recovers from
//! what the disk really holds, exactly as after a crash.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::Context;
use ballast_runtime::StopSignal;

/// Between tries, so that a disk which keeps failing does not keep the other monitors busy.
const REST: Duration = Duration::from_secs(2);
const STOP_CHECKS: u32 = 40;

/// Waits for as long as the disk is at fault.
pub fn persist<T>(mut recover: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    loop {
        match recover() {
            Err(error) if may_pass(&error) => {
                complain(&error.context("cannot open the monitor's state"))
            }
            outcome => return outcome,
        }
        thread::sleep(REST);
    }
}

/// Returns only if the `error` is not the disk's, or the monitor is told to `stop`.
pub fn start_again(error: anyhow::Error, stop: &StopSignal) -> anyhow::Result<()> {
    if !may_pass(&error) {
        return Err(error);
    }
    complain(&error);
    for _ in 0..STOP_CHECKS {
        thread::sleep(REST / STOP_CHECKS);
        if stop.is_raised() {
            return Ok(());
        }
    }
    // By its own path the process keeps its name. That is gone once another release has been installed.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let mut words = env::args_os();
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    crate::logging::finish();
    Err(command.arg0(words.next().unwrap_or_default()).args(words).exec())
        .context("cannot start again")
}

/// An operator's mistake will not.
fn may_pass(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(redb::Error::Io(error)) => {
            matches!(error.raw_os_error(), Some(libc::EIO | libc::ENOSPC | libc::EDQUOT))
        }
        other => matches!(other, Some(redb::Error::PreviousIo)),
    }
}

fn complain(error: &anyhow::Error) {
    tracing::error!("{error:#}; it will be tried again in {REST:?}");
}
