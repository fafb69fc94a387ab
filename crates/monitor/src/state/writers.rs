//! Which lanes may know of writes that the nodes have forgotten.
//!
//! A node that has started waits a little for them, but only for reads of the volumes that they have
//! had. So a lane that is dead, or keeps silent on purpose, delays no other volume.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{GatewayId, NodeId, VolumeId, VolumeSet};
use ballast_wire::control::LanePast;
use serde::{Deserialize, Serialize};

use super::State;

/// Far longer than it takes to save the nodes' marks, which then vouch for the writes.
const REMEMBERED_MS: u64 = 60_000;
const MAX_REMEMBERED: usize = 1024;
/// Several times as long as a node waits after its start.
const LATELY_MS: u64 = 30_000;

/// The last volumes that a lane has given back, each with the time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GivenBack(VecDeque<(VolumeId, u64)>);

impl GivenBack {
    pub fn note(&mut self, volume: VolumeId, unix_ms: u64) {
        while self.0.pop_front_if(|(_, at)| unix_ms.saturating_sub(*at) > REMEMBERED_MS).is_some() {
        }
        if self.0.len() == MAX_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((volume, unix_ms));
    }
}

impl State {
    /// Each lane that has not been ended, with the volumes that it may have written lately.
    pub fn writers(&self) -> Arc<[(GatewayId, VolumeSet)]> {
        let all = self.map.gateways.keys().map(|&lane| (lane, self.written_by(lane).collect()));
        all.filter(|(_, volumes): &(_, VolumeSet)| !volumes.is_empty()).collect()
    }

    pub fn past_of(&self, lane: GatewayId, unix_ms: u64) -> LanePast {
        let is_writer = self.written_by(lane).next().is_some();
        let is_waiting = |node: &NodeId| is_writer && self.has_just_started(*node, unix_ms);
        LanePast {
            incarnation: self.gateways[&lane].previous,
            epoch: self.map.epoch,
            awaited_by: self.nodes.keys().copied().filter(is_waiting).collect(),
        }
    }

    /// Whether the node may still be waiting for writers.
    pub fn has_just_started(&self, node: NodeId, unix_ms: u64) -> bool {
        self.nodes.get(&node).is_some_and(|it| unix_ms.saturating_sub(it.since_ms) < LATELY_MS)
    }

    /// The volume that a holder of `export` can write, if there is one.
    pub(super) fn written_through(&self, export: VolumeId) -> Option<VolumeId> {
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
