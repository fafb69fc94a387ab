//! Which checksums a chunk's blocks should have, given what other members say that it holds.

use arrayvec::ArrayVec;
use ballast_map::{COPIES, Epoch, NodeId, Span};
use ballast_wire::{Blocks, Checksum, Position};

use super::block_set::BlockSet;

pub(super) struct Opinion {
    pub from: NodeId,
    pub version: Position,
    /// Of the whole chunk.
    pub sums: Blocks,
}

/// The segments of a chunk in which every block is zeroed.
pub(super) fn masked_segments(sums: &Blocks) -> impl Iterator<Item = Span> {
    let segments = sums.span().segments().map(|(_, span)| span);
    segments.filter(|span| sums.sums_of(*span).iter().all(|sum| *sum == Checksum::ZEROED))
}

/// A copy that is catching up takes any member's word. A mark of damage says nothing of what a block
/// should be, so there it takes another's, or else its `own` if it has missed nothing.
pub(super) fn follow(opinions: &[Opinion], own: Option<&Blocks>) -> Option<Blocks> {
    let (first, rest) = opinions.split_first()?;
    let sums = fill_in(first.sums.clone(), rest);
    Some(own.into_iter().fold(sums, |sums, own| sums.filled_from(own, Checksum::DAMAGED)))
}

/// Replaces each mark of damage in `sums` with the first checksum that a member has for its block.
pub(super) fn fill_in(sums: Blocks, opinions: &[Opinion]) -> Blocks {
    opinions.iter().fold(sums, |sums, it| sums.filled_from(&it.sums, Checksum::DAMAGED))
}

/// A member yields only where both others agree against it.
pub(super) fn vote(ours: &Blocks, opinions: &[Opinion]) -> Blocks {
    let mut expected = ours.clone();
    if let [a, b] = opinions {
        for (own, (a, b)) in expected.sums.iter_mut().zip(a.sums.sums.iter().zip(&b.sums.sums)) {
            if a == b && *a != Checksum::DAMAGED {
                *own = *a;
            }
        }
    }
    expected
}

/// The blocks on which the members differ, and no two agree. Those that were `disputed` before stay
/// so until two do.
pub(super) fn undecided(ours: &Blocks, opinions: &[Opinion], disputed: BlockSet) -> BlockSet {
    let is_undecided = |block: &u16| {
        let all = [ours].into_iter().chain(opinions.iter().map(|opinion| &opinion.sums));
        let all = all.map(|it| it.sums[usize::from(*block)]).filter(|it| *it != Checksum::DAMAGED);
        let all: ArrayVec<_, { COPIES + 1 }> =
            all.map(|sum| if sum.is_blank() { Checksum::HOLE } else { sum }).collect();
        let two_agree = (1..all.len()).any(|at| all[..at].contains(&all[at]));
        !two_agree && (all.len() > 1 || disputed.contains(*block))
    };
    ours.span().blocks().filter(is_undecided).collect()
}

/// Those of some `blocks` that are known to be right, by what is `expected` of the whole chunk.
pub(super) fn matches(blocks: &Blocks, expected: &Blocks) -> BlockSet {
    let unfit = differences(blocks, &expected.slice(blocks.span()));
    BlockSet::from(blocks.span()).without(unfit).without(BlockSet::damaged_in(blocks))
}

/// Whether an outsider's chunk with version `theirs` has every entry up to `since`, at which ours had
/// version `ours`. A later version of an earlier `interval` may be that of a write that was given up.
pub(super) fn is_up_to_date(
    theirs: Position,
    ours: Position,
    since: Position,
    interval: Epoch,
) -> bool {
    theirs != Position::UNSYNCED
        && (theirs == ours || theirs > since && theirs.interval == interval)
}

pub(super) fn agreed_version(opinions: &[Opinion]) -> Option<Position> {
    let [a, b] = opinions else { return None };
    Some(a.version).filter(|version| *version == b.version && *version != Position::UNSYNCED)
}

pub(super) fn differences(a: &Blocks, b: &Blocks) -> BlockSet {
    let pairs = (a.first..).zip(a.sums.iter().zip(&b.sums));
    pairs.filter(|(_, (a, b))| a != b).map(|(block, _)| block).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sums(sums: [u64; 4]) -> Blocks {
        Blocks { sums: sums.into_iter().map(Checksum).collect(), ..Blocks::default() }
    }

    #[test]
    fn an_outsider_that_is_ahead_counts_only_in_the_groups_own_history() {
        let at = |interval, sequence| Position { interval: Epoch(interval), sequence };
        let counts = |theirs| is_up_to_date(theirs, at(5, 7), at(5, 10), Epoch(6));
        assert!(counts(at(5, 7)) && counts(at(6, 12)));
        assert!(!counts(at(5, 6)) && !counts(at(5, 11)));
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
        assert_eq!(vote(&ours, &opinions), sums([7, 9, 9, 0]));
        assert_eq!(vote(&ours, &opinions[..1]), ours);
    }
}
