//! What this node can see of how fast its disk and its peers are.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_store::device::{Io, IoId};

#[derive(Default)]
pub(crate) struct Health {
    started: BTreeMap<IoId, Time>,
}

impl Health {
    pub fn io_started(&mut self, now: Time, io: &Io) {
        self.started.insert(io.id, now);
    }

    pub fn io_finished(&mut self, _now: Time, id: IoId) {
        self.started.remove(&id);
    }

    /// `node`, perhaps this one, had an entry on its disk this long after we, as primary, sent it.
    pub fn acknowledged(&mut self, _node: NodeId, _latency: Duration) {}
}
