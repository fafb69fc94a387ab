//! Which lanes may know of writes that the nodes have forgotten.
//!
//! A node that has started waits a little for them, but only for reads of the volumes that they have
//! had. So a lane that is dead, or keeps silent on purpose, delays no other volume.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{GatewayId, NodeId, VolumeId, VolumeSet};
use ballast_wire::control::LanePast;
use serde::{Deserialize, Serialize};

use crate::state::State;

/// Far longer than it takes to save the nodes' marks, which then vouch for the writes.
const REMEMBERED_MS: u64 = 60_000;
const MAX_REMEMBERED: usize = 1024;
/// The times are by the wall clocks of any leaders, so a long gap between two may be only a step.
const MAX_GAP_MS: u64 = 10_000;

/// The last volumes that a lane has given back, each with the time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GivenBack(VecDeque<(VolumeId, u64)>);

impl GivenBack {
    pub fn note(&mut self, volume: VolumeId, unix_ms: u64) {
        let (mut age, mut later) = (0, unix_ms);
        let recent = self.0.iter().rev().take(MAX_REMEMBERED - 1).take_while(|(_, at)| {
            age += later.saturating_sub(*at).min(MAX_GAP_MS);
            later = *at;
            age <= REMEMBERED_MS
        });
        let old = self.0.len() - recent.count();
        self.0.drain(..old);
        self.0.push_back((volume, unix_ms));
    }
}

impl State {
    /// Each lane that has not been ended, with the volumes that it may have written lately.
    pub fn writers(&self) -> Arc<[(GatewayId, VolumeSet)]> {
        let all = self.map.gateways.keys().map(|&lane| (lane, self.written_by(lane).collect()));
        all.filter(|(_, volumes): &(_, VolumeSet)| !volumes.is_empty()).collect()
    }

    pub fn past_of(&self, lane: GatewayId, has_just_started: impl Fn(NodeId) -> bool) -> LanePast {
        let is_writer = self.written_by(lane).next().is_some();
        let is_waiting = |node: &NodeId| is_writer && has_just_started(*node);
        LanePast {
            incarnation: self.gateways[&lane].previous,
            epoch: self.map.epoch,
            is_writer,
            awaited_by: self.nodes.keys().copied().filter(is_waiting).collect(),
        }
    }

    /// The volume that a holder of `export` can write, if there is one.
    pub(crate) fn written_through(&self, export: VolumeId) -> Option<VolumeId> {
        match self.catalogue.get(export)?.owner {
            None => Some(export),
            Some(clone) => self.forest.flattening.contains_key(&export).then_some(clone),
        }
    }

    fn written_by(&self, lane: GatewayId) -> impl Iterator<Item = VolumeId> {
        self.gateways.get(&lane).into_iter().flat_map(|gateway| {
            let held = gateway.volumes.iter().filter_map(|export| self.written_through(*export));
            held.chain(gateway.given_back.0.iter().map(|(volume, _)| *volume))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_clock_does_not_forget_a_volume_that_was_just_given_back() {
        let mut given_back = GivenBack::default();
        given_back.note(VolumeId(1), 0);
        given_back.note(VolumeId(2), 3_600_000);
        assert_eq!(given_back.0.len(), 2);
        (1..=100).for_each(|second| given_back.note(VolumeId(3), 3_600_000 + second * 1000));
        assert_eq!(given_back.0.len(), 61);
    }
}
