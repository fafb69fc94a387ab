//! A group's log: what travels between its members and rests in their journals.

use serde::{Deserialize, Serialize};

use crate::map::{Epoch, Incarnation};

/// Names one entry. Two logs that hold the same position agree on everything up to it.
///
/// A chunk's *version* is the position of the last entry applied to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The interval whose primary numbered the entry.
    pub interval: Epoch,
    /// Never restarts, across intervals or splits.
    pub sequence: u64,
}

/// How far a disk has durably come. It only rises, so a disk that starts below a mark that the
/// monitor has heard is an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The node's latest life that the disk has recorded.
    pub incarnation: Incarnation,
    /// How many records the disk has made durable.
    pub records: u64,
}
