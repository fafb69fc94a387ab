//! Judges each read as it returns, without ever making a request wait for another.
//!
//! Writes are numbered as they are sent. Those in flight together on a block may land in any order,
//! so an acknowledgement raises the block's floor only to the first of them. A read must return a
//! write at or above the floor that stood when it was sent.

use std::ops::Range;

use ballast_history::Stamp;
use rustc_hash::FxHashMap;

use crate::pattern::{BLOCK, Content, Pattern, SECTOR};

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// Another program wrote it, before this one began.
    Unchecked,
    Wrong(String),
}

/// The writes in flight on one block.
struct Spell {
    first: u32,
    writes: u32,
}

pub struct Ledger {
    pattern: Pattern,
    start: u64,
    /// The high half of every stamp, which tells this run's data from an earlier one's.
    run: u32,
    last: u32,
    /// For each sector. Zero until a write to it has been acknowledged.
    floors: Vec<u32>,
    spells: FxHashMap<usize, Spell>,
}

impl Ledger {
    pub fn new(volume: &str, range: Range<u64>, run: u32) -> Self {
        Self {
            pattern: Pattern::of(volume),
            start: range.start,
            run,
            last: 0,
            floors: vec![0; (range.end - range.start) as usize / SECTOR],
            spells: FxHashMap::default(),
        }
    }

    /// Fills `data` with bytes that have never been written before.
    pub fn begin_write(&mut self, offset: u64, data: &mut [u8]) {
        self.last += 1;
        self.pattern.fill(offset, Stamp(u64::from(self.run) << 32 | u64::from(self.last)), data);
        for block in blocks(&self.sectors(offset, data.len())) {
            self.spells.entry(block).or_insert(Spell { first: self.last, writes: 0 }).writes += 1;
        }
    }

    pub fn end_write(&mut self, offset: u64, length: u32, acknowledged: bool) {
        let sectors = self.sectors(offset, length as usize);
        for block in blocks(&sectors) {
            let spell = self.spells.get_mut(&block).expect("the write was begun");
            if acknowledged {
                let (start, end) = (block * BLOCK / SECTOR, (block + 1) * BLOCK / SECTOR);
                self.floors[start.max(sectors.start)..end.min(sectors.end)].fill(spell.first);
            }
            spell.writes -= 1;
            if spell.writes == 0 {
                self.spells.remove(&block);
            }
        }
    }

    pub fn floors(&self, offset: u64, length: u32) -> Box<[u32]> {
        self.floors[self.sectors(offset, length as usize)].into()
    }

    pub fn judge(&self, offset: u64, floors: &[u32], data: &[u8]) -> Verdict {
        let mut verdict = Verdict::Right;
        for (at, (content, floor)) in self.pattern.identify(offset, data).zip(floors).enumerate() {
            let fault = match content {
                Content::Intact(Stamp(stamp)) => {
                    let number = if stamp >> 32 == u64::from(self.run) { stamp as u32 } else { 0 };
                    if number >= *floor {
                        continue;
                    }
                    format!("write {number}, after write {floor} was acknowledged")
                }
                Content::Foreign if *floor == 0 => {
                    verdict = Verdict::Unchecked;
                    continue;
                }
                Content::Foreign | Content::Damaged => "bytes that no write put there".into(),
            };
            return Verdict::Wrong(format!(
                "offset {} holds {fault}",
                offset + (at * SECTOR) as u64
            ));
        }
        verdict
    }

    fn sectors(&self, offset: u64, length: usize) -> Range<usize> {
        let first = (offset - self.start) as usize / SECTOR;
        first..first + length / SECTOR
    }
}

fn blocks(sectors: &Range<usize>) -> Range<usize> {
    sectors.start * SECTOR / BLOCK..(sectors.end * SECTOR).div_ceil(BLOCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(ledger: &mut Ledger) -> [u8; BLOCK] {
        let mut data = [0; BLOCK];
        ledger.begin_write(0, &mut data);
        data
    }

    fn allows(ledger: &Ledger, data: &[u8]) -> bool {
        ledger.judge(0, &ledger.floors(0, BLOCK as u32), data) == Verdict::Right
    }

    #[test]
    fn overlapping_writes_may_land_in_any_order_until_a_later_one_is_acknowledged() {
        let mut ledger = Ledger::new("a", 0..1 << 20, 9);
        let (first, second) = (begin(&mut ledger), begin(&mut ledger));
        assert!(allows(&ledger, &[0; BLOCK]));
        ledger.end_write(0, 4096, true);
        ledger.end_write(0, 4096, true);
        assert!(allows(&ledger, &first) && allows(&ledger, &second));
        assert!(!allows(&ledger, &[0; BLOCK]));

        let third = begin(&mut ledger);
        assert!(allows(&ledger, &second) && allows(&ledger, &third));
        ledger.end_write(0, 4096, true);
        assert!(!allows(&ledger, &second) && allows(&ledger, &third));
        assert!(!allows(&ledger, &begin(&mut Ledger::new("a", 0..1 << 20, 8))));
    }
}
