//! Reads, which return the blocks as they stood when the read began.
//!
//! A read takes what it can from memory at once, and asks the disk for the missing checksum pages
//! and the data together. Nothing overwrites what it asked for until it is over, since writers
//! wait at a [`Fence`]. So a mismatch is always damage, and never a race.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ChunkKey, Span};
use ballast_wire::{Blocks, Checksum, ChecksumKey, Rewind};
use bytes::{Bytes, BytesMut};
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use crate::device::IoClass;
use crate::dirty::Block;
use crate::index::Mapping;
use crate::layout::{BLOCK, Place};
use crate::ops::Purpose;
use crate::state::State;
use crate::sums::{Digest, sum_in};
use crate::veil::{is_veil, lift};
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

/// Where checksums that are on the disk are taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Cache,
    Disk,
}

#[derive(Debug, Default)]
pub struct Reads {
    slots: Slab<Read>,
    /// The numbers of those that wait for the disk, in order.
    waiting: VecDeque<u64>,
    begun: u64,
    done: VecDeque<(ReadId, Blocks)>,
    /// Those that have found damage. They wait for the label, which tells rot from a disk that fails
    /// or garbles every read.
    damaged: BTreeMap<u64, (ReadId, Blocks)>,
    /// The label was wrong too, when it was last read.
    pub is_disk_unreadable: bool,
}

#[derive(Debug)]
struct Read {
    number: u64,
    request: Request,
    /// For each block of the span. Nothing while its checksum page is being read.
    blocks: SmallVec<[Option<Block>; 1]>,
    unknown: SmallVec<[Unknown; 1]>,
    pieces: SmallVec<[Piece; 1]>,
    in_flight: usize,
}

/// Some of a read's blocks, all in one extent, whose checksums are in a page and its twin.
#[derive(Debug)]
struct Unknown {
    blocks: Range<usize>,
    first: Place,
    digest: Digest,
    twins: [u64; 2],
    /// Whether one of the two has been found sound, and whether one has been found damaged.
    is_found: bool,
    is_flawed: bool,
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
        self.waiting.front().is_none_or(|&oldest| oldest > fence.0)
    }

    pub fn poll(&mut self) -> Option<(ReadId, Blocks)> {
        self.done.rewind();
        self.done.pop_front()
    }

    pub fn begin(&mut self, request: Request, core: &mut Core) {
        let Request { key, span, class, .. } = request;
        assert!(span.is_valid());
        self.begun += 1;
        let slot = self.slots.insert(Read::new(self.begun, request));
        let (chunk, read) = (core.state.index.get(key), &mut self.slots[slot]);
        for (segment, part) in span.segments() {
            let start = usize::from(part.first - span.first);
            let blocks = start..start + usize::from(part.count);
            match chunk.segments.get(segment) {
                Mapping::Stored(extent) => {
                    read.look_up(slot, blocks, extent.place(part.first), core);
                }
                uniform => read.blocks[blocks].fill(Some(Block::stored(uniform.background()))),
            }
        }
        for (at, Piece { blocks, offset, .. }) in read.pieces.iter().enumerate() {
            core.ops.read(Purpose::ReadData(slot, at), class, *offset, bytes_in(blocks));
        }
        read.in_flight += read.pieces.len();
        if read.in_flight == 0 {
            self.conclude(slot, core);
        } else {
            self.waiting.push_back(self.begun);
        }
    }

    /// `bytes` is empty after an error. A longer piece is then read again block by block, so that
    /// a bad sector costs only the block that it held.
    pub fn handle_data(&mut self, slot: usize, piece: usize, bytes: Bytes, core: &mut Core) {
        self.advance(slot, core, |read, core| {
            let Piece { blocks, offset, data } = &mut read.pieces[piece];
            if !bytes.is_empty() || blocks.len() == 1 {
                return *data = bytes;
            }
            for (at, offset) in std::mem::take(blocks).zip((*offset..).step_by(BLOCK_SIZE)) {
                let purpose = Purpose::ReadData(slot, read.pieces.len());
                core.ops.read(purpose, read.request.class, offset, BLOCK_SIZE);
                read.pieces.push(Piece { blocks: at..at + 1, offset, data: Bytes::new() });
                read.in_flight += 1;
            }
        });
    }

    /// `page` is empty after an error.
    pub fn handle_page(&mut self, slot: usize, offset: u64, page: &[u8], core: &mut Core) {
        self.advance(slot, core, |read, core| {
            let mut next = None;
            for unknown in read.unknown.iter_mut().filter(|it| it.twins.contains(&offset)) {
                let Unknown { ref blocks, first, digest, twins, .. } = *unknown;
                let sums = core.layout.sums_in(page, first.extent());
                let is_sound = digest.matches(sums);
                if is_sound {
                    fill(&mut read.blocks[blocks.clone()], first, |at| Some(sum_in(sums, at)));
                    core.cache.insert(first.extent(), digest, sums);
                }
                unknown.is_found |= is_sound;
                unknown.is_flawed |= !is_sound;
                if unknown.is_found && unknown.is_flawed {
                    core.sums.note_flawed(first.extent());
                }
                if offset == twins[0] && (!is_sound || read.request.want == Want::Verified) {
                    next = Some(twins[1]);
                }
            }
            next.into_iter().for_each(|twin| read.ask_for_page(slot, twin, core));
        });
    }

    pub fn handle_label(&mut self, number: u64) {
        self.done.extend(self.damaged.remove(&number));
    }

    fn advance(&mut self, slot: usize, core: &mut Core, step: impl FnOnce(&mut Read, &mut Core)) {
        let read = &mut self.slots[slot];
        step(read, core);
        read.in_flight -= 1;
        if read.in_flight == 0 {
            self.waiting.remove(self.waiting.binary_search(&read.number).expect("it is waiting"));
            self.conclude(slot, core);
        }
    }

    fn conclude(&mut self, slot: usize, core: &mut Core) {
        let mut read = self.slots.remove(slot);
        let (number, Request { id, class, key, span, want }) = (read.number, read.request);
        if want == Want::Kept {
            for (block, at) in read.blocks.iter_mut().zip(span.blocks()) {
                if block.as_ref().is_none_or(|block| block.sum == Checksum::DAMAGED) {
                    *block = core.state.kept_sum(key, at).map(Block::stored);
                }
            }
        }
        if matches!(want, Want::Sums | Want::Kept) {
            read.replace_veils(&core.state);
        }
        let blocks = read.finish(&core.state.checksum_key);
        if blocks.is_damaged() {
            core.ops.read(Purpose::ReadLabel(number), class, 0, core.layout.shape.sector_size);
            self.damaged.insert(number, (id, blocks));
        } else {
            self.done.push_back((id, blocks));
        }
    }
}

/// Takes what memory knows of the blocks from `first` on, newest first. They lie in one extent.
pub fn recall(blocks: &mut [Option<Block>], first: Place, source: Source, core: &Core) {
    let (extent, positions) = Place::within_one_extent(first..first.plus(blocks.len()));
    for generation in core.state.dirty.newest_first() {
        if let Some(dirty) = generation.blocks.get(&extent) {
            for (at, block) in dirty.range(positions.clone()) {
                blocks[usize::from(at - positions.start)].get_or_insert_with(|| block.clone());
            }
        }
        if let Some(&background) = generation.emptied.get(&extent) {
            return fill(blocks, first, |_| Some(background));
        }
    }
    let (loose, digest) = (core.sums.loose(extent), core.sums.digest(extent));
    fill(blocks, first, |at| loose.get(at).copied().or(digest.background()));
    if source == Source::Cache
        && blocks.iter().any(Option::is_none)
        && let Some(sums) = core.cache.get(extent, digest)
    {
        fill(blocks, first, |at| Some(sum_in(sums, at)));
    }
}

/// Gives the blocks that have no checksum yet the one for their position in the extent.
fn fill(blocks: &mut [Option<Block>], first: Place, sum_at: impl Fn(u8) -> Option<Checksum>) {
    for (block, at) in blocks.iter_mut().zip(first.within_extent()..) {
        if block.is_none() {
            *block = sum_at(at).map(Block::stored);
        }
    }
}

fn bytes_in(blocks: &Range<usize>) -> usize {
    blocks.len() * BLOCK_SIZE
}

impl Read {
    fn new(number: u64, request: Request) -> Self {
        let blocks = smallvec![None; usize::from(request.span.count)];
        let (unknown, pieces) = Default::default();
        Self { number, request, blocks, unknown, pieces, in_flight: 0 }
    }

    /// Deals with the blocks that lie in one extent, from `first` on.
    fn look_up(&mut self, slot: usize, blocks: Range<usize>, first: Place, core: &mut Core) {
        let Request { want, class, .. } = self.request;
        // Repair looks at the disk's own page, or one that had rotted would keep its holes damaged.
        let source = match (want, class) {
            (Want::Verified, _) | (Want::Sums | Want::Veils, IoClass::Background) => Source::Disk,
            _ => Source::Cache,
        };
        recall(&mut self.blocks[blocks.clone()], first, source, core);
        if !matches!(want, Want::Sums | Want::Veils) {
            self.plan(blocks.clone(), core.layout.offset_of(first));
        }
        if self.blocks[blocks.clone()].iter().any(Option::is_none) {
            let digest = core.sums.digest(first.extent());
            let page = core.layout.page_of(first.extent());
            let twins = core.layout.offsets_of_page(page, digest.side());
            if self.unknown.iter().all(|other| other.twins != twins) {
                self.ask_for_page(slot, twins[0], core);
            }
            let (is_found, is_flawed) = (false, false);
            self.unknown.push(Unknown { blocks, first, digest, twins, is_found, is_flawed });
        }
    }

    fn ask_for_page(&mut self, slot: usize, offset: u64, core: &mut Core) {
        let len = core.layout.shape.sector_size;
        core.ops.read(Purpose::ReadPage(slot, offset), self.request.class, offset, len);
        self.in_flight += 1;
    }

    /// Finds the fewest pieces that hold every block whose bytes may be needed from the disk.
    fn plan(&mut self, blocks: Range<usize>, offset: u64) {
        for (at, offset) in blocks.zip((offset..).step_by(BLOCK_SIZE)) {
            let block = self.blocks[at].as_ref();
            let is_marked = |block: &Block| block.sum == Checksum::DAMAGED;
            if block.is_some_and(|block| !block.sum.has_bytes() || block.bytes.is_some())
                && !(self.request.want == Want::Kept && block.is_some_and(is_marked))
            {
                continue;
            }
            match self.pieces.last_mut() {
                Some(last) if last.offset + (at - last.blocks.start) as u64 * BLOCK == offset => {
                    last.blocks.end = at + 1;
                }
                _ => self.pieces.push(Piece { blocks: at..at + 1, offset, data: Bytes::new() }),
            }
        }
    }

    /// Other reads need not look for them, since they verify the bytes.
    fn replace_veils(&mut self, state: &State) {
        let Request { key, span, want, .. } = self.request;
        if !state.logs.get(key.group(state.index.group_bits())).is_some_and(|log| log.has_damage) {
            return;
        }
        for (at, block) in span.blocks().enumerate() {
            if let Some(mark) = self.blocks[at].as_ref().map(|it| it.sum).filter(|it| is_veil(*it))
            {
                let found =
                    self.bytes(at).map(|it| Checksum::of(&state.checksum_key, key, block, it));
                let sum = if want == Want::Kept { lift(mark, found) } else { Checksum::DAMAGED };
                self.blocks[at] = Some(Block::stored(sum));
            }
        }
    }

    fn finish(&mut self, secret: &ChecksumKey) -> Blocks {
        let sums = (0..self.blocks.len()).map(|at| self.verified_sum(secret, at)).collect();
        let mut blocks = Blocks { first: self.request.span.first, sums, data: Bytes::new() };
        if matches!(self.request.want, Want::Data | Want::Kept) {
            blocks.data = self.gather(&blocks.sums);
        }
        blocks
    }

    fn verified_sum(&self, secret: &ChecksumKey, at: usize) -> Checksum {
        let Request { key, span, want, .. } = self.request;
        let Some(Block { sum, bytes, .. }) = &self.blocks[at] else { return Checksum::DAMAGED };
        let is_sound = matches!(want, Want::Sums | Want::Veils)
            || !sum.has_bytes()
            || bytes.is_some()
            || self.bytes(at).is_some_and(|b| {
                Checksum::of(secret, key, span.first + at.exact::<u16>(), b) == *sum
            });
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
    fn gather(&mut self, sums: &[Checksum]) -> Bytes {
        let present = || (0..sums.len()).filter(|&at| sums[at].has_bytes());
        if let [_] = sums
            && let Some(bytes) = self.blocks[0].as_mut().and_then(|block| block.bytes.take())
        {
            return bytes;
        }
        if let [piece] = &self.pieces[..]
            && present().eq(piece.blocks.clone())
            && present().all(|at| self.in_memory(at).is_none())
        {
            return std::mem::take(&mut self.pieces[0].data);
        }
        let mut data = BytesMut::with_capacity(present().count() * BLOCK_SIZE);
        present().for_each(|at| data.extend_from_slice(self.bytes(at).expect("it was verified")));
        data.freeze()
    }
}
