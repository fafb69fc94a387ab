//! Applies a log that may have begun in format 7.
//!
//! The new program runs Raft over the log as it finds it, so Raft alone decides which old entries
//! count. Those are applied to the old state by the old rules. The first entry of a later format
//! converts that state, so every monitor does it at the same place in the log. Only a quorum of new
//! monitors can elect a leader to propose it, and no old entry can follow it, since the old program
//! does not start on a disk that has it.

use ballast_format7 as format7;
use ballast_map::{Delta, Format};
use ballast_wire::frame::Encoded;
use bytes::Bytes;

use crate::StoredError;
use crate::durable::{decode_any, decode_record, encode_as, encode_record, is_frozen};
use crate::state::{Proposal, State, convert};

/// Stands beside the [`State`] that it is given.
#[derive(Default)]
pub struct Applier {
    /// The true state, until it is converted. Meanwhile the other is only a view of it.
    old: Option<Box<format7::State>>,
    is_view_behind: bool,
}

/// What an entry has done to the state.
pub enum Applied {
    /// It has replaced it.
    Conversion,
    /// It may have changed the map.
    Step(Option<Delta>),
}

impl Encoded for Proposal {}

/// A snapshot or a backup, in the format that the state itself names.
pub fn encode_state(state: &State) -> Bytes {
    encode_record(state.map.settings.format, state)
}

/// A backup of any format that can be read.
pub fn decode_backup(record: &[u8]) -> Result<State, StoredError> {
    if is_frozen(record) { Ok(convert(&decode_any(record)?)) } else { decode_record(record) }
}

impl Applier {
    /// Until then nobody may lead, and the entry to propose is an empty [`Proposal`].
    pub fn is_converted(&self) -> bool {
        self.old.is_none()
    }

    pub fn load(&mut self, state: &mut State, snapshot: &[u8]) {
        const CHECKED: &str = "a snapshot is checked as it arrives";
        self.old = is_frozen(snapshot).then(|| decode_any(snapshot).expect(CHECKED));
        self.is_view_behind = self.old.is_some();
        if self.old.is_none() {
            *state = decode_record(snapshot).expect(CHECKED);
        }
    }

    pub fn apply(&mut self, state: &mut State, entry: &[u8]) -> Applied {
        const CHECKED: &str = "an entry is checked as it arrives";
        if let Some(old) = self.old.as_mut().filter(|_| is_frozen(entry)) {
            old.apply(decode_any(entry).expect(CHECKED));
            self.is_view_behind = true;
            return Applied::Step(None);
        }
        let proposal: Proposal = decode_record(entry).expect(CHECKED);
        self.update_view(state);
        if self.old.take().is_none() {
            return Applied::Step(state.apply(proposal));
        }
        state.complete_conversion(proposal.unix_ms);
        Applied::Conversion
    }

    /// A monitor needs to know the other monitors, and who is revoked, before it can convert. This
    /// takes as long as the conversion, so it is called once for many entries.
    pub fn update_view(&mut self, state: &mut State) {
        if let Some(old) = self.old.as_ref().filter(|_| std::mem::take(&mut self.is_view_behind)) {
            *state = convert(old);
        }
    }

    /// The snapshot of all that has been applied.
    pub fn encode(&self, state: &State) -> Bytes {
        self.old.as_ref().map_or_else(|| encode_state(state), |old| encode_as(Format::FROZEN, old))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use format7::state::Command;

    use super::*;
    use crate::admin::{Error, Key, Order};
    use crate::state::{Fate, by_name};

    /// The snapshot and the entries of each log that the frozen crate's own test describes.
    fn recorded_logs() -> impl Iterator<Item = (format7::State, Vec<format7::Proposal>)> {
        fn take<T: serde::de::DeserializeOwned>(bytes: &mut &[u8], after: usize) -> T {
            let len = u32::from_le_bytes(bytes.split_off(..4).unwrap().try_into().unwrap());
            postcard::from_bytes(bytes.split_off(..len as usize + after).unwrap()).unwrap()
        }
        let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../format7/tests/logs"));
        files.unwrap().map(|file| {
            let mut log = &fs::read(file.unwrap().path()).unwrap()[..];
            let snapshot = take(&mut log, 0);
            (
                snapshot,
                std::iter::from_fn(|| (!log.is_empty()).then(|| take(&mut log, 4))).collect(),
            )
        })
    }

    fn converted(snapshot: &[u8], entries: &[format7::Proposal]) -> State {
        let (mut applier, mut state) = (Applier::default(), State::default());
        applier.load(&mut state, snapshot);
        for entry in entries {
            applier.apply(&mut state, &encode_as(Format::FROZEN, entry));
        }
        assert!(!applier.is_converted());
        let outcome =
            applier.apply(&mut state, &encode_record(Format::OLDEST, &Proposal::default()));
        assert!(matches!(outcome, Applied::Conversion) && applier.is_converted());
        state
    }

    /// Monitors fold their logs at different entries, and look at the view at different times.
    #[test]
    fn a_log_converts_to_one_state_wherever_it_was_folded() {
        for (mut old, entries) in recorded_logs() {
            let snapshot = encode_as(Format::FROZEN, &old);
            let expected = encode_state(&converted(&snapshot, &entries));
            let (mut applier, mut view) = (Applier::default(), State::default());
            applier.load(&mut view, &snapshot);
            for (at, entry) in entries.iter().enumerate() {
                old.apply(entry.clone());
                applier.apply(&mut view, &encode_as(Format::FROZEN, entry));
                applier.update_view(&mut view);
                let folded = applier.encode(&view);
                assert!(folded == encode_as(Format::FROZEN, &old));
                if at % 16 == 0 {
                    assert!(encode_state(&converted(&folded, &entries[at + 1..])) == expected);
                }
            }
            applier.apply(&mut view, &encode_record(Format::OLDEST, &Proposal::default()));
            assert!(applier.encode(&view) == expected);
        }
    }

    /// Only a member of the old acting set is sure to hold every acknowledged write.
    #[test]
    fn a_conversion_changes_no_group_and_takes_one_epoch() {
        for (mut old, entries) in recorded_logs() {
            for entry in entries {
                old.apply(entry);
                let new = converted(&encode_as(Format::FROZEN, &old), &[]);
                assert!(new.map.groups == by_name::<Vec<_>>(&old.map.groups).unwrap());
                assert_eq!(new.map.epoch.0, old.map.epoch.0 + 1);
                assert_eq!(new.reach().stamp_before, old.stamps.kept.back().copied().unwrap_or(0));
            }
        }
    }

    #[test]
    fn an_order_that_format_7_took_is_known_again_when_it_is_retried() {
        let mut retried = 0;
        for (old, entries) in recorded_logs() {
            let state = converted(&encode_as(Format::FROZEN, &old), &entries);
            for command in entries.iter().flat_map(|entry| &entry.commands) {
                let Command::Order(key, order) = command else { continue };
                let fate = state.answers.fate_of(0, Key(key.0), &by_name::<Order>(order).unwrap());
                assert_ne!(fate, Fate::Answered(Box::new(Err(Error::key_reused()))), "{order:?}");
                retried += usize::from(fate != Fate::New);
            }
        }
        assert!(retried > 50);
    }
}
