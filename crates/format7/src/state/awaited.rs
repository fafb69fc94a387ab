//! Names to which a guest may reconnect.
//!
//! A guest that has lost its gateway comes back by its volume's name, and goes on where it was. To the
//! monitors that volume is closed meanwhile. So a name that was in use when its gateway stopped, restarted
//! or was ended is *awaited*, and no order may make it lead to other data. It may still be opened
//! elsewhere, and it may be deleted, since a guest that finds nothing harms nothing.
//!
//! That lasts until the volume is next opened, the gateway has been back for a while, or an operator
//! says that the guests have gone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::map::{GatewayId, Peer, VolumeId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::admin::{Error, EventKind, ImportStep, Order, SnapshotOrder, VolumeOrder};

/// How many awaited names are kept that lead to nothing. The others are bounded as holders are.
const DELETED_KEPT: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Awaited {
    /// For each, the lanes that have lost guests, and when.
    pub names: BTreeMap<String, BTreeMap<GatewayId, u64>>,
    /// Those that have been deleted, oldest first.
    pub deleted: VecDeque<String>,
}

impl Awaited {
    pub(super) fn give_up(&mut self, gateways: &BTreeSet<u32>, before_ms: u64) {
        self.names.retain(|_, lanes| {
            lanes.retain(|id, lost| *lost >= before_ms || !gateways.contains(&id.number));
            !lanes.is_empty()
        });
    }

    /// A shared volume may have guests on other gateways too.
    pub(super) fn note_opened(&mut self, name: &str, gateway: GatewayId, is_shared: bool) {
        let Some(lanes) = self.names.get_mut(name) else { return };
        lanes.retain(|id, _| is_shared && id.number != gateway.number);
        if lanes.is_empty() {
            self.names.remove(name);
        }
    }

    /// The volume's own name and its snapshots', as far as they are awaited.
    fn family<'a>(&'a self, volume: &'a str) -> impl Iterator<Item = &'a str> {
        let snapshots = self.names.range(format!("{volume}@")..format!("{volume}A"));
        self.names.get_key_value(volume).into_iter().chain(snapshots).map(|(name, _)| &**name)
    }
}

impl State {
    /// `gateway` is losing its hold on the volume, and with it any clients.
    pub(super) fn await_guests(&mut self, gateway: GatewayId, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it is held");
        let is_back = self.users_of(volume).any(|it| it != gateway && it.number == gateway.number);
        // Neither a flattening nor an import is a guest.
        let is_for_guests = !volume.name.starts_with('@') && volume.import.is_none();
        if is_for_guests && !is_back && !volume.holders[&gateway].is_deserted() {
            let lanes = self.awaited.names.entry(volume.name.clone()).or_default();
            lanes.insert(gateway, self.step.unix_ms);
        }
    }

    pub(super) fn note_deleted_name(&mut self, name: String) {
        let Awaited { names, deleted } = &mut self.awaited;
        if names.contains_key(&name) {
            deleted.push_back(name);
        }
        if deleted.len() > DELETED_KEPT
            && let Some(oldest) = deleted.pop_front()
            && self.catalogue.find_export(&oldest).is_none()
        {
            names.remove(&oldest);
        }
    }

    /// The volume need not exist.
    pub(super) fn forget_guests(&mut self, volume: &str) -> Result<(), Error> {
        let names: Vec<_> = self.awaited.family(volume).map(String::from).collect();
        if names.is_empty() {
            return self.catalogue.find(volume).map(drop);
        }
        names.iter().for_each(|name| _ = self.awaited.names.remove(name));
        self.record(EventKind::Ordered, volume.into(), "its guests are no longer awaited");
        Ok(())
    }

    /// Refuses an order that would make an awaited name lead to other data, or take a volume from under it.
    pub(super) fn check_unawaited(&self, order: &Order) -> Result<(), Error> {
        match order {
            Order::CreateVolumes(all) => {
                all.iter().try_for_each(|it| self.check_new_name(&it.name))
            }
            Order::Volume { name, order: VolumeOrder::Rename(new) } => {
                let mut names = self.awaited.family(name).chain(self.awaited.family(new));
                names.try_for_each(|name| self.check_guests(name))
            }
            Order::Snapshot { volume, order: SnapshotOrder::Rollback, .. } => {
                self.check_guests(volume)
            }
            Order::Import { volume, step: ImportStep::Begin { .. }, .. } => {
                self.check_guests(volume)
            }
            Order::Snapshot { order: SnapshotOrder::Clone(names), .. } => {
                names.iter().try_for_each(|name| self.check_new_name(name))
            }
            _ => Ok(()),
        }
    }

    /// For a name that is to be given out. One that is taken has a refusal of its own.
    pub(super) fn check_new_name(&self, name: &str) -> Result<(), Error> {
        self.catalogue.find_export(name).map_or_else(|| self.check_guests(name), |_| Ok(()))
    }

    /// A revoked gateway can serve nobody, and must hold nothing up.
    fn check_guests(&self, name: &str) -> Result<(), Error> {
        let lanes = self.awaited.names.get(name).into_iter().flat_map(BTreeMap::keys);
        let mut gateways = lanes.map(|id| self.name_of(Peer::Gateway(*id)));
        let Some(gateway) = gateways.find(|it| !self.is_shut_out(it)) else { return Ok(()) };
        let volume = name.split_once('@').map_or(name, |(volume, _)| volume);
        Err(Error::Refused(format!(
            "{name} was in use when {gateway} went away, and a guest that reconnects to that name \
             would get other data. Wait until {gateway} has been back for half a minute, or make \
             sure that the guest has stopped and run `ballast volume forget-guests {volume}`"
        )))
    }
}
