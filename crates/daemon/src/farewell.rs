//! Tells a daemon's helper threads that it has ended, in a process that goes on without it.

use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// Its clones are one. That of a daemon which has its process to itself is never said.
#[derive(Clone, Default)]
pub struct Farewell(watch::Sender<bool>);

impl Farewell {
    pub fn say(&self) {
        self.0.send_replace(true);
    }

    pub fn is_said(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn wait(&self) {
        _ = self.0.subscribe().wait_for(|is_said| *is_said).await;
    }

    /// For a long sleep, which it cuts short.
    pub fn sleep(&self, time: Duration) {
        let until = Instant::now() + time;
        while Instant::now() < until && !self.is_said() {
            thread::sleep(Duration::from_millis(100));
        }
    }
}
