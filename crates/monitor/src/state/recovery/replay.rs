//! Making again, in a restored catalogue, the changes that it missed and cannot do without.
//!
//! A deletion, a flattening or a rollback has let the nodes free or merge layers. A resize has let
//! guests write past the old end, a rename may have passed a name on to another volume, and an import
//! may have left one half written. So a catalogue without them would read wrong bytes. What else a
//! backup misses only adds to what is stored, and can be forgotten, but for the snapshot to which a
//! half-written volume must go back.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Change, Epoch, Format, ImportBase, LayerSet, Rewrite, Rewrites, VolumeId};

use crate::admin::MAX_NAME;
use crate::state::volumes::imports::Import;
use crate::state::volumes::tree::{Snapshot, Tree};
use crate::state::{RestoreError, State, Volume};

/// What the nodes have heard of, and a backup has not.
pub(crate) struct Missed {
    /// The last epoch through which both are known to have passed.
    pub since: Epoch,
    /// The backup's own, which is later if its monitors had gone back.
    epoch: Epoch,
    /// With [`Rewrite::AttachmentsForgotten`], if some of those are missing.
    pub rewrites: Rewrites,
}

impl Missed {
    /// Monitors that had gone back may have used the backup's last epochs for other changes than the
    /// nodes have `heard` of. So the rewrites themselves are compared, and not their epochs.
    pub fn by(backup: &State, heard: &Rewrites) -> Self {
        let (epoch, known) = (backup.map.epoch, &backup.map.rewrites);
        let mut rewrites = heard.lacked_by(known);
        let has_forked =
            backup.outdated_by.is_some() || rewrites.earliest().is_some_and(|it| it <= epoch);
        let since = if has_forked { heard.latest_shared_with(known) } else { epoch };
        if heard.horizon_of_attachments() > since {
            rewrites.insert(heard.horizon_of_attachments(), Rewrite::AttachmentsForgotten);
        }
        rewrites.follow_moves();
        Self { since, epoch, rewrites }
    }

    /// What a restore of this backup leaves as [`Rewrite::Restored`]. The two are mostly the same.
    pub fn marks(&self) -> BTreeSet<Epoch> {
        [self.since, self.epoch].into()
    }

    /// Whether the cluster has since run from another backup that did not know all that this one does.
    fn is_overtaken(&self) -> bool {
        let mut restores = self.rewrites.restores().into_values();
        restores.any(|marks| marks != self.marks() && marks.first() < Some(&self.epoch))
    }

    /// Whether it has all that has happened to the chunks.
    pub fn check_reach(&self) -> Result<(), RestoreError> {
        if !self.rewrites.reaches(self.since) {
            Err(RestoreError::TooOld)
        } else if self.is_overtaken() {
            Err(RestoreError::Overtaken)
        } else {
            Ok(())
        }
    }

    /// Whether it has every change to attachments and bars.
    pub fn has_all_attachments(&self) -> bool {
        self.rewrites.horizon_of_attachments() <= self.since
    }
}

impl State {
    /// Every volume must already have adopted the layers that it may have gained. The cluster is to go
    /// on in `format`.
    pub(crate) fn replay(&mut self, missed: &Rewrites, format: Format) {
        let mut rollbacks = BTreeMap::<VolumeId, Vec<(u32, u32)>>::new();
        let mut imports = BTreeMap::new();
        for rewrite in missed.iter() {
            match rewrite {
                Rewrite::RolledBack { volume, layer, beneath } => {
                    rollbacks.entry(volume).or_default().push((layer, beneath));
                }
                Rewrite::Import { volume, base, .. } => drop(imports.insert(volume, base)),
                _ => {}
            }
        }
        let changed = BTreeSet::from_iter(rollbacks.keys().chain(imports.keys()).copied());
        for &volume in &changed {
            let Some(tree) = self.forest.trees.get_mut(&volume) else { continue };
            let branches = replay_rollbacks(tree, &rollbacks.remove(&volume).unwrap_or_default());
            if let Some(&base) = imports.get(&volume) {
                let base = base.map(|it| self.revive_base(volume, it, &branches).unwrap_or(it.id));
                let import = base.map(|_| Import { token: None, base });
                self.catalogue.get_mut(volume).into_iter().for_each(|it| it.import = import);
            }
        }
        // Any sooner, a plan could merge an import's writes into its base.
        changed.into_iter().for_each(|volume| self.settle(volume));
        for rewrite in missed.iter() {
            match rewrite {
                Rewrite::Flattened(clone) if self.forest.ancestors(clone).next().is_some() => {
                    self.finish_flattening(clone, format);
                }
                Rewrite::Deleted(id) if self.catalogue.get(id).is_some() => self.delete_volume(id),
                // Otherwise the gateways' proofs of those writes would be good again.
                Rewrite::GivenUp(epoch) => self.change_settings(|it| it.given_up = epoch),
                Rewrite::Resized { volume, size, .. } => {
                    self.catalogue.get_mut(volume).into_iter().for_each(|it| it.size = size);
                }
                _ => {}
            }
        }
    }

    /// Makes each move again, so that the rest can be replayed on its successor. Every volume must already
    /// have adopted the layers that it may have gained in so many `leaps`.
    pub(crate) fn recall_moves(&mut self, missed: &Rewrites, leaps: u64) {
        for rewrite in missed.iter() {
            let Rewrite::Moved { from, to, top, size } = rewrite else { continue };
            if self.catalogue.get(from).is_none() || self.forest.trees.contains_key(&to) {
                continue;
            }
            let rollbacks = Vec::from_iter(missed.iter().filter_map(|it| match it {
                Rewrite::RolledBack { volume, layer, beneath } if volume == from => {
                    Some((layer, beneath))
                }
                _ => None,
            }));
            let tree = self.forest.tree_mut(from);
            let highest = rollbacks.iter().map(|(layer, _)| *layer).fold(top + 1, u32::max);
            if highest > tree.last_layer {
                tree.adopt_layers_past(highest);
            }
            let branches = replay_rollbacks(&mut tree.clone(), &rollbacks);
            // Only a history that this backup has no part in can fail to fit.
            let Some(branch) = branches.iter().find(|branch| branch.contains(top)) else {
                continue;
            };
            self.succeed(from, to, (below(branch, top), size));
            (0..leaps.min(u8::MAX.into()))
                .for_each(|_| self.forest.tree_mut(to).adopt_lost_layers());
        }
    }

    /// Makes an unfinished import's base again, if the backup does not know it, and returns its new
    /// number. The nodes do not know its name. Its layers are as they were, since it cannot be deleted.
    fn revive_base(
        &mut self,
        volume: VolumeId,
        ImportBase { id, top, size }: ImportBase,
        branches: &[LayerSet],
    ) -> Option<VolumeId> {
        if self.catalogue.get(id).is_some() || top >= self.forest.trees[&volume].last_layer {
            return None;
        }
        let layers = below(branches.iter().find(|branch| branch.contains(top))?, top);
        let owner = &self.catalogue.get(volume)?.name;
        let mut names = (id.0..).map(|number| format!("{owner}@before-import-{number}"));
        let name = names.find(|name| self.catalogue.find_export(name).is_none())?;
        let export = Volume { name, size, shared_since: Some(0), ..Volume::default() };
        let export = self.catalogue.add_export(volume, export).ok()?;
        let (fence, unix_ms, clones) = (self.step.epoch, self.step.unix_ms, BTreeSet::new());
        let snapshot = Snapshot { layers, size, fence, unix_ms, clones };
        self.forest.tree_mut(volume).snapshots.insert(export, snapshot);
        self.change(Change::Frozen(volume, top));
        Some(export)
    }

    /// To follow the rollbacks, which go by the snapshots that the backup knows.
    pub(crate) fn delete_snapshots(&mut self, is_gone: impl Fn(VolumeId) -> bool) {
        for volume in self.catalogue.volume_ids().collect::<Vec<_>>() {
            let all = self.snapshots_of(volume).map(|(id, ..)| id);
            let gone: Vec<_> = all.filter(|id| is_gone(*id)).collect();
            gone.into_iter().for_each(|id| self.delete_snapshot(volume, id));
        }
    }

    /// The nodes do not know a renamed volume's new name. So that nobody opens it under the old one,
    /// which may mean another by now, it gets one that says what has happened.
    pub(crate) fn set_renamed_aside(&mut self, missed: &Rewrites) -> Vec<String> {
        let renamed = missed.iter().filter_map(|rewrite| match rewrite {
            Rewrite::Renamed(id) => Some(id),
            _ => None,
        });
        BTreeSet::from_iter(renamed)
            .into_iter()
            .filter_map(|id| self.set_aside(id, "renamed"))
            .collect()
    }

    /// If the nodes have forgotten some rewrites, an import that they do not mention may have ended long
    /// ago. To keep its volume closed would lose all that has been written since, so that opens under a
    /// name which nobody can take for a finished one's.
    pub(crate) fn set_unchecked_imports_aside(&mut self, missed: &Missed) -> Vec<String> {
        let is_mentioned = |id: VolumeId| {
            missed
                .rewrites
                .iter()
                .any(|it| matches!(it, Rewrite::Import { volume, .. } if volume == id))
        };
        let may_have_ended = |id: &VolumeId| {
            self.catalogue.get(*id).is_some_and(|it| it.import.is_some())
                && !missed.rewrites.reaches(missed.since)
                && !is_mentioned(*id)
        };
        let doubted = Vec::from_iter(self.catalogue.volume_ids().filter(may_have_ended));
        doubted.iter().for_each(|id| self.volume_mut(*id).import = None);
        doubted.into_iter().filter_map(|id| self.set_aside(id, "unchecked-import")).collect()
    }

    pub(crate) fn set_aside(&mut self, id: VolumeId, why: &str) -> Option<String> {
        let old = self.catalogue.get(id)?.name.clone();
        let mut names = (id.number().0..).map(|number| {
            let suffix = format!(".{why}-{number}");
            old[..old.len().min(MAX_NAME - suffix.len())].to_owned() + &suffix
        });
        names.find(|name| self.catalogue.rename(id, name).is_ok())
    }
}

/// Each rollback is its new layer and the one beneath that, in order. Returns every branch that the
/// volume is known to have had.
///
/// Layers form a tree, so all the sets that hold a layer agree on what lies beneath it. A snapshot
/// that the backup does not know is therefore the lower part of what the volume once read.
fn replay_rollbacks(tree: &mut Tree, rollbacks: &[(u32, u32)]) -> Vec<LayerSet> {
    let Some(head) = &mut tree.head else { return Vec::new() };
    let mut branches: Vec<_> = tree.snapshots.values().map(|it| it.layers.clone()).collect();
    for &(layer, beneath) in rollbacks {
        // Only the rollbacks of a history that this backup has no part in can fail to fit.
        if !(beneath < layer && layer <= tree.last_layer) {
            continue;
        }
        branches.push(below(head, layer - 1));
        if let Some(branch) = branches.iter().find(|branch| branch.contains(beneath)) {
            *head = below(branch, beneath);
            head.extend(layer, tree.last_layer);
            tree.has_garbage = true;
        }
    }
    branches.push(head.clone());
    branches
}

fn below(set: &LayerSet, end: u32) -> LayerSet {
    set.without(&set.without(&LayerSet::up_to(end)))
}

#[cfg(test)]
mod tests {
    use ballast_map::MAX_REWRITES;

    use super::*;

    #[test]
    fn a_backup_is_refused_once_a_later_rewrite_has_been_forgotten() {
        let mut rewrites = Rewrites::default();
        for number in (1..).take(MAX_REWRITES + 1) {
            rewrites.insert(Epoch(number + 10), Rewrite::Deleted(VolumeId(number)));
        }
        let check_reach = |epoch| {
            let mut backup = State::default();
            backup.step.epoch = Epoch(epoch);
            backup.note_rewrite(Rewrite::Deleted(VolumeId(epoch - 10)));
            Missed::by(&backup, &rewrites).check_reach()
        };
        assert!(matches!(check_reach(10), Err(RestoreError::TooOld)));
        assert!(check_reach(11).is_ok());
    }
}
