//! The count of a scrub that an operator asked for. Each member verifies and counts its own copies.

use ballast_store::Store;
use ballast_wire::control::ScrubStatus;

use crate::group::Groups;

#[derive(Default)]
pub(crate) struct Scrub {
    status: ScrubStatus,
    /// The store is verifying its own label, index and checkpoint. That ends with every block in
    /// its slot, so the chunks are verified after it.
    pub awaits_store: bool,
}

/// What one chunk's repair found, in blocks.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub checked: u64,
    pub corrupt: u64,
    pub repaired: u64,
}

impl Scrub {
    /// A round that began before this process did is not ours to do.
    pub fn skip_to(&mut self, round: u64) {
        self.status.round = round;
    }

    /// Returns whether `round` is a new one.
    pub fn begin(&mut self, store: &mut Store, round: u64) -> bool {
        let is_new = round > self.status.round;
        if is_new {
            *self = Self {
                status: ScrubStatus { round, ..ScrubStatus::default() },
                awaits_store: true,
            };
            store.scrub_metadata();
        }
        is_new
    }

    pub fn tick(&mut self, store: &mut Store) {
        if let Some(found) = store.poll_scrub() {
            self.awaits_store = false;
            // The counts are of tenants' blocks, and these are not.
            if found.repaired > 0 {
                tracing::warn!(
                    blocks = found.repaired,
                    "the store's own records were damaged, and are rewritten"
                );
            }
        }
    }

    pub(super) fn add(&mut self, tally: Tally) {
        self.status.checked += tally.checked;
        self.status.corrupt += tally.corrupt;
        self.status.repaired += tally.repaired;
    }

    pub fn status(&self, groups: &Groups) -> ScrubStatus {
        let busy =
            self.awaits_store || groups.iter().any(|group| group.replica.work.is_scrubbing());
        ScrubStatus { finished: !busy, ..self.status }
    }
}
