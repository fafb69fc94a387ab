//! Proof that a disk has not gone back since its process died.
//!
//! Nothing on a disk can show that, so each node and monitor keeps a [`Marker`] in its host's memory,
//! and brings it up to date before anything that it has made durable is acknowledged. A process that
//! finds its disk as far on as the marker carries on its forerunner's [`Lineage`]. Any other starts
//! a new one. Whoever noted the lineage while the disk was known to be good, and finds it the same
//! later, knows that nothing has been forgotten, however many starts lie between.
//!
//! Without a marker the disk is merely unproved, as every disk is after a power cut. A node's marker
//! that is ahead convicts it, unless the monitors may have been restored from the same copy.

use ballast_map::Lineage;

use crate::Mark;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub lineage: Lineage,
    pub mark: Mark,
}

impl Marker {
    /// The lineage of a disk that was `found` this far on, if it is unbroken.
    pub fn vouches_for(self, found: Mark) -> Option<Lineage> {
        (found >= self.mark).then_some(self.lineage)
    }
}
