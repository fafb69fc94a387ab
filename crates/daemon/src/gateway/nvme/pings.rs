//! Tells a live NVMe host from a dead one, whatever stands between it and the gateway.
//!
//! A proxy acknowledges bytes for a host that has died, and so deceives a [probe](crate::gateway::access::probe).
//! But a host keeps one request for an event with its controller, and sends the next only when that
//! has been answered. So an event that means nothing serves as a ping, and the next request shows
//! that the host was alive after the ping was sent.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ballast_nvme::{Controller, Reply, Ticket};
use tokio::sync::Notify;

/// A host that takes longer to answer has to connect again.
const ANSWER_LIMIT: Duration = Duration::from_secs(10);

/// One controller's. Its I/O queues ask for them on their lane, and its admin queue sends them.
#[derive(Default)]
pub struct Pings {
    counts: Mutex<Counts>,
    asked: Notify,
}

#[derive(Default)]
struct Counts {
    is_possible: bool,
    wanted: u64,
    sent: u64,
    answered: u64,
}

/// One that had not been sent when it was asked for.
#[derive(Clone, Copy)]
pub struct Ping {
    number: u64,
    deadline: Instant,
}

impl Ping {
    pub fn is_overdue(&self) -> bool {
        Instant::now() >= self.deadline
    }
}

impl Pings {
    /// Nothing if the host takes no events, and so cannot be pinged.
    pub fn ask(&self) -> Option<Ping> {
        let mut counts = Some(self.counts()).filter(|it| it.is_possible)?;
        counts.wanted = counts.sent + 1;
        self.asked.notify_one();
        Some(Ping { number: counts.wanted, deadline: Instant::now() + ANSWER_LIMIT })
    }

    pub fn is_answered(&self, ping: Ping) -> bool {
        self.counts().answered >= ping.number
    }

    /// Returns when [`Self::poll_send`] may have something new.
    pub async fn asked(&self) {
        self.asked.notified().await;
    }

    /// Notes what the host has done, and returns the ping that is due.
    pub fn poll_send(&self, controller: &mut Controller) -> Option<(Ticket, Reply)> {
        let mut counts = self.counts();
        counts.is_possible = controller.takes_events();
        if controller.is_listening() {
            counts.answered = counts.sent;
        }
        let ping = if counts.wanted > counts.sent { controller.ping() } else { None }?;
        counts.sent += 1;
        Some(ping)
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().expect("nothing panics while it is locked")
    }
}
