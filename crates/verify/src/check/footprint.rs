//! Where in a volume the clients work, and what they ask for there.

use std::ops::Range;

use ballast_cast::Cast;
use rand::Rng;

use crate::nbd::Command;
use crate::pattern::{BLOCK, SECTOR};

/// The unit of placement.
pub const CHUNK: u64 = 4 << 20;
/// The largest request that reads or fills a window.
const PIECE: u64 = 256 << 10;
/// This many windows get half of the requests, all within a few blocks.
const HOT_WINDOWS: u64 = 6;
const HOT_REACH: u64 = 2 * BLOCK as u64;

/// A window around each boundary between chunks, so that little data involves many groups.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// With just one, the only window is in its middle.
    pub chunks: u64,
    /// How far each window extends on either side, in bytes.
    pub reach: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub command: Command,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    fn new(command: Command, range: Range<u64>) -> Self {
        Self { command, offset: range.start, length: (range.end - range.start).exact::<u32>() }
    }

    pub fn shares_block(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| blocks_of(it.offset, it.length));
        own.start < other.end && other.start < own.end
    }
}

pub fn blocks_of(offset: u64, length: u32) -> Range<u64> {
    offset / BLOCK as u64..(offset + u64::from(length)).div_ceil(BLOCK as u64)
}

impl Footprint {
    /// How large a volume must be to hold it.
    pub fn volume_size(&self) -> u64 {
        self.chunks * CHUNK
    }

    fn centre(&self, window: u64) -> u64 {
        if self.chunks == 1 { CHUNK / 2 } else { (window + 1) * CHUNK }
    }

    fn windows(&self) -> u64 {
        (self.chunks - 1).max(1)
    }

    fn cover(self, command: Command, windows: impl Iterator<Item = u64>) -> Vec<Request> {
        let pieces = windows.flat_map(|window| {
            let (start, end) = (self.centre(window) - self.reach, self.centre(window) + self.reach);
            (start..end).step_by(PIECE.exact::<usize>()).map(move |at| at..end.min(at + PIECE))
        });
        pieces.map(|piece| Request::new(command, piece)).collect()
    }

    /// Leaves the last quarter alone, so that chunks are still being made when faults come.
    pub fn filling(&self) -> Vec<Request> {
        self.cover(Command::Write, 0..self.windows() * 3 / 4)
    }

    /// Reads that cover all of it.
    pub fn audit(&self) -> Vec<Request> {
        self.cover(Command::Read, 0..self.windows())
    }

    /// A random request within it.
    pub fn draw(&self, random: &mut impl Rng) -> Request {
        if random.random_ratio(1, 3000) {
            let start = random.random_range(0..self.chunks) * CHUNK;
            return Request::new(Command::Trim, start..start + CHUNK);
        }
        if random.random_ratio(1, 150) {
            return self.draw_large(random);
        }
        let (windows, reach) = match random.random() {
            true => (self.windows().min(HOT_WINDOWS), HOT_REACH),
            false => (self.windows(), self.reach),
        };
        let command = match random.random_range(0..100) {
            0..45 => Command::Read,
            45..97 => Command::Write,
            97..99 => Command::WriteZeroes,
            _ => Command::Trim,
        };
        let (unit, most) = match random.random_range(0..10) {
            0..3 if command != Command::Trim => (SECTOR as u64, 12),
            3 => (BLOCK as u64, 8),
            _ => (BLOCK as u64, 1),
        };
        let centre = self.centre(random.random_range(0..windows));
        let start = centre - reach + unit * random.random_range(0..2 * reach / unit);
        let end = start + unit * random.random_range(1..=most);
        Request::new(command, start..end.min(centre + reach))
    }

    /// A store may treat large writes quite differently. These reach beyond the windows.
    fn draw_large(&self, random: &mut impl Rng) -> Request {
        let command = if random.random_ratio(1, 3) { Command::Read } else { Command::Write };
        let centre = self.centre(random.random_range(0..self.windows()));
        let mut extent =
            || (32 << 10 << random.random_range(0..6)) + 512 * random.random_range(0..2);
        Request::new(command, centre - extent()..centre + extent())
    }
}
