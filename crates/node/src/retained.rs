//! Entries that have been applied, and are kept for a copy that may come back for them.
//!
//! While a group lacks one of its home nodes, every copy keeps what it applies, since any of them
//! may be the primary by the time that node returns. A group's entries have no gaps and end at its
//! commit point. All groups share one budget and the oldest entry goes first, so the budget buys
//! each of them the same length of absence. Losing entries costs a catch-up, and never any data.

use std::collections::{BTreeMap, VecDeque};

use ballast_map::GroupId;
use ballast_wire::{Checksum, Entry, Op, Position};
use bytes::Bytes;
use rustc_hash::FxHashMap;

/// What all of a node's groups have kept.
pub(crate) struct Retained {
    budget: usize,
    bytes: usize,
    groups: FxHashMap<GroupId, Stretch>,
    /// Each group that has entries, by the stamp of its first.
    oldest: BTreeMap<u64, GroupId>,
    last_stamp: u64,
}

/// One group's entries, each with a stamp that orders it among all groups'.
pub(crate) struct Stretch {
    /// The position just before the first entry.
    pub base: Position,
    entries: VecDeque<(u64, Entry)>,
}

impl Retained {
    pub fn new(budget: usize) -> Self {
        let (groups, oldest) = Default::default();
        Self { budget, bytes: 0, groups, oldest, last_stamp: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Nothing if the group has no entries here.
    pub fn of(&self, group: GroupId) -> Option<&Stretch> {
        self.groups.get(&group)
    }

    /// Keeps `entry`, which is being applied just after `previous`.
    pub fn push(&mut self, group: GroupId, previous: Position, entry: &Entry) {
        assert_eq!(entry.position.sequence, previous.sequence + 1);
        self.last_stamp += 1;
        let stretch = self.groups.entry(group).or_insert_with(|| {
            self.oldest.insert(self.last_stamp, group);
            Stretch { base: previous, entries: VecDeque::new() }
        });
        assert_eq!(stretch.last(), previous, "retained entries have no gaps");
        stretch.entries.push_back((self.last_stamp, detach(entry)));
        self.bytes += weight(entry);
        while self.bytes > self.budget {
            self.evict_oldest();
        }
    }

    /// Nobody needs the group's entries, or its log no longer follows on from them.
    pub fn release(&mut self, group: GroupId) {
        if let Some(Stretch { entries, .. }) = self.groups.remove(&group) {
            self.oldest.remove(&entries[0].0);
            self.bytes -= entries.iter().map(|(_, entry)| weight(entry)).sum::<usize>();
        }
    }

    fn evict_oldest(&mut self) {
        let (_, group) = self.oldest.pop_first().expect("bytes are counted only for entries");
        let stretch = self.groups.get_mut(&group).expect("the group has entries");
        let (_, entry) = stretch.entries.pop_front().expect("the group has entries");
        stretch.base = entry.position;
        self.bytes -= weight(&entry);
        match stretch.entries.front() {
            Some((stamp, _)) => _ = self.oldest.insert(*stamp, group),
            None => _ = self.groups.remove(&group),
        }
    }
}

impl Stretch {
    pub fn get(&self, sequence: u64) -> Option<&Entry> {
        let index = usize::try_from(sequence.checked_sub(self.base.sequence + 1)?).ok()?;
        self.entries.get(index).map(|(_, entry)| entry)
    }

    /// The last position of each interval among the entries, found without visiting the rest.
    pub fn interval_ends(&self) -> impl Iterator<Item = Position> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let interval = self.entries.get(next)?.1.position.interval;
            next = self.entries.partition_point(|(_, entry)| entry.position.interval <= interval);
            Some(self.entries[next - 1].1.position)
        })
    }

    fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |(_, entry)| entry.position)
    }
}

/// The store's copy of the bytes is a page of the pool, which new writes need, or part of all that
/// recovery read at once.
fn detach(entry: &Entry) -> Entry {
    let mut entry = entry.clone();
    if let Op::Write(blocks) = &mut entry.op {
        blocks.data = Bytes::copy_from_slice(&blocks.data);
    }
    entry
}

/// About how much memory an entry takes.
pub(crate) fn weight(entry: &Entry) -> usize {
    let sums = if let Op::Write(blocks) = &entry.op { blocks.sums.len() } else { 0 };
    size_of::<(u64, Entry)>() + sums * size_of::<Checksum>() + entry.data_len()
}

#[cfg(test)]
mod tests {
    use ballast_map::Epoch;

    use super::*;

    fn at(interval: u64, sequence: u64) -> Position {
        Position { interval: Epoch(interval), sequence }
    }

    fn noop(position: Position) -> Entry {
        let (key, previous) = Default::default();
        Entry { position, request: None, key, previous, op: Op::Noop }
    }

    #[test]
    fn the_oldest_entry_of_any_group_goes_first() {
        let [one, other] = [0, 1].map(GroupId);
        let mut retained = Retained::new(3 * weight(&noop(at(1, 1))));
        retained.push(one, at(1, 7), &noop(at(1, 8)));
        retained.push(other, at(1, 0), &noop(at(1, 1)));
        retained.push(one, at(1, 8), &noop(at(2, 9)));
        retained.push(one, at(2, 9), &noop(at(2, 10)));
        let stretch = retained.of(one).unwrap();
        assert!(stretch.base == at(1, 8) && stretch.get(8).is_none() && stretch.get(9).is_some());

        retained.push(one, at(2, 10), &noop(at(5, 11)));
        assert!(retained.of(other).is_none());
        let ends: Vec<_> = retained.of(one).unwrap().interval_ends().collect();
        assert_eq!(ends, [at(2, 10), at(5, 11)]);
        retained.release(one);
        assert_eq!(retained.bytes(), 0);
    }
}
