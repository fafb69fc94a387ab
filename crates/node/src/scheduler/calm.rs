//! The p99 of the requests that met neither repair nor a flood.
//!
//! It goes up a step for each request that takes longer, and down a hundredth of that for each other one.
//! During a repair it is fed by the pauses, so it follows a load that rises or a machine that turns noisy.

use std::time::Duration;

use ballast_cast::Cast;

/// A step is one part in this many.
const STEPS: u64 = 32;
/// The first figure is the slowest of so many requests.
const FIRST_REQUESTS: u32 = 48;
/// It rises by at most one part in this many in a cycle, so that one stall or burst leaves little trace.
const RISES: u64 = 3;
/// If so many requests over so many cycles were all quicker, it falls to the slowest of them.
const BATCH: (u32, u32) = (200, 3);
/// The long run is half an hour of cycles.
const LONG_RUN: u64 = 3600;

/// Times are in nanoseconds.
#[derive(Default)]
pub(super) struct Calm {
    p99: u64,
    ceiling: u64,
    requests: u32,
    batch: Batch,
    long_run: u64,
    cycles: u64,
}

#[derive(Default)]
struct Batch {
    requests: u32,
    cycles: u32,
    slowest: u64,
}

impl Calm {
    /// Nothing until there have been some requests.
    pub fn p99(&self) -> Option<Duration> {
        (self.requests == FIRST_REQUESTS).then(|| Duration::from_nanos(self.p99))
    }

    /// Its mean over the last half hour without repair, which is what tenants are used to.
    pub fn long_run(&self) -> Option<Duration> {
        (self.cycles > 0).then(|| Duration::from_nanos(self.long_run))
    }

    pub fn add(&mut self, latency: Duration) {
        let latency = latency.as_nanos().clamped::<u64>();
        if self.requests < FIRST_REQUESTS {
            self.p99 = self.p99.max(latency);
            self.requests += 1;
        } else if latency <= self.p99 {
            self.p99 -= self.p99 / (99 * STEPS);
        } else if self.p99 < self.ceiling {
            self.p99 += self.p99 / STEPS + 1;
        }
        self.batch.requests = self.batch.requests.saturating_add(1);
        self.batch.slowest = self.batch.slowest.max(latency);
    }

    pub fn end_cycle(&mut self) {
        self.batch.cycles = self.batch.cycles.saturating_add(1);
        if self.batch.requests >= BATCH.0 && self.batch.cycles >= BATCH.1 {
            self.p99 = self.p99.min(std::mem::take(&mut self.batch).slowest);
        }
        // A figure that is too high would loosen the brake, so a busy past is soon forgotten.
        self.long_run = self.long_run.min(self.p99 + self.p99 / 8);
        self.ceiling = self.p99 + self.p99 / RISES + 1;
    }

    /// During a repair it stands still, once there is one.
    pub fn add_to_long_run(&mut self, is_repairing: bool) {
        if self.p99().is_some() && (!is_repairing || self.cycles == 0) {
            self.cycles = (self.cycles + 1).min(LONG_RUN);
            self.long_run = (self.long_run * (self.cycles - 1) + self.p99) / self.cycles;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The figure in ms, after so many cycles of requests that are spread evenly up to `slowest` ms.
    fn after(calm: &mut Calm, cycles: u32, slowest: u32) -> f64 {
        for _ in 0..cycles {
            (0..1000)
                .for_each(|request| calm.add(MS * slowest * (request * 379 % 1000 + 1000) / 2000));
            calm.end_cycle();
        }
        calm.p99().unwrap().div_duration_f64(MS)
    }

    #[test]
    fn the_p99_follows_a_lasting_change_either_way_but_not_one_stall() {
        let mut calm = Calm::default();
        assert!((0.95..1.05).contains(&after(&mut calm, 8, 1)));
        assert!(after(&mut calm, 1, 100) < 1.45);
        assert!((4.75..5.25).contains(&after(&mut calm, 8, 5)));
        assert!((0.95..1.05).contains(&after(&mut calm, 8, 1)));
    }
}
