//! The monitors' state as formats 7 and 8 stored it, and its way to format 9.
//!
//! **Nothing here may ever change.** A monitor that stopped has entries after its snapshot, and nodes
//! have acted on the maps that those led to. Any other rules could make another map of the same epoch.
//!
//! This is release 0.4's code, less all that applying an entry does not need. It has format 9's rules
//! too, because the entry that raises the format is finished by those. It shares no type with the rest
//! of the program: only bytes pass, each with the number of its format.

#![deny(clippy::disallowed_methods)]

mod admin;
mod judgement;
mod map;
mod state;
mod wire;

use std::sync::Arc;

use ballast_format7 as format7;
use serde::Serialize;

use crate::admin::Order;
use crate::map::Format;
use crate::state::{Command, Proposal, State, by_name, convert, short_hash};
use crate::wire::frame::Encoded;

/// A state that has yet to reach format 9, or has only just done so.
#[derive(Clone)]
pub struct OldState(Stage);

#[derive(Clone)]
enum Stage {
    Seven(Box<format7::State>),
    Eight(Box<State>),
}

/// The bytes are not what their format stores.
#[derive(Debug, thiserror::Error)]
#[error("the record is not one of format 7 or 8")]
pub struct Malformed;

impl OldState {
    /// Reads a snapshot or a backup.
    pub fn load(format: u8, snapshot: &[u8]) -> Result<Self, Malformed> {
        Ok(Self(match format {
            7 => Stage::Seven(read(snapshot)?),
            8 => Stage::Eight(read(snapshot)?),
            _ => return Err(Malformed),
        }))
    }

    /// Applies an entry of the log. The first one of format 8 only converts a state of format 7.
    pub fn apply(&mut self, format: u8, entry: &[u8]) -> Result<(), Malformed> {
        match (&mut self.0, format) {
            (Stage::Seven(state), 7) => _ = state.apply(read(entry)?),
            (Stage::Seven(old), 8) => {
                let mut state = convert(old);
                state.complete_conversion(read::<Proposal>(entry)?.unix_ms);
                self.0 = Stage::Eight(state.into());
            }
            (Stage::Eight(state), 8) => _ = state.apply(read(entry)?),
            _ => return Err(Malformed),
        }
        Ok(())
    }

    /// The format that it has reached.
    pub fn format(&self) -> u8 {
        match &self.0 {
            Stage::Seven(_) => 7,
            Stage::Eight(state) => state.map.settings.format.0,
        }
    }

    /// Its snapshot, in [that format](Self::format).
    pub fn write(&self, out: &mut Vec<u8>) {
        match &self.0 {
            Stage::Seven(state) => wire::frame::serialize(state, out),
            Stage::Eight(state) => state.write(state.map.settings.format, out),
        }
    }

    /// The entry, in format 8, that takes it to the next format. It is one that release 0.4 could have
    /// proposed, so that any monitor of that release which is left makes the same of it.
    pub fn write_next_step(&self, unix_ms: u64, out: &mut Vec<u8>) {
        let commands = match &self.0 {
            Stage::Seven(_) => Vec::new(),
            Stage::Eight(state) => {
                let order = Order::RaiseFormat { format: Format::NINE, without: Vec::new() };
                vec![Command::Order(state.fresh_key(unix_ms), order, None)]
            }
        };
        wire::frame::serialize(&Proposal { unix_ms, commands }, out);
    }

    /// A snapshot of format 9 that has all the same facts. It is only to be looked at, since nothing has
    /// been brought into line with that format's rules.
    pub fn view(&self) -> Vec<u8> {
        self.in_format_9(|state| Arc::make_mut(&mut state.map).settings.format = Format::NINE)
    }

    /// A snapshot of format 9 from which a restore can begin. It keeps the backup's epoch, and the number 8
    /// as its format, since the nodes' lists of what it has missed may lack what format 9 adds.
    pub fn to_restore(&self) -> Vec<u8> {
        self.in_format_9(State::raise_in_place)
    }

    fn in_format_9(&self, raise: impl FnOnce(&mut State)) -> Vec<u8> {
        let mut state = match &self.0 {
            Stage::Seven(old) => convert(old),
            Stage::Eight(state) => State::clone(state),
        };
        raise(&mut state);
        let mut bytes = Vec::new();
        state.write(Format::NINE, &mut bytes);
        bytes
    }
}

/// What format 7 remembered of an order, which may be retried after the conversion.
pub fn digest_in_format_7(order: &impl Serialize) -> Option<[u8; 8]> {
    by_name::<format7::admin::Order>(order).ok().map(|old| short_hash(&old))
}

fn read<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}
