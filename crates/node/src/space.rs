//! Decides whether a segment may be stored, so that a group's members never disagree about it.
//!
//! An entry that one member has no room for could neither commit nor be taken back. So a node keeps
//! a cushion of segments for each group that it holds. While it has more than that free, primaries
//! have an *allowance* of segments that they may take unannounced. Otherwise they reserve each one
//! first, and a refusal reaches the client before anything is journalled.
//!
//! A group that takes no writes for want of a second copy comes before tenants and other repair. All
//! that the copy will take is set aside as it begins. It is not begun unless it fits, since copies that
//! were each half made could take all the room and help no group. In a small cluster the map
//! names a *reserve* as well, so that the room is there when two nodes die.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, GroupId, Map, NodeId, Time};
use ballast_store::{Segment, Store};
use ballast_wire::Entry;
use ballast_wire::control::{HELD_BACK, largest_group_beside};

/// A group's allowance is one segment in this many, within bounds: the cushion for all the groups
/// of a node then stays a small part of its disk.
const ALLOWANCE_SHARE: u32 = 512;
const ALLOWANCE: RangeInclusive<u32> = 2..=64;
/// How long a primary may count on a reservation.
pub(crate) const RESERVATION: Duration = Duration::from_millis(250);
/// How long room is kept for a second copy after its primary last asked, and how often it does.
const KEEP_ROOM_FOR: Duration = Duration::from_secs(2);
pub(crate) const ASK_TO_KEEP_ROOM: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Space {
    pub groups: usize,
    /// What the map says to keep for second copies, less what those that are here have taken.
    reserve: u32,
    /// By chunk and segment.
    reserved: BTreeMap<(ChunkKey, u8), Time>,
    /// What each peer last said.
    allowances: BTreeMap<NodeId, u32>,
    has_given_allowance: bool,
    second_copies: BTreeMap<GroupId, SecondCopy>,
}

struct SecondCopy {
    segments: u32,
    until: Time,
}

impl SecondCopy {
    fn lacking(&self, store: &Store, group: GroupId) -> u32 {
        self.segments.saturating_sub(store.size_of(group))
    }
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

    /// A merge may borrow from what is held back for repair, since it frees a segment straight afterwards.
    pub fn reserve(
        &mut self,
        now: Time,
        map: &Map,
        store: &Store,
        key: ChunkKey,
        segment: u8,
    ) -> bool {
        let granted = self.reserved.contains_key(&(key, segment))
            || self.for_tenants(store) > 0
            || awaits_merge(map, store, key, segment) && self.can_repair(store, map.group_of(key));
        if granted {
            self.reserved.insert((key, segment), now + RESERVATION * 4);
        }
        granted
    }

    /// The store itself is about to hold the entry's segments.
    pub fn taken(&mut self, entry: &Entry) {
        if self.reserved.is_empty() {
            return;
        }
        for (segment, _) in entry.span().into_iter().flat_map(|span| span.segments()) {
            self.reserved.remove(&(entry.key, segment));
        }
    }

    /// Hashing keeps groups alike, so a primary cannot take all the room by claiming that its own is huge.
    pub fn keep_room(&mut self, now: Time, store: &Store, group: GroupId, segments: u32) {
        let usual = store.taken_segments() / self.groups.max(1).clamped::<u32>();
        let segments = segments.min(largest_group_beside(usual));
        self.second_copies.insert(group, SecondCopy { segments, until: now + KEEP_ROOM_FOR });
    }

    /// Whether the group's copy, which is being caught up, may take more space.
    pub fn can_repair(&self, store: &Store, group: GroupId) -> bool {
        // Other repair leaves half of what is held back, and second copies an eighth.
        let held_back = store.capacity_segments() / HELD_BACK;
        let mut room = self.unreserved(store).saturating_sub(held_back / 8);
        // Those that are nearest to done go first, so one that has begun keeps its place.
        let mut copies: Vec<_> =
            self.second_copies.iter().map(|(id, copy)| (copy.lacking(store, *id), *id)).collect();
        copies.sort_unstable();
        for (lacking, id) in copies {
            if id == group {
                return room >= lacking.max(1);
            }
            room = room.checked_sub(lacking).unwrap_or(room);
        }
        room > held_back / 2 - held_back / 8
    }

    /// Copies that are away from their homes are what the reserve is for, and will leave again.
    pub fn review_reserve(&mut self, id: NodeId, map: &Map, store: &Store) {
        let percent = u64::from(map.reserve_percent(map.pool_of(id)));
        self.reserve = (u64::from(store.capacity_segments()) * percent / 100).clamped();
        if self.reserve > 0 {
            let is_away =
                |group: &GroupId| map.group(*group).is_some_and(|it| !it.home.contains(&id));
            let sizes = store.groups().filter(is_away).map(|group| store.size_of(group));
            self.reserve = sizes.fold(self.reserve, u32::saturating_sub);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.reserved.retain(|_, until| now < *until);
        self.second_copies.retain(|_, copy| now < copy.until);
    }

    fn unreserved(&self, store: &Store) -> u32 {
        store.free_segments().saturating_sub(self.reserved.len().clamped::<u32>())
    }

    fn for_tenants(&self, store: &Store) -> u32 {
        let owed = self.second_copies.iter().map(|(id, copy)| copy.lacking(store, *id));
        let kept = owed.fold(store.capacity_segments() / HELD_BACK, u32::saturating_add);
        self.unreserved(store).saturating_sub(kept.max(self.reserve))
    }
}

/// Whether a higher layer has this segment, and is to be merged into `key`.
fn awaits_merge(map: &Map, store: &Store, key: ChunkKey, segment: u8) -> bool {
    let mut runs = map.reclaim.plans.get(&key.volume).into_iter().flat_map(|plan| &plan.runs);
    runs.find(|run| run.contains(key.layer)).is_some_and(|run| {
        let mut above = store.layers(key).filter(|it| it.key > key && run.contains(it.key.layer));
        above.any(|it| it.segments.get(usize::from(segment)) == Some(&Segment::Stored))
    })
}
