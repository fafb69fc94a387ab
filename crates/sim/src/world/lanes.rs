//! Moves a volume and its guests to the gateway's other lane, by the steps that the daemon takes.

use ballast_gateway::{Destination, Parcel};
use ballast_map::{GatewayId, Incarnation, VolumeId};

use super::Cluster;

/// A volume between two lanes. Its guests must be left alone, and it is lost if either lane stops.
pub struct LaneChange {
    from: GatewayId,
    to: (GatewayId, Incarnation),
    volume: VolumeId,
    parcel: Parcel,
}

impl Cluster {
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
