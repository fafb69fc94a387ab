//! A set of the blocks of one chunk.

use ballast_cast::Cast;
use ballast_map::{CHUNK_BLOCKS, Span};
use ballast_wire::{Blocks, Checksum};

const WORDS: usize = CHUNK_BLOCKS as usize / 64;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct BlockSet([u64; WORDS]);

impl BlockSet {
    pub fn where_sum(blocks: &Blocks, test: impl Fn(Checksum) -> bool) -> Self {
        let numbered = (blocks.first..).zip(&blocks.sums);
        numbered.filter(|(_, sum)| test(**sum)).map(|(block, _)| block).collect()
    }

    pub fn damaged_in(blocks: &Blocks) -> Self {
        Self::where_sum(blocks, |sum| sum == Checksum::DAMAGED)
    }

    pub fn contains(&self, block: u16) -> bool {
        self.0[usize::from(block / 64)] >> (block % 64) & 1 == 1
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn and(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }

    /// `blocks`, with those of this set marked damaged.
    pub fn withhold(&self, blocks: Blocks) -> Blocks {
        if self.is_empty() {
            return blocks;
        }
        blocks.damaged_where(|at, _, _| self.contains(at))
    }

    /// The first run of consecutive blocks, cut off at `most`.
    pub fn first_run(&self, most: u16) -> Option<Span> {
        let (index, word) = self.0.iter().enumerate().find(|(_, word)| **word != 0)?;
        let first = index.exact::<u16>() * 64 + word.trailing_zeros().exact::<u16>();
        let count = (first..CHUNK_BLOCKS)
            .take(most.into())
            .take_while(|block| self.contains(*block))
            .count();
        Some(Span { first, count: count.exact::<u16>() })
    }

    /// From the first block to the last one that is within `most` of it, whatever lies between.
    pub fn first_stretch(&self, most: u16) -> Option<Span> {
        let first = self.first_run(1)?.first;
        let last = (first..CHUNK_BLOCKS).take(most.into()).rfind(|block| self.contains(*block))?;
        Some(Span { first, count: last - first + 1 })
    }

    pub fn runs(mut self, most: u16) -> impl Iterator<Item = Span> {
        std::iter::from_fn(move || {
            let run = self.first_run(most)?;
            self = self.without(run.into());
            Some(run)
        })
    }
}

impl FromIterator<u16> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u16>>(blocks: I) -> Self {
        let mut set = Self::default();
        blocks.into_iter().for_each(|block| set.0[usize::from(block / 64)] |= 1 << (block % 64));
        set
    }
}

impl From<Span> for BlockSet {
    fn from(span: Span) -> Self {
        span.blocks().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cross_words_and_stop_at_the_limit() {
        let set: BlockSet = [3, 62, 63, 64, 65, 1023].into_iter().collect();
        let runs: Vec<_> = set.runs(3).map(|run| (run.first, run.count)).collect();
        assert_eq!(runs, [(3, 1), (62, 3), (65, 1), (1023, 1)]);
        assert_eq!(set.first_stretch(62), Some(Span { first: 3, count: 62 }));
        assert_eq!(set.first_stretch(32), Some(Span::block(3)));
    }
}
