//! Proof that a disk has not gone back since its process died.
//!
//! Nothing on a disk can show that, so each node and monitor keeps a [`Marker`] in its host's memory,
//! and brings it up to date before anything that it has made durable is acknowledged. A process that
//! finds its disk as far on as the marker carries on its forerunner's [`Lineage`]. Any other starts
//! a new one. Whoever noted the lineage while the disk was known to be good, and finds it the same
//! later, knows that nothing has been forgotten, however many starts lie between.
//!
//! Without a marker the disk is merely unproved, as every disk is after a power cut. A node's marker
//! that is ahead convicts it, unless the leader is behind its own, and so was restored from the same copy.

use ballast_map::{GroupId, Lineage};

use crate::{Mark, Position};

/// What a daemon keeps in its host's memory, to judge its disk by when it next starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    /// The run of lives through which the disk is known not to have gone back.
    pub lineage: Lineage,
    /// How far the disk had come before anything was last acknowledged.
    pub mark: Mark,
}

/// The last entry of a group that a node knows to be committed, which its host keeps beside the marker.
///
/// A mark convicts only its own disk. This can show that the other members have gone back too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// The group.
    pub group: GroupId,
    /// How many low bits of a chunk's hash named a group.
    pub group_bits: u8,
    /// The entry.
    pub position: Position,
}

impl Marker {
    /// The lineage of a disk that was `found` this far on, if it is unbroken.
    pub fn vouches_for(self, found: Mark) -> Option<Lineage> {
        (found >= self.mark).then_some(self.lineage)
    }

    /// If it convicts a disk that was `found` this far on, a marker that will until the disk records a new life.
    pub fn if_ahead_of(self, found: Mark) -> Option<Self> {
        (found < self.mark)
            .then_some(Self { mark: Mark { records: u64::MAX, ..self.mark }, ..self })
    }

    /// The marker that gives the same verdict, once opening has moved a disk from `found` to `now`.
    pub fn moved_on(self, found: Mark, now: Mark) -> Self {
        let records = self.mark.records.saturating_add(now.records.saturating_sub(found.records));
        Self { mark: Mark { records, ..self.mark }, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opening_a_disk_neither_proves_an_old_one_nor_doubts_a_good_one() {
        let mark = |records| Mark { records, ..Mark::default() };
        let marker = Marker { lineage: Lineage(1), mark: mark(10) };
        assert!(marker.moved_on(mark(9), mark(11)).vouches_for(mark(11)).is_none());
        assert!(marker.moved_on(mark(10), mark(12)).vouches_for(mark(12)).is_some());
    }
}
