//! Keeps a client of a shared volume behind the writes that its former self left on another gateway.
//!
//! A newcomer is announced to the leader, which asks every other holder to make way: to treat the
//! newcomer as one of its own, and to finish the writes that it has under way. A holder that stays
//! silent is ended. Only then is the newcomer served, under a grant that fences whoever has ended.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Incarnation, Time, VolumeId};
use ballast_wire::control::{Arrival, AttachError, FromGateway, Grant, split_token};

use super::doors::Parked;
use super::session::ASK_AGAIN;
use crate::Gateway;
use crate::guest::{ClientId, Event, Opener};
use crate::slot::VolumeSlot;
use crate::volume::{Opening, Volume};

/// One volume's newcomers, here and elsewhere. Tokens, clients and commands are numbered in one
/// sequence, so their numbers say which came first.
#[derive(Default)]
pub struct Arrivals {
    /// The token under which this lane's newcomers are being announced.
    announcing: Option<u64>,
    /// The other holders have made way for clients with lower numbers.
    clear_below: u64,
    /// The latest of each other lane, until it is answered.
    others: BTreeMap<Incarnation, Other>,
    /// The targets whose waiting writes some newcomer has passed, and that may have died before it came.
    pub passed: BTreeSet<ClientId>,
}

struct Other {
    token: u64,
    /// It waits for the writes with lower numbers. Nothing until the transports have made way.
    behind: Option<u64>,
}

impl Arrivals {
    pub fn awaits(&self, token: u64) -> bool {
        self.announcing == Some(token)
    }

    /// Whether a newcomer on another lane waits for this one.
    pub fn is_in_the_way(&self) -> bool {
        !self.others.is_empty()
    }
}

impl Volume {
    /// Whether a client of this attached volume must wait for its other holders.
    pub fn holds_back(&self, opening: &Opening) -> bool {
        let has_other_writers =
            self.grant().is_some_and(|grant| !grant.exclusive) && !self.layers.is_read_only();
        let is_clear = opening.client.0 < self.arrivals.clear_below && self.offered.is_none();
        opening.opener == Opener::Newcomer && has_other_writers && !is_clear
    }

    /// A target's write may wait for long, so no newcomer waits for it.
    fn pass_targets(&mut self) {
        let is_held = |it: &&Parked| {
            self.shut_door(it.client, it.door).is_some_and(|it| it.is_target)
                && self.clients.contains(&it.client)
                && !self.presence.is_on_unix_socket(it.client)
        };
        let held = Vec::from_iter(self.doors.parked.iter().filter(is_held).map(|it| it.client));
        self.arrivals.passed.extend(held);
    }

    /// Those for whom the other holders have yet to make way.
    pub fn unannounced(&self) -> Vec<ClientId> {
        let held = self.opening.iter().filter(|it| self.holds_back(it)).map(|it| it.client);
        held.filter(|it| it.0 >= self.arrivals.clear_below).collect()
    }
}

impl Gateway {
    /// Answers [`Event::Arrived`]. From now on, the volume's clients must submit a write only if they
    /// were alive after that event.
    pub fn make_way(&mut self, now: Time, volume: &str, arrival: Arrival) {
        let Some(&slot) = self.lane.volumes.names.get(split_token(volume).0) else { return };
        let number = self.lane.next_number();
        let other = self.lane.volumes[slot].arrivals.others.get_mut(&arrival.incarnation);
        if let Some(other) = other.filter(|other| other.token == arrival.token) {
            other.behind = Some(number);
            self.commands.guard_writes(&mut self.lane, slot);
            self.lane.volumes[slot].pass_targets();
            self.lane.volumes.due = now;
        }
    }

    /// Whether a newcomer has gone ahead of a write of this client, and that still waits.
    pub fn has_passed_write(&self, client: ClientId) -> bool {
        self.lane.volumes.clients.get(&client).is_some_and(|it| {
            let Volume { arrivals, doors, .. } = &self.lane.volumes[it.volume];
            arrivals.passed.contains(&client) && doors.parked.iter().any(|it| it.client == client)
        })
    }

    /// Answers [`Event::Doubted`].
    pub fn note_alive(&mut self, now: Time, client: ClientId) {
        if let Some(slot) = self.lane.volumes.clients.get(&client).map(|it| it.volume)
            && self.lane.volumes[slot].arrivals.passed.remove(&client)
        {
            self.lane.volumes.due = now;
        }
    }

    pub(crate) fn handle_arrived(&mut self, id: VolumeId, arrival: Arrival) {
        let holds = |it: &&mut Volume| it.grant().is_some_and(|grant| grant.volume == id);
        let Some(volume) = self.lane.volumes.all.iter_mut().map(|(_, it)| it).find(holds) else {
            // It is on its way in or out, and the leader will ask again if need be.
            return;
        };
        let Arrival { incarnation, token } = arrival;
        if volume.arrivals.others.get(&incarnation).is_none_or(|known| known.token < token) {
            volume.arrivals.others.insert(incarnation, Other { token, behind: None });
            self.lane.events.push_back(Event::Arrived { volume: volume.name.clone(), arrival });
        }
    }

    /// The leader has answered the announcement with this `token`.
    pub(crate) fn handle_announced(
        &mut self,
        now: Time,
        slot: VolumeSlot,
        token: u64,
        result: Result<Grant, AttachError>,
    ) {
        self.lane.volumes.due = now;
        let volume = &mut self.lane.volumes.all[slot.0];
        volume.arrivals.announcing = None;
        match result {
            Ok(grant) => {
                volume.arrivals.clear_below = token;
                volume.offer(grant);
            }
            Err(error) => {
                let refused = volume.opening.extract_if(.., |it| it.client.0 < token);
                let refuse =
                    |it: Opening| Event::Opened { client: it.client, result: Err(error.clone()) };
                self.lane.events.extend(refused.map(refuse));
            }
        }
    }

    /// Announces the volume's newcomers. Those who come meanwhile wait for the next announcement.
    pub(crate) fn announce(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let volume = &self.lane.volumes[slot];
        // A guest that comes through a reload succeeds nobody, and must put nobody in doubt.
        let is_new = |it: &Opening| {
            it.client.0 > volume.arrivals.clear_below && !matches!(it.opener, Opener::Resumed(_))
        };
        let wanted = volume.grant().filter(|_| volume.opening.iter().any(is_new));
        let Some(id) = wanted.map(|grant| grant.volume) else {
            return self.lane.volumes[slot].arrivals.announcing = None;
        };
        let token = match volume.arrivals.announcing {
            Some(_) if now < volume.due => return,
            Some(token) => token,
            None => self.lane.next_number(),
        };
        let volume = &mut self.lane.volumes[slot];
        (volume.arrivals.announcing, volume.due) = (Some(token), now + ASK_AGAIN);
        self.lane.tell_monitor(FromGateway::Arrive { incarnation, token, volume: id });
    }

    /// Tells the leader of the newcomers elsewhere that no write here is ahead of any more.
    pub(crate) fn report_made_way(&mut self, incarnation: Incarnation, slot: VolumeSlot) {
        let Volume { arrivals, drain, presence, clients, .. } = &mut self.lane.volumes[slot];
        let passed = &arrivals.passed;
        let is_alive =
            |it| clients.contains(&it) && (presence.is_on_unix_socket(it) || passed.contains(&it));
        let is_clear =
            |_: &_, it: &mut Other| it.behind.is_some_and(|it| drain.is_done_below(it, is_alive));
        let clear: Vec<_> = arrivals.others.extract_if(.., is_clear).collect();
        for (newcomer, Other { token, .. }) in clear {
            let arrival = Arrival { incarnation: newcomer, token };
            self.lane.tell_monitor(FromGateway::MadeWay { incarnation, arrival });
        }
    }
}
