//! An operator's order to make do with old copies of blocks that have lost their checksums.

use ballast_map::{ChunkKey, LayerSet, Span};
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

/// How a clone reads the chunk of an [`Accept`], which is its own or an ancestor's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    /// The layers that it reads.
    pub layers: LayerSet,
    /// For an ancestor's: a bit for each block of the segment that nearer layers hide. Only what the
    /// clone reads is then accepted.
    pub hidden: Option<u64>,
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
