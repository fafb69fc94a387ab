//! The lanes that a node must hear after its start, before it lets others read what they wrote.
//!
//! If every member's disk has forgotten a write, only the lane that made it can tell. That lane's own
//! requests carry its proof, and writes give no old data, so only other lanes' reads wait. They go to
//! another member meanwhile, if there is one that has not just started too.
//!
//! A node that joins the group could not do this waiting itself: it may have started long ago, and a
//! proof convicts only members. So a primary that is still waiting lets nobody in.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{GatewayId, Map, Time, VolumeSet};
use ballast_wire::old_disks::Proof;

/// A lane that is silent for this long may be dead, and must not stop its volumes for ever.
const MAX_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Writers {
    /// With the volumes that each has had.
    unheard: BTreeMap<GatewayId, VolumeSet>,
    until: Time,
    /// What lanes have left with the monitors, until the node begins to serve.
    pub deposited: Vec<Proof>,
}

impl Writers {
    pub fn expect(&mut self, writers: &[(GatewayId, VolumeSet)], deposited: Vec<Proof>) {
        self.deposited = deposited;
        self.unheard = writers.iter().cloned().collect();
    }

    /// The node has begun to serve, and so to hear them.
    pub fn begin_waiting(&mut self, now: Time) {
        self.until = now + MAX_WAIT;
    }

    pub fn handle_reminder(&mut self, lane: GatewayId) {
        self.unheard.remove(&lane);
    }

    /// Each with its volumes. Nobody waits for a lane that has been ended.
    pub fn awaited(&self, now: Time, map: &Map) -> impl Iterator<Item = (GatewayId, &VolumeSet)> {
        let unheard = self.unheard.iter().take_while(move |_| now < self.until);
        unheard.filter(|(lane, _)| map.gateways.contains_key(lane)).map(|(lane, it)| (*lane, it))
    }
}
