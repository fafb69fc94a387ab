//! Starting again from a backup.
//!
//! The backup's acting sets may be long out of date, and trusting them would serve old or empty
//! copies and delete the good ones. So they are worked out anew from what the nodes hold. Every
//! member of a group's last acting set has every acknowledged write, and so has any complete copy
//! that is further on. If one of those members is among the inventories, the complete copy with the
//! highest position therefore has them all. Where that is [in doubt](hindsight), the group waits for a salvage.

mod hindsight;
mod pools;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use ballast_map::{
    COPIES, Change, Epoch, Format, Group, GroupId, Incarnation, LEAP, MAX_REWRITES, Members,
    NodeId, PoolId, Rewrite, Rewrites, VolumeId, VolumeSet,
};
use ballast_wire::control::Boot;
pub use ballast_wire::inventory::{Inventory, TopLayers};
use ballast_wire::{CopyState, Mark, Position};

use self::hindsight::Hindsight;
use super::replay::Missed;
use crate::state::members::nodes::Unaccounted;
use crate::state::{Command, Doubts, GatewayCommand, Proposal, State, Step};
use crate::{Config, StoredError};

const MAX_GROUP_BITS: u8 = 20;
/// As [`LEAP`], for counters that rise only with boots and orders. Format 7's restores leapt as far, and
/// the nodes' incarnations still count those.
pub(crate) const SHORT_LEAP: u64 = 1 << 32;

/// What an operator allows a restore to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// Nodes without an inventory are forgotten.
    pub forget_missing: bool,
    /// It goes on though it cannot know what every volume's layers have become.
    pub risk_wrong_data: bool,
    /// If it cannot know which snapshots have been deleted, it deletes them all.
    pub forget_snapshots: bool,
    /// A group of which no node has anything goes on empty.
    pub give_up_lost_groups: bool,
}

/// Why the monitors cannot be restored.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// The backup cannot be read.
    #[error(transparent)]
    Backup(#[from] StoredError),
    /// This node's data was written under other monitors.
    #[error(
        "the backup is of another cluster than the disk of {0}, or of another founding of it; \
         use the right backup, or leave that inventory out if the disk is the stranger"
    )]
    Foreign(String),
    /// This node had been removed when the backup was made.
    #[error("{0} was removed from the cluster before this backup; leave its inventory out")]
    Removed(String),
    /// These nodes are in the backup, and have given no inventory.
    #[error("there is no inventory of {}", .0.join(", "))]
    Missing(Vec<String>),
    /// This group would be lost.
    #[error(
        "no inventory has any copy of group {0}; add that of a node that has, or else \
         --give-up-lost-groups, which leaves holes in whichever volumes had data there"
    )]
    NoCopy(GroupId),
    /// The inventories are too few, repeat a node, or are another cluster's.
    #[error("the inventories must be of two or more different nodes, all in the backup's cluster")]
    Unfit,
    /// This node's file or disk is of another pool than the rest say.
    #[error(
        "the file of {0} names another pool than its disk was written in, or than the backup has it \
         in; correct `pool` in that file, and take its inventory again"
    )]
    OtherPool(String),
    /// This volume has been moved to a pool of which nothing is known.
    #[error(
        "{0} has been moved to a newer pool since the backup; add the inventories of that pool's \
         nodes. If its disks are lost, add those of blank nodes in three failure domains whose files \
         name it, and --give-up-lost-groups"
    )]
    UnknownPool(String),
    /// This pool's groups would have too few members.
    #[error(
        "there are too few inventories of pool {0}. If its disks are lost, add those of blank nodes \
         in three failure domains whose files name it, and --give-up-lost-groups"
    )]
    TooFewOfPool(String),
    /// The nodes have forgotten some of what has happened since the backup.
    #[error(
        "there have been more than {MAX_REWRITES} deletions, flattenings, rollbacks, resizes, \
         renames, and beginnings and ends of imports since this backup, so volumes could read wrong \
         bytes; use a later backup, or else --risk-wrong-data"
    )]
    TooOld,
    /// The nodes have forgotten which snapshots have been deleted since the backup.
    #[error(
        "every node's disk is too small to remember which snapshots have been deleted since this \
         backup; use a later backup, or else --forget-snapshots, which keeps only the volumes"
    )]
    SnapshotsUnknown,
    /// The cluster has run without knowing of this backup's snapshots, and may have written to them.
    #[error(
        "the cluster has run from an earlier backup since this one was made, so its snapshots could \
         read wrong bytes; use that backup or one made after it was restored, or else --risk-wrong-data"
    )]
    Overtaken,
}

impl State {
    /// The state from which the cluster goes on, if this one is a backup, and the new names of the
    /// volumes that were renamed since.
    pub fn restored(
        mut self,
        config: &Config,
        inventories: &[Inventory],
        options: RestoreOptions,
    ) -> Result<(Self, Vec<String>), RestoreError> {
        let own = self.checksum_key.fingerprint();
        if let Some(it) = inventories.iter().find(|it| it.founding.is_some() && it.founding != own)
        {
            return Err(RestoreError::Foreign(it.boot.name.clone()));
        }
        if let Some(it) = inventories.iter().find(|it| self.is_removed(it.node)) {
            return Err(RestoreError::Removed(it.boot.name.clone()));
        }
        let present: BTreeSet<NodeId> = inventories.iter().map(|it| it.node).collect();
        let missing = Vec::from_iter(self.nodes.keys().copied().filter(|id| !present.contains(id)));
        if !missing.is_empty() && !options.forget_missing {
            let names = missing.iter().map(|id| format!("{} (number {id})", self.nodes[id].name));
            return Err(RestoreError::Missing(names.collect()));
        }
        let are_snapshots_known =
            self.map.tally().is_completed_by(inventories.iter().map(|it| it.recall));
        let mut heard = Rewrites::default();
        inventories.iter().for_each(|inventory| heard.merge(&inventory.rewrites));
        let missed = Missed::by(&self, &heard);
        if !options.risk_wrong_data {
            missed.check_reach()?;
            if !are_snapshots_known && !options.forget_snapshots {
                return Err(RestoreError::SnapshotsUnknown);
            }
        }
        Arc::make_mut(&mut self.map).rewrites.merge(&heard);
        // A backup of format 7 or 8 has been brought into line, but still has its number.
        let are_names_unlisted = self.map.settings.format < Format::NINE
            && (inventories.iter().any(|it| it.last_volume > self.catalogue.last_id())
                || missed.rewrites.iter().any(|it| matches!(it, Rewrite::Renamed(_))));
        let given_up = self.map.settings.given_up;
        let hindsight = Hindsight::of(&self, inventories);
        let layered_since = self.layered_since(inventories);
        let leaps = self.leap(config, inventories);
        self.recall_moves(&missed.rewrites, leaps);
        self.adopt_layers_in_use(inventories, &missed.rewrites);
        let format =
            inventories.iter().map(|it| it.format).fold(self.map.settings.format, Ord::max);
        self.replay(&missed.rewrites, format);
        self.recall_rights(&missed.rewrites);
        self.recall_attachments(&missed, leaps);
        let forgets_all = options.forget_snapshots && !are_snapshots_known;
        let mut deleted = VolumeSet::default();
        deleted.extend(inventories.iter().flat_map(|it| it.deleted.iter()));
        // No snapshot can be deleted while an import builds on it.
        let bases =
            BTreeSet::from_iter(self.catalogue.after(None).filter_map(|it| it.import?.base));
        self.delete_snapshots(|id| (forgets_all && !bases.contains(&id)) || deleted.contains(id));
        self.finish_deleting_unknown_volumes(inventories, &deleted);
        let mut renamed = self.set_renamed_aside(&missed.rewrites);
        renamed.extend(self.set_unchecked_imports_aside(&missed));
        renamed.retain(|name| self.catalogue.find(name).is_ok());
        self.doubt_all_names(&missed.rewrites);
        self.raise_format(format.max(Format::OLDEST));
        self.recall_lost_names(&missed.rewrites, are_names_unlisted);
        missed.marks().into_iter().for_each(|it| self.note_rewrite(Rewrite::Restored(it)));
        self.cancel_leaves();
        if !missing.is_empty() {
            self.give_up_writes(None);
        }
        for id in missing {
            self.nodes.remove(&id);
            self.change(Change::Node(id, None));
        }
        // A salvage since the backup may have given their writes up.
        self.deposited = Default::default();
        // A domain may have started since any reboot that the backup has missed.
        self.gateways.values_mut().for_each(|gateway| gateway.machine_boot = None);
        self.cuts.clear();
        self.detours.clear();
        let old = inventories.iter().filter(|it| self.has_gone_back(it));
        let old: BTreeSet<_> = old.map(|it| it.node).collect();
        self.recall_pools(inventories);
        inventories.iter().for_each(|inventory| self.take_in(inventory));
        if self.nodes.len() != inventories.len() {
            return Err(RestoreError::Unfit);
        }
        if !inventories.is_empty() || !self.map.groups.is_empty() {
            for (pool, own) in self.sort_into_pools(inventories, options)? {
                self.find_groups(pool, &own, &old, &hindsight, options)?;
            }
        }
        self.tail.salvage.forget_remnants();
        // No gateway outlives a restore, so each flattening can keep its export.
        self.forest.flattening.values_mut().for_each(|done| *done = 0);
        if self.map.settings.given_up != given_up {
            self.fail_imports();
        }
        self.plan_groups();
        self.merge_forgotten_snapshots(layered_since);

        let ends = self.map.gateways.iter();
        let ends = ends.map(|(&id, &life)| Command::Gateway(id, life, GatewayCommand::End));
        self.apply(Proposal { unix_ms: config.unix_ms_at_zero, commands: ends.collect() });
        Ok((self, renamed))
    }

    /// From what the nodes have seen, too: the same backup may have been restored before. Returns
    /// how many restores there have been since it was made, counting this one.
    fn leap(&mut self, config: &Config, inventories: &[Inventory]) -> u64 {
        let incarnations = inventories.iter().map(|it| it.boot.mark.incarnation);
        let highest = incarnations.fold(self.last_incarnation, Ord::max);
        // One for this restore, and one for each other since the backup was made.
        let leaps = highest.0 / SHORT_LEAP - self.last_incarnation.0 / SHORT_LEAP + 1;
        self.last_incarnation.0 = highest.0 + SHORT_LEAP;
        let intervals = inventories.iter().flat_map(|it| &it.copies).map(|(_, last)| last.interval);
        let earlier = Epoch(self.map.epoch.0 + (leaps - 1).min(u8::MAX.into()) * LEAP);
        let epoch = Epoch(intervals.fold(earlier, Ord::max).0 + LEAP);
        inventories.iter().for_each(|it| self.catalogue.note_taken(it.last_volume));
        for _ in 0..leaps.min(u8::MAX.into()) {
            self.catalogue.skip_lost_ids();
            self.members.skip_lost_numbers();
        }
        // A guest that has stayed up remembers the revision at which it was served.
        for id in self.catalogue.volume_ids().collect::<Vec<_>>() {
            self.catalogue.get_mut(id).into_iter().for_each(|it| it.revision += leaps * SHORT_LEAP);
        }
        let known = std::mem::take(&mut self.monitors);
        self.start_at(epoch, config);
        // A configuration gives only a monitor's number and address.
        for (id, monitor) in &mut self.monitors {
            monitor.name = known.get(id).unwrap_or(monitor).name.clone();
        }
        for (id, monitor) in known.iter().filter(|(id, _)| !config.monitors.contains_key(id)) {
            self.retire_monitor(*id, &monitor.name);
        }
        (self.outdated_by, self.stamps) = Default::default();
        self.answers.note_restore(config.unix_ms_at_zero);
        self.step = Step { unix_ms: config.unix_ms_at_zero, epoch, ..Step::default() };
        self.step.homes_outdated = true;
        let heard = inventories.iter().map(|it| it.recall.until.restores().saturating_add(1));
        self.change_settings(|it| it.restores = heard.fold(it.restores + leaps, Ord::max));
        (0..leaps.min(u8::MAX.into())).for_each(|_| self.adopt_lost_layers());
        leaps
    }

    /// A volume that was made and `deleted` since the backup may have been freed on only some nodes.
    /// The others would keep it for ever, and a group's members would differ.
    fn finish_deleting_unknown_volumes(&mut self, inventories: &[Inventory], deleted: &VolumeSet) {
        for &id in inventories.iter().flat_map(|it| it.top_layers.0.keys()) {
            let is_known = self.catalogue.get(id).is_some()
                || self.forest.trees.contains_key(&id)
                || self.map.deleted.contains(id);
            // A higher number may yet be given to a new volume.
            if deleted.contains(id) && !is_known && id.number() <= self.catalogue.last_id() {
                self.change(Change::DeleteVolume(id));
            }
        }
    }

    /// The volumes that have written to layers which this backup does not know.
    fn layered_since(&self, inventories: &[Inventory]) -> BTreeSet<VolumeId> {
        let last_known = |id| self.forest.trees.get(id).map_or(0, |tree| tree.last_layer);
        let tops = inventories.iter().flat_map(|it| &it.top_layers.0);
        tops.filter(|&(id, top)| *top > last_known(id)).map(|(id, _)| *id).collect()
    }

    /// A merge cannot be undone, and a node may yet show that its inventory was out of date. So it
    /// waits until every acting member has taken the restored map.
    fn merge_forgotten_snapshots(&mut self, volumes: BTreeSet<VolumeId>) {
        for id in volumes {
            if self.catalogue.get(id).is_some() && self.forest.trees.contains_key(&id) {
                self.forest.note_fence(id, self.step.epoch);
                self.note_garbage(id);
            }
        }
    }

    /// A volume may have gained more layers since the backup than a leap allows for.
    fn adopt_layers_in_use(&mut self, inventories: &[Inventory], missed: &Rewrites) {
        let written = inventories.iter().flat_map(|it| it.top_layers.0.clone());
        let begun = missed.iter().filter_map(|rewrite| match rewrite {
            Rewrite::RolledBack { volume, layer, .. } => Some((volume, layer)),
            Rewrite::Import { volume, base, .. } => Some((volume, base?.top.saturating_add(1))),
            _ => None,
        });
        for (volume, layer) in written.chain(begun) {
            if let Some(tree) = self.forest.trees.get_mut(&volume)
                && layer > tree.last_layer
            {
                tree.adopt_layers_past(layer);
            }
        }
    }

    /// Whether the node's disk is older than it was when the backup was made.
    fn has_gone_back(&self, inventory: &Inventory) -> bool {
        self.nodes.get(&inventory.node).is_some_and(|it| inventory.boot.mark < it.progress.mark)
    }

    /// Any other disk is judged by its copies' positions, and not by what the backup remembers of it.
    fn take_in(&mut self, inventory: &Inventory) {
        if !self.has_gone_back(inventory)
            && let Some(node) = self.nodes.get_mut(&inventory.node)
        {
            (node.disk, node.progress.mark) = (inventory.boot.disk, Mark::default());
            node.lineage = None;
        }
        self.recall_node(inventory.node, &inventory.boot.name, inventory.serial);
        // An earlier release may have taken the inventory. The node's own boot is judged anew.
        let version = ballast_map::Version::THIS;
        self.boot_node(inventory.node, Boot { version, ..inventory.boot.clone() });
        if let Some(node) = self.nodes.get_mut(&inventory.node) {
            let next = Incarnation(inventory.boot.mark.incarnation.0 + 1);
            let epochs = inventory.seen.next()..self.step.epoch;
            node.unaccounted =
                Some(Unaccounted { incarnations: next..self.last_incarnation, epochs });
        }
    }

    fn find_groups(
        &mut self,
        pool: PoolId,
        inventories: &[Inventory],
        old: &BTreeSet<NodeId>,
        hindsight: &Hindsight,
        options: RestoreOptions,
    ) -> Result<(), RestoreError> {
        let bits = inventories.iter().map(|it| it.group_bits).max().unwrap_or(0);
        if bits > MAX_GROUP_BITS {
            return Err(RestoreError::Unfit);
        }
        while self.map.group_bits(pool) < bits {
            self.split(pool, self.map.groups.of(pool).len());
        }
        let mut holders = vec![Vec::new(); self.map.groups.of(pool).len()];
        let mut with_remnants = vec![Vec::new(); self.map.groups.of(pool).len()];
        for Inventory { node, group_bits, copies, remnants, .. } in inventories {
            // A node that missed a split holds each of the group's children.
            let children = |group: GroupId| {
                (group.number() as usize..self.map.groups.of(pool).len()).step_by(1 << group_bits)
            };
            let (outdated, copies) =
                copies.split_at(if old.contains(node) { copies.len() } else { 0 });
            for &(group, last) in copies {
                children(group).for_each(|at| holders[at].push((Reverse(last), *node)));
            }
            let outdated =
                outdated.iter().map(|&(group, last)| (group, CopyState::Incomplete, last));
            for (group, state, commit) in remnants.iter().copied().chain(outdated) {
                let remnant = (state == CopyState::Unfinished, Reverse(commit), *node);
                children(group).for_each(|at| with_remnants[at].push(remnant));
            }
        }
        let mut stranded = BTreeSet::new();
        for (id, (mut holders, mut remnants)) in
            pool.groups().zip(holders.into_iter().zip(with_remnants))
        {
            holders.sort_unstable();
            if !hindsight.may_trust(id, &holders) {
                remnants.extend(holders.drain(..).map(|(last, node)| (false, last, node)));
            }
            // A copy that is behind may have the only good bytes of some block. Planning strikes
            // off those for which the group has another place.
            let mut former_holders: Vec<_> = holders.iter().map(|(_, node)| *node).collect();
            let mut ranked = Members::new();
            // If no complete copy has all that was committed, the group waits for `node salvage`.
            remnants.retain(|(_, commit, _)| holders.first().is_none_or(|(last, _)| commit < last));
            if let Some(&(.., furthest)) = remnants.iter().min_by_key(|(_, commit, _)| *commit) {
                former_holders.extend(remnants.iter().map(|(.., node)| *node));
                remnants.extend(holders.first().map(|&(last, node)| (false, last, node)));
                remnants.sort_unstable();
                ranked.extend(remnants.iter().take(COPIES).map(|(.., node)| *node));
                // The furthest shows the other member that it is behind.
                let members = [furthest].into_iter().chain(ranked.clone());
                holders = members.map(|node| (Reverse(Position::ZERO), node)).collect();
            } else if holders.is_empty() && options.give_up_lost_groups {
                // A member that has no log begins with an empty one.
                let in_turn = inventories.iter().cycle().skip(id.0 as usize % inventories.len());
                holders.extend(
                    in_turn
                        .take(COPIES.min(inventories.len()))
                        .map(|it| (Reverse(Position::ZERO), it.node)),
                );
                self.give_up_writes(None);
            }
            let everyone = inventories.iter().map(|it| it.node);
            let domain = |node| self.nodes.get(&node).map(|node| self.domain_of(node));
            let (mut acting, mut stale) =
                choose_members(holders, everyone, domain).ok_or(RestoreError::NoCopy(id))?;
            if !ranked.is_empty() {
                // A place is left for whichever node is salvaged.
                acting.truncate(COPIES - 1);
                stale = acting.clone();
                stranded.extend(acting.iter().chain(&ranked).copied());
            }
            self.doubts[id.0 as usize] =
                Doubts { stale, unproved: acting.clone(), remnants: ranked, ..Doubts::default() };
            let home = self.map.groups[id.0 as usize].home.clone();
            let interval = self.step.epoch;
            let group = Group { home, acting, former_holders, interval, ..Group::default() };
            self.change(Change::Group(id, group));
        }
        for it in inventories.iter().filter(|it| stranded.contains(&it.node)) {
            self.node_mut(it.node).note_stranded(it.boot.mark.incarnation);
        }
        Ok(())
    }
}

/// The copies that are furthest on, one in each failure domain. If there is only one, also a second
/// member, which is stale. Of equals, the earlier are preferred.
fn choose_members<Domain: PartialEq>(
    mut holders: Vec<(Reverse<Position>, NodeId)>,
    everyone: impl Iterator<Item = NodeId>,
    domain: impl Fn(NodeId) -> Domain,
) -> Option<(Members, Members)> {
    holders.sort_by_key(|(last, _)| *last);
    let (best, first) = *holders.first()?;
    let (mut acting, mut stale) = (Members::new(), Members::new());
    for &(_, node) in holders.iter().take_while(|(last, _)| *last == best) {
        if !acting.is_full() && acting.iter().all(|other| domain(*other) != domain(node)) {
            acting.push(node);
        }
    }
    if acting.len() == 1 {
        let others = holders.iter().map(|(_, node)| *node).chain(everyone);
        let others = others.filter(|node| *node != first);
        stale.push(others.min_by_key(|node| domain(*node) == domain(first))?);
        acting.push(stale[0]);
    }
    Some((acting, stale))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ballast_map::{ClusterId, Format, LayerSet, MonitorId, Recall, VolumeId};

    use super::*;
    use crate::admin::{ImportStep, Key, NewVolume, NodeOrder, Order, SnapshotOrder, VolumeOrder};
    use crate::state::tests::boot_of;

    mod attachments;
    mod deletions;
    mod doubts;
    mod forks;
    mod histories;
    mod originals;
    mod rights;
    mod salvage;
    mod sharers;

    const FORMAT: Format = Format::OLDEST;

    /// The same tests once more, after `upgrade finish`.
    #[path = "."]
    #[expect(clippy::duplicate_mod)]
    mod in_the_newest_format {
        use super::*;

        mod attachments;
        mod deletions;
        mod doubts;
        mod forks;
        mod originals;
        mod rights;
        mod salvage;
        mod sharers;

        const FORMAT: Format = Format::NEWEST;

        fn cluster() -> State {
            let mut state = super::cluster();
            give(&mut state, [Order::RaiseFormat { format: FORMAT, without: Vec::new() }]);
            assert!(state.has_format_10());
            state
        }
    }

    /// A founded cluster of three nodes, with the volumes `a` and `b` of 1 MiB.
    fn cluster() -> State {
        let mut state = State::default();
        let boot = |id| Command::Boot(id, Box::new(boot_of(id, Mark::default(), 1)));
        let commands = (0..3).map(NodeId).map(boot).chain([Command::Found]).collect();
        state.apply(Proposal { unix_ms: 0, commands });
        let new = |name: &str| NewVolume { name: name.into(), size: 1 << 20, shared: false };
        give(&mut state, [Order::CreateVolumes(vec![new("a"), new("b")])]);
        state
    }

    /// All in one entry.
    fn give(state: &mut State, orders: impl IntoIterator<Item = Order>) {
        let keys = (0..).map(|number| Key::dated(state.entries, number));
        let commands =
            keys.zip(orders).map(|(key, order)| Command::Order(key, order, None)).collect();
        state.apply(Proposal { unix_ms: 0, commands });
    }

    fn change(name: &str, order: VolumeOrder) -> Order {
        Order::Volume { name: name.into(), order }
    }

    fn snapshot(volume: &str, name: &str, order: SnapshotOrder) -> Order {
        Order::Snapshot { volume: volume.into(), name: name.into(), order }
    }

    /// With the inventories of nodes that have followed the cluster as far as `last`.
    fn restore(backup: State, last: &State) -> Result<(State, Vec<String>), RestoreError> {
        restore_with(backup, last, RestoreOptions::default())
    }

    fn restore_with(
        backup: State,
        last: &State,
        options: RestoreOptions,
    ) -> Result<(State, Vec<String>), RestoreError> {
        restore_from(backup, &inventories(last), options)
    }

    fn inventories(last: &State) -> Vec<Inventory> {
        let inventory = |&node| Inventory {
            pool: None,
            cluster: ClusterId(1),
            founding: last.checksum_key.fingerprint(),
            node,
            boot: boot_of(node, Mark::default(), 2),
            format: last.map.settings.format,
            group_bits: last.map.group_bits(PoolId::DEFAULT),
            copies: last.map.all_groups().map(|(id, _)| (id, Position::default())).collect(),
            remnants: Vec::new(),
            rewrites: last.map.rewrites.clone(),
            deleted: last.map.deleted.runs().collect(),
            recall: Recall { after: Default::default(), until: last.map.tally() },
            seen: last.map.epoch,
            last_volume: last.reach().volume,
            top_layers: TopLayers::default(),
            serial: None,
            has_blank_copies: false,
        };
        last.nodes.keys().map(inventory).collect()
    }

    fn restore_from(
        backup: State,
        inventories: &[Inventory],
        options: RestoreOptions,
    ) -> Result<(State, Vec<String>), RestoreError> {
        let config = Config {
            id: MonitorId(1),
            monitors: Default::default(),
            seed: [0; 32],
            marker: None,
            unix_ms_at_zero: 0,
            founding: Default::default(),
        };
        let inventories = Inventory::gather(inventories.iter().cloned().map(Ok::<_, ()>)).unwrap();
        backup.restored(&config, &inventories, options)
    }

    /// No node has a complete copy of the first two groups, but for those that `change` gives one.
    fn restore_without_two_groups(change: impl FnOnce(&mut [Inventory])) -> State {
        let mut inventories = inventories(&cluster());
        inventories.iter_mut().for_each(|it| it.copies.retain(|(group, _)| group.0 > 1));
        change(&mut inventories);
        restore_from(cluster(), &inventories, RestoreOptions::default()).unwrap().0
    }

    fn at(sequence: u64) -> Position {
        Position { interval: Epoch(1), sequence }
    }

    #[test]
    fn a_salvage_leaves_the_groups_of_which_another_node_has_more() {
        let mut state = restore_without_two_groups(|all| {
            all[0].remnants.push((GroupId(0), CopyState::Incomplete, at(5)));
            all[1].remnants.push((GroupId(1), CopyState::Incomplete, at(5)));
        });
        let name = state.name_of(NodeId(0).into());
        assert!(state.map.groups[1].acting.contains(&NodeId(0)));
        give(&mut state, [Order::Node { name, order: NodeOrder::Salvage }]);
        assert_eq!(Vec::from_iter(state.stranded().map(|(id, _)| id)), [GroupId(1)]);
    }

    #[test]
    fn and_those_that_had_dropped_it_as_stale() {
        let mut state = cluster();
        let [node, one, other] = [0, 1, 2].map(NodeId);
        for (at, acting) in [[node, one], [one, other]].into_iter().enumerate() {
            let acting = Members::from_iter(acting);
            state.doubts[at].stale = acting.clone();
            let mut group = Group { acting, ..state.map.groups[at].clone() };
            group.pin();
            state.change(Change::Group(GroupId(at.try_into().unwrap()), group));
        }
        state.doubts[1].dropped_stale = Some(node);
        let name = state.name_of(node.into());
        give(&mut state, [Order::Node { name, order: NodeOrder::Salvage }]);
        assert_eq!(Vec::from_iter(state.stranded().map(|(id, _)| id)), [GroupId(1)]);
    }

    const FOUND: Mark = Mark { incarnation: Incarnation(50), records: 9 };

    /// Node 2 has the better remnant of both groups, and node 0 the worse.
    fn restore_with_two_remnants(backup: State) -> State {
        let mut all = inventories(&cluster());
        for (inventory, sequence) in all.iter_mut().zip([3, 0, 5]) {
            inventory.boot.mark = FOUND;
            inventory.copies.retain(|(group, _)| group.0 > 1);
            let remnants = [0, 1].map(|id| (GroupId(id), CopyState::Incomplete, at(sequence)));
            inventory.remnants.extend(remnants.into_iter().filter(|_| sequence > 0));
        }
        restore_from(backup, &all, RestoreOptions::default()).unwrap().0
    }

    fn boot(state: &mut State, node: NodeId, mark: Mark) {
        let boot = Box::new(boot_of(node, mark, 100 + state.entries));
        state.apply(Proposal { unix_ms: 0, commands: vec![Command::Boot(node, boot)] });
    }

    #[test]
    fn a_disk_that_is_put_back_after_the_restore_is_the_best() {
        let mut state = restore_with_two_remnants(cluster());
        boot(&mut state, NodeId(0), FOUND);
        assert_eq!(state.best_remnant(GroupId(0)), Some(NodeId(2)));
        boot(&mut state, NodeId(0), Mark { incarnation: Incarnation(40), ..FOUND });
        assert_eq!(state.best_remnant(GroupId(0)), Some(NodeId(0)));
    }

    #[test]
    fn but_not_once_its_node_has_caught_up() {
        let mut state = restore_with_two_remnants(cluster());
        boot(&mut state, NodeId(0), FOUND);
        state.doubts.iter_mut().for_each(|doubts| *doubts = doubts.settled());
        boot(&mut state, NodeId(0), Mark { incarnation: Incarnation(40), ..FOUND });
        assert!(!state.nodes[&NodeId(0)].is_put_back);
    }

    #[test]
    fn a_node_that_was_blank_in_the_backup_can_be_the_best() {
        let mut backup = cluster();
        backup.node_mut(NodeId(2)).stale_as = ballast_wire::control::DiskAge::Blank;
        backup.doubts[0].dropped_stale = Some(NodeId(2));
        assert_eq!(restore_with_two_remnants(backup).best_remnant(GroupId(0)), Some(NodeId(2)));
    }

    #[test]
    fn the_order_of_remnants_outlasts_a_salvage_that_is_not_carried_out() {
        let mut state = restore_with_two_remnants(cluster());
        let name = state.name_of(NodeId(2).into());
        give(&mut state, [Order::Node { name, order: NodeOrder::Salvage }]);
        assert_eq!(state.best_remnant(GroupId(0)), Some(NodeId(2)));
    }

    #[test]
    fn an_old_copy_is_better_than_one_that_is_behind_it_and_an_unfinished_one_is_not() {
        let state = restore_without_two_groups(|all| {
            all[0].copies.extend([0, 1].map(|group| (GroupId(group), at(3))));
            all[2].remnants.push((GroupId(0), CopyState::Incomplete, at(5)));
            all[2].remnants.push((GroupId(1), CopyState::Unfinished, at(5)));
        });
        assert_eq!(state.stranded().count(), 2);
        let best = [0, 1].map(|group| state.best_remnant(GroupId(group)));
        assert_eq!(best, [Some(NodeId(2)), Some(NodeId(0))]);
    }

    #[test]
    fn a_name_that_has_passed_to_another_volume_opens_neither() {
        let (backup, mut state) = (cluster(), cluster());
        let rename = |old, new: &str| change(old, VolumeOrder::Rename(new.into()));
        give(&mut state, [rename("a", "old"), rename("b", "a")]);
        let (restored, renamed) = restore(backup, &state).unwrap();
        let names: Vec<_> = restored.catalogue.all().map(|volume| volume.name.clone()).collect();
        assert_eq!(names, ["a.renamed-1", "b.renamed-2"]);
        assert_eq!(names, renamed);
    }

    #[test]
    fn a_volume_keeps_the_size_that_a_resize_or_a_rollback_last_gave_it() {
        let mut state = cluster();
        give(&mut state, [snapshot("b", "small", SnapshotOrder::Create)]);
        give(&mut state, [change("b", VolumeOrder::Resize(2 << 20))]);
        let backup = state.clone();
        let grow = |name| change(name, VolumeOrder::Resize(3 << 20));
        give(&mut state, [grow("a"), grow("b"), snapshot("b", "small", SnapshotOrder::Rollback)]);
        let (restored, _) = restore(backup, &state).unwrap();
        let sizes = ["a", "b"].map(|name| restored.catalogue.find(name).unwrap().1.size);
        assert_eq!(sizes, [3 << 20, 1 << 20]);
    }

    #[test]
    fn a_volume_opens_only_if_its_last_import_is_over_whatever_the_backup_knows() {
        let import = |volume: &str, step| Order::Import { volume: volume.into(), token: 7, step };
        let begin = |state: &State| {
            let base = state.find_snapshot("a", "base").unwrap().1.0;
            import("a", ImportStep::Begin { base, uses: state.catalogue.find("a").unwrap().1.uses })
        };
        let remedy = |backup: &State, last: &State, name| {
            let (restored, _) = restore(backup.clone(), last).unwrap();
            let (_, volume) = restored.catalogue.find(name).unwrap();
            assert_eq!(volume.admits(None).is_ok(), volume.import.is_none());
            restored.import_remedy(volume)
        };
        let mut state = cluster();
        give(&mut state, [snapshot("a", "base", SnapshotOrder::Create)]);
        let before = state.clone();
        give(&mut state, [begin(&before), import("c", ImportStep::Create { size: 512 })]);
        let during = state.clone();
        assert_eq!(remedy(&before, &during, "a").unwrap(), "ballast snapshot rollback a@base");
        assert_eq!(remedy(&during, &during, "c").unwrap(), "ballast volume delete c");

        let rollback = snapshot("a", "base", SnapshotOrder::Rollback);
        give(&mut state, [rollback.clone(), import("c", ImportStep::Finish(None))]);
        let again = [begin(&state), rollback];
        for orders in [&[], &again[..]] {
            give(&mut state, orders.to_vec());
            for (backup, name) in [(&before, "a"), (&during, "a"), (&during, "c")] {
                assert_eq!(remedy(backup, &state, name), None);
            }
        }
    }

    /// Begins an increment on `a@base` that makes the volume larger. Returns what the base reads.
    fn begin_increment(state: &mut State) -> (LayerSet, u64) {
        let import = |step| Order::Import { volume: "a".into(), token: 7, step };
        let uses = state.catalogue.find("a").unwrap().1.uses;
        let (_, id, base) = state.find_snapshot("a", "base").unwrap();
        let reads = (base.layers.clone(), base.size);
        let steps = [ImportStep::Begin { base: id.0, uses }, ImportStep::Resize(9 << 20)];
        give(state, steps.map(import));
        reads
    }

    /// `a` must be closed, and following the advice must open it as `base`.
    fn assert_goes_back(mut state: State, (layers, size): &(LayerSet, u64)) {
        let (id, volume) = state.catalogue.find("a").unwrap();
        assert!(volume.admits(None).is_err());
        let remedy = state.import_remedy(volume).unwrap();
        let name = remedy.strip_prefix("ballast snapshot rollback a@").unwrap();
        assert_eq!(state.find_snapshot("a", name).unwrap().2.layers, *layers);
        if let Some(plan) = state.forest.plans.get(&id) {
            assert_eq!(layers.without(&plan.dead), *layers);
            let is_whole =
                |run: &LayerSet| [run, &LayerSet::default()].contains(&&run.without(layers));
            assert!(plan.runs.iter().all(is_whole), "the import's writes are merged into it");
        }
        give(&mut state, [snapshot("a", name, SnapshotOrder::Rollback)]);
        let (_, volume) = state.catalogue.find("a").unwrap();
        assert_eq!((volume.admits(None), volume.size), (Ok(()), *size));
    }

    #[test]
    fn an_unfinished_increment_can_be_undone_though_the_backup_is_older_than_its_base() {
        let [create, rollback] = [SnapshotOrder::Create, SnapshotOrder::Rollback]
            .map(|order| move |name| snapshot("a", name, order.clone()));
        for history in [
            vec![create("base")],
            vec![create("old"), change("a", VolumeOrder::Resize(2 << 20)), create("base")],
            vec![create("old"), create("other"), rollback("old"), create("base")],
            // The volume reads as a snapshot that is on another branch.
            vec![create("old"), create("base"), rollback("old")],
        ] {
            let (mut state, mut backups) = (cluster(), Vec::new());
            for order in history {
                backups.push(state.clone());
                give(&mut state, [order]);
            }
            let base = begin_increment(&mut state);
            for backup in backups {
                let (restored, _) = restore(backup.clone(), &state).unwrap();
                assert_goes_back(restore(backup, &restored).unwrap().0, &base);
                assert_goes_back(restored, &base);
            }
        }
    }

    #[test]
    fn and_though_the_restore_forgets_every_other_snapshot() {
        let mut state = cluster();
        give(&mut state, ["gone", "base"].map(|name| snapshot("a", name, SnapshotOrder::Create)));
        let backup = state.clone();
        give(&mut state, [snapshot("a", "gone", SnapshotOrder::Delete)]);
        let base = begin_increment(&mut state);
        let mut inventories = inventories(&state);
        inventories.iter_mut().for_each(|it| forget_until(it, &state));
        let options = RestoreOptions { forget_snapshots: true, ..RestoreOptions::default() };
        let (restored, _) = restore_from(backup, &inventories, options).unwrap();
        assert!(restored.find_snapshot("a", "gone").is_err());
        assert_goes_back(restored, &base);
    }

    #[test]
    fn a_node_whose_copy_is_behind_stays_a_holder_though_the_backup_knows_of_none() {
        let mut backup = cluster();
        let boot = Command::Boot(NodeId(3), Box::new(boot_of(NodeId(3), Mark::default(), 1)));
        backup.apply(Proposal { unix_ms: 0, commands: vec![boot] });
        let behind = |inventory: &mut Inventory| {
            for (group, last) in &mut inventory.copies {
                let home = &backup.map.groups[group.0 as usize].home;
                last.sequence = u64::from(home.contains(&inventory.node));
            }
        };
        let mut inventories = inventories(&backup);
        inventories.iter_mut().for_each(behind);
        let (restored, _) = restore_from(backup, &inventories, RestoreOptions::default()).unwrap();
        for (id, group) in restored.map.all_groups() {
            assert!((0..4).all(|node| group.informs(NodeId(node))), "group {id} is {group:?}");
        }
    }

    #[test]
    fn writes_that_were_given_up_since_the_backup_stay_so() {
        let (backup, mut state) = (cluster(), cluster());
        state.apply(Proposal {
            unix_ms: 0,
            commands: vec![Command::Node(
                NodeId(0),
                state.incarnation_of(NodeId(0)).unwrap(),
                crate::state::NodeCommand::Down { reason: String::new() },
            )],
        });
        let name = state.name_of(NodeId(0).into());
        give(&mut state, [Order::Node { name, order: NodeOrder::DeclareLost }]);
        assert!(state.map.epoch > backup.map.settings.given_up);
        let (restored, _) = restore(backup, &state).unwrap();
        assert_eq!(restored.map.settings.given_up, state.map.epoch);
    }

    #[test]
    fn a_volumes_revision_does_not_go_back() {
        let (backup, mut state) = (cluster(), cluster());
        give(&mut state, [true, false, true].map(|it| change("a", VolumeOrder::Share(it))));
        let (restored, _) = restore(backup, &state).unwrap();
        let revision = |state: &State| state.catalogue.find("a").unwrap().1.revision;
        assert!(revision(&restored) > revision(&state));
    }

    #[test]
    fn gateways_proofs_are_void_only_if_a_node_is_forgotten() {
        let backup = cluster();
        let options = RestoreOptions { forget_missing: true, ..RestoreOptions::default() };
        let are_void = |nodes| {
            let restored = restore_from(backup.clone(), &inventories(&backup)[..nodes], options);
            restored.unwrap().0.map.settings.given_up != backup.map.settings.given_up
        };
        assert_eq!([3, 2].map(are_void), [false, true]);
    }

    #[test]
    fn a_restore_keeps_no_deposit_since_a_salvage_may_have_voided_it() {
        let mut backup = cluster();
        let (map, group, acknowledged) = (backup.map.clone(), GroupId(0), Default::default());
        let (given_up, node) = (map.settings.given_up, map.groups[0].primary());
        let pass = backup.key.proof_of_commit(
            given_up,
            group,
            map.group_bits(PoolId::DEFAULT),
            acknowledged,
        );
        backup.deposit(vec![ballast_wire::old_disks::Proof { group, acknowledged, pass }]);
        assert_eq!(backup.deposits_for(node).len(), 1);
        assert_eq!(restore(backup.clone(), &backup).unwrap().0.deposits_for(node), []);
    }

    #[test]
    fn the_format_is_never_lowered_beneath_that_of_a_disk() {
        let (backup, mut state) = (cluster(), cluster());
        let format = Format(Format::NEWEST.0 + 1);
        give(&mut state, [Order::RaiseFormat { format, without: Vec::new() }]);
        assert_eq!(restore(backup, &state).unwrap().0.map.settings.format, format);
    }

    /// A backup of 10,000 volumes with two snapshots each, and the state once every `step`th volume
    /// has lost its older one.
    fn after_rotation(step: usize) -> (State, State) {
        let mut state = cluster();
        let names: Vec<_> = (0..10_000).map(|number| format!("v{number}")).collect();
        let new = |name: &String| NewVolume { name: name.clone(), size: 1 << 20, shared: false };
        give(&mut state, [Order::CreateVolumes(names.iter().map(new).collect())]);
        for day in ["monday", "tuesday"] {
            give(&mut state, names.iter().map(|name| snapshot(name, day, SnapshotOrder::Create)));
        }
        let (backup, rotated) = (state.clone(), names.iter().step_by(step));
        give(&mut state, rotated.map(|name| snapshot(name, "monday", SnapshotOrder::Delete)));
        (backup, state)
    }

    #[test]
    fn a_backup_outlasts_a_night_of_deleting_snapshots() {
        let (backup, state) = after_rotation(1);
        let (restored, _) = restore(backup, &state).unwrap();
        assert_eq!(restored.catalogue.export_count(), 10_000);
        assert!(restored.find_snapshot("v0", "tuesday").is_ok());
    }

    fn forget_until(inventory: &mut Inventory, then: &State) {
        let ids = inventory.deleted.iter().flatten().map(VolumeId);
        let later: VolumeSet = ids.filter(|id| !then.map.deleted.contains(*id)).collect();
        (inventory.deleted, inventory.recall.after) = (later.runs().collect(), then.map.tally());
    }

    /// Each of three disks has heard of so many deletions, and has forgotten so many of those.
    #[test]
    fn the_backup_or_another_disk_speaks_for_one_that_has_forgotten() {
        let (mut state, names) = (cluster(), ["s0", "s1", "s2", "s3"]);
        give(&mut state, names.map(|name| snapshot("a", name, SnapshotOrder::Create)));
        let mut states = vec![state.clone()];
        for name in &names[..3] {
            give(&mut state, [snapshot("a", name, SnapshotOrder::Delete)]);
            states.push(state.clone());
        }
        let disks: Vec<_> = (0..4).flat_map(|heard| (0..=heard).map(move |it| it..heard)).collect();
        for case in 0..4000 {
            let (backup, knows) = (case / 1000, [1, 10, 100].map(|it| &disks[case / it % 10]));
            let inventories = [0, 1, 2].map(|node| {
                let mut inventory = inventories(&states[knows[node].end]).swap_remove(node);
                forget_until(&mut inventory, &states[knows[node].start]);
                inventory
            });
            let gone = knows.iter().map(|it| it.end).fold(backup, Ord::max);
            let is_known = (backup..gone).all(|one| knows.iter().any(|it| it.contains(&one)));
            let restored = restore_from(states[backup].clone(), &inventories, Default::default());
            let left = restored.map(|it| names.map(|name| it.0.find_snapshot("a", name).is_ok()));
            let expected = is_known.then(|| [0, 1, 2, 3].map(|it| it >= gone));
            assert_eq!(left.ok(), expected, "a backup after {backup}, and disks with {knows:?}");
        }
    }

    #[test]
    fn a_restore_raises_the_tally_though_it_forgets_some_deletions() {
        let (backup, mut state) = (cluster(), cluster());
        let orders = [SnapshotOrder::Create, SnapshotOrder::Delete];
        orders.into_iter().for_each(|order| give(&mut state, [snapshot("a", "brief", order)]));
        assert!(restore(backup, &state).unwrap().0.map.tally() > state.map.tally());
    }

    #[test]
    fn the_volumes_outlast_deletions_that_every_disk_is_too_small_to_remember() {
        let (backup, state) = after_rotation(2);
        let mut inventories = inventories(&state);
        inventories.iter_mut().for_each(|it| forget_until(it, &state));
        let refusal = restore_from(backup.clone(), &inventories, RestoreOptions::default());
        assert!(matches!(refusal, Err(RestoreError::SnapshotsUnknown)));
        let options = RestoreOptions { forget_snapshots: true, ..RestoreOptions::default() };
        let (restored, _) = restore_from(backup, &inventories, options).unwrap();
        assert_eq!((restored.catalogue.count(), restored.catalogue.export_count()), (10_002, 0));
    }

    #[test]
    fn a_backup_outlasts_a_night_in_which_only_every_other_volume_loses_one() {
        let (backup, mut state) = after_rotation(2);
        // So many more, and so scattered, once made the nodes forget.
        for number in (100_000..).step_by(1000).take(60_000) {
            state.change(Change::DeleteVolume(VolumeId(number)));
        }
        let (restored, _) = restore(backup, &state).unwrap();
        assert_eq!(restored.catalogue.export_count(), 15_000);
        let kept = ["v0", "v1"].map(|name| restored.find_snapshot(name, "monday").is_ok());
        assert_eq!(kept, [false, true]);
    }

    /// Hourly snapshots of 60,000 volumes spend more numbers in twelve days than a restore skips.
    #[test]
    fn no_number_is_given_twice_however_many_have_been_since_the_backup() {
        let (backup, mut state) = (cluster(), cluster());
        state.catalogue.skip_lost_ids();
        let orders = [SnapshotOrder::Create, SnapshotOrder::Delete];
        orders.into_iter().for_each(|order| give(&mut state, [snapshot("a", "old", order)]));
        let (mut restored, _) = restore(backup, &state).unwrap();
        assert!(!restored.has_forgotten(state.reach()), "the first node would stop the monitors");

        give(&mut restored, [snapshot("a", "new", SnapshotOrder::Create)]);
        let (again, _) = restore(restored, &state).unwrap();
        assert!(again.find_snapshot("a", "new").is_ok(), "it passed for the one that was deleted");
    }

    /// `a` has been written since, and `b` only rolled back. A snapshot a second does this in 25 days.
    #[test]
    fn a_volume_reads_its_latest_layer_however_many_it_has_gained_since_the_backup() {
        let mut state = cluster();
        give(&mut state, ["a", "b"].map(|name| snapshot(name, "old", SnapshotOrder::Create)));
        let backup = state.clone();
        (0..2).for_each(|_| state.adopt_lost_layers());
        give(&mut state, [snapshot("b", "old", SnapshotOrder::Rollback)]);
        let [a, b] = ["a", "b"].map(|name| state.catalogue.find(name).unwrap().0);
        let top = |id| state.forest.trees[&id].last_layer;
        let mut inventories = inventories(&state);
        inventories[1].top_layers.extend([(a, top(a)), (a, 1)]);
        inventories[2].top_layers.extend([(a, 1), (b, 1)]);
        let (restored, _) = restore_from(backup, &inventories, Default::default()).unwrap();
        let reads = |id, layer| restored.forest.trees[&id].head.as_ref().unwrap().contains(layer);
        assert!(reads(a, top(a)) && reads(a, 1), "it has lost its latest writes");
        assert!(reads(b, top(b)) && !reads(b, 1), "its rollback has been undone");
    }

    #[test]
    fn and_though_it_has_nearly_run_out_of_layers() {
        let mut state = cluster();
        (0..4095).for_each(|_| state.adopt_lost_layers());
        let (backup, a) = (state.clone(), state.catalogue.find("a").unwrap().0);
        give(&mut state, [snapshot("a", "later", SnapshotOrder::Create)]);
        let (restored, _) = restore(backup, &state).unwrap();
        let head = restored.forest.trees[&a].head.as_ref().unwrap();
        assert!(head.contains(state.forest.trees[&a].last_layer), "it has lost its latest writes");
    }

    #[test]
    fn forgotten_snapshots_are_merged_once_the_restored_map_has_spread() {
        let (backup, mut state) = (cluster(), cluster());
        give(&mut state, [snapshot("a", "later", SnapshotOrder::Create)]);
        let [a, b] = ["a", "b"].map(|name| state.catalogue.find(name).unwrap().0);
        let mut inventories = inventories(&state);
        inventories[1].top_layers.extend([(a, 1), (b, 0)]);
        let (mut restored, _) = restore_from(backup, &inventories, Default::default()).unwrap();
        assert!(restored.forest.unsettled.contains(&a) && !restored.can_settle(a));
        restored.forest.spread = restored.map.epoch;
        [a, b].into_iter().for_each(|id| restored.settle(id));
        assert_eq!(Vec::from_iter(restored.forest.plans.keys()), [&a]);
        let plan = &restored.forest.plans[&a];
        assert!(plan.dead.top().is_none() && plan.runs[0].contains(0) && plan.runs[0].contains(1));
    }

    /// Restores are the quickest way to spend numbers, and years of snapshots are another.
    #[test]
    fn a_cluster_of_two_volumes_can_make_a_third_whatever_its_past() {
        let mut state = cluster();
        (0..1_000_000).for_each(|_| state.catalogue.skip_lost_ids());
        let new = NewVolume { name: "c".into(), size: 1 << 20, shared: false };
        state.catalogue.create(vec![new]).unwrap();
    }

    #[test]
    fn an_order_that_needs_a_number_when_none_is_left_is_refused_and_changes_nothing() {
        let mut state = cluster();
        give(&mut state, [snapshot("a", "s", SnapshotOrder::Create)]);
        give(&mut state, [snapshot("a", "s", SnapshotOrder::Clone(vec!["clone".into()]))]);
        (0..1 << 24).for_each(|_| state.catalogue.skip_lost_ids());
        let contents = |it: &State| format!("{:?}", (&it.map, &it.catalogue, &it.forest));
        let new = NewVolume { name: "c".into(), size: 1 << 20, shared: false };
        for order in [
            Order::CreateVolumes(vec![new]),
            snapshot("a", "t", SnapshotOrder::Create),
            snapshot("a", "s", SnapshotOrder::Clone(vec!["c".into()])),
            change("clone", VolumeOrder::Flatten),
        ] {
            let (before, key) = (contents(&state), Key::dated(state.entries, 0));
            give(&mut state, [order.clone()]);
            let answer = format!("{:?}", state.answers.fate_of(0, key, &order));
            assert!(answer.contains("out of volume numbers"), "{answer}");
            assert!(contents(&state) == before, "{order:?} has left a trace");
        }
        let (restored, _) = restore(state.clone(), &state).unwrap();
        assert!(restored.find_snapshot("a", "s").is_ok() && restored.catalogue.count() == 3);
    }

    fn choose(holders: &[(u64, u64, u32)]) -> Option<[Vec<u32>; 2]> {
        let holder = |&(interval, sequence, node)| {
            (Reverse(Position { interval: Epoch(interval), sequence }), NodeId(node))
        };
        let (holders, domain) = (holders.iter().map(holder).collect(), |node: NodeId| node.0 % 7);
        let (acting, stale) = choose_members(holders, (0..9).map(NodeId), domain)?;
        Some([acting, stale].map(|members| members.iter().map(|node| node.0).collect()))
    }

    #[test]
    fn only_the_copies_that_are_furthest_on_are_trusted() {
        assert_eq!(choose(&[(3, 99, 1), (5, 7, 4), (5, 7, 6)]), Some([vec![4, 6], vec![]]));
        assert_eq!(choose(&[(3, 9, 1), (5, 8, 4), (5, 7, 6)]), Some([vec![4, 6], vec![6]]));
        assert_eq!(choose(&[(5, 8, 0)]), Some([vec![0, 1], vec![1]]));
        assert_eq!(choose(&[]), None);
    }

    #[test]
    fn no_two_members_share_a_failure_domain() {
        assert_eq!(choose(&[(5, 7, 1), (5, 7, 2), (5, 7, 8)]), Some([vec![1, 2], vec![]]));
        assert_eq!(choose(&[(5, 7, 1), (5, 6, 2), (5, 7, 8)]), Some([vec![1, 2], vec![2]]));
    }
}
