//! Lets a volume be deleted that is attached only for the writes of clients that have gone.
//!
//! Such writes may be waiting for the very room that the deletion would make. The lane tells the leader
//! that the volume is *deserted*, and goes on with them, since the deletion may yet be refused. A client
//! that comes afterwards waits until the lane has attached the volume again, so none is deleted while open.

use ballast_map::{Incarnation, Time, VolumeId};
use ballast_wire::control::{AttachError, FromGateway, Grant, Tenure};

use crate::Gateway;
use crate::guest::Event;
use crate::session::ASK_AGAIN;
use crate::slot::VolumeSlot;

/// What the monitors may believe of an attached volume's clients.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Desertion {
    #[default]
    None,
    Told,
    /// That is being taken back, by an attach with this token.
    Recanting(u64),
}

impl Gateway {
    pub(crate) fn handle_ask_deserted(&mut self, incarnation: Incarnation, id: VolumeId) {
        let token = self.lane.next_number();
        let mut volumes = self.lane.volumes.all.iter_mut().map(|(_, volume)| volume);
        let Some(volume) = volumes.find(|it| it.grant().is_some_and(|grant| grant.volume == id))
        else {
            return;
        };
        if volume.clients.is_empty() && volume.opening.is_empty() {
            volume.desertion = Desertion::Told;
            self.lane.tell_monitor(FromGateway::Deserted { incarnation, token, volume: id });
        } else {
            self.lane.events.push_back(Event::Wanted { volume: volume.name.clone() });
        }
    }

    /// Attaches a deserted volume again, if a client has come.
    pub(crate) fn recant(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let volume = &self.lane.volumes[slot];
        let grant = volume.grant().expect("a deserted volume is attached");
        let resumes = Some(Tenure { volume: grant.volume, incarnation });
        let token = match volume.desertion {
            _ if volume.opening.is_empty() => {
                return self.lane.volumes[slot].desertion = Desertion::Told;
            }
            Desertion::Recanting(_) if now < volume.due => return,
            Desertion::Recanting(token) => token,
            Desertion::None | Desertion::Told => self.lane.next_number(),
        };
        let volume = &mut self.lane.volumes[slot];
        (volume.desertion, volume.due) = (Desertion::Recanting(token), now + ASK_AGAIN);
        let name = volume.name.clone();
        self.lane.tell_monitor(FromGateway::Attach { incarnation, token, name, resumes });
    }

    pub(crate) fn handle_recanted(
        &mut self,
        now: Time,
        slot: VolumeSlot,
        result: Result<Grant, AttachError>,
    ) {
        match result {
            Ok(_) => self.lane.volumes[slot].desertion = Desertion::None,
            // A volume that is held keeps its name and its grant, so this one has been deleted.
            Err(AttachError::Unknown | AttachError::Forbidden | AttachError::Lapsed) => {
                self.drop_volume(slot);
            }
            Err(_) => return,
        }
        self.lane.volumes.due = now;
    }
}
