//! Orders about snapshots and clones. Each only begins its change, which [`super::settle`] ends.

use ballast_map::{CautionChange, Change, Format, GatewayId, Incarnation, Peer, Rewrite, VolumeId};
use ballast_wire::control::Limits;
use ballast_wire::share::Weight;

use super::tree::{Parent, Pending, Snapshot, Tree};
use crate::admin::{
    Error, ImportStep, Key, NewVolume, Order, SnapshotOrder, VolumeOrder, check_name,
};
use crate::state::access::bars::Changer;
use crate::state::{State, Volume};

const MAX_SNAPSHOTS: usize = 1024;
/// How many ancestors a read may have to ask.
pub(super) const MAX_ANCESTORS: usize = 16;
/// Each rollback to a snapshot that was taken after another rollback adds a range to every request.
const MAX_RANGES: usize = 4096;
/// A flattening is a tenant with the least claim: it has what the others leave of a disk.
const FLATTENING_WEIGHT: Weight = Weight(1);

type Life = (GatewayId, Incarnation);

impl Volume {
    pub(super) fn may_have_two_writers(&self) -> bool {
        self.is_shared() || self.holders.len() > 1
    }
}

impl State {
    /// The volume, and the snapshot's own number.
    pub fn find_snapshot(
        &self,
        volume: &str,
        name: &str,
    ) -> Result<(VolumeId, VolumeId, &Snapshot), Error> {
        let (owner, _) = self.catalogue.find(volume)?;
        let name = format!("{volume}@{name}");
        let found = self.catalogue.find_export(&name);
        let (id, _) = found.ok_or_else(|| Error::NotFound(format!("snapshot: {name}")))?;
        Ok((owner, id, &self.forest.trees[&owner].snapshots[&id]))
    }

    /// Fails if an import that builds on the snapshot `base` could not be undone by rolling back to it.
    pub fn check_import_can_be_undone(&self, volume: &str, base: u64) -> Result<(), Error> {
        let mut snapshots = self.snapshots_of(self.catalogue.find(volume)?.0);
        if snapshots.any(|(id, _, it)| id.0 == base && it.layers.ranges().len() >= MAX_RANGES) {
            return Err(Error::Refused(format!(
                "an import into {volume} could not be undone, since it has been rolled back too \
                 often; clone the snapshot, flatten the clone, and import into that"
            )));
        }
        Ok(())
    }

    /// Whether `order` cannot be judged yet: the volume's last snapshot is still being taken, or
    /// some node might still serve a holder that has ended.
    pub fn must_wait(&self, order: &Order) -> bool {
        if let Order::Volume { name, order: VolumeOrder::Move(_) } = order {
            return self.is_changing(name);
        }
        let Order::Snapshot {
            volume, order: SnapshotOrder::Create | SnapshotOrder::Rollback, ..
        } = order
        else {
            let Order::Import { volume, step, .. } = order else {
                return order.joint_snapshots().iter().any(|new| self.is_changing(&new.volume));
            };
            return matches!(step, ImportStep::Begin { .. } | ImportStep::Finish(Some(_)))
                && self.is_changing(volume);
        };
        self.is_changing(volume)
    }

    /// Whether a snapshot is being taken of a volume that `order` names.
    pub fn awaits_snapshot(&self, order: &Order) -> bool {
        let is_pending =
            |name| self.catalogue.find(name).is_ok_and(|(id, _)| self.pending_of(id).is_some());
        match order {
            Order::Snapshot { volume, .. } | Order::Import { volume, .. } => is_pending(volume),
            _ => order.joint_snapshots().iter().any(|new| is_pending(&new.volume)),
        }
    }

    fn is_changing(&self, volume: &str) -> bool {
        self.catalogue.find(volume).is_ok_and(|(id, volume)| {
            volume.fence > self.spread_in(id.pool()) || self.pending_of(id).is_some()
        })
    }

    /// The snapshot of `volume` that is being taken.
    pub fn pending_of(&self, volume: VolumeId) -> Option<&Pending> {
        self.forest.trees.get(&volume)?.pending.as_ref()
    }

    /// The holders that must let go before `order` can be obeyed, each with what it holds.
    pub fn obstacles(&self, order: &Order) -> Vec<(VolumeId, Life)> {
        let holders = |id: VolumeId| {
            let all = self.catalogue.get(id).into_iter().flat_map(|volume| &volume.holders);
            all.map(move |(&gateway, holder)| (id, (gateway, holder.incarnation)))
        };
        match order {
            Order::Volume { name, order } => {
                let Ok((id, volume)) = self.catalogue.find(name) else { return Vec::new() };
                let snapshots = self.snapshots_of(id).filter_map(|(id, ..)| {
                    let is_affected = matches!(
                        order,
                        VolumeOrder::Delete
                            | VolumeOrder::Grant(_)
                            | VolumeOrder::Rename(_)
                            | VolumeOrder::Move(_)
                    );
                    self.catalogue.get(id).filter(|_| is_affected).map(|export| (id, export))
                });
                let of = |(id, it)| self.in_the_way(it, order).into_iter().map(move |it| (id, it));
                [(id, volume)].into_iter().chain(snapshots).flat_map(of).collect()
            }
            Order::Snapshot { volume, name, order } => {
                match (self.find_snapshot(volume, name), order) {
                    (Ok((_, id, _)), SnapshotOrder::Delete) => holders(id).collect(),
                    // One that has ended may still have a lease.
                    (Ok((owner, ..)), SnapshotOrder::Rollback) => holders(owner).collect(),
                    _ => Vec::new(),
                }
            }
            Order::Import { volume, step, .. } => match (self.catalogue.find(volume), step) {
                (Ok((id, _)), ImportStep::Finish(_)) => holders(id).collect(),
                (Ok((id, Volume { import: None, .. })), ImportStep::Begin { .. }) => {
                    holders(id).collect()
                }
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    }

    pub(crate) fn check_obstacles(&self, order: &Order) -> Result<(), Error> {
        // It has waited only for the holders that are silent to be ended.
        if matches!(order, Order::Volume { order: VolumeOrder::ForgetGuests, .. }) {
            return Ok(());
        }
        let obstacles = self.obstacles(order);
        let Some(&(id, _)) = obstacles.first() else { return Ok(()) };
        let users = obstacles.iter().filter(|(held, _)| *held == id);
        let users: Vec<_> = users.map(|(_, life)| self.name_of(Peer::Gateway(life.0))).collect();
        let name = &self.catalogue.get(id).expect("it is held").name;
        Err(Error::Refused(format!("{name} is open on {}", users.join(" and "))))
    }

    /// Raises the volume's layer. The order is answered once its holders have heeded that.
    pub(crate) fn begin_snapshot(&mut self, key: Key, of: &str, name: &str) -> Result<(), Error> {
        let id = self.check_snapshot(of, name)?;
        self.raise_layer(key, id, name);
        self.settle(id);
        Ok(())
    }

    pub(super) fn check_snapshot(&self, of: &str, name: &str) -> Result<VolumeId, Error> {
        let (id, _) = self.catalogue.find(of)?;
        check_name(name)?;
        if self.find_snapshot(of, name).is_ok() {
            return Err(Error::Exists(format!("snapshot {of}@{name}")));
        }
        if self.snapshots_of(id).count() >= MAX_SNAPSHOTS {
            let why = format!("{of} has {MAX_SNAPSHOTS} snapshots, which is the limit");
            return Err(Error::Refused(why));
        }
        self.check_layer_numbers(id)?;
        self.catalogue.check_numbers(1)?;
        Ok(id)
    }

    pub(super) fn raise_layer(&mut self, key: Key, id: VolumeId, name: &str) {
        let volume = self.catalogue.get(id).expect("it has been checked");
        let is_paused = volume.may_have_two_writers();
        let tree = self.forest.trees.entry(id).or_insert_with(Tree::plain);
        let layers = tree.head.clone().expect("a volume in the catalogue has a head");
        tree.branch_from(layers.clone());
        tree.pending = Some(Pending { key, name: name.to_owned(), layers, is_paused });
        self.revise(id);
    }

    pub(crate) fn order_snapshot(
        &mut self,
        volume: &str,
        name: &str,
        order: SnapshotOrder,
    ) -> Result<(), Error> {
        let (owner, id, snapshot) = self.find_snapshot(volume, name)?;
        let (layers, size) = (snapshot.layers.clone(), snapshot.size);
        match order {
            SnapshotOrder::Create => unreachable!("it is answered later, so it takes another path"),
            SnapshotOrder::Delete => self.delete_snapshot(owner, id),
            SnapshotOrder::Rollback if layers.ranges().len() >= MAX_RANGES => {
                let why = "it has been rolled back too often; clone the snapshot and flatten that";
                return Err(Error::Refused(format!("cannot roll {volume} back: {why}")));
            }
            SnapshotOrder::Rollback => {
                self.check_layer_numbers(owner)?;
                let tree = self.forest.tree_mut(owner);
                let beneath = layers.top().expect("every view has a layer");
                tree.branch_from(layers);
                tree.has_garbage = true;
                let layer = tree.last_layer;
                let old_size = std::mem::replace(
                    &mut self.catalogue.get_mut(owner).expect("just found").size,
                    size,
                );
                self.revise(owner);
                if size != old_size {
                    self.note_size(owner);
                }
                self.note_rewrite(Rewrite::RolledBack { volume: owner, layer, beneath });
                self.bar_losers(volume, Changer::Other);
                self.set_import(owner, None);
                self.settle(owner);
            }
            SnapshotOrder::Clone(names) => {
                let parent = Parent { volume: owner, snapshot: id, is_copied: false };
                return self.create_clones(parent, size, names);
            }
        }
        Ok(())
    }

    pub(crate) fn delete_snapshot(&mut self, owner: VolumeId, id: VolumeId) {
        self.remove_export(id);
        self.settle(owner);
    }

    /// Must come before anything that lets a node act on the change.
    pub(crate) fn note_rewrite(&mut self, rewrite: Rewrite) {
        self.change(Change::Rewrite(self.step.epoch, rewrite));
    }

    /// The volume has a new size, and a new revision for it.
    pub(crate) fn note_size(&mut self, volume: VolumeId) {
        let &Volume { revision, size, .. } = self.catalogue.get(volume).expect("it was resized");
        self.note_rewrite(Rewrite::Resized { volume, revision, size });
    }

    fn create_clones(
        &mut self,
        parent: Parent,
        size: u64,
        names: Vec<String>,
    ) -> Result<(), Error> {
        if self.forest.ancestors(parent.volume).count() >= MAX_ANCESTORS {
            let why = format!("clones can be {MAX_ANCESTORS} deep; flatten this one first");
            return Err(Error::Refused(why));
        }
        let new = names.into_iter().map(|name| NewVolume { name, size, shared: false });
        let ids = self.create_volumes(new.collect(), Some(parent.volume.pool()))?.into_iter();
        self.forest.trees.extend(ids.clone().map(|id| (id, Tree::cloned_from(parent))));
        let snapshot = self.forest.tree_mut(parent.volume).snapshots.get_mut(&parent.snapshot);
        snapshot.expect("just found").clones.extend(ids);
        Ok(())
    }

    /// Does nothing to a volume that has no parent, or is being flattened already.
    pub(crate) fn begin_flattening(&mut self, id: VolumeId) -> Result<(), Error> {
        let Some(parent) = self.forest.ancestors(id).next() else { return Ok(()) };
        if self.flattening_of(id).is_none() {
            let size = self.forest.trees[&parent.volume].snapshots[&parent.snapshot].size;
            let limits = Limits { weight: FLATTENING_WEIGHT, ..Limits::default() };
            // Every copy writes the same bytes, so a silent gateway need not be ended to hand its work on.
            let (name, shared_since) = (self.flattening_name(id), Some(0));
            let export = Volume { name, size, limits, shared_since, ..Volume::default() };
            let export = self.catalogue.add_export(id, export)?;
            self.forest.flattening.insert(export, 0);
        }
        Ok(())
    }

    /// The holder of a flattening's `export` has copied everything below `done`.
    pub(crate) fn note_flattened(&mut self, export: VolumeId, done: u64) {
        let Some(known) = self.forest.flattening.get_mut(&export) else { return };
        *known = done.max(*known);
        let volume = self.catalogue.get(export).expect("a flattening is an export");
        let Some(clone) = volume.owner.filter(|_| done >= volume.size) else { return };
        self.note_rewrite(Rewrite::Flattened(clone));
        self.finish_flattening(clone, self.map.settings.format);
    }

    /// The cluster ran in `format`. In a restore that may be one that kept no originals.
    pub(crate) fn finish_flattening(&mut self, clone: VolumeId, format: Format) {
        let export = self.flattening_of(clone);
        let gives_up_lost = export.is_some_and(|it| self.forest.giving_up_lost.contains(&it));
        if format >= Format::NINE && !gives_up_lost {
            self.keep_original(clone);
        }
        if let Some(export) = export {
            // Another holder may still be copying, so the parent stays until every node refuses it.
            if self.catalogue.get(export).is_some_and(|it| it.holders.len() > 1) {
                self.forest.note_fence(export, self.step.epoch);
            }
            self.remove_export(export);
        }
        self.forest.tree_mut(clone).parent.as_mut().expect("it is a clone").is_copied = true;
        for member in self.forest.family(clone) {
            self.exports_of(member).into_iter().for_each(|id| self.revise(id));
        }
        self.settle(clone);
    }

    /// Deletes a volume with its snapshots. Their layers stay for as long as a clone reads them.
    pub(crate) fn delete_volume(&mut self, id: VolumeId) {
        if !self.forest.trees.contains_key(&id) {
            self.remove_export(id);
            return self.change(Change::DeleteVolume(id));
        }
        self.abandon_snapshot(id, "the volume was deleted meanwhile");
        self.withdraw_passes(id);
        self.exports_of(id).into_iter().for_each(|export| self.remove_export(export));
        let tree = self.forest.tree_mut(id);
        (tree.head, tree.has_garbage) = (None, true);
        self.settle(id);
        self.note_if_headless(id);
    }

    /// Nodes must not take the layers that a deleted volume gives up for merged ones.
    pub(crate) fn note_if_headless(&mut self, id: VolumeId) {
        let is_headless = self.forest.trees.get(&id).is_some_and(|tree| tree.head.is_none());
        if is_headless != self.map.cautions.headless.contains(&id) {
            self.change(Change::Caution(CautionChange::Headless(id, is_headless)));
        }
    }

    /// The volume's snapshots open on the same gateways as it does.
    pub(crate) fn pass_on_grant(&mut self, id: VolumeId) {
        let names = self.catalogue.get(id).and_then(|volume| volume.granted_to.clone());
        for export in self.exports_of(id) {
            self.catalogue.get_mut(export).expect("it is listed").granted_to.clone_from(&names);
            self.review_passes(export);
        }
    }

    /// After a restore, any volume may have layers that the backup does not list.
    pub(crate) fn adopt_lost_layers(&mut self) {
        self.doubt_backups();
        for id in self.catalogue.volume_ids().collect::<Vec<_>>() {
            self.abandon_snapshot(id, "the monitors were restored meanwhile");
            self.forest.trees.entry(id).or_insert_with(Tree::plain).adopt_lost_layers();
        }
    }

    pub(crate) fn remove_export(&mut self, id: VolumeId) {
        let export = self.catalogue.get(id).expect("it is in the catalogue");
        let (has_chunks, name) = (export.owner.is_none(), export.name.clone());
        for gateway in export.holders.keys().copied().collect::<Vec<_>>() {
            self.release(gateway, id);
        }
        self.end_readers(id, |_, _| true);
        self.catalogue.remove(id);
        self.tail.evicted.forget(id);
        self.bar_losers(&name, Changer::Other);
        self.ten.backups.snapshots.remove(&id);
        self.forest.flattening.remove(&id);
        self.forest.giving_up_lost.remove(&id);
        if !has_chunks {
            self.change(Change::DeleteVolume(id));
        }
    }

    /// Its holders must hear that its view has changed.
    pub(crate) fn revise(&mut self, id: VolumeId) {
        if let Some(volume) = self.catalogue.get_mut(id) {
            volume.revision += 1;
            self.forest.unsettled.insert(volume.owner.unwrap_or(id));
        }
    }

    pub(super) fn check_layer_numbers(&self, id: VolumeId) -> Result<(), Error> {
        if self.forest.trees.get(&id).is_some_and(|tree| tree.last_layer >= u32::MAX - 1) {
            return Err(Error::Refused("the volume has run out of layer numbers".into()));
        }
        Ok(())
    }
}
