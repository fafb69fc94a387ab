//! A volume is shared while its VM moves from one gateway to another.
//!
//! The gateways ask for this themselves, so that a hypervisor needs no admin credential. The end of
//! a migration undoes only what its beginning did: a volume that an operator has shared stays so.

use crate::map::{GatewayId, VolumeId};
use crate::wire::Migration;

use super::{State, Volume};

impl Volume {
    /// Whether it is as this step of a migration would leave it.
    pub(crate) fn has_reached(&self, step: Migration) -> bool {
        match step {
            Migration::Begin => self.is_shared() && self.migration != Some(Migration::End),
            Migration::End => self.migration.is_none(),
        }
    }

    /// Whether the step would change it now. An end is noted at once, but sharing ends only when the
    /// step is taken with one side gone.
    pub(crate) fn can_take(&self, step: Migration) -> bool {
        let must_wait =
            step == Migration::End && self.migration == Some(step) && self.holders.len() > 1;
        self.owner.is_none() && !self.has_reached(step) && !must_wait
    }

    /// Once a migration is over, what is left of its sharing is only for the gateways that took part.
    pub(super) fn is_shared_with(&self, gateway: GatewayId) -> bool {
        self.migration != Some(Migration::End)
            || self.holders.keys().any(|holder| holder.number == gateway.number)
    }
}

impl State {
    pub(super) fn migrate(&mut self, id: VolumeId, step: Migration) {
        let Some(volume) = self.catalogue.get_mut(id).filter(|volume| volume.can_take(step)) else {
            return;
        };
        let is_shared = step == Migration::Begin || volume.holders.len() > 1;
        volume.migration = is_shared.then_some(step);
        let sources = volume.holders.keys().filter(|_| step == Migration::Begin);
        volume.sources = sources.map(|id| id.number).collect();
        if is_shared != volume.is_shared() {
            volume.shared_since = is_shared.then_some(volume.revision + 1);
            self.revise_terms(id);
        }
    }
}
