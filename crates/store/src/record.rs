//! What the journal holds: one record for each change.

use std::sync::Arc;

use ballast_map::{ChunkKey, GroupId, Incarnation, Rewrites, Span};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::Gaps;
use ballast_wire::{Blocks, ChecksumKey, CopyState, Entry, Op, Position, Requests, Signature};
use serde::{Deserialize, Serialize};

use crate::claims::Grants;
use crate::deletions;
use crate::frame::Item;
use crate::layout::Extent;

/// Records say what was asked and which extents it took, not what came of it. Recovery gets the
/// same result by giving them to the same code, starting from a checkpoint that is exact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Append {
        group: GroupId,
        entry: Entry,
        grants: Grants,
    },
    /// An append whose bytes were durable in a clean extent before this record was written.
    Place {
        group: GroupId,
        entry: Entry,
        extent: Extent,
    },
    Commit {
        group: GroupId,
        sequence: u64,
    },
    Truncate {
        group: GroupId,
        sequence: u64,
    },
    Reset {
        group: GroupId,
        state: CopyState,
        commit: Position,
        requests: Requests,
        is_suspect: bool,
        has_damage: bool,
    },
    SetState {
        group: GroupId,
        state: CopyState,
    },
    Remove {
        group: GroupId,
    },
    Split {
        group_bits: u8,
    },
    SetVersion {
        key: ChunkKey,
        version: Position,
    },
    Patch {
        key: ChunkKey,
        blocks: Blocks,
        grants: Grants,
    },
    /// A patch whose bytes go straight to their extents. Only its checksums are journalled.
    Direct {
        key: ChunkKey,
        blocks: Blocks,
        grants: Grants,
    },
    /// A patch of checksums alone.
    Expect {
        key: ChunkKey,
        blocks: Blocks,
        grants: Grants,
    },
    SetHasDamage {
        group: GroupId,
        has_damage: bool,
    },
    SetIncarnation(Incarnation),
    SetChecksumKey(ChecksumKey),
    /// Added to those that are known.
    Rewrites(Box<Rewrites>),
    Deletions(deletions::Note),
    /// Of the latest map, in place of the one that is known.
    Signature(Arc<Signature>),
    Damaged,
    Sync,
    CleanStop,
    /// They outlive a reset.
    SetDisputes {
        group: GroupId,
        disputes: Vec<(ChunkKey, Span)>,
    },
    /// So do these.
    SetGaps {
        group: GroupId,
        gaps: Gaps,
    },
    /// And this.
    SetLacks {
        group: GroupId,
        lacks: Option<(Position, Pass)>,
    },
    /// These too, until the group has no damage.
    Keep {
        group: GroupId,
        key: ChunkKey,
        sums: Blocks,
    },
    /// From format 9 on. It outlives a reset too, until the copy is complete.
    NoteReach {
        group: GroupId,
        reach: Position,
    },
}

impl Item for Record {
    fn payload(&mut self) -> Option<(ChunkKey, &mut Blocks)> {
        match self {
            Self::Append { entry, .. } => payload_of(entry),
            Self::Patch { key, blocks, .. } => Some((*key, blocks)),
            _ => None,
        }
    }
}

pub fn payload_of(entry: &mut Entry) -> Option<(ChunkKey, &mut Blocks)> {
    match &mut entry.op {
        Op::Write(blocks) => Some((entry.key, blocks)),
        _ => None,
    }
}
