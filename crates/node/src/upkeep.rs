//! What a node does for its store unasked: checkpoints when idle, and forgetting what has ended.

use std::time::Duration;

use ballast_map::{Map, Time};
use ballast_store::Store;
use ballast_wire::Requests;

/// Chunks of deleted volumes freed in one tick: little enough not to be noticed.
const PURGE_STEP: usize = 64;
/// The store paces its checkpoints by its journal, so it needs telling when writes have ceased.
const CHECKPOINT_AFTER: Duration = Duration::from_millis(500);
/// Every checkpoint writes each group's request ids, so those of ended gateways must not pile up.
/// They are looked for soon after one ends, and now and then for those that came with a catch-up.
const FORGET_GATEWAYS_EVERY: Duration = Duration::from_secs(600);
const FORGET_GATEWAYS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Upkeep {
    /// The disk may hold chunks of deleted volumes.
    must_purge: bool,
    last_append: Time,
    next_forgetting: Time,
}

impl Upkeep {
    pub fn note_append(&mut self, now: Time) {
        self.last_append = now;
    }

    /// The disk may now hold chunks of a deleted volume.
    pub fn note_deleted(&mut self) {
        self.must_purge = true;
    }

    /// The map may have ended a gateway.
    pub fn note_gateway(&mut self, now: Time) {
        self.next_forgetting = self.next_forgetting.min(now + FORGET_GATEWAYS_AFTER);
    }

    /// Returns whether anything is unfinished. The node has so many `groups`.
    pub fn tick(
        &mut self,
        now: Time,
        map: &Map,
        store: &mut Store,
        groups: usize,
        is_repairing: bool,
    ) -> bool {
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_GATEWAYS_EVERY;
            // Incarnations are issued in order, and our map may not have heard of the latest.
            let latest = map.gateways.values().copied().max().unwrap_or_default();
            let has_ended = |gateway, incarnation| {
                incarnation <= latest && map.gateways.get(&gateway) != Some(&incarnation)
            };
            store.forget_gateways(has_ended, |gateway| !map.gateways.contains_key(&gateway));
            store.trim_ended_gateways(Requests::room_set_aside(store.max_request_ids(groups)));
        }
        if now - self.last_append >= CHECKPOINT_AFTER && !is_repairing {
            store.checkpoint();
        }
        if self.must_purge {
            self.must_purge = !map.deleted.is_empty() && store.purge(&map.deleted, PURGE_STEP) > 0;
        }
        store.reclaim() || self.must_purge
    }
}
