//! How much that repair has fetched is still on its way to the disk.
//!
//! A checkpoint waits for those bytes, and tenants wait for the room that it makes, so they are kept
//! few. But repair may always have a share of what the disk has queued, or tenants that keep the
//! queue long would stop it altogether.

use std::collections::VecDeque;

use ballast_store::{Store, Ticket};

const MAX_PIECES: usize = 8;
/// One part in this many.
const SHARE: usize = 5;

#[derive(Default)]
pub(crate) struct Unwritten {
    /// The patches whose records are not durable yet, and their bytes.
    recording: VecDeque<(Ticket, usize)>,
    bytes: usize,
}

impl Unwritten {
    pub fn add(&mut self, ticket: Ticket, bytes: usize) {
        self.recording.push_back((ticket, bytes));
        self.bytes += bytes;
    }

    /// Returns whether any have reached the disk since the last call.
    pub fn settle(&mut self, store: &Store) -> bool {
        while self.recording.pop_front_if(|(ticket, _)| *ticket <= store.durable()).is_some() {}
        let recording = self.recording.iter().map(|(_, bytes)| bytes).sum();
        let before = std::mem::replace(&mut self.bytes, store.unwritten_patches().max(recording));
        self.bytes < before
    }

    pub fn has_room(&self, store: &Store, piece: usize) -> bool {
        self.bytes < (MAX_PIECES * piece).max(store.backlog() / SHARE)
    }
}
