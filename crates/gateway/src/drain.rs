//! Keeps a client that has reconnected behind the writes of its former self.
//!
//! A client that loses its connection sends its unanswered writes again, and then newer ones. Were
//! the first copies still under way, they could land on top. Nothing says which connection replaces
//! which, so whenever one comes or goes, every write under way is guarded: a later command of
//! another client waits for those that it overlaps, and only for those.

use std::ops::Range;

use crate::attach::VolumeSlot;
use crate::command::{Job, JobSlot};
use crate::{ClientId, Gateway};

#[derive(Default)]
pub struct Drain {
    guarded: Vec<Guard>,
    held: Vec<JobSlot>,
}

struct Guard {
    serial: u64,
    client: ClientId,
    range: Range<u64>,
}

impl Drain {
    /// Only an older command holds a newer, so they never wait in a circle.
    fn holds(&self, job: &Job) -> bool {
        self.guarded.iter().any(|guard| {
            guard.serial < job.serial
                && guard.client != job.client
                && guard.range.start < job.whole.end
                && job.whole.start < guard.range.end
        })
    }
}

impl Gateway {
    /// Keeps the commands of `client` behind the writes that others have submitted since it opened.
    pub fn guard_writes_before(&mut self, client: ClientId) {
        if let Some(client) = self.clients.get(&client) {
            self.guard_writes(client.volume);
        }
    }

    pub(crate) fn guard_writes(&mut self, slot: VolumeSlot) {
        let jobs = self.jobs.iter().map(|(_, job)| job);
        let writes = jobs.filter(|job| job.volume == slot && job.kind.is_write());
        self.volumes[slot.0].drain.guarded = writes
            .map(|job| Guard { serial: job.serial, client: job.client, range: job.whole.clone() })
            .collect();
    }

    pub(crate) fn enqueue_unless_held(&mut self, slot: JobSlot) {
        let job = &self.jobs[slot.0];
        let drain = &mut self.volumes[job.volume.0].drain;
        if drain.holds(job) { drain.held.push(slot) } else { self.enqueue(slot) }
    }

    /// Lets go of what waited for `finished` alone.
    pub(crate) fn release_held(&mut self, finished: &Job) {
        let drain = &mut self.volumes[finished.volume.0].drain;
        if let Some(at) = drain.guarded.iter().position(|guard| guard.serial == finished.serial) {
            drain.guarded.swap_remove(at);
            for slot in std::mem::take(&mut drain.held) {
                self.enqueue_unless_held(slot);
            }
        }
    }
}
