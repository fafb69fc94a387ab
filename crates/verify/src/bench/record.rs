//! Every request's time, kept so that any window's percentiles are exact.

use std::ops::Range;
use std::time::Duration;

use ballast_cast::Cast;
use serde::Serialize;

/// A request that takes longer than this is late.
pub const LATE: Duration = Duration::from_millis(2);

/// What a sample times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One read.
    Read,
    /// One write.
    Write,
    /// Writes that arrived together, until the last was acknowledged.
    Batch,
    /// The generator's own delay in taking up an arrival. It is part of every latency.
    Lateness,
    /// A read or write to a chunk that [`Fleet::set_apart`](super::Fleet::set_apart) has named.
    Apart,
}

/// The kinds that count towards tenants' latency.
pub const REQUESTS: &[Kind] = &[Kind::Read, Kind::Write];

/// Eight bytes, as a long run has a hundred million. It holds eleven hours and seven minutes.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    due_ticks: u32,
    latency_ticks: u32,
}

const DUE_TICK: Duration = Duration::from_micros(10);
const LATENCY_TICK: Duration = Duration::from_nanos(100);

fn ticks(time: Duration, tick: Duration) -> u32 {
    u32::try_from(time.as_nanos().clamped::<u64>() / tick.as_nanos().clamped::<u64>())
        .unwrap_or(u32::MAX)
}

impl Sample {
    /// Both times are from the start of the run.
    pub fn new(due: Duration, done: Duration) -> Self {
        let latency_ticks = ticks(done.saturating_sub(due), LATENCY_TICK);
        Self { due_ticks: ticks(due, DUE_TICK), latency_ticks }
    }

    /// When the request was to be sent, from the start of the run.
    pub fn due(self) -> Duration {
        DUE_TICK * self.due_ticks
    }

    /// From when it was due until it was answered.
    pub fn latency(self) -> Duration {
        LATENCY_TICK * self.latency_ticks
    }

    /// When it was answered.
    pub fn done(self) -> Duration {
        self.due() + self.latency()
    }
}

/// What a read returned in place of the latest write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Held {
    OlderWrite,
    /// A write was lost, unless that run was still going.
    EarlierRun,
    /// Another load has been started on the volume, which spoils the check.
    LaterRun,
    Zeroes,
    Garbage,
}

/// The wrong reads, by what the first wrong sector of each [`Held`].
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Holdings {
    /// An earlier write of this run.
    pub older_write: u64,
    /// A write of an earlier run.
    pub earlier_run: u64,
    /// A write of a later run.
    pub later_run: u64,
    /// Nothing but zeroes.
    pub zeroes: u64,
    /// Bytes that no write put there.
    pub garbage: u64,
}

impl Holdings {
    fn add(&mut self, other: &Self) {
        self.older_write += other.older_write;
        self.earlier_run += other.earlier_run;
        self.later_run += other.later_run;
        self.zeroes += other.zeroes;
        self.garbage += other.garbage;
    }
}

/// Counted over a whole run.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    /// The bytes that were read and written.
    pub bytes: u64,
    /// Reads that returned stale or damaged data.
    pub wrong: u64,
    /// What the wrong reads held.
    pub held: Holdings,
    /// Requests that were answered with an error.
    pub errors: u64,
    /// Requests that were never answered.
    pub unanswered: u64,
    /// Reads of data that another program had written.
    pub unchecked: u64,
}

impl Tally {
    /// How many requests got no right answer.
    pub fn failures(&self) -> u64 {
        self.wrong + self.errors + self.unanswered
    }

    pub(super) fn count_wrong(&mut self, held: Held) {
        self.wrong += 1;
        *match held {
            Held::OlderWrite => &mut self.held.older_write,
            Held::EarlierRun => &mut self.held.earlier_run,
            Held::LaterRun => &mut self.held.later_run,
            Held::Zeroes => &mut self.held.zeroes,
            Held::Garbage => &mut self.held.garbage,
        } += 1;
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.bytes += other.bytes;
        self.wrong += other.wrong;
        self.held.add(&other.held);
        self.errors += other.errors;
        self.unanswered += other.unanswered;
        self.unchecked += other.unchecked;
    }
}

/// What happened to one volume.
#[derive(Default)]
pub struct Trace {
    /// By kind. In order of arrival once the run has ended.
    samples: [Vec<Sample>; 5],
    /// Its counts.
    pub tally: Tally,
    /// The first thing that went wrong.
    pub complaint: Option<String>,
}

impl Trace {
    pub(crate) fn push(&mut self, kind: Kind, sample: Sample) {
        self.samples[kind as usize].push(sample);
    }

    pub(super) fn complain(&mut self, what: impl FnOnce() -> String) {
        self.complaint.get_or_insert_with(what);
    }

    pub(super) fn absorb(&mut self, other: Self) {
        for (own, more) in self.samples.iter_mut().zip(other.samples) {
            own.extend(more);
            own.sort_by_key(|sample| sample.due_ticks);
        }
        self.tally.add(&other.tally);
        self.complaint = self.complaint.take().or(other.complaint);
    }

    /// Over the requests that were due in `window`, whenever they were answered.
    pub fn figures(&self, kinds: &[Kind], window: &Range<Duration>) -> Figures {
        Figures::of(self.due_in(kinds, window))
    }

    /// The requests that were due in `window`, kind by kind.
    pub fn due_in(&self, kinds: &[Kind], window: &Range<Duration>) -> impl Iterator<Item = Sample> {
        let bounds = [window.start, window.end].map(|time| ticks(time, DUE_TICK));
        kinds.iter().flat_map(move |kind| {
            let samples = &self.samples[*kind as usize];
            let [start, end] = bounds.map(|at| samples.partition_point(|it| it.due_ticks < at));
            samples[start..end.max(start)].iter().copied()
        })
    }
}

/// What happened to every volume in a run.
pub struct Record {
    /// When arrivals stopped.
    pub duration: Duration,
    /// Each volume's name and trace.
    pub volumes: Vec<(String, Trace)>,
}

impl Record {
    /// As [`Trace::figures`], for the whole fleet.
    pub fn figures(&self, kinds: &[Kind], window: &Range<Duration>) -> Figures {
        Figures::of(self.volumes.iter().flat_map(|(_, trace)| trace.due_in(kinds, window)))
    }

    /// How many requests were answered during `window`, whenever they were due.
    pub fn answered_in(&self, window: &Range<Duration>) -> usize {
        let so_far = Duration::ZERO..window.end;
        let samples = self.volumes.iter().flat_map(|(_, trace)| trace.due_in(REQUESTS, &so_far));
        samples.filter(|sample| window.contains(&sample.done())).count()
    }

    /// The counts of all the volumes together.
    pub fn tally(&self) -> Tally {
        let mut sum = Tally::default();
        self.volumes.iter().for_each(|(_, trace)| sum.add(&trace.tally));
        sum
    }

    /// The first thing that went wrong on each volume, if anything did.
    pub fn complaints(&self) -> Vec<String> {
        let named = |(name, trace): &(String, Trace)| {
            trace.complaint.as_ref().map(|what| format!("{name}: {what}"))
        };
        self.volumes.iter().filter_map(named).take(10).collect()
    }
}

/// The latencies of some requests, each timed from when it was due.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Figures {
    /// How many there were.
    pub count: usize,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The longest stall.
    pub max_ms: f64,
    /// The share that took longer than [`LATE`].
    pub late_share: f64,
}

impl Figures {
    /// Exact percentiles, or zeroes if there are no samples.
    pub fn of(samples: impl Iterator<Item = Sample>) -> Self {
        let mut latencies: Vec<_> = samples.map(|sample| sample.latency_ticks).collect();
        let count = latencies.len();
        if count == 0 {
            return Self::default();
        }
        let late = latencies.iter().filter(|it| **it > ticks(LATE, LATENCY_TICK)).count();
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(|thousandths| {
            let rank = (count * thousandths).div_ceil(1000) - 1;
            (LATENCY_TICK * *latencies.select_nth_unstable(rank).1).as_nanos() as f64 / 1e6
        });
        Self { count, p50_ms, p99_ms, p999_ms, max_ms, late_share: late as f64 / count as f64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_freeze_counts_against_every_request_that_was_due_during_it() {
        let ms = Duration::from_millis;
        let mut trace = Trace::default();
        for due in 0..4000 {
            let done = if (1000..2000).contains(&due) { 2001 } else { due + 1 };
            trace.push(Kind::Read, Sample::new(ms(due), ms(done)));
        }
        let figures = trace.figures(REQUESTS, &(ms(0)..ms(4000)));
        assert_eq!((figures.p50_ms, figures.p99_ms, figures.max_ms), (1.0, 961.0, 1001.0));
        assert_eq!(trace.figures(REQUESTS, &(ms(2000)..ms(3000))).max_ms, 1.0);
    }
}
