//! Keeps a client that has reconnected behind the writes of its former self.
//!
//! A client that loses its connection sends its unanswered writes again, and then newer ones. Were
//! the first copies still under way, they could land on top. Nothing says which connection replaces
//! which, so whenever one comes or goes, every write under way is guarded: a later command of
//! another client waits for those that it overlaps, and only for those.
//!
//! A write that waits for its door holds back only the clients of that door. It may be waiting for a
//! client of another to finish, as a migration's target waits for its source.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::guest::ClientId;
use crate::path::job::Job;
use crate::slot::JobSlot;

#[derive(Default)]
pub struct Drain {
    /// By the serial of the write.
    guards: BTreeMap<u64, Guard>,
}

struct Guard {
    client: ClientId,
    range: Range<u64>,
    /// The door that the write waits for, if it does.
    parked_at: Option<u64>,
    /// Each is filed under one guard, so that the end of any other costs it nothing.
    held: Vec<JobSlot>,
}

impl Drain {
    pub fn guard(&mut self, write: &Job) {
        let (client, range) = (write.client, write.whole.clone());
        let parked_at = write.is_parked.then_some(write.door);
        let guard = Guard { client, range, parked_at, held: Vec::new() };
        self.guards.entry(write.serial).or_insert(guard);
    }

    /// The write waits for its door no longer.
    pub fn handle_unparked(&mut self, write: &Job) {
        self.guards.entry(write.serial).and_modify(|guard| guard.parked_at = None);
    }

    /// Whether every guarded write with a lower serial has ended. One that still waits for its door does
    /// not count if its client `is_alive`, which could as well send it later.
    pub fn is_done_below(&self, serial: u64, is_alive: impl Fn(ClientId) -> bool) -> bool {
        self.guards.range(..serial).all(|(_, it)| it.parked_at.is_some() && is_alive(it.client))
    }

    /// Holds the command behind the newest write that it must follow, and says whether there is one.
    /// Only an older command holds a newer, so they never wait in a circle.
    pub fn hold(&mut self, slot: JobSlot, job: &Job) -> bool {
        let mut older = self.guards.range_mut(..job.serial).rev().map(|(_, guard)| guard);
        let found = older.find(|guard| {
            guard.client != job.client
                && guard.parked_at.is_none_or(|door| door == job.door)
                && guard.range.start < job.whole.end
                && job.whole.start < guard.range.end
        });
        found.map(|guard| guard.held.push(slot)).is_some()
    }

    /// Returns the commands that were held behind it. They may have others to wait for.
    pub fn end(&mut self, job: &Job) -> Vec<JobSlot> {
        self.guards.remove(&job.serial).map(|guard| guard.held).unwrap_or_default()
    }
}
