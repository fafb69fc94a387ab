//! What a change does to a chunk: to its version, its segments and their blocks.
//!
//! A segment takes an extent only while its blocks differ from each other, or have bytes.

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, CHUNK_SEGMENTS, ChunkKey, SEGMENT_BLOCKS, Span};
use ballast_wire::{Blocks, Checksum, Position};
use bytes::Bytes;

use super::State;
use crate::claims::Holding;
use crate::dirty::Block;
use crate::extents::Release;
use crate::index::{Chunk, Mapping, packed};
use crate::layout::Extent;

/// Beyond this, a segment that is trimmed piecemeal keeps its extent until it is trimmed again, and
/// such a chunk its place in the index.
const MAX_THINNED: usize = 1 << 16;

/// A chunk that is being changed.
pub struct Open {
    key: ChunkKey,
    chunk: Chunk,
}

impl Mapping {
    /// The mapping of a segment that has only blocks with this checksum, if that needs no extent.
    pub fn all(sum: Checksum) -> Option<Self> {
        match sum {
            Checksum::HOLE => Some(Self::Absent),
            Checksum::ZEROED => Some(Self::Zeroed),
            _ => None,
        }
    }

    /// The checksum of every block of a segment that is not stored.
    pub fn background(self) -> Checksum {
        if self == Self::Zeroed { Checksum::ZEROED } else { Checksum::HOLE }
    }

    /// What the segment becomes once it is given these blocks, if that needs no extent.
    fn without_extent(self, sums: &[Checksum]) -> Option<Self> {
        let uniform = Self::all(sums[0]).filter(|_| sums.iter().all(|sum| *sum == sums[0]))?;
        (uniform == self || sums.len() == usize::from(SEGMENT_BLOCKS)).then_some(uniform)
    }
}

impl State {
    /// Those of `segments` that would have to be granted an extent to be written.
    pub fn lacking(
        &self,
        key: ChunkKey,
        segments: impl Iterator<Item = u8>,
    ) -> impl Iterator<Item = u8> {
        let mut chunk = None;
        segments.filter(move |&segment| {
            let chunk = chunk.get_or_insert_with(|| self.index.get(key));
            chunk.segments.get(segment).extent().is_none()
                && !self.claims.keeps_extent_for((key, segment))
        })
    }

    /// The same for a patch, which does nothing to a chunk that does not exist.
    pub fn lacking_for_patch(&self, key: ChunkKey, blocks: &Blocks) -> impl Iterator<Item = u8> {
        let chunk = self.index.get(key);
        let needs_extent = move |&(segment, part): &(u8, Span)| {
            let mapping = chunk.segments.get(segment);
            chunk.exists() && mapping.without_extent(blocks.sums_of(part)).is_none()
        };
        self.lacking(key, blocks.span().segments().filter(needs_extent).map(|it| it.0))
    }

    /// Gives a chunk its next version, and edits it if it then exists.
    pub(super) fn change(
        &mut self,
        key: ChunkKey,
        version: impl FnOnce(Position) -> Position,
        edit: impl FnOnce(&mut Self, &mut Open),
    ) {
        let mut open = Open { key, chunk: self.index.get(key) };
        let has_existed = open.chunk.exists();
        open.chunk.version = version(open.chunk.version);
        if open.chunk.exists() {
            edit(self, &mut open);
            if open.chunk.segments.are_all_absent() {
                self.note_emptied(key);
            }
        } else if has_existed {
            (0..CHUNK_SEGMENTS.exact::<u8>())
                .for_each(|at| self.remap(&mut open, at, Mapping::Absent));
            self.dirty.note_removal(key);
            self.unjournalled += 1;
        } else {
            return;
        }
        let after = packed::pack(&open.chunk);
        self.dirty.touch(key, self.index.body(key).unwrap_or(packed::REMOVED), &after);
        self.index.set_packed(key, &after);
    }

    /// The data is missing if it does not have to be written to the extent.
    pub(super) fn write(
        &mut self,
        open: &mut Open,
        blocks: &Blocks,
        mut data: Bytes,
        grants: &[(u8, Extent)],
    ) {
        for (segment, part) in blocks.span().segments() {
            let sums = blocks.sums_of(part);
            match open.chunk.segments.get(segment).without_extent(sums) {
                Some(uniform) => self.remap(open, segment, uniform),
                None => {
                    let extent = self.store(open, segment, grants);
                    self.put(extent, part.first, sums, &mut data, false);
                    if !sums.iter().all(|sum| sum.has_bytes()) {
                        self.note_thinned(open.key, segment);
                    }
                }
            }
        }
    }

    /// The blocks fill a segment, and are in the extent that their entry held, or on their way there.
    pub(super) fn place(
        &mut self,
        open: &mut Open,
        blocks: &Blocks,
        mut data: Bytes,
        holding: Holding,
    ) {
        let (segment, _) = blocks.span().segments().next().expect("it fills one");
        self.remap(open, segment, Mapping::Stored(holding.extent));
        self.dirty.empty(holding.extent, Checksum::HOLE);
        if holding.is_written && !holding.is_restored {
            data = Bytes::new();
        }
        self.put(holding.extent, 0, &blocks.sums, &mut data, !holding.is_restored);
    }

    /// Makes blocks holes, or zeroed. Holes never take space, so that a full disk can be trimmed.
    pub(super) fn fill(&mut self, open: &mut Open, span: Span, sum: Checksum) {
        let sums = [sum; SEGMENT_BLOCKS as usize];
        for (segment, part) in span.segments() {
            let (mapping, sums) = (open.chunk.segments.get(segment), &sums[..part.count.into()]);
            match mapping.without_extent(sums) {
                Some(uniform) => self.remap(open, segment, uniform),
                None if mapping == Mapping::Zeroed => {}
                None => {
                    let extent = self.store(open, segment, &[]);
                    self.put(extent, part.first, sums, &mut Bytes::new(), false);
                    self.note_thinned(open.key, segment);
                }
            }
        }
    }

    pub(super) fn release(&mut self, extent: Extent, why: Release) {
        self.extents.release(extent, self.dirty.open_number(), why);
        self.dirty.empty(extent, Checksum::HOLE);
        self.unjournalled += 1;
    }

    /// The segment's extent: the one that it has, or that it was granted, or that its claim keeps.
    fn store(&mut self, open: &mut Open, segment: u8, grants: &[(u8, Extent)]) -> Extent {
        let mapping = open.chunk.segments.get(segment);
        if let Mapping::Stored(extent) = mapping {
            return extent;
        }
        let granted = grants.iter().find(|grant| grant.0 == segment).map(|grant| grant.1);
        let granted = granted.inspect(|&extent| _ = self.extents.take(extent));
        let kept = || self.claims.segments.get_mut(&(open.key, segment))?.extent.take();
        let extent = granted.or_else(kept).expect("the segment was granted an extent, or claimed");
        self.dirty.empty(extent, mapping.background());
        open.chunk.segments.replace(segment, Mapping::Stored(extent));
        extent
    }

    /// Replaces the whole segment.
    fn remap(&mut self, open: &mut Open, segment: u8, new: Mapping) {
        let old = open.chunk.segments.replace(segment, new);
        let claim = self.claims.segments.get_mut(&(open.key, segment));
        match (old.extent(), new.extent(), claim) {
            (Some(old), Some(_), _) => self.release(old, Release::Replaced),
            (Some(old), None, None) => self.release(old, Release::Trimmed),
            (Some(old), None, Some(claim)) => {
                claim.extent = Some(old);
                self.dirty.empty(old, Checksum::HOLE);
            }
            (None, Some(_), Some(claim)) => {
                let kept = claim.extent.take().expect("a claimed segment has an extent");
                self.release(kept, Release::Replaced);
            }
            (None, ..) => {}
        }
    }

    fn put(
        &mut self,
        to: Extent,
        first: u16,
        sums: &[Checksum],
        data: &mut Bytes,
        is_placed: bool,
    ) {
        let blocks = sums.iter().map(|&sum| {
            let bytes = (sum.has_bytes() && !data.is_empty()).then(|| data.split_to(BLOCK_SIZE));
            self.unjournalled += u64::from(bytes.is_none() || is_placed);
            Block { sum, bytes, is_placed }
        });
        self.dirty.put(to.place(first), blocks);
    }

    pub fn note_emptied(&mut self, key: ChunkKey) {
        if self.emptied.len() < MAX_THINNED {
            self.emptied.insert(key);
        }
    }

    fn note_thinned(&mut self, key: ChunkKey, segment: u8) {
        if self.thinned.len() < MAX_THINNED {
            self.thinned.insert((key, segment));
        }
    }
}
