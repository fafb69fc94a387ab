//! Moves a volume and its guests to the gateway's other lane, by the steps that the daemon takes.

use ballast_gateway::{Destination, Parcel};
use ballast_map::{GatewayId, Incarnation, VolumeId};

use super::{Cluster, Connection, millis};

/// A volume between two lanes. Its guests must be left alone, and it is lost if either lane stops.
pub struct LaneChange {
    from: GatewayId,
    to: (GatewayId, Incarnation),
    volume: VolumeId,
    parcel: Parcel,
}

/// A change that the cluster carries through by itself, whatever its guests do and whatever stops.
pub(super) struct Journey {
    change: LaneChange,
    name: String,
    /// What guests have done meanwhile, which their new lane finds when it looks.
    partings: Vec<(Connection, Parting)>,
}

type Parting = fn(&mut Cluster, Connection);

impl Cluster {
    /// Gives each gateway a second lane, which starts, pauses and dies with its first.
    pub fn add_second_threads(&mut self) {
        self.add_second_lanes();
        for number in 0..self.spec.gateways {
            let lanes = [0, 1].map(|lane| GatewayId { number, lane });
            self.share_process(&lanes.map(Into::into));
            self.process(lanes[1]).clock = self.process(lanes[0]).clock;
            for id in lanes {
                self.call(id, |machine, _| machine.number_clients_as(id.lane, 2));
            }
        }
    }

    /// The lane of this gateway on which the daemon would open the volume. Nothing while it is between lanes.
    pub fn lane_for(&self, first: GatewayId, name: &str) -> Option<GatewayId> {
        let is_it = |it: &Journey| it.name == name && it.change.from.number == first.number;
        let second = GatewayId { lane: 1, ..first };
        let is_there =
            self.is_threaded(first) && self.gateway(second).is_some_and(|it| it.holds(name));
        (!self.guests.journey.as_ref().is_some_and(is_it)).then_some(if is_there {
            second
        } else {
            first
        })
    }

    /// Begins to move this connection's volume, if it can be moved now and no other is on its way.
    pub fn begin_journey(&mut self, connection: Connection) {
        let (name, from) = (self.volume_of(connection).to_owned(), self.gateway_of(connection));
        if self.guests.journey.is_none() && self.is_running(from) {
            let change = self.begin_lane_change(&name, from);
            self.guests.journey =
                change.map(|change| Journey { change, name, partings: Vec::new() });
        }
    }

    /// Whether a volume is between lanes.
    pub fn has_journey(&self) -> bool {
        self.guests.journey.is_some()
    }

    /// Once the volume has a lane again, says whether that is the other one.
    pub fn pursue_journey(&mut self) -> Option<bool> {
        let from = self.guests.journey.as_ref()?.change.from;
        self.is_running(from).then_some(())?;
        let Journey { change, name, partings } = self.guests.journey.take()?;
        match self.end_lane_change(change) {
            Ok(lane) => {
                partings.into_iter().for_each(|(connection, part)| part(self, connection));
                Some(lane != from)
            }
            Err(change) => {
                self.guests.journey = Some(Journey { change: *change, name, partings });
                None
            }
        }
    }

    pub(super) fn is_travelling(&self, connection: Connection) -> bool {
        let guest = &self.guests.all[connection.0];
        self.guests.journey.as_ref().is_some_and(|Journey { change, .. }| {
            guest.gateway == change.from && change.parcel.clients().any(|it| it == guest.client)
        })
    }

    /// Says whether the connection is between lanes, so that it will `part` only afterwards.
    pub(super) fn put_off(&mut self, connection: Connection, part: Parting) -> bool {
        let is_travelling = self.is_travelling(connection);
        let journey = self.guests.journey.as_mut().filter(|_| is_travelling);
        journey.map(|it| it.partings.push((connection, part))).is_some()
    }

    /// The gateway's process has stopped.
    pub(super) fn abandon_journey(&mut self, lane: GatewayId) {
        self.guests.journey.take_if(|it| it.change.from.number == lane.number);
    }

    /// Ends a second lane, if it is idle, and says whether it was.
    pub fn end_second_lane(&mut self, second: GatewayId) -> bool {
        let first = GatewayId { lane: 0, ..second };
        let epoch = self.call(first, |machine, _| machine.map().epoch);
        let Some(legacy) = self.call(second, |machine, _| machine.bequeath(epoch)) else {
            return false;
        };
        self.call(first, |machine, _| machine.inherit(second.lane, legacy));
        self.run_for(millis(1));
        self.kill(second);
        true
    }

    /// Nothing unless the volume is at rest, and both lanes are in touch with the leader.
    pub fn begin_lane_change(&mut self, name: &str, from: GatewayId) -> Option<LaneChange> {
        let to = GatewayId { lane: 1 - from.lane, ..from };
        let volume = self.gateway(from)?.volume_id(name)?;
        let landing = self.call(to, |machine, now| machine.expect_volume(now, name, volume))?;
        let parcel =
            self.call(from, |machine, now| machine.send_volume(now, name, volume, landing));
        if parcel.is_none() {
            self.call(to, |machine, _| machine.end_transfer(volume));
        }
        Some(LaneChange { from, to: (to, landing.incarnation), volume, parcel: parcel? })
    }

    /// Returns the lane that has the volume now, or gives the change back if that is not settled.
    pub fn end_lane_change(&mut self, change: LaneChange) -> Result<GatewayId, Box<LaneChange>> {
        let LaneChange { from, to: (to, life), volume, .. } = change;
        let Some(destination) = self.call(from, |machine, _| machine.poll_destination(volume))
        else {
            return Err(change.into());
        };
        let has_moved = matches!(destination, Destination::Held(holder, _) if holder == life);
        let (holder, other) = if has_moved { (to, from) } else { (from, to) };
        if !self.call(holder, |machine, now| machine.is_ready_for(now, &destination)) {
            return Err(change.into());
        }
        for client in change.parcel.clients() {
            let connection = self.guests.live.remove(&(from, client)).expect("it was left alone");
            assert!(self.guests.live.insert((holder, client), connection).is_none(), "ids clash");
            self.guests.all[connection.0].gateway = holder;
        }
        self.trace.note(self.now, format_args!("the volume is on lane {}", holder.lane));
        self.call(holder, |machine, now| machine.receive_volume(now, change.parcel, &destination));
        self.call(other, |machine, _| machine.end_transfer(volume));
        Ok(holder)
    }
}
