//! Latencies, counted in buckets that are cheap to fill, send and add up.

use std::time::Duration;

use ballast_cast::Cast;
use serde::{Deserialize, Serialize};

/// Each doubling of latency is cut into `1 << FINE_BITS` buckets, so none is wider than a quarter.
const FINE_BITS: u32 = 2;
/// Enough to reach a minute.
const BUCKETS: usize = 100;

/// Counts of latencies, in buckets that widen as they rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Ends at the last bucket that is in use.
    counts: Vec<u64>,
    sum_micros: u64,
}

impl Histogram {
    /// Counts one latency.
    pub fn record(&mut self, latency: Duration) {
        let micros = u64::try_from(latency.as_micros()).unwrap_or(u64::MAX);
        let bucket = bucket_of(micros);
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.sum_micros = self.sum_micros.saturating_add(micros);
    }

    /// Adds another's counts to these.
    pub fn add(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len().min(BUCKETS)), 0);
        for (own, more) in self.counts.iter_mut().zip(&other.counts) {
            *own = own.saturating_add(*more);
        }
        self.sum_micros = self.sum_micros.saturating_add(other.sum_micros);
    }

    /// How many latencies have been counted.
    pub fn count(&self) -> u64 {
        self.counts.iter().fold(0, |sum, count| sum.saturating_add(*count))
    }

    /// What they add up to.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_micros)
    }

    /// Each bucket's upper bound and count, in rising order.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (0..BUCKETS).map(upper_bound).zip(self.counts.iter().copied())
    }

    /// The upper bound of the bucket that holds quantile `q`, or zero if nothing was recorded.
    pub fn quantile(&self, q: f64) -> Duration {
        let mut left = (self.count() as f64 * q).ceil().clamped::<u64>().max(1);
        let reached = self.buckets().find(|(_, count)| {
            left = left.saturating_sub(*count);
            left == 0
        });
        reached.map_or(Duration::ZERO, |(bound, _)| bound)
    }
}

fn bucket_of(micros: u64) -> usize {
    let shift = micros.max(1).ilog2().saturating_sub(FINE_BITS);
    (((shift as usize) << FINE_BITS) + (micros >> shift).exact::<usize>()).min(BUCKETS - 1)
}

fn upper_bound(bucket: usize) -> Duration {
    let shift = (bucket >> FINE_BITS).saturating_sub(1);
    Duration::from_micros(((bucket - (shift << FINE_BITS)) as u64 + 1) << shift)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_is_at_most_a_quarter_above_what_it_holds() {
        for micros in (0..5000).chain([1 << 20, 59_000_000]) {
            let bound = upper_bound(bucket_of(micros)).as_micros().clamped::<u64>();
            assert!(micros < bound && bound <= micros + micros / 4 + 1, "{micros} in {bound}");
        }
    }

    #[test]
    fn quantiles_find_the_tail() {
        let mut histogram = Histogram::default();
        (0..98).for_each(|_| histogram.record(Duration::from_micros(100)));
        (0..2).for_each(|_| histogram.record(Duration::from_millis(50)));
        assert_eq!(histogram.quantile(0.5), Duration::from_micros(112));
        assert_eq!(histogram.quantile(0.99), Duration::from_micros(57344));
        assert_eq!(Histogram::default().quantile(0.5), Duration::ZERO);
    }
}
