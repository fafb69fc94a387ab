//! Fails if applying an entry in format 9 no longer does what it did in release 0.4.
//!
//! That release wrote `tests/format-9/logs.xz`, which is never recorded again. If this fails, keep the
//! old rule wherever `State::has_format_10` is false. The words of an event or a refusal count too.

use std::collections::BTreeSet;
use std::process::Command;

use bytes::Bytes;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::applier::encode_state;
use crate::durable::decode_record;
use crate::state::{Proposal, State};

const LOGS: &str = "tests/format-9/logs.xz";

#[derive(Deserialize)]
pub struct Log {
    pub snapshot: Bytes,
    /// Each with the first bytes of the SHA-256 of the snapshot that it led to.
    pub entries: Vec<(Bytes, [u8; 4])>,
}

pub fn recorded_logs(path: &str) -> Vec<Log> {
    let path = format!("{}/{path}", env!("CARGO_MANIFEST_DIR"));
    postcard::from_bytes(&Command::new("xzcat").arg(path).output().unwrap().stdout).unwrap()
}

#[test]
fn each_pinned_entry_leads_to_the_state_that_release_0_4_made_of_it() {
    let mut count = 0;
    for (number, log) in recorded_logs(LOGS).into_iter().enumerate() {
        let mut state: State = decode_record(&log.snapshot).unwrap();
        assert!(encode_state(&state) == log.snapshot, "the snapshot of log {number} has changed");
        for (at, (entry, digest)) in log.entries.into_iter().enumerate() {
            let entry: Proposal = decode_record(&entry).unwrap();
            state.apply(entry.clone());
            let made = Sha256::digest(encode_state(&state));
            assert!(made.starts_with(&digest), "log {number} differs at entry {at}: {entry:?}");
            count += 1;
        }
    }
    assert!(count > 19_000);
}

#[test]
fn the_logs_have_every_kind_of_command() {
    let entries = recorded_logs(LOGS).into_iter().flat_map(|log| log.entries);
    let text =
        String::from_iter(entries.map(|it| format!("{:?}", decode_record::<Proposal>(&it.0))));
    let plain = |word: &str| word.to_lowercase().replace(['_', '-'], "");
    let words = text.split(|it: char| !it.is_alphanumeric());
    let used =
        BTreeSet::from_iter(words.filter(|it| it.starts_with(char::is_uppercase)).map(plain));
    let pin = include_str!("../../shape/pins/9/entry.txt");
    let paths = Vec::from_iter(pin.lines().filter_map(|line| line.split_once(' ')));
    let is_enum = |path| paths.iter().any(|it| it.0 == path && it.1.ends_with("enum"));
    let variants = paths.iter().filter_map(|it| it.0.rsplit_once('/')).filter(|it| is_enum(it.0));
    // An address does not print its variant.
    let variants = variants.filter(|it| !["V4", "V6"].contains(&it.1));
    let unused = Vec::from_iter(variants.filter(|it| !used.contains(&plain(it.1))));
    assert!(unused.is_empty(), "{unused:?}");
}
