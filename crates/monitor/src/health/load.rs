//! Telling a node that is merely busy from one that is sick.
//!
//! Both keep tenants waiting. But a busy disk gets through work as fast as any, and a sick one does
//! not; a busy thread uses its processor, and a starved one cannot. Sidelining a busy node would
//! only hand its load to the next.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::vitals::{Effort, Work};

use super::series::Fading;

/// Over how long present rates, and the usual demand, are taken.
const PRESENT: Duration = Duration::from_millis(100);
const USUAL: Duration = Duration::from_secs(3);
/// What a peak keeps with each report of a lower one. Reports come fast during a trial, so by its
/// end the peaks are those of the disks as they are now.
const PEAK_KEEPS: f64 = 0.8;
/// This many bytes weigh as much as one more operation.
const OPERATION_BYTES: f64 = 16384.0;
/// A wait may take this many times as long as a peer would to clear what was ahead of it.
const QUEUE_MARGIN: f64 = 4.0;
/// How long one turn of a busy thread may keep a finished operation waiting.
const BUSY_TURN: Duration = Duration::from_millis(16);

#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Sums over the present. Times are in seconds.
    elapsed: Fading,
    busy: Fading,
    cpu: Fading,
    operations: Fading,
    bytes: Fading,
    demand: Fading,
    /// Sums over the recent time in which the node was in no trouble.
    calm_elapsed: f64,
    calm_demand: f64,
    peak_operations: f64,
    peak_bytes: f64,
}

/// Of one node, or the median of each over all of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// The most that the disk has lately done in a busy second.
    pub peak_operations: f64,
    pub peak_bytes: f64,
    /// What is asked of it, in small operations a second.
    pub demand: f64,
    /// The share of a processor that the node uses.
    pub cpu: f64,
}

/// What a disk is getting through, in a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Output {
    operations: f64,
    bytes: f64,
    demand: f64,
}

impl Output {
    pub fn max(self, other: Self) -> Self {
        Self {
            operations: self.operations.max(other.operations),
            bytes: self.bytes.max(other.bytes),
            demand: self.demand.max(other.demand),
        }
    }

    /// Whether it is clearly less by every measure.
    pub fn is_below(self, other: Self) -> bool {
        let is_below = |own: f64, theirs: f64| own * 1.1 < theirs;
        is_below(self.operations, other.operations)
            && is_below(self.bytes, other.bytes)
            && is_below(self.demand, other.demand)
    }
}

/// The ways in which a node is busy.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Excuse {
    /// Its disk gets through work about as fast as any.
    is_flat_out: bool,
    is_computing: bool,
    /// Its demand has jumped, and is above the typical node's, or far above. A cap on a link or a
    /// disk shows only once it is reached, so the peers' peaks say nothing of it.
    has_surged: bool,
    is_hot: bool,
}

impl Excuse {
    /// The longest wait for the disk that load explains, with so much work `ahead` of it.
    pub fn for_disk(self, ahead: Work, typical: Rates) -> Duration {
        if self.is_hot {
            return Duration::MAX;
        }
        let drain = (ahead.operations as f64 / typical.peak_operations)
            .max(ahead.bytes as f64 / typical.peak_bytes);
        let queueing =
            Duration::try_from_secs_f64(drain * QUEUE_MARGIN).ok().filter(|_| self.is_flat_out);
        queueing.max(self.is_computing.then_some(BUSY_TURN)).unwrap_or_default()
    }

    /// The same for its median wait. A disk that serves in parallel and turns slow gets through as much
    /// as before, with more in hand, and so seems flat out. It is not, if a prompt one is doing more.
    pub fn for_median(self, ahead: Work, typical: Rates, is_outworked: bool) -> Duration {
        Self { is_flat_out: self.is_flat_out && !is_outworked, ..self }.for_disk(ahead, typical)
    }

    pub fn has_surged(self) -> bool {
        self.has_surged
    }

    /// Then load explains any wait for its links.
    pub fn is_busy(self) -> bool {
        self.is_computing || self.has_surged
    }
}

/// The longest wait that is excused while every node is late with its answers. They are then short of
/// processors, and the busiest wait the longest for them, however little they get.
pub fn excused_in_overload(bar: Duration) -> Duration {
    (bar * 4).min(BUSY_TURN)
}

impl Load {
    pub fn record(&mut self, now: Time, window: Duration, effort: &Effort, is_troubled: bool) {
        // A node's first window is as long as its host has been up, and would outweigh all the rest.
        let window = window.min(USUAL);
        let Work { operations, bytes } = effort.demand;
        let demand = operations as f64 + bytes as f64 / OPERATION_BYTES;
        self.elapsed.add(now, PRESENT, window.as_secs_f64());
        self.busy.add(now, PRESENT, effort.busy.as_secs_f64());
        self.cpu.add(now, PRESENT, effort.cpu.as_secs_f64());
        self.operations.add(now, PRESENT, effort.done.operations as f64);
        self.bytes.add(now, PRESENT, effort.done.bytes as f64);
        self.demand.add(now, PRESENT, demand);
        if effort.peak.operations > 0 {
            self.peak_operations =
                (self.peak_operations * PEAK_KEEPS).max(effort.peak.operations as f64);
            self.peak_bytes = (self.peak_bytes * PEAK_KEEPS).max(effort.peak.bytes as f64);
        }
        if !is_troubled {
            let kept = super::series::fade(window, USUAL);
            self.calm_elapsed = self.calm_elapsed * kept + window.as_secs_f64();
            self.calm_demand = self.calm_demand * kept + demand;
        }
    }

    /// As of the last report, which was at `then`.
    pub fn rates(&self, then: Time) -> Rates {
        let elapsed = self.elapsed.get(then, PRESENT).max(1e-6);
        Rates {
            peak_operations: self.peak_operations,
            peak_bytes: self.peak_bytes,
            demand: self.demand.get(then, PRESENT) / elapsed,
            cpu: self.cpu.get(then, PRESENT) / elapsed,
        }
    }

    /// Over the last few seconds in which the node was in no trouble.
    pub fn usual_demand(&self) -> f64 {
        self.calm_demand / self.calm_elapsed.max(1e-6)
    }

    pub fn operations_per_second(&self, then: Time) -> f64 {
        self.operations.get(then, PRESENT) / self.elapsed.get(then, PRESENT).max(1e-6)
    }

    pub fn output(&self, then: Time) -> Output {
        let elapsed = self.elapsed.get(then, PRESENT).max(1e-6);
        let [operations, bytes, demand] =
            [self.operations, self.bytes, self.demand].map(|sum| sum.get(then, PRESENT) / elapsed);
        Output { operations, bytes, demand }
    }

    pub fn excuse(&self, now: Time, typical: Rates) -> Excuse {
        let own = self.rates(now);
        let busy = self.busy.get(now, PRESENT);
        let keeps_pace =
            |done: Fading, peak: f64| peak > 0.0 && done.get(now, PRESENT) > busy * peak / 2.0;
        let has_jumped = own.demand * self.calm_elapsed > self.calm_demand * 1.5;
        Excuse {
            is_flat_out: keeps_pace(self.operations, typical.peak_operations)
                || keeps_pace(self.bytes, typical.peak_bytes),
            is_computing: own.cpu > 0.7 || own.cpu > (typical.cpu * 1.1).max(0.3),
            has_surged: has_jumped && own.demand > typical.demand,
            is_hot: has_jumped && own.demand > typical.demand * 2.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TYPICAL: Rates =
        Rates { peak_operations: 20_000.0, peak_bytes: 2e8, demand: 2000.0, cpu: 0.05 };

    /// The excuse of a disk that is now busy all the time, with a hundred small operations queued.
    fn excuse_at(per_second: u64, usually: u64) -> Duration {
        let (mut load, mut now, window) = (Load::default(), Time(0), Duration::from_millis(250));
        for (per_second, is_suspect) in
            [(usually, false); 20].into_iter().chain([(per_second, true); 2])
        {
            let done = Work { operations: per_second / 4, bytes: per_second * 1024 };
            let busy = if is_suspect { window } else { window / 10 };
            now = now + window;
            load.record(
                now,
                window,
                &Effort { busy, done, demand: done, ..Effort::default() },
                is_suspect,
            );
        }
        load.excuse(now, TYPICAL).for_disk(Work { operations: 100, bytes: 409_600 }, TYPICAL)
    }

    #[test]
    fn a_steady_demand_is_no_surge_however_long_the_node_was_idle_before() {
        let (mut load, mut now, window) = (Load::default(), Time(0), Duration::from_millis(250));
        load.record(now, Duration::from_secs(86_400), &Effort::default(), false);
        for _ in 0..20 {
            now = now + window;
            let demand = Work { operations: 600, bytes: 0 };
            load.record(now, window, &Effort { demand, ..Effort::default() }, false);
        }
        assert!(!load.excuse(now, TYPICAL).is_busy());
    }

    #[test]
    fn a_disk_that_is_always_busy_is_excused_only_by_what_it_gets_done() {
        assert_eq!(excuse_at(19_000, 18_000).as_millis(), 20);
        assert_eq!(excuse_at(5000, 2000), Duration::MAX);
        assert_eq!(excuse_at(5000, 5000), Duration::ZERO);
        assert_eq!(excuse_at(0, 2000), Duration::ZERO);
    }
}
