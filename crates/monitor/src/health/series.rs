//! The running record of one thing that is timed: a disk's reads, its writes, or one link.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::Histogram;
use ballast_wire::vitals::{self, Timing};

use super::bands::{self, Bands};

/// Evidence is summed over three spans at once. Much harm convicts within the first, and a little
/// only if it goes on through the last.
pub const SPANS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(2), Duration::from_secs(30)];
/// How long the median must be late.
pub const STEADY: Duration = Duration::from_millis(600);
/// The first span is for the quickest verdicts, and so takes only the plainest evidence: waits of
/// at least this long, one after another.
pub const PLAINLY_SLOW: Duration = Duration::from_millis(10);
/// The most time that one wait speaks for, when there are few.
const WAIT_SPEAKS_FOR: Duration = Duration::from_millis(20);

/// What is left after `age` of something that fades by a factor of e in each `span`. Plain
/// arithmetic, so that a simulation replays on any machine.
pub fn fade(age: Duration, span: Duration) -> f64 {
    let x = age.div_duration_f64(span) / 2.0;
    let half = 1.0 / (1.0 + x * (1.0 + x * (0.5 + x / 6.0)));
    half * half
}

/// A sum that fades.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fading {
    sum: f64,
    at: Time,
}

impl Fading {
    pub fn get(self, now: Time, span: Duration) -> f64 {
        self.sum * fade(now - self.at, span)
    }

    pub fn add(&mut self, now: Time, span: Duration, amount: f64) {
        *self = Self { sum: self.get(now, span) + amount, at: now };
    }
}

/// Over one span. Harm is in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub waits: f64,
    pub harm: f64,
    /// The harm that load does not explain.
    pub blame: f64,
}

/// How one report is to be read.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub window: Duration,
    pub bar: Duration,
    /// Load explains any wait up to this long.
    pub excused: Duration,
    /// And this much of the median.
    pub excused_median: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Series {
    pub updated: Time,
    totals: [Totals; 3],
    /// Over the first span, and over their own. Both are as of `updated`.
    quick_bands: Bands,
    pub bands: Bands,
    /// The median of the last report that had any waits.
    latest: Duration,
    /// What the wait that is still going on would add.
    pending: Totals,
    /// How long that wait has lasted, unless load explains it.
    pub stalled: Duration,
    pub median: Duration,
    /// The time for which the median has been late, less the time for which it has not.
    pub slow_for: Duration,
    /// The waits that lost packets made late, over the bands' span, and those that load does not explain.
    pub losses: Fading,
    pub blamed_losses: Fading,
}

impl Series {
    pub fn record(&mut self, now: Time, timing: &Timing, reading: Reading) {
        let Timing { waits, pending, .. } = timing;
        let mut new = Totals::default();
        self.quick_bands.age(now - self.updated, SPANS[0]);
        self.bands.age(now - self.updated, bands::SPAN);
        for (wait, count) in waits.buckets().filter(|(_, count)| *count > 0) {
            // A bucket's bound is an eighth above what it holds, on average.
            let (wait, count) = (wait * 8 / 9, count as f64);
            let each = reading.weigh(wait);
            new.add(each, count);
            self.quick_bands.add(wait, each, count);
            self.bands.add(wait, each, count);
        }
        self.add(now, new);
        self.pending = Totals { waits: 0.0, ..reading.weigh(*pending) };
        self.stalled = if *pending > reading.excused { *pending } else { Duration::ZERO };
        if waits.count() > 0 {
            self.follow_median(waits, reading);
        }
    }

    /// A loss that kept nobody waiting does not count.
    pub fn record_losses(&mut self, now: Time, waits: &Histogram, bar: Duration, is_excused: bool) {
        let late = waits.buckets().filter(|(wait, _)| *wait > bar);
        let late = late.map(|(_, count)| count as f64).sum();
        self.losses.add(now, bands::SPAN, late);
        self.blamed_losses.add(now, bands::SPAN, if is_excused { 0.0 } else { late });
    }

    /// Counts as harm that no load explains.
    pub fn penalize(&mut self, now: Time, harm: Duration) {
        let harm = harm.as_secs_f64();
        self.add(now, Totals { waits: 0.0, harm, blame: harm });
    }

    /// Whether there is too little against it to be worth comparing with anyone.
    pub fn is_spotless(&self, now: Time) -> bool {
        self.slow_for.is_zero()
            && self.totals(now, SPANS.len() - 1).blame < PLAINLY_SLOW.as_secs_f64()
    }

    pub fn totals(&self, now: Time, span: usize) -> Totals {
        let mut totals = self.pending;
        totals.add(self.totals[span], fade(now - self.updated, SPANS[span]));
        totals
    }

    /// How long its waits are just now.
    pub fn present_wait(&self) -> Duration {
        self.latest.max(self.stalled)
    }

    /// The harm over the first span, leaving out waits that have ended short of `band`.
    pub fn quick_harm(&self, now: Time, band: usize) -> f64 {
        self.pending.harm + self.quick_bands.totals[band].harm * fade(now - self.updated, SPANS[0])
    }

    fn add(&mut self, now: Time, new: Totals) {
        for (totals, span) in self.totals.iter_mut().zip(SPANS) {
            let old = std::mem::replace(totals, new);
            totals.add(old, fade(now - self.updated, span));
        }
        self.updated = now;
    }

    fn follow_median(&mut self, waits: &Histogram, reading: Reading) {
        let median = waits.quantile(0.5);
        self.latest = median;
        if median < PLAINLY_SLOW.max(reading.bar) {
            self.totals[0].blame = 0.0;
        }
        self.median = if self.median.is_zero() { median } else { (self.median + median) / 2 };
        let step = reading.window.min(WAIT_SPEAKS_FOR * waits.count().min(100) as u32);
        self.slow_for = if median > reading.bar.max(reading.excused_median) {
            (self.slow_for + step).min(STEADY * 2)
        } else {
            self.slow_for.saturating_sub(step)
        };
    }
}

impl Totals {
    pub fn add(&mut self, other: Self, times: f64) {
        self.waits += other.waits * times;
        self.harm += other.harm * times;
        self.blame += other.blame * times;
    }
}

impl Reading {
    fn weigh(self, wait: Duration) -> Totals {
        let harm = vitals::harm(wait, self.bar).as_secs_f64();
        Totals { waits: 1.0, harm, blame: if wait > self.excused { harm } else { 0.0 } }
    }
}
