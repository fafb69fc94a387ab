//! Ending a change to a volume's layers, once nobody can still be acting on how they were.
//!
//! Two kinds of gateway could be. A holder says when it has finished all that it sent under an
//! older view, by *heeding* the volume's revision. One that has ended says nothing, so a change
//! waits until the map that ended it has *spread* to every acting member, each of which then
//! refuses it.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Change, Epoch, GatewayId, Incarnation, Reclaim, ReclaimPlan, VolumeId};

use super::tree::{Pending, Snapshot};
use crate::admin::{Error, Reply};
use crate::state::{LayerCommand, State, Volume};

/// How many volumes the map asks the primaries to work on at once.
pub const MAX_PLANS: usize = 512;

/// The next thing to do to a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Move {
    /// Ask the holders whether they are still paused.
    AskAgain,
    /// Name the pending snapshot, and its companions.
    Publish,
    /// Free all of a deleted volume, which no clone reads.
    Remove,
    /// Let go of the parent of a clone that has been flattened.
    Unlink,
    /// Let go of the layers of a deleted snapshot, which no clone reads.
    Forget(VolumeId),
    /// Have the primaries win back the space.
    Plan,
    /// Nothing is left.
    Rest,
}

impl State {
    pub(crate) fn command_layers(&mut self, command: LayerCommand) {
        match command {
            LayerCommand::Spread(epoch) => self.forest.spread = self.forest.spread.max(epoch),
            LayerCommand::Settle(volume) => self.settle(volume),
            LayerCommand::GiveUp { volume, key, reason } => {
                if self.pending_of(volume).is_some_and(|pending| pending.key == key) {
                    self.abandon_snapshot(volume, &reason);
                }
            }
            LayerCommand::Reclaim { finished } => self.begin_round(finished),
            LayerCommand::ReleaseOriginal(clone) => self.release_original(clone),
        }
    }

    /// Whether [`LayerCommand::Settle`] would do anything.
    pub fn can_settle(&self, volume: VolumeId) -> bool {
        self.next_move(volume).is_some()
    }

    /// The holders that a change to the volume's layers waits for, each with what it holds.
    pub fn unheeding(&self, volume: VolumeId) -> Vec<(VolumeId, (GatewayId, Incarnation))> {
        let Some(tree) = self.forest.trees.get(&volume) else { return Vec::new() };
        let exports = match tree.parent {
            _ if tree.pending.is_some() => vec![volume],
            Some(parent) if parent.is_copied => {
                self.forest.family(volume).into_iter().flat_map(|it| self.exports_of(it)).collect()
            }
            _ => vec![volume],
        };
        let exports = exports.into_iter().filter_map(|id| Some((id, self.catalogue.get(id)?)));
        let behind = exports.flat_map(|(id, export)| {
            let holders = self.users_of(export).map(|gateway| (gateway, export.holders[&gateway]));
            let behind = holders.filter(|(_, holder)| holder.heeded < export.revision);
            behind.map(move |(gateway, holder)| (id, (gateway, holder.incarnation)))
        });
        behind.collect()
    }

    /// Whether nobody can write the layers of the volume's pending snapshot any more.
    fn is_frozen(&self, id: VolumeId) -> bool {
        let has_spread =
            self.catalogue.get(id).is_some_and(|it| it.fence <= self.spread_in(id.pool()));
        has_spread && self.unheeding(id).is_empty()
    }

    fn next_move(&self, volume: VolumeId) -> Option<Move> {
        let tree = self.forest.trees.get(&volume)?;
        let is_heeded = || self.unheeding(volume).is_empty();
        let mut pools = tree.parent.iter().map(|it| it.volume).chain([volume]).map(VolumeId::pool);
        let has_spread = pools.all(|pool| self.forest.last_fence <= self.spread_in(pool));
        let is_unused = |id, snapshot: &Snapshot| {
            snapshot.clones.is_empty()
                && self.catalogue.get(id).is_none()
                && !self.tail.originals.include(id)
        };
        if tree.pending.is_some() {
            let next = if self.needs_second_round(volume) { Move::AskAgain } else { Move::Publish };
            self.with_companions(volume).into_iter().all(|id| self.is_frozen(id)).then_some(next)
        } else if tree.head.is_none() && tree.snapshots.iter().all(|(id, it)| is_unused(*id, it)) {
            Some(Move::Remove)
        } else if let Some((&id, _)) = tree.snapshots.iter().find(|(id, it)| is_unused(**id, it)) {
            has_spread.then_some(Move::Forget(id))
        } else if !is_heeded() {
            None
        } else if tree.parent.is_some_and(|parent| parent.is_copied) {
            has_spread.then_some(Move::Unlink)
        } else if tree.has_garbage {
            has_spread.then_some(Move::Plan)
        } else {
            Some(Move::Rest)
        }
    }

    /// Takes the volume's changes as far as they can go now.
    pub(crate) fn settle(&mut self, volume: VolumeId) {
        self.forest.unsettled.extend(self.forest.trees.contains_key(&volume).then_some(volume));
        while let Some(next) = self.next_move(volume) {
            match next {
                Move::AskAgain => self.begin_second_round(volume),
                Move::Publish => self.publish_all(volume),
                Move::Remove => {
                    self.unlink(volume);
                    self.release_original(volume);
                    self.forest.trees.remove(&volume);
                    self.forest.plans.remove(&volume);
                    self.forest.unsettled.remove(&volume);
                    self.change(Change::DeleteVolume(volume));
                    self.note_if_headless(volume);
                }
                Move::Unlink => self.unlink(volume),
                Move::Forget(snapshot) => {
                    self.forest.tree_mut(volume).snapshots.remove(&snapshot);
                    self.note_garbage(volume);
                }
                Move::Plan => {
                    let tree = self.forest.tree_mut(volume);
                    tree.has_garbage = false;
                    let plan = Some(tree.plan()).filter(|plan| *plan != ReclaimPlan::default());
                    self.forest.plans.extend(plan.map(|plan| (volume, plan)));
                }
                Move::Rest => {
                    self.forest.unsettled.remove(&volume);
                    return;
                }
            }
        }
    }

    fn publish_all(&mut self, volume: VolumeId) {
        let (key, count) = (
            self.pending_of(volume).expect("one is pending").key,
            self.with_companions(volume).len(),
        );
        // The last numbers may have gone while these snapshots waited.
        if count > 1
            && let Err(error) = self.catalogue.check_numbers(count)
        {
            return self.abandon_snapshot(volume, &error.to_string());
        }
        self.take_companions(volume, key).into_iter().for_each(|id| self.publish(id));
        self.ten.backups.pending.remove(&key);
    }

    fn publish(&mut self, id: VolumeId) {
        let pending = self.forest.tree_mut(id).pending.take();
        let Pending { key, name, layers, is_paused } = pending.expect("one is pending");
        let volume = self.catalogue.get(id).expect("its deletion gives the snapshot up");
        let (name, size) = (format!("{}@{name}", volume.name), volume.size);
        let fence = self.step.epoch;
        let export = Volume { name, size, shared_since: Some(0), ..Volume::default() };
        let top = layers.top().expect("every view has a layer");
        let answer = self.catalogue.add_export(id, export).map(|export| {
            let (unix_ms, clones) = (self.step.unix_ms, BTreeSet::new());
            let snapshot = Snapshot { layers, size, fence, unix_ms, clones };
            self.forest.tree_mut(id).snapshots.insert(export, snapshot);
            self.note_if_for_backup(key, export);
            Reply::Done
        });
        // The last number has gone while this snapshot waited, so its layer is merged again.
        if answer.is_err() {
            self.note_garbage(id);
        }
        if is_paused {
            self.revise(id);
        }
        self.answers.give(key, answer);
        self.change(Change::Frozen(id, top));
    }

    /// Gives up its companions too. Each new layer stays, since it may have been written, and is merged with the old one.
    pub(crate) fn abandon_snapshot(&mut self, id: VolumeId, reason: &str) {
        let Some(&Pending { key, .. }) = self.pending_of(id) else { return };
        let error = Error::Refused(format!("no snapshot was taken: {reason}"));
        for id in self.take_companions(id, key) {
            self.forest.tree_mut(id).pending = None;
            let volume = self.catalogue.get(id).map(|it| it.name.clone()).unwrap_or_default();
            self.record(crate::admin::EventKind::Ordered, volume, error.to_string());
            self.note_garbage(id);
            self.change(Change::Layers(id));
        }
        self.ten.backups.pending.remove(&key);
        self.answers.give(key, Err(error));
    }

    fn unlink(&mut self, clone: VolumeId) {
        let Some(parent) = self.forest.tree_mut(clone).parent.take() else { return };
        let snapshot = self.forest.tree_mut(parent.volume).snapshots.get_mut(&parent.snapshot);
        snapshot.expect("a snapshot outlives its clones").clones.remove(&clone);
        self.note_garbage(clone);
        self.settle(parent.volume);
    }

    /// A view has gone, so the volume's floor may have dropped.
    pub(crate) fn note_garbage(&mut self, volume: VolumeId) {
        self.forest.tree_mut(volume).has_garbage = true;
        self.revise(volume);
    }

    /// A new round takes over whatever the last has left, so that a group that is stalled, or a
    /// disk that is full, does not keep other volumes' space from being won back.
    ///
    /// What was left of a `finished` round goes to the back of the queue.
    fn begin_round(&mut self, finished: Option<(Epoch, BTreeSet<VolumeId>)>) {
        let old = &self.map.reclaim;
        let left = finished.filter(|(round, _)| *round == old.round).map(|(_, left)| left);
        let mut plans = old.plans.clone();
        plans.retain(|id, _| self.forest.trees.contains_key(id));
        let mut unfinished = BTreeMap::new();
        if let Some(left) = &left {
            unfinished = std::mem::take(&mut plans);
            unfinished.retain(|id, _| left.contains(id) && !self.forest.plans.contains_key(id));
        }
        while plans.len() < MAX_PLANS
            && let Some((volume, plan)) =
                self.forest.plans.pop_first().or_else(|| unfinished.pop_first())
        {
            plans.insert(volume, plan);
        }
        self.forest.plans.append(&mut unfinished);
        if plans != old.plans || left.is_some() {
            self.change(Change::Reclaim(Reclaim { round: self.step.epoch, plans }));
        }
    }
}
