//! Format 7 knew which gateways had lost a name's clients or still had them, but not who those were.

use ballast_format7 as format7;
use ballast_map::{GatewayId, Peer, VolumeId};

use super::super::State;
use super::by_name;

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
}
