//! The checksum of every block, as of the checkpoint being written.
//!
//! Checksums lie in pages, apart from the data. Memory and the image hold each page's *seal*, a
//! CRC of it, so a page that is stale or misplaced fails just as a rotten one does, even if its
//! data is stale to match. A page has two sides and is rewritten on the other, so a torn write
//! never touches the side that the root vouches for.
//!
//! A new checksum does not go to its page at once, which would cost a read and a write for each
//! random write. It stays *loose*, in memory and in the image, until the page has gathered enough.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::BLOCK_SIZE;
use ballast_wire::Checksum;
use serde::{Deserialize, Serialize};

use crate::frame::crc;
use crate::layout::{PAGE_SUMS, Page, Place, SLOT_PAGES, Slot};

/// A page with this many loose checksums is worth rewriting.
const RIPE: usize = 32;
/// What having any loose checksums costs a page in memory, counted in checksums.
const PAGE_WEIGHT: usize = 4;

/// The lowest bit is the side. The rest is zero for a page of holes that was never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(#[serde(with = "postcard::fixint::le")] u64);

impl Seal {
    pub fn is_blank(self) -> bool {
        self.0 <= 1
    }

    pub fn side(self) -> u64 {
        self.0 & 1
    }

    /// The seal of `page`, once it has replaced the one with this seal.
    pub fn next(self, page: &[u8]) -> Self {
        Self::of(page, self.side() ^ 1)
    }

    pub fn matches(self, page: &[u8]) -> bool {
        page.len() == BLOCK_SIZE && self == Self::of(page, self.side())
    }

    fn of(page: &[u8], side: u64) -> Self {
        Self(crc(page).max(2) & !1 | side)
    }
}

pub fn sum_in(page: &[u8], at: u16) -> Checksum {
    Checksum(u64::from_le_bytes(page.as_chunks().0[usize::from(at)]))
}

/// By position in the page, in order.
pub type Loose = Vec<(u16, Checksum)>;

#[derive(Debug, Default)]
pub struct Sums {
    /// As plain numbers, so that those of unused slots take no real memory.
    seals: Vec<u64>,
    loose: BTreeMap<Page, Loose>,
    ripe: BTreeSet<Page>,
    weight: usize,
}

impl Sums {
    pub fn new(slots: u32) -> Self {
        Self { seals: vec![0; slots as usize * SLOT_PAGES], ..Self::default() }
    }

    pub fn seal(&self, page: Page) -> Seal {
        Seal(self.seals[page.0 as usize])
    }

    pub fn loose(&self, page: Page) -> &[(u16, Checksum)] {
        self.loose.get(&page).map_or(&[], Vec::as_slice)
    }

    /// Whether the page on the disk has anything left to say.
    pub fn needs_page(&self, page: Page) -> bool {
        !self.seal(page).is_blank() && self.loose(page).len() < usize::from(PAGE_SUMS)
    }

    /// The memory that loose checksums take, counted in checksums.
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn pop_ripe(&mut self) -> Option<Page> {
        self.ripe.pop_first()
    }

    /// The pages with loose checksums from `page` on, going round once.
    pub fn loose_from(&self, page: Page) -> impl Iterator<Item = Page> {
        self.loose.range(page..).chain(self.loose.range(..page)).map(|(&page, _)| page)
    }

    pub fn weight_of(&self, page: Page) -> usize {
        self.loose.get(&page).map_or(0, |loose| loose.len() + PAGE_WEIGHT)
    }

    pub fn put(&mut self, place: Place, sum: Checksum) {
        let loose = self.loose.entry(place.page()).or_default();
        match loose.binary_search_by_key(&place.within_page(), |(at, _)| *at) {
            Ok(found) => loose[found].1 = sum,
            Err(before) => {
                self.weight += if loose.is_empty() { 1 + PAGE_WEIGHT } else { 1 };
                loose.insert(before, (place.within_page(), sum));
            }
        }
        if loose.len() >= RIPE {
            self.ripe.insert(place.page());
        }
    }

    /// Makes every block of the slot a hole.
    pub fn empty(&mut self, slot: Slot) {
        for page in slot.pages() {
            self.set(page, Seal(self.seal(page).side()), Loose::new());
        }
    }

    pub fn set(&mut self, page: Page, seal: Seal, loose: Loose) {
        self.seals[page.0 as usize] = seal.0;
        self.weight -= self.weight_of(page);
        self.ripe.remove(&page);
        if loose.is_empty() {
            self.loose.remove(&page);
        } else {
            self.weight += loose.len() + PAGE_WEIGHT;
            self.loose.insert(page, loose);
        }
    }
}
