//! Moving a closed volume to another pool.
//!
//! In one entry the volume is frozen, a clone of it in the other pool takes its name and its terms, and the
//! flattening of that begins. The original is deleted, and so lasts until the copy is safe. One that has
//! snapshots is kept for their sake, under another name. From then on nothing is particular to a move,
//! except that a restore must [make it again](State::recall_moves): it would delete the original too.

use std::collections::BTreeSet;

use ballast_map::{Change, LayerSet, Rewrite, VolumeId};

use super::snapshots::MAX_ANCESTORS;
use super::tree::{Parent, Snapshot, Tree};
use crate::admin::{Error, EventKind, with_pool};
use crate::state::State;

impl State {
    /// Nobody holds the volume or its snapshots, and no node would still serve a holder that has ended.
    pub(crate) fn move_volume(
        &mut self,
        from: VolumeId,
        name: &str,
        pool: &str,
    ) -> Result<(), Error> {
        let (pool, _) = self.place_volume(&with_pool(Some(pool), name), None)?;
        if pool == from.pool() {
            return Ok(());
        }
        self.check_unmarked(name)?;
        if self.forest.ancestors(from).count() >= MAX_ANCESTORS {
            let why = format!("{name} is a clone {MAX_ANCESTORS} deep; flatten it first");
            return Err(Error::Refused(why));
        }
        self.check_layer_numbers(from)?;
        // For the frozen volume, its successor, and the flattening.
        self.catalogue.check_numbers(3)?;
        self.catalogue.take_number();
        let to = pool.volume(self.catalogue.take_number());
        let tree = self.forest.trees.entry(from).or_insert_with(Tree::plain);
        let layers = tree.head.clone().expect("a volume in the catalogue has a head");
        tree.branch_from(layers.clone());
        let top = layers.top().expect("every view has a layer");
        let size = self.catalogue.get(from).expect("it has been found").size;
        self.note_rewrite(Rewrite::Moved { from, to, top, size });
        self.bar_family(name);
        let aside = self.succeed(from, to, (layers, size));
        self.note_new_names(&[name.to_owned(), aside.clone()]);
        let mut detail = format!("volume moved to pool {}", self.pool_name(pool));
        // A backup's own would only keep the room. The next backup reads the whole volume.
        if self.snapshots_of(from).all(|(id, ..)| self.ten.backups.snapshots.contains_key(&id)) {
            self.note_rewrite(Rewrite::Deleted(from));
            self.delete_volume(from);
        } else {
            detail += &format!("; its snapshots stay behind, as those of {aside}");
            self.revise(from);
            self.settle(from);
        }
        self.record(EventKind::Ordered, name.into(), detail);
        Ok(())
    }

    /// Makes `to` a clone of what `from` has in these layers, in its place. Returns the new name of `from`.
    pub(crate) fn succeed(
        &mut self,
        from: VolumeId,
        to: VolumeId,
        (layers, size): (LayerSet, u64),
    ) -> String {
        let (snapshot, top) = (VolumeId(to.number().0 - 1), layers.top().expect("it has a layer"));
        let (fence, unix_ms, clones) = (self.step.epoch, self.step.unix_ms, BTreeSet::from([to]));
        let frozen = Snapshot { layers, size, fence, unix_ms, clones };
        self.forest.tree_mut(from).snapshots.insert(snapshot, frozen);
        self.change(Change::Frozen(from, top));
        self.change(Change::DeleteVolume(snapshot));
        let successor = self.catalogue.get(from).expect("it is listed").for_other_pool(size);
        let aside = self.set_aside(from, "moved").expect("some name is free");
        self.catalogue.insert(to, successor);
        let parent = Parent { volume: from, snapshot, is_copied: false };
        self.forest.trees.insert(to, Tree::cloned_from(parent));
        // That fails only in a restore that has used up the numbers. The volume then stays a clone.
        _ = self.begin_flattening(to);
        aside
    }
}
