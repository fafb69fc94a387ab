//! Telling this history of the map from one that the monitors have forgotten.
//!
//! Monitors that have all gone back give out the same epochs again, for other changes, and in the end
//! overtake what any node has seen. But they begin by electing a leader. So the epochs that one leader
//! makes are an *era*, named by the time at which it began, and each signature says which it is of.

use std::collections::VecDeque;

use ballast_map::Epoch;
use serde::{Deserialize, Serialize};

use super::push_bounded;

const ERAS_KEPT: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Eras {
    /// Of the leader whose era is the last.
    term: Option<u64>,
    /// The first epoch of each, and its name.
    starts: VecDeque<(Epoch, u64)>,
}

impl Eras {
    /// Whether the leader of this term has begun its era.
    pub fn has_begun(&self, term: u64) -> bool {
        self.term == Some(term)
    }

    pub(super) fn begin(&mut self, term: u64, first: Epoch, unix_ms: u64) {
        self.term = Some(term);
        self.starts.pop_back_if(|(start, _)| *start == first);
        push_bounded(&mut self.starts, (first, unix_ms), ERAS_KEPT);
    }

    /// Nothing for an epoch from before the first that is kept, or before a restore.
    pub fn of(&self, epoch: Epoch) -> Option<u64> {
        let later = self.starts.partition_point(|(start, _)| *start <= epoch);
        Some(self.starts[later.checked_sub(1)?].1)
    }
}
