//! Making again, in a restored catalogue, the deletions, flattenings and rollbacks that it missed.
//!
//! Each of them has let the nodes free or merge layers, so a catalogue without it would read wrong
//! bytes. What else a backup misses only adds to what is stored, and can be forgotten.

use std::collections::BTreeMap;

use ballast_map::{Epoch, LayerSet, Rewrite, Rewrites, VolumeId};

use super::tree::Tree;
use super::{RestoreError, State};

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
                Rewrite::Deleted(id) => match self.catalogue.get(id).map(|it| it.owner) {
                    Some(Some(owner)) => self.delete_snapshot(owner, id),
                    Some(None) => self.delete_volume(id),
                    None => {}
                },
                _ => {}
            }
        }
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
            rewrites.insert(Epoch(u64::from(number) + 10), Rewrite::Deleted(VolumeId(number)));
        }
        assert!(matches!(check_reach(&rewrites, Epoch(10)), Err(RestoreError::TooOld)));
        assert!(check_reach(&rewrites, Epoch(11)).is_ok());
    }
}
