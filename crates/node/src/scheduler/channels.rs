//! How many operations the disk serves side by side, and how long each keeps the others waiting.
//!
//! An append beyond that number only waits in the disk, where it could have waited in the journal and
//! gathered more records. Latency alone cannot tell a busy disk from a slow one with many channels. But
//! in a busy one it grows with each operation that an append finds there, so a line is fitted to the two.

use std::time::Duration;

use ballast_cast::Cast;

/// The line follows about so many appends.
const SAMPLES: f64 = 512.0;
/// An append that takes longer than this, against the mean, has met a stall, and counts as no longer.
const OUTLIER: f64 = 8.0;

#[derive(Default)]
pub(super) struct Channels {
    samples: f64,
    /// The means of the operations that appends found, and of their latencies in seconds.
    found: f64,
    latency: f64,
    variance: f64,
    covariance: f64,
}

impl Channels {
    /// An append that `found` so many other operations at the disk has taken `latency`.
    pub fn observe(&mut self, found: usize, latency: Duration) {
        let longest = if self.samples > 0.0 { OUTLIER * self.latency } else { f64::MAX };
        self.samples = (self.samples + 1.0).min(SAMPLES);
        let more = found as f64 - self.found;
        let longer = latency.as_secs_f64().min(longest.max(1e-6)) - self.latency;
        self.found += more / self.samples;
        self.latency += longer / self.samples;
        self.variance += (more * more - self.variance) / self.samples;
        self.covariance += (more * longer - self.covariance) / self.samples;
    }

    /// An append's time on the empty disk, against what each other operation adds to it.
    pub fn count(&self) -> usize {
        self.slope().map_or(usize::MAX, |it| (self.latency / it - self.found).max(1.0).clamped())
    }

    /// How long one operation keeps others waiting, however small it is.
    pub fn operation_time(&self) -> Duration {
        Duration::from_secs_f64(self.slope().unwrap_or_default().min(self.latency))
    }

    fn slope(&self) -> Option<f64> {
        (self.samples >= SAMPLES && self.covariance > 0.0).then(|| self.covariance / self.variance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends find up to 12 operations, and take the microseconds that `latency` gives for those and a jitter.
    fn count(latency: impl Fn(usize, usize) -> usize) -> usize {
        let mut channels = Channels::default();
        for turn in 0..5000 {
            let micros = latency(turn % 13, turn * 379 % 101);
            channels.observe(turn % 13, Duration::from_micros(micros as u64));
        }
        channels.count()
    }

    #[test]
    fn a_disk_that_serves_in_turn_has_few() {
        assert_eq!(count(|found, jitter| 1400 + 1000 * found + jitter), 1);
        assert_eq!(count(|found, jitter| 370 + 167 * found + jitter), 2);
    }

    #[test]
    fn one_that_is_slow_or_uneven_has_many_all_the_same() {
        assert!(count(|_, jitter| 50_000 + jitter) > 16);
        assert!(count(|_, jitter| 100 + jitter * jitter) > 16);
    }
}
