//! Connections that may be the far end of a copy of a volume onto itself, through a door that may write.
//!
//! Both ends of a migration can write a shared volume, or one gateway's bare name. A connection is
//! suspected if libvirt's hook has announced it as a target, or if it begins as QEMU's mirror does, by
//! zeroing the disk. Its writes wait until that is settled, and a copy's are refused for good.
//!
//! A mirror that zeroes nothing shows itself at its source, which asks for block status, as no guest can.
//! Such a copy puts back what is there already until the guest writes, and is refused from then on.

use ballast_map::{Incarnation, Time};
use ballast_wire::control::{Door, DoorRequest, FromGateway, Writer};

use super::doors::{Doors, Entry};
use super::session::ASK_AGAIN;
use crate::Gateway;
use crate::guest::{ClientId, Command, Event};
use crate::slot::VolumeSlot;
use crate::volume::Client;

/// The least that a mirror zeroes with one request.
const WIPE: u64 = 32 << 20;
/// The least that it copies with one.
const GRAIN: u64 = 64 << 10;
/// Twice as many as it has under way at once.
const READS: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Suspicion {
    /// It is a migrating domain's, and has yet to write.
    Arriving,
    /// The transport has been asked whether that domain's guest has come.
    AwaitsWitness,
    /// It would zero a shared volume, and the monitors are asked whether another gateway has that open.
    Wiping {
        token: u64,
        due: Time,
    },
    Copy,
}

/// A copy writes data where its source has read, and zeroes where that has found a hole.
#[derive(Clone, Copy, PartialEq)]
pub struct Look {
    pub client: ClientId,
    pub start: u64,
    pub is_read: bool,
}

impl Doors {
    pub fn note_look(&mut self, entry: &mut Entry, look: Look) {
        entry.reads_to_note = if look.is_read { entry.reads_to_note - 1 } else { READS };
        self.looks.truncate(2 * READS);
        self.looks.push_front(look);
    }
}

impl Gateway {
    /// This client has opened its volume as a domain arrives. Its first write leads to [`Event::TakingOver`].
    pub fn note_arriving(&mut self, client: ClientId) {
        self.suspect(client, Some(Suspicion::Arriving));
    }

    /// This client may be QEMU, and is about to write zeroes to the first `len` bytes of its volume.
    pub fn note_wipe(&mut self, now: Time, client: ClientId, len: u64) {
        let (Some(door), Some(grant)) = (self.door_of(client), self.grant_of(client)) else {
            return;
        };
        let Client { volume, entry, .. } = self.lane.volumes.clients[&client];
        let volume = &self.lane.volumes[volume];
        if door.is_target
            || entry.has_written()
            || len < WIPE.min(grant.size)
            || volume.doors.suspects.contains_key(&client)
            || volume.layers.is_read_only()
        {
            return;
        }
        if self.older_writers(client).next().is_some() {
            self.suspect(client, Some(Suspicion::Copy));
        } else if !grant.exclusive {
            let token = self.lane.next_number();
            self.suspect(client, Some(Suspicion::Wiping { token, due: now }));
        }
    }

    /// The clients that a copy to this one could come from.
    fn older_writers(&self, client: ClientId) -> impl Iterator<Item = (ClientId, Entry)> {
        let clients = &self.lane.volumes.clients;
        let volume = &self.lane.volumes[clients[&client].volume];
        let older = volume.clients.iter().filter(move |it| **it < client);
        older.map(|it| (*it, clients[it].entry)).filter(|(other, entry)| {
            (entry.may_write || volume.is_sources_door(entry.door))
                && !volume.precedence.readers.contains(other)
        })
    }

    /// A client's first write may begin a copy, or may be the guest's that makes one harmful.
    pub(crate) fn look_for_copy(&mut self, client: ClientId, command: &Command) {
        let own = command.is_write().then(|| self.lane.volumes.clients.get(&client)).flatten();
        let Some(&Client { volume: slot, .. }) = own.filter(|it| !it.entry.has_written()) else {
            return;
        };
        let (volume, range) = (&self.lane.volumes[slot], command.range());
        let is_data = matches!(command, Command::Write { .. });
        let is_private = volume.grant().is_some_and(|it| it.exclusive);
        // Sharers write beside each other, and one of them may be making a backup.
        let may_be_copy = self.door_of(client).is_some_and(|door| !door.is_target)
            && (is_private || range.end - range.start >= GRAIN);
        let sources = self.older_writers(client).filter(|(other, entry)| {
            let are_apart =
                volume.precedence.is_single(client) || volume.presence.are_apart(*other, client);
            let is_followed = |it: &Look| {
                (it.client, it.start) == (*other, range.start) && (it.is_read || !is_data)
            };
            may_be_copy
                && are_apart
                && entry.last_mapping > client.0
                && (is_private || volume.doors.looks.iter().any(is_followed))
        });
        let sources = Vec::from_iter(sources);
        if sources.iter().any(|(_, entry)| entry.has_written()) {
            return self.suspect(client, Some(Suspicion::Copy));
        }
        let copies = &mut self.lane.volumes[slot].doors.copies;
        copies.retain(|(_, target)| *target != client);
        copies.extend(sources.into_iter().map(|(source, _)| (source, client)));
        for (_, target) in Vec::from_iter(copies.extract_if(.., |it| it.0 == client)) {
            self.suspect(target, Some(Suspicion::Copy));
            self.commands.guard_writes(&mut self.lane, slot);
        }
    }

    pub(crate) fn look_into_suspects(
        &mut self,
        now: Time,
        incarnation: Incarnation,
        slot: VolumeSlot,
    ) {
        for (client, suspicion) in self.lane.volumes[slot].doors.suspects.clone() {
            let is_waiting =
                self.lane.volumes[slot].doors.parked.iter().any(|it| it.client == client);
            // A copy must be refused even while its door waits for the migration's end.
            let is_due = |door: &&Door| door.may_write || suspicion == Suspicion::Arriving;
            let door = self.door_of(client).filter(|door| is_due(door) && is_waiting);
            let Some((door, grant)) = door.zip(self.grant_of(client)) else { continue };
            let (door, volume) = (door.id, grant.volume);
            match suspicion {
                Suspicion::Arriving => {
                    self.suspect(client, Some(Suspicion::AwaitsWitness));
                    self.lane.events.push_back(Event::TakingOver { client });
                }
                Suspicion::Wiping { token, due } if now >= due => {
                    self.suspect(client, Some(Suspicion::Wiping { token, due: now + ASK_AGAIN }));
                    let (writer, marks) = (Writer::Wipe, Vec::new());
                    let request = DoorRequest::Write {
                        token,
                        volume,
                        door,
                        writer,
                        only_zeroes: true,
                        marks,
                    };
                    self.lane.tell_monitor(FromGateway::Doors { incarnation, request });
                }
                _ => {}
            }
        }
    }

    /// The client about which the monitors have been asked with this token.
    pub(crate) fn wiper_awaiting(&self, asked: u64) -> Option<ClientId> {
        let mut all = self.lane.volumes.all.iter().flat_map(|(_, it)| &it.doors.suspects);
        let found =
            all.find(|(_, it)| matches!(it, Suspicion::Wiping { token, .. } if *token == asked));
        found.map(|(client, _)| *client)
    }

    /// With no suspicion, it clears the client.
    pub(crate) fn suspect(&mut self, client: ClientId, suspicion: Option<Suspicion>) {
        let Some(own) = self.lane.volumes.clients.get_mut(&client) else { return };
        let volume = &mut self.lane.volumes.all[own.volume.0];
        let doors = &mut volume.doors;
        match suspicion {
            Some(suspicion) => doors.suspects.insert(client, suspicion),
            None => doors.suspects.remove(&client),
        };
        own.entry.may_write = volume.lets_write(client, own.entry.door);
        if suspicion == Some(Suspicion::Copy) {
            let parked = volume.doors.parked.iter().filter(|it| it.client == client);
            parked.for_each(|it| self.commands.deny(it.job));
        }
    }
}
