//! What to ask for, and when. Nothing here depends on how the server answers.

use std::ops::Range;

use ballast_cast::Cast;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::nbd::Command;
use crate::pattern::{BLOCK, SECTOR};

/// Within a volume, popularity belongs to extents of this size.
const EXTENT: u64 = 256 << 10;
/// A prime larger than any count of extents, so that multiplying by it scatters the popular ones.
const SCATTER: u128 = 2_654_435_761;
/// The mean lengths of a volume's bursts and of the calm between them, in seconds.
const BURST: f64 = 0.05;
const CALM: f64 = 0.45;

/// What decides when the next request is sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// Open loop: this many requests a second, over all volumes, arriving at random.
    Rate(f64),
    /// Closed loop: this many requests in flight on each connection.
    Depth(usize),
}

/// What a load asks for.
#[derive(Clone, Debug, Serialize)]
pub struct Workload {
    /// When requests are sent.
    pub pace: Pace,
    /// The share of them that are writes.
    pub write_share: f64,
    /// Lengths, in whole sectors' bytes, and their weights.
    pub sizes: Vec<(u32, u32)>,
    /// The Zipf exponent of the volumes' rates. Zero is even.
    pub volume_skew: f64,
    /// The same for the extents of one volume. Below one.
    pub offset_skew: f64,
    /// For a tenth of the time, each volume runs at this multiple of its rate when calm.
    pub burst_factor: f64,
    /// A load that rises: for so many seconds it has only this share of its rate.
    pub lull: Option<(f64, f64)>,
    /// Writes arrive in batches of this many, which are also timed as a whole, like a guest's flush.
    pub batch: usize,
    /// Each request follows the last, rather than falling anywhere.
    pub sequential: bool,
    /// Trims take the place of writes. Reads of the same volumes can then no longer be checked.
    pub trims: bool,
    /// Decides every arrival and offset.
    pub seed: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            pace: Pace::Rate(4000.0),
            write_share: 0.7,
            sizes: vec![(BLOCK.exact::<u32>(), 1)],
            volume_skew: 1.0,
            offset_skew: 0.7,
            burst_factor: 1.0,
            lull: None,
            batch: 1,
            sequential: false,
            trims: false,
            seed: 1,
        }
    }
}

impl Workload {
    /// Each volume's share of the requests.
    pub(super) fn shares(&self, volumes: usize) -> Vec<f64> {
        let skew = if let Pace::Rate(_) = self.pace { self.volume_skew } else { 0.0 };
        let weights = (1..=volumes).map(|rank| (rank as f64).powf(-skew));
        let total: f64 = weights.clone().sum();
        weights.map(|weight| weight / total).collect()
    }

    /// Arrivals of reads and of write batches, for each request.
    fn arrivals(&self) -> (f64, f64) {
        (1.0 - self.write_share, self.write_share / self.batch as f64)
    }
}

/// Draws the requests for one range of one volume.
pub struct Source<'a> {
    workload: &'a Workload,
    range: Range<u64>,
    random: SmallRng,
    cursor: u64,
    calm_rate: f64,
    clock: f64,
    bursting: bool,
    spell_ends: f64,
}

impl<'a> Source<'a> {
    pub fn new(workload: &'a Workload, range: Range<u64>, share: f64, number: u64) -> Self {
        let (reads, batches) = workload.arrivals();
        let rate = if let Pace::Rate(rate) = workload.pace { rate } else { 0.0 };
        let calm_over_mean = (BURST + CALM) / (BURST * workload.burst_factor + CALM);
        Self {
            workload,
            cursor: range.start,
            range,
            random: SmallRng::seed_from_u64(workload.seed.rotate_left(32) ^ number),
            calm_rate: rate * share * (reads + batches) * calm_over_mean,
            clock: 0.0,
            bursting: true,
            spell_ends: 0.0,
        }
    }

    /// Seconds from the start of the run.
    pub fn next_arrival(&mut self) -> f64 {
        loop {
            let factor = if self.bursting { self.workload.burst_factor } else { 1.0 };
            let lull = self.workload.lull.filter(|(seconds, _)| self.clock < *seconds);
            let factor = factor * lull.map_or(1.0, |(_, share)| share);
            self.clock += self.exponential() / (self.calm_rate * factor);
            let is_steady = self.workload.burst_factor == 1.0 || self.calm_rate == 0.0;
            if self.clock < self.spell_ends || is_steady {
                return self.clock;
            }
            // Arrivals have no memory, so the next can be drawn afresh at the new rate.
            self.clock = self.spell_ends;
            self.bursting = !self.bursting;
            self.spell_ends += self.exponential() * if self.bursting { BURST } else { CALM };
        }
    }

    pub fn next_is_write(&mut self) -> bool {
        let (reads, batches) = self.workload.arrivals();
        self.random.random_bool(batches / (reads + batches))
    }

    /// What is sent when a write is drawn.
    pub fn write_command(&self) -> Command {
        if self.workload.trims { Command::Trim } else { Command::Write }
    }

    /// An offset and a length.
    pub fn next_place(&mut self) -> (u64, u32) {
        let span = self.range.end - self.range.start;
        let length = u64::from(self.next_length()).min(span);
        if self.workload.sequential {
            let offset = if self.has_swept() { self.range.start } else { self.cursor };
            self.cursor = self.range.end.min(offset + length);
            return (offset, (self.cursor - offset).exact::<u32>());
        }
        let extents = span.div_ceil(EXTENT);
        let draw = self.random.random::<f64>().powf(1.0 / (1.0 - self.workload.offset_skew));
        let extent = ((draw * extents as f64).clamped::<u128>() * SCATTER % u128::from(extents))
            .exact::<u64>();
        let offset = (extent * EXTENT + self.random.random_range(0..EXTENT)) % span;
        let offset = offset.min(span - length);
        let alignment = if length < BLOCK as u64 { SECTOR } else { BLOCK } as u64;
        (self.range.start + offset / alignment * alignment, length.exact::<u32>())
    }

    /// Whether sequential requests have reached the end of the range.
    pub fn has_swept(&self) -> bool {
        self.cursor == self.range.end
    }

    fn next_length(&mut self) -> u32 {
        let sizes = &self.workload.sizes;
        let mut draw = self.random.random_range(0..sizes.iter().map(|it| u64::from(it.1)).sum());
        for (length, weight) in sizes {
            match draw.checked_sub(u64::from(*weight)) {
                Some(left) => draw = left,
                None => return *length,
            }
        }
        unreachable!("the draw is below the sum of the weights")
    }

    fn exponential(&mut self) -> f64 {
        -(1.0 - self.random.random::<f64>()).ln()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_and_batches_keep_the_rate_and_the_mix() {
        let workload = Workload { burst_factor: 8.0, batch: 16, ..Workload::default() };
        let mut source = Source::new(&workload, 0..1 << 30, 1.0, 0);
        let (mut reads, mut writes) = (0.0f64, 0.0f64);
        while source.next_arrival() < 1000.0 {
            if source.next_is_write() { writes += 16.0 } else { reads += 1.0 }
        }
        assert!(((reads + writes) / 4e6 - 1.0).abs() < 0.05);
        assert!((writes / (reads + writes) - 0.7).abs() < 0.01);
    }

    #[test]
    fn at_a_rate_of_zero_nothing_arrives_even_in_bursts() {
        let workload = Workload { pace: Pace::Rate(0.0), burst_factor: 8.0, ..Workload::default() };
        assert_eq!(Source::new(&workload, 0..1 << 30, 1.0, 0).next_arrival(), f64::INFINITY);
    }

    #[test]
    fn requests_stay_in_their_range_and_favour_few_extents() {
        let workload = Workload { sizes: vec![(512, 1), (1 << 20, 1)], ..Workload::default() };
        let range = 4096..4096 + 100 * EXTENT;
        let mut source = Source::new(&workload, range.clone(), 1.0, 0);
        let mut hits = [0; 101];
        for _ in 0..100_000 {
            let (offset, length) = source.next_place();
            assert!(offset >= range.start && offset + u64::from(length) <= range.end);
            hits[(offset / EXTENT) as usize] += 1;
        }
        hits.sort();
        assert!(hits[81..].iter().sum::<u32>() > 55_000);
    }
}
