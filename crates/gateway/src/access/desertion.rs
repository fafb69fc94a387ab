//! Lets a volume be deleted that is attached only for the writes of clients that have gone.
//!
//! Such writes may be waiting for the very room that the deletion would make. The lane tells the leader
//! that the volume is *deserted*, and goes on with them, since the deletion may yet be refused. A client
//! that comes afterwards waits until the lane has attached the volume again, so none is deleted while open.

use ballast_map::{Incarnation, Time, VolumeId};
use ballast_wire::control::{AttachError, FromGateway, Grant, Tenure};

use super::session::ASK_AGAIN;
use crate::Gateway;
use crate::guest::Event;
use crate::slot::VolumeSlot;
use crate::volume::Opening;

/// A request to attach a volume, on behalf of the clients whose name has one token.
#[derive(Clone)]
pub struct Request {
    pub token: u64,
    pub key: Option<String>,
    /// When to repeat it, if the volume is attached already.
    pub due: Time,
}

impl Gateway {
    pub(crate) fn handle_ask_deserted(&mut self, incarnation: Incarnation, id: VolumeId) {
        let token = self.lane.next_number();
        let mut volumes = self.lane.volumes.all.iter_mut().map(|(_, volume)| volume);
        let Some(volume) = volumes.find(|it| it.grant().is_some_and(|grant| grant.volume == id))
        else {
            return;
        };
        if volume.clients.is_empty() && volume.opening.is_empty() && volume.presence.is_clear() {
            (volume.is_deserted, volume.again) = (true, None);
            self.lane.tell_monitor(FromGateway::Deserted { incarnation, token, volume: id });
        } else {
            self.lane.events.push_back(Event::Wanted { volume: volume.name.clone() });
        }
    }

    /// Attaches a volume again for a client that has come, if it is deserted or has no door for it.
    pub(crate) fn attach_again(&mut self, now: Time, incarnation: Incarnation, slot: VolumeSlot) {
        let token = self.lane.next_number();
        let volume = &mut self.lane.volumes[slot];
        let Some(id) = volume.grant().map(|grant| grant.volume) else { return };
        let is_kept_out =
            |it: &&Opening| volume.is_deserted || volume.door_for(it.key.as_deref()).is_none();
        let Some(key) = volume.opening.iter().find(is_kept_out).map(|it| it.key.clone()) else {
            return volume.again = None;
        };
        let request = match volume.again.take() {
            Some(request) if request.key == key => request,
            _ => Request { token, key, due: now },
        };
        if now < request.due {
            return volume.again = Some(request);
        }
        let (token, name) = (request.token, volume.export(&request));
        volume.again = Some(Request { due: now + ASK_AGAIN, ..request });
        let resumes = Some(Tenure { volume: id, incarnation });
        self.lane.tell_monitor(FromGateway::Attach { incarnation, token, name, resumes });
    }

    pub(crate) fn handle_attached_again(
        &mut self,
        now: Time,
        slot: VolumeSlot,
        result: Result<Grant, AttachError>,
    ) {
        let volume = &mut self.lane.volumes.all[slot.0];
        match result {
            Ok(grant) => {
                volume.is_deserted = false;
                volume.offer(grant);
            }
            // A volume that is held keeps its name and its grant, so this one has been deleted.
            Err(AttachError::Unknown | AttachError::Forbidden | AttachError::Lapsed) => {
                self.drop_volume(slot);
            }
            Err(AttachError::NoQuorum) => return,
            Err(error) => {
                let request = volume.again.clone().expect("this answers it");
                if volume.refuse(now, &request, &error, &mut self.lane.events) {
                    volume.again = None;
                }
            }
        }
        self.lane.volumes.due = now;
    }
}
