//! A run's figures, as `ballast bench --json` prints them.

use std::ops::Range;
use std::time::Duration;

use ballast_cast::Cast;
use serde::Serialize;

use super::record::{Figures, Kind, REQUESTS, Record, Tally};
use super::workload::Workload;
use crate::plot::{Plot, Series};

/// A volume's p99 means little below this many requests, so it is left out of "every volume".
const ENOUGH_REQUESTS: usize = 2000;
const WINDOW: Duration = Duration::from_secs(10);
/// The timeline has at most about this many points.
const POINTS: u32 = 300;

/// All the figures of one run.
#[derive(Debug, Serialize)]
pub struct Report {
    /// What was asked for.
    pub workload: Workload,
    /// The run after its warm-up; or, if there was an incident, from the onset on.
    #[serde(flatten)]
    pub measured: Period,
    /// The comparison with the healthy time, if there was an incident.
    pub incident: Option<Incident>,
    /// The run, in short windows.
    pub timeline: Vec<Moment>,
    /// The counts over the whole run.
    pub tally: Tally,
    /// The first thing that went wrong on each volume, if anything did.
    pub complaints: Vec<String>,
}

/// The figures of a stretch of a run.
#[derive(Debug, Serialize)]
pub struct Period {
    /// When it began, in seconds from the start.
    pub start_s: f64,
    /// How long it lasted.
    pub seconds: f64,
    /// Requests a second that came due, and that were answered.
    pub offered: f64,
    /// Requests a second that were answered.
    pub achieved: f64,
    /// Over all volumes.
    #[serde(flatten)]
    pub fleet: Latencies,
    /// The generator's own delay, which is part of every latency.
    pub lateness: Figures,
    /// The one with the highest p99, among those with enough requests if there are any.
    pub worst_volume: Option<Volume>,
    /// Each volume by itself.
    pub volumes: Vec<Volume>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Latencies {
    pub all: Figures,
    pub reads: Figures,
    pub writes: Figures,
    pub batches: Figures,
}

#[derive(Clone, Debug, Serialize)]
pub struct Volume {
    pub name: String,
    #[serde(flatten)]
    pub latencies: Latencies,
}

/// The time from the onset on, against the healthy time before it.
#[derive(Debug, Serialize)]
pub struct Incident {
    /// The time before the onset.
    pub healthy: Period,
    /// The fleet's p99, against its healthy one.
    pub p99_ratio: f64,
    /// The fleet's p99.9, against its healthy one.
    pub p999_ratio: f64,
    /// How many volumes had enough requests to be compared with their healthy selves.
    pub volumes_compared: usize,
    /// The one whose p99 rose most.
    pub worst_volume: Option<Worst>,
    /// The worst volume in each ten seconds.
    pub windows: Vec<Worst>,
}

/// The volume whose p99 rose most in some window.
#[derive(Clone, Debug, Serialize)]
pub struct Worst {
    /// Its name.
    pub volume: String,
    /// When the window began, in seconds from the start.
    pub start_s: f64,
    /// Its p99 before the onset.
    pub healthy_p99_ms: f64,
    /// Its p99 in the window.
    pub p99_ms: f64,
    /// The one against the other.
    pub p99_ratio: f64,
}

/// One short window of the timeline.
#[derive(Debug, Serialize)]
pub struct Moment {
    /// When it began, in seconds from the start.
    pub start_s: f64,
    /// Reads and writes together.
    pub all: Figures,
    /// Reads alone.
    pub reads: Figures,
    /// Writes alone.
    pub writes: Figures,
}

impl Report {
    /// Works out the figures of a record.
    pub fn new(
        record: &Record,
        workload: &Workload,
        warm_up: Duration,
        onset: Option<Duration>,
    ) -> Self {
        let measured = onset.unwrap_or(warm_up)..record.duration;
        let step = Duration::from_millis(250)
            * record
                .duration
                .div_duration_f64(Duration::from_millis(250) * POINTS)
                .ceil()
                .max(1.0)
                .clamped::<u32>();
        let moment = |window: Range<Duration>| Moment {
            start_s: window.start.as_secs_f64(),
            all: record.figures(REQUESTS, &window),
            reads: record.figures(&[Kind::Read], &window),
            writes: record.figures(&[Kind::Write], &window),
        };
        Self {
            workload: workload.clone(),
            measured: Period::new(record, &measured),
            incident: onset.map(|onset| Incident::new(record, &(warm_up..onset), &measured)),
            timeline: windows(&(warm_up..record.duration), step).map(moment).collect(),
            tally: record.tally(),
            complaints: record.complaints(),
        }
    }

    /// Counts what went wrong in a check that followed the run.
    pub fn add_failures(&mut self, check: &Record) {
        self.tally.add(&Tally { bytes: 0, ..check.tally() });
        self.complaints.extend(check.complaints());
    }

    /// One figure of the timeline, as a line to plot.
    pub fn series(&self, label: &str, figure: impl Fn(&Moment) -> f64) -> Series {
        let points = self.timeline.iter().map(|moment| (moment.start_s, figure(moment)));
        Series { label: label.into(), points: points.filter(|(_, ms)| *ms > 0.0).collect() }
    }

    /// Latency over time.
    pub fn plot(&self) -> Plot {
        let series = vec![
            self.series("longest", |moment| moment.all.max_ms),
            self.series("write p99", |moment| moment.writes.p99_ms),
            self.series("read p99", |moment| moment.reads.p99_ms),
            self.series("write p50", |moment| moment.writes.p50_ms),
            self.series("read p50", |moment| moment.reads.p50_ms),
        ];
        let title = format!("Latency at {:.0} requests a second", self.measured.offered);
        Plot { series, ..Plot::latency_over_time(&title) }
    }
}

impl Latencies {
    fn new(figures: impl Fn(&[Kind]) -> Figures) -> Self {
        let [reads, writes, batches] =
            [Kind::Read, Kind::Write, Kind::Batch].map(|it| figures(&[it]));
        Self { all: figures(REQUESTS), reads, writes, batches }
    }
}

impl Period {
    /// The figures of the requests that came due in `window`.
    pub fn new(record: &Record, window: &Range<Duration>) -> Self {
        let volumes = record.volumes.iter().map(|(name, trace)| Volume {
            name: name.clone(),
            latencies: Latencies::new(|kinds| trace.figures(kinds, window)),
        });
        let volumes: Vec<_> = volumes.collect();
        let badness = |volume: &&Volume| {
            let Figures { count, p99_ms, .. } = volume.latencies.all;
            (count >= ENOUGH_REQUESTS, p99_ms.to_bits())
        };
        let fleet = Latencies::new(|kinds| record.figures(kinds, window));
        let seconds = window.end.saturating_sub(window.start).as_secs_f64();
        Self {
            start_s: window.start.as_secs_f64(),
            seconds,
            offered: fleet.all.count as f64 / seconds,
            achieved: record.answered_in(window) as f64 / seconds,
            fleet,
            lateness: record.figures(&[Kind::Lateness], window),
            worst_volume: volumes.iter().max_by_key(badness).cloned(),
            volumes,
        }
    }
}

impl Incident {
    /// Compares two windows of one record.
    pub fn new(record: &Record, healthy: &Range<Duration>, sick: &Range<Duration>) -> Self {
        let healthy = Period::new(record, healthy);
        let compare = |window: &Range<Duration>| -> Vec<Worst> {
            let pairs = record.volumes.iter().zip(&healthy.volumes);
            let compared = pairs.filter_map(|((name, trace), before)| {
                let (before, during) = (before.latencies.all, trace.figures(REQUESTS, window));
                (during.count >= ENOUGH_REQUESTS && before.count > 0).then(|| Worst {
                    volume: name.clone(),
                    start_s: window.start.as_secs_f64(),
                    healthy_p99_ms: before.p99_ms,
                    p99_ms: during.p99_ms,
                    p99_ratio: during.p99_ms / before.p99_ms,
                })
            });
            compared.collect()
        };
        let (whole, during) = (compare(sick), record.figures(REQUESTS, sick));
        Self {
            p99_ratio: during.p99_ms / healthy.fleet.all.p99_ms,
            p999_ratio: during.p999_ms / healthy.fleet.all.p999_ms,
            volumes_compared: whole.len(),
            worst_volume: worst(&whole).cloned(),
            windows: windows(sick, WINDOW).filter_map(|it| worst(&compare(&it)).cloned()).collect(),
            healthy,
        }
    }

    /// The worst of the [`windows`](Self::windows).
    pub fn worst_window(&self) -> Option<&Worst> {
        worst(&self.windows)
    }
}

fn worst(compared: &[Worst]) -> Option<&Worst> {
    compared.iter().max_by(|a, b| a.p99_ratio.total_cmp(&b.p99_ratio))
}

fn windows(whole: &Range<Duration>, step: Duration) -> impl Iterator<Item = Range<Duration>> {
    let starts = (0..).map(move |index| whole.start + step * index);
    // A sliver at the end would be all noise, so it joins the window before it.
    let is_sliver = move |start: Duration| whole.end.saturating_sub(start) < step / 10;
    let end_after = move |start| if is_sliver(start + step) { whole.end } else { start + step };
    starts.take_while(move |start| !is_sliver(*start)).map(move |start| start..end_after(start))
}
