//! What a command clears away if a signal ends it, wherever it is waiting just then.

use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

pub struct Litter(Sender<Box<dyn FnOnce() + Send>>);

impl Litter {
    pub fn watch() -> io::Result<Self> {
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM].into_iter().filter(is_heeded))?;
        let (sender, chores) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::spawn(move || {
            signals.forever().try_for_each(|signal| {
                chores.try_iter().for_each(|chore| chore());
                emulate_default_handler(signal)
            })
        });
        Ok(Self(sender))
    }

    /// The `chore` must be harmless if the command has yet to make the litter, or has cleared it away.
    pub fn add(&self, chore: impl FnOnce() + Send + 'static) {
        _ = self.0.send(Box::new(chore));
    }
}

/// `nohup` and a shell's background jobs are started with some signals ignored.
fn is_heeded(signal: &i32) -> bool {
    // SAFETY: zeroes are a valid action, and with no new one the call only fills in the old.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(*signal, std::ptr::null(), &raw mut action);
        action.sa_sigaction != libc::SIG_IGN
    }
}
