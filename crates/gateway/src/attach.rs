//! Attaching a volume for its first client, and detaching it after its last.
//!
//! A grant takes effect only once the map that it names is here, so no read asks an interval older
//! than one in which an earlier holder wrote. A volume is detached only when none of its writes can
//! still land, which is what lets its next holder skip the fences.

use std::time::Duration;

use ballast_map::{ChunkKey, Incarnation, Time, VolumeId};
use ballast_wire::control::{AttachError, FromGateway, Grant};

use crate::command::Client;
use crate::drain::Drain;
use crate::layers::Layers;
use crate::schedule::Backlog;
use crate::session::ASK_AGAIN;
use crate::stats::VolumeMeter;
use crate::tempo::Depth;
use crate::{ClientId, Event, Gateway, Opened, catalogue};

/// A client that moves between gateways may get here before the other has detached.
const HANDOVER: Duration = Duration::from_secs(1);
/// A monitor that answers may still have to wait out the lease of a gateway that does not.
const TAKEOVER: Duration = Duration::from_secs(30);

/// A volume's place in [`Gateway::volumes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VolumeSlot(pub usize);

#[derive(Default)]
pub struct Volume {
    pub name: String,
    state: State,
    /// Clients that have yet to be told that it is open, and since when they have waited.
    opening: Vec<(ClientId, Time)>,
    pub clients: Vec<ClientId>,
    /// Commands that are not finished, whether or not their client is still there.
    pub jobs: usize,
    pub depth: Depth,
    /// The weight of those whose client has gone.
    pub abandoned: u64,
    pub backlog: Backlog,
    pub drain: Drain,
    pub layers: Layers,
    pub meter: VolumeMeter,
    /// A grant that waits for its map.
    offered: Option<Grant>,
    /// When to speak to the monitor again.
    due: Time,
}

#[derive(Default)]
enum State {
    #[default]
    Detached,
    Attaching {
        token: u64,
    },
    Attached(Grant),
    Detaching {
        token: u64,
        volume: VolumeId,
    },
}

impl Volume {
    pub fn grant(&self) -> Option<&Grant> {
        match &self.state {
            State::Attached(grant) => Some(grant),
            _ => None,
        }
    }

    /// The chunk that holds byte `offset`.
    pub fn key_at(&self, offset: u64) -> ChunkKey {
        let grant = self.grant().expect("a volume with jobs is attached");
        ChunkKey::at(self.layers.owner().unwrap_or(grant.volume), offset)
    }

    pub fn is_unused(&self) -> bool {
        self.clients.is_empty() && self.opening.is_empty() && self.jobs == 0
    }

    fn newest_grant(&self) -> Option<&Grant> {
        self.offered.as_ref().or(self.grant())
    }

    fn awaits(&self, answered: u64) -> bool {
        matches!(self.state, State::Attaching { token } | State::Detaching { token, .. } if token == answered)
    }

    /// Tells the clients that have waited for `patience` that the volume will not open.
    fn turn_away(
        &mut self,
        now: Time,
        patience: Duration,
        error: &AttachError,
    ) -> impl Iterator<Item = Event> {
        let expired = self.opening.extract_if(.., move |(_, since)| now - *since >= patience);
        expired.map(|(client, _)| Event::Opened { client, result: Err(error.clone()) })
    }
}

impl Gateway {
    /// Answered by [`Event::Opened`].
    pub fn open(&mut self, now: Time, name: &str) -> ClientId {
        // Such an export is the cluster's own.
        if name.starts_with('@') {
            let (client, result) = (ClientId(self.next_number()), Err(AttachError::Unknown));
            self.events.push_back(Event::Opened { client, result });
            return client;
        }
        self.open_export(now, name)
    }

    pub(crate) fn open_export(&mut self, now: Time, name: &str) -> ClientId {
        let client = ClientId(self.next_number());
        let slot = *self.names.entry(name.to_owned()).or_insert_with(|| {
            VolumeSlot(self.volumes.insert(Volume { name: name.to_owned(), ..Volume::default() }))
        });
        self.volumes[slot.0].opening.push((client, now));
        self.attachments_due = now;
        client
    }

    /// The grant under which an open client uses its volume.
    pub fn grant_of(&self, client: ClientId) -> Option<&Grant> {
        self.volumes[self.clients.get(&client)?.volume.0].grant()
    }

    /// No more events come for `client`. Its writes that are under way are seen through.
    pub fn close(&mut self, now: Time, client: ClientId) {
        self.attachments_due = now;
        if let Some(Client { volume, outstanding }) = self.clients.remove(&client) {
            self.volumes[volume.0].abandoned += outstanding;
            self.volumes[volume.0].clients.retain(|other| *other != client);
            self.abandon_jobs(client);
            self.guard_writes(volume);
        } else {
            for (_, volume) in &mut self.volumes {
                volume.opening.retain(|(other, _)| *other != client);
            }
        }
        self.events.retain(|event| event.client() != Some(client));
    }

    pub(crate) fn handle_attached(
        &mut self,
        now: Time,
        token: u64,
        result: Result<Grant, AttachError>,
    ) {
        let Some((_, volume)) = self.volumes.iter_mut().find(|(_, volume)| volume.awaits(token))
        else {
            return result.map_or((), |grant| self.disown(grant.volume));
        };
        match result {
            _ if volume.offered.is_some() => return,
            Ok(grant) => volume.offered = Some(grant),
            // Another copy of the request may yet be granted, so it is repeated to the end.
            Err(AttachError::NoQuorum) => return,
            Err(error) => {
                let in_use = matches!(error, AttachError::InUse(_));
                let patience = if in_use { HANDOVER } else { Duration::ZERO };
                self.events.extend(volume.turn_away(now, patience, &error));
                if volume.opening.is_empty() {
                    volume.state = State::Detached;
                }
            }
        }
        self.attachments_due = now;
    }

    pub(crate) fn handle_detached(&mut self, now: Time, token: u64) {
        if let Some((_, volume)) = self.volumes.iter_mut().find(|(_, volume)| volume.awaits(token))
        {
            volume.state = State::Detached;
            self.attachments_due = now;
        }
    }

    pub(crate) fn handle_changed(&mut self, now: Time, grant: Grant) {
        let holds = |volume: &Volume| volume.newest_grant().map(|own| own.volume);
        let found = self.volumes.iter_mut().find(|(_, volume)| holds(volume) == Some(grant.volume));
        let Some((slot, volume)) = found else { return self.disown(grant.volume) };
        if volume.newest_grant().is_some_and(|own| own.revision < grant.revision) {
            volume.offered = Some(grant);
            self.attachments_due = now;
        } else {
            self.heed(VolumeSlot(slot));
        }
    }

    /// Gives back a volume that a stray copy of a request has attached. While any attachment is in
    /// doubt it may be this one, and is left alone.
    fn disown(&mut self, stray: VolumeId) {
        let is_other =
            |volume: &Volume| volume.newest_grant().is_some_and(|own| own.volume != stray);
        if let Some(incarnation) = self.session.incarnation()
            && self.volumes.iter().all(|(_, volume)| is_other(volume))
        {
            let token = self.next_number();
            self.tell_monitor(FromGateway::Detach { incarnation, token, volume: stray });
        }
    }

    /// Moves every volume towards what its clients need.
    pub(crate) fn advance_attachments(&mut self, now: Time) {
        self.attachments_due = Time::NEVER;
        let slots: Vec<_> = self.names.values().copied().collect();
        for slot in slots {
            if let Some(incarnation) = self.session.incarnation() {
                self.accept_offer(now, slot);
                self.serve_clients(slot);
                self.ask_monitor(now, incarnation, slot);
            }
            let patience = if self.feed.term().is_some() { TAKEOVER } else { catalogue::PATIENCE };
            let volume = &mut self.volumes[slot.0];
            self.events.extend(volume.turn_away(now, patience, &AttachError::NoQuorum));
            if matches!(volume.state, State::Detached) && volume.is_unused() {
                self.names.remove(&self.volumes.remove(slot.0).name);
            } else if volume.grant().is_none() || volume.offered.is_some() {
                self.attachments_due = now + ASK_AGAIN / 4;
            }
        }
    }

    fn accept_offer(&mut self, now: Time, slot: VolumeSlot) {
        let volume = &mut self.volumes[slot.0];
        let Some(offered) = &volume.offered else { return };
        self.feed.want(now, offered.epoch, self.feed.monitor());
        let map = self.feed.map();
        let is_usable = |grant: &mut Grant| grant.epoch <= map.epoch && !map.groups.is_empty();
        let Some(grant) = volume.offered.take_if(is_usable) else { return };
        let Grant { volume: id, size, limits, .. } = grant;
        if volume.grant().is_some_and(|old| old.size != size) {
            let resized = volume.clients.iter().map(|&client| Event::Resized { client, size });
            self.events.extend(resized);
        }
        if volume.grant().is_some_and(|old| old.hosts != grant.hosts) {
            self.events.extend(volume.clients.iter().map(|&client| Event::HostsChanged { client }));
        }
        volume.state = State::Attached(grant);
        if let Some(limiter) = self.debts.take(&volume.name, id) {
            volume.backlog.limiter = limiter;
        }
        volume.backlog.set_limits(now, limits);
        self.wake_volume(slot);
        self.follow_grant(now, slot);
    }

    fn serve_clients(&mut self, slot: VolumeSlot) {
        let volume = &mut self.volumes[slot.0];
        let Some(&Grant { volume: id, size, .. }) = volume.grant() else { return };
        if self.feed.map().deleted.contains(id) {
            return self.drop_volume(slot);
        }
        if volume.opening.is_empty() {
            return;
        }
        for (client, _) in volume.opening.drain(..) {
            volume.clients.push(client);
            self.clients.insert(client, Client::new(slot));
            self.events.push_back(Event::Opened { client, result: Ok(Opened { size }) });
        }
        self.guard_writes(slot);
    }

    fn ask_monitor(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let token = self.next_number();
        let volume = &mut self.volumes[slot.0];
        match &volume.state {
            State::Detached if !volume.is_unused() => volume.state = State::Attaching { token },
            State::Attached(grant) if volume.is_unused() => {
                self.debts.keep(now, &volume.name, grant.volume, &volume.backlog.limiter);
                volume.state = State::Detaching { token, volume: grant.volume };
                volume.offered = None;
            }
            _ if now < volume.due || volume.offered.is_some() => return,
            _ => {}
        }
        volume.due = now + ASK_AGAIN;
        let message = match volume.state {
            State::Attaching { token } => {
                FromGateway::Attach { incarnation, token, name: volume.name.clone() }
            }
            State::Detaching { token, volume } => {
                FromGateway::Detach { incarnation, token, volume }
            }
            State::Detached | State::Attached(_) => return,
        };
        self.tell_monitor(message);
    }

    /// Forgets an attachment that the cluster no longer honours. Clients that were still waiting
    /// for it have lost nothing, and wait for the next.
    pub(crate) fn drop_volume(&mut self, slot: VolumeSlot) {
        self.forget_jobs(slot);
        self.layering.forget(slot);
        let Volume { name, opening, clients, .. } = std::mem::take(&mut self.volumes[slot.0]);
        self.volumes[slot.0] = Volume { name, opening, ..Volume::default() };
        for client in clients {
            self.clients.remove(&client);
            self.events.push_back(Event::Dropped { client });
        }
    }
}
