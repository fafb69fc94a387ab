//! Giving space back: from segments that were trimmed piecemeal, and from the store to its device.
//!
//! Nobody waits for either, so each call does a little, and the caller's clock sets the pace.

use std::ops::Range;

use ballast_map::{ChunkKey, SEGMENT_BLOCKS, SEGMENT_SIZE, Span};
use ballast_wire::Blocks;

use crate::Store;
use crate::claims::SegmentKey;
use crate::device::IoClass;
use crate::index::Mapping;
use crate::layout::Extent;
use crate::ops::Purpose;
use crate::read::{Source, recall};
use crate::sums::Digest;

/// How many segments one call looks at, and how many of their pages may be being read.
const MAX_SEGMENTS: usize = 64;
const MAX_READING: usize = 4;

#[derive(Debug)]
pub struct Reclaim {
    reading: usize,
    discarding: Option<Range<u32>>,
    /// The device has no use for discards, or has refused one.
    is_deaf: bool,
    are_discards_held: bool,
}

/// A segment that may have no bytes left, and which twin of its page is being read.
#[derive(Clone, Copy, Debug)]
pub struct Thinned {
    segment: SegmentKey,
    extent: Extent,
    /// As it was when the first read began.
    digest: Digest,
    twin: u8,
}

impl Reclaim {
    pub fn new(can_discard: bool) -> Self {
        Self { reading: 0, discarding: None, is_deaf: !can_discard, are_discards_held: false }
    }
}

impl Store {
    /// Frees a few segments that have no bytes left, and tells the device of up to 4 MiB that is no
    /// longer in use. Says whether there is more to do.
    pub fn reclaim(&mut self) -> bool {
        if self.is_faulty {
            return false;
        }
        for _ in 0..MAX_SEGMENTS {
            if self.reclaim.reading < MAX_READING
                && let Some(segment) = self.core.state.thinned.pop_first()
                && let Some(extent) = self.free_if_empty(segment)
            {
                let digest = self.core.sums.digest(extent);
                self.read_thinned_page(Thinned { segment, extent, digest, twin: 0 });
            }
        }
        self.discard();
        self.is_stirred = true;
        self.reclaim.discarding.is_some() || !self.core.state.thinned.is_empty()
    }

    /// Says whether [`Store::reclaim`] is to tell the device nothing for now.
    pub fn hold_discards(&mut self, are_held: bool) {
        self.reclaim.are_discards_held = are_held;
    }

    /// Takes a chunk that had nothing left but holes when it was last changed. It keeps its place in
    /// the index until an entry frees it, since its version must be the same on every copy.
    pub fn poll_emptied(&mut self) -> Option<ChunkKey> {
        self.core.state.emptied.pop_first()
    }

    /// `page` is empty after an error.
    pub(crate) fn handle_thinned_page(&mut self, thinned: Thinned, page: &[u8]) {
        self.reclaim.reading -= 1;
        let Thinned { segment, extent, digest, twin } = thinned;
        let sums = self.core.layout.sums_in(page, extent);
        if digest != self.core.sums.digest(extent) {
            // No checkpoint waits for this read, and one has changed the page meanwhile.
            self.core.state.thinned.insert(segment);
        } else if digest.matches(sums) {
            self.core.cache.insert(extent, digest, sums);
            self.free_if_empty(segment);
        } else if twin == 0 {
            self.read_thinned_page(Thinned { twin: 1, ..thinned });
        }
    }

    /// A discard is only advice, so its failure is no fault.
    pub(crate) fn handle_discarded(&mut self, error: Option<std::io::Error>) {
        let extents = self.reclaim.discarding.take().expect("it is in flight");
        self.core.state.extents.end_discard(extents);
        if let Some(error) = error {
            tracing::info!(%error, "the disk has refused a discard, and is sent no more");
            self.reclaim.is_deaf = true;
        }
    }

    /// Returns the segment's extent if only its page can tell.
    fn free_if_empty(&mut self, (key, segment): SegmentKey) -> Option<Extent> {
        let extent = self.core.state.index.get(key).segments.get(segment).extent()?;
        let mut blocks = [const { None }; SEGMENT_BLOCKS as usize];
        recall(&mut blocks, extent.place(0), Source::Cache, &self.core);
        let mut known = blocks.iter().flatten().map(|block| block.sum);
        let Some(sum) = known.next() else { return Some(extent) };
        if Mapping::all(sum).is_none() || known.any(|other| other != sum) {
            return None;
        }
        if blocks.iter().any(Option::is_none) {
            return Some(extent);
        }
        self.patch(key, Blocks::filled(Span::segment(segment), sum)).expect("it takes no space");
        None
    }

    fn read_thinned_page(&mut self, thinned: Thinned) {
        let (layout, Thinned { extent, digest, twin, .. }) = (&self.core.layout, thinned);
        let offset =
            layout.offsets_of_page(layout.page_of(extent), digest.side())[usize::from(twin)];
        let len = layout.shape.sector_size;
        self.core.ops.read(Purpose::Reclaim(thinned), IoClass::Background, offset, len);
        self.reclaim.reading += 1;
    }

    fn discard(&mut self) {
        if self.reclaim.discarding.is_none()
            && !self.reclaim.is_deaf
            && !self.reclaim.are_discards_held
            && let Some(extents) = self.core.state.extents.begin_discard(&self.core.layout)
        {
            let offset = self.core.layout.offset_of(Extent(extents.start).place(0));
            self.core.ops.discard(offset, extents.len() as u64 * SEGMENT_SIZE);
            self.reclaim.discarding = Some(extents);
        }
    }
}
