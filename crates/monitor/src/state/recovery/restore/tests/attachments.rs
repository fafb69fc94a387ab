//! No restore revives a token that has ended.

use ballast_map::MAX_ATTACHMENT_CHANGES;
use ballast_wire::control::{AttachError, split_token};

use super::*;
use crate::admin::{AttachMode, Error, Reply};

pub fn try_attach(state: &mut State, name: &str, holder: &str) -> Result<String, Error> {
    let attach = VolumeOrder::Attach { holder: holder.into(), mode: AttachMode::Plain };
    state.step.epoch = state.map.epoch.next();
    let Reply::Attached { export } = state.obey(change(name, attach))? else { panic!() };
    Ok(export)
}

pub fn attach(state: &mut State, name: &str, holder: &str) -> String {
    try_attach(state, name, holder).unwrap()
}

pub fn detach(state: &mut State, name: &str, holder: &str) {
    give(state, [change(name, VolumeOrder::Detach(Some(holder.into())))]);
}

pub fn open(state: &State, export: &str) -> Result<(), AttachError> {
    let (name, token) = split_token(export);
    state.attachment_for(state.catalogue.find(name).unwrap().1, 1, token).map(drop)
}

#[test]
fn a_restore_ends_and_makes_the_attachments_that_its_backup_missed() {
    let mut state = cluster();
    let [replaced, kept] = ["a", "b"].map(|name| attach(&mut state, name, "old"));
    let backup = state.clone();
    detach(&mut state, "a", "old");
    let (mut ended, mut standing) = (vec![replaced], attach(&mut state, "a", "new"));
    for _ in 0..2 {
        state = restore(backup.clone(), &state).unwrap().0;
        assert_eq!([open(&state, &kept), open(&state, &standing)], [Ok(()), Ok(())]);
        assert!(try_attach(&mut state, "a", "other").is_err());
        assert_eq!(attach(&mut state.clone(), "a", "new"), standing);
        detach(&mut state, "a", "new");
        ended.push(std::mem::replace(&mut standing, attach(&mut state, "a", "new")));
        assert!(ended.iter().all(|export| open(&state, export) == Err(AttachError::Ended)));
    }
}

#[test]
fn a_restore_that_cannot_vouch_for_an_attachment_suspends_it_until_it_is_confirmed() {
    let mut state = cluster();
    let new = |name: &str| NewVolume { name: name.into(), size: 1 << 20, shared: false };
    give(&mut state, [Order::CreateVolumes(vec![new("busy"), new("moved")])]);
    let [ended, kept, replaced] = ["a", "b", "moved"].map(|name| attach(&mut state, name, "old"));
    let backup = state.clone();
    ["a", "moved"].into_iter().for_each(|name| detach(&mut state, name, "old"));
    let forgotten = attach(&mut state, "a", "gone");
    detach(&mut state, "a", "gone");
    for _ in 0..MAX_REWRITES.max(MAX_ATTACHMENT_CHANGES) {
        attach(&mut state, "busy", "brief");
        detach(&mut state, "busy", "brief");
    }
    let recent = attach(&mut state, "moved", "new");

    let mut state = restore(backup, &state).expect("attachments push no other rewrite out").0;
    let [suspended, over] = [AttachError::Suspended, AttachError::Ended].map(Err);
    assert_eq!([open(&state, &ended), open(&state, &kept)], [suspended.clone(), suspended]);
    assert_eq!([open(&state, &replaced), open(&state, &recent)], [over.clone(), Ok(())]);
    assert!(state.with_suspended_attachments().eq(["a", "b"]));
    assert!(["old", "other"].iter().all(|holder| try_attach(&mut state, "a", holder).is_err()));

    give(&mut state, [change("b", VolumeOrder::Confirm(None))]);
    assert_eq!(open(&state, &kept), Ok(()));
    detach(&mut state, "a", "old");
    attach(&mut state, "a", "next");
    assert_eq!([open(&state, &ended), open(&state, &forgotten)], [over.clone(), over]);
}

#[test]
#[should_panic = "known issue k-81"]
fn an_attachment_that_the_backup_and_the_nodes_have_both_missed_does_not_count_as_ended() {
    let (backup, mut state) = (cluster(), cluster());
    let standing = attach(&mut state, "a", "vm");
    for _ in 0..MAX_ATTACHMENT_CHANGES {
        attach(&mut state, "b", "brief");
        detach(&mut state, "b", "brief");
    }
    let state = restore(backup, &state).unwrap().0;
    assert_ne!(open(&state, &standing), Err(AttachError::Ended), "known issue k-81");
}
