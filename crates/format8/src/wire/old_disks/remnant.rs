//! How much is left of a group on one disk.

use serde::{Deserialize, Serialize};

use crate::wire::Position;

/// What a node holds of a group that has no current copy. The greater is likely to have more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remnant {
    /// No entry of the group's log.
    Nothing,
    /// It was being caught up or removed, so its chunks may be far behind its last entry.
    Part(Position),
    /// The group as it once was, unless the disk is damaged.
    Whole {
        /// Its last entry, which may only have begun an interval.
        last: Position,
        /// The last that has changed one of the chunks that it holds.
        written: Position,
        /// How many those are. An entry that frees a chunk leaves no other trace.
        chunks: u64,
    },
}

impl Remnant {
    /// Whether this is a whole copy, and may have a write that `other` lacks. Logs that end in different
    /// intervals may have parted, so that can be true of both.
    pub fn may_add_to(self, other: Self) -> bool {
        let Self::Whole { last, written, chunks } = self else { return false };
        let Self::Whole { last: others_last, written: others_written, chunks: others_chunks } =
            other
        else {
            return true;
        };
        // A trim may have freed the chunk that was written last.
        let has_gone_on =
            last > others_last && (written, chunks) != (others_written, others_chunks);
        has_gone_on || last.interval != others_last.interval && written > others_written
    }
}
