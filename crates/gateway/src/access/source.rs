//! What a lane knows of the end of a client that may be a migration's source.
//!
//! A migration that has failed with both sides running can look just like one that has completed. So a
//! source's close frees its target only if the source has written nothing since the target was attached,
//! which leaves nothing that the target's guest could have missed. The lane says so only if it has
//! watched the source for all that time. It counts one as lost that has died or lost its connection.

use ballast_map::Incarnation;
use ballast_wire::control::{DoorRequest, FromGateway, Grant};

use super::doors::Entry;
use crate::Gateway;
use crate::guest::ClientId;
use crate::slot::VolumeSlot;
use crate::volume::Volume;

/// Its moments are numbers of the sequence that the lane's clients and commands have too.
#[derive(Default)]
pub struct Source {
    /// When the lane heard of the target, if it had the volume before that.
    watched_from: Option<u64>,
    /// When it last lost a client that may have been the source.
    lost_at: u64,
    /// The last write of those that have gone.
    last_write: u64,
    /// The source's door, once it has closed the volume.
    closed: Option<u64>,
}

/// How a client's connection has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Parting {
    /// It has closed the volume, as its protocol would have it.
    Closed,
    /// Its process has ended without that, and will not be back.
    Died,
    /// It may come back.
    Lost,
    /// It is one queue of a host whose controller speaks for it.
    Partial,
}

impl Volume {
    /// To be called just before it takes the `new` grant.
    pub(crate) fn watch_source(&mut self, new: &Grant, moment: u64) {
        if new.watches_source && self.grant().is_some_and(|old| !old.watches_source) {
            self.doors.source = Source { watched_from: Some(moment), ..Source::default() };
        }
    }

    /// Beside an attachment's holder, the bare name has only readers.
    pub(crate) fn is_sources_door(&self, id: u64) -> bool {
        let mut doors = self.grant().into_iter().flat_map(|it| &it.doors);
        let has_owner = doors.any(|it| !it.is_target && it.token.is_some());
        self.door(id).is_some_and(|it| !it.is_target && it.token.is_some() == has_owner)
    }

    /// The source was here when the target was attached. After a loss, only a write tells it from a tool.
    pub(crate) fn note_parting(
        &mut self,
        client: ClientId,
        entry: Entry,
        parting: Parting,
        moment: u64,
    ) {
        if !self.is_sources_door(entry.door) {
            return;
        }
        let source = &mut self.doors.source;
        source.last_write = source.last_write.max(entry.last_write);
        // An NVMe host writes through its queues, and closes the volume through its controller.
        let is_source = source.last_write.max(self.doors.last_write) > source.lost_at
            || source.watched_from > Some(client.0.max(source.lost_at));
        match parting {
            Parting::Closed if is_source => source.closed = Some(entry.door),
            Parting::Died | Parting::Lost => (source.closed, source.lost_at) = (None, moment),
            Parting::Closed | Parting::Partial => {}
        }
    }

    /// What the monitors must hear before the lane lets the volume go, or that would free the target.
    pub(crate) fn news_of_source(&self) -> Option<DoorRequest> {
        let (grant, source) = (self.grant().filter(|it| it.watches_source)?, &self.doors.source);
        match source.closed {
            Some(_) if source.is_unchanged() => None,
            Some(_) => Some(DoorRequest::SourceWrote(grant.volume)),
            None => Some(DoorRequest::SourceLost(grant.volume)),
        }
    }
}

impl Source {
    fn is_unchanged(&self) -> bool {
        self.watched_from > Some(self.last_write)
    }
}

impl Gateway {
    pub(crate) fn tell_of_source(&mut self, incarnation: Incarnation, request: DoorRequest) {
        self.lane.tell_monitor(FromGateway::Doors { incarnation, request });
    }

    /// Whether it has closed the volume, and has written nothing that its target may have missed.
    pub(crate) fn has_source_let_go(&self, slot: VolumeSlot) -> bool {
        self.has_source_closed(slot) && self.lane.volumes[slot].doors.source.is_unchanged()
    }

    pub(crate) fn has_source_closed(&self, slot: VolumeSlot) -> bool {
        let (volume, clients) = (&self.lane.volumes[slot], &self.lane.volumes.clients);
        let Some(door) = volume.doors.source.closed else { return false };
        volume.door(door).is_some()
            && volume.opening.is_empty()
            && volume.clients.iter().all(|it| clients[it].entry.door != door)
    }
}
