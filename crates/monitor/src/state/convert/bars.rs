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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ballast_format7::state::Holder;
    use ballast_map::Incarnation;

    use super::super::convert;
    use super::*;
    use crate::state::bars::Changer;

    #[test]
    fn awaited_names_and_open_volumes_have_clients_that_can_be_lost() {
        let mut old = ballast_shape::samples::<format7::State>().remove(0);
        (old.gateways, old.catalogue, old.awaited) = Default::default();
        let (lane, life) = (GatewayId { number: 1, lane: 0 }, Incarnation(1));
        let old_lane = by_name(&lane).unwrap();
        Arc::make_mut(&mut old.map).gateways.insert(old_lane, by_name(&life).unwrap());
        let gateway = old.gateways.entry(old_lane).or_default();
        gateway.name = "g1".into();
        for (id, name) in (1..).map(VolumeId).zip(["awaited", "open", "closed"]) {
            let id = by_name(&id).unwrap();
            old.catalogue.ids.insert(name.into(), id);
            let volume = old.catalogue.volumes.entry(id).or_default();
            volume.name = name.into();
            if name == "open" {
                let (incarnation, accepted) = (by_name(&life).unwrap(), true);
                let holder = Holder {
                    incarnation,
                    token: 1,
                    heeded: 0,
                    accepted,
                    deserted: 0,
                    took_at: None,
                };
                volume.holders.insert(old_lane, holder);
                gateway.volumes.insert(id);
            }
        }
        for name in ["awaited", "deleted"] {
            old.awaited.names.insert(name.into(), [(old_lane, 0)].into());
        }

        let mut new = convert(&old);
        let names = ["awaited", "open", "closed", "deleted"];
        let barred = |state: &State| names.map(|it| state.check_unbarred(it, 1).is_err());
        assert_eq!(barred(&new), [false, false, false, true]);
        new.lose_clients(lane, VolumeId(2));
        names.iter().for_each(|name| new.bar_losers(name, Changer::Bare(2)));
        assert_eq!(barred(&new), [true, true, false, true]);
    }
}
