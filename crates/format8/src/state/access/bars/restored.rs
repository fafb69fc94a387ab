//! What a restore of the monitors makes of the clients that have been lost since its backup.
//!
//! It cannot know them, so it *doubts* every name that they may ask for: those in the backup, and those
//! that volumes have been given since. Of the latter the nodes keep hashes, and the doubt begins when
//! such a name is given again.
//!
//! A doubt spares the gateway that writes, and covers no snapshot. So the nodes list each client that is
//! replaced, and each gateway keeps a register of those that it has lost. It tells the monitors what
//! that has of a name before it serves it again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::hash;
use crate::map::{Epoch, Rewrite, VolumeId};
use crate::state::State;
use crate::state::access::replaced::{ALL_GATEWAYS, Loser};
use crate::wire::holders::hash_of;
use crate::wire::origin::{Origins, Registered};

/// An order that makes more volumes does not list them, or it would push the attachments out.
const MAX_NAMES_LISTED: usize = 64;
/// In `forget-guests`, it stands for every name that the restore has lost.
const ALL_LOST_NAMES: &str = "*";

/// The names that volumes were given after a backup, and that none has been given since its restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostNames {
    /// By hash, each with the volume to which its clients may return, if there is one.
    known: BTreeMap<u32, Option<VolumeId>>,
    /// There have been others, so any new name may be one.
    are_some_unknown: bool,
    /// The volumes that wait to be given their last names again.
    set_aside: BTreeSet<VolumeId>,
    /// The clients that were replaced after a backup, as in [`Rewrite::Replaced`].
    replaced: BTreeSet<(u32, u32)>,
    /// The epoch of the last restore.
    restored_in: Epoch,
    /// The names of which a gateway's register has been heard since then. With no gateway, an
    /// operator has spoken for all of them, and for a volume's snapshots too.
    recalled: BTreeSet<(String, Option<String>)>,
}

impl LostNames {
    /// Says whether there was anything to forget.
    pub(super) fn forget(&mut self, name: &str) -> bool {
        if name == ALL_LOST_NAMES {
            let known = std::mem::take(&mut self.known);
            return std::mem::take(&mut self.are_some_unknown) || !known.is_empty();
        }
        if self.restored_in > Epoch(0) {
            self.recalled.insert((name.into(), None));
        }
        self.known.remove(&hash(name)).is_some()
    }

    pub(super) fn forget_replaced(&mut self, name: u32) -> bool {
        self.replaced.extract_if((name, 0)..=(name, u32::MAX), |_| true).count() > 0
    }

    /// Such a volume may be renamed though it is attached, since its holders know it by the lost name.
    pub fn is_set_aside(&self, volume: VolumeId) -> bool {
        self.set_aside.contains(&volume)
    }
}

/// No gateway can have this name.
fn all_lost_before(restore: Epoch) -> Loser {
    (format!("@{restore}"), Default::default())
}

impl State {
    /// Takes a gateway's word for the clients of this volume's name that it had before the last restore.
    pub(in crate::state) fn recall_clients(
        &mut self,
        id: VolumeId,
        gateway: u32,
        all: &[Registered],
    ) {
        let name = self.catalogue.get(id).expect("it is held").name.clone();
        let number = gateway;
        let (gateway, lost) = (self.name_of_gateway(number), &mut self.tail.lost_names);
        let volume = name.split_once('@').map_or(&*name, |(volume, _)| volume);
        if [&name, volume].iter().any(|it| lost.recalled.contains(&(it.to_string(), None)))
            || !lost.recalled.insert((name.clone(), Some(gateway.clone())))
        {
            return;
        }
        let (restored_in, is_snapshot) = (lost.restored_in, name != volume);
        let mut restores = self.map.rewrites.restores().into_keys().chain([restored_in]);
        let succeeded = restores.rfind(|it| self.has_replaced_unrecalled(&name, *it));
        let mut recalled = Vec::new();
        for client in all.iter().filter(|it| it.epoch < restored_in) {
            let &Registered { origin, volume, epoch, .. } = client;
            if (volume != id || Some(epoch) < succeeded)
                && (origin.identity.is_some() || is_snapshot)
            {
                self.replace(&name, (gateway.clone(), origin));
            } else {
                self.bars.edit(&name, &gateway, |lost| lost.add(origin, None));
                recalled.push(*client);
            }
        }
        self.recall_successions(id, number, &recalled);
    }

    /// Replaces again those of the `present` clients that the nodes have listed.
    pub(in crate::state) fn recall_replaced(
        &mut self,
        id: VolumeId,
        gateway: u32,
        present: &Origins,
    ) {
        if self.tail.lost_names.replaced.is_empty() {
            return;
        }
        let name = self.catalogue.get(id).expect("it is held").name.clone();
        for origin in present.iter().flat_map(|it| [*it, it.without_peer()]) {
            for loser in [self.name_of_gateway(gateway), ALL_GATEWAYS.into()].map(|at| (at, origin))
            {
                if self.tail.lost_names.replaced.remove(&(hash(&name), hash_of(&loser))) {
                    self.replace(&name, loser);
                }
            }
        }
    }

    /// Stands for the lost clients of a shared volume whose gateways have yet to speak, so that a
    /// newcomer's write replaces them too.
    pub(in crate::state) fn unrecalled(&self, name: &str) -> Option<Loser> {
        let restore = self.tail.lost_names.restored_in;
        (self.bars.doubted.contains_key(name) && !self.has_replaced_unrecalled(name, restore))
            .then(|| all_lost_before(restore))
    }

    fn has_replaced_unrecalled(&self, name: &str, restore: Epoch) -> bool {
        let loser = all_lost_before(restore);
        self.tail.replaced.clients.get(name).is_some_and(|all| all.contains(&loser))
            || self.tail.lost_names.replaced.contains(&(hash(name), hash_of(&loser)))
    }

    /// Volumes have just been made under these names.
    pub(in crate::state) fn note_new_names(&mut self, names: &[String]) {
        for name in names {
            let (volume, _) = self.catalogue.find(name).expect("it has just been named");
            let lost = &mut self.tail.lost_names;
            let owner = lost.known.remove(&hash(name));
            if owner.is_some() || lost.are_some_unknown {
                self.bars.doubted.entry(name.clone()).or_default();
            }
            if owner.is_some_and(|owner| owner != Some(volume)) {
                self.bar_losers(name, super::Changer::Other);
            }
            if names.len() <= MAX_NAMES_LISTED {
                self.note_rewrite_in_format_9(Rewrite::Named { volume, name: hash(name) });
            }
        }
        if names.len() > MAX_NAMES_LISTED {
            self.note_rewrite_in_format_9(Rewrite::ManyNamed);
        }
    }

    /// The volume has just been renamed, and nobody has been barred from the `old` name for that yet.
    pub(in crate::state) fn note_renaming(&mut self, volume: VolumeId, old: &str, new: &str) {
        self.note_new_names(&[new.to_owned()]);
        let has_changed = self.bars.doubted.get(old).is_some_and(|doubt| doubt.has_changed);
        if self.tail.lost_names.set_aside.remove(&volume) && has_changed {
            self.bar_losers(new, super::Changer::Other);
        }
        // It may now change unknown to the clients of its other lost names.
        self.tail.lost_names.known.values_mut().for_each(|it| _ = it.take_if(|it| *it == volume));
    }
}
