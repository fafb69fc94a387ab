//! The only source of chance. It uses no library arithmetic that could differ between machines.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;

/// A seeded stream of random numbers.
#[derive(Clone, Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    /// The stream that a seed decides.
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// An independent stream, so that one part's draws do not shift another's.
    pub fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    /// Any number at all.
    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    /// A number in the range, each as likely as the next.
    pub fn among(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// A number from zero up to, but not including, `bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.0.u64(..bound as u64).exact::<usize>()
    }

    /// True for this share of calls.
    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.fraction() < share
    }

    /// A number from zero up to, but not including, one.
    pub fn fraction(&mut self) -> f64 {
        (self.any() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// One of the choices, of which there must be some.
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// One of the choices, if there are any.
    pub fn pick_from<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    /// One of the choices, in proportion to its weight. Nothing if all weigh zero.
    pub fn weighted<T: Clone>(&mut self, choices: &[(T, u64)]) -> Option<T> {
        let total: u64 = choices.iter().map(|(_, weight)| weight).sum();
        let mut left = self.among(0..=total.checked_sub(1)?);
        let chosen = choices.iter().find(|(_, weight)| {
            let found = left < *weight;
            left = left.saturating_sub(*weight);
            found
        });
        chosen.map(|(choice, _)| choice.clone())
    }

    /// A time from zero up to `most`.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.among(0..=most.as_nanos().clamped::<u64>()))
    }

    /// Each doubling within the range is as likely as any other.
    pub fn any_scale(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2().max(1);
        let low = least * (1 << self.below(doublings as usize));
        (low + self.up_to(low)).min(most)
    }

    /// Exponential, to within a staircase: each step is half as likely as the one before.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        let steps = f64::from(self.any().leading_zeros()) + self.fraction();
        Duration::from_nanos(
            (mean.as_nanos().clamped::<u64>() as f64 * steps / 1.5).clamped::<u64>(),
        )
    }
}

/// How long something takes: a floor, an exponential spread above it, and a rare spike.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Latency {
    /// The least that it takes.
    pub floor: Duration,
    /// The mean of what is added to that.
    pub spread: Duration,
    /// The share of times that meet a spike.
    pub spike_share: f64,
    /// What a spike adds.
    pub spike: Duration,
}

impl Latency {
    /// Seven tenths of the mean is fixed, and there are no spikes.
    pub fn around(mean: Duration) -> Self {
        Self { floor: mean * 7 / 10, spread: mean * 3 / 10, ..Self::default() }
    }

    /// The same, with spikes.
    pub fn with_spikes(self, spike_share: f64, spike: Duration) -> Self {
        Self { spike_share, spike, ..self }
    }

    /// How long it takes this time.
    pub fn draw(&self, dice: &mut Dice) -> Duration {
        let spike = if dice.chance(self.spike_share) { self.spike } else { Duration::ZERO };
        self.floor + dice.exponential(self.spread) + spike
    }
}

/// So many microseconds.
pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// So many milliseconds.
pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// So many seconds.
pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
