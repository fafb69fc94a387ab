//! Plays incidents on any build of Ballast, and scores them. See `docs/results/measuring.md`.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, ensure};
use ballast_verify::scenario::{self, Scenario, Setting, Verdict};
use ballast_verify::scoreboard::{
    self, Catalogue, FIGURES, Hardware, Incident, Promises, Results, Run, ScenarioResults, Settings,
};
use ballast_verify::seats;
use clap::Parser;
use humantime::parse_duration;

const HEALTHY: Duration = Duration::from_secs(15);
const QUICK_HEALTHY: Duration = Duration::from_secs(5);
const QUICK_DURATION: Duration = Duration::from_secs(15);
const QUICK_DISK_GB: u64 = 200;
const QUICK_VOLUME_MIB: u64 = 128;

/// Play incidents on real processes, with faults from outside them, and score each against its targets
#[derive(Parser)]
struct Arguments {
    /// A table of incidents to use instead of the built-in one
    #[arg(long, global = true, value_name = "FILE")]
    incidents: Option<PathBuf>,
    /// An older build's results, for the targets that refer to them
    #[arg(long, global = true, value_name = "FILE")]
    baseline: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Play incidents, one after another; needs root
    Play(Play),
    /// Play fault scenarios side by side, and keep their verdicts; needs root
    Verify(Verify),
    /// Play the scenarios that check the promises, and give each promise its verdict; needs root
    Promises(Check),
    /// List the incidents and their targets
    List,
    /// Say what each figure means
    Figures,
    /// Add the `run` lines on standard input, as `play` prints them, to a results file
    Import {
        results: PathBuf,
        #[command(flatten)]
        labels: Labels,
    },
    /// Renew the tables in the documents from results/; run it at the top of the repository
    Tables,
}

#[derive(clap::Args)]
struct Labels {
    /// What to call the build in the results, such as its commit
    #[arg(long)]
    build: Option<String>,
    /// What to say of the machine in the results
    #[arg(long)]
    machine: Option<String>,
}

#[derive(clap::Args)]
struct Play {
    /// Names, prefixes such as 'flood-*', or core, rest or all
    #[arg(default_value = "loaded-*")]
    names: Vec<String>,
    /// The ballast program to score [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM")]
    binary: Option<PathBuf>,
    /// Where results.json goes, and a folder with each run's report and logs; runs add up there
    #[arg(long, value_name = "DIR", default_value = "target/scoreboard")]
    output: PathBuf,
    /// How many times to play each
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// Decides the load and the random stalls of the first run; each further run adds one
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For development: 5 s healthy, 15 s of the incident, and small volumes
    #[arg(long)]
    quick: bool,
    /// The healthy time before the onset [default: 15s]
    #[arg(long, value_parser = parse_duration)]
    healthy: Option<Duration>,
    /// The time from the onset, instead of the incident's own
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// The size of each of the tenants' volumes, instead of the incident's own
    #[arg(long, value_name = "MIB")]
    volume_mib: Option<u64>,
    /// How much each big group holds, instead of 2048; three need twelve times as much memory
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..))]
    big_group: Option<u64>,
    /// Take this for the peak, in requests a second, so that two builds are offered the same load
    #[arg(long)]
    peak: Option<u32>,
    /// How many to play at once, each on its own share of the processors
    #[arg(long, short, default_value = "1")]
    jobs: NonZeroUsize,
    /// Print only one short line for each run, with its figures beside their targets
    #[arg(long)]
    brief: bool,
    /// The number of nodes, instead of the incident's own
    #[arg(long)]
    nodes: Option<usize>,
    /// The hardware, instead of the incident's own
    #[arg(long)]
    hardware: Option<Hardware>,
    #[command(flatten)]
    labels: Labels,
}

#[derive(clap::Args)]
struct Verify {
    /// Names from `ballast verify --list`; long, for those that the tests leave out; or all
    #[arg(default_value = "long")]
    names: Vec<String>,
    /// The ballast program to check [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM")]
    binary: Option<PathBuf>,
    /// Where scenarios.json goes; runs add up there
    #[arg(long, value_name = "DIR", default_value = "target/scoreboard")]
    output: PathBuf,
    /// How many to play at once [default: one for every four cores]
    #[arg(long, short)]
    jobs: Option<NonZeroUsize>,
    /// Decides the requests and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    labels: Labels,
}

#[derive(clap::Args)]
struct Check {
    /// The ballast program to check [default: the one beside this program]
    program: Option<PathBuf>,
    /// Promises such as P28, names of scenarios, long, or all [default: each that a promise names]
    #[arg(long, value_name = "WORDS", value_delimiter = ',')]
    only: Vec<String>,
    /// How many MiB a big group holds; its scenarios need twelve times as much memory
    #[arg(long, value_name = "MIB", default_value_t = 3072)]
    big_group: u64,
    /// How many to play at once [default: one for every four cores]
    #[arg(long, short)]
    jobs: Option<NonZeroUsize>,
    /// Decides the requests and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// What results are judged by.
struct Standard {
    catalogue: Catalogue,
    baseline: Option<Results>,
}

fn main() -> ExitCode {
    let result = run(Arguments::parse()).inspect_err(|error| eprintln!("error: {error:#}"));
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(Arguments { incidents, baseline, command }: Arguments) -> anyhow::Result<()> {
    let read = |path: &Path| Catalogue::parse(&fs::read_to_string(path)?);
    let catalogue = match incidents {
        Some(path) => read(&path).with_context(|| format!("cannot use {}", path.display()))?,
        None => Catalogue::built_in(),
    };
    let standard =
        Standard { catalogue, baseline: baseline.as_deref().map(Results::load).transpose()? };
    match command {
        Command::Play(play) => play.run(&standard)?,
        Command::Verify(verify) => verify.run()?,
        Command::Promises(check) => check.run()?,
        Command::List => standard.catalogue.incidents().iter().for_each(describe),
        Command::Figures => {
            FIGURES.iter().for_each(|(name, what)| say(format!("{name:<21}{what}")))
        }
        Command::Import { results, labels } => import(&standard, &results, &labels)?,
        Command::Tables => renew_tables()?,
    }
    Ok(())
}

/// A reader that has gone, as in `scoreboard list | head`, must not cut a run short.
fn say(line: impl Display) {
    _ = writeln!(io::stdout(), "{line}");
}

fn describe(incident: &Incident) {
    let targets = Vec::from_iter(incident.targets.iter().map(ToString::to_string));
    let core = if incident.core { " (core)" } else { "" };
    say(format!("{}{core}\n    {}\n    {}", incident.name, incident.about, targets.join(", ")));
}

fn renew_tables() -> anyhow::Result<()> {
    for (path, text) in scoreboard::stale_files(Path::new("."))? {
        fs::write(&path, text)?;
        say(format!("renewed {}", path.display()));
    }
    Ok(())
}

fn import(standard: &Standard, path: &Path, labels: &Labels) -> anyhow::Result<()> {
    let mut results = labels.open(path)?;
    for line in io::read_to_string(io::stdin())?.lines().filter(|it| it.starts_with("run ")) {
        results.runs.push(line.parse().with_context(|| format!("cannot read `{line}`"))?);
    }
    standard.save(&results, path)?;
    standard.print_verdicts(&results);
    Ok(())
}

impl Labels {
    /// The results so far, if there are any, under these labels.
    fn open(&self, path: &Path) -> anyhow::Result<Results> {
        let mut results = if path.exists() { Results::load(path)? } else { Results::default() };
        results.build = self.build.clone().unwrap_or(results.build);
        results.machine = self.machine.clone().unwrap_or(results.machine);
        Ok(results)
    }
}

impl Standard {
    fn save(&self, results: &Results, path: &Path) -> anyhow::Result<()> {
        let json = results.to_json(&results.judge(&self.catalogue, self.baseline.as_ref()));
        fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    fn print_verdicts(&self, results: &Results) {
        let show = |value: Option<f64>| value.map_or("none".into(), |it| it.to_string());
        for it in results.judge(&self.catalogue, self.baseline.as_ref()) {
            let mut worst = show(it.worst);
            if it.worst_without_freezes != it.worst {
                worst += &format!(" ({} without freezes)", show(it.worst_without_freezes));
            }
            eprintln!("{:<11}{:<24}{:<32} {worst}", it.verdict, it.incident, it.target);
        }
    }
}

fn this_machine() -> String {
    format!("{} cores", std::thread::available_parallelism().map_or(1, NonZeroUsize::get))
}

/// The ballast program and the FUSE disk. Each is beside this program, unless it is given.
fn find_programs(binary: Option<&Path>) -> anyhow::Result<(PathBuf, PathBuf)> {
    ensure!(rustix::process::geteuid().is_root(), "FUSE disks and cut links need root");
    let own = std::env::current_exe()?;
    let find = |path: &Path| {
        path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
    };
    let binary = find(binary.unwrap_or(&own.with_file_name("ballast")))?;
    Ok((binary, find(&own.with_file_name("fault-disk"))?))
}

impl Verify {
    fn run(self) -> anyhow::Result<()> {
        let selections = self.names.iter().map(|word| scoreboard::select_scenarios(word));
        let scenarios = selections.collect::<anyhow::Result<Vec<_>>>()?.concat();
        let (program, fault_disk) = find_programs(self.binary.as_deref())?;
        let setting = Setting { fuse: Some(fault_disk), ..Setting::new(program, self.seed) };
        fs::create_dir_all(&self.output)?;
        let path = self.output.join("scenarios.json");
        let mut results = ScenarioResults::load(&path)?;
        results.build = self.labels.build.unwrap_or(results.build);
        results.machine = self.labels.machine.unwrap_or_else(this_machine);
        let jobs = self.jobs.map_or_else(Scenario::at_once, NonZeroUsize::get);
        let runs = scenario::play_all(&scenarios, &setting, jobs, |run| say(run));
        let failed = runs.iter().filter(|run| run.has_failed()).count();
        results.runs.extend(runs);
        results.save(&path)?;
        ensure!(failed == 0, "{failed} scenarios failed");
        Ok(())
    }
}

impl Check {
    fn run(self) -> anyhow::Result<()> {
        let promises = Promises::load(Path::new("."))?;
        let scenarios = promises.select(&self.only)?;
        let (program, fault_disk) = find_programs(self.program.as_deref())?;
        let (fuse, big_group) = (Some(fault_disk), self.big_group << 20);
        let setting = Setting { program, fuse, seed: self.seed, big_group };
        let jobs = self.jobs.map_or_else(Scenario::at_once, NonZeroUsize::get);
        let runs = scenario::play_apart(&scenarios, &setting, jobs, |run| say(run))?;
        say(promises.report(&runs));
        let passed = runs.iter().filter(|run| matches!(run.verdict, Verdict::Passed(_))).count();
        ensure!(passed == runs.len(), "{} scenarios did not pass", runs.len() - passed);
        Ok(())
    }
}

impl Play {
    fn run(&self, standard: &Standard) -> anyhow::Result<()> {
        let selections = self.names.iter().map(|word| standard.catalogue.select(word));
        let incidents = selections.collect::<anyhow::Result<Vec<_>>>()?.concat();
        let (settings, path) = (self.settings()?, self.output.join("results.json"));
        fs::create_dir_all(&self.output)?;
        let mut results = self.labels.open(&path)?;
        if results.machine.is_empty() {
            results.machine = this_machine();
        }
        let earlier = results.runs.len();
        let mut plays = Vec::new();
        for round in 0..self.runs {
            for incident in &incidents {
                let number = results.runs_of(&incident.name).count() as u64 + round + 1;
                let folder = self.output.join(format!("{}.{number}", incident.name));
                plays.push((*incident, self.seed + round, folder));
            }
        }
        let results = Mutex::new(results);
        let saves = seats::apart(&plays, self.jobs.get(), |(incident, seed, folder)| {
            let run = self.play(incident, &Settings { seed: *seed, ..settings.clone() }, folder);
            say(if self.brief { run.brief(incident) } else { run.to_string() });
            let mut results = results.lock().expect("not poisoned");
            results.runs.push(run);
            standard.save(&results, &path)
        })?;
        saves.into_iter().collect::<anyhow::Result<()>>()?;
        let mut results = results.into_inner().expect("not poisoned");
        results.runs.drain(..earlier);
        if !self.brief {
            standard.print_verdicts(&results);
        }
        let failed = results.runs.iter().filter(|run| run.figure("failures") != Some(0.0)).count();
        ensure!(
            failed == 0,
            "{failed} runs had failures or did not finish; see {}",
            self.output.display()
        );
        Ok(())
    }

    /// A run that cannot be finished is kept with no figures, so that it misses every target.
    fn play(&self, incident: &Incident, settings: &Settings, folder: &Path) -> Run {
        let small = incident.volume_mib.min(QUICK_VOLUME_MIB);
        let played = Incident {
            hardware: self.hardware.unwrap_or(incident.hardware),
            big_group_mib: self.big_group.unwrap_or(incident.big_group_mib),
            nodes: self.nodes.unwrap_or(incident.nodes),
            volume_mib: self
                .volume_mib
                .or(self.quick.then_some(small))
                .unwrap_or(incident.volume_mib),
            full_disks_gb: incident
                .full_disks_gb
                .map(|gb| if self.quick { gb.min(QUICK_DISK_GB) } else { gb }),
            ..incident.clone()
        };
        let altered = self.quick
            || (played.hardware, played.volume_mib) != (incident.hardware, incident.volume_mib)
            || (played.nodes, played.big_group_mib) != (incident.nodes, incident.big_group_mib)
            || (settings.healthy, settings.duration) != (HEALTHY, None);
        let run = scoreboard::play(&played, settings, folder).unwrap_or_else(|error| {
            eprintln!("{} did not finish: {error:#}", incident.name);
            Run { incident: incident.name.clone(), ..Run::default() }
        });
        Run { altered, ..run }
    }

    fn settings(&self) -> anyhow::Result<Settings> {
        let (binary, fault_disk) = find_programs(self.binary.as_deref())?;
        let healthy = self.healthy.unwrap_or(if self.quick { QUICK_HEALTHY } else { HEALTHY });
        let duration = self.duration.or(self.quick.then_some(QUICK_DURATION));
        ensure!(!healthy.is_zero() && duration != Some(Duration::ZERO), "a window cannot be empty");
        Ok(Settings {
            binary,
            fault_disk,
            healthy,
            duration,
            seed: self.seed,
            peak: self.peak.map(f64::from),
        })
    }
}
