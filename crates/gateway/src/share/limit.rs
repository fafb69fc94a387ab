//! A volume's limits on operations and bandwidth, with bursts.
//!
//! Each limit is a clock that commands push forward by what they cost. A command may start when no
//! clock is ahead of the present. A clock that falls behind is allowance saved up.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::control::Limits;

/// Timers fire late. Without some allowance a volume would fall short of its limit by that much.
const MIN_BURST: Duration = Duration::from_millis(10);

/// How a volume stands with its limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Throttle {
    /// It has none.
    #[default]
    Unlimited,
    /// Its next command would start at once.
    Ready,
    /// Its next command might have to wait.
    Waiting,
}

/// The limiters of volumes that were detached before they had saved up a whole burst again. Without
/// them a client could shed its debt by reconnecting.
#[derive(Default)]
pub struct Debts(BTreeMap<String, (VolumeId, Limiter)>);

#[derive(Clone, Default)]
pub struct Limiter {
    pub limits: Limits,
    operations: Time,
    bytes: Time,
}

impl Limiter {
    /// Debts run up under the old limits are forgiven, so that raising a limit works at once.
    pub fn set(&mut self, now: Time, limits: Limits) {
        if limits != self.limits {
            let (operations, bytes) = (self.operations.min(now), self.bytes.min(now));
            *self = Self { limits, operations, bytes };
        }
    }

    pub fn next_start(&self) -> Time {
        self.operations.max(self.bytes)
    }

    /// A clock that is this far behind has saved up all that it may.
    fn oldest(&self, now: Time) -> Time {
        let burst = self.limits.burst.max(MIN_BURST);
        Time(now.0.saturating_sub((Time(0) + burst).0))
    }

    pub fn charge(&mut self, now: Time, bytes: u64) {
        let oldest = self.oldest(now);
        let push = |clock: &mut Time, amount: u64, per_second: u64| {
            if let Some(nanos) = (amount * 1_000_000_000).checked_div(per_second) {
                *clock = oldest.max(*clock) + Duration::from_nanos(nanos);
            }
        };
        push(&mut self.operations, 1, self.limits.operations_per_second);
        push(&mut self.bytes, bytes, self.limits.bytes_per_second);
    }
}

impl Debts {
    /// Keeps the limiter of a volume that is being detached, and forgets those that owe nothing.
    pub fn keep(&mut self, now: Time, name: &str, volume: VolumeId, limiter: &Limiter) {
        self.0.insert(name.to_owned(), (volume, limiter.clone()));
        self.0.retain(|_, (_, limiter)| limiter.next_start() > limiter.oldest(now));
    }

    /// The limiter that was kept, unless the name has passed to another volume since.
    pub fn take(&mut self, name: &str, volume: VolumeId) -> Option<Limiter> {
        self.0.remove(name).filter(|(kept, _)| *kept == volume).map(|(_, limiter)| limiter)
    }

    /// Whether a limiter is kept under this name.
    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(100_000_000_000);

    /// How many commands of `bytes` a greedy client starts in `seconds`.
    fn started(limits: Limits, bytes: u64, seconds: u64) -> u64 {
        let mut limiter = Limiter::default();
        limiter.set(START, limits);
        let (mut now, mut count) = (START, 0);
        while now < START + Duration::from_secs(seconds) {
            limiter.charge(now, bytes);
            now = now.max(limiter.next_start());
            count += 1;
        }
        count
    }

    #[test]
    fn the_tighter_limit_rules_after_the_burst() {
        let burst = Duration::from_secs(2);
        let limits = Limits {
            operations_per_second: 1000,
            bytes_per_second: 10_000_000,
            burst,
            ..Limits::default()
        };
        assert_eq!(started(limits, 4096, 10), 12_000);
        assert_eq!(started(limits, 1_000_000, 10), 120);
    }

    #[test]
    fn lifting_a_limit_forgives_the_debt() {
        let mut limiter = Limiter::default();
        limiter.set(START, Limits { bytes_per_second: 1, ..Limits::default() });
        limiter.charge(START, 4096);
        assert!(limiter.next_start() > START);
        limiter.set(START, Limits::default());
        assert!(limiter.next_start() <= START);
    }
}
