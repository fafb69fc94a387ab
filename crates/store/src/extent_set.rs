//! A set of extents, at one bit each, whose lowest member is quick to find.

use ballast_cast::Cast;

use crate::layout::Extent;

const WORD: u32 = u64::BITS;

#[derive(Clone, Debug, Default)]
pub struct ExtentSet {
    words: Vec<u64>,
    /// One bit for each word that is not zero.
    summary: Vec<u64>,
}

impl ExtentSet {
    /// An empty set, with room for this many extents.
    pub fn new(extents: u32) -> Self {
        let zeroes = |bits: u32| vec![0; bits.div_ceil(WORD) as usize];
        Self { words: zeroes(extents), summary: zeroes(extents.div_ceil(WORD)) }
    }

    pub fn contains(&self, Extent(at): Extent) -> bool {
        self.words.get((at / WORD) as usize).is_some_and(|word| word >> (at % WORD) & 1 == 1)
    }

    pub fn first(&self) -> Option<Extent> {
        let at = self.summary.iter().position(|&bits| bits != 0)?;
        let word = at.exact::<u32>() * WORD + self.summary[at].trailing_zeros();
        Some(Extent(word * WORD + self.words[word as usize].trailing_zeros()))
    }

    pub fn insert(&mut self, Extent(at): Extent) {
        let word = at / WORD;
        self.words[word as usize] |= 1 << (at % WORD);
        self.summary[(word / WORD) as usize] |= 1 << (word % WORD);
    }

    /// Says whether it was there.
    pub fn remove(&mut self, extent @ Extent(at): Extent) -> bool {
        let (was_there, word) = (self.contains(extent), at / WORD);
        if was_there {
            self.words[word as usize] &= !(1 << (at % WORD));
            if self.words[word as usize] == 0 {
                self.summary[(word / WORD) as usize] &= !(1 << (word % WORD));
            }
        }
        was_there
    }
}
