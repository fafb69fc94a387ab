//! What the repairs of all of a node's groups share. The repairs themselves are in `group/repair`.

mod patience;
mod scrub;
mod unwritten;

use std::collections::BTreeMap;

use ballast_map::{CHUNK_SIZE, ChunkKey, Epoch, GroupId, NodeId, Span, Time};
use ballast_store::Want;
use ballast_wire::Position;
use ballast_wire::replica::Urgency;

pub(crate) use self::patience::Patience;
use self::scrub::Scrub;
pub(crate) use self::scrub::{Part, Tally};
use self::unwritten::Unwritten;

/// The groups that have work, most urgent first.
pub(crate) type Queue = Vec<(Urgency, GroupId)>;

#[derive(Default)]
pub(crate) struct Repairs {
    /// When the scheduler should next run.
    pub due: Time,
    /// The last turn went to winning back space.
    pub is_owed_turn: bool,
    /// Repair's last turn went to another node's question.
    pub has_just_served: bool,
    /// Of the groups on one copy, the last that had a turn.
    pub last_stalled: GroupId,
    /// Nothing if it has to be drawn up again.
    pub queue: Option<Queue>,
    pub source_reads: SourceReads,
    pub scrub: Scrub,
    pub bytes_copied: u64,
    pub chunks_caught_up: u64,
    pub patience: Patience,
    pub unwritten: Unwritten,
}

impl Repairs {
    pub fn wake(&mut self) {
        self.due = Time(0);
    }

    /// Whether the turn that has come is repair's. Winning back space shares its pace and is asked
    /// first, so it could take every turn, and for ever if it keeps meeting a damaged block.
    pub fn claims_turn(&self, now: Time) -> bool {
        self.is_owed_turn && self.due <= now
    }

    /// Which groups have work, or how urgent it is, may have changed.
    pub fn reorder(&mut self) {
        self.queue = None;
        self.wake();
    }

    /// Supposes that the `chunks` to come will differ as much as those so far.
    pub fn bytes_to_copy(&self, chunks: u64) -> u64 {
        let each = self.bytes_copied.checked_div(self.chunks_caught_up).unwrap_or(CHUNK_SIZE);
        chunks * each.min(CHUNK_SIZE)
    }
}

/// Reads that other nodes have asked for, most urgent first and then in order of arrival.
#[derive(Default)]
pub(crate) struct SourceReads {
    pub queued: BTreeMap<(Urgency, u64), SourceRead>,
    pub reading: Vec<SourceRead>,
}

impl SourceReads {
    pub fn finished(&mut self, read: &SourceRead) {
        let at = self.reading.iter().position(|other| other.asker == read.asker);
        self.reading.swap_remove(at.expect("each read finishes once"));
    }

    /// Whether `node` waits for an answer of ours that its catch-up of `group` needs, or stands behind.
    pub fn keep_waiting(&self, node: NodeId, group: GroupId) -> bool {
        let mut all = self.reading.iter().chain(self.queued.values());
        all.any(|it| it.asker.node == node && (it.group == group || it.urgency == Urgency::OneCopy))
    }
}

/// Who waits for an answer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Asker {
    pub node: NodeId,
    pub token: u64,
    pub arrived: Time,
}

/// A read for another node's repair.
#[derive(Clone, Copy)]
pub(crate) struct SourceRead {
    pub group: GroupId,
    pub interval: Epoch,
    pub asker: Asker,
    pub urgency: Urgency,
    pub key: ChunkKey,
    pub span: Span,
    pub want: Want,
    /// Its asker is to be shown the checksums of disputed blocks too.
    pub is_for_vote: bool,
    /// Its asker has named a lower layer, and is to be told which this is.
    pub is_above: bool,
    /// The chunk's, when the read began.
    pub version: Position,
}
