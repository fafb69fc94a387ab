//! Keeps a client that has reconnected behind the writes of its former self.
//!
//! A client that loses its connection sends its unanswered writes again, and then newer ones. Were
//! the first copies still under way, they could land on top. Nothing says which connection replaces
//! which, so whenever one comes or goes, every write under way is guarded: a later command of
//! another client waits for those that it overlaps, and only for those.

use std::ops::Range;

use crate::guest::ClientId;
use crate::job::Job;
use crate::slot::JobSlot;

#[derive(Default)]
pub struct Drain {
    pub guarded: Vec<Guard>,
    pub held: Vec<JobSlot>,
}

pub struct Guard {
    pub serial: u64,
    pub client: ClientId,
    pub range: Range<u64>,
}

impl Drain {
    /// Whether every guarded write with a lower serial has ended.
    pub fn is_done_below(&self, serial: u64) -> bool {
        self.guarded.iter().all(|guard| guard.serial >= serial)
    }

    /// Only an older command holds a newer, so they never wait in a circle.
    pub fn holds(&self, job: &Job) -> bool {
        self.guarded.iter().any(|guard| {
            guard.serial < job.serial
                && guard.client != job.client
                && guard.range.start < job.whole.end
                && job.whole.start < guard.range.end
        })
    }
}
