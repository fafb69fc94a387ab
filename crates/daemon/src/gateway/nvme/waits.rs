//! Whether a host is waiting for its I/O, which excuses it from its first keep-alive.
//!
//! When Linux 6.1 reconnects without multipath, it sends its old requests again, and begins its keep-alives
//! only once they have ended. If its controller is ended meanwhile, it fails those that it has yet to send.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// A host that has died with commands under way must be noticed, even if they never end.
const EXCUSE_LIMIT: Duration = Duration::from_secs(300);

/// One controller's. Its I/O queues report on their lane, and its admin queue asks.
#[derive(Default)]
pub struct Waits(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    waiting_queues: usize,
    last_ended: Option<Instant>,
}

/// An I/O queue's part in its controller's [`Waits`].
pub struct Waiter {
    waits: Arc<Waits>,
    is_waiting: bool,
}

impl Waits {
    /// Since when a host that was last `heard` on its admin queue has had no excuse for its silence.
    pub fn unexcused_since(&self, heard: Instant, now: Instant) -> Instant {
        let counts = self.counts();
        let waited = if counts.waiting_queues > 0 { Some(now) } else { counts.last_ended };
        waited.map_or(heard, |waited| waited.clamp(heard, heard + EXCUSE_LIMIT))
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Waiter {
    pub fn new(waits: Arc<Waits>) -> Self {
        Self { waits, is_waiting: false }
    }

    pub fn set(&mut self, is_waiting: bool) {
        if std::mem::replace(&mut self.is_waiting, is_waiting) == is_waiting {
            return;
        }
        let mut counts = self.waits.counts();
        if is_waiting {
            counts.waiting_queues += 1;
        } else {
            counts.waiting_queues -= 1;
            counts.last_ended = Some(Instant::now());
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.set(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_an_excuse_only_while_it_lasts_and_not_for_ever() {
        let (waits, heard) = (Arc::<Waits>::default(), Instant::now());
        let (soon, late) = (heard + EXCUSE_LIMIT / 2, heard + EXCUSE_LIMIT * 2);
        let mut waiter = Waiter::new(waits.clone());
        assert_eq!(waits.unexcused_since(heard, soon), heard);
        waiter.set(true);
        assert_eq!(waits.unexcused_since(heard, soon), soon);
        assert_eq!(waits.unexcused_since(heard, late), heard + EXCUSE_LIMIT);
        drop(waiter);
        assert!(waits.unexcused_since(heard, late) <= Instant::now());
    }
}
