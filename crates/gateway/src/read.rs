//! Checking the answer to a read, and making good what is damaged in it from other members.
//!
//! Each block is linearizable by itself, so a read may take different blocks from different members.
//! While a group has an empty place, a good copy may lie outside it. The members then look for that, and
//! the read goes on asking until they have found it or have given it up.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{Epoch, Members, NodeId, Span, Time};
use ballast_wire::{Blocks, Checksum};

use crate::command::{JobSlot, Kind};
use crate::divide::{self, BLOCK};
use crate::piece::Work;
use crate::{CommandError, Extent, Gateway, Segment};

/// The good blocks of the answers so far, none of which was whole.
pub struct Salvage {
    blocks: Blocks,
    /// The members that have answered in `interval`.
    answered: Members,
    interval: Epoch,
    /// One of them has given a block up.
    is_lost: bool,
}

impl Salvage {
    fn new(span: Span) -> Box<Self> {
        let blocks = Blocks::filled(span, Checksum::DAMAGED);
        Box::new(Self { blocks, answered: Members::new(), interval: Epoch(0), is_lost: false })
    }

    fn add(&mut self, interval: Epoch, from: NodeId, answer: Blocks) {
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

impl Gateway {
    pub(crate) fn note_lost(&mut self, number: u64) {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        if let Work::Read { salvage, .. } = &mut piece.work {
            salvage.get_or_insert_with(|| Salvage::new(divide::span_of(&piece.range))).is_lost =
                true;
        }
    }

    pub(crate) fn handle_blocks(
        &mut self,
        now: Time,
        number: u64,
        from: NodeId,
        mut blocks: Blocks,
    ) {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        let group = piece.group(self.feed.map());
        let Work::Read { sums_only, salvage } = &mut piece.work else { return };
        if blocks.span() != divide::span_of(&piece.range)
            || !(*sums_only || blocks.verify(piece.key))
        {
            self.counters.bad_answers += 1;
            return self.retry_soon(now, number, from);
        }
        if blocks.is_damaged() && !*sums_only {
            self.counters.bad_answers += 1;
            let salvage = salvage.get_or_insert_with(|| Salvage::new(blocks.span()));
            salvage.add(piece.interval, from, blocks);
            let is_sought = !group.acting.is_full() && !salvage.is_lost;
            let has_hope = salvage.answered.len() < group.acting.len() || is_sought;
            if salvage.blocks.is_damaged() && has_hope {
                return self.retry_soon(now, number, from);
            }
            blocks = std::mem::take(&mut salvage.blocks);
        }
        let is_unreadable = blocks.is_damaged() && !*sums_only;
        let piece = self.take_piece(number);
        self.steering.handle_answer(now, number, from, &piece);
        if is_unreadable {
            self.finish(now, piece, Err(CommandError::Unreadable));
        } else if piece.path.is_some() {
            self.handle_layered(now, piece, blocks);
        } else {
            self.keep_found(piece.job, piece.range.clone(), &blocks);
            self.finish(now, piece, Ok(()));
        }
    }

    /// Adds the bytes of `range`, which lie in `blocks`, to the answer of a read or a status.
    pub(crate) fn keep_found(&mut self, job: JobSlot, range: Range<u64>, blocks: &Blocks) {
        let mut clipper = Clipper::new(range);
        match &mut self.jobs[job.0].kind {
            Kind::Status(found) => found.extend(extents(blocks).map(|it| clipper.extent(it))),
            Kind::Read(found) => found.extend(segments(blocks).map(|it| clipper.segment(it))),
            Kind::Write(_) | Kind::Zero => unreachable!("only reads are cut into reads"),
        }
    }
}
