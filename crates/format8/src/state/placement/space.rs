//! What the placement says about room: whether a loss would fit, and when a disk fills.

use crate::admin::{EventKind, tenants_limit};
use crate::map::{NodeId, SEGMENT_SIZE};
use crate::state::State;

/// A disk at its limit crosses it again after every trim, which is no news.
const FULL_AGAIN_AFTER_MS: u64 = 3600 * 1000;

impl State {
    /// Records an event if a node's disk, with so many segments used, has just become full for tenants.
    pub(crate) fn note_filling(&mut self, id: NodeId, used_segments: u32) {
        let (node, bytes) = (&self.nodes[&id], |segments| u64::from(segments) * SEGMENT_SIZE);
        let limit =
            tenants_limit(bytes(node.capacity_segments), self.map.settings.reserve_percent, 0);
        if bytes(node.progress.used_segments) >= limit || bytes(used_segments) < limit {
            return;
        }
        let since = self.step.unix_ms.saturating_sub(FULL_AGAIN_AFTER_MS);
        let mut recent = self.events.iter().rev().take_while(|event| event.unix_ms >= since);
        if !recent.any(|event| event.kind == EventKind::Full && event.subject == node.name) {
            let detail =
                "its disk is full for tenants, so writes that need new space on it get ENOSPC";
            self.record(EventKind::Full, node.name.clone(), detail);
        }
    }
}
