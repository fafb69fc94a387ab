//! News of the map that is too large to encode again for each of those who are sent it.

use ballast_map::Format;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::frame::{self, PREFIX_LEN};
use crate::{MapMessage, Message};

/// A [`MapMessage::Whole`] or [`MapMessage::Delta`], as a frame of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packed(#[serde(skip)] pub(crate) Bytes);

impl Packed {
    /// Encodes a whole map or a delta.
    pub fn of(format: Format, news: MapMessage) -> Self {
        let mut bytes = Vec::new();
        frame::encode(format, Message::Map(news), &mut bytes);
        Self(bytes.into())
    }

    /// In bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn open(&self) -> Option<MapMessage> {
        let (prefix, head) = self.0.split_at_checked(PREFIX_LEN)?;
        match frame::decode(frame::format_of(prefix), head, Bytes::new()) {
            Ok(Message::Map(news)) => Some(news),
            _ => None,
        }
    }
}
