//! Decides whether a chunk may be allocated, so that a group's members never disagree about it.
//!
//! An entry that one member has no room for could neither commit nor be taken back. So a node keeps
//! a cushion of slots for each group that it holds. While it has more than that free, primaries may
//! send it a few first writes unannounced. Otherwise they reserve each slot first, and a refusal
//! reaches the client before anything is journalled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{ChunkKey, NodeId, Time};
use ballast_store::Store;

/// How many unannounced first writes a group may have in flight.
pub(crate) const UNANNOUNCED: usize = 2;
/// How long a primary may count on a reservation.
pub(crate) const RESERVATION: Duration = Duration::from_millis(250);
/// One slot in this many is kept from tenants, for repair and for reservations that were late.
const HELD_BACK: u32 = 32;

#[derive(Default)]
pub(crate) struct Space {
    pub groups: usize,
    reserved: BTreeMap<ChunkKey, Time>,
    /// The peers that last said that they have slots to spare.
    roomy: BTreeSet<NodeId>,
    said_roomy: bool,
}

impl Space {
    pub fn heard(&mut self, node: NodeId, spare: u32) {
        if spare > 0 {
            self.roomy.insert(node);
        } else {
            self.roomy.remove(&node);
        }
    }

    pub fn is_roomy(&self, node: NodeId) -> bool {
        self.roomy.contains(&node)
    }

    /// Slots free beyond the cushion.
    pub fn spare(&self, store: &Store) -> u32 {
        self.for_tenants(store).saturating_sub((self.groups * UNANNOUNCED) as u32)
    }

    /// True once each time that the spare slots run out, when every primary must be told.
    pub fn has_just_filled(&mut self, store: &Store) -> bool {
        let roomy = self.spare(store) > 0;
        std::mem::replace(&mut self.said_roomy, roomy) && !roomy
    }

    pub fn reserve(&mut self, now: Time, store: &Store, key: ChunkKey) -> bool {
        let granted = self.reserved.contains_key(&key) || self.for_tenants(store) > 0;
        if granted {
            self.reserved.insert(key, now + RESERVATION * 4);
        }
        granted
    }

    /// The store itself now holds the slot.
    pub fn taken(&mut self, key: ChunkKey) {
        self.reserved.remove(&key);
    }

    /// Whether a copy that is being caught up may take a slot.
    pub fn can_repair(&self, store: &Store) -> bool {
        self.unreserved(store) > store.capacity_chunks() / HELD_BACK / 2
    }

    pub fn expire(&mut self, now: Time) {
        self.reserved.retain(|_, until| now < *until);
    }

    fn unreserved(&self, store: &Store) -> u32 {
        store.free_chunks().saturating_sub(self.reserved.len() as u32)
    }

    fn for_tenants(&self, store: &Store) -> u32 {
        self.unreserved(store).saturating_sub(store.capacity_chunks() / HELD_BACK)
    }
}
