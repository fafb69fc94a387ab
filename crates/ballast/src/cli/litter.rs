//! What a command clears away if SIGINT or SIGTERM ends it, wherever it is waiting just then.

use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

pub struct Litter(Sender<Box<dyn FnOnce() + Send>>);

impl Litter {
    pub fn watch() -> io::Result<Self> {
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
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
