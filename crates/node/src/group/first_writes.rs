//! Withdrawing writes for which the only backup has no room, when that backup cannot vouch for its disk.
//!
//! A backup that is a witness withdraws them by [leading](ballast_wire::old_disks::Doubts::must_lead).
//! Any other may have acknowledged them and forgotten it, so only their author can tell. No primary
//! commits an entry before every member holds an entry of that primary's own. So what this process
//! has made, and has neither committed nor followed with another's entry, was never committed by anyone.

use std::collections::VecDeque;

use ballast_store::Log;
use ballast_wire::Position;

/// The entries in our tail that take new segments, and are known never to have been committed.
#[derive(Default)]
pub(super) struct FirstWrites {
    positions: VecDeque<Position>,
    is_refused: bool,
}

impl FirstWrites {
    pub fn note_proposed(&mut self, position: Position) {
        self.positions.push_back(position);
    }

    pub fn note_committed(&mut self, sequence: u64) {
        while self.positions.pop_front_if(|first| first.sequence <= sequence).is_some() {}
        self.is_refused &= !self.positions.is_empty();
    }

    /// The backup has no room for some entry.
    pub fn note_refused(&mut self) {
        self.is_refused = !self.positions.is_empty();
    }

    /// Whether the next interval is to begin without them. A log only grows within one.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// The last sequence to keep, if they are to be withdrawn.
    pub fn withdraw(&mut self, log: &Log) -> Option<u64> {
        if !self.is_refused {
            return None;
        }
        let Self { positions, .. } = std::mem::take(self);
        let first = log.tail.iter().find(|entry| positions.contains(&entry.position))?;
        Some(first.position.sequence - 1)
    }
}
