//! An operator's order to make do with old copies of blocks that have lost their checksums.

use ballast_map::{ChunkKey, Span};
use serde::{Deserialize, Serialize};

/// To a primary. Repeated until answered, and the primary acts only as a repeat arrives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accept {
    /// Echoed in the answer.
    pub token: u64,
    /// The chunk, in every layer that it has.
    pub key: ChunkKey,
    /// At most [`MAX_BLOCKS`](crate::MAX_BLOCKS).
    pub span: Span,
}

/// Answers [`Accept`], once every member has what was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accepted {
    /// Echoes the order's.
    pub token: u64,
    /// How many lost blocks now read as their old copy.
    pub accepted: u32,
    /// How many are still lost.
    pub still_lost: u32,
}
