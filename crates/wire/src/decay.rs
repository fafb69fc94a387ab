//! The one fading sum.

use std::time::Duration;

use ballast_map::Time;

/// A sum that fades to about a third within `MEMORY_MS` milliseconds, and needs no timer.
///
/// A steady stream adds up to what it brings in that time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Decay<const MEMORY_MS: u64> {
    sum: f64,
    as_of: Time,
}

impl<const MEMORY_MS: u64> Decay<MEMORY_MS> {
    /// What is left of it.
    pub fn get(self, now: Time) -> f64 {
        // This is near enough to `exp`, whose last bit differs between machines. A seed must not.
        let memories = (now - self.as_of).div_duration_f64(Duration::from_millis(MEMORY_MS));
        self.sum / (0..4).fold(1.0 + memories / 16.0, |root, _| root * root)
    }

    /// Adds to what is left of it.
    pub fn add(&mut self, now: Time, amount: f64) {
        *self = Self { sum: self.get(now) + amount, as_of: self.as_of.max(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_fades_alike_however_often_it_is_added_to() {
        let (mut seldom, mut often) = (Decay::<1000>::default(), Decay::<1000>::default());
        seldom.add(Time(0), 1.0);
        often.add(Time(0), 1.0);
        (1..=1000).for_each(|ms| often.add(Time(0) + Duration::from_millis(ms), 0.0));
        for sum in [seldom, often] {
            assert!((0.36..0.39).contains(&sum.get(Time(0) + Duration::from_secs(1))));
        }
    }
}
