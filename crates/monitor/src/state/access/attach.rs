//! Which gateways have which volumes open.
//!
//! A gateway that holds a lease reads without confirming, so nobody else may write until it has
//! let go: by detaching, by heeding the news that the volume is shared, or by being ended once the
//! leader has waited its lease out. A gateway's boot ends its last incarnation at once, but that
//! one's holdings stay, and bar *other* gateways until they too have been waited out: the boot may
//! have been a stray, with the incarnation still alive.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Change, GatewayId, Incarnation, Peer, Version, VolumeId};
use ballast_wire::control::Grant;
use serde::{Deserialize, Serialize};

use super::writers::GivenBack;
use crate::admin::EventKind;
use crate::state::{GatewayCommand, State, Volume};

const DETACHES_KEPT: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gateway {
    pub name: String,
    /// Of the latest boot.
    pub nonce: u64,
    pub version: Version,
    /// Its latest life, even if that has ended, and the one before.
    pub latest: Incarnation,
    pub(crate) previous: Incarnation,
    pub volumes: BTreeSet<VolumeId>,
    pub(crate) given_back: GivenBack,
    /// The token of each volume's last detach, and the highest such token that has been forgotten.
    detached: BTreeMap<VolumeId, u64>,
    forgotten: Option<u64>,
    /// The token of the last step that it has taken for a domain.
    #[serde(default)]
    pub last_step: u64,
    /// Its machine's latest boot, if it has named one.
    #[serde(default)]
    pub machine_boot: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub incarnation: Incarnation,
    pub token: u64,
    /// The latest revision of the volume that the gateway is known to act on.
    pub heeded: u64,
    /// The gateway has said that it has the grant. It may have given up before that came.
    pub accepted: bool,
    /// The token with which it last said that the volume has no clients.
    pub deserted: u64,
    /// It has come for a migration's target, so it has no lease and cannot write.
    #[serde(default)]
    pub is_beside: bool,
}

impl Gateway {
    /// Whether a request with this token has been overtaken by a detach.
    pub fn has_detached(&self, volume: VolumeId, token: u64) -> bool {
        self.detached.get(&volume).copied().max(self.forgotten) >= Some(token)
    }

    pub(super) fn note_detach(&mut self, volume: VolumeId, token: u64) {
        let last = self.detached.entry(volume).or_default();
        *last = token.max(*last);
        if self.detached.len() > DETACHES_KEPT {
            let oldest = self.detached.values().copied().min();
            self.detached.retain(|_, token| Some(*token) != oldest);
            self.forgotten = self.forgotten.max(oldest);
        }
    }
}

impl Holder {
    /// Whether it has the volume only for the writes of clients that have gone.
    pub fn is_deserted(&self) -> bool {
        self.deserted > self.token
    }

    /// Whether it would make any difference to hear that the gateway acts on `revision` of a volume
    /// that is at `latest`.
    pub fn is_news(&self, revision: u64, latest: u64) -> bool {
        revision.min(latest) > self.heeded || !self.accepted && revision >= self.heeded
    }
}

impl Volume {
    /// The lane of `gateway`'s machine on which `life` holds the volume, if it still does.
    pub fn lane_of(&self, gateway: GatewayId, life: Incarnation) -> Option<GatewayId> {
        let mut lanes = self.holders.iter().filter(|(id, _)| id.number == gateway.number);
        lanes.find(|(_, holder)| holder.incarnation == life).map(|(id, _)| *id)
    }
}

impl State {
    pub fn is_current(&self, gateway: GatewayId, incarnation: Incarnation) -> bool {
        self.map.gateways.get(&gateway) == Some(&incarnation)
    }

    /// The gateways that have `volume` open, as far as the monitor knows.
    pub fn users_of(&self, volume: &Volume) -> impl Iterator<Item = GatewayId> {
        self.live_holders(volume).map(|(lane, _)| lane)
    }

    pub fn live_holders(&self, volume: &Volume) -> impl Iterator<Item = (GatewayId, Holder)> {
        let all = volume.holders.iter().map(|(lane, holder)| (*lane, *holder));
        all.filter(|(lane, holder)| self.is_current(*lane, holder.incarnation))
    }

    /// They answer nothing and cannot write, but may have a lease, or guests that a reload will resume.
    pub fn ended_holders(&self, volume: &Volume) -> impl Iterator<Item = (GatewayId, Incarnation)> {
        let all = volume.holders.iter().map(|(lane, holder)| (*lane, holder.incarnation));
        all.filter(|(lane, life)| !self.is_current(*lane, *life))
    }

    /// Whether a detach with this token has nothing left to do. That later ones have overtaken it is
    /// not enough, since they may have been for other volumes.
    pub fn is_detached(
        &self,
        id: GatewayId,
        life: Incarnation,
        volume: VolumeId,
        token: u64,
    ) -> bool {
        self.gateways[&id].has_detached(volume, token)
            && self.holder(id, life, volume).is_none_or(|holder| holder.token > token)
    }

    /// The holders that keep `gateway` from attaching `volume`.
    pub fn rivals(&self, volume: &Volume, gateway: GatewayId) -> Vec<(GatewayId, Incarnation)> {
        let rivals = volume.holders.iter().filter(|(id, holder)| {
            let is_predecessor =
                id.number == gateway.number && !self.is_current(**id, holder.incarnation);
            let has_lease = volume.shared_since.is_none_or(|since| holder.heeded < since);
            **id != gateway && !is_predecessor && !volume.is_mere_target(**id) && has_lease
        });
        rivals.map(|(id, holder)| (*id, holder.incarnation)).collect()
    }

    /// Those that keep it from attaching the volume for this attachment, or for a plain client.
    pub fn rivals_for(
        &self,
        volume: &Volume,
        gateway: GatewayId,
        attachment: Option<u64>,
    ) -> Vec<(GatewayId, Incarnation)> {
        let comes_beside = self.comes_beside(volume, gateway, attachment);
        if comes_beside { Vec::new() } else { self.rivals(volume, gateway) }
    }

    fn comes_beside(&self, volume: &Volume, lane: GatewayId, attachment: Option<u64>) -> bool {
        attachment.is_none() && self.reader_on(volume, lane.number).is_some()
            || volume.is_for_target(attachment)
            || self.displaces_readers(volume, lane, attachment)
    }

    /// Whether this is the owner, and other gateways have opened its volume while it was away.
    fn displaces_readers(&self, volume: &Volume, lane: GatewayId, attachment: Option<u64>) -> bool {
        let is_owner = attachment.is_some() && !volume.is_for_target(attachment);
        if !is_owner || volume.is_shared() {
            return false;
        }
        let rivals = self.rivals(volume, lane);
        !rivals.is_empty() && rivals.iter().all(|(rival, _)| rival.number != lane.number)
    }

    pub fn grant(
        &self,
        gateway: GatewayId,
        life: Incarnation,
        id: VolumeId,
        volume: &Volume,
    ) -> Grant {
        let view = self.view((gateway, life), id, volume);
        // The plain pass writes the bottom layer, which in a view belongs to snapshots.
        let pass = view.is_none().then(|| self.key_of(id.pool()).pass(gateway.number, life, id));
        Grant {
            volume: id,
            revision: volume.revision,
            size: volume.size,
            serial: volume.serial(),
            pass: pass.unwrap_or_default(),
            epoch: self.map.epoch,
            exclusive: !volume.is_shared() && !volume.is_beside(gateway),
            doors: self.doors(volume, gateway),
            watches_source: volume.has_watched_target() && !volume.is_mere_target(gateway),
            fence: volume.fence,
            taken_at: volume.taken_at(gateway.number),
            limits: volume.limits,
            hosts: self.catalogue.hosts_of(volume).to_vec(),
            view,
        }
    }

    pub(crate) fn boot_gateway(
        &mut self,
        id: GatewayId,
        nonce: u64,
        name: String,
        version: Version,
        machine_boot: Option<u64>,
    ) {
        if !version.knows(self.map.settings.format) {
            return;
        }
        let previous = self.map.gateways.get(&id).copied();
        if let Some(previous) = previous {
            if self.gateways[&id].nonce == nonce {
                return;
            }
            self.fence(id, previous);
        }
        let incarnation = self.next_incarnation();
        let gateway = self.gateways.entry(id).or_default();
        (gateway.name, gateway.nonce, gateway.version) = (name, nonce, version);
        (gateway.previous, gateway.latest) = (gateway.latest, incarnation);
        (gateway.detached, gateway.forgotten, gateway.last_step) = Default::default();
        self.change(Change::Gateway(id, Some(incarnation)));
        self.note_machine_boot(id.number, machine_boot);
    }

    /// The first lane to tell of a new boot speaks for all.
    fn note_machine_boot(&mut self, gateway: u32, boot: Option<u64>) {
        let mut has_rebooted = false;
        for (lane, _) in self.lanes_of(gateway).collect::<Vec<_>>() {
            let last = std::mem::replace(&mut self.gateway_mut(lane).machine_boot, boot);
            has_rebooted |= last.zip(boot).is_some_and(|(last, new)| last != new);
        }
        if has_rebooted {
            self.end_domains_of(gateway);
        }
    }

    pub(crate) fn command_gateway(
        &mut self,
        id: GatewayId,
        life: Incarnation,
        command: GatewayCommand,
    ) {
        match command {
            GatewayCommand::End => self.end_gateway(id, life),
            _ if !self.is_current(id, life) => {}
            GatewayCommand::Unheard => {
                let detail = "its proofs of writes are unheard since a whole group restarted. If all \
                              that group's disks ignored a flush, its volumes may lack their last writes";
                self.record(EventKind::Takeover, self.name_of(Peer::Gateway(id)), detail);
            }
            GatewayCommand::Retire => self.retire(id, life),
            GatewayCommand::Attach { volume, token, resumes, attachment } => {
                let is_held = |old| self.catalogue.get(volume)?.lane_of(id, old);
                if resumes.is_none_or(|old| is_held(old).is_some())
                    || self.holder(id, life, volume).is_some()
                {
                    self.attach(id, life, volume, token, attachment);
                }
            }
            GatewayCommand::Detach { volume, token } => {
                self.gateway_mut(id).note_detach(volume, token);
                if self.holder(id, life, volume).is_some_and(|it| it.token <= token) {
                    self.release(id, volume);
                    self.review_passes(volume);
                }
            }
            GatewayCommand::Clients { volume, token, report } => {
                if !self.has_heard(id, life, volume, token) {
                    self.take_report(id, volume, token, report);
                }
            }
            GatewayCommand::EarlierClients { volume, earlier } => {
                if self.holder(id, life, volume).is_some() {
                    self.recall_clients(volume, id.number, &earlier);
                }
            }
            GatewayCommand::Transfer { volume, token, to } => {
                self.transfer((id, life), volume, token, to)
            }
            GatewayCommand::Deserted { volume, token } => {
                if let Some(holder) = self.holder_mut(id, life, volume) {
                    holder.deserted = holder.deserted.max(token);
                }
            }
            GatewayCommand::Flattened { volume, done } => {
                if self.may_flatten(id, life, volume) {
                    self.note_flattened(volume, done);
                }
            }
            GatewayCommand::Heeded { volume, revision } => {
                let latest = self.catalogue.get(volume).map_or(0, |volume| volume.revision);
                if let Some(holder) = self.holder_mut(id, life, volume) {
                    holder.accepted |= revision >= holder.heeded;
                    holder.heeded = holder.heeded.max(revision.min(latest));
                }
                // Writes are waiting, so this does not wait for the leader's next entry.
                if self.has_timed_pause(volume) {
                    self.settle(volume);
                }
            }
        }
    }

    fn attach(
        &mut self,
        id: GatewayId,
        incarnation: Incarnation,
        volume_id: VolumeId,
        token: u64,
        attachment: Option<u64>,
    ) {
        let (Some(volume), gateway) = (self.catalogue.get(volume_id), &self.gateways[&id]) else {
            return;
        };
        let is_barred = !volume.is_granted_to(&gateway.name)
            || !self.rivals_for(volume, id, attachment).is_empty()
            || attachment.is_none()
                && volume.import.is_none()
                && self.check_unbarred(&volume.name, id.number).is_err();
        if is_barred || gateway.has_detached(volume_id, token) {
            return;
        }
        let is_beside = self.comes_beside(volume, id, attachment);
        let displaces_readers = self.displaces_readers(volume, id, attachment);
        if attachment.is_some_and(|number| !self.bind(volume_id, number, id.number)) {
            return;
        }
        if displaces_readers {
            self.cut_off_plain_clients(volume_id);
        }
        if let Some(holder) = self.holder_mut(id, incarnation, volume_id) {
            holder.token = holder.token.max(token);
            if holder.is_beside && !is_beside {
                self.step_forward(volume_id, id);
            }
            return;
        }
        // It takes the place of its own ended life, which has not closed the volume.
        if is_beside && self.volume_mut(volume_id).holders.contains_key(&id) {
            self.lose_unwatched_source(volume_id, id);
        }
        self.gateway_mut(id).volumes.insert(volume_id);
        let volume = self.catalogue.get_mut(volume_id).expect("just seen");
        volume.uses += 1;
        // A stray grant from an earlier attachment must be older than this one.
        volume.revision +=
            u64::from(!volume.is_shared() || volume.holders.keys().all(|holder| *holder == id));
        volume.holders.insert(
            id,
            Holder {
                incarnation,
                token,
                heeded: volume.revision,
                accepted: false,
                deserted: 0,
                is_beside,
            },
        );
        if !is_beside {
            self.watch_source(volume_id, id);
        }
        self.review_passes(volume_id);
    }

    fn end_gateway(&mut self, id: GatewayId, incarnation: Incarnation) {
        if self.is_current(id, incarnation) {
            self.retire(id, incarnation);
            let detail = "it stopped answering, and its volumes were taken from it";
            self.record(EventKind::Takeover, self.name_of(Peer::Gateway(id)), detail);
        }
        self.held_by(id, incarnation).into_iter().for_each(|volume| self.release(id, volume));
    }

    fn retire(&mut self, id: GatewayId, incarnation: Incarnation) {
        self.fence(id, incarnation);
        self.change(Change::Gateway(id, None));
    }

    fn fence(&mut self, id: GatewayId, incarnation: Incarnation) {
        for volume in self.held_by(id, incarnation) {
            self.doubt_pause(volume, id, incarnation);
            self.lose_clients(id, volume);
            self.lose_source(volume, id);
            self.catalogue.get_mut(volume).expect("it is held").fence = self.step.epoch;
            self.forest.note_fence(volume, self.step.epoch);
        }
    }

    fn held_by(&self, id: GatewayId, incarnation: Incarnation) -> Vec<VolumeId> {
        let volumes = self.gateways.get(&id).into_iter().flat_map(|gateway| &gateway.volumes);
        volumes.copied().filter(|&volume| self.holder(id, incarnation, volume).is_some()).collect()
    }

    pub fn holder(&self, id: GatewayId, life: Incarnation, volume: VolumeId) -> Option<&Holder> {
        let holder = self.catalogue.get(volume)?.holders.get(&id);
        holder.filter(|holder| holder.incarnation == life)
    }

    fn holder_mut(
        &mut self,
        id: GatewayId,
        life: Incarnation,
        volume: VolumeId,
    ) -> Option<&mut Holder> {
        let holder = self.catalogue.get_mut(volume)?.holders.get_mut(&id);
        holder.filter(|holder| holder.incarnation == life)
    }

    pub(crate) fn release(&mut self, id: GatewayId, volume: VolumeId) {
        self.lose_clients(id, volume);
        self.lose_unwatched_source(volume, id);
        if let Some(written) = self.written_through(volume) {
            self.note_given_back(id, written);
        }
        self.gateway_mut(id).volumes.remove(&volume);
        self.catalogue.get_mut(volume).expect("it is held").holders.remove(&id);
    }

    pub(crate) fn gateway_mut(&mut self, id: GatewayId) -> &mut Gateway {
        self.gateways.get_mut(&id).expect("the gateway has booted")
    }
}
