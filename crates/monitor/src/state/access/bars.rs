//! Keeps a guest that has lost its connection from coming back to a volume that has changed.
//!
//! Such a guest shows only the volume's bare name, exactly as a new one does. So the gateway that has
//! *lost* it is *barred* from that name once the volume is written elsewhere, rolled back, imported
//! into, renamed or deleted. A guest may try again after any time, so no timer lifts a bar, no limit
//! drops one, and it outlives the volume. Only word that the lost clients have ended does.

mod restored;

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, Incarnation, Rewrite, VolumeId};
use ballast_wire::control::{AttachError, DomainStep, Door};
use ballast_wire::holders::hash_of_name as hash;
use ballast_wire::origin::{ClientReport, MAX_IDENTIFIED, Origin, Origins};
use serde::{Deserialize, Serialize};

pub use self::restored::LostNames;
use super::replaced::Loser;
use crate::admin::{Error, EventKind};
use crate::state::State;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bars {
    /// The clients that each lane serves, with the token of its last report.
    present: BTreeMap<(VolumeId, GatewayId), (u64, Origins)>,
    /// By name, and then by the gateway's name, which a machine keeps when it joins again.
    lost: BTreeMap<String, BTreeMap<String, Lost>>,
    /// The bars that a restore has learnt of from the nodes, as hashes of those two names. A collision
    /// bars a gateway needlessly, or lifts that bar with another's.
    recalled: BTreeSet<(u32, u32)>,
    /// The names of which a restore may have forgotten lost clients, on any gateway.
    doubted: BTreeMap<String, Doubt>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Lost {
    /// Each with the life by whose end it was lost, if that is the only way in which it was.
    origins: BTreeMap<Origin, Option<Incarnation>>,
    is_barred: bool,
    /// The domain that has been shut out, if libvirt's hook has named one.
    domain: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Doubt {
    /// The volume has changed since the restore, which bars every gateway that is not cleared.
    has_changed: bool,
    /// The gateways whose lost clients are known again.
    cleared: BTreeSet<String>,
}

/// Who changes a volume, and so whose lost clients the change may have come from.
#[derive(Clone, Copy)]
pub enum Changer {
    /// It came by the bare name on the gateway with this number, and may be one of them.
    Bare(u32),
    /// It came by a token, or is an operator's order.
    Other,
}

impl Lost {
    fn add(&mut self, origin: Origin, with: Option<Incarnation>) {
        // A machine has one boot at a time.
        self.origins.retain(|old, _| old.boot.zip(origin.boot).is_none_or(|(old, new)| old == new));
        let is_full = self.origins.len() >= MAX_IDENTIFIED && !self.origins.contains_key(&origin);
        let origin = if is_full { origin.anonymous() } else { origin };
        self.origins.entry(origin).and_modify(|only_with| *only_with = None).or_insert(with);
    }

    /// One that can be recognised has returned. A process on TCP may be a tunnel, whose other client is still
    /// lost. A machine or a control group shows nothing by having some client here.
    fn note_returns(&mut self, present: &Origins) {
        for origin in present.iter().filter(|it| it.is_one_client()) {
            if let (Some(with), Some(_)) = (self.origins.remove(origin), origin.service()) {
                let known = self.origins.entry(origin.anonymous()).or_insert(with);
                *known = with.filter(|_| *known == with);
            }
        }
    }
}

impl Bars {
    /// The lost clients that keep a gateway from a name. Nothing is known of a restore's.
    fn reasons(&self, name: &str, gateway: &str) -> Origins {
        let lost = self.lost.get(name).and_then(|it| it.get(gateway)).filter(|it| it.is_barred);
        let doubt = self.doubted.get(name).filter(|it| !it.cleared.contains(gateway));
        let is_recalled =
            !self.recalled.is_empty() && self.recalled.contains(&(hash(name), hash(gateway)));
        let unknown = (is_recalled || doubt.is_some_and(|it| it.has_changed)).then(Origin::default);
        lost.into_iter().flat_map(|it| it.origins.keys().copied()).chain(unknown).collect()
    }

    pub(crate) fn lost_on(&self, name: &str, gateway: &str) -> Origins {
        let lost = self.lost.get(name).and_then(|it| it.get(gateway));
        lost.into_iter().flat_map(|it| it.origins.keys().copied()).collect()
    }

    /// The lost clients that no bar keeps out, and that would be recognised if they returned.
    pub(crate) fn recognisable(&self, name: &str) -> Vec<Loser> {
        let unbarred = self.lost.get(name).into_iter().flatten().filter(|(_, it)| !it.is_barred);
        let all = unbarred.flat_map(|(at, lost)| lost.origins.keys().map(|it| (at.clone(), *it)));
        all.filter(|(_, origin)| origin.identity.is_some()).collect()
    }

    pub(crate) fn forget(&mut self, name: &str, (gateway, origin): &Loser) {
        self.edit(name, gateway, |lost| _ = lost.origins.remove(origin));
    }

    pub(crate) fn present_on(&self, id: VolumeId, gateway: u32) -> impl Iterator<Item = Origin> {
        let lane = |lane| (id, GatewayId { number: gateway, lane });
        self.present.range(lane(0)..=lane(u8::MAX)).flat_map(|(_, (_, origins))| origins).copied()
    }

    /// The volume's clients have gone to another lane, whose reports come after this token.
    pub(crate) fn transfer(
        &mut self,
        id: VolumeId,
        from: GatewayId,
        (to, token): (GatewayId, u64),
    ) {
        if let Some((_, origins)) = self.present.remove(&(id, from)) {
            self.present.insert((id, to), (token, origins));
        }
    }

    /// Keeps the entry only if `edit` leaves it some lost client.
    fn edit(&mut self, name: &str, gateway: &str, edit: impl FnOnce(&mut Lost)) {
        let gateways = self.lost.entry(name.to_owned()).or_default();
        edit(gateways.entry(gateway.to_owned()).or_default());
        gateways.retain(|_, lost| !lost.origins.is_empty());
        if gateways.is_empty() {
            self.lost.remove(name);
        }
    }

    /// For clients of which nothing more is known.
    pub(crate) fn note_unknown_loss(&mut self, name: &str, gateway: &str) {
        self.edit(name, gateway, |lost| lost.add(Origin::default(), None));
    }
}

/// A volume's own name and its snapshots', as far as `names` has them.
fn family<T>(names: &BTreeMap<String, T>, volume: &str) -> Vec<String> {
    let snapshots = names.range(format!("{volume}@")..format!("{volume}A"));
    names.get_key_value(volume).into_iter().chain(snapshots).map(|it| it.0.clone()).collect()
}

impl State {
    pub fn check_unbarred(&self, name: &str, gateway: u32) -> Result<(), AttachError> {
        let reasons = self.bars.reasons(name, &self.name_of_gateway(gateway));
        if reasons.is_empty() { Ok(()) } else { Err(AttachError::Barred(reasons)) }
    }

    /// Whether this step would attach a domain beside a client of the bare name. That client would come
    /// back by the domain's door, and both would write.
    pub fn has_client_in_the_way(&self, id: VolumeId, gateway: u32, step: DomainStep) -> bool {
        (step == DomainStep::Arrive || step.begins_to_write())
            && self.catalogue.get(id).is_some_and(|it| !it.is_shared())
            && self.bars.present_on(id, gateway).next().is_some()
    }

    /// Whether a write must wait for [`State::bar_losers`].
    pub(crate) fn would_bar(&self, name: &str, changer: Changer) -> bool {
        let is_doubted = self.bars.doubted.get(name).is_some_and(|it| !it.has_changed);
        is_doubted || self.losers(name, changer).next().is_some()
    }

    /// What the name leads to is about to change.
    pub(crate) fn bar_losers(&mut self, name: &str, changer: Changer) {
        for gateway in self.losers(name, changer).cloned().collect::<Vec<_>>() {
            self.raise_bar(name, &gateway);
        }
        let own = self.own_gateway(changer);
        if let Some(doubt) = self.bars.doubted.get_mut(name).filter(|it| !it.has_changed) {
            doubt.has_changed = true;
            let writer = own.as_deref().map(hash);
            if let Some(own) = own.filter(|own| doubt.cleared.insert(own.clone())) {
                self.bars.note_unknown_loss(name, &own);
            }
            self.note_rewrite(Rewrite::AllBarred { name: hash(name), writer });
        }
    }

    /// If the volume is now this attachment's, its lost clients have been replaced, whether or not it
    /// writes. One that came back even as a reader would keep the volume from it, or outstay it.
    pub(crate) fn bar_for_owner(&mut self, id: VolumeId, number: u64) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let attachment = &volume.attachments.standing[&number];
        if attachment.is_owner() && !volume.is_shared() {
            let own = attachment.gateway.filter(|_| attachment.is_domain);
            self.bar_losers(&volume.name.clone(), own.map_or(Changer::Other, Changer::Bare));
        }
    }

    /// The volume's name and its snapshots' are about to lead elsewhere, or nowhere.
    pub(crate) fn bar_family(&mut self, volume: &str) {
        for name in family(&self.bars.lost, volume).into_iter().chain([volume.to_owned()]) {
            self.bar_losers(&name, Changer::Other);
        }
    }

    /// A volume's other gateways may have lost clients while it was written here, as was its purpose.
    pub(crate) fn bar_all_but_holders(&mut self, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it has just been changed");
        let holder = volume.holders.keys().next();
        self.bar_losers(
            &volume.name.clone(),
            holder.map_or(Changer::Other, |it| Changer::Bare(it.number)),
        );
    }

    /// The gateway's clients of the bare name have had the volume taken from them, and may still run.
    pub(crate) fn shut_out(&mut self, id: VolumeId, gateway: u32, domain: Option<&str>) {
        let name = self.catalogue.get(id).expect("it is in the catalogue").name.clone();
        let present = self.bars.present_on(id, gateway);
        // A domain may have old memory, and be yet to connect.
        let boot = self.lanes_of(gateway).find_map(|(lane, _)| self.gateways[&lane].machine_boot);
        let present: Origins =
            present.chain(domain.map(|_| Origin { boot, identity: None })).collect();
        let gateway = self.name_of_gateway(gateway);
        let mut is_new = false;
        self.bars.edit(&name, &gateway, |lost| {
            present.into_iter().for_each(|origin| lost.add(origin, None));
            lost.domain = domain.map(str::to_owned).or(lost.domain.take());
            is_new = !lost.is_barred && !lost.origins.is_empty();
        });
        if is_new {
            self.raise_bar(&name, &gateway);
        }
    }

    /// Whether a client that is barred from the name may be running on some other gateway.
    pub(crate) fn is_barred_elsewhere(&self, name: &str, gateway: u32) -> bool {
        let (own, Bars { lost, recalled, doubted, .. }) =
            (self.name_of_gateway(gateway), &self.bars);
        lost.get(name).into_iter().flatten().any(|(it, lost)| lost.is_barred && *it != own)
            || recalled.range((hash(name), 0)..=(hash(name), u32::MAX)).next().is_some()
            || doubted.get(name).is_some_and(|it| it.has_changed)
    }

    /// Refuses a domain that would lift the bar on another, which may still be running on that gateway.
    pub(crate) fn check_no_other_shut_out(
        &self,
        name: &str,
        gateway: u32,
        domain: &str,
    ) -> Result<(), AttachError> {
        let lost = self.bars.lost.get(name).and_then(|it| it.get(&self.name_of_gateway(gateway)));
        match lost.and_then(|it| it.domain.as_deref()) {
            Some(other) if other != domain => self.check_unbarred(name, gateway),
            _ => Ok(()),
        }
    }

    /// No domain that was shut out on this gateway runs any more.
    pub(crate) fn forget_shut_out(&mut self, gateway: u32) {
        let gateway = self.name_of_gateway(gateway);
        let all = self.bars.lost.values_mut().filter_map(|it| it.get_mut(&gateway));
        all.for_each(|lost| lost.domain = None);
    }

    /// Whether this is the domain for whose sake the gateway is barred.
    pub(crate) fn has_shut_out(&self, name: &str, gateway: u32, domain: &str) -> bool {
        let lost = self.bars.lost.get(name).and_then(|it| it.get(&self.name_of_gateway(gateway)));
        lost.is_some_and(|it| it.domain.as_deref() == Some(domain))
    }

    /// The gateway's clients of this name are known to have ended.
    pub(crate) fn lift_bar(&mut self, name: &str, gateway: u32) {
        let gateway = self.name_of_gateway(gateway);
        self.bars.edit(name, &gateway, |lost| lost.origins.clear());
        self.bars.recalled.remove(&(hash(name), hash(&gateway)));
        self.bars
            .doubted
            .get_mut(name)
            .into_iter()
            .for_each(|it| _ = it.cleared.insert(gateway.clone()));
    }

    /// Whether [`State::note_ended_clients`] would do anything.
    pub fn would_forget_any(&self, name: &str, gateway: u32, origins: &Origins) -> bool {
        let is_shared = self.catalogue.find(name).is_ok_and(|(_, volume)| volume.is_shared());
        self.has_lost_any(name, gateway, origins)
            || is_shared && !self.replaced_on(name, gateway).is_disjoint(origins)
    }

    fn has_lost_any(&self, name: &str, gateway: u32, origins: &Origins) -> bool {
        let lost = self.bars.lost.get(name).and_then(|it| it.get(&self.name_of_gateway(gateway)));
        lost.is_some_and(|lost| lost.origins.keys().any(|it| origins.contains(it)))
    }

    pub(crate) fn note_ended_clients(&mut self, name: &str, gateway: u32, ended: &Origins) {
        let gateway = self.name_of_gateway(gateway);
        self.bars.edit(name, &gateway, |lost| lost.origins.retain(|it, _| !ended.contains(it)));
        if self.catalogue.find(name).is_ok_and(|(_, volume)| volume.is_shared()) {
            self.tail.replaced.take_back(name, &gateway, ended);
        }
    }

    /// The volume need not exist.
    pub(crate) fn forget_guests(&mut self, volume: &str) -> Result<(), Error> {
        let found = self.catalogue.find(volume).map(|(id, _)| id);
        let snapshots = found.iter().flat_map(|id| self.snapshots_of(*id));
        let mut names: Vec<_> = snapshots.map(|(_, name, _)| format!("{volume}@{name}")).collect();
        names.extend(family(&self.bars.lost, volume).into_iter().chain([volume.to_owned()]));
        names.extend(family(&self.tail.replaced.clients, volume));
        if self.bars.doubted.get(volume).is_some_and(|doubt| doubt.has_changed) {
            self.note_rewrite(Rewrite::Undoubted(hash(volume)));
        }
        found.iter().for_each(|id| self.tail.evicted.forget(*id));
        for name in &names {
            if self.tail.lost_names.forget_replaced(hash(name))
                || self.tail.replaced.clients.contains_key(name)
            {
                self.note_rewrite(Rewrite::Undoubted(hash(name)));
            }
        }
        let mut has_forgotten = found.as_ref().is_ok_and(|id| self.forget_recalled_sharers(*id));
        let Bars { lost, doubted, recalled, .. } = &mut self.bars;
        has_forgotten |= self.tail.lost_names.forget(volume);
        for name in &names {
            let bars = recalled.extract_if((hash(name), 0)..=(hash(name), u32::MAX), |_| true);
            has_forgotten |= bars.count() > 0;
            has_forgotten |= self.tail.replaced.clients.remove(name).is_some();
            has_forgotten |= self.tail.doubted.remove(name).is_some();
            has_forgotten |= self.tail.replaced.readers.remove(name).is_some();
            has_forgotten |= lost.remove(name).is_some();
            has_forgotten |= doubted.remove(name).is_some();
        }
        if !has_forgotten {
            return found.map(drop);
        }
        self.record(EventKind::Ordered, volume.into(), "its lost guests are forgotten");
        Ok(())
    }

    /// Whether a report with this token has nothing left to do.
    pub fn has_heard(
        &self,
        id: GatewayId,
        life: Incarnation,
        volume: VolumeId,
        token: u64,
    ) -> bool {
        self.holder(id, life, volume).is_none()
            || self.is_detached(id, life, volume, token)
            || self.bars.present.get(&(volume, id)).is_some_and(|(last, _)| *last >= token)
    }

    pub(crate) fn take_report(
        &mut self,
        id: GatewayId,
        volume: VolumeId,
        token: u64,
        mut report: ClientReport,
    ) {
        self.sift_report(volume, id, &mut report);
        let ClientReport { present, lost, kept_from } = report;
        let has_newcomer = !present.is_subset(&self.bars.present_on(volume, id.number).collect());
        let name = self.catalogue.get(volume).expect("it is held").name.clone();
        let gateway = self.gateways[&id].name.clone();
        self.bars.edit(&name, &gateway, |record| {
            if !record.is_barred {
                record.origins.retain(|_, with| kept_from.is_none() || *with != kept_from);
            }
            lost.into_iter().for_each(|origin| record.add(origin, None));
            if !record.is_barred {
                record.note_returns(&present);
            }
        });
        self.bars.present.insert((volume, id), (token, present));
        self.forget_departed_readers(volume, &name, id.number);
        // No earlier grant may open the door again.
        let held = self.catalogue.get(volume).expect("it is held");
        let has_own_door = || self.doors(held, id).iter().any(|it| Door::is_of_client(it.id));
        if has_newcomer && (self.would_replace(held, id, None) || has_own_door()) {
            self.volume_mut(volume).revision += 1;
        }
    }

    /// Those of the `reported` clients that the lane must not serve, once its report has been heard.
    pub fn refused_among(&self, id: VolumeId, lane: GatewayId, reported: &Origins) -> Origins {
        reported - &self.bars.present_on(id, lane.number).collect()
    }

    /// The lane's hold on the volume is over, and whichever clients it still had are lost.
    pub(crate) fn lose_clients(&mut self, id: GatewayId, volume: VolumeId) {
        let Some((_, origins)) = self.bars.present.remove(&(volume, id)) else { return };
        let volume = self.catalogue.get(volume).expect("it is held");
        let life = Some(volume.holders[&id].incarnation);
        self.bars.edit(&volume.name, &self.gateways[&id].name, |lost| {
            origins.into_iter().for_each(|origin| lost.add(origin, life));
        });
    }

    /// The gateways that have lost clients of this name, and are yet to be barred for this write.
    fn losers(&self, name: &str, changer: Changer) -> impl Iterator<Item = &String> {
        let own = self.own_gateway(changer);
        let all = self.bars.lost.get(name).into_iter().flatten();
        all.filter(move |(it, lost)| !lost.is_barred && Some(*it) != own.as_ref()).map(|it| it.0)
    }

    fn raise_bar(&mut self, name: &str, gateway: &str) {
        for origin in self.bars.lost_on(name, gateway) {
            self.replace_everywhere(name, gateway, origin);
        }
        self.bars.edit(name, gateway, |lost| lost.is_barred = true);
        self.note_rewrite(Rewrite::Barred { name: hash(name), gateway: hash(gateway) });
    }

    fn own_gateway(&self, changer: Changer) -> Option<String> {
        match changer {
            Changer::Bare(gateway) => Some(self.name_of_gateway(gateway)),
            Changer::Other => None,
        }
    }
}
