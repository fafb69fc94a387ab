//! Whether a guest that waits for each answer is waiting for this node's journal.
//!
//! Polling for the disk spares that guest one wake-up, and costs the node a core meanwhile. Other guests
//! gain too little for that. A primary learns of such a guest from its gateway, and tells the backups.

use ballast_map::Time;
use ballast_wire::Tempo;

#[derive(Default)]
pub(crate) struct Lockstep {
    until: Time,
}

impl Lockstep {
    /// Takes what a primary says with an entry.
    pub fn hear(&mut self, now: Time, is_awaited: bool) {
        if is_awaited {
            self.until = now + Tempo::MAX_POLL;
        }
    }

    pub fn is_awaited(&self, now: Time) -> bool {
        now < self.until
    }
}
