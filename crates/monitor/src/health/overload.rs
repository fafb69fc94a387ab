//! When the whole fleet has more work than it can do, no node that is working lags.
//!
//! Under overload the busiest node's queue grows far longer than the others', so it looks stuck. But
//! as a learner it is sent just as much, and each drop and return has all that its groups hold sent
//! again. So only a node that has stopped writing lags. One that falls silent is found down.

use std::time::Duration;

use ballast_map::Time;

/// The fleet is overloaded if the median node's entries queue for this long.
const QUEUEING: Duration = Duration::from_millis(50);
/// It stays so for this long, since queues move from node to node.
const LINGERS: Duration = Duration::from_secs(3);
/// A node has stopped working once its heartbeats have shown no write for this long.
const STOPPED: Duration = Duration::from_secs(1);

/// Whether the fleet is overloaded.
#[derive(Default)]
pub struct Overload {
    until: Time,
}

impl Overload {
    /// Takes how long the median node's entries queue at present.
    pub fn observe(&mut self, now: Time, queueing: Duration) {
        if queueing >= QUEUEING {
            self.until = now + LINGERS;
        }
    }

    /// Whether load accounts for the lateness of a node that has been seen `idle` for so long.
    pub fn excuses(&self, now: Time, idle: Duration) -> bool {
        now < self.until && idle < STOPPED
    }
}
