//! Answers that wait until a migrating front end knows of the pages that they have filled.
//!
//! QEMU collects the marks in the log of dirty pages once in each pass over the guest's memory, and
//! clears them. If its socket closes, it drops the rest unread and lets the migration end. So a page
//! that we have filled may stay stale on the target, until we have seen its mark cleared.
//!
//! Until then the request stays owed in the used ring, which QEMU sends again of its own accord.
//! Whoever serves that ring next reads again, or answers the write, so nothing depends on our staying alive.

use std::collections::VecDeque;
use std::ops::Range;

use crate::memory::Memory;

/// With so many ranges waiting, no further request is taken. This bounds our memory.
const MAX_RANGES: usize = 64 << 10;

/// What the used ring is told of a request.
#[derive(Clone, Copy)]
pub struct Completion {
    pub queue: usize,
    pub head: u16,
    pub written: u32,
}

/// In the order in which they were filled, which is also the order in which they are collected.
#[derive(Default)]
pub struct Withheld {
    /// Each with the addresses whose marks have not been seen cleared.
    answers: VecDeque<(Completion, Vec<Range<u64>>)>,
    ranges: usize,
}

impl Withheld {
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.ranges >= MAX_RANGES
    }

    pub fn push(&mut self, completion: Completion, changed: Vec<Range<u64>>) {
        self.ranges += changed.len();
        self.answers.push_back((completion, changed));
    }

    /// Takes the oldest answer, if the guest may now have it.
    pub fn pop_collected(&mut self, memory: &Memory) -> Option<Completion> {
        let (_, changed) = self.answers.front_mut()?;
        while changed.pop_if(|range| memory.is_collected(range.clone())).is_some() {
            self.ranges -= 1;
        }
        changed.is_empty().then(|| self.answers.pop_front())?.map(|(completion, _)| completion)
    }

    /// For a new log, whose clear marks say nothing of what was in the old one.
    pub fn mark_again(&self, memory: &Memory) {
        let ranges = self.answers.iter().flat_map(|(_, changed)| changed);
        ranges.for_each(|range| memory.mark(range.clone()));
    }

    /// For a queue that stops, whose requests stay owed.
    pub fn forget(&mut self, queue: usize) {
        self.answers.retain(|(completion, _)| completion.queue != queue);
        self.ranges = self.answers.iter().map(|(_, changed)| changed.len()).sum();
    }
}
