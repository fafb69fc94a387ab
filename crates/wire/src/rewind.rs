//! Keeps a queue that is usually empty in the processor's cache.

use std::collections::VecDeque;

/// A ring that has once been long goes through all its memory, even with one item at a time.
pub trait Rewind {
    /// If it is empty, has the next item go where the first did.
    fn rewind(&mut self);
}

impl<T> Rewind for VecDeque<T> {
    #[inline]
    fn rewind(&mut self) {
        if self.is_empty() {
            self.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rewound_queue_uses_the_same_memory_again() {
        let mut queue = VecDeque::with_capacity(8);
        queue.push_back(1);
        let first = &raw const queue[0];
        queue.pop_front();
        queue.rewind();
        queue.push_back(2);
        queue.rewind();
        assert_eq!((&raw const queue[0], queue[0]), (first, 2));
    }
}
