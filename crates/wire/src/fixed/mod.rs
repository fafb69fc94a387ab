//! The encoding of the heads that every request sends: numbers at their full width, lowest byte first.
//!
//! A variant's number and an option's presence take one byte, and a length four. Nothing else is added.
//! So a head compiles to a row of loads or stores, where numbers of varying length take a loop each.
//! It is about twice as long, which is nothing beside a block. See `journal/request-path.md`.

mod read;
mod write;

use std::fmt::Display;

pub(crate) use read::take;
pub(crate) use write::append;

/// It says no more, so that a result is no larger than its value.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the bytes are not a value of this type")]
pub(crate) struct Malformed;

impl serde::ser::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

impl serde::de::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

type Result<T> = std::result::Result<T, Malformed>;

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Sample {
        Unit,
        Wrapped(Option<u16>),
        Pair(bool, f32),
        Fields { name: String, map: BTreeMap<u8, i64> },
    }

    #[test]
    fn a_value_is_read_back_whole_or_not_at_all() {
        let fields = Sample::Fields { name: "é".into(), map: [(1, -1)].into() };
        let value = vec![Sample::Unit, Sample::Wrapped(Some(258)), Sample::Pair(true, 0.5), fields];
        let mut bytes = Vec::new();
        append(&value, &mut bytes);
        assert_eq!(bytes[..9], [4, 0, 0, 0, 0, 1, 1, 2, 1]);
        for len in 0..bytes.len() {
            assert_eq!(take::<Vec<Sample>>(&mut &bytes[..len]), Err(Malformed));
        }
        let mut rest = &bytes[..];
        assert_eq!((take(&mut rest), rest), (Ok(value), &[][..]));
    }

    #[test]
    fn unknown_variants_and_lengths_beyond_the_input_are_refused() {
        assert_eq!(take::<Sample>(&mut &[4][..]), Err(Malformed));
        assert_eq!(take::<bool>(&mut &[2][..]), Err(Malformed));
        assert_eq!(take::<Option<u8>>(&mut &[2, 0][..]), Err(Malformed));
        assert_eq!(take::<Vec<()>>(&mut &[255; 4][..]), Err(Malformed));
    }
}
