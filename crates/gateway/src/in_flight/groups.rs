//! What the lane remembers about each group that it has written to.

use std::collections::VecDeque;

use ballast_map::{ChunkKey, Epoch, GroupId, Incarnation, Map, Members, NodeId};
use ballast_wire::Position;
use ballast_wire::client::{Pass, Reminder};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Groups {
    bits: u8,
    given_up: Epoch,
    /// The latest incarnation of any node. They are numbered in one series.
    last_boot: Incarnation,
    notes: FxHashMap<GroupId, Notes>,
}

#[derive(Default)]
struct Notes {
    acknowledged: Position,
    proof: Pass,
    /// [`Groups::last_boot`], when that was acknowledged.
    last_boot: Incarnation,
    /// The primary committed a write of ours while it held this map, so nothing more can land from
    /// any gateway that had ended by then.
    fenced: Epoch,
    /// The numbers of the writes that have no answer yet, in rising order.
    unsettled: VecDeque<u64>,
}

impl Groups {
    /// `number` must be higher than any before it.
    pub fn begin_write(&mut self, key: ChunkKey, number: u64) {
        self.notes_mut(key).unsettled.push_back(number);
    }

    pub fn settle(&mut self, key: ChunkKey, number: u64) {
        let unsettled = &mut self.notes_mut(key).unsettled;
        if let Ok(at) = unsettled.binary_search(&number) {
            unsettled.remove(at);
        }
    }

    pub fn acknowledge(
        &mut self,
        key: ChunkKey,
        (position, proof): (Position, Pass),
        fenced: Epoch,
    ) {
        let last_boot = self.last_boot;
        let notes = self.notes_mut(key);
        if position >= notes.acknowledged {
            (notes.acknowledged, notes.proof, notes.last_boot) = (position, proof, last_boot);
        }
        notes.fenced = notes.fenced.max(fenced);
    }

    /// The last position that the group acknowledged, and the number below which every write to it
    /// has its answer.
    pub fn progress(&self, key: ChunkKey) -> (Position, u64) {
        self.notes.get(&key.group(self.bits)).map_or((Position::ZERO, 0), |notes| {
            (notes.acknowledged, notes.unsettled.front().copied().unwrap_or(0))
        })
    }

    /// The number from which every write to the group has its answer, up to the one with `number`.
    pub fn settled_since(&self, key: ChunkKey, number: u64) -> u64 {
        let Some(Notes { unsettled, .. }) = self.notes.get(&key.group(self.bits)) else { return 0 };
        let before = unsettled.partition_point(|it| *it < number).checked_sub(1);
        before.map_or(0, |at| unsettled[at] + 1)
    }

    /// It came with the last position that the group acknowledged.
    pub fn proof(&self, key: ChunkKey) -> Pass {
        self.notes.get(&key.group(self.bits)).map_or(Pass::default(), |notes| notes.proof)
    }

    pub fn fenced(&self, key: ChunkKey) -> Epoch {
        self.notes.get(&key.group(self.bits)).map_or(Epoch(0), |notes| notes.fenced)
    }

    /// Whenever this changes, an operator has given up on a node or gone on from a stale copy, and so
    /// perhaps given up writes. A member that lacks those is no longer to be doubted for it.
    pub fn follow_given_up(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.given_up, epoch) != epoch {
            self.notes.values_mut().for_each(|notes| notes.acknowledged = Position::ZERO);
        }
    }

    /// What to tell whom, in the groups of which a member has just restarted. An idle lane would
    /// otherwise keep its proofs to itself, while others were served from old disks.
    pub fn follow_restarts(&mut self, map: &Map) -> Vec<(NodeId, Reminder)> {
        let last_boot = map.nodes.values().map(|it| it.incarnation).max().unwrap_or_default();
        let before = std::mem::replace(&mut self.last_boot, last_boot);
        let mut reminders = Vec::new();
        if last_boot <= before {
            return reminders;
        }
        let booted_after =
            |node, boot| map.nodes.get(&node).is_some_and(|it| it.incarnation > boot);
        for (&group, &Notes { acknowledged, proof, last_boot, .. }) in &self.notes {
            let Some(layout) = map.group(group) else { continue };
            let members = layout.acting.iter().copied();
            let restarted: Members = members.filter(|it| booted_after(*it, last_boot)).collect();
            // It takes two old disks to forget a write.
            if acknowledged != Position::ZERO
                && restarted.len() >= 2
                && restarted.iter().any(|it| booted_after(*it, before))
            {
                let reminder = Reminder { group, interval: layout.interval, acknowledged, proof };
                reminders.extend(restarted.into_iter().map(|node| (node, reminder)));
            }
        }
        reminders
    }

    /// Follows a split. Each group's log goes on from its parent's, and `writes`, which are all
    /// that are unsettled, are dealt out among them.
    pub fn split(&mut self, bits: u8, writes: impl Iterator<Item = (u64, ChunkKey)>) {
        if bits <= self.bits {
            return;
        }
        for (parent, notes) in std::mem::take(&mut self.notes) {
            for child in (parent.0..1 << bits).step_by(1 << self.bits) {
                let notes = Notes { unsettled: VecDeque::new(), ..notes };
                self.notes.insert(GroupId(child), notes);
            }
        }
        self.bits = bits;
        let mut writes: Vec<_> = writes.collect();
        writes.sort_unstable();
        writes.into_iter().for_each(|(number, key)| self.begin_write(key, number));
    }

    fn notes_mut(&mut self, key: ChunkKey) -> &mut Notes {
        self.notes.entry(key.group(self.bits)).or_default()
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::VolumeId;

    use super::*;

    #[test]
    fn a_split_deals_out_the_unsettled_writes() {
        let key_in = |group| {
            let mut keys = (0..).map(|index| ChunkKey::new(VolumeId(1), index));
            keys.find(|key| key.group(1) == GroupId(group)).unwrap()
        };
        let writes = [(5, key_in(0)), (6, key_in(1)), (7, key_in(1))];
        let position = Position { interval: Epoch(3), sequence: 9 };
        let mut groups = Groups::default();
        writes.iter().for_each(|(number, key)| groups.begin_write(*key, *number));
        groups.acknowledge(key_in(0), (position, Pass(0)), Epoch(3));
        assert_eq!(groups.progress(key_in(1)), (position, 5));

        groups.split(1, writes.into_iter().rev());
        groups.settle(key_in(1), 7);
        assert_eq!(groups.progress(key_in(0)), (position, 5));
        assert_eq!(groups.progress(key_in(1)), (position, 6));
    }
}
