//! A group's log: what travels between its members and rests in their journals.

use ballast_map::{ChunkKey, Epoch, Incarnation, SEGMENT_BLOCKS, Span};
use serde::{Deserialize, Serialize};

use crate::Blocks;
use crate::Checksum;
use crate::RequestId;
use crate::layers::Stack;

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

impl Position {
    /// The start of every log, and the version of a chunk that is not allocated.
    pub const ZERO: Self = Self { interval: Epoch(0), sequence: 0 };
    /// The version of a chunk whose blocks may be of any age. It equals no other copy's.
    pub const UNSYNCED: Self = Self { interval: Epoch(0), sequence: u64::MAX };

    /// Whether a chunk with this version exists, and is as some entry left it.
    pub fn is_of_an_entry(self) -> bool {
        self != Self::ZERO && self != Self::UNSYNCED
    }

    /// No real log gets this far, so a position from a peer that passes can be counted on from.
    pub fn is_plausible(self) -> bool {
        self.sequence < 1 << 62
    }
}

/// One write in a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place in the log.
    pub position: Position,
    /// The gateway's request that it carries out, if it is not the group's own.
    pub request: Option<RequestId>,
    /// Meaningless for a no-op.
    pub key: ChunkKey,
    /// The chunk's version before this entry.
    pub previous: Position,
    /// What it does to the chunk.
    pub op: Op,
}

/// What an entry does to its chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Whole blocks, all with bytes.
    Write(Blocks),
    /// Makes holes. [`Span::WHOLE`] frees the chunk; a chunk that is not allocated stays so.
    Zero(Span),
    /// Changes nothing. It begins an interval, or fences a volume.
    Noop,
    /// Makes blocks [zeroed](crate::Checksum::ZEROED), and allocates the chunk. Whole segments take
    /// no space. Holes never take space, so a store may leave a block zeroed that it was told to make a
    /// hole. So a part of a segment is given [`Op::Zero`] only where nothing lies beneath it.
    Mask(Span),
}

impl Op {
    /// The segments that must have space on a disk for this to be applied.
    pub fn stored_segments(&self) -> impl Iterator<Item = u8> + use<> {
        let (span, has_bytes) = match self {
            Self::Write(blocks) => (Some(blocks.span()), true),
            Self::Mask(span) => (Some(*span), false),
            Self::Zero(_) | Self::Noop => (None, false),
        };
        let parts = span.into_iter().flat_map(Span::segments);
        parts.filter(move |(_, part)| has_bytes || part.count < SEGMENT_BLOCKS).map(|(at, _)| at)
    }

    /// Whether the segment has space afterwards, unless that depends on what came before.
    pub fn leaves_stored(&self, segment: u8) -> Option<bool> {
        let covers = |span: &Span| span.segments().any(|(_, part)| part == Span::segment(segment));
        match self {
            Self::Write(_) => self.stored_segments().any(|at| at == segment).then_some(true),
            Self::Zero(span) | Self::Mask(span) => covers(span).then_some(false),
            Self::Noop => None,
        }
    }
}

impl Entry {
    /// The blocks that this entry changes.
    pub fn span(&self) -> Option<Span> {
        match &self.op {
            Op::Write(blocks) => Some(blocks.span()),
            Op::Zero(span) | Op::Mask(span) => Some(*span),
            Op::Noop => None,
        }
    }

    /// Whether it changes any of these blocks.
    pub fn touches(&self, key: ChunkKey, span: Span) -> bool {
        self.key == key && self.span().is_some_and(|own| own.overlaps(span))
    }

    /// Whether it changes any of `span` in one of the stack's layers of the chunk.
    pub fn touches_stack(&self, key: ChunkKey, stack: &Stack, span: Span) -> bool {
        self.touches(key.in_layer(self.key.layer), span) && stack.layers.contains(self.key.layer)
    }

    /// The version of a copy of the chunk that was at `version`, once this entry is applied to it.
    ///
    /// The blocks are written whatever the version, but a copy that missed an entry stays unsynced.
    pub fn version_after(&self, version: Position) -> Position {
        match self.op {
            Op::Noop => version,
            Op::Zero(Span::WHOLE) => Position::ZERO,
            Op::Zero(_) if version == Position::ZERO => Position::ZERO,
            _ if version == self.previous && version != Position::UNSYNCED => self.position,
            _ => Position::UNSYNCED,
        }
    }

    /// How many bytes of blocks it carries.
    pub fn data_len(&self) -> usize {
        match &self.op {
            Op::Write(blocks) => blocks.data.len(),
            _ => 0,
        }
    }

    /// Whether its chunk does not exist until it is applied.
    pub fn makes_chunk(&self) -> bool {
        self.previous == Position::ZERO && matches!(self.op, Op::Write(_) | Op::Mask(_))
    }

    /// Whether it is a write that recovery found in a tail, and whose bytes had rotted.
    pub fn has_lost_bytes(&self) -> bool {
        matches!(&self.op, Op::Write(blocks) if blocks.data.is_empty() && !blocks.is_damaged())
    }

    /// The entry as others may have it. A write that has lost its bytes writes damaged blocks.
    pub fn for_others(mut self) -> Self {
        if let Some(span) = self.span().filter(|_| self.has_lost_bytes()) {
            self.op = Op::Write(Blocks::filled(span, Checksum::DAMAGED));
        }
        self
    }
}

/// How far one node's copy of a group can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// On a new disk, and nobody has begun to fill it. It knows nothing.
    Blank,
    /// Old or damaged. It never wins a peering or answers a read.
    Incomplete,
    /// Every chunk is as the log's commit point says.
    Complete,
    /// Being caught up, or removed. It counts as incomplete, and its chunks may be far behind its commit point.
    Unfinished,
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
