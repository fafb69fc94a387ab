//! Attaching a volume for its first client, and detaching it after its last.
//!
//! A grant takes effect only once the map that it names is here, so no read asks an interval older
//! than one in which an earlier holder wrote. A volume is detached only when none of its writes can
//! still land, which is what lets its next holder skip the fences.

use std::time::Duration;

use ballast_map::{Incarnation, Time, VolumeId};
use ballast_wire::control::{AttachError, FromGateway, Grant, Limits, Tenure, split_token};

use super::desertion::Request;
use super::doors::Entry;
use super::session::ASK_AGAIN;
use super::source::Parting;
use super::suspects::Suspicion;
use crate::guest::{ClientId, Event, Opened, Opener};
use crate::share::limit::Throttle;
use crate::slot::VolumeSlot;
use crate::volume::{Client, Opening, State, Volume};
use crate::{Gateway, catalogue, layers};

/// A monitor that answers may still have to wait out the lease of a gateway that does not.
const TAKEOVER: Duration = Duration::from_secs(30);

impl Gateway {
    /// Opens a volume for a newcomer.
    pub fn open(&mut self, now: Time, name: &str) -> ClientId {
        self.open_for(now, name, Opener::Newcomer)
    }

    /// Answered by [`Event::Opened`].
    pub fn open_for(&mut self, now: Time, name: &str, opener: Opener) -> ClientId {
        // Such an export is the cluster's own.
        if name.starts_with('@') {
            let (client, result) = (self.lane.next_client(), Err(AttachError::Unknown));
            self.lane.events.push_back(Event::Opened { client, result });
            return client;
        }
        self.open_export(now, name, opener)
    }

    pub(crate) fn open_export(&mut self, now: Time, name: &str, opener: Opener) -> ClientId {
        let (client, (name, key)) = (self.lane.next_client(), split_token(name));
        let slot = *self.lane.volumes.names.entry(name.to_owned()).or_insert_with(|| {
            VolumeSlot(
                self.lane.volumes.all.insert(Volume { name: name.to_owned(), ..Volume::default() }),
            )
        });
        let key = key.map(str::to_owned);
        self.lane.volumes[slot].opening.push(Opening { client, key, opener, since: now });
        self.lane.volumes.due = now;
        client
    }

    /// The grant under which an open client uses its volume.
    pub fn grant_of(&self, client: ClientId) -> Option<&Grant> {
        self.lane.volumes[self.lane.volumes.clients.get(&client)?.volume].grant()
    }

    /// No more events come for `client`. Its writes that are under way are seen through.
    pub fn close(&mut self, now: Time, client: ClientId) {
        self.part(now, client, Parting::Lost);
    }

    /// As [`Gateway::close`], for a client that has closed the volume itself and will not be back.
    pub fn leave(&mut self, now: Time, client: ClientId) {
        self.part(now, client, Parting::Closed);
    }

    /// As [`Gateway::close`], for any kind of end.
    pub fn part(&mut self, now: Time, client: ClientId, parting: Parting) {
        self.lane.volumes.due = now;
        if matches!(parting, Parting::Closed | Parting::Died) {
            self.note_gone_for_good(client);
        }
        if let Some(Client { volume, outstanding, entry, .. }) =
            self.lane.volumes.clients.remove(&client)
        {
            self.lane.volumes[volume].abandoned += outstanding;
            let moment = self.lane.next_number();
            self.lane.volumes[volume].note_parting(client, entry, parting, moment);
            self.lane.volumes[volume].clients.retain(|other| *other != client);
            self.lane.volumes[volume].precedence.remove(client);
            self.lane.volumes[volume].arrivals.passed.remove(&client);
            self.lane.volumes[volume].doors.suspects.remove(&client);
            self.lane.volumes[volume].doors.copies.retain(|it| it.0 != client && it.1 != client);
            self.commands.abandon_jobs(client);
            // Those that wait for the limits need not any more.
            self.commands.wake_volume(&mut self.lane, volume);
            self.commands.guard_writes(&mut self.lane, volume);
        } else {
            for (_, volume) in &mut self.lane.volumes.all {
                volume.opening.retain(|other| other.client != client);
            }
        }
        self.lane.events.retain(|event| event.client() != Some(client));
    }

    /// Keeps the commands of `client` behind the writes that others have submitted since it opened.
    pub fn guard_writes_before(&mut self, client: ClientId) {
        if let Some(client) = self.lane.volumes.clients.get(&client) {
            let volume = client.volume;
            self.commands.guard_writes(&mut self.lane, volume);
        }
    }

    /// The bytes of memory that the volume's former clients still hold, in unfinished commands.
    pub fn abandoned(&self, name: &str) -> u64 {
        self.lane.volumes.named(name).map_or(0, |volume| volume.abandoned)
    }

    /// How the volume of `client` stands with its limits.
    pub fn throttle(&self, now: Time, client: ClientId) -> Throttle {
        let Some(client) = self.lane.volumes.clients.get(&client) else {
            return Throttle::Unlimited;
        };
        let backlog = &self.lane.volumes[client.volume].backlog;
        let Limits { operations_per_second, bytes_per_second, .. } = backlog.limiter.limits;
        if operations_per_second == 0 && bytes_per_second == 0 || !client.savings.is_nothing() {
            Throttle::Unlimited
        } else if backlog.limited.is_empty() && backlog.limiter.next_start() <= now {
            Throttle::Ready
        } else {
            Throttle::Waiting
        }
    }

    /// Counts a request of `bytes` that was never submitted against the limits of its volume.
    pub fn charge(&mut self, now: Time, client: ClientId, bytes: u64) {
        if let Some(client) = self.lane.volumes.clients.get(&client) {
            self.lane.volumes.all[client.volume.0].backlog.limiter.charge(now, bytes);
        }
    }

    pub(crate) fn handle_attached(
        &mut self,
        now: Time,
        token: u64,
        result: Result<Grant, AttachError>,
    ) {
        self.handle_ousted(now, token, &result);
        let announced = self.lane.volumes.all.iter().find(|(_, it)| it.arrivals.awaits(token));
        if let Some((slot, _)) = announced {
            return self.handle_announced(now, VolumeSlot(slot), token, result);
        }
        if let Some(client) = self.wiper_awaiting(token) {
            self.lane.volumes.due = now;
            return match result {
                Ok(_) => self.suspect(client, None),
                Err(AttachError::NoQuorum) => {}
                Err(_) => self.suspect(client, Some(Suspicion::Copy)),
            };
        }
        let is_asked_again = |it: &Volume| it.again.as_ref().is_some_and(|it| it.token == token);
        if let Some((slot, _)) = self.lane.volumes.all.iter().find(|(_, it)| is_asked_again(it)) {
            return self.handle_attached_again(now, VolumeSlot(slot), result);
        }
        if let Some((slot, _)) = self.lane.volumes.all.iter().find(|(_, it)| it.doors.awaits(token))
        {
            self.lane.volumes.due = now;
            return self.handle_write_answer(VolumeSlot(slot), result);
        }
        let Some((_, volume)) =
            self.lane.volumes.all.iter_mut().find(|(_, volume)| volume.awaits(token))
        else {
            return result.map_or((), |grant| self.disown(grant.volume));
        };
        match result {
            _ if volume.offered.is_some() => return,
            Ok(grant) => volume.offered = Some(grant),
            // Another copy of the request may yet be granted, so it is repeated to the end.
            Err(AttachError::NoQuorum) => return,
            Err(error) => {
                let State::Attaching(request) = &volume.state else { return };
                if volume.refuse(now, &request.clone(), &error, &mut self.lane.events) {
                    volume.state = State::Detached;
                }
            }
        }
        self.lane.volumes.due = now;
    }

    pub(crate) fn handle_detached(&mut self, now: Time, token: u64) {
        if let Some((_, volume)) =
            self.lane.volumes.all.iter_mut().find(|(_, volume)| volume.awaits(token))
        {
            volume.state = State::Detached;
            self.lane.volumes.due = now;
        }
    }

    pub(crate) fn handle_changed(&mut self, now: Time, grant: Grant) {
        let holds = |volume: &Volume| volume.newest_grant().map(|own| own.volume);
        let found = self
            .lane
            .volumes
            .all
            .iter_mut()
            .find(|(_, volume)| holds(volume) == Some(grant.volume));
        let Some((slot, volume)) = found else { return self.disown(grant.volume) };
        if volume.newest_grant().is_some_and(|own| own.revision < grant.revision) {
            volume.offered = Some(grant);
            self.lane.volumes.due = now;
        } else {
            layers::heed(&mut self.lane, VolumeSlot(slot));
        }
    }

    /// Gives back a volume that a stray copy of a request has attached. While any attachment is in
    /// doubt it may be this one, and is left alone.
    fn disown(&mut self, stray: VolumeId) {
        let is_other =
            |volume: &Volume| volume.newest_grant().is_some_and(|own| own.volume != stray);
        if let Some(incarnation) = self.lane.session.incarnation()
            && !self.transfers.contains(stray)
            && self.lane.volumes.all.iter().all(|(_, volume)| is_other(volume))
        {
            let token = self.lane.next_number();
            self.lane.tell_monitor(FromGateway::Detach { incarnation, token, volume: stray });
        }
    }

    /// Moves every volume towards what its clients need.
    pub(crate) fn advance_attachments(&mut self, now: Time) {
        self.lane.volumes.due = Time::NEVER;
        if self.has_leader() {
            self.lane.volumes.awaits_leader_until = now + catalogue::PATIENCE;
        }
        let is_led = now < self.lane.volumes.awaits_leader_until;
        let patience = if is_led { TAKEOVER } else { catalogue::PATIENCE };
        let slots: Vec<_> = self.lane.volumes.names.values().copied().collect();
        for slot in slots {
            if let Some(incarnation) = self.lane.session.incarnation() {
                self.accept_offer(now, slot);
                self.layering.watch_pause(&mut self.lane, &mut self.in_flight, now, slot);
                self.report_clients(now, incarnation, slot);
                self.report_ousting(now, incarnation, slot);
                self.serve_clients(incarnation, slot);
                if !self.lane.volumes[slot].is_deserted {
                    self.announce(now, incarnation, slot);
                }
                self.attach_again(now, incarnation, slot);
                self.look_into_suspects(now, incarnation, slot);
                self.ask_to_write(now, incarnation, slot);
                self.report_made_way(incarnation, slot);
                self.ask_monitor(now, incarnation, slot);
            }
            let volume = &mut self.lane.volumes.all[slot.0];
            self.lane.events.extend(volume.turn_away(now, patience, &AttachError::NoQuorum));
            if matches!(volume.state, State::Detached) && volume.is_unused() {
                self.lane.volumes.names.remove(&self.lane.volumes.all.remove(slot.0).name);
            } else if volume.grant().is_none()
                || volume.offered.is_some()
                || !volume.opening.is_empty()
                || !volume.doors.parked.is_empty()
            {
                self.lane.volumes.due = self.lane.volumes.due.min(now + ASK_AGAIN / 4);
            }
        }
    }

    /// The leader has answered, so what was put off while it was late need not wait so long.
    pub(crate) fn shorten_waits(&mut self, now: Time) {
        let (soon, volumes) = (self.lane.session.ask_again_at(now), &mut self.lane.volumes);
        for (_, volume) in &mut volumes.all {
            let dues = [&mut volume.due].into_iter().chain(volume.presence.due_mut());
            for due in dues.filter(|due| **due > soon) {
                (*due, volumes.due) = (soon, volumes.due.min(soon));
            }
        }
    }

    pub(crate) fn accept_offer(&mut self, now: Time, slot: VolumeSlot) {
        let (moment, volume) = (self.lane.next_number(), &mut self.lane.volumes.all[slot.0]);
        let Some(offered) = &volume.offered else { return };
        self.lane.feed.want(now, offered.epoch, self.lane.feed.monitor());
        let map = self.lane.feed.map();
        let is_usable = |grant: &mut Grant| grant.epoch <= map.epoch && grant.has_groups_in(map);
        let Some(mut grant) = volume.offered.take_if(is_usable) else { return };
        // Pieces that were sent before the volume had a view may have to be sent again.
        if let Some(old) = volume.grant().filter(|_| grant.view.is_some()) {
            grant.pass = old.pass;
        }
        let Grant { volume: id, size, limits, .. } = grant;
        if volume.grant().is_some_and(|old| old.size != size) {
            let resized = volume.clients.iter().map(|&client| Event::Resized { client, size });
            self.lane.events.extend(resized);
        }
        if volume.grant().is_some_and(|old| old.hosts != grant.hosts) {
            self.lane
                .events
                .extend(volume.clients.iter().map(|&client| Event::HostsChanged { client }));
        }
        let old_doors = volume.grant().map(|old| old.doors.clone()).unwrap_or_default();
        volume.watch_source(&grant, moment);
        volume.state = State::Attached(grant);
        if let Some(limiter) = self.lane.volumes.debts.take(&volume.name, id) {
            volume.backlog.limiter = limiter;
        }
        volume.backlog.set_limits(now, limits);
        self.commands.wake_volume(&mut self.lane, slot);
        self.follow_doors(now, slot, &old_doors);
        self.layering.follow_grant(&mut self.lane, &mut self.in_flight, now, slot);
    }

    fn serve_clients(&mut self, incarnation: Incarnation, slot: VolumeSlot) {
        let volume = &mut self.lane.volumes.all[slot.0];
        let Some(&Grant { volume: id, size, revision, .. }) = volume.grant() else { return };
        if self.lane.feed.map().deleted.contains(id) {
            return self.drop_volume(slot);
        }
        if volume.is_deserted {
            return;
        }
        let opening = std::mem::take(&mut volume.opening).into_iter();
        let (held, ready): (_, Vec<_>) = opening.partition(|it| {
            volume.holds_back(it)
                || volume.door_for(it.key.as_deref()).is_none()
                || !volume.may_serve(it.client)
        });
        volume.opening = held;
        if ready.is_empty() {
            return;
        }
        let opened = Opened { size, tenure: Tenure { volume: id, incarnation } };
        for Opening { client, key, .. } in ready {
            let door = volume.door_for(key.as_deref()).expect("it is ready");
            let mut others = volume.clients.iter().map(|it| self.lane.volumes.clients[it].entry);
            let joined_at = others.any(|it| it.door == door.id).then_some(revision);
            let entry = Entry::new(door.id, volume.lets_write(client, door.id), joined_at);
            volume.clients.push(client);
            self.lane.volumes.clients.insert(client, Client::new(slot, entry));
            self.lane.events.push_back(Event::Opened { client, result: Ok(opened) });
        }
        self.note_readers(slot);
        self.commands.guard_writes(&mut self.lane, slot);
    }

    fn ask_monitor(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let token = self.lane.next_number();
        let volume = &mut self.lane.volumes.all[slot.0];
        if let Some(request) = volume.news_of_source().filter(|_| volume.is_unused()) {
            self.lane.volumes.due = self.lane.volumes.due.min(now + ASK_AGAIN);
            return self.tell_of_source(incarnation, request);
        }
        match &volume.state {
            State::Detached if !volume.is_unused() => {
                let key = volume.opening.first().and_then(|it| it.key.clone());
                volume.state = State::Attaching(Request { token, key, due: now });
            }
            // If it detached, the monitors would take it to have kept the pause.
            State::Attached(_) if volume.layers.pause.has_resumed() => return,
            State::Attached(grant) if volume.is_unused() && volume.presence.is_clear() => {
                self.lane.volumes.debts.keep(
                    now,
                    &volume.name,
                    grant.volume,
                    &volume.backlog.limiter,
                );
                self.commands.meter.close(grant.volume, &mut volume.meter);
                volume.state = State::Detaching { token, volume: grant.volume };
                (volume.offered, volume.again, volume.is_deserted) = (None, None, false);
            }
            _ if now < volume.due || volume.offered.is_some() => return,
            _ => {}
        }
        volume.due = self.lane.session.ask_again_at(now);
        let message = match volume.state {
            State::Attaching(ref request) => {
                let resumes = volume.opening.iter().filter(|it| it.key == request.key).find_map(
                    |it| match it.opener {
                        Opener::Resumed(tenure) => Some(tenure),
                        Opener::Newcomer | Opener::Companion => None,
                    },
                );
                FromGateway::Attach {
                    incarnation,
                    token: request.token,
                    name: volume.export(request),
                    resumes,
                }
            }
            State::Detaching { token, volume: id } => {
                FromGateway::Detach { incarnation, token, volume: id }
            }
            State::Detached | State::Attached(_) => return,
        };
        self.lane.tell_monitor(message);
    }

    /// Forgets an attachment that the cluster no longer honours. Clients that were still waiting
    /// for it have lost nothing, and wait for the next.
    pub(crate) fn drop_volume(&mut self, slot: VolumeSlot) {
        self.in_flight.forget(slot);
        self.commands.forget_jobs(slot);
        self.layering.forget(slot);
        let Volume { name, opening, clients, presence, .. } =
            std::mem::take(&mut self.lane.volumes[slot]);
        let presence = presence.of_next_hold();
        self.lane.volumes[slot] = Volume { name, opening, presence, ..Volume::default() };
        for client in clients {
            self.lane.volumes.clients.remove(&client);
            self.lane.events.push_back(Event::Dropped { client });
        }
    }
}
