//! No restore allows a write that the true state refused.

use ballast_wire::control::AttachError;

use super::attachments::{attach, detach, open};
use super::*;
use crate::admin::{AttachMode, Enrolment, Setting};
use crate::state::access::bars::Changer;
use crate::state::{Role, Volume};

fn cluster() -> State {
    let mut state = super::cluster();
    give(&mut state, [Order::RaiseFormat { format: Format::NINE, without: Vec::new() }]);
    state
}

fn volume<'a>(state: &'a State, name: &str) -> &'a Volume {
    state.catalogue.find(name).unwrap().1
}

fn create(names: impl IntoIterator<Item = impl ToString>) -> Order {
    let new = |name: String| NewVolume { name, size: 1 << 20, shared: false };
    Order::CreateVolumes(names.into_iter().map(|name| new(name.to_string())).collect())
}

fn rename(old: &str, new: &str) -> Order {
    change(old, VolumeOrder::Rename(new.into()))
}

/// A client of gateway 1 writes by the bare name.
fn write(state: &mut State, name: &str) {
    state.step.epoch = state.map.epoch.next();
    state.check_unbarred(name, 1).unwrap();
    state.bar_losers(name, Changer::Bare(1));
}

fn is_barred_elsewhere(state: &State, name: &str) -> bool {
    state.check_unbarred(name, 2).is_err()
}

#[test]
fn a_bar_that_came_of_a_doubt_outlasts_the_next_restore() {
    let mut backup = cluster();
    let (gateway, name) = (ballast_map::GatewayId { number: 1, lane: 0 }, "g1".into());
    let (nonce, version, machine_boot) = Default::default();
    let commands = vec![Command::BootGateway { gateway, nonce, name, version, machine_boot }];
    backup.apply(Proposal { unix_ms: 0, commands });
    let (mut state, _) = restore(backup.clone(), &backup).unwrap();
    let later = state.clone();
    write(&mut state, "a");
    for backup in [backup, later] {
        let (again, _) = restore(backup, &state).unwrap();
        assert_eq!(["a", "b"].map(|name| is_barred_elsewhere(&again, name)), [true, false]);
        assert_eq!(again.check_unbarred("a", 1), Ok(()));
    }
}

#[test]
fn a_volume_that_gets_its_lost_name_back_keeps_its_doubt_and_its_attachment() {
    let (backup, mut state) = (cluster(), cluster());
    give(&mut state, [rename("a", "db"), rename("b", "held")]);
    let export = attach(&mut state, "held", "vm");
    let (mut state, aside) = restore(backup, &state).unwrap();
    give(&mut state, [rename(&aside[0], "db"), rename(&aside[1], "held")]);
    assert!(!is_barred_elsewhere(&state, "db"));
    write(&mut state, "db");
    assert!(is_barred_elsewhere(&state, "db"));
    give(&mut state, [rename("held", "once-more")]);
    assert_eq!(open(&state, &export), Ok(()));
}

#[test]
fn no_client_of_a_lost_volume_gets_into_its_namesake() {
    let (backup, mut state) = (cluster(), cluster());
    give(&mut state, [create(["lost"])]);
    let (mut state, _) = restore(backup, &state).unwrap();
    give(&mut state, [create(["lost", "new"])]);
    write(&mut state, "new");
    assert_eq!(["lost", "new"].map(|name| is_barred_elsewhere(&state, name)), [true, false]);
    give(&mut state, [change("lost", VolumeOrder::ForgetGuests)]);
    write(&mut state, "lost");
}

#[test]
fn every_new_name_is_doubted_if_the_lost_ones_were_too_many_to_list() {
    let (backup, mut state) = (cluster(), cluster());
    give(&mut state, [create(0..100)]);
    let (mut state, _) = restore(backup, &state).unwrap();
    for (name, is_doubted) in [("1", true), ("2", false)] {
        give(&mut state, [create([name])]);
        write(&mut state, name);
        assert_eq!(is_barred_elsewhere(&state, name), is_doubted);
        give(&mut state, [change("*", VolumeOrder::ForgetGuests)]);
    }
}

#[test]
fn a_restore_gives_back_no_right_that_was_taken_away() {
    let mut state = cluster();
    let allow = |host: &str| change("a", VolumeOrder::AllowHost(host.into()));
    give(&mut state, [allow("nqn.kept"), allow("nqn.gone"), change("a", VolumeOrder::Share(true))]);
    give(&mut state, [Order::Set(Setting::TrustDisks(true))]);
    let backup = state.clone();
    give(
        &mut state,
        [
            change("a", VolumeOrder::Share(false)),
            change("b", VolumeOrder::Share(true)),
            change("a", VolumeOrder::DisallowHost("nqn.gone".into())),
            change("a", VolumeOrder::Grant(Some(vec!["g1".into()]))),
            Order::Revoke { serial: 7 },
            Order::Set(Setting::TrustDisks(false)),
        ],
    );
    for _ in 0..2 {
        state = restore(backup.clone(), &state).unwrap().0;
        let [a, b] = ["a", "b"].map(|name| volume(&state, name));
        assert!(!a.is_shared() && b.is_shared());
        assert!(!a.is_granted_to("g2") && b.is_granted_to("g2"));
        assert_eq!(a.hosts, ["nqn.kept"]);
        assert!(state.is_revoked(7) && !state.policy.trust_disks);
    }
}

#[test]
fn a_target_that_was_refused_inherits_nothing_after_a_restore() {
    let mut state = cluster();
    attach(&mut state, "a", "source");
    let before = state.clone();
    let (holder, mode) = ("target".into(), AttachMode::Migrating);
    give(&mut state, [change("a", VolumeOrder::Attach { holder, mode })]);
    let (during, export) = (state.clone(), attach(&mut state, "a", "target"));
    let number = volume(&state, "a").attachments.numbers(|it| !it.is_owner())[0];
    state.set_role(VolumeId(1), number, Role::Refused);
    for backup in [before, during] {
        let (mut state, _) = restore(backup, &state).unwrap();
        assert_eq!(open(&state, &export), Err(AttachError::Suspended));
        give(&mut state, [change("a", VolumeOrder::Confirm(None))]);
        detach(&mut state, "a", "source");
        assert!(volume(&state, "a").attachments.owner().is_none());
    }
}

#[test]
fn an_nvme_host_keeps_an_attachment_that_is_later_than_the_backup() {
    let (backup, mut state) = (cluster(), cluster());
    let export = attach(&mut state, "a", "nqn.own");
    let (state, _) = restore(backup, &state).unwrap();
    let a = volume(&state, "a");
    let number = a.attachments.numbers(|_| true).pop();
    assert!(state.allows_host(a, number, "nqn.own") && !state.allows_host(a, number, "nqn.other"));
    assert_eq!(state.export_for_host(a, 1, "nqn.own"), Some(export));
}

#[test]
fn a_node_that_has_joined_again_since_the_backup_is_on_record_with_its_certificate() {
    let mut backup = cluster();
    let role = crate::admin::Role::Node;
    give(
        &mut backup,
        [Order::Enrol(Enrolment { join: None, role, name: "n200000".into(), serial: 8 })],
    );
    let mut state = backup.clone();
    boot(&mut state, NodeId(200_000), Mark::default());
    let mut inventories = inventories(&state);
    inventories[3].serial = Some(9);
    let (mut state, _) = restore_from(backup, &inventories, RestoreOptions::default()).unwrap();
    assert_eq!(state.unstarted_nodes(), [""; 0]);
    state.revoke_removed_node("n200000");
    assert!(state.is_revoked(9));
}

#[test]
#[should_panic = "known issue tools4-4b"]
fn a_gateway_that_was_revoked_since_the_backup_can_be_reinstated() {
    let mut backup = cluster();
    let role = crate::admin::Role::Gateway;
    give(&mut backup, [Order::Enrol(Enrolment { join: None, role, name: "g".into(), serial: 8 })]);
    let mut state = backup.clone();
    give(&mut state, [Order::RevokeHolder { name: "g".into() }]);
    assert_eq!(state.to_reinstate("g", None), Ok(8));
    let (state, _) = restore(backup, &state).unwrap();
    assert!(state.is_revoked(8));
    assert_eq!(state.to_reinstate("g", None), Ok(8), "known issue tools4-4b");
}

#[test]
fn the_inventory_of_a_node_that_the_backup_has_removed_is_refused_by_name() {
    let mut state = cluster();
    boot(&mut state, NodeId(3), Mark::default());
    let mut backup = cluster();
    backup.removed.insert(NodeId(3));
    assert!(matches!(restore(backup, &state), Err(RestoreError::Removed(name)) if name == "n3"));
}
