//! Which of our blocks are wrong, given what other members say that a chunk holds.

use ballast_map::{NodeId, Span};
use ballast_wire::{Blocks, Checksum, Position};

use super::block_set::BlockSet;

pub(super) struct Opinion {
    pub from: NodeId,
    pub version: Position,
    /// Of the whole chunk.
    pub sums: Blocks,
}

impl Opinion {
    /// The segments in which every block is zeroed.
    pub fn masked_segments(&self) -> impl Iterator<Item = Span> {
        let segments = self.sums.span().segments().map(|(_, span)| span);
        segments.filter(|span| self.sums.sums_of(*span).iter().all(|sum| *sum == Checksum::ZEROED))
    }
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Verdict {
    pub wrong: BlockSet,
    /// These need no fetching.
    pub holes: BlockSet,
}

/// A copy that is catching up takes any member's word.
pub(super) fn follow(ours: &Blocks, theirs: &Opinion) -> Verdict {
    let holes = BlockSet::where_sum(&theirs.sums, |sum| sum == Checksum::HOLE);
    Verdict { wrong: differences(ours, &theirs.sums), holes }
}

/// A member yields only where both others agree against it.
pub(super) fn vote(ours: &Blocks, opinions: &[Opinion]) -> Verdict {
    let [a, b] = opinions else { return Verdict::default() };
    let damaged = BlockSet::where_sum(&a.sums, |sum| sum == Checksum::DAMAGED);
    let undecided = differences(&a.sums, &b.sums).with(damaged);
    let Verdict { wrong, holes } = follow(ours, a);
    Verdict { wrong: wrong.without(undecided), holes: holes.without(undecided) }
}

pub(super) fn agreed_version(opinions: &[Opinion]) -> Option<Position> {
    let [a, b] = opinions else { return None };
    Some(a.version).filter(|version| *version == b.version && *version != Position::UNSYNCED)
}

fn differences(a: &Blocks, b: &Blocks) -> BlockSet {
    let pairs = (0..).zip(a.sums.iter().zip(&b.sums));
    pairs.filter(|(_, (a, b))| a != b).map(|(block, _)| block).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sums(sums: [u64; 4]) -> Blocks {
        Blocks { sums: sums.into_iter().map(Checksum).collect(), ..Blocks::default() }
    }

    #[test]
    fn a_member_yields_only_to_two_good_copies_that_agree() {
        let damaged = Checksum::DAMAGED.0;
        let opinions = [[7, 7, damaged, 0], [7, 8, damaged, 0]].map(|theirs| Opinion {
            from: NodeId(0),
            version: Position::ZERO,
            sums: sums(theirs),
        });
        let ours = sums([9; 4]);
        let expected =
            Verdict { wrong: [0, 3].into_iter().collect(), holes: [3].into_iter().collect() };
        assert_eq!(vote(&ours, &opinions), expected);
        assert_eq!(vote(&ours, &opinions[..1]), Verdict::default());
    }
}
