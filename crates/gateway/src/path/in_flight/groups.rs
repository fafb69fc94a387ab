//! What the lane remembers about each group that it has written to.

use std::collections::VecDeque;

use ballast_map::{CautionChange, Change, ChunkKey, Epoch, GroupBits, GroupId, Incarnation, Map};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::{KeptProof, Proof};
use ballast_wire::{MapNews, Position};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Groups {
    bits: GroupBits,
    notes: FxHashMap<GroupId, Notes>,
    /// Those with a proof that [`Groups::take_new_proofs`] has not given out.
    with_news: Vec<GroupId>,
}

#[derive(Default)]
struct Notes {
    acknowledged: Position,
    proof: Pass,
    /// See [`KeptProof::given_up`].
    given_up: Epoch,
    /// The latest incarnation of any node, when that was acknowledged.
    last_boot: Incarnation,
    has_news: bool,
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
        proof: Proof,
        given_up: Epoch,
        last_boot: Incarnation,
        fenced: Epoch,
    ) {
        let notes = self.notes.entry(proof.group).or_default();
        notes.fenced = notes.fenced.max(fenced);
        if proof.acknowledged >= notes.acknowledged {
            (notes.acknowledged, notes.proof) = (proof.acknowledged, proof.pass);
            (notes.given_up, notes.last_boot) = (given_up, last_boot);
            if !std::mem::replace(&mut notes.has_news, true) {
                self.with_news.push(proof.group);
            }
        }
    }

    /// The latest of each group.
    pub fn proofs(&self) -> impl Iterator<Item = KeptProof> {
        self.notes.keys().filter_map(|group| self.kept_proof(*group))
    }

    /// Those that have come since the last call.
    pub fn take_new_proofs(&mut self, mut keep: impl FnMut(KeptProof)) {
        while let Some(group) = self.with_news.pop() {
            self.notes.entry(group).and_modify(|notes| notes.has_news = false);
            self.kept_proof(group).into_iter().for_each(&mut keep);
        }
    }

    pub fn kept_proof(&self, group: GroupId) -> Option<KeptProof> {
        let &Notes { acknowledged, proof: pass, given_up, last_boot, .. } =
            self.notes.get(&group)?;
        let group_bits = self.bits.of(group.pool());
        let proof = Proof { group, acknowledged, pass };
        (acknowledged != Position::ZERO).then_some(KeptProof {
            proof,
            group_bits,
            given_up,
            last_boot,
        })
    }

    /// The last position that the group acknowledged, and the number below which every write to it
    /// has its answer.
    pub fn progress(&self, key: ChunkKey) -> (Position, u64) {
        self.notes.get(&self.bits.group_of(key)).map_or((Position::ZERO, 0), |notes| {
            (notes.acknowledged, notes.unsettled.front().copied().unwrap_or(0))
        })
    }

    /// The number from which every write to the group has its answer, up to the one with `number`.
    pub fn settled_since(&self, key: ChunkKey, number: u64) -> u64 {
        let Some(Notes { unsettled, .. }) = self.notes.get(&self.bits.group_of(key)) else {
            return 0;
        };
        let before = unsettled.partition_point(|it| *it < number).checked_sub(1);
        before.map_or(0, |at| unsettled[at] + 1)
    }

    /// It came with the last position that the group acknowledged.
    pub fn proof(&self, key: ChunkKey) -> Pass {
        self.notes.get(&self.bits.group_of(key)).map_or(Pass::default(), |notes| notes.proof)
    }

    pub fn fenced(&self, key: ChunkKey) -> Epoch {
        self.notes.get(&self.bits.group_of(key)).map_or(Epoch(0), |notes| notes.fenced)
    }

    /// An operator may have given up on a node or gone on from a stale copy, and so
    /// perhaps given up writes. A member that lacks those is no longer to be doubted for it.
    pub fn follow_given_up(&mut self, map: &Map, news: &MapNews) {
        let may_void = |it: &Change| {
            matches!(it, Change::Settings(_) | Change::Caution(CautionChange::Group(..)))
        };
        if matches!(news, MapNews::Delta(delta) if !delta.changes.iter().any(may_void)) {
            return;
        }
        let void = self.notes.iter_mut().filter(|(id, it)| it.given_up != map.given_up_in(**id));
        void.for_each(|(_, notes)| notes.acknowledged = Position::ZERO);
    }

    /// Follows a split. Each group's log goes on from its parent's, and `writes`, which are all
    /// that are unsettled, are dealt out among them.
    pub fn split(&mut self, bits: GroupBits, writes: impl Iterator<Item = (u64, ChunkKey)>) {
        if bits == self.bits {
            return;
        }
        for (parent, notes) in std::mem::take(&mut self.notes) {
            for child in parent.children(self.bits.of(parent.pool()), bits.of(parent.pool())) {
                let notes = Notes { unsettled: VecDeque::new(), ..notes };
                self.notes.insert(child, notes);
            }
        }
        self.bits = bits;
        self.with_news = self.notes.iter().filter(|it| it.1.has_news).map(|it| *it.0).collect();
        let mut writes: Vec<_> = writes.collect();
        writes.sort_unstable();
        writes.into_iter().for_each(|(number, key)| self.begin_write(key, number));
    }

    fn notes_mut(&mut self, key: ChunkKey) -> &mut Notes {
        self.notes.entry(self.bits.group_of(key)).or_default()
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
        let proof = Proof { group: GroupId(0), acknowledged: position, pass: Pass(0) };
        groups.acknowledge(proof, Epoch(0), Incarnation(1), Epoch(3));
        assert_eq!(groups.progress(key_in(1)), (position, 5));

        let map = Map { groups: vec![Default::default(); 2].into(), ..Map::default() };
        groups.split(map.all_group_bits(), writes.into_iter().rev());
        groups.settle(key_in(1), 7);
        assert_eq!(groups.progress(key_in(0)), (position, 5));
        assert_eq!(groups.progress(key_in(1)), (position, 6));
    }
}
