//! How much is left of a group on one disk.

use serde::{Deserialize, Serialize};

use crate::{CopyState, Position};

/// What a node holds of a group that has no current copy. The greater is likely to have more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remnant {
    /// No entry of the group's log.
    Nothing,
    /// It was being caught up or removed, so its chunks may be far behind its last entry.
    Part(Position),
    /// The group as of this entry, unless the disk is damaged.
    Whole(Position),
}

impl Remnant {
    /// Of a copy whose log ends at `last`.
    pub fn of(state: CopyState, last: Position) -> Self {
        match state {
            _ if last == Position::ZERO => Self::Nothing,
            CopyState::Blank => Self::Nothing,
            CopyState::Unfinished => Self::Part(last),
            CopyState::Incomplete | CopyState::Complete => Self::Whole(last),
        }
    }
}
