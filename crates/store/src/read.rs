//! Reads, which return the blocks as they stood when the read began.
//!
//! A read takes what it can from memory at once, and asks the disk for the missing checksum pages
//! and the data together. Nothing overwrites what it asked for until it is over, since writers
//! wait at a [`Fence`]. So a mismatch is always damage, and never a race.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ballast_map::{BLOCK_SIZE, ChunkKey, Span};
use ballast_wire::{Blocks, Checksum};
use bytes::{Bytes, BytesMut};
use smallvec::{SmallVec, smallvec};

use crate::cache::Cache;
use crate::device::IoClass;
use crate::dirty::Block;
use crate::layout::{BLOCK, PAGE_SUMS, Page, Slot};
use crate::ops::{Ops, Purpose};
use crate::sums::{Seal, sum_in};
use crate::{Core, ReadId, Want};

/// Stands behind the reads that had begun when it was made.
#[derive(Clone, Copy, Debug)]
pub struct Fence(u64);

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub id: ReadId,
    pub key: ChunkKey,
    pub span: Span,
    pub want: Want,
    pub class: IoClass,
}

#[derive(Debug, Default)]
pub struct Reads {
    waiting: BTreeMap<u64, Read>,
    begun: u64,
    done: VecDeque<(ReadId, Blocks)>,
}

#[derive(Debug)]
struct Read {
    request: Request,
    slot: Slot,
    /// For each block of the span. Nothing while its checksum page is being read.
    blocks: SmallVec<[Option<Block>; 1]>,
    pages: SmallVec<[(Page, Seal); 1]>,
    pieces: SmallVec<[Piece; 1]>,
    in_flight: usize,
}

/// Some of a read's blocks that lie together on the disk.
#[derive(Debug)]
struct Piece {
    blocks: Range<usize>,
    offset: u64,
    data: Bytes,
}

impl Reads {
    pub fn fence(&self) -> Fence {
        Fence(self.begun)
    }

    pub fn have_passed(&self, fence: Fence) -> bool {
        self.waiting.first_key_value().is_none_or(|(&oldest, _)| oldest > fence.0)
    }

    pub fn poll(&mut self) -> Option<(ReadId, Blocks)> {
        self.done.pop_front()
    }

    pub fn begin(&mut self, request: Request, core: &mut Core) {
        let Request { id, key, span, want, class } = request;
        assert!(span.is_valid());
        let Some(slot) = core.state.index.find(key) else {
            return self.done.push_back((id, Blocks::filled(span, Checksum::HOLE)));
        };
        let mut read = Read::new(request, slot);
        read.look_up(core);
        self.begun += 1;
        for &(page, seal) in &read.pages {
            let offset = core.layout.offset_of_page(page, seal.side());
            core.ops.read(Purpose::ReadPage(self.begun, page), class, offset, 1);
        }
        if want != Want::Sums {
            read.plan(core);
        }
        for (at, Piece { blocks, offset, .. }) in read.pieces.iter().enumerate() {
            core.ops.read(Purpose::ReadData(self.begun, at), class, *offset, blocks.len());
        }
        read.in_flight = read.pages.len() + read.pieces.len();
        if read.in_flight == 0 {
            self.done.push_back((id, read.finish()));
        } else {
            self.waiting.insert(self.begun, read);
        }
    }

    /// `bytes` is empty after an error. A longer piece is then read again block by block, so that
    /// a bad sector costs only the block that it held.
    pub fn handle_data(&mut self, number: u64, piece: usize, bytes: Bytes, ops: &mut Ops) {
        self.advance(number, |read| {
            let Piece { blocks, offset, data } = &mut read.pieces[piece];
            if !bytes.is_empty() || blocks.len() == 1 {
                return *data = bytes;
            }
            for (at, offset) in std::mem::take(blocks).zip((*offset..).step_by(BLOCK_SIZE)) {
                ops.read(
                    Purpose::ReadData(number, read.pieces.len()),
                    read.request.class,
                    offset,
                    1,
                );
                read.pieces.push(Piece { blocks: at..at + 1, offset, data: Bytes::new() });
                read.in_flight += 1;
            }
        });
    }

    pub fn handle_page(&mut self, number: u64, page: Page, bytes: &[u8], cache: &mut Cache) {
        self.advance(number, |read| {
            let &(_, seal) = read.pages.iter().find(|(own, _)| *own == page).expect("asked for");
            if seal.matches(bytes) {
                read.fill(page, |at| sum_in(bytes, at));
                cache.insert(page, seal, bytes);
            }
        });
    }

    fn advance(&mut self, number: u64, step: impl FnOnce(&mut Read)) {
        let read = self.waiting.get_mut(&number).expect("it is waiting");
        step(read);
        read.in_flight -= 1;
        if read.in_flight == 0 {
            let read = self.waiting.remove(&number).expect("just seen");
            self.done.push_back((read.request.id, read.finish()));
        }
    }
}

impl Read {
    fn new(request: Request, slot: Slot) -> Self {
        let blocks = smallvec![None; usize::from(request.span.count)];
        Self { request, slot, blocks, pages: smallvec![], pieces: smallvec![], in_flight: 0 }
    }

    /// Takes what memory knows, newest first, and notes the pages that must supply the rest.
    fn look_up(&mut self, core: &mut Core) {
        let first = self.slot.place(self.request.span.first);
        let end = first.plus(self.blocks.len());
        let mut is_emptied = false;
        for generation in core.state.dirty.newest_first() {
            for (place, block) in generation.blocks.range(first..end) {
                self.blocks[(place.0 - first.0) as usize].get_or_insert_with(|| block.clone());
            }
            is_emptied = generation.emptied.contains(&self.slot);
            if is_emptied {
                break;
            }
        }
        for page in (first.page().0..=first.plus(self.blocks.len() - 1).page().0).map(Page) {
            if is_emptied {
                self.fill(page, |_| Checksum::HOLE);
            } else {
                self.look_up_page(page, core);
            }
        }
    }

    fn look_up_page(&mut self, page: Page, core: &mut Core) {
        let loose = core.sums.loose(page);
        for (at, block) in self.unknown_in(page) {
            let found = loose.binary_search_by_key(&at, |(at, _)| *at).ok();
            *block =
                found.map(|found| Block { sum: loose[found].1, bytes: None, is_placed: false });
        }
        let seal = core.sums.seal(page);
        if self.unknown_in(page).next().is_none() {
            return;
        }
        // Repair looks at the disk's own page, or one that had rotted would keep its holes damaged.
        let Request { want, class, .. } = self.request;
        let may_use_cache =
            want == Want::Data || want == Want::Sums && class != IoClass::Background;
        match core.cache.get(page, seal) {
            _ if seal.is_blank() => self.fill(page, |_| Checksum::HOLE),
            Some(bytes) if may_use_cache => {
                self.fill(page, |at| sum_in(bytes, at));
            }
            _ => self.pages.push((page, seal)),
        }
    }

    /// The blocks with no checksum yet that `page` covers, by their position in it.
    fn unknown_in(&mut self, page: Page) -> impl Iterator<Item = (u16, &mut Option<Block>)> {
        let slot = self.slot;
        let blocks = self.request.span.blocks().zip(&mut self.blocks);
        blocks
            .filter(move |(at, block)| block.is_none() && slot.place(*at).page() == page)
            .map(|(at, block)| (at % PAGE_SUMS, block))
    }

    fn fill(&mut self, page: Page, sum_at: impl Fn(u16) -> Checksum) {
        for (at, block) in self.unknown_in(page) {
            *block = Some(Block { sum: sum_at(at), bytes: None, is_placed: false });
        }
    }

    /// Finds the fewest pieces that hold every block whose bytes may be needed from the slot.
    fn plan(&mut self, core: &Core) {
        for (at, block) in self.blocks.iter().enumerate() {
            if block.as_ref().is_some_and(|block| !block.sum.has_bytes() || block.bytes.is_some()) {
                continue;
            }
            let offset = core.offset_of(self.slot.place(self.request.span.first).plus(at));
            match self.pieces.last_mut() {
                Some(last) if last.offset + (at - last.blocks.start) as u64 * BLOCK == offset => {
                    last.blocks.end = at + 1;
                }
                _ => self.pieces.push(Piece { blocks: at..at + 1, offset, data: Bytes::new() }),
            }
        }
    }

    fn finish(self) -> Blocks {
        let sums = (0..self.blocks.len()).map(|at| self.verified_sum(at)).collect();
        let mut blocks = Blocks { first: self.request.span.first, sums, data: Bytes::new() };
        if self.request.want == Want::Data {
            blocks.data = self.gather(&blocks.sums);
        }
        blocks
    }

    fn verified_sum(&self, at: usize) -> Checksum {
        let Request { key, span, want, .. } = self.request;
        let Some(Block { sum, bytes, .. }) = &self.blocks[at] else { return Checksum::DAMAGED };
        let is_sound = want == Want::Sums
            || !sum.has_bytes()
            || bytes.is_some()
            || self.bytes(at).is_some_and(|b| Checksum::of(key, span.first + at as u16, b) == *sum);
        if is_sound { *sum } else { Checksum::DAMAGED }
    }

    fn in_memory(&self, at: usize) -> Option<&Bytes> {
        self.blocks[at].as_ref()?.bytes.as_ref()
    }

    fn bytes(&self, at: usize) -> Option<&[u8]> {
        self.in_memory(at).map(|bytes| &bytes[..]).or_else(|| {
            let piece = self.pieces.iter().find(|piece| piece.blocks.contains(&at))?;
            let start = (at - piece.blocks.start) * BLOCK_SIZE;
            piece.data.get(start..start + BLOCK_SIZE)
        })
    }

    /// The bytes of the blocks that have any. They are copied only if they lie in several places.
    fn gather(self, sums: &[Checksum]) -> Bytes {
        let present = || (0..sums.len()).filter(|&at| sums[at].has_bytes());
        if let [_] = sums
            && let Some(bytes) = self.in_memory(0)
        {
            return bytes.clone();
        }
        if let [piece] = &self.pieces[..]
            && present().eq(piece.blocks.clone())
            && present().all(|at| self.in_memory(at).is_none())
        {
            return piece.data.clone();
        }
        let mut data = BytesMut::with_capacity(present().count() * BLOCK_SIZE);
        present().for_each(|at| data.extend_from_slice(self.bytes(at).expect("it was verified")));
        data.freeze()
    }
}
