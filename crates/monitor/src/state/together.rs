//! Snapshots that must be of one moment for several writers: those of several volumes, or of a shared one.
//!
//! Every holder pauses its writes and heeds that. But a gateway ends a long pause by itself, so one
//! might write again before the last has paused. They are therefore all asked a second time, and one
//! that has resumed does not heed. So all were paused, with nothing under way, when the second round
//! began, and that is the snapshots' moment. No clock has a part in this.
//!
//! A holder that has resumed does not detach either, and one that ends fails the snapshots.

use std::collections::BTreeSet;

use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};

use super::State;
use crate::admin::{Error, Key, NewSnapshot, Order, SnapshotOrder};

impl State {
    /// The order is answered once all are published, or all given up.
    pub(super) fn begin_snapshots(
        &mut self,
        key: Key,
        all: &[NewSnapshot],
        schedule: Option<&str>,
    ) -> Result<(), Error> {
        let ids = self.check_snapshots(all)?;
        for (&id, new) in ids.iter().zip(all) {
            let companions = ids.iter().copied().filter(|other| *other != id).collect();
            self.raise_layer(key, id, &new.name, companions);
            let pending = self.forest.tree_mut(id).pending.as_mut();
            pending.expect("it has just begun").schedule = schedule.map(String::from);
        }
        ids.into_iter().for_each(|id| self.settle(id));
        Ok(())
    }

    fn check_snapshots(&self, all: &[NewSnapshot]) -> Result<Vec<VolumeId>, Error> {
        let mut seen = BTreeSet::new();
        let check = |NewSnapshot { volume, name }: &NewSnapshot| {
            let id = self.check_snapshot(volume, name)?;
            self.check_unmarked(volume)?;
            let twice = || Error::Invalid(format!("the volume {volume} is named twice"));
            seen.insert(id).then_some(id).ok_or_else(twice)
        };
        all.iter().map(check).collect()
    }

    /// The volume, and those whose pending snapshots stand or fall with its own.
    pub fn with_companions(&self, volume: VolumeId) -> Vec<VolumeId> {
        let companions = self.pending_of(volume).into_iter().flat_map(|it| &it.companions);
        [volume].into_iter().chain(companions.copied()).collect()
    }

    /// The holders whose writes `order` would pause. There are none if it would be refused.
    pub fn holders_to_pause(&self, order: &Order) -> Vec<(GatewayId, Incarnation)> {
        let ids = match order {
            Order::CreateSnapshots(all) => self.check_snapshots(all).unwrap_or_default(),
            Order::Snapshot { volume, name, order: SnapshotOrder::Create } => {
                self.check_snapshot(volume, name).into_iter().collect()
            }
            _ => Vec::new(),
        };
        let volumes = ids.iter().filter_map(|id| self.catalogue.get(*id));
        let paused = volumes.filter(|volume| ids.len() > 1 || volume.may_have_two_writers());
        paused
            .flat_map(|it| self.users_of(it).map(|user| (user, it.holders[&user].incarnation)))
            .collect()
    }

    /// Every holder has paused, and is now asked whether it still is.
    pub(super) fn begin_second_round(&mut self, volume: VolumeId) {
        for id in self.with_companions(volume) {
            let pending = self.forest.tree_mut(id).pending.as_mut();
            pending.expect("companions end together").is_second_round = true;
            self.revise(id);
        }
    }

    /// A holder has ended, and can no longer say whether it kept the pause.
    pub(super) fn doubt_pause(&mut self, volume: VolumeId, holder: GatewayId) {
        if self.pending_of(volume).is_some_and(|pending| pending.is_paused) {
            let name = self.name_of(Peer::Gateway(holder));
            self.abandon_snapshot(volume, &format!("{name} stopped or was restarted meanwhile"));
        }
    }
}
