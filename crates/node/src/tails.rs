//! Shares the disk's room for tails among any number of groups, so that they never wait in a circle.
//!
//! An entry keeps its room until every member has it. So a copy takes one only if that leaves room
//! for an entry that is nearer to committing: each other copy that still lacks it puts the ceiling one
//! step lower, and the primary's is the lowest. What the last copy takes is sure to commit and leave.
//! Then so is what the one before it took, and so on down.
//!
//! An inherited tail commits only whole, and a learner is promoted only with the whole tail. They have
//! two steps of their own at the top, each as large as a tail can be. A copy takes part of such a tail
//! only while the rest would fit too, so the last to have taken anything can always finish.
//!
//! ```text
//! | primaries ... | 2 lack it | 1 | 0 | a whole tail, which 1 lacks | a whole tail, which 0 lack |
//! ```

use std::time::Duration;

use ballast_map::{COPIES, GroupId, Time};
use ballast_store::{MAX_ENTRY_WEIGHT, Store};
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

/// No primary lets a group's tail grow beyond this. It is the same on every disk, since any may have
/// to take it whole.
pub(crate) const MAX_GROUP_TAIL: usize = 5 << 18;
/// Stalled groups may hold all that is to be shared. The others then have a turn this often.
const TURN_EVERY: Duration = Duration::from_millis(10);

/// The most that all tails may hold with a new entry, which so many other copies lack.
pub(crate) fn ceiling(store: &Store, lacking: usize) -> usize {
    store.tail_limit() - 2 * MAX_GROUP_TAIL - lacking.min(COPIES) * MAX_ENTRY_WEIGHT
}

/// Whether a copy whose tail weighs `held` may take an entry of a tail that it needs whole.
pub(crate) fn fits_whole(store: &Store, held: usize, weight: usize, lacking: usize) -> bool {
    let rest = MAX_GROUP_TAIL.saturating_sub(held).max(weight);
    store.tail_bytes() + rest <= store.tail_limit() - lacking.min(1) * MAX_GROUP_TAIL
}

/// What each of so many groups may hold without waiting for a turn.
pub(crate) fn even_share(store: &Store, groups: usize) -> usize {
    ceiling(store, COPIES) / groups.max(1)
}

/// The groups that this node leads, and that wait to go beyond their even share. Only on a disk that
/// is small for its number of groups is that less than one entry.
#[derive(Default)]
pub(crate) struct Turns {
    waiting: IndexSet<GroupId, FxBuildHasher>,
    current: Option<GroupId>,
    last: Time,
}

impl Turns {
    /// Whether the group may make an entry now. If not, it will be given a turn.
    pub fn take(&mut self, store: &Store, group: GroupId) -> bool {
        let may_go = self.current == Some(group) || self.waiting.is_empty() && has_spare(store);
        if !may_go {
            self.waiting.insert(group);
        }
        may_go
    }

    /// The group whose turn it is, until the next call.
    pub fn poll(&mut self, now: Time, store: &Store) -> Option<GroupId> {
        if self.waiting.is_empty() {
            self.current = None;
            return None;
        }
        let has_room = store.tail_bytes() + MAX_ENTRY_WEIGHT <= ceiling(store, COPIES);
        let is_due = has_spare(store) || has_room && now - self.last >= TURN_EVERY;
        self.current = if is_due { self.waiting.shift_remove_index(0) } else { None };
        self.current.inspect(|_| self.last = now)
    }
}

/// A node backs two entries for each that it makes. With no more than this, backups seldom have to
/// turn one down.
fn has_spare(store: &Store) -> bool {
    store.tail_bytes() < ceiling(store, COPIES) / COPIES
}
