//! What a monitor keeps on its disk, as opaque records that the driver writes and reads back.

use std::collections::BTreeMap;

use ballast_map::Format;
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER: usize = 9;

/// Everything on a monitor's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stored {
    /// The term, the vote and the other monitors' lives.
    pub promises: Bytes,
    /// The state as of some entry, which stands for the log up to there.
    pub snapshot: Bytes,
    /// The entries after the snapshot, by index.
    pub log: BTreeMap<u64, Bytes>,
}

/// One write. It must reach the disk whole or not at all.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Save {
    /// Replaces [`Stored::promises`].
    pub promises: Bytes,
    /// Replaces the snapshot, and empties the log.
    pub snapshot: Option<Bytes>,
    /// Consecutive. They replace every entry from the first of these on.
    pub entries: Vec<(u64, Bytes)>,
}

/// Why a monitor's disk cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoredError {
    /// A record fails its checksum, or makes no sense.
    #[error("the monitor's state is damaged")]
    Damaged,
    /// It was written in this format, by another version.
    #[error(
        "the monitor's state has format {0}, which this version does not know. Nothing has been \
         changed. {advice}",
        advice = advice_for(Format(*.0))
    )]
    Version(u8),
}

fn advice_for(format: Format) -> &'static str {
    if format < Format::FROZEN { Format::IF_TOO_OLD } else { "Run the later program that wrote it" }
}

impl Stored {
    /// Fails if a version with another format wrote this. Damage is left for the monitor to find.
    pub fn check_format(&self) -> Result<(), StoredError> {
        match decode_any::<()>(&self.promises) {
            Err(StoredError::Damaged) => Ok(()),
            outcome => outcome,
        }
    }

    /// What a disk does with a write.
    pub fn apply(&mut self, save: Save) {
        self.promises = save.promises;
        if let Some(snapshot) = save.snapshot {
            self.snapshot = snapshot;
            self.log.clear();
        }
        if let Some((first, _)) = save.entries.first() {
            self.log.split_off(first);
        }
        self.log.extend(save.entries);
    }
}

/// A record: its format, a checksum of the rest, and the value. Messages between monitors are records
/// too. Each is marked with the oldest format that can hold it.
pub(crate) fn encode_record(value: &impl Serialize) -> Bytes {
    encode_as(Format::OLDEST, value)
}

/// The value's type must be the one that `format` has.
pub(crate) fn encode_as(format: Format, value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(value, vec![format.0; HEADER]).expect("records serialize");
    let sum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes[HEADER..]);
    bytes[1..HEADER].copy_from_slice(&sum.to_le_bytes());
    bytes.into()
}

/// Whether the record says that it is of [`Format::FROZEN`].
pub(crate) fn is_frozen(record: &[u8]) -> bool {
    record.first() == Some(&Format::FROZEN.0)
}

pub(crate) fn decode_record<T: DeserializeOwned>(record: &[u8]) -> Result<T, StoredError> {
    if is_frozen(record) { Err(StoredError::Version(Format::FROZEN.0)) } else { decode_any(record) }
}

/// Also reads [`Format::FROZEN`], so the type must be frozen or pinned.
pub(crate) fn decode_any<T: DeserializeOwned>(record: &[u8]) -> Result<T, StoredError> {
    let (header, body) = record.split_at_checked(HEADER).ok_or(StoredError::Damaged)?;
    if header[1..] != crc_fast::checksum(CrcAlgorithm::Crc64Nvme, body).to_le_bytes() {
        return Err(StoredError::Damaged);
    }
    if !Format(header[0]).can_be_opened() {
        return Err(StoredError::Version(header[0]));
    }
    postcard::from_bytes(body).map_err(|_| StoredError::Damaged)
}
