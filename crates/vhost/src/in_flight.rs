//! Which requests have been taken from a ring and not yet returned, kept where a crash cannot
//! reach: in memory that the front end holds, and hands to the gateway's next life.
//!
//! Requests finish out of order, so the rings alone do not tell. Each chain has one word, and each
//! step changes one word, so every instant is a state that can be recovered from:
//!
//! 1. The word is set to *taken*, before anything is done about the request.
//! 2. It is set to *returning*, with the place in the used ring that the request is about to fill.
//! 3. The used ring's index moves past that place. From here on the request is the guest's again.
//! 4. The word is cleared.
//!
//! Taken requests are simply done again. The guest has seen no answer, so their buffers are intact,
//! and the cluster lets no write of the old life land after one of the new.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU32, Ordering};

use rustix::fs::{MemfdFlags, SealFlags};
use vm_memory::{MmapRegion, VolatileMemory};

use crate::memory;

// A later version of the gateway must understand these, or refuse the front end.
const IDLE: u32 = 0;
const TAKEN: u32 = 1 << 16;
const RETURNING: u32 = 2 << 16;

/// Without a region, nothing is recorded.
#[derive(Default)]
pub struct InFlight {
    region: Option<MmapRegion>,
    queue_size: u16,
}

/// One queue's words.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    all: &'a InFlight,
    queue: usize,
}

impl InFlight {
    /// A blank region, and its length.
    pub fn create(queues: u16, queue_size: u16) -> io::Result<(OwnedFd, u64)> {
        let len = u64::from(queues) * u64::from(queue_size) * size_of::<u32>() as u64;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("ballast-in-flight", flags)?;
        rustix::fs::ftruncate(&file, len)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok((file, len))
    }

    pub fn open(file: OwnedFd, offset: u64, len: u64, queue_size: u16) -> io::Result<Self> {
        Ok(Self { region: Some(memory::map(file, offset, len)?), queue_size })
    }

    /// With the size of each queue.
    pub fn region(&self) -> Option<(&MmapRegion, u16)> {
        Some((self.region.as_ref()?, self.queue_size))
    }

    pub fn of(&self, queue: usize) -> Record<'_> {
        Record { all: self, queue }
    }
}

impl<'a> Record<'a> {
    pub fn take(self, head: u16) {
        self.set(head, TAKEN);
    }

    pub fn begin_return(self, head: u16, place: u16) {
        self.set(head, RETURNING | u32::from(place));
    }

    pub fn end_return(self, head: u16) {
        self.set(head, IDLE);
    }

    /// The chains that are still owed to a guest whose used ring stands at `used`.
    pub fn recover(self, used: u16) -> Vec<u16> {
        let is_owed = |&head: &u16| {
            let word = self.word(head).map_or(IDLE, |word| word.load(Ordering::Acquire));
            let owed = word == TAKEN || word == RETURNING | u32::from(used);
            self.set(head, if owed { TAKEN } else { IDLE });
            owed
        };
        (0..self.all.queue_size).filter(is_owed).collect()
    }

    fn set(self, head: u16, state: u32) {
        if let Some(word) = self.word(head) {
            word.store(state, Ordering::Release);
        }
    }

    fn word(self, head: u16) -> Option<&'a AtomicU32> {
        let InFlight { region, queue_size } = self.all;
        let index = self.queue * usize::from(*queue_size) + usize::from(head);
        region
            .as_ref()
            .filter(|_| head < *queue_size)?
            .get_atomic_ref(index * size_of::<u32>())
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_owed_until_the_used_index_has_passed_it() {
        let (file, len) = InFlight::create(2, 8).unwrap();
        let in_flight = InFlight::open(file, 0, len, 8).unwrap();
        let record = in_flight.of(1);
        record.take(3);
        record.take(5);
        record.begin_return(5, u16::MAX);
        assert_eq!(record.recover(u16::MAX), [3, 5]);

        record.begin_return(5, u16::MAX);
        assert_eq!(record.recover(0), [3]);
        assert_eq!(record.recover(u16::MAX), [3], "a stale word does not come back to life");
        assert!(in_flight.of(0).recover(0).is_empty());
    }
}
