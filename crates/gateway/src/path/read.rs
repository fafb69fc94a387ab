//! Checking the answer to a read, and making good what is damaged in it from other members.
//!
//! Each block is linearizable by itself, so a read may take different blocks from different members.
//! While a group has an empty place, a learner or a former holder, a good copy may lie outside it. The
//! members then look for that, and the read goes on asking until they have found it or given it up.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{Epoch, Members, NodeId, Span};
use ballast_wire::{Blocks, Checksum};

use super::divide::BLOCK;
use super::job::{Job, Kind};
use crate::guest::{Extent, Segment};

/// The good blocks of the answers so far, none of which was whole.
pub struct Salvage {
    pub blocks: Blocks,
    /// The members that have answered in `interval`.
    pub answered: Members,
    interval: Epoch,
    /// One of them has given a block up.
    pub is_lost: bool,
    /// One has ended its search for all that it lacks.
    pub is_hopeless: bool,
}

impl Salvage {
    pub fn new(span: Span) -> Box<Self> {
        let blocks = Blocks::filled(span, Checksum::DAMAGED);
        Box::new(Self {
            blocks,
            answered: Members::new(),
            interval: Epoch(0),
            is_lost: false,
            is_hopeless: false,
        })
    }

    pub fn add(&mut self, interval: Epoch, from: NodeId, answer: Blocks) {
        if self.interval != interval {
            (self.interval, self.answered) = (interval, Members::new());
        }
        if !self.answered.contains(&from) {
            self.answered.push(from);
        }
        self.blocks = answer.filled_from(&self.blocks, Checksum::DAMAGED);
    }
}

/// The runs of blocks that read as zeroes and of other blocks, each with its length in bytes.
fn extents(blocks: &Blocks) -> impl Iterator<Item = Extent> {
    let runs = blocks.runs(Checksum::is_blank);
    runs.map(|(span, is_hole)| Extent { len: u64::from(span.count) * BLOCK, is_hole })
}

fn segments(blocks: &Blocks) -> impl Iterator<Item = Segment> {
    let mut taken = 0;
    extents(blocks).map(move |Extent { len, is_hole }| {
        if is_hole {
            return Segment::Hole(len.exact::<u32>());
        }
        taken += len.exact::<usize>();
        Segment::Data(blocks.data.slice(taken - len.exact::<usize>()..taken))
    })
}

/// Walks runs of whole blocks, and says which part of each lies in a piece's range.
struct Clipper {
    offset: u64,
    wanted: Range<u64>,
}

impl Clipper {
    fn new(wanted: Range<u64>) -> Self {
        Self { offset: wanted.start - wanted.start % BLOCK, wanted }
    }

    /// The wanted part of the next `len` bytes: its offset in the volume, and its place in them.
    fn next(&mut self, len: u64) -> (u64, Range<usize>) {
        let start = self.offset;
        self.offset += len;
        let kept = start.max(self.wanted.start)..self.offset.min(self.wanted.end);
        (kept.start, (kept.start - start).exact::<usize>()..(kept.end - start).exact::<usize>())
    }

    fn segment(&mut self, segment: Segment) -> (u64, Segment) {
        let (offset, kept) = self.next(segment.len() as u64);
        match segment {
            _ if kept.len() == segment.len() => (offset, segment),
            Segment::Data(bytes) => (offset, Segment::Data(bytes.slice(kept))),
            Segment::Hole(_) => (offset, Segment::Hole(kept.len().exact::<u32>())),
        }
    }

    fn extent(&mut self, extent: Extent) -> (u64, Extent) {
        let (offset, kept) = self.next(extent.len);
        (offset, Extent { len: kept.len() as u64, ..extent })
    }
}

/// Adds the bytes of `range`, which lie in `blocks`, to the answer of a read or a status.
pub fn keep_found(job: &mut Job, range: Range<u64>, blocks: &Blocks) {
    let mut clipper = Clipper::new(range);
    match &mut job.kind {
        Kind::Status(found) => found.extend(extents(blocks).map(|it| clipper.extent(it))),
        Kind::Read(found) => found.extend(segments(blocks).map(|it| clipper.segment(it))),
        Kind::Write(_) | Kind::Zero | Kind::Damage => unreachable!("only reads are cut into reads"),
    }
}
