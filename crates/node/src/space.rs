//! Decides whether a segment may be stored, so that a group's members never disagree about it.
//!
//! An entry that one member has no room for could neither commit nor be taken back. So a node keeps
//! a cushion of segments for each group that it holds. While it has more than that free, primaries
//! have an *allowance* of segments that they may take unannounced. Otherwise they reserve each one
//! first, and a refusal reaches the client before anything is journalled.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, NodeId, Time};
use ballast_store::Store;
use ballast_wire::Entry;

/// A group's allowance is one segment in this many, within bounds: the cushion for all the groups
/// of a node then stays a small part of its disk.
const ALLOWANCE_SHARE: u32 = 512;
const ALLOWANCE: RangeInclusive<u32> = 2..=64;
/// How long a primary may count on a reservation.
pub(crate) const RESERVATION: Duration = Duration::from_millis(250);
/// One segment in this many is kept from tenants, for repair and for reservations that were late.
const HELD_BACK: u32 = 32;

#[derive(Default)]
pub(crate) struct Space {
    pub groups: usize,
    /// By chunk and segment.
    reserved: BTreeMap<(ChunkKey, u8), Time>,
    /// What each peer last said.
    allowances: BTreeMap<NodeId, u32>,
    has_given_allowance: bool,
}

impl Space {
    pub fn heard(&mut self, node: NodeId, allowance: u32) {
        self.allowances.insert(node, allowance);
    }

    pub fn allowance_on(&self, node: NodeId) -> u32 {
        self.allowances.get(&node).copied().unwrap_or(0)
    }

    /// How many new segments each group may have in flight to this node, unannounced.
    pub fn allowance(&self, store: &Store) -> u32 {
        let each = store.capacity_segments() / ALLOWANCE_SHARE;
        let each = each.clamp(*ALLOWANCE.start(), *ALLOWANCE.end());
        let has_cushion = self.for_tenants(store) as usize > self.groups * each as usize;
        if has_cushion { each } else { 0 }
    }

    /// True once each time that the allowance ends, when every primary must be told.
    pub fn has_just_filled(&mut self, store: &Store) -> bool {
        let is_given = self.allowance(store) > 0;
        std::mem::replace(&mut self.has_given_allowance, is_given) && !is_given
    }

    pub fn reserve(&mut self, now: Time, store: &Store, key: ChunkKey, segment: u8) -> bool {
        let granted = self.reserved.contains_key(&(key, segment)) || self.for_tenants(store) > 0;
        if granted {
            self.reserved.insert((key, segment), now + RESERVATION * 4);
        }
        granted
    }

    /// The store itself is about to hold the entry's segments.
    pub fn taken(&mut self, entry: &Entry) {
        for (segment, _) in entry.span().into_iter().flat_map(|span| span.segments()) {
            self.reserved.remove(&(entry.key, segment));
        }
    }

    /// Whether a copy that is being caught up may take more space.
    pub fn can_repair(&self, store: &Store) -> bool {
        self.unreserved(store) > store.capacity_segments() / HELD_BACK / 2
    }

    pub fn expire(&mut self, now: Time) {
        self.reserved.retain(|_, until| now < *until);
    }

    fn unreserved(&self, store: &Store) -> u32 {
        store.free_segments().saturating_sub(self.reserved.len().clamped::<u32>())
    }

    fn for_tenants(&self, store: &Store) -> u32 {
        self.unreserved(store).saturating_sub(store.capacity_segments() / HELD_BACK)
    }
}
