//! How much work that nobody waits for the disk is given at once.
//!
//! The depth rests where such an operation takes only a little longer than a small one that meets none.
//! That is measured all the time, if need be by letting them drain. So a disk that turns slow, or that
//! tenants fill, is not taken for one that repair has filled.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::IoId;
use ballast_wire::MAX_BLOCKS;
use ballast_wire::share::{self, SMALL_COST};

use super::intake::Direction;

/// From one small slice to 4 MiB.
const SIZES: RangeInclusive<f64> = SMALL_COST as f64..=1024.0;
/// The part by which the depth may change while all that is in flight finishes.
const GAIN: f64 = 0.25;
/// How long a measure of a lone operation is good for.
const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// The queue that keeps any disk busy, unless half of its own latency is longer.
const AMPLE_QUEUE: Duration = Duration::from_micros(1250);

/// Amounts are in the units of [`share::cost`].
pub(super) struct Depth {
    size: f64,
    in_flight: u32,
    /// For reads and for writes: the mean time of a lone operation, and when the last was begun.
    lone: [(Duration, Time); 2],
    /// They are timed one at a time, so that one stall counts once.
    timed: [Option<IoId>; 2],
}

impl Default for Depth {
    fn default() -> Self {
        Self { size: *SIZES.start(), in_flight: 0, lone: Default::default(), timed: [None; 2] }
    }
}

impl Depth {
    pub fn size(&self) -> f64 {
        self.size
    }

    /// How long the slower kind of small operation takes alone.
    pub fn latency(&self) -> Duration {
        self.lone[0].0.max(self.lone[1].0)
    }

    /// The most blocks in one operation.
    pub fn slice(&self) -> usize {
        share::blocks_for(self.size).min(MAX_BLOCKS.into())
    }

    /// How many of an operation's `blocks` may go to the disk now, if it may begin.
    pub fn room(&self, now: Time, way: Direction, blocks: usize) -> Option<usize> {
        let (latency, measured) = self.lone[way as usize];
        if now - measured > MEASURE_EVERY + 8 * latency {
            return (self.in_flight == 0).then(|| blocks.min(share::blocks_for(*SIZES.start())));
        }
        let blocks = blocks.min(self.slice());
        (f64::from(self.in_flight + share::cost(blocks)) <= self.size).then_some(blocks)
    }

    /// An operation of any class is about to start.
    pub fn watch(&mut self, now: Time, id: IoId, way: Direction, cost: u32) {
        if self.in_flight == 0 && cost <= SMALL_COST && self.timed[way as usize].is_none() {
            (self.timed[way as usize], self.lone[way as usize].1) = (Some(id), now);
        }
    }

    /// An operation of any class has finished.
    pub fn observe(&mut self, now: Time, id: IoId, way: Direction) {
        if self.timed[way as usize].take_if(|timed| *timed == id).is_some() {
            let (mean, began) = &mut self.lone[way as usize];
            let took = now - *began;
            *mean = if mean.is_zero() { took } else { (*mean * 7 + took.min(*mean * 4)) / 8 };
        }
    }

    pub fn start(&mut self, cost: u32) {
        self.in_flight += cost;
    }

    pub fn finish(&mut self, cost: u32) {
        self.in_flight -= cost;
    }

    /// How long an operation should take, if it may meet so long a `queue`, or else one that is ample.
    pub fn target(&self, way: Direction, queue: Option<Duration>) -> Duration {
        let lone = self.lone[way as usize].0;
        lone + queue.unwrap_or((lone / 2).max(AMPLE_QUEUE))
    }

    /// An operation has taken this `part` of its target. A depth that holds nothing back does not grow.
    pub fn adjust(&mut self, cost: u32, part: f64, is_binding: bool) {
        if is_binding || part > 1.0 {
            let step = GAIN * f64::from(cost) * (1.0 - part).max(-1.0);
            self.size = (self.size + step).clamp(*SIZES.start(), *SIZES.end());
        }
    }
}
