//! Applies a log that may have begun in format 7.
//!
//! The new program runs Raft over the log as it finds it, so Raft alone decides which old entries
//! count. Those are applied to the old state by the old rules. The first entry of a later format
//! converts that state, so every monitor does it at the same place in the log. Only a quorum of new
//! monitors can elect a leader to propose it, and no old entry can follow it, since the old program
//! does not start on a disk that has it.

use ballast_format7 as format7;
use ballast_map::{Delta, Format};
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
        self.old.as_ref().map_or_else(|| encode_record(state), |old| encode_as(Format::FROZEN, old))
    }
}
