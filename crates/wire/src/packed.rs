//! The whole map, which is too large to encode again for each of those who are sent it.

use ballast_map::{Format, Map};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Steps;
use crate::frame::{Encoded, serialize};

/// A format, a map, and the last few steps that led to it, which its receiver can pass on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packed(#[serde(skip)] pub(crate) Bytes);

impl Encoded for Map {
    fn write(&self, format: Format, out: &mut Vec<u8>) {
        serialize(&(self, &self.cautions), out);
        if format >= Format::TEN {
            serialize(&self.ten, out);
        }
    }

    fn read(format: Format, bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut map, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        (map.cautions, rest) = postcard::take_from_bytes(rest)?;
        if format >= Format::TEN {
            (map.ten, rest) = postcard::take_from_bytes(rest)?;
        }
        Ok((map, rest))
    }
}

impl Packed {
    /// Encodes `map` in the format that it names.
    pub fn of(map: &Map, latest: &Steps) -> Self {
        let format = map.settings.format.or_newest();
        let mut bytes = vec![format.0];
        map.write(format, &mut bytes);
        serialize(latest, &mut bytes);
        bytes.extend_from_slice(&latest.bytes);
        Self(bytes.into())
    }

    /// In bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Nothing unless both parts are well formed, and end at the same epoch.
    pub fn open(&self) -> Option<(Map, Steps)> {
        let (&format, rest) = self.0.split_first()?;
        Format(format).check().ok()?;
        let (map, rest) = Map::read(Format(format), rest).ok()?;
        let (steps, rest) = postcard::take_from_bytes(rest).ok()?;
        let steps = Steps { bytes: self.0.slice_ref(rest), ..steps };
        (map.is_well_formed() && steps.epoch() == map.epoch && steps.decode().is_some())
            .then_some((map, steps))
    }
}
