//! Format 7 knew which gateways had lost a name's clients or still had them, but not who those were.

use std::collections::BTreeSet;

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ballast_format7::state::Holder;
    use ballast_map::Incarnation;

    use super::super::convert;
    use super::*;
    use crate::state::GatewayCommand;
    use crate::state::access::bars::Changer;
    use crate::state::access::doors::DoorCommand;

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

    const NAMES: [&str; 3] = ["g1", "g2", "g3"];

    /// A volume that was written on the first of three gateways, and later on the second.
    fn moved_volume(names: [&str; 3], is_in_use: bool) -> State {
        let mut old = ballast_shape::samples::<format7::State>().remove(0);
        (old.gateways, old.catalogue, old.awaited, old.forest) = Default::default();
        let lane = |number| by_name(&GatewayId { number, lane: 0 }).unwrap();
        for (number, name) in (1..).zip(names) {
            old.gateways.entry(lane(number)).or_default().name = name.into();
        }
        let id = by_name(&VolumeId(1)).unwrap();
        old.catalogue.ids.insert("disk".into(), id);
        let volume = old.catalogue.volumes.entry(id).or_default();
        (volume.name, volume.revision, volume.takers) = ("disk".into(), 7, [(1, 3), (2, 7)].into());
        if is_in_use {
            old.awaited.names.insert("disk".into(), [(lane(2), 0)].into());
        }
        convert(&old)
    }

    #[test]
    fn a_former_writer_is_barred_only_from_a_volume_that_is_in_use_elsewhere() {
        let barred = |state: State| [1, 2, 3].map(|it| state.check_unbarred("disk", it).is_err());
        assert_eq!(barred(moved_volume(NAMES, true)), [true, false, false]);
        assert_eq!(barred(moved_volume(["rejoined", "rejoined", "g3"], true)), [false; 3]);
        assert_eq!(barred(moved_volume(NAMES, false)), [false; 3]);
    }

    #[test]
    fn a_grant_says_when_another_gateway_last_wrote_whether_before_the_conversion_or_after() {
        let (mut state, volume) = (moved_volume(NAMES, false), VolumeId(1));
        let grant = |state: &State, lane, life| {
            state.grant(lane, life, volume, state.catalogue.get(volume).unwrap())
        };
        let lanes = [1, 2, 3].map(|number| GatewayId { number, lane: 0 });
        let taken_at = |state: &State| lanes.map(|it| grant(state, it, Incarnation(1)).taken_at);
        assert_eq!(taken_at(&state), [7, 3, 7]);

        let (lane, life) = (lanes[2], Incarnation(1));
        Arc::make_mut(&mut state.map).gateways.insert(lane, life);
        let attach = GatewayCommand::Attach { volume, token: 1, resumes: None, attachment: None };
        state.command_gateway(lane, life, attach);
        assert_eq!(taken_at(&state), [7, 3, 7], "a reader replaces nobody");
        assert!(!grant(&state, lane, life).doors[0].may_write);
        state.command_doors(volume, DoorCommand::Write { lane, life, door: 0 });
        assert!(grant(&state, lane, life).doors[0].may_write);
        assert_eq!(taken_at(&state), [u64::MAX; 3]);
    }

    #[test]
    fn an_import_replaces_every_guest_that_has_waited_since_the_conversion() {
        let mut state = moved_volume(NAMES, false);
        state.set_import(VolumeId(1), None);
        assert!(state.catalogue.get(VolumeId(1)).unwrap().taken_at(2) > 7);
    }

    #[test]
    fn in_format_9_a_volume_that_had_moved_is_written_elsewhere_only_once_its_guests_are_forgotten()
    {
        let mut state = moved_volume(NAMES, false);
        let writers = |state: &State| {
            let volume = state.catalogue.get(VolumeId(1)).unwrap();
            [1, 2, 3].map(|it| !state.is_doubted(volume, it, 0))
        };
        state.raise_format(ballast_map::Format::NINE);
        assert_eq!(writers(&state), [false, true, false]);
        state.forget_guests("disk").unwrap();
        assert_eq!(writers(&state), [true; 3]);
    }
}
