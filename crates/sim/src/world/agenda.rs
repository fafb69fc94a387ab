//! Things that are due at some time, in order. Ties go to whichever was added first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ballast_map::Time;

const SLOT_BITS: u32 = 26;

/// From its highest bits down: when an item is due, how many were added before it, and its slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key(u128);

impl Key {
    fn new(due: Time, added: u64, slot: usize) -> Self {
        assert!(slot >> SLOT_BITS == 0 && added >> (64 - SLOT_BITS) == 0, "the agenda is full");
        Self(u128::from(due.0) << 64 | u128::from(added) << SLOT_BITS | slot as u128)
    }

    fn due(self) -> Time {
        Time(u64::try_from(self.0 >> 64).expect("half of the bits are left"))
    }

    fn slot(self) -> usize {
        usize::try_from(self.0 % (1 << SLOT_BITS)).expect("it was a slot")
    }
}

pub struct Agenda<T> {
    /// The items stay in `slots`, so that the heap sifts only numbers.
    order: BinaryHeap<Reverse<Key>>,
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
        self.order.push(Reverse(Key::new(due, self.added, slot)));
    }

    pub fn next_due(&self) -> Time {
        self.order.peek().map_or(Time::NEVER, |Reverse(key)| key.due())
    }

    /// The first item that is due by `limit`.
    pub fn pop(&mut self, limit: Time) -> Option<(Time, T)> {
        if self.next_due() > limit {
            return None;
        }
        let Reverse(key) = self.order.pop()?;
        self.free.push(key.slot());
        Some((key.due(), self.slots[key.slot()].take()?))
    }
}
