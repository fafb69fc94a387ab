//! Moves an attached volume, with its clients, to another lane of the same process.
//!
//! The volume leaves as a [`Parcel`], with no request under way, and neither lane serves it until the
//! monitors have said which of them holds it. That lane takes it under a new grant. Like any other, the
//! grant waits for its map, so no read asks an interval older than one in which the first lane wrote.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Incarnation, Time, VolumeId};
use ballast_wire::control::{FromGateway, Grant, Landing};

use crate::Gateway;
use crate::guest::ClientId;
use crate::lane::Lane;
use crate::slot::VolumeSlot;
use crate::volume::{Client, Volume};

/// A volume and its clients, between two lanes.
pub struct Parcel {
    id: VolumeId,
    volume: Volume,
    clients: Vec<(ClientId, Client)>,
    /// The volume's records compare numbers to learn which came first, so later ones must be higher.
    last_number: u64,
}

/// What the monitors have made of a [`Parcel`].
#[derive(Clone, Debug)]
pub enum Destination {
    /// This life holds it: the one that it was sent to, or else the one that sent it.
    Held(Incarnation, Box<Grant>),
    /// One of the lanes has been ended, and the clients with it.
    Lost,
}

/// The volumes that may be this lane's in the monitors' eyes, though it does not have them.
#[derive(Default)]
pub struct Transfers(BTreeMap<VolumeId, Stage>);

enum Stage {
    Expected,
    Asking { token: u64, to: Landing, due: Time },
    Answered(Destination),
}

impl Parcel {
    /// Those that travel with it.
    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.clients.iter().map(|(client, _)| *client)
    }
}

impl Transfers {
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.0.contains_key(&volume)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_answer(&mut self, answered: u64, held: Option<(Incarnation, Box<Grant>)>) {
        let is_it =
            |it: &&mut Stage| matches!(it, Stage::Asking { token, .. } if *token == answered);
        if let Some(stage) = self.0.values_mut().find(is_it) {
            let held = held.map(|(life, grant)| Destination::Held(life, grant));
            *stage = Stage::Answered(held.unwrap_or(Destination::Lost));
        }
    }

    /// The lane's life has ended, so no answer will come.
    pub fn handle_end(&mut self) {
        for stage in self.0.values_mut().filter(|it| matches!(it, Stage::Asking { .. })) {
            *stage = Stage::Answered(Destination::Lost);
        }
    }

    pub fn advance(&mut self, lane: &mut Lane, now: Time) {
        let Some(incarnation) = lane.session.incarnation() else { return };
        for (&volume, stage) in &mut self.0 {
            if let Stage::Asking { token, to, ref mut due } = *stage
                && now >= *due
            {
                *due = lane.session.ask_again_at(now);
                lane.tell_monitor(FromGateway::Transfer { incarnation, token, volume, to });
            }
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let due = |it: &Stage| if let Stage::Asking { due, .. } = it { *due } else { Time::NEVER };
        self.0.values().map(due).min().unwrap_or(Time::NEVER)
    }
}

impl Volume {
    /// Whether it has clients, and nothing of theirs or of the monitors' is unfinished.
    fn is_at_rest(&self) -> bool {
        let is_migrating = |it: &Grant| it.watches_source || it.doors.iter().any(|it| it.is_target);
        self.grant().is_some_and(|it| !is_migrating(it))
            && !self.clients.is_empty()
            && self.jobs == 0
            && self.opening.is_empty()
            && self.offered.is_none()
            && self.again.is_none()
            && !self.arrivals.is_in_the_way()
            && self.doors.suspects.is_empty()
            // The monitors go by whether this lane has kept a snapshot's pause.
            && !self.layers.view.as_ref().is_some_and(|view| view.is_paused)
            && !self.layers.pause.has_resumed()
    }
}

impl Gateway {
    /// Whether the cluster's format lets a volume change lanes.
    pub fn can_transfer(&self) -> bool {
        self.map().has_format_10()
    }

    /// Whether the leader answers promptly. A volume's guests wait for it while they change lanes.
    pub fn is_in_touch(&self, now: Time) -> bool {
        self.lane.session.is_prompt(now) && self.lane.feed.term().is_some()
    }

    /// About how long a volume takes to come to rest, once its guests are held back.
    pub fn usual_latency(&self) -> Duration {
        self.lane.batch_timer.iter().map(|it| it.usual_latency()).max().unwrap_or_default()
    }

    /// The id of the attached volume with this name.
    pub fn volume_id(&self, name: &str) -> Option<VolumeId> {
        Some(self.lane.volumes.named(name)?.grant()?.volume)
    }

    /// Makes this lane ready for another's volume, if it can be. It must open no volume of that name until
    /// [`Gateway::receive_volume`] or [`Gateway::end_transfer`].
    pub fn expect_volume(&mut self, now: Time, name: &str, volume: VolumeId) -> Option<Landing> {
        let incarnation = self.lane.session.incarnation()?;
        let is_free = self.lane.volumes.named(name).is_none();
        (self.can_transfer() && self.is_in_touch(now) && is_free).then(|| {
            self.transfers.0.insert(volume, Stage::Expected);
            Landing { incarnation, token: self.lane.next_number() }
        })
    }

    /// Takes the volume out of this lane, if it is at rest, and asks the monitors to give it `to` another.
    /// [`Gateway::poll_destination`] answers. No volume of that name may be opened meanwhile.
    pub fn send_volume(
        &mut self,
        now: Time,
        name: &str,
        id: VolumeId,
        to: Landing,
    ) -> Option<Parcel> {
        let slot = *self.lane.volumes.names.get(name)?;
        let is_at_rest = self.lane.volumes[slot].is_at_rest()
            && !self.is_reporting_clients(name)
            && self.lane.events.is_empty();
        if !is_at_rest || self.volume_id(name) != Some(id) || !self.is_in_touch(now) {
            return None;
        }
        let volumes = &mut self.lane.volumes;
        volumes.names.remove(name);
        let volume = volumes.all.remove(slot.0);
        let clients = volume.clients.iter().filter_map(|it| volumes.clients.remove_entry(it));
        let (clients, token) = (clients.collect(), self.lane.next_number());
        self.transfers.0.insert(id, Stage::Asking { token, to, due: now });
        Some(Parcel { id, volume, clients, last_number: token })
    }

    /// Where the volume that this lane has sent is to go, once that is known.
    pub fn poll_destination(&self, volume: VolumeId) -> Option<Destination> {
        match self.transfers.0.get(&volume)? {
            Stage::Answered(destination) => Some(destination.clone()),
            Stage::Expected | Stage::Asking { .. } => None,
        }
    }

    /// Whether [`Gateway::receive_volume`] may be called. If not, the lane asks for the map that it lacks.
    pub fn is_ready_for(&mut self, now: Time, destination: &Destination) -> bool {
        let Some(grant) = self.own_grant(destination) else { return true };
        self.lane.feed.want(now, grant.epoch, self.lane.feed.monitor());
        grant.epoch <= self.map().epoch && self.is_ready()
    }

    /// Serves the parcel's clients from now on, or drops them if this life does not hold their volume.
    pub fn receive_volume(&mut self, now: Time, parcel: Parcel, destination: &Destination) {
        assert!(self.is_ready_for(now, destination), "a grant waits for its map");
        let Parcel { id, mut volume, clients, last_number } = parcel;
        self.end_transfer(id);
        self.lane.number_above(last_number);
        volume.offered = self.own_grant(destination).cloned();
        // Its timers have stayed behind.
        let backlog = &mut volume.backlog;
        (backlog.is_ready, backlog.alarm, backlog.credit_alarm) = Default::default();
        let (volumes, name) = (&mut self.lane.volumes, volume.name.clone());
        let slot = VolumeSlot(volumes.all.insert(volume));
        assert!(volumes.names.insert(name, slot).is_none(), "its name has been kept free");
        let seat = |(id, client)| (id, Client { volume: slot, ..client });
        volumes.clients.extend(clients.into_iter().map(seat));
        volumes.due = now;
        if volumes[slot].offered.is_some() {
            self.accept_offer(now, slot);
        } else {
            self.drop_volume(slot);
        }
    }

    /// The volume that this lane has sent or expected is not coming here.
    pub fn end_transfer(&mut self, volume: VolumeId) {
        self.transfers.0.remove(&volume);
    }

    fn own_grant<'a>(&self, destination: &'a Destination) -> Option<&'a Grant> {
        match destination {
            Destination::Held(life, grant) if self.lane.session.is(*life) => Some(grant),
            _ => None,
        }
    }
}
