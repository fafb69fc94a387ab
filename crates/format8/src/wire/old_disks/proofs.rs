//! What a gateway knows of writes that every member's disk may have forgotten.

use serde::{Deserialize, Serialize};

use crate::map::GroupId;
use crate::wire::Position;
use crate::wire::client::Pass;

/// Shows that a group has acknowledged a position, and so every write before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The group, or one that has split from it.
    pub group: GroupId,
    /// The position.
    pub acknowledged: Position,
    /// The [`Reply::proof`](crate::wire::client::Reply::proof) that came with it.
    pub pass: Pass,
}
