//! A checkpoint's second step: fold loose checksums into their pages.
//!
//! It takes the pages that are ripe, then others in turn while there are too many loose checksums.
//! No page is written twice in one checkpoint, so the side that the root vouches for stays whole.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::BLOCK_SIZE;
use ballast_wire::Checksum;
use bytes::Bytes;

use crate::Core;
use crate::device::IoClass;
use crate::index::Chunk;
use crate::layout::Page;
use crate::ops::Purpose;
use crate::sums::Loose;

#[derive(Debug, Default)]
pub struct Fold {
    /// Where the round of unripe pages has got to. It carries on from one checkpoint to the next.
    cursor: Page,
    /// With the new page, once it is being written.
    in_flight: BTreeMap<Page, Bytes>,
    /// The loose checksums of `in_flight`, which are as good as gone.
    leaving: usize,
    unreadable: BTreeSet<Page>,
}

impl Fold {
    pub fn load(&self) -> usize {
        self.in_flight.len()
    }

    /// Starts on a page, if one needs it.
    pub fn step(&mut self, core: &mut Core) -> bool {
        let Some(page) = core.sums.pop_ripe().or_else(|| self.next_unripe(core)) else {
            return false;
        };
        self.leaving += core.sums.weight_of(page);
        let seal = core.sums.seal(page);
        if !core.sums.needs_page(page) {
            self.write(page, filled_with(Checksum::HOLE), core);
        } else if let Some(cached) = core.cache.get(page, seal) {
            self.write(page, cached.to_vec(), core);
        } else {
            let offset = core.layout.offset_of_page(page, seal.side());
            core.ops.read(Purpose::FoldRead(page), IoClass::Apply, offset, 1);
            self.in_flight.insert(page, Bytes::new());
        }
        true
    }

    pub fn end(&mut self) {
        self.unreadable.clear();
    }

    /// `bytes` is empty after an error. That may pass, so the page is left for another time.
    pub fn handle_read(&mut self, page: Page, bytes: &[u8], core: &mut Core) {
        if bytes.is_empty() {
            self.leave(page, core);
            self.unreadable.insert(page);
        } else if core.sums.seal(page).matches(bytes) {
            self.write(page, bytes.to_vec(), core);
        } else {
            self.write(page, filled_with(Checksum::DAMAGED), core);
        }
    }

    pub fn handle_written(&mut self, page: Page, core: &mut Core) {
        let bytes = self.leave(page, core);
        let seal = core.sums.seal(page).next(&bytes);
        core.sums.set(page, seal, Loose::new());
        core.cache.insert(page, seal, &bytes);
        // Only to get the new seal into the image: the oldest generation's past is never asked for.
        core.state.dirty.oldest().touched.insert(page.slot(), Chunk::default());
    }

    fn next_unripe(&mut self, core: &Core) -> Option<Page> {
        if core.sums.weight() - self.leaving <= core.most_loose_sums {
            return None;
        }
        let is_free =
            |page: &Page| !self.in_flight.contains_key(page) && !self.unreadable.contains(page);
        let page = core.sums.loose_from(self.cursor).find(is_free)?;
        self.cursor = Page(page.0 + 1);
        Some(page)
    }

    fn write(&mut self, page: Page, mut bytes: Vec<u8>, core: &mut Core) {
        for &(at, sum) in core.sums.loose(page) {
            bytes.as_chunks_mut().0[usize::from(at)] = sum.0.to_le_bytes();
        }
        let bytes = core.ops.scratch.copy(&bytes);
        let offset = core.layout.offset_of_page(page, core.sums.seal(page).side() ^ 1);
        core.ops.write(Purpose::FoldWrite(page), offset, vec![bytes.clone()]);
        self.in_flight.insert(page, bytes);
    }

    fn leave(&mut self, page: Page, core: &Core) -> Bytes {
        self.leaving -= core.sums.weight_of(page);
        self.in_flight.remove(&page).expect("it is in flight")
    }
}

fn filled_with(sum: Checksum) -> Vec<u8> {
    sum.0.to_le_bytes().repeat(BLOCK_SIZE / size_of::<u64>())
}
