//! Up to 64 values by position, such as one for each of an extent's blocks.
//!
//! A mask says which positions have a value, and the values lie end to end. So a lookup searches
//! nothing, and touches no value's memory but its own.

use std::ops::Range;

use smallvec::SmallVec;

/// Positions are below this.
pub const POSITIONS: u8 = 64;

/// A map from positions to values. A lone value takes no allocation.
#[derive(Clone, Debug)]
pub struct Sparse<T> {
    present: u64,
    values: SmallVec<[T; 1]>,
}

impl<T> Default for Sparse<T> {
    fn default() -> Self {
        Self { present: 0, values: SmallVec::new() }
    }
}

/// The mask of the positions before `end`.
fn before(end: u8) -> u64 {
    1_u64.checked_shl(end.into()).unwrap_or(0).wrapping_sub(1)
}

/// Those of the bits that are set, lowest first.
pub fn positions(mut mask: u64) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let lowest = u8::try_from(mask.trailing_zeros()).ok().filter(|_| mask != 0)?;
        mask &= mask - 1;
        Some(lowest)
    })
}

impl<T> Sparse<T> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.present == 0
    }

    pub fn get(&self, at: u8) -> Option<&T> {
        self.has(at).then(|| &self.values[self.rank(at)])
    }

    pub fn get_mut(&mut self, at: u8) -> Option<&mut T> {
        let rank = self.rank(at);
        self.has(at).then(|| &mut self.values[rank])
    }

    /// Makes room for so many values in all.
    pub fn reserve(&mut self, total: usize) {
        self.values.reserve(total.saturating_sub(self.len()));
    }

    /// Says whether the position had no value before.
    pub fn insert(&mut self, at: u8, value: T) -> bool {
        let (rank, is_new) = (self.rank(at), !self.has(at));
        if is_new {
            self.values.insert(rank, value);
            self.present |= 1 << at;
        } else {
            self.values[rank] = value;
        }
        is_new
    }

    pub fn get_or_default(&mut self, at: u8) -> &mut T
    where
        T: Default,
    {
        if !self.has(at) {
            self.insert(at, T::default());
        }
        self.get_mut(at).expect("it is there now")
    }

    /// Gives back memory too, so that a map which was once full does not stay large.
    pub fn remove(&mut self, at: u8) -> Option<T> {
        let value = self.has(at).then(|| self.values.remove(self.rank(at)))?;
        self.present &= !(1 << at);
        if self.values.len() <= self.values.capacity() / 4 {
            self.values.shrink_to_fit();
        }
        Some(value)
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = (u8, &T)> {
        self.range(0..POSITIONS)
    }

    pub fn range(&self, range: Range<u8>) -> impl Iterator<Item = (u8, &T)> {
        let (mask, ranks) = self.select(range);
        positions(mask).zip(&self.values[ranks])
    }

    pub fn range_mut(&mut self, range: Range<u8>) -> &mut [T] {
        let (_, ranks) = self.select(range);
        &mut self.values[ranks]
    }

    /// Removes the values in `range`, and gives them in order.
    pub fn drain(&mut self, range: Range<u8>) -> impl Iterator<Item = (u8, T)> {
        let (mask, ranks) = self.select(range);
        self.present &= !mask;
        positions(mask).zip(self.values.drain(ranks))
    }

    fn has(&self, at: u8) -> bool {
        assert!(at < POSITIONS);
        self.present >> at & 1 == 1
    }

    /// How many values come before this position.
    fn rank(&self, at: u8) -> usize {
        (self.present & before(at)).count_ones() as usize
    }

    fn select(&self, Range { start, end }: Range<u8>) -> (u64, Range<usize>) {
        (self.present & before(end) & !before(start), self.rank(start)..self.rank(end))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_map_that_is_emptied_holds_no_memory() {
        let mut sparse = Sparse::default();
        (0..POSITIONS).for_each(|at| _ = sparse.insert(at, 7));
        (0..POSITIONS).for_each(|at| _ = sparse.remove(at));
        assert!(!sparse.values.spilled());
    }

    #[test]
    fn it_behaves_as_a_map_does() {
        let (mut sparse, mut model) = (Sparse::default(), BTreeMap::new());
        let mut rng = StdRng::seed_from_u64(1);
        for step in 0..20_000 {
            let at = rng.random_range(0..POSITIONS);
            let range = at..rng.random_range(at..=POSITIONS);
            match rng.random_range(0..100) {
                0 => assert!(sparse.drain(range.clone()).eq(model.extract_if(range, |_, _| true))),
                1..20 => assert_eq!(sparse.remove(at), model.remove(&at)),
                20..40 => {
                    let expected = model.range(range.clone()).map(|(at, value)| (*at, value));
                    assert!(sparse.range(range).eq(expected));
                }
                _ => assert_eq!(sparse.insert(at, step), model.insert(at, step).is_none()),
            }
            assert_eq!((sparse.get(at), sparse.len()), (model.get(&at), model.len()));
        }
    }
}
