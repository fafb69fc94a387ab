//! What a monitor keeps on its disk, as opaque records that the driver writes and reads back.

use std::collections::BTreeMap;

use ballast_map::Format;
use ballast_wire::frame::{self, Encoded};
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
/// too. The format is the one that the writer's state names.
pub(crate) fn encode_record(format: Format, value: &impl Encoded) -> Bytes {
    let format = format.or_newest();
    seal(format, |out| value.write(format, out))
}

/// For a type that is the same in every format.
pub(crate) fn encode_as(format: Format, value: &impl Serialize) -> Bytes {
    seal(format, |out| frame::serialize(value, out))
}

pub(crate) fn seal(format: Format, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = vec![format.0; HEADER];
    write(&mut bytes);
    let sum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes[HEADER..]);
    bytes[1..HEADER].copy_from_slice(&sum.to_le_bytes());
    bytes.into()
}

/// The format that the record says it is in. Any program can read an empty one.
pub(crate) fn format_of(record: &[u8]) -> Format {
    record.first().map_or(Format::FROZEN, |first| Format(*first))
}

/// Whether the record says that it is of a format that only [`ballast_format8`] reads.
pub(crate) fn is_frozen(record: &[u8]) -> bool {
    format_of(record) < Format::OLDEST
}

/// Reads the record in the format that it names, whatever the reader's state does.
pub(crate) fn decode_record<T: Encoded>(record: &[u8]) -> Result<T, StoredError> {
    let body = unseal(record)?;
    if is_frozen(record) {
        return Err(StoredError::Version(format_of(record).0));
    }
    decode_body(format_of(record), body)
}

/// For an envelope or an entry, which format 8 lays out as 9 does. A monitor of release 0.4 names
/// format 8 until it has a state.
pub(crate) fn decode_message<T: Encoded>(record: &[u8]) -> Result<T, StoredError> {
    match format_of(record) {
        Format(8) => decode_body(Format::NINE, unseal(record)?),
        _ => decode_record(record),
    }
}

pub(crate) fn decode_body<T: Encoded>(format: Format, body: &[u8]) -> Result<T, StoredError> {
    match T::read(format, body) {
        Ok((value, [])) => Ok(value),
        _ => Err(StoredError::Damaged),
    }
}

/// Reads every format that can be opened, so the type must be pinned.
pub(crate) fn decode_any<T: DeserializeOwned>(record: &[u8]) -> Result<T, StoredError> {
    postcard::from_bytes(unseal(record)?).map_err(|_| StoredError::Damaged)
}

pub(crate) fn unseal(record: &[u8]) -> Result<&[u8], StoredError> {
    let (header, body) = record.split_at_checked(HEADER).ok_or(StoredError::Damaged)?;
    if header[1..] != crc_fast::checksum(CrcAlgorithm::Crc64Nvme, body).to_le_bytes() {
        return Err(StoredError::Damaged);
    }
    if !Format(header[0]).can_be_opened() {
        return Err(StoredError::Version(header[0]));
    }
    Ok(body)
}
