//! Which lanes may know of writes that the nodes have forgotten.
//!
//! A node that has started waits a little for them, but only for reads of the volumes that they have
//! had. So a lane that is dead, or keeps silent on purpose, delays no other volume.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::map::VolumeId;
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
    /// The volume that a holder of `export` can write, if there is one.
    pub(crate) fn written_through(&self, export: VolumeId) -> Option<VolumeId> {
        match self.catalogue.get(export)?.owner {
            None => Some(export),
            Some(clone) => self.forest.flattening.contains_key(&export).then_some(clone),
        }
    }
}
