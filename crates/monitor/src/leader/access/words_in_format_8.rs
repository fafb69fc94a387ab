//! Keeps release 0.2's old guests out while the state still follows the rules of format 8.
//!
//! Those rules admit them, and have no place for an operator's word that they are harmless. So the leader
//! refuses them, and remembers such words itself. A new leader must be told again.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::VolumeId;

use crate::admin::VolumeOrder;
use crate::state::{State, Volume};

#[derive(Default)]
pub struct Words {
    forgotten: BTreeSet<VolumeId>,
    /// Each with its [uses](Volume::uses) then.
    confirmed: BTreeMap<VolumeId, u64>,
}

impl Words {
    /// This order has been carried out.
    pub fn note(&mut self, state: &State, id: VolumeId, order: &VolumeOrder) {
        match (order, state.catalogue.get(id).filter(|_| !state.has_format_9())) {
            (VolumeOrder::ForgetGuests, Some(_)) => _ = self.forgotten.insert(id),
            (VolumeOrder::Confirm(_), Some(volume)) => _ = self.confirmed.insert(id, volume.uses),
            _ => {}
        }
    }

    /// Whether a client of the bare name on this gateway may have been replaced under that release.
    pub fn doubts_writer(&self, id: VolumeId, volume: &Volume, gateway: u32) -> bool {
        volume.has_moved_from(gateway) && !self.forgotten.contains(&id)
    }

    /// Whether nothing is known of the writes since a domain's save.
    pub fn doubts_image(&self, id: VolumeId, volume: &Volume) -> bool {
        volume.fits_any_image() && self.confirmed.get(&id) != Some(&volume.uses)
    }
}
