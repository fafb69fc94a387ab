//! One deadline for each session, with the earliest always at hand.
//!
//! Nearly every deadline is set for one request and withdrawn at its answer. So this is a binary heap
//! that knows where each session is: a change allocates nothing, and a withdrawn deadline wakes nobody.

use ballast_map::Time;

use crate::sessions::{Index, place};

#[derive(Default)]
pub(crate) struct Timers {
    /// Each is earlier than its two children.
    heap: Vec<(Time, Index)>,
    /// By session: where it is in the heap.
    positions: Vec<Option<Index>>,
}

impl Timers {
    pub fn first(&self) -> Option<(Time, Index)> {
        self.heap.first().copied()
    }

    /// Replaces the session's deadline. [`Time::NEVER`] withdraws it.
    pub fn set(&mut self, session: Index, due: Time) {
        if self.positions.len() <= place(session) {
            self.positions.resize(place(session) + 1, None);
        }
        if let Some(at) = self.positions[place(session)].take().map(place) {
            assert_eq!(self.heap.swap_remove(at).1, session, "each session is where it is noted");
            self.settle(at);
        }
        if due != Time::NEVER {
            self.heap.push((due, session));
            self.settle(self.heap.len() - 1);
        }
    }

    /// Moves a timer up or down to where it belongs.
    fn settle(&mut self, mut at: usize) {
        let Some(&timer) = self.heap.get(at) else { return };
        while let Some(parent) = at.checked_sub(1).map(|before| before / 2)
            && self.heap[parent] > timer
        {
            self.put(at, self.heap[parent]);
            at = parent;
        }
        while let Some(child) = self.earlier_child(at).filter(|child| self.heap[*child] < timer) {
            self.put(at, self.heap[child]);
            at = child;
        }
        self.put(at, timer);
    }

    fn earlier_child(&self, parent: usize) -> Option<usize> {
        (2 * parent + 1..self.heap.len().min(2 * parent + 3)).min_by_key(|at| self.heap[*at])
    }

    fn put(&mut self, at: usize, timer: (Time, Index)) {
        self.heap[at] = timer;
        self.positions[place(timer.1)] = Some(at.try_into().expect("each session has one timer"));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_first_timer_is_the_earliest_that_has_not_been_withdrawn() {
        let (mut timers, mut model) = (Timers::default(), [Time::NEVER; 40]);
        let mut rng = StdRng::seed_from_u64(1);
        for step in 0..50_000 {
            let first = timers.first().filter(|_| rng.random_bool(0.3));
            let session = first.map_or_else(|| rng.random_range(0..40), |(_, session)| session);
            let is_set = rng.random_bool([0.9, 0.1][step / 500 % 2]);
            let due = if is_set { Time(rng.random_range(0..100)) } else { Time::NEVER };
            timers.set(session, due);
            model[place(session)] = due;
            let earliest = model.into_iter().zip(0..).filter(|(due, _)| *due != Time::NEVER).min();
            assert_eq!(timers.first(), earliest);
        }
    }
}
