//! The request to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;

use crate::Waker;

/// Catches SIGTERM, so that a daemon can hand over its duties before it exits. SIGINT ends it at
/// once, which is as safe, and is what a whole cluster that stops together needs.
#[derive(Clone)]
pub struct StopSignal(Arc<AtomicBool>);

impl StopSignal {
    /// Catches SIGTERM from now on, and wakes a thread when it comes.
    pub fn install(waker: Waker) -> io::Result<Self> {
        let mut signals = Signals::new([SIGTERM])?;
        let stop = Self(Arc::default());
        let raised = stop.0.clone();
        thread::Builder::new().name("signals".into()).spawn(move || {
            for _ in signals.forever() {
                raised.store(true, Ordering::Release);
                waker.wake();
            }
        })?;
        Ok(stop)
    }

    /// Whether the signal has come.
    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}
