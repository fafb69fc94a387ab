//! One run: a warm-up, a healthy window, the incident, and then a check of every byte.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde_json::json;

use super::Run;
use super::destinations::Fillings;
use super::figures::{MIB, Sheet, counts, increases};
use super::freeze::Freezes;
use super::incident::{Ending, Incident, Requests};
use super::latency::Latencies;
use super::script::{Names, Script};
use super::setup::{self, Volumes};
use super::watch::{self, Poll, Watch};
use crate::bench::{
    Census, Control, Fleet, Kind, Meter, Observed, REQUESTS, Record, Report, Sample,
};
use crate::big_groups::BigGroups;
use crate::cluster::{self, Action, Cluster, DelayLine, Status, Usage};

const WARM_UP: Duration = Duration::from_secs(2);
/// How many requests each volume has in flight while the tenants' peak is measured.
const PEAK_DEPTH: usize = 32;
const NAP: Duration = Duration::from_millis(20);
/// How long the cluster is given to answer `status`, or to settle before a run.
const PATIENCE: Duration = Duration::from_secs(120);
/// How an incident is played.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The `ballast` program, of any build.
    pub binary: PathBuf,
    /// The `fault-disk` program.
    pub fault_disk: PathBuf,
    /// The time before the onset that the incident is compared with.
    pub healthy: Duration,
    /// Takes the place of the incident's own length.
    pub duration: Option<Duration>,
    /// Decides the load and the random stalls.
    pub seed: u64,
    /// Takes the place of the peak that would be measured, so that two builds get the same load.
    pub peak: Option<f64>,
}

/// Plays the incident on a cluster of its own, and leaves its report and logs in `folder`.
pub fn play(incident: &Incident, settings: &Settings, folder: &Path) -> anyhow::Result<Run> {
    fs::create_dir_all(folder)?;
    let began = Instant::now();
    let cluster = setup::start(incident, settings)?;
    let start = began.elapsed();
    let run = Play::prepare(&cluster, incident, settings)
        .and_then(|(play, fleets)| play.run(fleets, folder));
    cluster.copy_logs(folder)?;
    let mut run = run?;
    run.figures.enter("start_s", start.as_secs_f64());
    Ok(run)
}

struct Play<'a> {
    cluster: &'a Cluster,
    incident: &'a Incident,
    script: Script,
    after: Vec<Action>,
    big: BigGroups,
    sick: Vec<String>,
    peak: Option<f64>,
    seed: u64,
    onset: Duration,
    duration: Duration,
    _delay_line: Option<DelayLine>,
}

struct Fleets {
    tenants: Fleet,
    flood: Option<Fleet>,
}

/// What was seen while the tenants ran, apart from their requests.
struct Notes {
    polls: Vec<Poll>,
    freezes: Option<Freezes>,
    fillings: Fillings,
    /// The nodes that were given a big group, once for each.
    destinations: Vec<String>,
    /// When each step of the script was taken.
    step_times: Vec<Duration>,
    /// How long the slowest of them took.
    slowest_step: Option<Duration>,
    scrub: Option<Duration>,
    /// At the onset and at the end.
    usage: [(Census, Meter); 2],
}

impl<'a> Play<'a> {
    fn prepare(
        cluster: &'a Cluster,
        incident: &'a Incident,
        settings: &Settings,
    ) -> anyhow::Result<(Self, Fleets)> {
        let volumes = Volumes::tenants(incident);
        let mut tenants = if incident.unfilled {
            volumes.create_empty(cluster)?
        } else {
            volumes.create(cluster)?
        };
        let flood = incident.flood.map(|flood| flood.create(cluster)).transpose()?;
        if let Some(gb) = incident.full_disks_gb {
            setup::fill_indexes(cluster, gb)?;
        }
        // A disk that is sick from its first day may rightly be out already.
        if incident.disks.is_empty() {
            cluster.wait_healthy(PATIENCE)?;
        }
        let (big, members) = volumes.enlarge(cluster, incident)?;
        let settle = || members.first().map(|_| cluster.wait_healthy(PATIENCE)).transpose();
        settle()?;
        let mut names = Names::of(cluster)?;
        names.add_members(members.clone());
        let sick = names.resolve(&incident.sick);
        if sick.len() > 1 && !incident.count_all_groups {
            volumes.set_apart(cluster, &mut tenants, &sick)?;
        }
        for action in &incident.before {
            names.action(action)?.perform(Some(cluster))?;
        }
        let _delay_line = incident.hardware.impose(cluster)?;
        let open_flood = incident.flood.filter(|flood| flood.peak_share.is_some());
        let depth =
            open_flood.map(|flood| flood.depth).or(incident.load.peak_share.and(Some(PEAK_DEPTH)));
        let peak = depth.map(|depth| match settings.peak {
            Some(given) => Ok(given),
            None => setup::measure_peak(&mut tenants, depth),
        });
        let peak = peak.transpose()?;
        settle()?;
        tenants.use_threads(incident.load.threads());
        let (seed, onset) = (settings.seed, WARM_UP + settings.healthy);
        let duration = settings.duration.unwrap_or(incident.duration());
        let script = Script::new(incident, &names, duration, seed)?;
        let after = incident.after.iter().map(|it| names.action(it)).collect::<Result<_, _>>()?;
        let play = Self {
            cluster,
            incident,
            script,
            after,
            big,
            sick,
            peak,
            seed,
            onset,
            duration,
            _delay_line,
        };
        Ok((play, Fleets { tenants, flood }))
    }

    fn run(&self, mut fleets: Fleets, folder: &Path) -> anyhow::Result<Run> {
        let workload = self.incident.load.workload(self.peak, self.onset, self.seed);
        let (before, retries) = (self.status()?, watch::retries(self.cluster));
        let (record, notes, after, flooded) = thread::scope(|scope| {
            let flood = self.incident.flood.zip(fleets.flood.as_mut()).map(|(flood, fleet)| {
                scope.spawn(move || {
                    thread::sleep(self.onset);
                    flood.run(fleet, self.duration, self.peak)
                })
            });
            let (record, seen) = fleets.tenants.run(&workload, |control| {
                let notes = self.observe(control);
                let status = self.cluster.status();
                self.heal()?;
                // A fault may have left the monitors unable to answer until now.
                anyhow::Ok((notes?, status.or_else(|_| self.status())?))
            })?;
            let (notes, after) = seen?;
            anyhow::Ok((record, notes, after, flood.map(join).transpose()?))
        })?;

        let mut run = self.score(&record, &notes, [&before, &after]);
        if let Some((flood, flooded)) = self.incident.flood.zip(flooded.as_ref()) {
            flood.enter(&mut run.figures, flooded, self.duration, self.peak);
            if flood.peak_share.is_some() {
                self.enter_overload(&mut run.figures, &record, flooded, retries);
            }
        }
        let mut report = Report::new(&record, &workload, WARM_UP, Some(self.onset));
        self.lift_limits()?;
        for check in flooded.into_iter().chain(self.read_back(&mut fleets)?) {
            report.add_failures(&check);
        }
        self.big.read_back(self.cluster)?;
        let crashed = self.crashed()?;
        run.figures.enter("failures", report.tally.failures() as f64 + crashed.len() as f64);
        report.complaints.extend(crashed.iter().map(|name| format!("{name} has crashed")));
        report.complaints.iter().for_each(|complaint| eprintln!("{complaint}"));
        self.keep(folder, &run, &report, &notes)?;
        Ok(run)
    }

    /// Runs the script, with the probes beside it.
    fn observe(&self, control: &Control) -> anyhow::Result<Notes> {
        let (watch, over) = (Watch::default(), AtomicBool::new(false));
        let homes = self.big.homes(self.cluster)?;
        let rebuilds = !homes.is_empty() && self.incident.ends == Ending::Repaired;
        let mut notes = thread::scope(|scope| {
            let fillings =
                rebuilds.then(|| scope.spawn(|| Fillings::watch(self.cluster, control, &over)));
            scope.spawn(|| watch.run(self.cluster, control, &over));
            let probe = scope.spawn(|| Freezes::probe(control, &over));
            let notes = self.conduct(scope, control, &watch);
            over.store(true, Relaxed);
            let fillings = fillings.map(join).unwrap_or_default();
            anyhow::Ok(Notes { freezes: join(probe), fillings, ..notes? })
        })?;
        if rebuilds {
            for (now, before) in self.big.homes(self.cluster)?.into_iter().zip(homes) {
                notes.destinations.extend(now.into_iter().filter(|node| !before.contains(node)));
            }
        }
        Ok(Notes { polls: watch.finish(), ..notes })
    }

    fn conduct<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        control: &Control,
        watch: &Watch,
    ) -> anyhow::Result<Notes> {
        let usage = || (Census::take(self.cluster), Meter::read(self.cluster));
        // Reading /proc takes a while, and must not delay the first step.
        control.sleep_until(self.onset - 5 * NAP);
        let at_onset = usage();
        control.sleep_until(self.onset);
        let scrub = (self.incident.ends == Ending::Scrubbed).then(|| scope.spawn(|| self.scrub()));
        let last_step = self.onset + self.script.steps.last().map_or(Duration::ZERO, |it| it.0);
        let has_ended = || match self.incident.ends {
            Ending::Clean if control.elapsed() < last_step + 10 * NAP => false,
            Ending::Scrubbed => scrub.as_ref().is_some_and(ScopedJoinHandle::is_finished),
            ending => watch.has_reached(ending, self.onset),
        };
        let goes_on_until = |time: Duration| {
            while control.elapsed() < time && !has_ended() {
                control.sleep_until(time.min(control.elapsed() + NAP));
            }
            !has_ended()
        };
        let (mut step_times, mut slowest_step) = (Vec::new(), None);
        for (_, action) in
            self.script.steps.iter().take_while(|it| goes_on_until(self.onset + it.0))
        {
            let began = control.elapsed();
            step_times.push(began);
            action.perform(Some(self.cluster)).with_context(|| format!("cannot {action}"))?;
            slowest_step = slowest_step.max(Some(control.elapsed() - began));
        }
        goes_on_until(self.onset + self.duration);
        control.stop();
        let usage = [at_onset, usage()];
        let scrub = scrub.and_then(join);
        let (polls, freezes, fillings, destinations) = Default::default();
        Ok(Notes { polls, freezes, fillings, destinations, step_times, slowest_step, scrub, usage })
    }

    /// How long a scrub took, if it ended within the incident and found nothing.
    fn scrub(&self) -> Option<Duration> {
        let (start, limit) = (Instant::now(), self.duration.as_secs().to_string());
        let scrub = self.cluster.command("scrub --wait --json");
        let mut command = std::process::Command::new("timeout");
        command.arg(limit).arg(scrub.get_program()).args(scrub.get_args());
        let found: cluster::Scrub =
            serde_json::from_str(&cluster::output_of(&mut command).ok()?).ok()?;
        (found.corrupt == 0).then(|| start.elapsed())
    }

    fn score(&self, record: &Record, notes: &Notes, [before, after]: [&Status; 2]) -> Run {
        let (healthy, sick) = (WARM_UP..self.onset, self.onset..record.duration);
        let length = sick.end - sick.start;
        let mut figures = Sheet::default();
        figures.enter("seconds", length.as_secs_f64());
        figures.enter("peak_per_s", self.peak.unwrap_or(f64::NAN));
        let due = record.figures(REQUESTS, &sick).count;
        let apart = record.figures(&[Kind::Apart], &sick).count;
        figures.enter("offered_per_s", (due + apart) as f64 / length.as_secs_f64());
        figures.enter("served_pct", 100.0 * record.answered_in(&sick) as f64 / due as f64);
        Latencies { record, counts: &|_| true }.enter(&mut figures, &healthy, &sick);
        let mut without_freezes = Sheet::default();
        if let Some(freezes) = &notes.freezes {
            figures.enter("freezes", freezes.lengths().count() as f64);
            figures.enter(
                "freeze_ms",
                freezes.lengths().max().unwrap_or_default().as_secs_f64() * 1e3,
            );
            let counts = &|sample| !freezes.explain(sample);
            Latencies { record, counts }.enter(&mut without_freezes, &healthy, &sick);
        }
        figures.enter_blame(before, after, &self.sick);
        figures.enter_polls(
            &notes.polls,
            &sick,
            notes.step_times.last().copied().unwrap_or(sick.start),
        );
        figures.enter_stalls(&self.script.stalls, self.incident.nodes, length);
        if let ending @ (Ending::Repaired | Ending::TwoCopies) = self.incident.ends {
            figures.enter_repair(&notes.polls, self.onset, ending);
            self.enter_big_repair(&mut figures, notes);
        }
        figures.enter("action_s", notes.slowest_step.map_or(f64::NAN, |it| it.as_secs_f64()));
        figures.enter("scrub_s", notes.scrub.map_or(f64::NAN, |it| it.as_secs_f64()));
        self.enter_usage(&mut figures, notes, &sick);
        Run {
            incident: self.incident.name.clone(),
            altered: false,
            without_freezes: without_freezes.differing_from(&figures),
            figures,
            lagged: increases(before, after, |node| node.times_lagging),
            sidelined: counts(&after.nodes, |node| node.times_sidelined),
        }
    }

    fn enter_big_repair(&self, figures: &mut Sheet, notes: &Notes) {
        let mib = self.incident.big_group_mib as f64;
        if self.incident.ends == Ending::TwoCopies && self.incident.big_groups > 0 {
            let stalled_ms = figures.get("repair_s").and(figures.get("two_sick_longest_ms"));
            figures.enter("last_copy_mib_s", stalled_ms.map_or(f64::NAN, |ms| 1e3 * mib / ms));
        }
        let Some(start) = watch::copying(&notes.polls, self.onset).first() else { return };
        let rates = notes.destinations.iter().filter_map(|node| {
            let groups = notes.destinations.iter().filter(|it| *it == node).count();
            notes.fillings.rate(node, start.at_s, groups as f64 * mib * MIB)
        });
        figures.enter("destination_mib_s", rates.fold(f64::NAN, f64::min));
    }

    /// `retries` is the gateways' count from before the run.
    fn enter_overload(
        &self,
        figures: &mut Sheet,
        record: &Record,
        flood: &Record,
        retries: Option<f64>,
    ) {
        let whole = Duration::ZERO..flood.duration;
        let sent = || flood.volumes.iter().flat_map(|(_, trace)| trace.due_in(REQUESTS, &whole));
        if let Some((before, after)) = retries.zip(watch::retries(self.cluster)) {
            figures.enter("resent_pct", 100.0 * (after - before) / sent().count() as f64);
        }
        let afterwards =
            self.onset + sent().map(Sample::done).max().unwrap_or_default()..record.duration;
        if !afterwards.is_empty() {
            let latencies = Latencies { record, counts: &|_| true };
            figures.enter(
                "recovery_s",
                latencies.recovery(&(WARM_UP..self.onset), &afterwards).as_secs_f64(),
            );
        }
    }

    fn enter_usage(&self, figures: &mut Sheet, notes: &Notes, sick: &Range<Duration>) {
        let [(early_census, early_meter), (census, meter)] = &notes.usage;
        let mut observed = Observed::default();
        observed.count_usage(early_meter, meter, (sick.end - sick.start).as_secs_f64(), 0.0);
        figures.enter("cores", observed.cores);
        let others = census.since(early_census);
        figures.enter("others_cores", others.programs + others.stolen);
        for (role, figure) in
            [("monitor", "monitor_mib"), ("node", "node_mib"), ("gateway", "gateway_mib")]
        {
            let processes = self.cluster.processes().into_iter().filter(|it| it.role == role);
            let most = processes.filter_map(|it| Usage::peak_resident_bytes(it.pid)).max();
            figures.enter(figure, most.map_or(f64::NAN, |bytes| bytes as f64 / MIB));
        }
    }

    /// Checks every byte of every volume, but for those that a flood has trimmed.
    fn read_back(&self, fleets: &mut Fleets) -> anyhow::Result<Vec<Record>> {
        let is_trimmed = self.incident.flood.is_some_and(|it| it.requests == Requests::Trims);
        let flood = fleets.flood.as_mut().filter(|_| !is_trimmed);
        let read_back = |fleet: &mut Fleet| {
            fleet.use_threads(setup::MANY_THREADS);
            Ok(fleet.read_back(drop)?)
        };
        [&mut fleets.tenants].into_iter().chain(flood).map(read_back).collect()
    }

    /// The daemons that are gone, though no action ended them.
    fn crashed(&self) -> anyhow::Result<Vec<String>> {
        let mut crashed = Vec::new();
        for name in self.cluster.everyone() {
            let was_ended = self.script.steps.iter().any(|(_, action)| action.ends(&name));
            if !was_ended && !self.cluster.is_alive(&name)? {
                crashed.push(name);
            }
        }
        Ok(crashed)
    }

    fn keep(&self, folder: &Path, run: &Run, report: &Report, notes: &Notes) -> anyhow::Result<()> {
        let steps = self.script.steps.iter().zip(&notes.step_times);
        let steps = Vec::from_iter(steps.map(|((_, it), at)| (at.as_secs_f64(), it.to_string())));
        let whole = json!({
            "run": run, "seed": self.seed, "onset_s": self.onset.as_secs_f64(), "steps": steps,
            "freezes": notes.freezes, "polls": notes.polls, "report": report,
        });
        fs::write(folder.join("report.json"), whole.to_string())?;
        fs::write(folder.join("latency.svg"), report.plot().to_string())?;
        for command in ["events", "status"] {
            let text = self.cluster.run(command).unwrap_or_else(|error| error.to_string());
            fs::write(folder.join(format!("{command}.txt")), text)?;
        }
        Ok(())
    }

    /// Ends every fault but a death, so that whatever still waits can be answered.
    fn heal(&self) -> anyhow::Result<()> {
        self.cluster.release_disks();
        self.cluster.everyone().iter().try_for_each(|name| self.cluster.resume(name))?;
        self.cluster.heal_links()?;
        Ok(self.after.iter().try_for_each(|action| action.perform(Some(self.cluster)))?)
    }

    /// So that the check of every byte is soon over.
    fn lift_limits(&self) -> anyhow::Result<()> {
        for node in
            self.cluster.names("node").into_iter().filter(|_| !self.incident.built_in_injector)
        {
            self.cluster.disk_fault(&node, "limit 0 0\nlatency 0")?;
        }
        Ok(self.cluster.restore_links()?)
    }

    fn status(&self) -> anyhow::Result<Status> {
        Ok(self.cluster.wait_until("an answer to `status`", PATIENCE, |_| true)?)
    }
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("no panic")
}
