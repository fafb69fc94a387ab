//! The signals that stop a gateway or reload it.
//!
//! A handler does not outlive `exec`, and neither does its note of a signal. So a gateway has none.
//! Every thread blocks these signals, and the kernel keeps each one pending, through any number of
//! reloads, until it is taken. A stop is never taken, but only looked at.

use std::io;

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::unix::AsyncFd;

const STOPS: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];
const RELOAD: Signal = Signal::SIGUSR2;

pub struct Signals {
    stop: AsyncFd<SignalFd>,
    reload: AsyncFd<SignalFd>,
}

impl Signals {
    /// To be called before the process has a second thread, since threads inherit what is blocked.
    pub fn block() -> io::Result<Self> {
        let watch = |signals: SigSet| {
            signals.thread_block()?;
            let flags = SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK;
            let file = SignalFd::with_flags(&signals, flags)?;
            // SAFETY: the file owns its descriptor, and never replaces it.
            unsafe { AsyncFd::register(file) }.map_err(io::Error::from)
        };
        Ok(Self { stop: watch(SigSet::from_iter(STOPS))?, reload: watch(RELOAD.into())? })
    }

    /// Whether this program, or an earlier one of this process, has been told to stop.
    pub fn is_stopping(&self) -> bool {
        poll(&mut [PollFd::new(&self.stop, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }

    /// Returns once that is so.
    pub async fn await_stop(&self) {
        while !self.is_stopping() {
            await_news(&self.stop).await;
        }
    }

    /// Takes the next request to reload.
    pub async fn await_reload(&self) {
        while !matches!(self.reload.get_ref().read_signal(), Ok(Some(_))) {
            await_news(&self.reload).await;
        }
    }
}

async fn await_news(signals: &AsyncFd<SignalFd>) {
    signals.readable().await.expect("the runtime outlives its tasks").clear_ready();
}

/// For a gateway's child, which inherits what is blocked.
pub fn unblock_all() -> io::Result<()> {
    Ok(SigSet::empty().thread_set_mask()?)
}
