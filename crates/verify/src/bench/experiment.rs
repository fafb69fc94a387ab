//! One measured run: a warm-up, then either steady load, or a healthy window and an incident.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde::Serialize;

use super::neighbours::Census;
use super::observe::{Meter, Observed};
use super::{Control, Error, Figures, Fleet, REQUESTS, Record, Report, Workload};
use crate::cluster::{self, Action, Cluster, Status};
use crate::plot::Plot;

const PROGRESS_EVERY: Duration = Duration::from_millis(500);
const POLL_EVERY: Duration = Duration::from_millis(200);
const NAP: Duration = Duration::from_millis(20);

/// The plan of one run.
#[derive(Clone, Debug)]
pub struct Experiment {
    /// The load.
    pub workload: Workload,
    /// How long the load runs before anything is measured.
    pub warm_up: Duration,
    /// The time between the warm-up and the onset. Without steps there is none.
    pub healthy: Duration,
    /// How long it is measured for, from the onset on.
    pub duration: Duration,
    /// In order, each with its time from the onset.
    pub steps: Vec<(Duration, Action)>,
    /// Ends the run early, once the last step is done and the cluster has become clean again.
    pub until_clean: bool,
}

/// What a run found.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// What the clients saw.
    #[serde(flatten)]
    pub report: Report,
    /// The same, from each step to the next.
    pub stages: Vec<Stage>,
    /// What the run cost the cluster, if that could be seen.
    pub cluster: Option<Observed>,
}

/// The requests that came due between one step and the next.
#[derive(Debug, Serialize)]
pub struct Stage {
    /// The step that began it.
    pub action: String,
    /// When that was, in seconds from the start.
    pub start_s: f64,
    /// The latencies of its reads and writes together.
    pub all: Figures,
}

/// What the conductor saw.
struct Notes {
    step_times: Vec<Duration>,
    meters: Option<[Meter; 2]>,
    /// After the warm-up, at the onset and at the end. None without a cluster.
    censuses: Vec<Census>,
    statuses: Vec<(Duration, Status)>,
}

/// Between the conductor and its helpers.
#[derive(Default)]
struct Flags {
    over: AtomicBool,
    recovered: AtomicBool,
}

impl Experiment {
    /// When the first step is due, from the start of the run.
    pub fn onset(&self) -> Duration {
        self.warm_up + if self.steps.is_empty() { Duration::ZERO } else { self.healthy }
    }

    /// `progress` is given the time, and the requests answered in the last half second.
    pub fn run(
        &self,
        fleet: &mut Fleet,
        cluster: Option<&Cluster>,
        mut progress: impl FnMut(Duration, Figures) + Send,
    ) -> Result<Outcome, Error> {
        let flags = &Flags::default();
        let (record, notes) = fleet.run(&self.workload, |control| {
            thread::scope(|scope| {
                scope.spawn(|| {
                    while flags.goes_on_until(control, control.elapsed() + PROGRESS_EVERY) {
                        progress(control.elapsed(), control.recent());
                    }
                });
                let polled = cluster.filter(|_| !self.steps.is_empty());
                let poller = polled.map(|cluster| scope.spawn(|| flags.poll(cluster, control)));
                let notes = self.conduct(control, cluster, flags);
                flags.over.store(true, Relaxed);
                let statuses = poller.map(|poller| poller.join().expect("the poller panicked"));
                notes.map(|notes| Notes { statuses: statuses.unwrap_or_default(), ..notes })
            })
        })?;
        Ok(self.conclude(&record, notes?))
    }

    fn conduct(
        &self,
        control: &Control,
        cluster: Option<&Cluster>,
        flags: &Flags,
    ) -> cluster::Result<Notes> {
        control.sleep_until(self.warm_up);
        let mut censuses = Vec::from_iter(cluster.map(Census::take));
        control.sleep_until(self.onset());
        censuses.extend(cluster.map(Census::take));
        let before = cluster.map(Meter::read);
        let mut step_times = Vec::new();
        for (time, action) in &self.steps {
            control.sleep_until(self.onset() + *time);
            step_times.push(control.elapsed());
            action.perform(cluster)?;
        }
        let end = self.onset() + self.duration;
        while control.elapsed() < end && !(self.until_clean && flags.recovered.load(Relaxed)) {
            control.sleep_until(end.min(control.elapsed() + NAP));
        }
        control.stop();
        let meters = before.zip(cluster.map(Meter::read)).map(Into::into);
        censuses.extend(cluster.map(Census::take));
        Ok(Notes { step_times, meters, censuses, statuses: Vec::new() })
    }

    fn conclude(&self, record: &Record, notes: Notes) -> Outcome {
        let onset = (!self.steps.is_empty()).then(|| self.onset());
        let report = Report::new(record, &self.workload, self.warm_up, onset);
        let ends = notes.step_times.iter().skip(1).chain([&record.duration]);
        let spans = notes.step_times.iter().zip(ends);
        let stages = self.steps.iter().zip(spans).map(|((_, action), (start, end))| Stage {
            action: action.to_string(),
            start_s: start.as_secs_f64(),
            all: record.figures(REQUESTS, &(*start..*end)),
        });
        let cluster = notes.meters.map(|[before, after]| {
            let mut observed = Observed::default();
            observed.count_usage(
                &before,
                &after,
                report.measured.seconds,
                report.measured.achieved,
            );
            observed.count_statuses(&notes.statuses, self.onset());
            if let [warm, onset, end] = &notes.censuses[..] {
                observed.neighbours = end.since(onset);
                observed.neighbours_before = (!self.steps.is_empty()).then(|| onset.since(warm));
            }
            observed
        });
        Outcome { stages: stages.collect(), report, cluster }
    }
}

impl Outcome {
    /// Latency over time, with a mark at each step.
    pub fn plot(&self) -> Plot {
        let marks = self.stages.iter().map(|stage| (stage.start_s, stage.action.clone()));
        Plot { marks: marks.collect(), ..self.report.plot() }
    }
}

impl Flags {
    /// Sleeps, and says whether the run is still going on.
    fn goes_on_until(&self, control: &Control, time: Duration) -> bool {
        while !self.over.load(Relaxed) && control.elapsed() < time {
            control.sleep_until(time.min(control.elapsed() + NAP));
        }
        !self.over.load(Relaxed)
    }

    /// Polls through the healthy window too, so that both bear the same disturbance.
    fn poll(&self, cluster: &Cluster, control: &Control) -> Vec<(Duration, Status)> {
        let (mut statuses, mut was_unclean) = (Vec::new(), false);
        while self.goes_on_until(control, control.elapsed() + POLL_EVERY) {
            let Ok(status) = cluster.status() else { continue };
            was_unclean |= !status.is_clean();
            self.recovered.store(was_unclean && status.is_clean(), Relaxed);
            statuses.push((control.elapsed(), status));
        }
        statuses
    }
}
