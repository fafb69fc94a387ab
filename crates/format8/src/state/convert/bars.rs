//! Format 7 knew which gateways had lost a name's clients or still had them, but not who those were.

use std::collections::BTreeSet;

use ballast_format7 as format7;

use super::super::State;
use super::by_name;
use crate::map::{GatewayId, Peer, VolumeId};

pub fn carry(old: &format7::State, new: &mut State) {
    let lane = |id| by_name::<GatewayId>(id).expect("a lane's number has not changed");
    for (name, lanes) in &old.awaited.names {
        for id in lanes.keys() {
            let gateway = new.name_of(Peer::Gateway(lane(id)));
            new.bars.note_unknown_loss(name, &gateway);
        }
        if new.catalogue.find_export(name).is_none() {
            new.bars.bar_deleted(name);
        }
    }
    let held = new.gateways.iter().flat_map(|(id, it)| it.volumes.iter().map(|it| (*it, *id)));
    for (id, lane) in held.collect::<Vec<(VolumeId, _)>>() {
        let volume = new.catalogue.get(id).expect("it is held");
        let holder = &volume.holders[&lane];
        // Neither a flattening nor an import is a guest. A life that has ended has lost its own.
        let is_for_guests = !volume.name.starts_with('@') && volume.import.is_none();
        if is_for_guests && new.is_current(lane, holder.incarnation) && !holder.is_deserted() {
            new.bars.note_unknown_clients(id, lane);
        }
    }
    carry_takeovers(old, new);
}

fn carry_takeovers(old: &format7::State, new: &mut State) {
    for (id, volume) in old.catalogue.volumes.iter().filter(|(_, it)| it.owner.is_none()) {
        let id = VolumeId(id.0);
        let present = volume.holders.iter().filter_map(|(lane, it)| Some((lane, it.took_at?)));
        present.for_each(|(lane, at)| new.volume_mut(id).takers.note(lane.number, at));
        // All that has kept a replaced NBD or NVMe guest out is that its successor has the volume
        // open, and the upgrade's stop ends that.
        let awaited = old.awaited.names.get(&volume.name).into_iter().flat_map(|it| it.keys());
        // A gateway that has joined again has a new number, but its bars go by its name.
        let users = volume.holders.keys().chain(awaited);
        let users: BTreeSet<_> = users.map(|it| new.name_of_gateway(it.number)).collect();
        if !users.is_empty() && volume.shared_since.is_none() {
            let takers: BTreeSet<_> =
                volume.takers.keys().map(|it| new.name_of_gateway(*it)).collect();
            takers.difference(&users).for_each(|it| new.bars.bar_unknown(&volume.name, it));
        }
    }
}
