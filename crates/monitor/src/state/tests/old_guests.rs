//! Who may write a volume that has come from format 7.

use std::sync::Arc;

use ballast_format7 as format7;
use ballast_format7::state::Holder;
use ballast_map::{Format, GatewayId, Incarnation, VolumeId};

use crate::applier::tests::by_name;
use crate::applier::{decode_backup, view_backup};
use crate::durable::encode_as;
use crate::state::access::bars::Changer;
use crate::state::{DoorCommand, GatewayCommand, State};

fn convert(old: &format7::State) -> State {
    view_backup(&encode_as(Format::FROZEN, old)).unwrap()
}

#[test]
fn awaited_names_and_open_volumes_have_clients_that_can_be_lost() {
    let mut old = ballast_shape::samples::<format7::State>().remove(0);
    (old.gateways, old.catalogue, old.awaited) = Default::default();
    let (lane, life) = (GatewayId { number: 1, lane: 0 }, Incarnation(1));
    let old_lane = by_name(&lane);
    Arc::make_mut(&mut old.map).gateways.insert(old_lane, by_name(&life));
    let gateway = old.gateways.entry(old_lane).or_default();
    gateway.name = "g1".into();
    for (id, name) in (1..).map(VolumeId).zip(["awaited", "open", "closed"]) {
        let id = by_name(&id);
        old.catalogue.ids.insert(name.into(), id);
        let volume = old.catalogue.volumes.entry(id).or_default();
        volume.name = name.into();
        if name == "open" {
            let (incarnation, accepted) = (by_name(&life), true);
            let holder =
                Holder { incarnation, token: 1, heeded: 0, accepted, deserted: 0, took_at: None };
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
fn moved_in_format_7(names: [&str; 3], is_in_use: bool) -> format7::State {
    let mut old = ballast_shape::samples::<format7::State>().remove(0);
    (old.gateways, old.catalogue, old.awaited, old.forest) = Default::default();
    let lane = |number| by_name(&GatewayId { number, lane: 0 });
    for (number, name) in (1..).zip(names) {
        old.gateways.entry(lane(number)).or_default().name = name.into();
    }
    let id = by_name(&VolumeId(1));
    old.catalogue.ids.insert("disk".into(), id);
    let volume = old.catalogue.volumes.entry(id).or_default();
    (volume.name, volume.revision, volume.takers) = ("disk".into(), 7, [(1, 3), (2, 7)].into());
    if is_in_use {
        old.awaited.names.insert("disk".into(), [(lane(2), 0)].into());
    }
    old
}

fn moved_volume(names: [&str; 3], is_in_use: bool) -> State {
    convert(&moved_in_format_7(names, is_in_use))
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
fn a_volume_that_had_moved_is_written_elsewhere_only_once_its_guests_are_forgotten() {
    let backup = encode_as(Format::FROZEN, &moved_in_format_7(NAMES, false));
    let mut state = decode_backup(&backup).unwrap();
    let writers = |state: &State| {
        let volume = state.catalogue.get(VolumeId(1)).unwrap();
        [1, 2, 3].map(|it| !state.is_doubted(volume, it, 0))
    };
    assert_eq!(writers(&state), [false, true, false]);
    state.forget_guests("disk").unwrap();
    assert_eq!(writers(&state), [true; 3]);
}
