//! Keeps the monitors told of the clients that use a volume's bare name.
//!
//! A client that loses its connection comes back by that name, and goes on as if nothing had
//! happened. So the monitors must know of every client that has gone without leaving, even if this
//! lane dies with it. No client is served until they have its origin, and they keep that origin until
//! they hear that its clients have left or are lost. Further clients of a known origin cost nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use ballast_map::{Incarnation, Time};
use ballast_wire::control::{AttachError, Door, FromGateway, Grant, split_token};
use ballast_wire::origin::{ClientReport, Identity, MAX_IDENTIFIED, Origin, Origins, Registered};

use super::machines::Ousted;
use crate::Gateway;
use crate::catalogue::Topic;
use crate::guest::{ClientId, Event, Opener, Ticket};
use crate::slot::VolumeSlot;
use crate::volume::Volume;

#[derive(Default)]
pub struct Presence {
    /// The clients that have not left. One that the volume no longer has is lost.
    origins: BTreeMap<ClientId, Origin>,
    /// Of those on TCP.
    services: BTreeMap<ClientId, u64>,
    /// The sharers of which the monitors have heard which domains they are.
    named: BTreeMap<ClientId, Origin>,
    /// What the monitors have as present, but for the report that is under way.
    known: Origins,
    /// Lost since the last report began.
    lost: Origins,
    kept_from: Option<Incarnation>,
    /// What the gateway's register had when the last client came.
    earlier: Vec<Registered>,
    under_way: Option<UnderWay>,
    pub ousted: Option<Ousted>,
}

struct UnderWay {
    token: u64,
    report: ClientReport,
    due: Time,
}

impl Presence {
    /// When the report that is under way is to be repeated.
    pub fn due_mut(&mut self) -> Option<&mut Time> {
        self.under_way.as_mut().map(|it| &mut it.due)
    }

    pub fn origin_of(&self, client: ClientId) -> Option<Origin> {
        self.origins.get(&client).copied()
    }

    fn is_ousted(&self, origin: &Origin) -> bool {
        self.ousted.as_ref().is_some_and(|it| it.origins.contains(origin))
    }

    /// Whether the monitors have heard of every loss.
    pub fn is_settled(&self) -> bool {
        self.lost.is_empty() && self.under_way.is_none()
    }

    /// Whether the monitors would count this client as lost if the lane died, or need not.
    pub fn covers(&self, client: ClientId) -> bool {
        self.origins.get(&client).is_none_or(|origin| {
            let is_kept = |it: &UnderWay| it.report.present.contains(origin);
            self.known.contains(origin) && self.under_way.as_ref().is_none_or(is_kept)
        })
    }

    /// The client's [own door](Door::of_client), if a grant with these doors has that shut. One with no origin may be a
    /// queue of any NVMe host here.
    pub fn own_door<'a>(&self, client: ClientId, doors: &'a [Door]) -> Option<&'a Door> {
        let may_be = |origin: &&Origin| match self.origins.get(&client) {
            Some(own) => own == *origin,
            None => matches!(origin.identity, Some(Identity::NvmeHost(_))),
        };
        let mut shut = doors.iter().filter(|it| Door::is_of_client(it.id));
        shut.find(|door| {
            self.origins.values().filter(may_be).any(|it| Door::of_client(*it).id == door.id)
        })
    }

    /// Whether these two connections are known to be of different processes.
    pub fn are_apart(&self, one: ClientId, other: ClientId) -> bool {
        let identity = |client| self.origins.get(&client)?.identity;
        identity(one).zip(identity(other)).is_some_and(|(one, other)| one != other)
    }

    /// The end of such a client is seen at once.
    pub fn is_on_unix_socket(&self, client: ClientId) -> bool {
        self.origins
            .get(&client)
            .is_some_and(|it| matches!(it.identity, Some(Identity::Process { .. })))
    }

    /// Whether the monitors know that no client is here.
    pub fn is_clear(&self) -> bool {
        self.known.is_empty() && self.under_way.is_none() && self.ousted.is_none()
    }

    /// What is left when the hold on the volume is over, and the monitors have drawn their conclusions.
    pub fn of_next_hold(self) -> Self {
        Self { origins: self.origins, earlier: self.earlier, ..Self::default() }
    }

    /// One that the monitors have never heard of has never been served.
    fn lose(&mut self, origin: Origin) {
        let is_told = |it: &UnderWay| it.report.present.contains(&origin);
        if self.known.contains(&origin) || self.under_way.as_ref().is_some_and(is_told) {
            let is_full = self.lost.len() >= MAX_IDENTIFIED;
            self.lost.insert(if is_full { origin.anonymous() } else { origin });
        }
    }

    fn add(&mut self, client: ClientId, origin: Origin) {
        self.services.retain(|it, _| self.origins.contains_key(it));
        self.services.extend(origin.service().map(|it| (client, it)));
        let origin = origin.steady();
        let all: Origins = self.origins.values().copied().collect();
        let is_full = all.len() >= MAX_IDENTIFIED && !all.contains(&origin);
        self.origins.insert(client, if is_full { origin.anonymous() } else { origin });
    }

    /// The older clients on loopback that belong to another service than this one.
    pub fn foreign_to(&self, client: ClientId) -> Vec<ClientId> {
        let Some(own) = self.services.get(&client) else { return Vec::new() };
        let local = self.origins.range(..client).filter(|it| it.1.boot.is_some()).map(|it| *it.0);
        local.filter(|it| self.services.get(it).is_some_and(|it| it != own)).collect()
    }

    /// If the bare name does not open here, nobody is present, and whoever was is lost.
    fn next_report(&mut self, has_door: bool, early: &[ClientId]) -> Option<ClientReport> {
        let due =
            self.origins.iter().filter(|it| self.known.contains(it.1) || !early.contains(it.0));
        let mut present: Origins = due.map(|it| *it.1).filter(|it| !self.is_ousted(it)).collect();
        if !has_door {
            mem::take(&mut present).into_iter().for_each(|origin| self.lose(origin));
        }
        let is_news = present != self.known || !self.lost.is_empty() || self.kept_from.is_some();
        is_news.then(|| ClientReport {
            present,
            lost: mem::take(&mut self.lost),
            kept_from: self.kept_from.take(),
        })
    }
}

impl Volume {
    /// Whether the monitors know of this client, and any door that they have shut for its sake is shut.
    pub(crate) fn may_serve(&self, client: ClientId) -> bool {
        let is_open = |it: &Grant| it.doors.iter().any(|door| door.is_bare && door.may_write);
        let is_shutting = self.grant().is_some_and(is_open)
            && self.offered.as_ref().is_some_and(|it| !is_open(it));
        let is_shut = |it: &Grant| self.presence.own_door(client, &it.doors).is_some();
        self.presence.covers(client)
            && !self.presence.origin_of(client).is_some_and(|it| self.presence.is_ousted(&it))
            && (self.grant().is_some_and(is_shut) || !self.offered.as_ref().is_some_and(is_shut))
            && !(is_shutting && self.presence.origins.contains_key(&client))
    }

    /// Whether this client of a shared volume has come through a reload, and so only seemed to be lost.
    fn has_kept_sharer(&self, origin: &Origin) -> bool {
        let mut resumed = self.opening.iter().filter(|it| matches!(it.opener, Opener::Resumed(_)));
        self.grant().is_some_and(|it| !it.exclusive)
            && resumed.any(|it| self.presence.origins.get(&it.client) == Some(origin))
    }

    /// Counts as lost those who have gone without leaving.
    pub(crate) fn note_lost_clients(&mut self) {
        let Self { presence, clients, opening, .. } = self;
        let here: BTreeSet<_> = opening.iter().map(|it| it.client).chain(clients.clone()).collect();
        let gone: Vec<_> = presence.origins.extract_if(.., |it, _| !here.contains(it)).collect();
        gone.into_iter().for_each(|(_, origin)| presence.lose(origin));
    }
}

impl Gateway {
    /// As [`Gateway::open_for`], for a guest that would come back if it lost its connection. It counts
    /// as lost when it is closed, unless it [leaves](Gateway::leave). A token's guests need no such care.
    pub fn open_from(&mut self, now: Time, name: &str, opener: Opener, origin: Origin) -> ClientId {
        let client = self.open_for(now, name, opener);
        if let ((name, None), false) = (split_token(name), name.starts_with('@')) {
            let slot = self.lane.volumes.names[name];
            self.lane.volumes[slot].presence.add(client, origin);
        }
        client
    }

    /// This client of a bare name is a domain's QEMU, so any other process at its door is a stranger.
    pub fn note_domain(&mut self, client: ClientId) {
        let clients = &self.lane.volumes.clients;
        let Some(own) = clients.get(&client) else { return };
        let Volume { presence, clients: all, .. } = &self.lane.volumes[own.volume];
        let is_stranger = |it: &ClientId| {
            clients[it].entry.door == own.entry.door
                && presence.origins.get(it) != presence.origins.get(&client)
        };
        let strangers = Vec::from_iter(all.iter().copied().filter(is_stranger));
        strangers.into_iter().for_each(|it| self.note_stranger(it));
    }

    /// To be called as a client opens a bare name, with those that have used it before and not left.
    /// The monitors hear of any that they may have forgotten in a restore, before that client is served.
    pub fn recall_clients(&mut self, name: &str, earlier: Vec<Registered>) {
        if let Some(&slot) = self.lane.volumes.names.get(name) {
            self.lane.volumes[slot].presence.earlier = earlier;
        }
    }

    /// Those who had the bare name before this client, if that is a private volume's and leads to no attachment.
    pub fn earlier_origins(&self, client: ClientId) -> Option<Origins> {
        self.door_of(client).filter(|it| it.token.is_none())?;
        let volume = &self.lane.volumes[self.lane.volumes.clients[&client].volume];
        volume
            .grant()?
            .exclusive
            .then(|| volume.presence.origins.range(..client).map(|it| *it.1).collect())
    }

    /// The origin by which the monitors know this client, if they must hear which domain it is.
    pub fn sharers_origin(&self, client: ClientId) -> Option<Origin> {
        self.door_of(client).filter(|it| !it.is_target)?;
        let volume = &self.lane.volumes[self.lane.volumes.clients[&client].volume];
        let is_sharer = !volume.grant()?.exclusive && !volume.layers.is_read_only();
        volume.presence.origins.get(&client).copied().filter(|_| is_sharer)
    }

    /// The monitors have heard which domains the client with this [origin](Gateway::sharers_origin) is.
    pub fn note_named(&mut self, client: ClientId, origin: Origin) {
        let Some(slot) = self.lane.volumes.clients.get(&client).map(|it| it.volume) else { return };
        let Presence { named, origins, .. } = &mut self.lane.volumes[slot].presence;
        named.retain(|it, _| origins.contains_key(it));
        named.insert(client, origin);
    }

    /// The sharers of which they have not, each with its volume's name.
    pub fn unnamed_sharers(&self) -> Vec<(ClientId, String, Origin)> {
        let unnamed = self.lane.volumes.clients.iter().filter_map(|(&client, it)| {
            let (origin, volume) = (self.sharers_origin(client)?, &self.lane.volumes[it.volume]);
            let is_named = volume.presence.named.get(&client) == Some(&origin);
            (!is_named).then(|| (client, volume.name.clone(), origin))
        });
        unnamed.collect()
    }

    /// This client is a queue of an NVMe `host` that has the bare name, and may write only if that may.
    pub fn note_queue(&mut self, client: ClientId, host: Option<Identity>) {
        let Some(slot) = self.lane.volumes.clients.get(&client).map(|it| it.volume) else { return };
        let Volume { precedence, presence, .. } = &self.lane.volumes[slot];
        let mut readers = precedence.readers.iter().filter_map(|it| presence.origins.get(it));
        if readers.any(|it| it.identity == host) {
            self.note_reader(client);
        }
    }

    /// This client only reads from now on.
    pub fn note_reader(&mut self, client: ClientId) {
        if let Some(slot) = self.lane.volumes.clients.get(&client).map(|it| it.volume) {
            self.lane.volumes[slot].precedence.readers.insert(client);
        }
    }

    pub(crate) fn note_gone_for_good(&mut self, client: ClientId) {
        for (_, volume) in &mut self.lane.volumes.all {
            volume.presence.origins.remove(&client);
        }
    }

    /// How many clients each volume has, unless it has lost one and the monitors are yet to hear of that.
    pub fn count_clients(&mut self) -> BTreeMap<String, usize> {
        let count = |(_, volume): (_, &mut Volume)| {
            volume.note_lost_clients();
            let Presence { lost, under_way, .. } = &volume.presence;
            let is_told =
                lost.is_empty() && under_way.as_ref().is_none_or(|it| it.report.lost.is_empty());
            is_told.then(|| (volume.name.clone(), volume.clients.len()))
        };
        self.lane.volumes.all.iter_mut().filter_map(count).collect()
    }

    /// Every client that [was counted](Gateway::count_clients) before a reload has been opened again.
    pub fn note_all_kept(&mut self, now: Time, name: &str, from: Incarnation) {
        if let Some(&slot) = self.lane.volumes.names.get(split_token(name).0) {
            self.lane.volumes[slot].presence.kept_from = Some(from);
            self.lane.volumes.due = now;
        }
    }

    /// Whether the monitors have yet to hear something of the clients of this volume.
    pub fn is_reporting_clients(&self, name: &str) -> bool {
        let volume = self.lane.volumes.named(name).filter(|it| it.grant().is_some());
        volume.is_some_and(|it| it.presence.kept_from.is_some() || it.presence.under_way.is_some())
    }

    /// Tells the monitors that these clients of a name are not lost: they have ended for good, or never left.
    /// [`Event::Described`](crate::Event::Described) answers.
    pub fn report_ended(&mut self, now: Time, name: String, ended: Origins) -> Ticket {
        let ticket = Ticket(self.lane.next_number());
        self.catalogue.ask(now, ticket, Topic::ClientsEnded { name, ended });
        ticket
    }

    /// The bare name leads a domain's neighbours on a shared volume through its door. When that goes,
    /// they have the same rights at the plain one. A gateway whose domain was shut out has no such door.
    pub(crate) fn lead_to_plain_door(&mut self, slot: VolumeSlot, client: ClientId, old: &[Door]) {
        let (volume, clients) = (&self.lane.volumes.all[slot.0], &mut self.lane.volumes.clients);
        if let Some(Grant { doors, exclusive: false, .. }) = volume.grant()
            && let Some(plain) =
                doors.iter().find(|it| it.is_bare && it.token.is_none()).map(|it| it.id)
            && let Some(entry) = clients.get_mut(&client).map(|it| &mut it.entry)
            && volume.presence.origins.contains_key(&client)
            && old.iter().any(|it| it.id == entry.door && !it.is_target)
            && doors.iter().all(|it| it.id != entry.door)
        {
            let parked = self.lane.volumes.all[slot.0].doors.parked.iter_mut();
            entry.door = plain;
            parked.filter(|it| it.client == client).for_each(|it| it.door = plain);
        }
    }

    pub(crate) fn report_clients(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let volume = &mut self.lane.volumes.all[slot.0];
        volume.note_lost_clients();
        let held = volume.grant().filter(|_| !volume.is_deserted);
        let Some(id) = held.map(|grant| grant.volume) else { return };
        let has_door = volume.door_for(None).is_some();
        // An arrival ends the gateways that are dead, and only then are their clients lost.
        let early = volume.unannounced();
        if volume.presence.under_way.is_none()
            && let Some(report) = volume.presence.next_report(has_door, &early)
        {
            let token = self.lane.next_number();
            self.lane.volumes[slot].presence.under_way = Some(UnderWay { token, report, due: now });
        }
        let again = self.lane.session.ask_again_at(now);
        let Some(under_way) = &mut self.lane.volumes[slot].presence.under_way else { return };
        let is_due = under_way.due <= now;
        if is_due {
            under_way.due = again;
        }
        let (token, due, report) = (under_way.token, under_way.due, under_way.report.clone());
        if is_due {
            let (map, mut earlier) =
                (self.lane.feed.map(), self.lane.volumes[slot].presence.earlier.clone());
            earlier.retain(|it| it.epoch < map.rewrites.last_restore());
            self.lane.tell_monitor(match earlier.is_empty() {
                true => FromGateway::Clients { incarnation, token, volume: id, report },
                false => FromGateway::ClientsAndEarlier {
                    incarnation,
                    token,
                    volume: id,
                    report,
                    earlier,
                },
            });
        }
        self.lane.volumes.due = self.lane.volumes.due.min(due);
    }

    pub(crate) fn handle_heard(
        &mut self,
        now: Time,
        token: u64,
        grant: Grant,
        mut refused: Origins,
        readers: &Origins,
    ) {
        let awaits =
            |it: &Volume| it.presence.under_way.as_ref().is_some_and(|it| it.token == token);
        let Some((slot, _)) = self.lane.volumes.all.iter().find(|(_, it)| awaits(it)) else {
            return;
        };
        self.handle_reported(now, token);
        let volume = &mut self.lane.volumes.all[slot];
        volume.offer(grant);
        let is_reader =
            |it: &ClientId| volume.presence.origins.get(it).is_some_and(|it| readers.contains(it));
        volume
            .precedence
            .readers
            .extend(volume.opening.iter().map(|it| it.client).filter(is_reader));
        volume.presence.known.retain(|it| !refused.contains(it));
        // The next report has these again, and the monitors take it once they have heard this.
        let kept = Origins::from_iter(refused.extract_if(.., |it| volume.has_kept_sharer(it)));
        let replaced = volume.presence.origins.extract_if(.., |_, it| refused.contains(it));
        let (replaced, name) = (Vec::from_iter(replaced), volume.name.clone());
        if !kept.is_empty() {
            self.report_ended(now, name, kept);
        }
        for (client, origin) in replaced {
            let event = match self.lane.volumes.clients.contains_key(&client) {
                true => Event::Dropped { client },
                false => {
                    Event::Opened { client, result: Err(AttachError::Barred([origin].into())) }
                }
            };
            self.close(now, client);
            self.lane.events.push_back(event);
        }
    }

    /// The monitors have done what had this `token`, which may have been a report.
    pub(crate) fn handle_reported(&mut self, now: Time, token: u64) {
        for (_, Volume { presence, .. }) in &mut self.lane.volumes.all {
            if let Some(done) = presence.under_way.take_if(|it| it.token == token) {
                presence.known = done.report.present;
                self.lane.volumes.due = now;
            }
        }
    }
}
