//! How long a monitor is kept waiting by its own disk and processor, and whether that is slow.
//!
//! A monitor is slow only beside a majority that is much quicker, so nobody is slow when all are.
//! A wait counts only if it goes on recurring, so one stall is forgiven. And it counts only beyond
//! what the monitor's own work explains, so a leader is not slow for being busy.

use std::time::Duration;

use ballast_map::Time;
use serde::{Deserialize, Serialize};

use crate::admin::Bottleneck;

/// A wait must recur in each of the last [`PERIODS`] periods of this length.
const PERIOD: Duration = Duration::from_millis(250);
const PERIODS: usize = 4;
/// A disk that has had nothing to write for this long gets a write anyway, so each period has one.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Shorter waits are not worth an election.
const MIN_SLOW: Duration = Duration::from_millis(20);
/// What "much" means: beside the majority's waits, and beside the monitor's own work.
const FACTOR: u32 = 4;
/// A wait this long is worth naming even if the others are no better.
const HUNG: Duration = Duration::from_secs(1);

/// The waits that a monitor has lately had again and again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    pub disk: Duration,
    pub processor: Duration,
}

impl Delays {
    /// The longer of the two.
    pub fn worst(self) -> Duration {
        self.disk.max(self.processor)
    }

    /// Whether a write has been outstanding for long.
    pub fn is_hung(self) -> bool {
        self.disk >= HUNG
    }

    /// What to blame, if anything. A slow processor also notices late that a write has ended.
    pub fn bottleneck(self, usual: Duration) -> Option<Bottleneck> {
        let part = if self.disk > self.processor * FACTOR {
            Bottleneck::Disk
        } else {
            Bottleneck::Processor
        };
        (is_slow(self.worst(), usual) || self.is_hung()).then_some(part)
    }
}

/// Whether `delay` is much longer than the `usual` one.
pub fn is_slow(delay: Duration, usual: Duration) -> bool {
    delay > MIN_SLOW && delay / FACTOR > usual
}

/// The delay within which a majority of so many `voters` act. Those without a delay are down.
pub fn usual(mut delays: Vec<Duration>, voters: usize) -> Duration {
    delays.sort_unstable();
    delays.get(voters / 2).copied().unwrap_or(Duration::MAX)
}

/// The longest wait of the present period, and of each before it.
#[derive(Default)]
struct Waits {
    period: u128,
    longest: [Duration; PERIODS + 1],
}

fn period_of(time: Time) -> u128 {
    (time - Time(0)).as_nanos() / PERIOD.as_nanos()
}

impl Waits {
    /// The wait counts in every period that it touched.
    fn record(&mut self, from: Time, until: Time, wait: Duration) {
        let now = period_of(until);
        for _ in (self.period..now).take(PERIODS + 1) {
            self.longest.rotate_right(1);
            self.longest[0] = Duration::ZERO;
        }
        self.period = now;
        for (longest, _) in self.longest.iter_mut().zip(period_of(from)..=now) {
            *longest = wait.max(*longest);
        }
    }

    fn latest(&self) -> Duration {
        self.longest[0].max(self.longest[1])
    }

    fn recurring(&self) -> Duration {
        self.longest[1..].iter().copied().min().unwrap_or_default()
    }
}

/// Measures one monitor's [`Delays`].
#[derive(Default)]
pub struct Meter {
    disk: Waits,
    processor: Waits,
    /// The processor time used so far, and what that was at the last tick.
    work: Duration,
    work_at_tick: Duration,
    /// The time and the work at the start of the write in flight.
    write: Option<(Time, Duration)>,
    last_written: Time,
}

impl Meter {
    /// The monitor's thread has used this much processor time.
    pub fn set_work(&mut self, work: Duration) {
        self.work = work;
    }

    /// A tick that was `due` has come.
    pub fn tick(&mut self, due: Time, now: Time) {
        self.processor.record(due, now, self.unexplained(now - due, self.work_at_tick));
        self.work_at_tick = self.work;
        self.record_write(now);
    }

    /// A write has gone to the disk.
    pub fn begin_write(&mut self, now: Time) {
        self.write = Some((now, self.work));
    }

    /// It is durable.
    pub fn end_write(&mut self, now: Time) {
        self.record_write(now);
        (self.write, self.last_written) = (None, now);
    }

    /// Whether the disk has been idle for so long that nothing is known of it.
    pub fn wants_write(&self, now: Time) -> bool {
        self.write.is_none() && now - self.last_written >= PROBE_INTERVAL
    }

    /// As of the last tick.
    pub fn delays(&self) -> Delays {
        Delays { disk: self.disk.recurring(), processor: self.processor.recurring() }
    }

    /// The longest wait of the last moments, recurring or not. Others are compared with this, so that
    /// a slowness that strikes all at once is not blamed on whoever is first to be sure of it.
    pub fn latest(&self) -> Duration {
        self.disk.latest().max(self.processor.latest())
    }

    /// A starved monitor may be found slow by its writes, before its ticks have been late in every period.
    pub fn latest_for_processor(&self) -> Duration {
        self.processor.latest().max(self.processor.recurring())
    }

    fn record_write(&mut self, now: Time) {
        let Some((began, work)) = self.write else { return };
        self.disk.record(began, now, self.unexplained(now - began, work));
    }

    fn unexplained(&self, wait: Duration, work_before: Duration) -> Duration {
        wait.saturating_sub(self.work.saturating_sub(work_before) * FACTOR)
    }
}
