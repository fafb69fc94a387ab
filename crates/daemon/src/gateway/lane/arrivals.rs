//! What becomes of a volume's connections when it gets another, on this lane or on any other.
//!
//! The newcomer may be the successor of any of them. So those that have hung up are closed, the rest
//! write only once they have [shown that they are alive](super::probe), and the newcomer stays behind
//! the writes that are under way.

use std::{io, mem};

use ballast_gateway::ClientId;
use ballast_map::Time;
use ballast_wire::control::{Arrival, AttachError};

use super::{Lane, is_same, probe};

#[derive(PartialEq)]
pub enum Newcomer {
    Here(ClientId),
    /// To the shared volume with this name.
    Elsewhere(String, Arrival),
}

impl Lane {
    /// This drops the requests that were not yet taken, and has the gateway drain the others.
    pub(super) fn close_hung_up(&mut self, now: Time, volume: &str) {
        for client in self.clients(|seat| is_same(&seat.volume, volume) && seat.guest.has_hung_up())
        {
            self.close(now, client);
        }
    }

    /// Lets a newcomer be served. It first waits, until `deadline`, for probes that are under way, or
    /// a stream of newcomers would starve them.
    pub(super) fn admit(&mut self, now: Time, newcomer: Newcomer, deadline: Time) {
        let volume = match &newcomer {
            Newcomer::Here(client) => self.seats.get(client).map(|seat| seat.volume.clone()),
            Newcomer::Elsewhere(volume, _) => Some(volume.clone()),
        };
        let Some(volume) = volume else { return };
        let is_probing = |other: &ClientId| {
            let seat = self.seats.get(other).filter(|seat| is_same(&seat.volume, &volume));
            seat.is_some_and(|seat| seat.guest.is_probing() || self.doubted.contains_key(other))
        };
        if now < deadline && self.withholding.iter().any(is_probing) {
            self.newcomers.push((newcomer, deadline));
            self.next_probe = self.next_probe.min(now + probe::POLL);
            return;
        }
        match newcomer {
            Newcomer::Here(client) => self.make_way_here(&volume, client),
            Newcomer::Elsewhere(_, arrival) => self.make_way_elsewhere(now, &volume, arrival),
        }
    }

    /// Opens a guest's volume once more, which puts it behind every write that is under way anywhere.
    pub(super) fn arrive_again(&mut self, now: Time, client: ClientId) {
        if let Some(seat) = self.seats.get(&client) {
            self.heralds.insert(self.gateway.open(now, &seat.volume), client);
            self.stirred = true;
        }
    }

    pub(super) fn handle_herald(
        &mut self,
        now: Time,
        herald: ClientId,
        refusal: Option<AttachError>,
    ) {
        let Some(client) = self.heralds.remove(&herald) else { return };
        self.gateway.close(now, herald);
        self.stirred = true;
        let Some(seat) = self.seats.get_mut(&client) else { return };
        if let Some(refusal) = refusal {
            tracing::warn!(volume = seat.volume, "a guest waits for its earlier writes: {refusal}");
            return self.arrive_again(now, client);
        }
        seat.guest.handle_arrived_again();
        self.wake(client);
    }

    fn make_way_here(&mut self, volume: &str, client: ClientId) {
        let host = self.seats[&client].guest.host().map(str::to_owned);
        for (&other, seat) in
            self.seats.iter_mut().filter(|(_, seat)| is_same(&seat.volume, volume))
        {
            // A host's queues for one name are all of one controller, since a new one has ended the old.
            let is_same_host = host.is_some() && seat.guest.host() == host.as_deref();
            let is_same_client = other == client || is_same_host && seat.volume == volume;
            if !is_same_client {
                seat.guest.handle_arrival(self.route);
            }
        }
        self.gateway.guard_writes_before(client);
        self.wake(client);
    }

    fn make_way_elsewhere(&mut self, now: Time, volume: &str, arrival: Arrival) {
        self.close_hung_up(now, volume);
        for seat in self.seats.values_mut().filter(|seat| is_same(&seat.volume, volume)) {
            seat.guest.handle_arrival(self.route);
        }
        for reservation in self.reservations.values_mut().filter(|it| is_same(&it.volume, volume)) {
            // One whose volume is not open yet can have sent no write, unless it did before a reload.
            reservation.is_in_doubt |= reservation.is_resumed || reservation.reply.is_none();
        }
        self.gateway.make_way(now, volume, arrival);
        self.stirred = true;
    }

    pub(super) fn probe_guests(&mut self, now: Time) {
        self.next_probe = Time::NEVER;
        for client in self.withholding.clone() {
            if let Err(error) = self.probe(now, client) {
                self.fail(now, client, &error);
            }
        }
        for (newcomer, deadline) in mem::take(&mut self.newcomers) {
            self.admit(now, newcomer, deadline);
        }
    }

    fn probe(&mut self, now: Time, client: ClientId) -> io::Result<()> {
        let Some(seat) = self.seats.get_mut(&client) else { return Ok(()) };
        match self.doubted.get(&client) {
            Some(deadline) if now >= *deadline => {
                return Err(io::Error::other("it does not show that it is alive"));
            }
            // A held client gets no reply, so its few probes are kept for when its door opens.
            None if self.gateway.has_passed_write(client) => {
                self.withholding.remove(&client);
                return Ok(());
            }
            _ => {}
        }
        for (tag, command) in seat.guest.probe()? {
            self.gateway.submit(now, client, tag, command);
        }
        if !seat.guest.is_in_doubt() && self.doubted.remove(&client).is_some() {
            self.gateway.note_alive(now, client);
            self.stirred = true;
        }
        if seat.guest.is_withholding() || self.doubted.contains_key(&client) {
            self.next_probe = now + probe::POLL;
        } else {
            self.withholding.remove(&client);
            self.wake(client);
        }
        Ok(())
    }
}
