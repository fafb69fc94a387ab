//! Whose passes the nodes must honour.
//!
//! A gateway that has given a volume back still has its pass. That does no harm while it could open
//! the volume again for the asking. Once it could not, because another gateway has the volume to
//! itself or the grant has been withdrawn, the map names the gateways whose passes are still good.
//! So a volume that has never changed hands costs the map nothing, and no volume has two entries.

use std::collections::BTreeSet;

use crate::map::{Change, GatewayId, Incarnation, VolumeId};
use crate::state::{State, Volume};

impl Volume {
    /// The gateways, by their numbers, that have been given a pass which has not been withdrawn.
    fn bearers(&self) -> BTreeSet<u32> {
        self.passes.keys().map(|lane| lane.number).collect()
    }
}

impl State {
    /// To be called when volume or export `id` has other holders, grantees or sharing.
    pub(crate) fn review_passes(&mut self, id: VolumeId) {
        let Some(volume) = self.catalogue.get_mut(id) else { return };
        volume.passes.extend(volume.holders.iter().map(|(lane, it)| (*lane, it.incarnation)));
        // The nodes refuse an incarnation that has ended in any case.
        volume.passes.retain(|lane, life| self.map.gateways.get(lane) == Some(life));
        let before = volume.bearers();
        let mut passes = std::mem::take(&mut volume.passes);
        let is_free = volume.is_shared() || volume.holders.is_empty();
        passes.retain(|lane, _| {
            // No order waits for a flattening, so its holder may have lost the grant.
            (is_free || volume.holders.contains_key(lane))
                && volume.is_granted_to(&self.gateways[lane].name)
        });
        volume.passes = passes;
        let bearers = volume.bearers();
        let is_unlisted = self.map.bearers.get(&id).is_some_and(|it| !it.is_superset(&bearers));
        if bearers != before || is_unlisted {
            self.change(Change::Bearers(id, bearers));
        }
    }

    /// Whether the lane holds a flattening's `export`, and has not lost the right to it.
    pub fn may_flatten(&self, lane: GatewayId, life: Incarnation, export: VolumeId) -> bool {
        self.holder(lane, life, export).is_some()
            && self.catalogue.get(export).is_some_and(|it| it.passes.get(&lane) == Some(&life))
    }

    /// The volume is being deleted, but its chunks may stay for its clones.
    pub(crate) fn withdraw_passes(&mut self, id: VolumeId) {
        if self.catalogue.get(id).is_some_and(|volume| !volume.passes.is_empty()) {
            self.change(Change::Bearers(id, BTreeSet::new()));
        }
    }
}
