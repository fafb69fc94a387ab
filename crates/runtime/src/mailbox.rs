//! How other threads reach one that sleeps in epoll.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

/// Ends the current or the next wait of a [`Reactor`](crate::Reactor).
#[derive(Clone)]
pub struct Waker(Arc<Bell>);

struct Bell {
    eventfd: mio::Waker,
    /// Saves the system call when the sleeper has yet to answer an earlier one.
    rung: AtomicBool,
}

impl Waker {
    pub(crate) fn new(registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        let eventfd = mio::Waker::new(registry, token)?;
        Ok(Self(Arc::new(Bell { eventfd, rung: AtomicBool::new(false) })))
    }

    /// Ends the thread's sleep, or else its next one. Calls that come together cost one system
    /// call.
    pub fn wake(&self) {
        if !self.0.rung.swap(true, Ordering::AcqRel) {
            self.0.eventfd.wake().expect("an eventfd takes every write");
        }
    }

    /// The sleeper calls this before it looks for whatever woke it.
    pub(crate) fn handle_wake(&self) {
        self.0.rung.swap(false, Ordering::AcqRel);
    }

    pub(crate) fn mailbox<T>(&self) -> (Sender<T>, Mailbox<T>) {
        let (queue, receiver) = mpsc::channel();
        (Sender { queue, waker: self.clone() }, Mailbox(receiver))
    }
}

/// Never blocks. It is for requests and their answers, which the asker keeps few.
pub struct Sender<T> {
    queue: mpsc::Sender<T>,
    waker: Waker,
}

impl<T> Sender<T> {
    /// Gives the item back if the mailbox is gone.
    pub fn send(&self, item: T) -> Result<(), T> {
        self.queue.send(item).map_err(|refused| refused.0)?;
        self.waker.wake();
        Ok(())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), waker: self.waker.clone() }
    }
}

/// The receiving end, which belongs to the thread that sleeps.
pub struct Mailbox<T>(mpsc::Receiver<T>);

impl<T> Mailbox<T> {
    /// Call after each wait, until it returns nothing.
    pub fn take(&self) -> Option<T> {
        self.0.try_recv().ok()
    }
}
