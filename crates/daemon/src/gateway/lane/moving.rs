//! A lane's part in moving a volume, with its guests, to another.

use std::time::Duration;

use ballast_gateway::{ClientId, Destination, Legacy, Parcel};
use ballast_map::{Epoch, Time, VolumeId};
use ballast_wire::control::{Landing, split_token};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::super::access::register::Served;
use super::super::guest::{Guest, Pulled, TOKENS};
use super::super::reload::Standing;
use super::{Lane, Reservation, Seat, Stage, is_same};
use crate::metrics::gateway::LaneSnapshot;

/// So many bytes cost a lane about as much as one more request.
const BYTES_FOR_A_REQUEST: u64 = 16 << 10;

/// Restarted nodes wait for a lane's proofs only while it runs. After so long their own marks vouch for its writes.
const IDLE_FOR: Duration = Duration::from_secs(60);

/// A volume that is leaving.
pub struct Departure {
    name: String,
    id: VolumeId,
    step: Step,
    reply: oneshot::Sender<(Luggage, Destination)>,
}

enum Step {
    /// Its guests' requests are not taken. It stays if those under way have no answers by then.
    Draining { landing: Landing, until: Time },
    /// The monitors are being asked.
    Packed(Box<Luggage>),
}

/// All that a lane had of a volume.
pub struct Luggage {
    parcel: Parcel,
    guests: Vec<(ClientId, Traveller)>,
    reservations: Vec<(ClientId, Reservation)>,
    served: Vec<Served>,
}

/// What a [`Seat`] has that is no lane's own.
struct Traveller {
    guest: Box<dyn Guest>,
    volume: String,
    standing: Standing,
    openers: Vec<String>,
    was_refused: bool,
}

/// How much a lane has done by some time.
pub struct Reading {
    at: Time,
    worked: Duration,
    /// Its own thread then seems to have room, and has none.
    has_help: bool,
    /// For each volume, in requests.
    done: FxHashMap<String, u64>,
}

impl Reading {
    /// The share of the lane's time that each volume has taken.
    pub fn since(mut self, before: &Self) -> Vec<(String, f64)> {
        let worked = self.worked.saturating_sub(before.worked);
        let load = if self.has_help { 1.0 } else { worked.div_duration_f64(self.at - before.at) };
        for (name, done) in &mut self.done {
            *done = before.done.get(name).map_or(0, |earlier| done.saturating_sub(*earlier));
        }
        let all = self.done.values().sum::<u64>().max(1) as f64;
        self.done.into_iter().map(|(name, done)| (name, load * done as f64 / all)).collect()
    }
}

impl Departure {
    /// Whether the guests of this export must wait.
    pub fn holds_back(&self, export: &str) -> bool {
        is_same(&self.name, export)
    }

    pub fn poll_timeout(&self) -> Time {
        if let Step::Draining { until, .. } = self.step { until } else { Time::NEVER }
    }
}

impl Lane {
    pub fn reading(&self, at: Time) -> Reading {
        // Other exports are the cluster's own, and have no guests.
        let volumes = self.gateway.volumes().filter(|(name, _)| !name.starts_with('@'));
        let done = volumes
            .map(|(name, it)| (name.into(), it.reads + it.writes + it.bytes / BYTES_FOR_A_REQUEST));
        let (worked, has_help) = (self.reactor.working_time(), self.writer.is_lane_full);
        Reading { at, worked, has_help, done: done.collect() }
    }

    pub fn snapshot(&self) -> LaneSnapshot {
        LaneSnapshot::of(&self.gateway, self.reactor.counters())
    }

    /// Ends the lane, if it has long had nothing to do and the first lane's map, at `epoch`, is as new as its own.
    pub fn retire(&mut self, now: Time, epoch: Epoch) -> Option<(Legacy, LaneSnapshot)> {
        let is_free = self.idle_since.is_some_and(|since| now - since >= IDLE_FOR)
            && self.guest_count() == 0
            && matches!(self.stage, Stage::Serving);
        let legacy = is_free.then(|| self.gateway.bequeath(epoch))??;
        self.stage = Stage::Stopping { _stopped: oneshot::channel().0 };
        self.stirred = true;
        Some((legacy, self.snapshot()))
    }

    /// The answer is dropped if the volume stays, as it does unless it has come to rest by `until`.
    pub fn send_away(
        &mut self,
        name: String,
        id: VolumeId,
        landing: Landing,
        until: Time,
    ) -> oneshot::Receiver<(Luggage, Destination)> {
        let (reply, answer) = oneshot::channel();
        let is_migrating = |it: &Seat| is_same(&it.volume, &name) && it.guest.may_depart();
        if !self.seats.values().any(is_migrating) {
            let step = Step::Draining { landing, until };
            self.departure = Some(Departure { name, id, step, reply });
        }
        answer
    }

    /// Called last in each turn, when every event has been handled.
    pub(super) fn advance_departure(&mut self, now: Time) {
        let Some(mut departure) = self.departure.take() else { return };
        let (name, id) = (&departure.name, departure.id);
        match departure.step {
            Step::Draining { until, .. }
                if now >= until || !matches!(self.stage, Stage::Serving) =>
            {
                let own = self.clients(|seat| is_same(&seat.volume, name));
                return own.into_iter().for_each(|client| self.wake(client));
            }
            Step::Draining { landing, .. } => {
                if self.is_at_rest(name)
                    && let Some(parcel) = self.gateway.send_volume(now, name, id, landing)
                {
                    departure.step = Step::Packed(Box::new(self.pack(parcel)));
                    self.stirred = true;
                }
            }
            Step::Packed(luggage) => match self.gateway.poll_destination(id) {
                Some(destination) => return drop(departure.reply.send((*luggage, destination))),
                None => departure.step = Step::Packed(luggage),
            },
        }
        self.departure = Some(departure);
    }

    fn is_at_rest(&self, name: &str) -> bool {
        let mut seats = self.seats.iter().filter(|(_, it)| is_same(&it.volume, name));
        let is_settled = |(client, seat): (&ClientId, &Seat)| {
            seat.guest.is_drained()
                && seat.pulled != Pulled::Last
                && !seat.dirty
                && !seat.guest.is_withholding()
                && !self.withholding.contains(client)
        };
        self.newcomers.is_empty() && self.heralds.is_empty() && seats.all(is_settled)
    }

    fn pack(&mut self, parcel: Parcel) -> Luggage {
        let (guests, reservations, served) = Default::default();
        let (clients, mut luggage) =
            (Vec::from_iter(parcel.clients()), Luggage { parcel, guests, reservations, served });
        for client in clients {
            luggage.served.extend(self.register.take(client));
            luggage.reservations.extend(self.reservations.remove_entry(&client));
            let Some(seat) = self.seats.remove(&client) else { continue };
            let Seat {
                mut guest,
                volume,
                standing,
                openers,
                was_refused,
                holding,
                pulled: _,
                dirty: _,
            } = seat;
            guest.deregister(&self.reactor);
            self.accounts.leave(holding);
            luggage
                .guests
                .push((client, Traveller { guest, volume, standing, openers, was_refused }));
        }
        // It may be back before its turn.
        self.to_pull.retain(|client| self.seats.contains_key(client));
        luggage
    }

    /// The gateway must be [ready for](ballast_gateway::Gateway::is_ready_for) the `destination`.
    pub fn receive(&mut self, now: Time, luggage: Luggage, destination: &Destination) {
        let Luggage { parcel, guests, reservations, served } = luggage;
        self.gateway.receive_volume(now, parcel, destination);
        served.into_iter().for_each(|it| self.register.put(it));
        let life = if let Destination::Held(life, _) = destination { Some(*life) } else { None };
        for (client, reservation) in reservations {
            reservation.moved_to.send_replace(life);
            self.reservations.insert(client, reservation);
        }
        for (client, Traveller { mut guest, volume, mut standing, openers, was_refused }) in guests
        {
            standing = standing.after_move(life);
            let registered = guest.register(&self.reactor, client.0 * TOKENS);
            let holding = self.accounts.join(split_token(&volume).0, client);
            let (pulled, dirty) = (Pulled::All, false);
            let seat =
                Seat { guest, volume, standing, openers, was_refused, holding, pulled, dirty };
            self.seats.insert(client, seat);
            match registered {
                Ok(()) => self.wake(client),
                Err(error) => self.fail(now, client, &error),
            }
        }
    }
}
