//! What a lane knows of the end of a client that may be a migration's source.
//!
//! A target may write once its source has closed the volume. So the lane says that only on the source's
//! own word, and counts it as lost if it has died, has lost its connection or was never here.

use crate::Gateway;
use crate::doors::Entry;
use crate::slot::VolumeSlot;
use crate::volume::Volume;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Source {
    #[default]
    Unknown,
    /// It had come in by this door.
    Closed(u64),
    /// With the serial of the last write before that. A later one shows that it has come back.
    Lost(u64),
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
    /// A mere reader says nothing of the source, and a tool that has used its token cannot undo its loss.
    pub(crate) fn note_parting(&mut self, entry: Entry, parting: Parting) {
        let Some(door) = self.door(entry.door).filter(|it| !it.is_target) else { return };
        let has_token = door.token.is_some();
        let is_source = entry.has_written && (has_token || entry.may_write);
        let (source, lost) = (&mut self.doors.source, Source::Lost(self.doors.last_write));
        match parting {
            Parting::Closed if is_source || has_token && *source != lost => {
                *source = Source::Closed(entry.door);
            }
            Parting::Died | Parting::Lost if has_token || entry.may_write => *source = lost,
            _ => {}
        }
    }

    /// Whether the monitors would wrongly take a detach for the source's own act.
    pub(crate) fn hides_a_source(&self) -> bool {
        self.grant().is_some_and(|it| it.watches_source)
            && !matches!(self.doors.source, Source::Closed(_))
    }
}

impl Gateway {
    pub(crate) fn has_source_closed(&self, slot: VolumeSlot) -> bool {
        let (volume, clients) = (&self.lane.volumes[slot], &self.lane.volumes.clients);
        let Source::Closed(door) = volume.doors.source else { return false };
        volume.door(door).is_some()
            && volume.opening.is_empty()
            && volume.clients.iter().all(|it| clients[it].entry.door != door)
    }
}
