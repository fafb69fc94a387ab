//! Fails if anything in this crate, or in a library beneath it, has changed what it does.

use std::process::Command;

use ballast_format8::OldState;
use sha2::{Digest, Sha256};

/// A record is its format, a checksum, and then its body.
const HEADER: usize = 9;

/// A snapshot, and then entries, each with the first bytes of the SHA-256 of the snapshot that it led to.
type Log = (Vec<u8>, Vec<(Vec<u8>, [u8; 4])>);

fn read<T: serde::de::DeserializeOwned>(name: &str) -> Vec<T> {
    let path = format!("{}/tests/{name}", env!("CARGO_MANIFEST_DIR"));
    postcard::from_bytes(&Command::new("xzcat").arg(path).output().unwrap().stdout).unwrap()
}

fn record_of(state: &OldState) -> Vec<u8> {
    let mut body = Vec::new();
    state.write(&mut body);
    let sum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &body);
    [&[state.format()][..], &sum.to_le_bytes(), &body].concat()
}

/// Release 0.3 wrote `logs.xz`, which is never recorded again.
#[test]
fn each_recorded_entry_leads_to_the_state_that_release_0_3_made_of_it() {
    let mut count = 0;
    for (number, (snapshot, entries)) in (0..).zip(read::<Log>("logs.xz")) {
        let mut state = OldState::load(8, &snapshot[HEADER..]).unwrap();
        assert!(record_of(&state) == snapshot, "the snapshot of log {number} has changed");
        for (at, (entry, digest)) in entries.into_iter().enumerate() {
            state.apply(8, &entry[HEADER..]).unwrap();
            let made = Sha256::digest(record_of(&state));
            assert!(made.starts_with(&digest), "log {number} differs at entry {at}");
            count += 1;
        }
    }
    assert!(count > 25_000);
}

/// For each of those logs, `raises.xz` has its last entry with `upgrade finish` among the commands.
#[test]
fn an_entry_that_raises_the_format_leads_to_the_state_that_release_0_4_made_of_it() {
    let (logs, raises) = (read::<Log>("logs.xz"), read::<(Vec<u8>, [u8; 4])>("raises.xz"));
    assert_eq!(logs.len(), raises.len());
    let mut raised = 0;
    for (number, ((snapshot, mut entries), last)) in logs.into_iter().zip(raises).enumerate() {
        let (mut state, digest) = (OldState::load(8, &snapshot[HEADER..]).unwrap(), last.1);
        *entries.last_mut().unwrap() = last;
        entries.iter().for_each(|(entry, _)| state.apply(8, &entry[HEADER..]).unwrap());
        assert!(Sha256::digest(record_of(&state)).starts_with(&digest), "log {number} differs");
        raised += usize::from(state.format() == 9);
    }
    assert!(raised > 500, "{raised}");
}
