//! Making again, in a restored catalogue, the changes that it missed and cannot do without.
//!
//! A deletion, a flattening or a rollback has let the nodes free or merge layers. A resize has let
//! guests write past the old end, a rename may have passed a name on to another volume, and an import
//! may have left one half written. So a catalogue without them would read wrong bytes. What else a
//! backup misses only adds to what is stored, and can be forgotten.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Epoch, LayerSet, Rewrite, Rewrites, VolumeId};

use super::imports::Import;
use super::tree::Tree;
use super::{RestoreError, State};
use crate::admin::MAX_NAME;

/// Whether `rewrites` say all that has happened to the chunks since a backup of this epoch.
pub(super) fn check_reach(rewrites: &Rewrites, backup: Epoch) -> Result<(), RestoreError> {
    let is_from_earlier = |it| matches!(it, Rewrite::Restored(from) if from < backup);
    if !rewrites.reaches(backup) {
        Err(RestoreError::TooOld)
    } else if rewrites.after(backup).iter().any(is_from_earlier) {
        Err(RestoreError::Overtaken)
    } else {
        Ok(())
    }
}

impl State {
    /// Every volume must already have adopted the layers that it may have gained.
    pub(super) fn replay(&mut self, missed: &Rewrites) {
        let mut rollbacks = BTreeMap::<VolumeId, Vec<(u32, u32)>>::new();
        for rewrite in missed.iter() {
            if let Rewrite::RolledBack { volume, layer, beneath } = rewrite {
                rollbacks.entry(volume).or_default().push((layer, beneath));
            }
        }
        for (volume, rollbacks) in rollbacks {
            if let Some(tree) = self.forest.trees.get_mut(&volume) {
                replay_rollbacks(tree, &rollbacks);
                self.settle(volume);
            }
        }
        for rewrite in missed.iter() {
            match rewrite {
                Rewrite::Flattened(clone) if self.forest.ancestors(clone).next().is_some() => {
                    self.finish_flattening(clone);
                }
                Rewrite::Deleted(id) if self.catalogue.get(id).is_some() => self.delete_volume(id),
                Rewrite::Resized { volume, size, .. } => {
                    self.catalogue.get_mut(volume).into_iter().for_each(|it| it.size = size);
                }
                Rewrite::Import { volume, base, .. } => {
                    let import = base.map(|_| Import { token: None, base });
                    self.catalogue.get_mut(volume).into_iter().for_each(|it| it.import = import);
                }
                _ => {}
            }
        }
    }

    /// To follow the rollbacks, which go by the snapshots that the backup knows.
    pub(super) fn delete_snapshots(&mut self, is_gone: impl Fn(VolumeId) -> bool) {
        for volume in self.catalogue.volume_ids().collect::<Vec<_>>() {
            let all = self.snapshots_of(volume).map(|(id, ..)| id);
            let gone: Vec<_> = all.filter(|id| is_gone(*id)).collect();
            gone.into_iter().for_each(|id| self.delete_snapshot(volume, id));
        }
    }

    /// The nodes do not know a renamed volume's new name. So that nobody opens it under the old one,
    /// which may mean another by now, it gets one that says what has happened.
    pub(super) fn set_renamed_aside(&mut self, missed: &Rewrites) -> Vec<String> {
        let renamed = missed.iter().filter_map(|rewrite| match rewrite {
            Rewrite::Renamed(id) => Some(id),
            _ => None,
        });
        let names = BTreeSet::from_iter(renamed).into_iter().filter_map(|id| {
            let old = self.catalogue.get(id)?.name.clone();
            let mut names = (id.0..).map(|number| {
                let suffix = format!(".renamed-{number}");
                old[..old.len().min(MAX_NAME - suffix.len())].to_owned() + &suffix
            });
            names.find(|name| self.catalogue.rename(id, name).is_ok())
        });
        names.collect()
    }
}

/// Each rollback is its new layer and the one beneath that, in order.
///
/// Layers form a tree, so all the sets that hold a layer agree on what lies beneath it. A snapshot
/// that the backup does not know is therefore the lower part of what the volume once read.
fn replay_rollbacks(tree: &mut Tree, rollbacks: &[(u32, u32)]) {
    let Some(head) = &mut tree.head else { return };
    let mut branches: Vec<_> = tree.snapshots.values().map(|it| it.layers.clone()).collect();
    let below = |set: &LayerSet, end: u32| set.without(&set.without(&LayerSet::up_to(end)));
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
        assert!(matches!(check_reach(&rewrites, Epoch(10)), Err(RestoreError::TooOld)));
        assert!(check_reach(&rewrites, Epoch(11)).is_ok());
    }
}
