//! Refuses single clients of a bare name, on a gateway that is open to others.
//!
//! A [bar](super::bars) shuts a whole gateway out, which will not do where a rightful client uses that
//! gateway too. There a lost client is *replaced*, if it can be recognised when it returns:
//!
//! - on a private volume, when any other client writes through the same gateway;
//! - on a shared one, when a client writes that has come since the loss;
//! - when libvirt's hook lifts the bar, since that speaks for one domain alone.
//!
//! One on another machine may go on to any gateway, so all of them refuse it, as they do if it is barred.
//!
//! No client is served until its lane has reported its origin, and the answer names those to refuse.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, Rewrite, VolumeId};
use ballast_wire::holders::{hash_of, hash_of_name};
use ballast_wire::origin::{ClientReport, Origin, Origins, Registered};
use serde::{Deserialize, Serialize};

use super::attachments::Attachment;
use crate::state::{State, Volume};

/// A lost client, with its gateway's name.
pub(crate) type Loser = (String, Origin);

/// Stands for them in a [`Loser`]. No gateway can have this name.
pub(crate) const ALL_GATEWAYS: &str = "@all";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replaced {
    /// By the name of the volume or snapshot.
    pub(crate) clients: BTreeMap<String, BTreeSet<Loser>>,
    /// Those that had the volume beside an attachment's holder, and have not left since. They only read.
    pub(crate) readers: BTreeMap<String, BTreeSet<Loser>>,
    /// The clients of a shared volume that were lost when each of a gateway's came, and still are. That one
    /// succeeds them even if it is itself lost before it writes.
    preceding: BTreeMap<(VolumeId, u32, Origin), BTreeSet<Loser>>,
}

impl Replaced {
    fn add(&mut self, name: &str, (gateway, origin): Loser) {
        let all = self.clients.entry(name.to_owned()).or_default();
        // A machine has one boot at a time.
        all.retain(|it| it.0 != gateway || it.1.boot.zip(origin.boot).is_none_or(|(a, b)| a == b));
        all.insert((gateway, origin));
    }

    /// These sharers were replaced while their gateway was reloaded, and had never lost their connections.
    pub(crate) fn take_back(&mut self, name: &str, gateway: &str, kept: &Origins) {
        let Some(all) = self.clients.get_mut(name) else { return };
        all.retain(|it| it.0 != gateway || !kept.contains(&it.1));
        if all.is_empty() {
            self.clients.remove(name);
        }
    }

    /// For each of the gateway's clients, by a hash of its origin, those whom its first write would replace.
    pub(crate) fn preceding_on(
        &mut self,
        id: VolumeId,
        gateway: u32,
    ) -> impl Iterator<Item = (u32, &mut BTreeSet<Loser>)> {
        let from = self.preceding.range_mut((id, gateway, Origin::default())..);
        let own = from.take_while(move |(it, _)| (it.0, it.1) == (id, gateway));
        own.map(|(it, losers)| (hash_of(&it.2), losers))
    }
}

impl State {
    /// The clients that this gateway must refuse the name.
    pub fn refused_on(&self, name: &str, gateway: u32) -> Origins {
        let all = self.tail.replaced.clients.get(name).into_iter().flatten();
        let everywhere = all.filter(|it| it.0 == ALL_GATEWAYS).map(|it| it.1);
        everywhere.chain(self.replaced_on(name, gateway)).collect()
    }

    /// Those of them that it has lost itself.
    pub fn replaced_on(&self, name: &str, gateway: u32) -> Origins {
        self.those_on(self.tail.replaced.clients.get(name), gateway)
    }

    /// Those that it must keep from writing, however often they connect.
    pub fn readers_on(&self, name: &str, gateway: u32) -> Origins {
        self.those_on(self.tail.replaced.readers.get(name), gateway)
    }

    /// This attachment has ended. Whatever the bare name's clients have read beside it may be out of date.
    pub(crate) fn note_readers(&mut self, id: VolumeId, ended: &Attachment) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let was_alone = ended.is_owner() && !volume.is_shared();
        let Some(gateway) = ended.gateway.filter(|_| was_alone) else {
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
    pub(crate) fn forget_departed_readers(&mut self, id: VolumeId, name: &str, gateway: u32) {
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

    /// Whether a write must wait for [`State::replace_losers`]: this `writer`'s, or with none, any through the lane.
    pub(crate) fn would_replace(
        &self,
        volume: &Volume,
        lane: GatewayId,
        writer: Option<Origin>,
    ) -> bool {
        !self.losers_to(volume, lane, writer).is_empty()
    }

    /// The nodes hear of it, so that it outlasts a restore.
    pub(crate) fn replace(&mut self, name: &str, loser: Loser) {
        self.note_rewrite(Rewrite::Replaced { name: hash_of_name(name), client: hash_of(&loser) });
        self.tail.replaced.add(name, loser);
    }

    /// This `gateway` now refuses a client that it has lost. If that is on another machine, which has no
    /// client of the name on any other gateway, so do they all.
    pub(crate) fn replace_everywhere(&mut self, name: &str, gateway: &str, origin: Origin) {
        if origin.boot.is_some() || origin.service().is_none() {
            return;
        }
        let has_moved = self.catalogue.find_export(name).is_some_and(|(id, volume)| {
            let mut others =
                self.users_of(volume).filter(|it| self.name_of_gateway(it.number) != gateway);
            others.any(|lane| self.bars.present_on(id, lane.number).any(|it| it == origin))
        });
        if !has_moved {
            self.replace(name, (ALL_GATEWAYS.into(), origin));
        }
    }

    pub(crate) fn replace_losers(&mut self, id: VolumeId, lane: GatewayId, writer: Option<Origin>) {
        let volume = self.catalogue.get(id).expect("it is held");
        let name = volume.name.clone();
        for loser in self.losers_to(volume, lane, writer) {
            self.bars.forget(&name, &loser);
            self.replace_everywhere(&name, &loser.0, loser.1);
            self.replace(&name, loser);
        }
        if let Some(writer) = writer {
            self.tail.replaced.preceding.remove(&(id, lane.number, writer));
        }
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

    fn losers_to(&self, volume: &Volume, lane: GatewayId, writer: Option<Origin>) -> Vec<Loser> {
        let preceding = writer.filter(|_| volume.is_shared()).and_then(|writer| {
            let (id, _) = self.catalogue.find_export(&volume.name)?;
            self.tail.replaced.preceding.get(&(id, lane.number, writer))
        });
        let replaces_all = writer.is_none() && !volume.is_shared();
        if preceding.is_none() && !replaces_all {
            return Vec::new();
        }
        let mut losers = self.absentees(volume);
        losers.extend(self.unrecalled(&volume.name));
        losers.retain(|loser| match preceding {
            Some(preceding) => preceding.contains(loser),
            None => loser.0 == self.name_of_gateway(lane.number),
        });
        losers
    }

    /// Takes the replaced clients out of a report that is about to be taken, and notes who is new.
    pub(crate) fn sift_report(&mut self, id: VolumeId, lane: GatewayId, report: &mut ClientReport) {
        self.recall_replaced(id, lane.number, &report.present);
        let volume = self.catalogue.get(id).expect("it is held");
        let (replaced, is_shared) =
            (self.refused_on(&volume.name, lane.number), volume.is_shared());
        for origins in [&mut report.present, &mut report.lost] {
            origins.retain(|it| !replaced.contains(it) && !replaced.contains(&it.without_peer()));
        }
        let gateway = self.name_of_gateway(lane.number);
        let has_returned = |it: &Loser| it.0 == gateway && report.present.contains(&it.1);
        let mut known = Origins::from_iter(self.bars.present_on(id, lane.number));
        // Format 8 knew the clients on TCP only by where they were.
        let identified = &known - &report.present;
        known.extend(self.bars.lost_on(&volume.name, &gateway));
        let is_new = |it: &&Origin| !known.contains(it) && !identified.contains(&it.without_peer());
        let mut lost = BTreeSet::from_iter(self.absentees(volume));
        // A client on TCP can go to another gateway, and does not replace itself by that.
        lost.retain(|(_, it)| it.service().is_none() || !report.present.contains(it));
        lost.extend(self.unrecalled(&volume.name));
        let preceding = &mut self.tail.replaced.preceding;
        for &newcomer in report.present.iter().filter(|it| is_shared && is_new(it)) {
            preceding.insert((id, lane.number, newcomer), lost.clone());
        }
        known.extend(&report.present);
        preceding.retain(|&(of, at, client), losers| {
            losers.retain(|it| of != id || !has_returned(it));
            let has_left = (of, at) == (id, lane.number) && !known.contains(&client);
            !losers.is_empty() && !has_left && self.catalogue.get(of).is_some()
        });
    }

    /// These clients of the gateway have just been recalled after a restore, and count as lost. Whoever
    /// would have replaced them while they were unknown still does. One that may be a successor itself
    /// replaces all who have not returned when it writes, since nobody remembers which came before it.
    pub(crate) fn recall_successions(
        &mut self,
        id: VolumeId,
        gateway: u32,
        recalled: &[Registered],
    ) {
        let volume = self.catalogue.get(id).expect("it is held");
        let Some(unknown) = self.unrecalled(&volume.name).filter(|_| volume.is_shared()) else {
            return;
        };
        let (place, absentees) = (self.name_of_gateway(gateway), self.absentees(volume));
        let preceding = &mut self.tail.replaced.preceding;
        for successor in recalled.iter().filter(|it| it.may_succeed).map(|it| it.origin) {
            let others = absentees.iter().filter(|it| it.1 != successor).cloned();
            preceding.insert((id, gateway, successor), others.chain([unknown.clone()]).collect());
        }
        let successors =
            preceding.iter_mut().filter(|(it, all)| it.0 == id && all.contains(&unknown));
        for (&(.., successor), losers) in successors {
            let others = recalled.iter().filter(|it| it.origin != successor);
            losers.extend(others.map(|it| (place.clone(), it.origin)));
        }
    }

    /// A domain begins or ends on the gateway. Its next instance must be served, and so no client can be
    /// refused that may look like that. One from beyond the machine does if the gateway is behind a proxy.
    pub(crate) fn lift_bar_for_domain(&mut self, id: VolumeId, gateway: u32, has_been_here: bool) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let (name, place) = (volume.name.clone(), self.name_of_gateway(gateway));
        // Its lost neighbours on a shared volume may return.
        if volume.is_shared() && self.check_unbarred(&name, gateway).is_ok() {
            return;
        }
        let lost = self.bars.lost_on(&name, &place).into_iter();
        let mut lost =
            Vec::from_iter(lost.map(|it| if it.boot.is_none() { it.without_peer() } else { it }));
        lost.retain(|it| it.identity.is_some() || it.boot.is_none() && !has_been_here);
        lost.into_iter().for_each(|it| self.replace(&name, (place.clone(), it)));
        self.lift_bar(&name, gateway);
    }
}
