//! Which clients may stay, and which may write.
//!
//! Each client has come in by one of its grant's doors. When a door leaves the grant, its clients are
//! cut off, and the lane heeds that grant only once their writes have ended. So when the monitors say
//! that an attachment is over, nothing more can land through it.
//!
//! A write through a door that is not yet open for writing is parked while the monitors are asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ballast_map::{Incarnation, Time};
use ballast_wire::control::{AttachError, Door, DoorRequest, FromGateway, Grant, HandOver, Writer};

use super::session::ASK_AGAIN;
use super::source::Source;
use super::suspects::{Look, Suspicion};
use crate::Gateway;
use crate::guest::{ClientId, Event};
use crate::slot::{JobSlot, VolumeSlot};
use crate::volume::{Client, Volume};

/// QEMU's mirror and `qemu-img` begin with requests of at least this size, even through encryption.
const BULK: u64 = 1 << 20;

/// One volume's writes that wait for a door, or that a door waits for.
#[derive(Default)]
pub struct Doors {
    /// Oldest first.
    pub parked: Vec<Parked>,
    /// The serial of the last write that did not have to wait.
    pub last_write: u64,
    asking: Option<Asking>,
    pub source: Source,
    pub suspects: BTreeMap<ClientId, Suspicion>,
    /// The source and the target of each copy that is harmless so far, since its source has not written.
    pub copies: Vec<(ClientId, ClientId)>,
    /// Where clients have lately asked for block status, or have read just after that.
    pub looks: VecDeque<Look>,
    /// The serials of the writes whose clients had gone when a door closed.
    pub draining: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
pub struct Parked {
    pub door: u64,
    pub client: ClientId,
    pub job: JobSlot,
    pub is_zeroes: bool,
}

struct Asking {
    /// The write that came first.
    first: Parked,
    token: u64,
    /// For a target, nothing until the transport has said.
    writer: Option<Writer>,
    due: Time,
}

/// How a client came in, and what it has done that a migration's hand-over goes by.
#[derive(Clone, Copy)]
pub struct Entry {
    pub door: u64,
    /// As [`Volume::lets_write`] has it.
    pub may_write: bool,
    /// The revision under which it opened the volume, if its door had another client then.
    pub joined_at: Option<u64>,
    /// The serial of its last write, or zero.
    pub last_write: u64,
    /// The revision under which it last asked which blocks are holes.
    pub mapped_at: u64,
    /// That command's serial.
    pub last_mapping: u64,
    /// How many more of its reads may belong to a copy that began then.
    pub reads_to_note: usize,
}

impl Entry {
    pub fn new(door: u64, may_write: bool, joined_at: Option<u64>) -> Self {
        Self {
            door,
            may_write,
            joined_at,
            last_write: 0,
            mapped_at: 0,
            last_mapping: 0,
            reads_to_note: 0,
        }
    }

    pub fn has_written(&self) -> bool {
        self.last_write > 0
    }

    /// Whether it is a VM that has begun to copy its disk since that revision. No guest can ask for
    /// block status, and QEMU's mirror does before it copies. A tool that has joined it later is not
    /// the VM, but a client that has come alone may be the VM reconnecting.
    fn is_copying_since(&self, revision: u64) -> bool {
        self.mapped_at >= revision && (self.has_written() || self.joined_at < Some(revision))
    }
}

impl Doors {
    pub fn awaits(&self, token: u64) -> bool {
        self.asking.as_ref().is_some_and(|it| it.token == token)
    }
}

impl Volume {
    /// The door to which a name with this token leads.
    pub fn door_for(&self, token: Option<&str>) -> Option<&Door> {
        self.grant()?.doors.iter().find(|door| door.admits(token))
    }

    pub fn door(&self, id: u64) -> Option<&Door> {
        self.grant()?.doors.iter().find(|door| door.id == id)
    }

    /// The door at which a write waits, if its client has come in by the one with this number. A target's
    /// own comes first, since nothing may be put on record for its write.
    pub fn shut_door(&self, client: ClientId, entered: u64) -> Option<&Door> {
        let own = self.own_door(client, entered);
        own.filter(|it| it.is_target).or(self.door(entered).filter(|it| !it.may_write)).or(own)
    }

    /// A token's clients have none.
    pub fn own_door(&self, client: ClientId, entered: u64) -> Option<&Door> {
        self.door(entered).filter(|it| it.is_bare)?;
        self.presence.own_door(client, &self.grant()?.doors)
    }

    /// Whether such a write need not wait.
    pub fn lets_write(&self, client: ClientId, entered: u64) -> bool {
        self.door(entered).is_some()
            && self.shut_door(client, entered).is_none()
            && !self.doors.suspects.contains_key(&client)
    }

    /// Takes a grant that answers a request, unless a later one is here. An end raises no revision.
    pub fn offer(&mut self, grant: Grant) {
        let age = |grant: &Grant| (grant.revision, grant.epoch);
        if self.newest_grant().is_some_and(|own| age(own) <= age(&grant) && *own != grant) {
            self.offered = Some(grant);
        }
    }
}

impl Gateway {
    /// The door by which an open client has come in.
    pub fn door_of(&self, client: ClientId) -> Option<&Door> {
        let Client { volume, entry, .. } = self.lane.volumes.clients.get(&client)?;
        self.lane.volumes[*volume].door(entry.door)
    }

    /// Whether an open client's first write would wait at a door that is shut for it alone.
    pub fn has_own_door(&self, client: ClientId) -> bool {
        let Some(Client { volume, entry, .. }) = self.lane.volumes.clients.get(&client) else {
            return false;
        };
        self.lane.volumes[*volume].own_door(client, entry.door).is_some()
    }

    /// Answers [`Event::TakingOver`].
    pub fn name_writer(&mut self, now: Time, client: ClientId, writer: Writer) {
        let Some(&Client { volume: slot, .. }) = self.lane.volumes.clients.get(&client) else {
            return;
        };
        if self.lane.volumes[slot].doors.suspects.get(&client) == Some(&Suspicion::AwaitsWitness) {
            self.suspect(client, (writer == Writer::Mirror).then_some(Suspicion::Copy));
            self.lane.volumes.due = now;
        }
        let asking = self.lane.volumes[slot].doors.asking.as_mut();
        if let Some(asking) = asking.filter(|it| it.first.client == client) {
            asking.writer.get_or_insert(writer);
            self.lane.volumes.due = now;
        }
    }

    /// The volume has a new grant, in place of one with the `old` doors.
    pub(crate) fn follow_doors(&mut self, now: Time, slot: VolumeSlot, old: &[Door]) {
        for client in self.lane.volumes[slot].clients.clone() {
            self.lead_to_plain_door(slot, client, old);
            let Some(door) = self.door_of(client).map(|door| door.id) else {
                self.close(now, client);
                self.lane.events.push_back(Event::Dropped { client });
                continue;
            };
            if self.lane.volumes[slot].presence.own_door(client, old).is_some()
                && !self.has_own_door(client)
            {
                self.lane.events.push_back(Event::OwnDoorOpened { client });
            }
            let may_write = self.lane.volumes[slot].lets_write(client, door);
            self.lane.volumes.clients.entry(client).and_modify(|it| it.entry.may_write = may_write);
        }
        self.note_readers(slot);
        if old.iter().any(|door| self.lane.volumes[slot].door(door.id).is_none()) {
            // One that has failed with nothing under way cannot land, and may be held behind a parked one.
            let writes =
                self.commands.writes_of(slot).filter(|it| it.pieces > 0 || it.error.is_none());
            let orphans = writes.filter(|job| !self.lane.volumes.clients.contains_key(&job.client));
            let orphans = Vec::from_iter(orphans.map(|job| job.serial));
            self.lane.volumes[slot].doors.draining.extend(orphans);
        }
    }

    /// Lets go of the parked writes that may go or have failed, and asks on behalf of the rest.
    pub(crate) fn ask_to_write(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        for parked in std::mem::take(&mut self.lane.volumes[slot].doors.parked) {
            let volume = &mut self.lane.volumes[slot];
            let is_open = volume.lets_write(parked.client, parked.door);
            let is_doubted = is_open && volume.arrivals.passed.contains(&parked.client);
            self.lane.events.extend(is_doubted.then_some(Event::Doubted { client: parked.client }));
            let may_go = is_open && !is_doubted;
            if may_go && volume.doors.draining.is_empty() || self.commands.has_failed(parked.job) {
                self.commands.enqueue_unless_held(&mut self.lane, parked.job);
            } else {
                volume.doors.parked.push(parked);
            }
        }
        let (token, volume) = (self.lane.next_number(), &mut self.lane.volumes.all[slot.0]);
        let shut = |it: &Parked| Some((*it, volume.shut_door(it.client, it.door)?));
        // A target may wait for long, and must not keep a source on the same lane from asking.
        let first = volume.doors.parked.iter().filter_map(shut).min_by_key(|it| it.1.is_target);
        let (
            Some((first, &Door { id: door, is_target, .. })),
            Some(&Grant { volume: id, size, .. }),
        ) = (first, volume.grant())
        else {
            return volume.doors.asking = None;
        };
        // A sharer's witness is asked about it as a suspect.
        let is_target = is_target && door == first.door;
        let Doors { parked, asking, .. } = &mut volume.doors;
        asking.take_if(|it| it.first.client != first.client);
        let asking = asking.get_or_insert_with(|| {
            self.lane
                .events
                .extend(is_target.then_some(Event::TakingOver { client: first.client }));
            Asking { first, token, writer: (!is_target).then_some(Writer::Unknown), due: now }
        });
        if let Some(writer) = asking.writer.filter(|_| now >= asking.due) {
            asking.due = now + ASK_AGAIN;
            let token = asking.token;
            let only_zeroes = parked.iter().all(|it| it.door != first.door || it.is_zeroes);
            let (range, marks) = (&self.commands.job(first.job).whole, Vec::new());
            let is_bulk = range.end - range.start >= BULK.min(size);
            let writer = if writer == Writer::Unknown && is_bulk { Writer::Bulk } else { writer };
            let request =
                DoorRequest::Write { token, volume: id, door, writer, only_zeroes, marks };
            self.lane.tell_monitor(FromGateway::Doors { incarnation, request });
        }
    }

    pub(crate) fn handle_write_answer(
        &mut self,
        slot: VolumeSlot,
        result: Result<Grant, AttachError>,
    ) {
        match result {
            Ok(grant) => self.lane.volumes[slot].offer(grant),
            // The next grant cuts its clients off.
            Err(AttachError::Ended) => {}
            Err(error) => {
                tracing::warn!(volume = self.lane.volumes[slot].name, "refused a write: {error}");
                let doors = &mut self.lane.volumes[slot].doors;
                let door = doors.asking.take().map(|it| it.first.door);
                let refused = doors.parked.iter().filter(|it| Some(it.door) == door);
                refused.for_each(|it| self.commands.deny(it.job));
            }
        }
    }

    /// QEMU hands a guest over only once all its writes are answered, and never while it copies a disk.
    pub(crate) fn handle_hand_over(&mut self, question: HandOver) {
        let HandOver { incarnation, volume: id, target, since, .. } = question;
        let volumes = &self.lane.volumes;
        let mut held = volumes.all.iter();
        let Some((slot, volume)) =
            held.find(|(_, it)| it.grant().is_some_and(|it| it.volume == id))
        else {
            // It is on its way in or out, and the leader will ask again if need be.
            return;
        };
        // A source's door may be waiting for a first write, like any other.
        let source = |client: &ClientId| {
            Some(volumes.clients.get(client)?.entry).filter(|it| volume.is_sources_door(it.door))
        };
        let still_runs = volume
            .clients
            .iter()
            .filter_map(source)
            .any(|it| it.is_copying_since(since))
            || self.commands.writes_of(VolumeSlot(slot)).any(|job| source(&job.client).is_some());
        let (last_write, has_closed) =
            (volume.doors.last_write, self.has_source_let_go(VolumeSlot(slot)));
        let request = DoorRequest::Source { target, still_runs, last_write, has_closed };
        self.lane.tell_monitor(FromGateway::Doors { incarnation, request });
        // A lane that serves the target too never lets the volume go.
        if !has_closed && self.has_source_closed(VolumeSlot(slot)) {
            self.tell_of_source(incarnation, DoorRequest::SourceWrote(id));
        }
    }
}
