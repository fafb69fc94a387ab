//! Things that are due at some time, in order. Ties go to whichever was added first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ballast_map::Time;

pub struct Agenda<T> {
    /// The items stay in `slots`, since a message is too large to sift through a heap.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, due: Time, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.added += 1;
        self.order.push(Reverse((due, self.added, slot)));
    }

    pub fn next_due(&self) -> Time {
        self.order.peek().map_or(Time::NEVER, |Reverse((due, ..))| *due)
    }

    /// The first item that is due by `limit`.
    pub fn pop(&mut self, limit: Time) -> Option<(Time, T)> {
        if self.next_due() > limit {
            return None;
        }
        let Reverse((due, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((due, self.slots[slot].take()?))
    }
}
