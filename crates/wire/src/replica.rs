//! Between the nodes of one group.

use ballast_map::{ChunkKey, Epoch, GroupId, Incarnation, Span};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::client::Pass;
use crate::old_disks::Gaps;
use crate::share::Pressure;
use crate::{Blocks, CopyState, Entry, Op, Position, Requests};

/// Held by a node that has yet to see `interval`, and dropped by one that has seen a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// The group that it is about.
    pub group: GroupId,
    /// The interval that the sender is in.
    pub interval: Epoch,
    /// What it says.
    pub body: Body,
}

/// What one of a group's nodes tells another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// From the primary.
    Lead(Lead),
    /// To the primary.
    Follow(Follow),
    /// Asks whether the interval still stands, for the reads numbered up to `round`.
    Confirm {
        /// Rises with each batch of reads.
        round: u64,
    },
    /// Answers [`Body::Confirm`]: the interval stood after those reads began.
    Confirmed {
        /// Echoes the question's.
        round: u64,
    },
    /// To any member, from a copy that is being caught up, scrubbed or mended.
    Ask(Ask),
    /// Answers [`Body::Ask`].
    Answer(Answer),
    /// From a member to the others: a gateway has proved that this was acknowledged, and it lacks it.
    Forgotten {
        /// As in the gateway's request.
        acknowledged: Position,
        /// The same.
        proof: Pass,
    },
    /// From a member to the others: it has mended blocks that it had given up, and so may they.
    Regained {
        /// Their chunk.
        key: ChunkKey,
    },
    /// To the primary, from a node of any group: what a lost block may have been copied from.
    Original {
        /// The chunk that has lost it.
        key: ChunkKey,
        /// The one block, with the checksum that it would have there.
        block: Blocks,
    },
}

/// What a primary tells a backup or a learner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lead {
    /// To the winner of a peering: send your tail after this sequence.
    Pull {
        /// The last sequence that the primary has no need of.
        after: u64,
    },
    /// To a member: your log agrees with mine up to `keep`. Discard the rest, and follow.
    Adopt {
        /// The last sequence that the two logs share.
        keep: u64,
    },
    /// To a learner or a stale member: follow my log, from as far on as yours allows.
    Learn(Box<Learn>),
    /// Journal this entry, and acknowledge it once it is durable.
    Append {
        /// The next entry of the log.
        entry: Entry,
        /// The primary's commit point.
        commit: u64,
        /// How many other copies have yet to take it before it can commit.
        lacking: u8,
        /// The queueing that the primary lets floods cause. Zero unless it is holding one back.
        flood_queue_us: u16,
        /// The primary is polling for a guest in [lockstep](crate::client::Haste::Lockstep).
        is_awaited: bool,
    },
    /// The commit point has moved, and there is no entry to carry it.
    Commit {
        /// Entries up to this sequence may be applied.
        commit: u64,
    },
    /// An answer is overdue. Say where you stand, and whether you lack anything up to `last`.
    Probe {
        /// The last sequence that the primary has sent.
        last: u64,
    },
    /// Set space aside for a segment of a chunk that is about to be written for the first time.
    Reserve {
        /// The chunk.
        key: ChunkKey,
        /// The segment's place in it.
        segment: u8,
    },
    /// The group takes no writes until it has a second copy, so keep room for one.
    KeepRoom {
        /// How many segments the whole copy takes.
        segments: u32,
    },
    /// The group is active and clean without you: delete your copy.
    Release {
        /// The feed that this ends.
        feed: FeedId,
    },
    /// To the member that is out on leave: you hold every acknowledged write, and nothing more commits
    /// without you in this interval.
    Consent {
        /// The feed by which it came to hold them.
        feed: FeedId,
    },
    /// To a member, from format 10 on: if you have put off your report since the group was idle, send it.
    Wake,
}

/// Begins a feed. A copy whose log meets the outline resumes there. Any other discards its log,
/// follows from `commit`, and catches up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Learn {
    /// The feed's number, which its acknowledgements must name.
    pub feed: FeedId,
    /// The process that it is meant for.
    pub incarnation: Incarnation,
    /// The part of the primary's log that it can still send.
    pub outline: Outline,
    /// The primary's commit point.
    pub commit: Position,
    /// The requests of the entries up to `commit`.
    pub requests: Requests,
    /// Those of the primary's log, up to `commit`.
    pub gaps: Gaps,
    /// Its log has yet to go on after a restart, and so the next change of interval is a gap too.
    pub is_resuming: bool,
}

/// The positions of a stretch of a log, in a few bytes for each interval.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// The sequence just before the stretch. Its position is among those outlined.
    pub base: u64,
    /// The last position of each interval, in order.
    pub ends: Vec<Position>,
}

impl Outline {
    /// An interval has one primary, whose log only grows. So a log that has one of the interval's
    /// entries has all that came before it.
    pub fn contains(&self, position: Position) -> bool {
        let end = self.ends.binary_search_by_key(&position.interval, |end| end.interval);
        end.is_ok_and(|at| (self.base..=self.ends[at].sequence).contains(&position.sequence))
    }

    /// The sequence at which the stretch ends.
    pub fn last(&self) -> u64 {
        self.ends.last().map_or(self.base, |end| end.sequence)
    }
}

/// What a backup or a learner tells the primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Follow {
    /// Where its log stands, for peering.
    Report(Report),
    /// Answers [`Lead::Pull`].
    Pulled(Entry),
    /// How much of the log it has made durable.
    Ack(Ack),
    /// A read is waiting for the commit point, or the tail has not moved for a while.
    WantCommit,
    /// Answers [`Lead::Reserve`].
    Reserved {
        /// The chunk.
        key: ChunkKey,
        /// The segment's place in it.
        segment: u8,
        /// Whether there was room.
        granted: bool,
    },
    /// A backup has no room for the next entry.
    Full,
    /// From a node with a copy that the map does not mention.
    Stray,
    /// A learner has no room for an entry that it missed, and needs a catch-up under a new feed.
    Quit {
        /// The one that it gives up.
        feed: FeedId,
    },
    /// The member that is out on leave keeps up again. Repeated until [`Lead::Consent`].
    Prompt,
}

/// Orders what a primary tells a learner within one interval. Backups have number zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId(pub u32);

/// A member's log as it enters an interval.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether its chunks hold all that its log says.
    pub state: CopyState,
    /// It was known to hold every acknowledged write, and its disk has not gone back since.
    pub witness: bool,
    /// The last entry that it has applied.
    pub commit: Position,
    /// The positions of the entries after that.
    pub tail: Vec<Position>,
    /// The sequences of the entries in the tail that [have lost their bytes](Entry::has_lost_bytes).
    /// An incomplete copy adds those that write damaged blocks.
    pub rotten: Vec<u64>,
}

impl Report {
    /// The position of its last entry, committed or not.
    pub fn last(&self) -> Position {
        self.tail.last().copied().unwrap_or(self.commit)
    }

    /// Ends the tail before the first entry that is rotten.
    pub fn cut_at_rot(&mut self) {
        if let Some(first) = self.rotten.drain(..).min() {
            self.tail.retain(|position| position.sequence < first);
        }
    }
}

/// A follower's acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    /// The feed that it answers, so that one from an earlier feed counts for nothing.
    pub feed: FeedId,
    /// The primary's log is on this disk up to here.
    pub durable: u64,
    /// So is the fact that the copy is complete.
    pub complete: bool,
    /// The copy has damage that some other disk might mend.
    pub needs_mending: bool,
    /// It has that, or blocks that have been given up.
    pub has_damage: bool,
    /// Entries have gone missing: send those after this one again.
    pub resend_after: Option<u64>,
    /// As in [`Message::Pong`](crate::Message::Pong).
    pub allowance: u32,
    /// How many [items](Requests::items) of request ids its disk has room for, in each group.
    pub max_ids: u32,
    /// Who keeps its disk busy, for the primary to say if a write has waited for it.
    pub crowd: Option<crate::delay::Crowd>,
    /// For the primary's scheduler.
    pub pressure: Pressure,
    /// From a copy that is being fed: all that its node has copied in this incarnation.
    pub bytes_copied: u64,
    /// Its catch-up waits for answers from other members than the primary, and for nothing else.
    pub awaits_backups: bool,
}

/// A question from a repair to another copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// Echoed in the answer.
    pub token: u64,
    /// The answer must show the chunks as they are at this position, or later.
    pub since: Position,
    /// Its rank among the source's background work.
    pub urgency: Urgency,
    /// What is wanted.
    pub question: Question,
}

/// The order in which background work is done, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A tenant may be waiting for it.
    Now,
    /// The group has only one good copy.
    OneCopy,
    /// Its writes wait for a sidelined member, which it cannot do without.
    SickMember,
    /// The group has two.
    TwoCopies,
    /// The group is whole, and a copy is moving.
    Rebalance,
    /// Nothing is known to be wrong.
    Scrub,
}

/// What a repair can ask of another copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// A page of the group's chunks.
    List {
        /// The last key of the page before.
        after: Option<ChunkKey>,
    },
    /// The checksum of each of a chunk's blocks.
    Sums {
        /// The chunk.
        key: ChunkKey,
        /// The asker has blocks of it in dispute, and so the source should compare it too.
        is_disputed: bool,
    },
    /// Some of a chunk's blocks.
    Data {
        /// The chunk.
        key: ChunkKey,
        /// The blocks.
        span: Span,
    },
    /// The same, with what the source has kept of those that it has marked as damaged. Only an
    /// operator's [`Accept`](crate::accept::Accept) leads to this.
    Kept {
        /// The chunk.
        key: ChunkKey,
        /// The blocks.
        span: Span,
    },
    /// The same blocks of the next higher layer, from a holder that may have missed a merge.
    Above {
        /// The layer to go on from.
        key: ChunkKey,
        /// The blocks.
        span: Span,
    },
    /// As [`Question::List`], with what has lately been written to each chunk. From format 10 on.
    ListWritten {
        /// As there.
        after: Option<ChunkKey>,
    },
}

/// A source's answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// Echoes the question's.
    pub token: u64,
    /// The source's commit point when it answered.
    pub commit: Position,
    /// What it found.
    pub finding: Finding,
    /// The tail of its tenants' latency without repair, for an asker that has not seen its own.
    pub usual_tail_us: Option<u32>,
    /// How long the question was with the source.
    pub spent_us: u32,
}

/// What a source found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// Answers [`Question::List`].
    Chunks {
        /// Each chunk's key and version, in order.
        versions: Vec<(ChunkKey, Position)>,
        /// Whether another page follows.
        more: bool,
    },
    /// Answers any other question.
    Blocks {
        /// The chunk's version when they were read.
        version: Position,
        /// The checksums, and the bytes if those were asked for.
        blocks: Blocks,
    },
    /// The same from a disk that fails or garbles every read, whose damaged blocks may therefore be sound.
    Unreadable {
        /// As in [`Finding::Blocks`].
        version: Position,
        /// What the source had in memory.
        blocks: Blocks,
    },
    /// Answers [`Question::Above`].
    Above {
        /// The layer that was read.
        layer: u32,
        /// What it has.
        blocks: Blocks,
    },
    /// So does this, if there is no higher layer.
    NoneAbove,
    /// As [`Finding::Blocks`], from a member that has given up every damaged one of them.
    GivenUp {
        /// As there.
        version: Position,
        /// As there.
        blocks: Blocks,
    },
    /// Answers [`Question::ListWritten`].
    Written {
        /// As in [`Finding::Chunks`].
        versions: Vec<(ChunkKey, Position)>,
        /// As there.
        more: bool,
        /// For those of the chunks of which it is known.
        written: Vec<Written>,
    },
}

/// All that tells the listed version of a chunk from an earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// The chunk.
    pub key: ChunkKey,
    /// The earlier version.
    pub base: Position,
    /// The blocks that have been written since.
    pub runs: Vec<Span>,
}

impl Body {
    pub(crate) fn payload_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Lead(Lead::Append { entry, .. }) | Self::Follow(Follow::Pulled(entry)) => {
                match &mut entry.op {
                    Op::Write(blocks) => Some(&mut blocks.data),
                    Op::Zero(_) | Op::Mask(_) | Op::Noop => None,
                }
            }
            Self::Answer(Answer {
                finding:
                    Finding::Blocks { blocks, .. }
                    | Finding::Unreadable { blocks, .. }
                    | Finding::GivenUp { blocks, .. }
                    | Finding::Above { blocks, .. },
                ..
            }) => Some(&mut blocks.data),
            Self::Original { block, .. } => Some(&mut block.data),
            _ => None,
        }
    }
}
