//! News of the map that is too large to encode again for each of those who are sent it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MapMessage;

/// A [`MapMessage::Whole`] or [`MapMessage::Delta`], encoded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packed(#[serde(skip)] pub(crate) Bytes);

impl Packed {
    /// Encodes a whole map or a delta.
    pub fn of(news: &MapMessage) -> Self {
        Self(postcard::to_extend(news, Vec::new()).expect("messages serialize").into())
    }

    /// In bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn open(&self) -> Option<MapMessage> {
        postcard::from_bytes(&self.0).ok()
    }
}
