//! A bounded cache of extents' checksums.
//!
//! Each extent has one line that it may use. Extents are handed out lowest first, so a cache that is
//! large enough for them all never misses twice. Checksums are found only by their digest, so those
//! that have been replaced are simply never found.

use crate::layout::{Extent, SUMS_BYTES};
use crate::sums::Digest;

#[derive(Debug)]
pub struct Cache {
    /// Whose each line is.
    tags: Vec<(Extent, Digest)>,
    /// As plain bytes, so that lines take no real memory until they are used.
    lines: Vec<u8>,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let count = (bytes / SUMS_BYTES).max(1);
        Self { tags: vec![Default::default(); count], lines: vec![0; count * SUMS_BYTES] }
    }

    pub fn get(&self, extent: Extent, digest: Digest) -> Option<&[u8]> {
        let at = extent.0 as usize % self.tags.len();
        let is_there =
            self.tags[at] == (extent, digest.on_side(0)) && digest.background().is_none();
        is_there.then(|| &self.lines[at * SUMS_BYTES..][..SUMS_BYTES])
    }

    pub fn insert(&mut self, extent: Extent, digest: Digest, sums: &[u8]) {
        let at = extent.0 as usize % self.tags.len();
        self.tags[at] = (extent, digest.on_side(0));
        self.lines[at * SUMS_BYTES..][..SUMS_BYTES].copy_from_slice(sums);
    }
}
