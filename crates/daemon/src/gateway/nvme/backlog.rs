//! Keeps a host from using up its commands' retries while they wait for the volume's limits.
//!
//! Every command that Linux has queued loses a retry when the first of them times out, and time that it
//! spends in reconnecting is not counted. So the host is [held back](super::stalls) while the limits save
//! up for its commands, which are then served at once.
//!
//! Most of a deep backlog has not been read when its host gives up, so its cost is unknown. The next
//! controller therefore counts it: a command that the limits leave no room for is read and thrown away.
//! That controller is ended when no more come, and the host sends them all again to the one after it.
//!
//! A slow host may time out before it has sent them all. The limits then save up for a guess, and the next
//! controller counts only what that does not cover.

use std::collections::BTreeMap;
use std::ops::Add;
use std::sync::Mutex;
use std::time::Duration;

use ballast_gateway::Cost;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// A host that has sent nothing to count for so long has sent all that it had queued.
const QUIET: Duration = Duration::from_secs(2);

/// A count that was cut short is taken so many times. That is how many of Linux's tries can use it.
const GUESS: usize = 3;

/// What one I/O queue left waiting for the limits when it closed.
#[derive(Clone, Copy)]
pub enum Left {
    Counted(Cost),
    /// There is more than was `counted`. What is `unspent` of its savings has been paid for already.
    Unread {
        counted: Cost,
        unspent: Cost,
    },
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
pub struct Terms {
    /// If its queues are to count, they say here that they have counted a command.
    counted: Option<Notify>,
    prepaid: Mutex<BTreeMap<u16, Cost>>,
}

impl Backlog {
    pub fn note(&mut self, queue: u16, left: Left) {
        let (cost, paid) = match left {
            Left::Counted(cost) => (cost, Cost::default()),
            Left::Unread { counted, unspent } => {
                self.has_unread = true;
                ([counted; GUESS].into_iter().fold(Cost::default(), Add::add), unspent)
            }
        };
        let total = self.costs.entry(queue).or_default();
        (*total, self.owed) = (*total + cost + paid, self.owed + cost);
    }

    /// What is still to be saved up, and from when.
    pub fn debt(&self) -> (Cost, Option<Instant>) {
        (self.owed, self.due)
    }

    /// An instalment of `owed` has been paid. It is void if the debt has changed meanwhile.
    pub fn handle_paid(&mut self, owed: Cost, rest: Cost, wait: Duration) {
        if self.owed == owed {
            (self.owed, self.due) = (rest, Some(Instant::now() + wait));
        }
    }

    pub fn into_terms(self) -> Terms {
        let prepaid = if self.owed.is_nothing() { self.costs } else { BTreeMap::new() };
        Terms { counted: self.has_unread.then(Notify::new), prepaid: prepaid.into() }
    }
}

impl Terms {
    pub fn counts(&self) -> bool {
        self.counted.is_some()
    }

    /// Only the first queue of that number gets them.
    pub fn take_savings(&self, queue: u16) -> Option<Cost> {
        self.prepaid.lock().expect("nothing panics while it is locked").remove(&queue)
    }

    pub fn handle_counted(&self) {
        if let Some(counted) = &self.counted {
            counted.notify_one();
        }
    }

    /// Returns when the controller must end, so that its host sends again what has been thrown away.
    pub async fn all_counted(&self) {
        let Some(counted) = &self.counted else { return std::future::pending().await };
        counted.notified().await;
        while timeout(QUIET, counted.notified()).await.is_ok() {}
    }
}

#[cfg(test)]
mod tests {
    use ballast_gateway::Command;

    use super::*;

    #[test]
    fn a_count_that_is_cut_short_is_paid_for_and_its_savings_outlast_another_timeout() {
        let (one, nothing) = (Cost::of(&Command::Read { offset: 0, len: 512 }), Cost::default());
        let mut first = Backlog::default();
        first.note(1, Left::Unread { counted: one, unspent: nothing });
        first.handle_paid(one + one + one, nothing, Duration::ZERO);
        let terms = first.into_terms();
        assert!(terms.counts() && terms.take_savings(1) == Some(one + one + one));

        let mut second = Backlog::default();
        second.note(1, Left::Unread { counted: nothing, unspent: one });
        assert_eq!(second.into_terms().take_savings(1), Some(one));
    }
}
