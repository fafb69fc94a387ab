//! The one place that draws conclusions from who holds a volume.
//!
//! Every command is followed by a review of each volume that it has touched. After that:
//!
//! - no life that has ended holds the volume beside a live one of the same gateway;
//! - an owner that has no rival can write;
//! - a volume that has been shared during a migration has no sides, once no holder has a lease;
//! - a snapshot that is being taken pauses the volume if it has two holders.
//!
//! A second review changes nothing, so it does not matter which other volumes count as touched.

use ballast_map::{GatewayId, Incarnation, VolumeId};

use crate::state::{Attachment, Role, State, Volume};

impl State {
    pub(crate) fn review_touched(&mut self) {
        let touched = self.catalogue.take_touched();
        touched.into_iter().for_each(|id| self.review_volume(id));
        self.catalogue.take_touched();
    }

    fn review_volume(&mut self, id: VolumeId) {
        let Some(volume) = self.catalogue.get(id) else { return };
        for (lane, _) in self.outlived(volume) {
            self.release(lane, id);
        }
        self.review_sides(id);
        self.level_sides(id);
        if self.volume_mut(id).holders.len() > 1 {
            self.forest.pause(id);
        }
    }

    fn level_sides(&mut self, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let Some(since) = volume.shared_since else { return };
        if volume.holders.values().any(|it| !it.is_beside && it.heeded < since) {
            return;
        }
        let beside =
            Vec::from_iter(volume.holders.keys().copied().filter(|it| volume.is_beside(*it)));
        let targets = volume.attachments.numbers(Attachment::may_share);
        beside.into_iter().for_each(|lane| self.step_forward(id, lane));
        targets.into_iter().for_each(|number| self.set_role(id, number, Role::Writer));
    }

    /// The holders that have ended, and whose gateways hold the volume again on another lane. Had it
    /// been the same lane, the new life would have taken their place.
    pub fn outlived(&self, volume: &Volume) -> Vec<(GatewayId, Incarnation)> {
        let is_back = |lane: GatewayId| self.users_of(volume).any(|it| it.number == lane.number);
        self.ended_holders(volume).filter(|(lane, _)| is_back(*lane)).collect()
    }

    /// Gives the volume to an owner or a reader that stands beside, once the others have let go.
    fn review_sides(&mut self, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let next = volume.successor().or_else(|| self.arrived_reader(volume));
        if let Some(lane) = next.filter(|it| self.rivals(volume, *it).is_empty()) {
            self.step_forward(id, lane);
        }
    }
}

#[cfg(test)]
mod histories;
