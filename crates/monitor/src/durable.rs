//! What a monitor keeps on its disk, as opaque records that the driver writes and reads back.

use std::collections::BTreeMap;

use bytes::Bytes;

/// Everything on a monitor's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stored {
    /// The term, the vote and the other monitors' lives.
    pub promises: Bytes,
    pub snapshot: Bytes,
    /// The entries after the snapshot, by index.
    pub log: BTreeMap<u64, Bytes>,
}

/// One write. It must reach the disk whole or not at all.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Save {
    pub promises: Bytes,
    /// Replaces the snapshot, and empties the log.
    pub snapshot: Option<Bytes>,
    /// Consecutive. They replace every entry from the first of these on.
    pub entries: Vec<(u64, Bytes)>,
}

#[derive(Debug, thiserror::Error)]
pub enum StoredError {
    #[error("the monitor's state is damaged")]
    Damaged,
    #[error("the monitor's state has format {0}, which this version does not know")]
    Version(u8),
}

impl Stored {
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
