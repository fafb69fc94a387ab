//! Holds back each promise until the write that records it is durable.

use std::collections::VecDeque;

use ballast_map::MonitorId;
use bytes::Bytes;

/// A disk may hang for ever. Any message may be lost, so beyond this many the oldest is.
const MAX_HELD: usize = 1024;

/// What is waiting for one write.
#[derive(Default)]
pub struct Waiting {
    pub messages: VecDeque<(MonitorId, Bytes)>,
    /// The number of the last of Raft's batches that the write covers.
    pub ready: u64,
}

impl Waiting {
    /// Keeps a message until the write ends.
    pub fn hold(&mut self, message: (MonitorId, Bytes)) {
        if self.messages.len() == MAX_HELD {
            self.messages.pop_front();
        }
        self.messages.push_back(message);
    }
}

/// One write is in flight at a time, and all that happens meanwhile goes in the next.
#[derive(Default)]
pub struct Disk {
    writing: Option<Waiting>,
    next: Waiting,
}

impl Disk {
    pub fn is_busy(&self) -> bool {
        self.writing.is_some()
    }

    /// Where to wait for all that has happened so far, or nothing if it is durable already.
    pub fn waiting(&mut self, all_submitted: bool) -> Option<&mut Waiting> {
        if all_submitted { self.writing.as_mut() } else { Some(&mut self.next) }
    }

    pub fn begin_write(&mut self) {
        self.writing = Some(std::mem::take(&mut self.next));
    }

    pub fn end_write(&mut self) -> Waiting {
        self.writing.take().expect("a write is in flight")
    }

    /// Raft has started afresh, and numbers its batches from one again.
    pub fn forget_readies(&mut self) {
        self.writing.iter_mut().chain([&mut self.next]).for_each(|waiting| waiting.ready = 0);
    }
}
