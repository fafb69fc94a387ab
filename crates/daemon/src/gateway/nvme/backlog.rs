//! Keeps a host from using up its commands' retries while they wait for the volume's limits.
//!
//! Every command that Linux has queued loses a retry when the first of them times out, and time that it
//! spends in reconnecting is not counted. So the host is [held back](super::stalls) while the limits save
//! up for its commands, which are then served at once.
//!
//! Most of a deep backlog has not been read when its host gives up, so its cost is unknown. The next
//! controller therefore counts it: a command that the limits leave no room for is read and thrown away.
//! That controller is ended when no more come, and the host sends them all again to the one after it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ballast_gateway::Cost;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// A host that has sent nothing to count for so long has sent all that it had queued.
const QUIET: Duration = Duration::from_secs(2);

/// What one I/O queue left waiting for the limits when it closed.
#[derive(Clone, Copy)]
pub enum Left {
    Counted(Cost),
    Unread,
}

/// What all the queues of a host's last controller left.
#[derive(Default, Serialize, Deserialize)]
pub struct Backlog {
    /// By the number of the queue, on which Linux sends them again.
    costs: BTreeMap<u16, Cost>,
    has_unread: bool,
    owed: Cost,
    /// When the next instalment is due.
    #[serde(skip)]
    due: Option<Instant>,
}

/// What a controller does about the backlog of the one before it.
#[derive(Default)]
pub enum Terms {
    #[default]
    Usual,
    /// Its queues say here that they have counted a command.
    Count(Notify),
    Prepaid(Mutex<BTreeMap<u16, Cost>>),
}

impl Backlog {
    pub fn note(&mut self, queue: u16, left: Left) {
        match left {
            Left::Counted(cost) => {
                let total = self.costs.entry(queue).or_default();
                (*total, self.owed) = (*total + cost, self.owed + cost);
            }
            Left::Unread => self.has_unread = true,
        }
    }

    /// What is still to be saved up, and from when.
    pub fn debt(&self) -> (Cost, Option<Instant>) {
        if self.has_unread { Default::default() } else { (self.owed, self.due) }
    }

    /// An instalment of `owed` has been paid. It is void if the debt has changed meanwhile.
    pub fn handle_paid(&mut self, owed: Cost, rest: Cost, wait: Duration) {
        if self.owed == owed {
            (self.owed, self.due) = (rest, Some(Instant::now() + wait));
        }
    }

    pub fn into_terms(self) -> Terms {
        if self.has_unread {
            Terms::Count(Notify::new())
        } else if self.owed.is_nothing() {
            Terms::Prepaid(self.costs.into())
        } else {
            Terms::Usual
        }
    }
}

impl Terms {
    /// Only the first queue of that number gets them.
    pub fn take_savings(&self, queue: u16) -> Option<Cost> {
        let Self::Prepaid(costs) = self else { return None };
        costs.lock().expect("nothing panics while it is locked").remove(&queue)
    }

    pub fn handle_counted(&self) {
        if let Self::Count(counted) = self {
            counted.notify_one();
        }
    }

    /// Returns when the controller must end, so that its host sends again what has been thrown away.
    pub async fn all_counted(&self) {
        let Self::Count(counted) = self else { return std::future::pending().await };
        counted.notified().await;
        while timeout(QUIET, counted.notified()).await.is_ok() {}
    }
}
