//! Checking the answer to a read, and making good what is damaged in it from other members.
//!
//! Each block is linearizable by itself, so a read may take different blocks from different members.

use std::ops::Range;

use ballast_map::{BLOCK_SIZE, Epoch, Members, NodeId, Time};
use ballast_wire::{Blocks, Checksum};

use crate::command::Kind;
use crate::cut::{self, BLOCK};
use crate::piece::Work;
use crate::{CommandError, Extent, Gateway, Segment};

/// The good blocks of the answers so far, none of which was whole.
pub struct Salvage {
    blocks: Vec<Option<Segment>>,
    /// The members that have answered in `interval`.
    answered: Members,
    interval: Epoch,
}

impl Salvage {
    fn new(blocks: usize) -> Box<Self> {
        Box::new(Self { blocks: vec![None; blocks], answered: Members::new(), interval: Epoch(0) })
    }

    fn add(&mut self, interval: Epoch, from: NodeId, answer: &Blocks) {
        if self.interval != interval {
            (self.interval, self.answered) = (interval, Members::new());
        }
        if !self.answered.contains(&from) {
            self.answered.push(from);
        }
        for (place, (_, sum, bytes)) in self.blocks.iter_mut().zip(answer.iter()) {
            match sum {
                Checksum::DAMAGED => {}
                Checksum::HOLE | Checksum::ZEROED => {
                    *place = Some(Segment::Hole(BLOCK_SIZE as u32))
                }
                _ => *place = Some(Segment::Data(answer.data.slice_ref(bytes))),
            }
        }
    }

    fn is_whole(&self) -> bool {
        self.blocks.iter().all(Option::is_some)
    }
}

/// The runs of holes and of other blocks, each with its length in bytes.
fn extents(blocks: &Blocks) -> impl Iterator<Item = Extent> {
    let runs = blocks.sums.chunk_by(|a, b| a.is_blank() == b.is_blank());
    runs.map(|run| Extent { len: run.len() as u64 * BLOCK, is_hole: run[0].is_blank() })
}

fn segments(blocks: &Blocks) -> impl Iterator<Item = Segment> {
    let mut taken = 0;
    extents(blocks).map(move |Extent { len, is_hole }| {
        if is_hole {
            return Segment::Hole(len as u32);
        }
        taken += len as usize;
        Segment::Data(blocks.data.slice(taken - len as usize..taken))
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
        (kept.start, (kept.start - start) as usize..(kept.end - start) as usize)
    }

    fn segment(&mut self, segment: Segment) -> (u64, Segment) {
        let (offset, kept) = self.next(segment.len() as u64);
        match segment {
            _ if kept.len() == segment.len() => (offset, segment),
            Segment::Data(bytes) => (offset, Segment::Data(bytes.slice(kept))),
            Segment::Hole(_) => (offset, Segment::Hole(kept.len() as u32)),
        }
    }

    fn extent(&mut self, extent: Extent) -> (u64, Extent) {
        let (offset, kept) = self.next(extent.len);
        (offset, Extent { len: kept.len() as u64, ..extent })
    }
}

impl Gateway {
    pub(crate) fn handle_blocks(&mut self, now: Time, number: u64, from: NodeId, blocks: Blocks) {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        let members = piece.group(self.feed.map()).acting.len();
        let Work::Read { sums_only, salvage } = &mut piece.work else { return };
        if blocks.span() != cut::span_of(&piece.range) || !(*sums_only || blocks.verify(piece.key))
        {
            self.counters.bad_answers += 1;
            return self.retry_soon(now, number, from);
        }
        let mut clipper = Clipper::new(piece.range.clone());
        let mut result = Ok(());
        match &mut self.jobs[piece.job.0].kind {
            Kind::Status(found) => found.extend(extents(&blocks).map(|it| clipper.extent(it))),
            Kind::Read(found) if !blocks.is_damaged() => {
                found.extend(segments(&blocks).map(|it| clipper.segment(it)));
            }
            Kind::Read(found) => {
                self.counters.bad_answers += 1;
                let salvage = salvage.get_or_insert_with(|| Salvage::new(blocks.sums.len()));
                salvage.add(piece.interval, from, &blocks);
                if salvage.is_whole() {
                    found.extend(salvage.blocks.drain(..).flatten().map(|it| clipper.segment(it)));
                } else if salvage.answered.len() < members {
                    return self.retry_soon(now, number, from);
                } else {
                    result = Err(CommandError::Unreadable);
                }
            }
            Kind::Write(_) | Kind::Zero => unreachable!("only reads are cut into reads"),
        }
        let piece = self.take_piece(number);
        self.steering.handle_answer(now, number, from, &piece);
        self.finish(now, piece, result);
    }
}
