//! A guest's command while it is under way, and what has been found for it so far.

use std::ops::Range;
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, Time};
use ballast_wire::ChecksumKey;
use ballast_wire::client::Write;
use bytes::Bytes;
use smallvec::SmallVec;

use super::divide::{self, BLOCK};
use super::piece::Work;
use crate::access::trail::Trail;
use crate::guest::{Answer, ClientId, CommandError, Extent, Segment};
use crate::reports::blame::Waits;
use crate::slot::VolumeSlot;

pub struct Job {
    /// Rises in the order of submission.
    pub serial: u64,
    pub client: ClientId,
    /// The one by which that client came in, or its own if it is a sharer that is held.
    pub door: u64,
    /// It is a write that waits for its door to open.
    pub is_parked: bool,
    pub volume: VolumeSlot,
    pub pool: ballast_map::PoolId,
    pub kind: Kind,
    /// All that the command covers.
    pub whole: Range<u64>,
    /// The part that is being done. Only a fill has more than one.
    pub range: Range<u64>,
    /// Where the next piece starts.
    pub cursor: u64,
    /// Pieces that have been cut and not answered.
    pub pieces: u32,
    /// Once set, no more pieces are cut.
    pub error: Option<CommandError>,
    /// What it counts for against the bounds on what is outstanding.
    pub weight: u64,
    /// The limits have been paid for it already.
    pub is_prepaid: bool,
    /// Each of its reads follows a fence, which waits for whatever a write would.
    pub must_fence: bool,
    pub trail: Option<Arc<dyn Trail>>,
    pub tag: u64,
    pub submitted: Time,
    pub(crate) waits: Waits,
}

/// What a read has found so far is kept by offset, in the order in which it came.
pub enum Kind {
    Read(SmallVec<[(u64, Segment); 1]>),
    Status(Vec<(u64, Extent)>),
    Write(Bytes),
    Zero,
    Damage,
}

impl Kind {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Zero | Self::Damage)
    }

    /// As much of `range` as can be done in one go: a write is done no further than it has data.
    /// A part that is not the last ends with a block, so that no block is written in two steps.
    pub fn first_part(&self, range: Range<u64>) -> Range<u64> {
        match self {
            Self::Write(data) if range.end - range.start > data.len() as u64 => {
                let end = range.start + data.len() as u64;
                range.start..end - end % BLOCK
            }
            _ => range,
        }
    }

    pub fn into_answer(self) -> Answer {
        match self {
            Self::Read(mut found) => {
                found.sort_unstable_by_key(|(offset, _)| *offset);
                Answer::Read(found.into_iter().map(|(_, segment)| segment).collect())
            }
            Self::Status(mut found) => {
                found.sort_unstable_by_key(|(offset, _)| *offset);
                let runs = found.chunk_by(|(_, a), (_, b)| a.is_hole == b.is_hole);
                let join = |run: &[(u64, Extent)]| Extent {
                    len: run.iter().map(|(_, extent)| extent.len).sum(),
                    is_hole: run[0].1.is_hole,
                };
                Answer::Status(runs.map(join).collect())
            }
            Self::Write(_) | Self::Zero | Self::Damage => Answer::Done,
        }
    }
}

impl Job {
    /// The bytes that the command moves.
    pub fn data_len(&self) -> u64 {
        match self.kind {
            Kind::Read(_) | Kind::Write(_) => self.range.end - self.range.start,
            Kind::Status(_) | Kind::Zero | Kind::Damage => 0,
        }
    }

    /// What a piece for this `range` of the present part is to do.
    pub fn work_for(&self, secret: &ChecksumKey, key: ChunkKey, range: &Range<u64>) -> Work {
        match &self.kind {
            Kind::Read(_) => Work::Read { sums_only: false, salvage: None },
            Kind::Status(_) => Work::Read { sums_only: true, salvage: None },
            Kind::Zero => Work::Write(divide::write_of(secret, key, range, None)),
            Kind::Damage => Work::Write(Write::Damage(divide::span_of(range).first)),
            Kind::Write(data) => {
                let within = |offset: u64| (offset - self.range.start).exact::<usize>();
                let data = data.slice(within(range.start)..within(range.end));
                Work::Write(divide::write_of(secret, key, range, Some(data)))
            }
        }
    }

    pub fn is_divided(&self) -> bool {
        self.cursor == self.range.end
    }

    /// Moves on to the next part, and says whether there is one.
    pub fn start_next_part(&mut self) -> bool {
        let has_more = self.error.is_none() && self.range.end < self.whole.end;
        if has_more {
            self.range = self.kind.first_part(self.range.end..self.whole.end);
        }
        has_more
    }
}
