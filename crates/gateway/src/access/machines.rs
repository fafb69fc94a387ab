//! Lets only one machine write a private volume's bare name.
//!
//! A client's first write closes the older connections of every other machine, since it may be their
//! successor. Those would reconnect, so the lane serves none of their origins until the monitors have
//! counted them as replaced. The write itself waits for no monitor.

use ballast_map::{Incarnation, Time};
use ballast_wire::control::{AttachError, DoorRequest, FromGateway, Grant, Writer};
use ballast_wire::origin::{Origin, Origins};

use crate::Gateway;
use crate::guest::{ClientId, Event};
use crate::slot::VolumeSlot;

/// The clients that a write has closed, and that the monitors would still admit.
pub struct Ousted {
    pub origins: Origins,
    /// The writer's.
    door: u64,
    token: u64,
    due: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Machine {
    This,
    /// By a hash of its address.
    Other(u64),
}

impl Machine {
    /// Nothing behind a proxy, or for an NVMe host elsewhere.
    fn of(origin: Origin) -> Option<Self> {
        origin.boot.map(|_| Self::This).or(origin.service().map(Self::Other))
    }
}

impl Gateway {
    /// To be called before each of the client's writes.
    pub(crate) fn oust_other_machines(&mut self, now: Time, slot: VolumeSlot, writer: ClientId) {
        if self.lane.volumes.clients[&writer].entry.has_written() {
            return;
        }
        let volume = &self.lane.volumes[slot];
        let is_private = volume.grant().is_some_and(|it| it.exclusive);
        let door = self.door_of(writer).filter(|it| is_private && it.is_bare && !it.is_target);
        // Only an NVMe host's queue has no origin.
        let own = volume.presence.origin_of(writer).map_or(Some(Machine::This), Machine::of);
        let (Some(door), Some(own)) = (door.map(|it| it.id), own) else { return };
        let known =
            volume.clients.iter().filter_map(|&it| Some((it, volume.presence.origin_of(it)?)));
        let (closed, kept): (Vec<_>, Vec<_>) = known.partition(|&(client, origin)| {
            Machine::of(origin).is_some_and(|it| it != own)
                && volume.precedence.is_older(client, writer)
                && !volume.precedence.readers.contains(&client)
        });
        if closed.is_empty() {
            return;
        }
        tracing::warn!(volume = volume.name, "another machine has written: closing older clients");
        let mut origins = Origins::from_iter(closed.iter().map(|it| it.1));
        origins.retain(|origin| kept.iter().all(|it| it.1 != *origin));
        let (token, ousted) =
            (self.lane.next_number(), &mut self.lane.volumes[slot].presence.ousted);
        origins.extend(ousted.take().into_iter().flat_map(|it| it.origins));
        *ousted = Some(Ousted { origins, door, token, due: now });
        for (client, _) in closed {
            self.close(now, client);
            self.lane.events.push_back(Event::Dropped { client });
        }
    }

    /// Once the monitors know that those clients are lost, a write replaces them. So it tells of one.
    pub(crate) fn report_ousting(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let (again, volume) =
            (self.lane.session.ask_again_at(now), &mut self.lane.volumes.all[slot.0]);
        let id = volume.grant().map(|it| it.volume).filter(|_| volume.presence.is_settled());
        let (Some(volume), Some(ousted)) = (id, &mut volume.presence.ousted) else { return };
        let (door, token, is_due) = (ousted.door, ousted.token, ousted.due <= now);
        if is_due {
            ousted.due = again;
        }
        self.lane.volumes.due = self.lane.volumes.due.min(ousted.due);
        if is_due {
            let (writer, marks) = (Writer::Unknown, Vec::new());
            let request =
                DoorRequest::Write { token, volume, door, writer, only_zeroes: false, marks };
            self.lane.tell_monitor(FromGateway::Doors { incarnation, request });
        }
    }

    /// Does nothing unless the `token` is that of such a report.
    pub(crate) fn handle_ousted(
        &mut self,
        now: Time,
        token: u64,
        result: &Result<Grant, AttachError>,
    ) {
        for (_, volume) in &mut self.lane.volumes.all {
            let is_answered =
                |it: &mut Ousted| it.token == token && *result != Err(AttachError::NoQuorum);
            if volume.presence.ousted.take_if(is_answered).is_some() {
                result.iter().for_each(|grant| volume.offer(grant.clone()));
                self.lane.volumes.due = now;
            }
        }
    }
}
