//! A volume is shared while its VM moves from one gateway to another.
//!
//! The gateways ask for this themselves, so that a hypervisor needs no admin credential. The end of
//! a migration undoes only what its beginning did: a volume that an operator has shared stays so.

use ballast_map::VolumeId;
use ballast_wire::control::Migration;

use super::{State, Volume};

impl Volume {
    /// Whether it is as this step of a migration would leave it.
    pub fn has_reached(&self, step: Migration) -> bool {
        match step {
            Migration::Begin => self.is_shared(),
            Migration::End => !self.is_migrating,
        }
    }

    /// Whether the step would change it now. Sharing ends only once one side has let go.
    pub fn can_take(&self, step: Migration) -> bool {
        let is_free = step == Migration::Begin || self.holders.len() <= 1;
        self.owner.is_none() && !self.has_reached(step) && is_free
    }
}

impl State {
    pub(super) fn migrate(&mut self, id: VolumeId, step: Migration) {
        if let Some(volume) = self.catalogue.get_mut(id).filter(|volume| volume.can_take(step)) {
            volume.is_migrating = step == Migration::Begin;
            volume.shared_since = volume.is_migrating.then_some(volume.revision + 1);
            self.revise_terms(id);
        }
    }
}
