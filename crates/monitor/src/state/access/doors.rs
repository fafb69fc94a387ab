//! By which names each lane may serve a volume, and who may write through them.
//!
//! A lane that holds a volume only for a migration's target stands *beside* the other holder. It has
//! no lease and cannot write, so the source keeps both. When the volume becomes the target's, the
//! source loses every door. The target stops standing beside it only once it has detached or been
//! ended, as for any other change of hands. So at no moment can both sides write.

use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};
use ballast_wire::control::{AttachError, DomainStep, Door};
use ballast_wire::origin::Origin;
use serde::{Deserialize, Serialize};

use super::attachments::{Attachment, Role};
use super::bars::Changer;
use crate::admin::EventKind;
use crate::state::{State, Volume};

/// The number of an import's door, which is its volume's only one.
const IMPORT: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DoorCommand {
    /// From libvirt's hook, by way of this lane.
    Domain { lane: GatewayId, life: Incarnation, token: u64, holder: String, step: DomainStep },
    /// The gateway of the domain that has this attachment has been silent for too long.
    Abandon(u64),
    /// A write waits at this door. If it is a target's, its source has closed the volume.
    Write { lane: GatewayId, life: Incarnation, door: u64 },
    /// The source of this target still runs.
    Refuse(u64),
    /// This lane has lost a client that may be a migration's source.
    LoseSource(GatewayId),
    /// A lane has been slow to hear of a save, and may have written since.
    DoubtImages,
    /// A migration's source has written, and has closed the volume when that had had so many uses. With
    /// none, it has been lost after all.
    CloseSource(Option<u64>),
}

impl Volume {
    /// Whether a write would outdate some saved image.
    pub fn has_image_at_stake(&self) -> bool {
        self.owner.is_none() && self.attachments.saved.minds_write(self.is_shared())
    }

    /// Whether some target would take the detach of its source's lane for that source's own act.
    pub fn has_watched_target(&self) -> bool {
        self.attachments.standing.values().any(|it| it.role == Role::Target && !it.is_source_lost)
    }

    fn has_owner_on(&self, gateway: u32) -> bool {
        self.attachments.standing.values().any(|it| it.is_owner() && it.gateway == Some(gateway))
    }

    /// Nothing if it is shared, since its guests then expect it to be written elsewhere.
    fn changer(&self, lane: GatewayId, door: u64) -> Option<Changer> {
        let is_bare = self.attachments.standing.get(&door).is_none_or(|it| it.is_domain);
        (!self.is_shared()).then_some(if is_bare {
            Changer::Bare(lane.number)
        } else {
            Changer::Other
        })
    }

    /// Whether `lane` holds it only to read beside the writer.
    pub fn is_mere_target(&self, lane: GatewayId) -> bool {
        self.is_beside(lane) && !self.has_owner_on(lane.number)
    }

    /// The holders that may serve a migration's source, or may have until they ended.
    pub fn sources(&self) -> Vec<(GatewayId, Incarnation)> {
        let sources = self.holders.iter().filter(|(lane, _)| !self.is_mere_target(**lane));
        sources.map(|(lane, holder)| (*lane, holder.incarnation)).collect()
    }

    pub(crate) fn is_beside(&self, lane: GatewayId) -> bool {
        self.holders.get(&lane).is_some_and(|holder| holder.is_beside)
    }

    /// The owner's lane, if it still waits for the others to let go.
    pub fn successor(&self) -> Option<GatewayId> {
        self.holders.keys().copied().find(|it| self.is_beside(*it) && self.has_owner_on(it.number))
    }

    pub fn is_for_target(&self, attachment: Option<u64>) -> bool {
        attachment
            .and_then(|it| self.attachments.standing.get(&it))
            .is_some_and(|it| !it.is_owner())
    }

    /// The attachments that keep a plain client on `lane` from writing. A target does so unless that
    /// client may be its source, since its guest may have been handed over and not have written yet.
    fn in_the_way_of_plain(&self, lane: GatewayId) -> Vec<u64> {
        let is_from_elsewhere = |it: &Attachment| {
            matches!(it.role, Role::Candidate | Role::Waiting)
                || it.role == Role::Target && it.source.is_some_and(|it| it != lane.number)
        };
        self.attachments.numbers(|it| !self.is_shared() && (it.is_owner() || is_from_elsewhere(it)))
    }

    /// The attachments that keep a write at `door` out, and that it may not end by itself.
    pub fn in_the_way_of_write(&self, lane: GatewayId, door: u64) -> Vec<u64> {
        let is_plain = !self.attachments.standing.contains_key(&door);
        if is_plain { self.in_the_way_of_plain(lane) } else { Vec::new() }
    }
}

impl State {
    /// The attachment to which a name with this token leads on `gateway`, if it leads to one.
    pub fn attachment_for(
        &self,
        volume: &Volume,
        gateway: u32,
        token: Option<&str>,
    ) -> Result<Option<u64>, AttachError> {
        let mut all = volume.attachments.standing.iter();
        let found = match token {
            Some(token) if token.starts_with('a') => {
                Some(all.find(|(_, it)| it.token == token).ok_or(AttachError::Ended)?)
            }
            Some(_) => None,
            None => all.find(|(_, it)| it.is_domain && it.gateway == Some(gateway)),
        };
        let Some((&number, attachment)) = found else {
            volume.admits(token)?;
            let is_import = token.is_some();
            return if is_import {
                Ok(None)
            } else {
                self.check_unbarred(&volume.name, gateway).map(|()| None)
            };
        };
        match attachment.gateway {
            Some(other) if other != gateway => {
                Err(AttachError::BoundTo(self.name_of_gateway(other)))
            }
            _ if attachment.is_suspended => Err(AttachError::Suspended),
            _ => Ok(Some(number)),
        }
    }

    /// Returns whether the attachment stands, and is now this gateway's.
    pub(crate) fn bind(&mut self, id: VolumeId, number: u64, gateway: u32) -> bool {
        let volume = self.volume_mut(id);
        let Some(attachment) = volume.attachments.standing.get_mut(&number) else { return false };
        if let Some(bound) = attachment.gateway {
            return bound == gateway;
        }
        attachment.gateway = Some(gateway);
        volume.revision += 1;
        self.note_attachment(id, number);
        true
    }

    pub fn doors(&self, volume: &Volume, lane: GatewayId) -> Vec<Door> {
        if let Some(import) = volume.import {
            let door = |token: u64| Door {
                id: IMPORT,
                token: Some(token.to_string()),
                is_bare: false,
                ..Door::plain()
            };
            return Vec::from_iter(import.token.map(door));
        }
        let is_beside = volume.is_beside(lane);
        if !is_beside && !volume.is_shared() && volume.successor().is_some() {
            return Vec::new();
        }
        let door = |(&id, it): (&u64, &Attachment)| Door {
            id,
            token: Some(it.token.clone()),
            host: self.host_of(it),
            is_bare: it.is_domain,
            may_write: it.role == Role::Writer && !is_beside && !self.must_ask(volume, lane, id),
            is_target: it.is_target(),
        };
        let own = volume.attachments.standing.iter().filter(|(_, it)| !it.is_suspended);
        let mut doors =
            Vec::from_iter(own.filter(|it| it.1.gateway == Some(lane.number)).map(door));
        let has_bare_name = !is_beside || self.reader_on(volume, lane.number).is_some();
        if has_bare_name && self.attachment_for(volume, lane.number, None) == Ok(None) {
            let is_free = !is_beside && volume.in_the_way_of_plain(lane).is_empty();
            let may_write = is_free && !self.must_ask(volume, lane, volume.attachments.plain);
            doors.push(Door { id: volume.attachments.plain, may_write, ..Door::plain() });
        }
        doors.extend(self.clients_on(volume, lane).filter_map(|client| {
            let is_target = volume.held_sharer(lane.number, client).is_some();
            let is_shut = is_target || self.would_replace(volume, lane, Some(client));
            is_shut.then(|| Door { is_target, ..Door::of_client(client) })
        }));
        doors
    }

    /// The client whose own door has this number.
    pub fn client_at(&self, volume: &Volume, lane: GatewayId, door: u64) -> Option<Origin> {
        self.clients_on(volume, lane).find(|it| Door::of_client(*it).id == door)
    }

    /// Those of the bare name that may have doors of their own.
    fn clients_on(&self, volume: &Volume, lane: GatewayId) -> impl Iterator<Item = Origin> {
        let found = self.catalogue.find(&volume.name).ok();
        found.into_iter().flat_map(move |(id, _)| self.bars.present_on(id, lane.number))
    }

    /// Whether a write at this door would have consequences that must first be on record.
    fn must_ask(&self, volume: &Volume, lane: GatewayId, door: u64) -> bool {
        volume.attachments.saved.minds_write(volume.is_shared())
            || self.would_replace(volume, lane, None)
            || self.is_doubted(volume, lane.number, door)
            || volume.changer(lane, door).is_some_and(|it| self.would_bar(&volume.name, it))
            || !volume.is_shared() && volume.takers.would_take(lane.number)
    }

    /// Puts them on record, after which [`State::must_ask`] is false.
    fn note_first_write(&mut self, id: VolumeId, lane: GatewayId, door: u64) {
        self.replace_losers(id, lane, None);
        let volume = self.volume_mut(id);
        volume.attachments.saved.note_write(volume.is_shared());
        if !volume.is_shared() && volume.takers.would_take(lane.number) {
            volume.takers.note(lane.number, volume.revision + 1);
        }
        if let (name, Some(changer)) = (volume.name.clone(), volume.changer(lane, door)) {
            self.bar_losers(&name, changer);
        }
    }

    pub(crate) fn command_doors(&mut self, id: VolumeId, command: DoorCommand) {
        if self.catalogue.get(id).is_none() {
            return;
        }
        match command {
            DoorCommand::Domain { lane, life, token, holder, step } => {
                self.take_domain_step(id, (lane, life), token, holder, step);
            }
            DoorCommand::DoubtImages => {
                let volume = self.volume_mut(id);
                volume.attachments.saved.note_write(volume.is_shared());
            }
            DoorCommand::Abandon(number) => self.evict(id, number, "its gateway was silent"),
            DoorCommand::Write { lane, life, door } => {
                if self.is_current(lane, life) && self.holder(lane, life, id).is_some() {
                    self.let_write(id, lane, door);
                }
            }
            DoorCommand::CloseSource(uses) => self.close_source(id, uses),
            DoorCommand::Refuse(number) => self.refuse_target(id, number),
            DoorCommand::LoseSource(lane) => self.lose_source(id, lane),
        }
    }

    pub(crate) fn lose_source(&mut self, id: VolumeId, lane: GatewayId) {
        let volume = self.volume_mut(id);
        if volume.has_watched_target() && !volume.is_mere_target(lane) {
            volume.attachments.standing.values_mut().for_each(|it| it.is_source_lost = true);
            volume.revision += 1;
        }
    }

    fn let_write(&mut self, id: VolumeId, lane: GatewayId, door: u64) {
        let volume = self.catalogue.get(id).expect("it is held");
        let is_shut = self.doors(volume, lane).iter().any(|it| it.id == door && !it.may_write);
        if Door::is_of_client(door) {
            let client = self.client_at(volume, lane, door).filter(|_| is_shut);
            if client.is_some_and(|it| volume.held_sharer(lane.number, it).is_none()) {
                self.replace_losers(id, lane, client);
                self.volume_mut(id).revision += 1;
            }
            return;
        }
        if !is_shut
            || self.is_doubted(volume, lane.number, door)
            || !volume.in_the_way_of_write(lane, door).is_empty()
        {
            return;
        }
        match volume.attachments.standing.get(&door).map(|it| it.role) {
            Some(Role::Refused) => return,
            _ if volume.attachments.standing.get(&door).is_some_and(|it| it.may_be_stale) => return,
            None if volume.is_beside(lane) => return,
            Some(Role::Writer) | None => {}
            Some(_) if !self.is_freed_by_close(id, door) => return,
            Some(Role::Heir) => self.set_role(id, door, Role::Writer),
            Some(_) => self.hand_over(id, door),
        }
        self.note_first_write(id, lane, door);
        self.volume_mut(id).revision += 1;
    }

    fn refuse_target(&mut self, id: VolumeId, number: u64) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let target = volume.attachments.standing.get(&number).filter(|it| it.is_target());
        let Some(target) = target.map(|it| self.describe_holder(it)) else { return };
        let detail = format!(
            "the migration to {target} was refused a write while its source still ran; do not \
             copy this volume, as --copy-storage-all does"
        );
        self.record(EventKind::Ordered, volume.name.clone(), detail);
        self.set_role(id, number, Role::Refused);
    }

    /// Somebody who has an attachment takes the volume from the clients that have none.
    pub(crate) fn cut_off_plain_clients(&mut self, id: VolumeId) {
        let volume = self.volume_mut(id);
        volume.attachments.plain = volume.attachments.next_number();
        let lanes = volume.holders.iter().filter(|(_, holder)| !holder.is_beside);
        for gateway in lanes.map(|(lane, _)| lane.number).collect::<Vec<_>>() {
            self.shut_out(id, gateway, None);
        }
        self.revise_doors(id);
    }

    /// Its holders must hear that they have other doors. Returns the revision that says so.
    pub(crate) fn revise_doors(&mut self, id: VolumeId) -> u64 {
        let volume = self.volume_mut(id);
        volume.revision += 1;
        volume.attachments.changed_at = volume.revision;
        volume.revision
    }

    pub(crate) fn step_forward(&mut self, id: VolumeId, lane: GatewayId) {
        let volume = self.volume_mut(id);
        volume.holders.get_mut(&lane).expect("it is a holder").is_beside = false;
        volume.revision += 1;
        self.watch_source(id, lane);
    }

    /// The holders that must go before the volume's sharing changes. One that stands beside has never
    /// waited for a lease, and one that has ended would be spared a bar though it has lost its clients.
    pub fn in_the_way_of_sharing(
        &self,
        volume: &Volume,
        is_shared: bool,
    ) -> Vec<(GatewayId, Incarnation)> {
        let will_be_levelled = |lane: GatewayId, life| {
            let mut all = volume.attachments.standing.values();
            self.is_current(lane, life)
                && all.any(|it| it.allows_sharing() && it.gateway == Some(lane.number))
        };
        let all = volume.holders.iter();
        let beside =
            all.filter(|(lane, it)| it.is_beside && !will_be_levelled(**lane, it.incarnation));
        match (volume.is_shared(), is_shared) {
            (false, true) => beside.map(|(lane, holder)| (*lane, holder.incarnation)).collect(),
            (true, false) => self.ended_holders(volume).collect(),
            _ => Vec::new(),
        }
    }

    /// The holders that may still have a client, or a write, that has lost its door.
    pub fn behind_on_doors(&self, volume: &Volume) -> Vec<(GatewayId, Incarnation)> {
        let holders = self.live_holders(volume);
        let behind = holders.filter(|(_, holder)| holder.heeded < volume.attachments.changed_at);
        behind.map(|(lane, holder)| (lane, holder.incarnation)).collect()
    }

    /// Every lane that the gateway with this number has had, with its latest life.
    pub fn lanes_of(&self, number: u32) -> impl Iterator<Item = (GatewayId, Incarnation)> {
        let all = GatewayId { number, lane: 0 }..=GatewayId { number, lane: u8::MAX };
        self.gateways.range(all).map(|(lane, it)| (*lane, it.latest))
    }

    pub(crate) fn name_of_gateway(&self, number: u32) -> String {
        let lane = self.lanes_of(number).next().map(|(lane, _)| lane);
        self.name_of(Peer::Gateway(lane.unwrap_or(GatewayId { number, lane: 0 })))
    }
}
