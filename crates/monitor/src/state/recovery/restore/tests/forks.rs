//! Backups of a history that the nodes have not followed.

use super::*;
use crate::applier::encode_state;
use crate::{BetterBackup, check_replacement};

/// As monitors do that have gone back, and have yet to hear a node.
fn gain_epochs(state: &mut State) {
    (0..5).for_each(|_| give(state, [Order::Scrub]));
}

fn size_of(state: &State, name: &str) -> u64 {
    state.catalogue.find(name).unwrap().1.size
}

#[test]
fn a_restore_makes_the_changes_whose_epochs_its_backup_has_used_for_others() {
    let (mut fork, mut state) = (cluster(), cluster());
    give(&mut state, [change("a", VolumeOrder::Resize(2 << 20))]);
    gain_epochs(&mut fork);
    for _ in 0..2 {
        state = restore(fork.clone(), &state).unwrap().0;
        assert_eq!(size_of(&state, "a"), 2 << 20);
    }
}

#[test]
fn and_those_that_a_restore_which_was_given_up_has_leapt_over() {
    let mut state = cluster();
    let (given_up, _) = restore(state.clone(), &state).unwrap();
    give(&mut state, [change("a", VolumeOrder::Resize(2 << 20))]);
    assert_eq!(size_of(&restore(given_up, &state).unwrap().0, "a"), 2 << 20);
}

#[test]
fn but_none_that_an_earlier_restore_has_gone_on_without() {
    let (backup, mut abandoned) = (cluster(), cluster());
    give(&mut abandoned, [change("a", VolumeOrder::Delete)]);
    let (state, _) = restore(backup.clone(), &backup).unwrap();
    let mut inventories = inventories(&state);
    inventories[2].rewrites.merge(&abandoned.map.rewrites);
    let (restored, _) = restore_from(state, &inventories, RestoreOptions::default()).unwrap();
    assert!(restored.catalogue.find("a").is_ok());
}

#[test]
fn a_backup_replaces_only_one_that_it_follows_from() {
    let (first, mut second, mut fork) = (cluster(), cluster(), cluster());
    give(&mut second, [snapshot("a", "s", SnapshotOrder::Create)]);
    gain_epochs(&mut fork);
    let [from_first, from_second] =
        [&first, &second].map(|backup| restore(backup.clone(), &second).unwrap().0);
    let check = |old, new| check_replacement(&encode_state(old), &encode_state(new));
    for new in [&second, &fork, &from_first, &from_second] {
        assert_eq!(check(&first, new), Ok(()));
    }
    assert_eq!(check(&second, &from_second), Ok(()));
    for new in [&fork, &from_first] {
        assert_eq!(check(&second, new), Err(BetterBackup::OtherHistory));
    }
}

#[test]
fn a_node_that_was_on_leave_in_the_backup_can_be_forgotten() {
    let mut backup = cluster();
    backup.change(Change::Leave(NodeId(2)));
    backup.change(Change::Unsteady(NodeId(2), true));
    let options = RestoreOptions { forget_missing: true, ..RestoreOptions::default() };
    let (mut state, _) = restore_from(backup.clone(), &inventories(&backup)[..2], options).unwrap();
    state.apply(Proposal { unix_ms: 1 << 40, commands: vec![Command::Calm] });
    assert!(!state.map.is_lagging(NodeId(2)) && state.nodes.len() == 2);
}

#[test]
fn a_volume_whose_import_may_have_ended_unheard_is_set_aside_and_opens() {
    let mut state = cluster();
    let import = |step| Order::Import { volume: "c".into(), token: 7, step };
    give(&mut state, [import(ImportStep::Create { size: 512 })]);
    let backup = state.clone();
    give(&mut state, [import(ImportStep::Finish(None))]);
    for _ in 0..MAX_REWRITES {
        let brief = NewVolume { name: "brief".into(), size: 512, shared: false };
        give(&mut state, [Order::CreateVolumes(vec![brief]), change("brief", VolumeOrder::Delete)]);
    }
    let options = RestoreOptions { risk_wrong_data: true, ..RestoreOptions::default() };
    let (state, names) = restore_with(backup, &state, options).unwrap();
    assert_eq!(names, ["c.unchecked-import-3"]);
    assert_eq!(state.catalogue.find(&names[0]).unwrap().1.admits(None), Ok(()));
}
