//! Applies a log that may have begun in format 7 or 8.
//!
//! The new program runs Raft over the log as it finds it, so Raft alone decides which old entries
//! count. Those are applied to the old state by the old rules, in [`ballast_format8`]. A leader then
//! proposes the entries that raise it to format 9, so every monitor converts it at the same place in the
//! log. Only a quorum of new monitors can elect that leader.

use ballast_format8::OldState;
use ballast_map::{Delta, Format};
use ballast_wire::frame::Encoded;
use bytes::Bytes;

use crate::StoredError;
use crate::durable::{
    decode_body, decode_message, decode_record, encode_record, format_of, is_frozen, seal, unseal,
};
use crate::state::{Proposal, State};

/// That of the entries which convert an old state.
const EIGHT: Format = Format(8);

/// Stands beside the [`State`] that it is given.
#[derive(Default)]
pub struct Applier {
    /// The true state, until it is converted. Meanwhile the other is only a view of it.
    old: Option<OldState>,
    is_view_behind: bool,
    has_warned: bool,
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

/// A backup of any format that can be read, only to be looked at.
pub fn view_backup(record: &[u8]) -> Result<State, StoredError> {
    decode_state(record, OldState::view)
}

/// A backup of any format that can be read, ready for a restore.
pub fn decode_backup(record: &[u8]) -> Result<State, StoredError> {
    decode_state(record, OldState::to_restore)
}

fn decode_state(record: &[u8], raise: fn(&OldState) -> Vec<u8>) -> Result<State, StoredError> {
    match is_frozen(record) {
        true => decode_body(Format::NINE, &raise(&decode_old(record)?)),
        false => decode_record(record),
    }
}

fn decode_old(record: &[u8]) -> Result<OldState, StoredError> {
    OldState::load(format_of(record).0, unseal(record)?).map_err(|_| StoredError::Damaged)
}

impl Applier {
    /// Until then nobody may lead.
    pub fn is_converted(&self) -> bool {
        self.old.is_none()
    }

    /// What an elected monitor is to propose, until the state is converted.
    pub fn next_conversion(&self, unix_ms: u64) -> Option<Bytes> {
        self.old.as_ref().map(|old| seal(EIGHT, |out| old.write_next_step(unix_ms, out)))
    }

    /// Monitors of release 0.4 that still use format 8 must not elect this one. It would finish their
    /// upgrade unasked, and cut off any daemon of 0.3.
    pub fn shuns(&mut self, message: &[u8]) -> bool {
        let shuns = self.old.is_some() && is_frozen(message);
        if shuns && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("another monitor still uses format 8. {}", EIGHT.advice());
        }
        shuns
    }

    pub fn load(&mut self, state: &mut State, snapshot: &[u8]) {
        const CHECKED: &str = "a snapshot is checked as it arrives";
        self.old = is_frozen(snapshot).then(|| decode_old(snapshot).expect(CHECKED));
        self.is_view_behind = self.old.is_some();
        if self.old.is_none() {
            *state = decode_record(snapshot).expect(CHECKED);
            state.restless_groups();
        }
    }

    pub fn apply(&mut self, state: &mut State, entry: &[u8]) -> Applied {
        self.apply_unless(state, entry, |_, _| false).expect("nothing is put off")
    }

    /// Does nothing with a proposal that `is_put_off`.
    pub fn apply_unless(
        &mut self,
        state: &mut State,
        entry: &[u8],
        is_put_off: fn(&State, &Proposal) -> bool,
    ) -> Option<Applied> {
        const CHECKED: &str = "an entry is checked as it arrives";
        let Some(old) = &mut self.old else {
            // A leader may have proposed it in format 8, just behind the entry that ended that.
            let proposal = decode_message(entry).expect(CHECKED);
            return (!is_put_off(state, &proposal)).then(|| Applied::Step(state.apply(proposal)));
        };
        old.apply(format_of(entry).0, unseal(entry).expect(CHECKED)).expect(CHECKED);
        self.is_view_behind = true;
        if Format(old.format()) < Format::OLDEST {
            return Some(Applied::Step(None));
        }
        let snapshot = self.encode(state);
        self.load(state, &snapshot);
        Some(Applied::Conversion)
    }

    /// A monitor needs to know the other monitors, and who is revoked, before it can convert. This
    /// takes as long as the conversion, so it is called once for many entries.
    pub fn update_view(&mut self, state: &mut State) {
        if let Some(old) = self.old.as_ref().filter(|_| std::mem::take(&mut self.is_view_behind)) {
            *state = decode_body(Format::NINE, &old.view()).expect("format 9 is pinned");
        }
    }

    /// The snapshot of all that has been applied.
    pub fn encode(&self, state: &State) -> Bytes {
        match &self.old {
            Some(old) => seal(Format(old.format()), |out| old.write(out)),
            None => encode_state(state),
        }
    }
}

#[cfg(test)]
pub mod tests;
