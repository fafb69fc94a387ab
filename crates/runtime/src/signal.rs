//! The request to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::Waker;

/// Catches SIGTERM and SIGINT, so that a daemon can hand over its duties before it exits.
#[derive(Clone)]
pub struct StopSignal(Arc<AtomicBool>);

impl StopSignal {
    pub fn install(waker: Waker) -> io::Result<Self> {
        let mut signals = Signals::new([SIGTERM, SIGINT])?;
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

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}
