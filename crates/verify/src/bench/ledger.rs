//! Judges each read as it returns, without ever making a request wait for another.
//!
//! Writes are numbered as they are sent. Those in flight together on a block may land in any order,
//! so an acknowledgement raises the block's floor only to the first of them. A read must return a
//! write at or above the floor that stood when it was sent.
//!
//! Each stamp also says when its run began. So a wrong answer shows whether a write was lost, or
//! another load was at work on the same volume.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use ballast_cast::Cast;
use ballast_history::Stamp;
use rustc_hash::FxHashMap;

use super::record::Held;
use crate::pattern::{BLOCK, Content, Pattern, SECTOR};

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// Another program wrote it, before this one began.
    Unchecked,
    Wrong(Held, String),
}

/// When a run began, in milliseconds that wrap every seven weeks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Run(u32);

impl Run {
    /// No two in one process are the same, and none is zero.
    pub fn begin() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis().clamped::<u64>());
        LAST.fetch_max(now, Relaxed);
        Self(LAST.fetch_add(1, Relaxed).wrapped::<u32>().max(1))
    }

    fn millis_after(self, other: Self) -> i32 {
        self.0.wrapping_sub(other.0).wrapped::<i32>()
    }
}

/// What a sector holds, as one run sees it.
#[derive(Clone, Copy)]
enum Found {
    Own(u32),
    Other { number: u32, millis_later: i32 },
    Zeroes,
    Foreign,
    Damaged,
}

impl Found {
    fn class(self) -> Held {
        match self {
            Self::Own(_) => Held::OlderWrite,
            Self::Other { millis_later: 0.., .. } => Held::LaterRun,
            Self::Other { .. } => Held::EarlierRun,
            Self::Zeroes => Held::Zeroes,
            Self::Foreign | Self::Damaged => Held::Garbage,
        }
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Own(number) => write!(f, "write {number} of this run"),
            Self::Other { number, millis_later } => {
                let seconds = f64::from(millis_later).abs() / 1000.0;
                let when = if millis_later < 0 { "before" } else { "after" };
                write!(f, "write {number} of a run that began {seconds:.3} s {when} this one")
            }
            Self::Zeroes => write!(f, "zeroes"),
            Self::Foreign => write!(f, "bytes that no run wrote"),
            Self::Damaged => write!(f, "a damaged or misplaced sector"),
        }
    }
}

/// The writes in flight on one block.
#[derive(Clone)]
struct Spell {
    first: u32,
    writes: u32,
}

#[derive(Clone)]
pub struct Ledger {
    pattern: Pattern,
    start: u64,
    /// The high half of every stamp.
    run: Run,
    last: u32,
    /// For each sector. Zero until a write to it has been acknowledged.
    floors: Vec<u32>,
    spells: FxHashMap<usize, Spell>,
}

impl Ledger {
    pub fn new(volume: &str, range: Range<u64>, run: Run) -> Self {
        Self {
            pattern: Pattern::of(volume),
            start: range.start,
            run,
            last: 0,
            floors: vec![0; (range.end - range.start).exact::<usize>() / SECTOR],
            spells: FxHashMap::default(),
        }
    }

    /// Fills `data` with bytes that have never been written before.
    pub fn begin_write(&mut self, offset: u64, data: &mut [u8]) {
        self.last += 1;
        self.pattern.fill(offset, Stamp(u64::from(self.run.0) << 32 | u64::from(self.last)), data);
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
            let found = self.recognise(content);
            match (found, *floor) {
                (Found::Own(number), floor) if number >= floor => {}
                (Found::Other { .. } | Found::Zeroes, 0) => {}
                (Found::Foreign, 0) => verdict = Verdict::Unchecked,
                (_, floor) => {
                    let mut how = format!("offset {} holds {found}", offset + (at * SECTOR) as u64);
                    if floor > 0 {
                        how += &format!(", after write {floor} was acknowledged");
                    }
                    return Verdict::Wrong(found.class(), how);
                }
            }
        }
        verdict
    }

    fn recognise(&self, content: Content) -> Found {
        match content {
            Content::Intact(Stamp::ZEROES) => Found::Zeroes,
            Content::Intact(Stamp(stamp)) => {
                match (Run((stamp >> 32) as u32), stamp.wrapped::<u32>()) {
                    (run, number) if run == self.run => Found::Own(number),
                    (run, number) => {
                        Found::Other { number, millis_later: run.millis_after(self.run) }
                    }
                }
            }
            Content::Foreign => Found::Foreign,
            Content::Damaged => Found::Damaged,
        }
    }

    fn sectors(&self, offset: u64, length: usize) -> Range<usize> {
        let first = (offset - self.start).exact::<usize>() / SECTOR;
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
        ledger.judge(0, &ledger.floors(0, BLOCK.exact::<u32>()), data) == Verdict::Right
    }

    #[test]
    fn overlapping_writes_may_land_in_any_order_until_a_later_one_is_acknowledged() {
        let mut ledger = Ledger::new("a", 0..1 << 20, Run(9));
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
        assert!(!allows(&ledger, &begin(&mut Ledger::new("a", 0..1 << 20, Run(8)))));
    }

    #[test]
    fn a_wrong_answer_says_what_the_block_held() {
        let of_run = |run| Ledger::new("a", 0..1 << 20, Run(run));
        let mut ledger = of_run(500);
        let older = begin(&mut ledger);
        ledger.end_write(0, 4096, true);
        begin(&mut ledger);
        ledger.end_write(0, 4096, true);
        let earlier = begin(&mut of_run(u32::MAX - 999));
        for (data, class, words) in [
            (older, Held::OlderWrite, "write 1 of this run"),
            (earlier, Held::EarlierRun, "write 1 of a run that began 1.500 s before this one"),
            (
                begin(&mut of_run(520)),
                Held::LaterRun,
                "write 1 of a run that began 0.020 s after this one",
            ),
            ([0; BLOCK], Held::Zeroes, "zeroes"),
            ([1; BLOCK], Held::Garbage, "bytes that no run wrote"),
        ] {
            let how = format!("offset 0 holds {words}, after write 2 was acknowledged");
            assert_eq!(ledger.judge(0, &ledger.floors(0, 4096), &data), Verdict::Wrong(class, how));
        }
    }
}
