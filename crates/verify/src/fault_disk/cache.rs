//! A volatile write cache: what a loss of power may take back.
//!
//! Writes go straight to the medium, so the cache keeps only what each of them replaced, until it
//! is durable. Nothing here does any I/O.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::pattern::SECTOR;

/// Numbers writes in the order in which they reached the medium.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(u64);

/// The writes that are not yet durable.
#[derive(Default)]
pub struct Cache {
    last: WriteId,
    writes: BTreeMap<WriteId, Write>,
}

struct Write {
    offset: u64,
    data: Vec<u8>,
    replaced: Vec<u8>,
    is_answered: bool,
}

impl Cache {
    /// Notes a write, with the bytes that it replaces.
    pub fn add(&mut self, offset: u64, data: &[u8], replaced: &[u8]) -> WriteId {
        self.last.0 += 1;
        let write =
            Write { offset, data: data.into(), replaced: replaced.into(), is_answered: false };
        self.writes.insert(self.last, write);
        self.last
    }

    /// From now on, a flush covers this write.
    pub fn answer(&mut self, id: WriteId) {
        if let Some(write) = self.writes.get_mut(&id) {
            write.is_answered = true;
        }
    }

    /// The writes that a flush which begins now makes durable.
    pub fn answered(&self) -> Vec<WriteId> {
        self.writes.iter().filter(|(_, write)| write.is_answered).map(|(id, _)| *id).collect()
    }

    /// Makes a write durable. Taking back an earlier one can then no longer disturb it.
    pub fn settle(&mut self, id: WriteId) {
        let Some(write) = self.writes.remove(&id) else { return };
        for (_, earlier) in self.writes.range_mut(..id) {
            let start = write.offset.max(earlier.offset);
            let end = write.end().min(earlier.end());
            if start < end {
                let (from, to) = (write.span(start, end), earlier.span(start, end));
                earlier.replaced[to].copy_from_slice(&write.data[from]);
            }
        }
    }

    /// Takes back each sector of each write, or not, at random. Returns what to write, in order.
    pub fn lose_power(&mut self, seed: u64) -> Vec<(u64, Vec<u8>)> {
        let (mut random, mut undoing) = (SmallRng::seed_from_u64(seed), Vec::new());
        for write in std::mem::take(&mut self.writes).into_values().rev() {
            let sectors = (write.offset..).step_by(SECTOR).zip(write.replaced.chunks(SECTOR));
            undoing
                .extend(sectors.filter(|_| random.random()).map(|(at, bytes)| (at, bytes.into())));
        }
        undoing
    }
}

impl Write {
    fn end(&self) -> u64 {
        self.offset + self.data.len() as u64
    }

    fn span(&self, start: u64, end: u64) -> std::ops::Range<usize> {
        let index = |at: u64| usize::try_from(at - self.offset).expect("within the write");
        index(start)..index(end)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// What a sector of zeroes may hold after writes of 1, 2 and 3, of which `durable` is settled.
    fn outcomes(durable: Option<usize>) -> BTreeSet<u8> {
        let outcome = |seed| {
            let mut cache = Cache::default();
            let ids = [1, 2, 3].map(|n| cache.add(0, &[n; SECTOR], &[n - 1; SECTOR]));
            durable.into_iter().for_each(|index| cache.settle(ids[index]));
            cache.lose_power(seed).last().map_or(3, |(_, bytes)| bytes[0])
        };
        (0..200).map(outcome).collect()
    }

    #[test]
    fn a_sector_goes_back_no_further_than_its_last_durable_write() {
        assert_eq!(outcomes(None), [0, 1, 2, 3].into());
        assert_eq!(outcomes(Some(1)), [2, 3].into());
        assert_eq!(outcomes(Some(2)), [3].into());
    }

    #[test]
    fn a_flush_covers_only_the_writes_that_were_answered_before_it() {
        let mut cache = Cache::default();
        let [first, _] = [0, 512].map(|offset| cache.add(offset, &[1; SECTOR], &[0; SECTOR]));
        cache.answer(first);
        assert_eq!(cache.answered(), [first]);
    }
}
