//! The used ring, which also records the requests that have been taken and not yet returned.
//!
//! Requests finish out of order, so the rings' indexes do not tell a successor which are owed. The
//! record must be in the guest's memory, since nothing else reaches the target of a migration. Each
//! owed request will fill one slot beyond the used index, and until then the guest does not look at
//! those slots. So they hold the owed heads, in any order, each with a mark in place of its length.
//!
//! To return a request, we change one word at a time, and every instant can be recovered from:
//!
//! 1. The ring's flags name its head. The one flag that a guest reads stays clear.
//! 2. The head in the first slot is copied over it.
//! 3. The first slot is filled in.
//! 4. The flags are cleared and the index moves, in one store. The request is the guest's again.
//!
//! A successor takes the owed requests again. The guest has seen no answer, so their buffers are intact,
//! and the cluster lets no write of the old life land after one of the new. A write is listed with a
//! *stamp*, by which the successor finds out how much of it has taken effect. One whose answer is
//! [withheld](crate::withheld) is listed as done, and a successor only answers it.

use std::collections::VecDeque;

use ballast_cast::Cast;

use crate::memory::{BadAddress, Memory};

// A later version of the gateway must understand these.
/// With the slot's index in its low half. No answer is nearly so long.
const OWED: u32 = 0xba11 << 16;
/// In the flags, with a head in the bits from 1 up.
const RETURNING: u16 = 1 << 15;
/// In a slot, above its head.
const DONE: u32 = 1 << 16;
/// The stamp has the bits above that.
const STAMP_SHIFT: u32 = 17;
/// The stamp of a request that was half returned, and so has its status. Writes are given lower ones.
pub const ANSWERED: u16 = (1 << 15) - 1;

/// A request that has been taken, and not yet returned.
#[derive(Clone, Copy)]
pub struct Owed {
    pub head: u16,
    /// It is a write that has succeeded.
    pub is_done: bool,
    /// Tells a write from the others that have had its head. Zero until it has been given one.
    pub stamp: u16,
}

impl Owed {
    fn new(head: u16) -> Self {
        Self { head, is_done: false, stamp: 0 }
    }

    fn from_word(word: u32) -> Self {
        Self {
            head: word.wrapped::<u16>(),
            is_done: word & DONE != 0,
            stamp: (word >> STAMP_SHIFT).exact(),
        }
    }

    fn word(self) -> u32 {
        u32::from(self.head)
            | u32::from(self.stamp) << STAMP_SHIFT
            | if self.is_done { DONE } else { 0 }
    }
}

/// An address, and the word to put there.
type Store = (u64, u32);

pub struct UsedRing {
    address: u64,
    size: u16,
    index: u16,
    /// What the slots beyond the index hold. The guest could change those, but not this.
    owed: VecDeque<Owed>,
}

impl UsedRing {
    /// Takes over a ring as it was left. The guest's available index stands at `offered`.
    pub fn recover(
        address: u64,
        size: u16,
        offered: u16,
        memory: &Memory,
    ) -> Result<Self, BadAddress> {
        let (flags, index) = (memory.load(address)?, memory.load(address + 2)?);
        let mut ring = Self { address, size, index, owed: VecDeque::new() };
        let is_returning = flags & RETURNING != 0;
        for ahead in 0..offered.wrapping_sub(index).min(size) {
            let place = index.wrapping_add(ahead);
            let is_marked = memory.load_word(ring.slot(place) + 4)? == mark(place);
            if !(is_marked || is_returning && ahead == 0) {
                break;
            }
            ring.owed.push_back(Owed::from_word(memory.load_word(ring.slot(place))?));
        }
        if is_returning && !ring.owed.is_empty() {
            let head = (flags & !RETURNING) >> 1;
            if ring.position(head).is_none_or(|ahead| ahead == 0) {
                ring.owed[0] = Owed { stamp: ANSWERED, ..Owed::new(head) };
            }
            apply(&ring.listing(index, ring.owed[0]), memory)?;
        }
        apply(&[ring.header(0, index)], memory)?;
        Ok(ring)
    }

    /// How many requests have been returned.
    pub fn index(&self) -> u16 {
        self.index
    }

    /// How many have been taken.
    pub fn taken(&self) -> u16 {
        self.index.wrapping_add(self.owed.len().exact::<u16>())
    }

    pub fn owed(&self) -> impl Iterator<Item = Owed> {
        self.owed.iter().copied()
    }

    /// Records a request, before anything is done about it.
    pub fn take(&mut self, head: u16, memory: &Memory) -> Result<(), BadAddress> {
        apply(&self.listing(self.taken(), Owed::new(head)), memory)?;
        self.owed.push_back(Owed::new(head));
        Ok(())
    }

    /// Records that an owed write has succeeded.
    pub fn note_done(&mut self, head: u16, memory: &Memory) -> Result<(), BadAddress> {
        self.amend(head, |owed| owed.is_done = true, memory)
    }

    /// Records an owed write's stamp, before any of it is sent.
    pub fn stamp(&mut self, head: u16, stamp: u16, memory: &Memory) -> Result<(), BadAddress> {
        self.amend(head, |owed| owed.stamp = stamp, memory)
    }

    fn amend(
        &mut self,
        head: u16,
        change: impl FnOnce(&mut Owed),
        memory: &Memory,
    ) -> Result<(), BadAddress> {
        let ahead = self.position(head).expect("it was taken");
        change(&mut self.owed[ahead]);
        apply(
            &self.listing(self.index.wrapping_add(ahead.exact::<u16>()), self.owed[ahead]),
            memory,
        )
    }

    /// Hands an owed chain back, with how many of its bytes were written.
    pub fn give_back(
        &mut self,
        head: u16,
        written: u32,
        memory: &Memory,
    ) -> Result<(), BadAddress> {
        let ahead = self.position(head).expect("it was taken");
        apply(&self.returning(ahead, written), memory)?;
        self.owed.swap_remove_front(ahead);
        self.index = self.index.wrapping_add(1);
        Ok(())
    }

    fn position(&self, head: u16) -> Option<usize> {
        self.owed.iter().position(|owed| owed.head == head)
    }

    fn listing(&self, place: u16, owed: Owed) -> [Store; 2] {
        [(self.slot(place), owed.word()), (self.slot(place) + 4, mark(place))]
    }

    /// The steps that return the request which is listed so many slots beyond the index.
    fn returning(&self, ahead: usize, written: u32) -> [Store; 5] {
        let (head, first) = (self.owed[ahead].head, self.slot(self.index));
        [
            self.header(RETURNING | head << 1, self.index),
            (self.slot(self.index.wrapping_add(ahead.exact::<u16>())), self.owed[0].word()),
            (first, head.into()),
            (first + 4, written),
            self.header(0, self.index.wrapping_add(1)),
        ]
    }

    fn header(&self, flags: u16, index: u16) -> Store {
        (self.address, u32::from(flags) | u32::from(index) << 16)
    }

    fn slot(&self, place: u16) -> u64 {
        self.address + 4 + 8 * u64::from(place % self.size)
    }
}

fn mark(place: u16) -> u32 {
    OWED | u32::from(place)
}

fn apply(stores: &[Store], memory: &Memory) -> Result<(), BadAddress> {
    stores.iter().try_for_each(|&(address, word)| memory.store_word(address, word))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::front_end::{FrontEnd, MEMORY_SIZE};
    use crate::memory::Region;

    /// A ring of four that owes `heads`, and whose index is about to wrap.
    fn owing(heads: &[u16]) -> (UsedRing, Memory) {
        let mut memory = Memory::default();
        let region = Region { guest: 0, size: MEMORY_SIZE, front_end: 0, file_offset: 0 };
        memory.add(region, FrontEnd::default().memory.into()).unwrap();
        memory.store(2, u16::MAX).unwrap();
        let mut ring = recover(&memory);
        heads.iter().for_each(|&head| ring.take(head, &memory).unwrap());
        (ring, memory)
    }

    fn recover(memory: &Memory) -> UsedRing {
        UsedRing::recover(0, 4, 3, memory).unwrap()
    }

    #[test]
    fn a_request_is_owed_until_the_used_index_has_passed_it_whenever_the_gateway_dies() {
        for heads in (1..=4).map(|count| &[0, 1, 2, 3][4 - count..]) {
            for (ahead, steps) in (0..heads.len()).flat_map(|at| (0..=5).map(move |n| (at, n))) {
                let (ring, memory) = owing(heads);
                apply(&ring.returning(ahead, 1)[..steps], &memory).unwrap();
                assert_eq!(memory.load(0).unwrap() & 1, 0, "the guest must go on kicking");
                let mut expected = heads.to_vec();
                expected.retain(|&head| steps < 5 || head != heads[ahead]);
                for _life in 0..2 {
                    let mut owed = Vec::from_iter(recover(&memory).owed().map(|it| it.head));
                    owed.sort_unstable();
                    assert_eq!(owed, expected, "{steps} steps of returning {}", heads[ahead]);
                }
            }
        }
    }

    #[test]
    fn no_other_request_gains_or_loses_the_mark_of_one_that_is_done_whenever_the_gateway_dies() {
        let heads = [0, 1, 2, 3];
        for (done, returned) in heads.into_iter().flat_map(|it| heads.map(|other| (it, other))) {
            for steps in 0..=5 {
                let (mut ring, memory) = owing(&heads);
                ring.note_done(done, &memory).unwrap();
                apply(&ring.returning(returned.into(), 1)[..steps], &memory).unwrap();
                for Owed { head, is_done, .. } in recover(&memory).owed() {
                    let is_half_returned = head == returned && !is_done;
                    assert!(is_done == (head == done) || is_half_returned, "{steps} steps");
                }
            }
        }
    }

    #[test]
    fn a_write_keeps_its_stamp_or_is_known_to_have_its_status_whenever_the_gateway_dies() {
        let heads = [0, 1, 2, 3];
        for (returned, steps) in heads.into_iter().flat_map(|it| (0..5).map(move |n| (it, n))) {
            let (mut ring, memory) = owing(&heads);
            heads.into_iter().for_each(|head| ring.stamp(head, head + 1, &memory).unwrap());
            apply(&ring.returning(returned.into(), 1)[..steps], &memory).unwrap();
            for _life in 0..2 {
                for Owed { head, stamp, .. } in recover(&memory).owed() {
                    assert!(stamp == head + 1 || stamp == ANSWERED && head == returned);
                }
            }
        }
    }

    /// Heads are used again and again, so a mark that was left in a slot would pass to a new request.
    #[test]
    fn nor_over_many_laps_and_deaths() {
        let ((mut ring, memory), mut done) = (owing(&[]), [false; 4]);
        for turn in 0..200_000_u64 {
            let dice = (turn * turn).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let (head, steps) = ((dice % 4).exact::<u16>(), (dice / 4 % 8).exact::<usize>());
            let (mut offered, is_done) = (ring.taken(), &mut done[usize::from(head)]);
            match ring.position(head) {
                None => {
                    ring.take(head, &memory).unwrap();
                    (offered, *is_done) = (ring.taken(), false);
                }
                Some(_) if steps > 5 => {
                    ring.note_done(head, &memory).unwrap();
                    *is_done = true;
                }
                Some(ahead) => apply(&ring.returning(ahead, 1)[..steps], &memory).unwrap(),
            }
            ring = UsedRing::recover(0, 4, offered, &memory).unwrap();
            assert_eq!(ring.taken(), offered);
            assert!(ring.owed().all(|it| !it.is_done || done[usize::from(it.head)]), "turn {turn}");
        }
    }

    #[test]
    fn a_request_that_is_half_recorded_is_still_in_the_available_ring() {
        let (ring, memory) = owing(&[2]);
        apply(&ring.listing(ring.taken(), Owed::new(3))[..1], &memory).unwrap();
        assert_eq!(recover(&memory).taken(), ring.taken());
    }
}
