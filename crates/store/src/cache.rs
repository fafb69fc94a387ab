//! A bounded cache of checksum pages, which evicts by the clock algorithm.
//!
//! A page is found only by its seal, so one that has been replaced is simply never found.

use ballast_map::BLOCK_SIZE;
use rustc_hash::FxHashMap;

use crate::layout::Page;
use crate::sums::Seal;

#[derive(Debug)]
pub struct Cache {
    capacity: usize,
    lines: Vec<Line>,
    by_page: FxHashMap<Page, usize>,
    hand: usize,
}

#[derive(Debug)]
struct Line {
    page: Page,
    seal: Seal,
    was_used: bool,
    bytes: Box<[u8]>,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / BLOCK_SIZE).max(1);
        let by_page = FxHashMap::with_capacity_and_hasher(2 * capacity, Default::default());
        Self { capacity, lines: Vec::with_capacity(capacity), by_page, hand: 0 }
    }

    pub fn get(&mut self, page: Page, seal: Seal) -> Option<&[u8]> {
        let line = &mut self.lines[*self.by_page.get(&page)?];
        line.was_used = true;
        (line.seal == seal).then_some(&line.bytes)
    }

    pub fn insert(&mut self, page: Page, seal: Seal, bytes: &[u8]) {
        let at = match self.by_page.get(&page) {
            Some(&at) => at,
            None if self.lines.len() < self.capacity => {
                self.by_page.insert(page, self.lines.len());
                return self.lines.push(Line { page, seal, was_used: false, bytes: bytes.into() });
            }
            None => {
                let at = self.evict();
                self.by_page.insert(page, at);
                at
            }
        };
        let line = &mut self.lines[at];
        (line.page, line.seal) = (page, seal);
        line.bytes.copy_from_slice(bytes);
    }

    fn evict(&mut self) -> usize {
        loop {
            self.hand = (self.hand + 1) % self.capacity;
            let line = &mut self.lines[self.hand];
            if !std::mem::take(&mut line.was_used) {
                self.by_page.remove(&line.page);
                return self.hand;
            }
        }
    }
}
