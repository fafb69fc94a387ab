//! Refuses single clients of a bare name, on a gateway that is open to others. Format 9 only.
//!
//! A [bar](super::bars) shuts a whole gateway out, which will not do where a rightful client uses that
//! gateway too. There a lost client is *replaced*, if it can be recognised when it returns:
//!
//! - on a private volume, when any other client writes through the same gateway;
//! - on a shared one, when a gateway writes whose clients have all come since the loss;
//! - when libvirt's hook lifts the bar, since that speaks for one domain alone.
//!
//! No client is served until its lane has reported its origin, and the answer names those to refuse.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, Rewrite, VolumeId};
use ballast_wire::holders::{hash_of, hash_of_name};
use ballast_wire::origin::{ClientReport, Origin, Origins};
use serde::{Deserialize, Serialize};

use super::attachments::Attachment;
use super::{State, Volume};

/// A lost client, with its gateway's name.
pub(super) type Loser = (String, Origin);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replaced {
    /// By the name of the volume or snapshot.
    pub(super) clients: BTreeMap<String, BTreeSet<Loser>>,
    /// Those that had the volume beside an attachment's holder, and have not left since. They only read.
    pub(super) readers: BTreeMap<String, BTreeSet<Loser>>,
    /// The clients of a shared volume that were lost when a lane's first ones came, and still are.
    preceding: BTreeMap<(VolumeId, GatewayId), BTreeSet<Loser>>,
}

impl Replaced {
    fn add(&mut self, name: &str, (gateway, origin): Loser) {
        let all = self.clients.entry(name.to_owned()).or_default();
        // A machine has one boot at a time.
        all.retain(|it| it.0 != gateway || it.1.boot.zip(origin.boot).is_none_or(|(a, b)| a == b));
        all.insert((gateway, origin));
    }

    /// These sharers were replaced while their gateway was reloaded, and had never lost their connections.
    pub(super) fn take_back(&mut self, name: &str, gateway: &str, kept: &Origins) {
        let Some(all) = self.clients.get_mut(name) else { return };
        all.retain(|it| it.0 != gateway || !kept.contains(&it.1));
        if all.is_empty() {
            self.clients.remove(name);
        }
    }

    /// The lane has no clients left.
    pub(super) fn forget_lane(&mut self, id: VolumeId, lane: GatewayId) {
        self.preceding.remove(&(id, lane));
    }
}

impl State {
    /// The clients that this gateway must refuse the name.
    pub fn replaced_on(&self, name: &str, gateway: u32) -> Origins {
        self.those_on(self.tail.replaced.clients.get(name), gateway)
    }

    /// Those that it must keep from writing, however often they connect.
    pub fn readers_on(&self, name: &str, gateway: u32) -> Origins {
        self.those_on(self.tail.replaced.readers.get(name), gateway)
    }

    /// This attachment has ended. Whatever the bare name's clients have read beside it may be out of date.
    pub(super) fn note_readers(&mut self, id: VolumeId, ended: &Attachment) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let was_alone = ended.is_owner() && !volume.is_shared();
        let Some(gateway) = ended.gateway.filter(|_| was_alone && self.has_format_9()) else {
            return;
        };
        let place = self.name_of_gateway(gateway);
        let all = self.bars.present_on(id, gateway).chain(self.bars.lost_on(&volume.name, &place));
        for origin in all.filter(|it| it.identity.is_some()) {
            let readers = self.tail.replaced.readers.entry(volume.name.clone()).or_default();
            readers.insert((place.clone(), origin));
        }
    }

    /// To be called once a report has been taken.
    pub(super) fn forget_departed_readers(&mut self, id: VolumeId, name: &str, gateway: u32) {
        let place = self.name_of_gateway(gateway);
        let Some(readers) = self.tail.replaced.readers.get_mut(name) else { return };
        let mut remaining = self.bars.lost_on(name, &place);
        remaining.extend(self.bars.present_on(id, gateway));
        readers.retain(|it| it.0 != place || remaining.contains(&it.1));
        if readers.is_empty() {
            self.tail.replaced.readers.remove(name);
        }
    }

    fn those_on(&self, all: Option<&BTreeSet<Loser>>, gateway: u32) -> Origins {
        let Some(all) = all else { return Origins::new() };
        let gateway = self.name_of_gateway(gateway);
        all.iter().filter(|it| it.0 == gateway).map(|it| it.1).collect()
    }

    /// Whether a write through this lane must wait for [`State::replace_losers`].
    pub(super) fn would_replace(&self, volume: &Volume, lane: GatewayId) -> bool {
        !self.losers_to(volume, lane).is_empty()
    }

    /// The nodes hear of it, so that it outlasts a restore.
    pub(super) fn replace(&mut self, name: &str, loser: Loser) {
        self.note_rewrite(Rewrite::Replaced { name: hash_of_name(name), client: hash_of(&loser) });
        self.tail.replaced.add(name, loser);
    }

    pub(super) fn replace_losers(&mut self, id: VolumeId, lane: GatewayId) {
        let volume = self.catalogue.get(id).expect("it is held");
        let name = volume.name.clone();
        for loser in self.losers_to(volume, lane) {
            self.bars.forget(&name, &loser);
            self.replace(&name, loser);
        }
        self.tail.replaced.forget_lane(id, lane);
    }

    /// The lost clients that can be recognised, but for those that may have returned.
    fn absentees(&self, volume: &Volume) -> Vec<Loser> {
        let mut lost = self.bars.recognisable(&volume.name);
        lost.retain(|(gateway, origin)| {
            let Some((id, _)) = self.catalogue.find_export(&volume.name) else { return true };
            let mut own =
                self.users_of(volume).filter(|it| self.name_of_gateway(it.number) == *gateway);
            !own.any(|lane| self.bars.present_on(id, lane.number).any(|it| it == *origin))
        });
        lost
    }

    fn losers_to(&self, volume: &Volume, lane: GatewayId) -> Vec<Loser> {
        let preceding = self.tail.replaced.preceding.iter().filter(|((id, at), _)| {
            *at == lane && self.catalogue.get(*id).is_some_and(|it| it.name == volume.name)
        });
        let mut losers = self.absentees(volume);
        losers.extend(self.unrecalled(&volume.name));
        losers.retain(|loser| match volume.is_shared() {
            _ if !self.has_format_9() => false,
            true => preceding.clone().any(|(_, all)| all.contains(loser)),
            false => loser.0 == self.name_of_gateway(lane.number),
        });
        losers
    }

    /// Takes the replaced clients out of a report that is about to be taken, and notes who is new.
    pub(super) fn sift_report(&mut self, id: VolumeId, lane: GatewayId, report: &mut ClientReport) {
        if !self.has_format_9() {
            return;
        }
        self.recall_replaced(id, lane.number, &report.present);
        let volume = self.catalogue.get(id).expect("it is held");
        let (replaced, is_shared) =
            (self.replaced_on(&volume.name, lane.number), volume.is_shared());
        for origins in [&mut report.present, &mut report.lost] {
            origins.retain(|it| !replaced.contains(it) && !replaced.contains(&it.without_peer()));
        }
        let gateway = self.name_of_gateway(lane.number);
        let has_returned = |it: &Loser| it.0 == gateway && report.present.contains(&it.1);
        let are_all_new = self.bars.present_on(id, lane.number).next().is_none()
            && !self.has_lost_any(&volume.name, lane.number, &report.present);
        let mut lost = BTreeSet::from_iter(self.absentees(volume));
        // A client on TCP can go to another gateway, and does not replace itself by that.
        lost.retain(|(_, it)| it.service().is_none() || !report.present.contains(it));
        lost.extend(self.unrecalled(&volume.name));
        let preceding = &mut self.tail.replaced.preceding;
        if is_shared && are_all_new {
            preceding.insert((id, lane), lost);
        }
        preceding.retain(|&(of, at), losers| {
            losers.retain(|it| of != id || !has_returned(it));
            !(losers.is_empty() || (of, at) == (id, lane) && report.present.is_empty())
        });
    }

    /// A domain begins or ends on the gateway. Its next instance must be served, and so no client can be
    /// refused that may look like that. One from beyond the machine does if the gateway is behind a proxy.
    pub(super) fn lift_bar_for_domain(&mut self, id: VolumeId, gateway: u32, has_been_here: bool) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let (name, place) = (volume.name.clone(), self.name_of_gateway(gateway));
        if self.has_format_9() {
            // Its lost neighbours on a shared volume may return.
            if volume.is_shared() && self.check_unbarred(&name, gateway).is_ok() {
                return;
            }
            let lost = self.bars.lost_on(&name, &place).into_iter();
            let mut lost = Vec::from_iter(
                lost.map(|it| if it.boot.is_none() { it.without_peer() } else { it }),
            );
            lost.retain(|it| it.identity.is_some() || it.boot.is_none() && !has_been_here);
            lost.into_iter().for_each(|it| self.replace(&name, (place.clone(), it)));
        }
        self.lift_bar(&name, gateway);
    }
}
