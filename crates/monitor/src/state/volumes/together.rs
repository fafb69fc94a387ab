//! Snapshots of several volumes, which must be of one moment.
//!
//! Every holder pauses its writes and heeds that. But a volume's sole holder ends a long pause by
//! itself, so one might write again before the last has paused. They are therefore all asked a second
//! time, and one that has resumed does not heed. So all were paused, with nothing under way, when the
//! second round began, and that is the snapshots' moment. No clock has a part in this.
//!
//! A holder that has resumed does not detach either, and one that ends fails the snapshots.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};
use serde::{Deserialize, Serialize};

use crate::admin::{Error, Key, NewSnapshot, Order, SnapshotOrder};
use crate::state::State;

/// What is known of pending snapshots that pause writes, by their volumes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pauses {
    /// The volumes of each order that has several.
    sets: BTreeMap<Key, Vec<VolumeId>>,
    /// Those whose holders have all paused, and have been asked whether they still are.
    asked_again: BTreeSet<VolumeId>,
}

impl State {
    /// The order is answered once all are published, or all given up.
    pub(crate) fn begin_snapshots(&mut self, key: Key, all: &[NewSnapshot]) -> Result<(), Error> {
        let ids = self.check_snapshots(all)?;
        for (&id, new) in ids.iter().zip(all) {
            self.raise_layer(key, id, &new.name);
        }
        if ids.len() > 1 {
            ids.iter().for_each(|id| self.forest.pause(*id));
            self.ten.pauses.sets.insert(key, ids.clone());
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
        let set = self.pending_of(volume).and_then(|it| self.ten.pauses.sets.get(&it.key));
        set.cloned().unwrap_or_else(|| vec![volume])
    }

    /// The same, for snapshots that are now being published or given up.
    pub(super) fn take_companions(&mut self, volume: VolumeId, key: Key) -> Vec<VolumeId> {
        let Pauses { sets, asked_again } = &mut self.ten.pauses;
        let all = sets.remove(&key).unwrap_or_else(|| vec![volume]);
        all.iter().for_each(|id| _ = asked_again.remove(id));
        all
    }

    /// Whether the volume pauses for companions, so that a sole holder may resume by itself.
    pub(crate) fn has_timed_pause(&self, volume: VolumeId) -> bool {
        self.pending_of(volume)
            .is_some_and(|pending| self.ten.pauses.sets.contains_key(&pending.key))
    }

    /// The holders that `order` would pause. There are none if it would be refused.
    pub fn holders_to_pause(&self, order: &Order) -> Vec<(GatewayId, Incarnation)> {
        let ids = match order {
            Order::Snapshot { volume, name, order: SnapshotOrder::Create }
                if self.has_format_10() =>
            {
                self.check_snapshot(volume, name).into_iter().collect()
            }
            _ => self.check_snapshots(order.joint_snapshots()).unwrap_or_default(),
        };
        let volumes = ids.iter().filter_map(|id| self.catalogue.get(*id));
        let paused = volumes.filter(|volume| ids.len() > 1 || volume.may_have_two_writers());
        let holders = paused.flat_map(|volume| self.live_holders(volume));
        holders.map(|(lane, holder)| (lane, holder.incarnation)).collect()
    }

    pub(super) fn needs_second_round(&self, volume: VolumeId) -> bool {
        self.has_timed_pause(volume) && !self.ten.pauses.asked_again.contains(&volume)
    }

    /// Every holder has paused, and is now asked whether it still is.
    pub(super) fn begin_second_round(&mut self, volume: VolumeId) {
        for id in self.with_companions(volume) {
            self.ten.pauses.asked_again.insert(id);
            self.revise(id);
        }
    }

    /// A holder is ending, and can no longer say whether it kept the pause.
    pub(crate) fn doubt_pause(&mut self, volume: VolumeId, lane: GatewayId, life: Incarnation) {
        if self.has_timed_pause(volume) && self.is_current(lane, life) {
            let name = self.name_of(Peer::Gateway(lane));
            self.abandon_snapshot(volume, &format!("{name} stopped or was restarted meanwhile"));
        }
    }
}
