//! Fails if anything in this crate, or in a library beneath it, has changed what it does.

use std::fs;

use ballast_format7::{Proposal, State};
use ballast_shape::Shape;
use sha2::{Digest, Sha256};

#[test]
fn the_types_are_as_they_were() {
    Shape::assert_pinned::<State>(include_str!("state.shape"));
    Shape::assert_pinned::<Proposal>(include_str!("entry.shape"));
}

fn take<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let len = u32::from_le_bytes(bytes.split_off(..4).unwrap().try_into().unwrap());
    bytes.split_off(..len as usize).unwrap()
}

/// Each file in `logs/` is what a monitor of format 7 applied: a snapshot, and then entries, each
/// after its length. An entry is followed by four bytes of the SHA-256 of the state that it led to.
#[test]
fn each_recorded_entry_leads_to_the_state_that_format_7_made_of_it() {
    let mut entries = 0;
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/logs")).unwrap() {
        let path = file.unwrap().path();
        let mut log = &fs::read(&path).unwrap()[..];
        let snapshot = take(&mut log);
        let mut state: State = postcard::from_bytes(snapshot).unwrap();
        assert_eq!(postcard::to_stdvec(&state).unwrap(), snapshot);
        while !log.is_empty() {
            state.apply(postcard::from_bytes(take(&mut log)).unwrap());
            let made = Sha256::digest(postcard::to_stdvec(&state).unwrap());
            assert_eq!(&made[..4], log.split_off(..4).unwrap(), "{}", path.display());
            entries += 1;
        }
    }
    assert!(entries > 1000);
}
