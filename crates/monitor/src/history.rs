//! The latest deltas, for subscribers that are a little behind, each with its signature.
//!
//! Once the cluster uses summaries, the deltas are kept without their changes of role. Those concern
//! only each group's own nodes, and it is enough to know when each group last had one.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_map::{Change, Delta, Epoch, GroupId, Map};
use ballast_wire::{LARGE_NEWS, Signature, Signer, weight};

use crate::state::State;

/// Even a small map keeps this much history.
const MIN_KEPT: usize = 4096;

/// Holds no more changes than would make it cheaper to send the whole map.
pub struct History {
    signer: Signer,
    /// Of each delta's epoch. The last is the present map's, even if no delta is kept.
    signatures: VecDeque<Arc<Signature>>,
    deltas: VecDeque<Arc<Delta>>,
    weight: usize,
    /// For each group, the last epoch in which a change to it was left out. Empty without summaries.
    left_out_in: Vec<Epoch>,
}

impl History {
    /// Begins at `state`.
    pub fn new(state: &State) -> Self {
        let mut signer = Signer::new(state.map_key, &state.map);
        let signatures = [Arc::new(signer.sign(&state.map, None, state.reach()))].into();
        Self { signer, signatures, deltas: VecDeque::new(), weight: 0, left_out_in: Vec::new() }
    }

    /// Of the present map's epoch, or that of a delta which is kept.
    pub fn signature(&self, epoch: Epoch) -> Arc<Signature> {
        let at = self.signatures.partition_point(|it| it.reach().epoch < epoch);
        self.signatures[at].clone()
    }

    /// `delta` has just led to `state`.
    pub fn push(&mut self, mut delta: Delta, state: &State) {
        let map = &state.map;
        self.signatures.drain(..self.signatures.len().saturating_sub(self.deltas.len()));
        self.signatures.push_back(Arc::new(self.signer.sign(map, Some(&delta), state.reach())));
        if map.settings.summaries {
            if self.left_out_in.is_empty() && !is_large(map, &delta) {
                self.begin_summaries(map);
            }
            // Summaries cannot span a split, and each is encoded anew, which large news must not
            // be. Everyone gets the whole map instead.
            if self.left_out_in.len() != map.groups.len() {
                return self.forget(map);
            }
            delta.changes.retain(|change| match change {
                Change::Group(id, _) if state.was_only_recast(*id) => {
                    self.left_out_in[id.0 as usize] = map.epoch;
                    false
                }
                _ => true,
            });
            if is_worth_packing(map, weight(&delta)) {
                return self.forget(map);
            }
        }
        self.weight += weight(&delta);
        self.deltas.push_back(Arc::new(delta));
        while self.weight > map.groups.len().max(MIN_KEPT) && self.deltas.len() > 1 {
            self.weight -= self.deltas.pop_front().map_or(0, |delta| weight(&delta));
        }
    }

    /// Whoever has the last large news goes on from there, and needs no whole map.
    fn begin_summaries(&mut self, map: &Map) {
        let first = self.deltas.iter().rposition(|it| is_large(map, it)).map_or(0, |at| at + 1);
        self.weight -= self.deltas.drain(..first).map(|it| weight(&it)).sum::<usize>();
        self.left_out_in = vec![Epoch(0); map.groups.len()];
    }

    fn forget(&mut self, map: &Map) {
        self.deltas.clear();
        (self.weight, self.left_out_in) = (0, vec![Epoch(0); map.groups.len()]);
    }

    /// All that has happened since `have`, but for changes of role outside the groups in `own`.
    pub fn summary(
        &self,
        map: &Map,
        have: Epoch,
        own: impl Iterator<Item = GroupId>,
    ) -> Option<Delta> {
        let shared = self.after(have)?.flat_map(|delta| delta.changes.iter().cloned());
        let recast = own.filter(|id| self.left_out_in[id.0 as usize] > have);
        let own = recast.map(|id| Change::Group(id, map.groups[id.0 as usize].clone()));
        Some(Delta { epoch: map.epoch, changes: shared.chain(own).collect() })
    }

    /// Whether all that follows `have` is kept, and is less than [`LARGE_NEWS`].
    pub fn is_little_after(&self, have: Epoch) -> bool {
        let add =
            |sum, delta: &Arc<Delta>| Some(sum + weight(delta)).filter(|sum| *sum < LARGE_NEWS);
        self.after(have).is_some_and(|mut deltas| deltas.try_fold(0, add).is_some())
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Every delta after `have`, unless some have been forgotten.
    pub fn after(&self, have: Epoch) -> Option<impl Iterator<Item = &Arc<Delta>>> {
        let skip = have.next().0.checked_sub(self.deltas.front()?.epoch.0)?;
        Some(self.deltas.iter().skip(skip.exact::<usize>()))
    }
}

fn is_large(map: &Map, delta: &Delta) -> bool {
    let makes_groups = |change: &Change| matches!(change, Change::Found(_) | Change::Split);
    is_worth_packing(map, weight(delta)) || delta.changes.iter().any(makes_groups)
}

/// Whether news of this weight is encoded once for everyone, as a whole map is.
pub fn is_worth_packing(map: &Map, size: usize) -> bool {
    size >= LARGE_NEWS.max(map.groups.len() / 2)
}
