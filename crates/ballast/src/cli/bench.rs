//! `ballast bench`: load over NBD, with every answer checked and timed.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use ballast_cast::Cast;
use ballast_daemon::units::parse_size;
use ballast_verify::bench::{Experiment, Fleet, Layout, Outcome, Pace, Workload};
use ballast_verify::cluster::{self, Action, Cluster, Injector};
use ballast_verify::nbd::export_uri;
use indicatif::{ProgressBar, ProgressStyle};

use super::volume::CREATED_AT_ONCE;
use super::{Options, parse_time};
use crate::output::{note, print};

const MIXED_SIZES: &str = "512:5,4K:60,8K:10,16K:12,64K:10,256K:3";
/// What one thread can offer and still be punctual.
const RATE_PER_THREAD: f64 = 40_000.0;

#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten, next_help_heading = "Target")]
    target: Target,
    #[command(flatten, next_help_heading = "Load")]
    load: Load,
    #[command(flatten, next_help_heading = "Timing and incidents")]
    timing: Timing,
    /// Also write the figures here, as JSON
    #[arg(long, value_name = "FILE", help_heading = "Output", value_parser = super::report::path)]
    output: Option<PathBuf>,
    /// Draw latency over time here, as SVG
    #[arg(long, value_name = "FILE", help_heading = "Output", value_parser = super::report::path)]
    plot: Option<PathBuf>,
    /// Keep the volumes open for one run after another
    ///
    /// Each line of the standard input is a JSON array of a run's options: those of the load, those
    /// of the timing, and --prefill. Each is answered with a line of JSON.
    #[arg(long, help_heading = "Output", requires = "overwrite", conflicts_with_all = ["output", "plot", "nodes"])]
    runs_from_stdin: bool,
}

#[derive(clap::Parser)]
#[command(no_binary_name = true)]
struct Run {
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    timing: Timing,
    #[arg(long)]
    prefill: bool,
}

#[derive(clap::Args)]
struct Target {
    /// Exports of any NBD server. Without them, bench uses volumes of its own
    #[arg(value_name = "URI", conflicts_with_all = ["nodes", "gateway"])]
    uris: Vec<String>,
    /// Allow writes to the URIs, or to volumes that exist already, which destroys what they hold
    #[arg(long)]
    overwrite: bool,
    /// Start a throwaway cluster of this many nodes, in memory or under $BALLAST_SCRATCH
    #[arg(long)]
    nodes: Option<usize>,
    /// The throwaway cluster's gateways
    #[arg(long, default_value = "1", requires = "nodes")]
    gateways: NonZeroUsize,
    /// The size of its disks, which are sparse
    #[arg(long, default_value = "16G", value_parser = parse_size, requires = "nodes")]
    disk_size: u64,
    /// More arguments for its `ballast up`
    #[arg(long, value_name = "ARGUMENTS", allow_hyphen_values = true, requires = "nodes")]
    up: Option<String>,
    /// Serve its disks through this FUSE fault injector, in place of the built-in one
    #[arg(long, value_name = "PROGRAM", requires = "nodes")]
    fuse: Option<PathBuf>,
    /// Spread the volumes over these gateways, such as nbd://host:10809 [default: the cluster's]
    #[arg(long, value_name = "URI", value_delimiter = ',')]
    gateway: Vec<String>,
    /// Keep the volumes that it creates, for another run with --overwrite. --prefill does too
    #[arg(long)]
    keep: bool,
    /// How many volumes. Those that the cluster lacks are created, and deleted at the end
    #[arg(long, default_value = "16")]
    volumes: NonZeroUsize,
    /// They are named PREFIX-0, PREFIX-1 and so on
    #[arg(long, default_value = "bench")]
    prefix: String,
    /// How much of each volume to use
    #[arg(long, default_value = "128M", value_parser = parse_size)]
    size: u64,
    /// First write all of that, so that reads find data and writes are overwrites
    #[arg(long)]
    prefill: bool,
    /// At the end, read all of it back and check it
    #[arg(long)]
    read_back: bool,
}

#[derive(clap::Args)]
struct Load {
    /// Requests a second over all volumes, arriving at random whatever the answers do
    #[arg(long, default_value_t = 4000)]
    rate: u32,
    /// Find the peak instead, with DEPTH requests always in flight on each connection
    #[arg(long, value_name = "DEPTH", num_args = 0..=1, default_missing_value = "32")]
    peak: Option<NonZeroUsize>,
    /// The percentage of requests that are writes
    #[arg(long, default_value_t = 70, value_parser = clap::value_parser!(u8).range(..=100))]
    writes: u8,
    /// Request sizes: one, or SIZE:WEIGHT,... or `mixed`
    #[arg(long, default_value = "4K", value_parser = parse_sizes)]
    sizes: Sizes,
    /// The Zipf exponent of the volumes' rates; 0 is even
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// The same within each volume, from 0 to below 1
    #[arg(long, default_value_t = 0.7)]
    offset_skew: f64,
    /// For a tenth of the time, about 50 ms at once, each volume runs this many times faster
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    bursts: f64,
    /// Send writes this many at a time, and also time each batch as a whole, as a guest's flush does
    #[arg(long, default_value = "1")]
    batch: NonZeroUsize,
    /// Go through each volume in order
    #[arg(long)]
    sequential: bool,
    /// Connections to each volume
    #[arg(long, default_value = "1")]
    connections: NonZeroUsize,
    /// The generator's threads [default: enough for the rate]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Picks the arrivals and offsets. The data is new each time
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(clap::Args)]
struct Timing {
    /// How long to measure; in an incident, from the onset
    #[arg(long, default_value = "20s", value_parser = parse_time)]
    duration: Duration,
    /// Load that is not measured
    #[arg(long, default_value = "2s", value_parser = parse_time)]
    warm_up: Duration,
    /// Make it an incident: do this, so long after the onset. For example `0s disk node-3 slow 50 50 1`
    ///
    /// The actions are: kill|stop|pause|resume|restart|isolate NAME, cut NAME NAME, lose NAME PERCENT,
    /// heal-links, disk NODE ORDER, ballast ARGUMENTS, and sh COMMAND
    #[arg(long, value_name = "TIME ACTION", value_parser = parse_step)]
    at: Vec<(Duration, Action)>,
    /// The healthy window before the onset, which the incident is compared with
    #[arg(long, default_value = "20s", value_parser = parse_time)]
    healthy: Duration,
    /// End the incident as soon as the cluster is clean again
    #[arg(long, requires = "at")]
    until_clean: bool,
    /// Do this after the prefill and before the load
    #[arg(long, value_name = "ACTION")]
    before: Vec<Action>,
    /// Hold the load until this Unix time, to start in step with other machines
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
}

#[derive(Clone)]
struct Sizes(Vec<(u32, u32)>);

impl Bench {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        if self.runs_from_stdin {
            return self.run_each_line(options);
        }
        let experiment = self.timing.experiment(self.load.workload()?)?;
        let writes = self.load.writes > 0 || self.target.prefill;
        let must_be_own = writes && !self.target.overwrite;
        let cluster = self.target.cluster(options, self.timing.injects())?;
        let names_others = cluster.is_none() && !self.target.gateway.is_empty();
        if must_be_own && (names_others || !self.target.uris.is_empty()) {
            bail!("this would destroy what those volumes hold; add --overwrite if you mean to");
        }
        let created = cluster.as_ref().map(|it| self.target.create(it, must_be_own)).transpose()?;
        let checked = if must_be_own { self.target.check_gateways(options) } else { Ok(()) };
        let outcome = checked.and_then(|()| self.measure(&experiment, cluster.as_ref()));
        if let Some((cluster, created)) = cluster.as_ref().zip(created) {
            let is_sound = outcome.as_ref().map_or(true, |it| it.report.tally.failures() == 0);
            self.target.clear_up(cluster, &created, is_sound);
        }
        if let (Some(cluster), Some(_)) = (&cluster, self.target.nodes)
            && !outcome.as_ref().is_ok_and(|it| it.report.tally.failures() == 0)
        {
            note(format!("the cluster's logs are in {}", cluster.save_logs()?.display()));
        }
        self.publish(&outcome?, options)
    }

    /// The volumes must exist. What each run has written is checked by the later ones.
    fn run_each_line(&self, options: &Options) -> anyhow::Result<()> {
        let cluster = self.target.cluster(options, false)?;
        let uris = self.target.uris(cluster.as_ref())?;
        let (mut fleet, mut failures) =
            (Fleet::open(&uris, self.load.layout(self.target.size))?, 0);
        for line in std::io::stdin().lines() {
            let words: Vec<String> =
                serde_json::from_str(&line?).context("a run is a JSON array of options")?;
            let Run { load, timing, prefill } = clap::Parser::try_parse_from(words)?;
            let plan = timing.experiment(load.workload()?)?;
            if prefill {
                fleet.fill(drop)?;
            }
            fleet.use_threads(load.layout(self.target.size).threads);
            timing.prepare(cluster.as_ref())?;
            let outcome = plan.run(&mut fleet, cluster.as_ref(), |_, _| {})?;
            failures += outcome.report.tally.failures();
            print(serde_json::to_string(&outcome)? + "\n")?;
        }
        ensure!(failures == 0, "{failures} requests failed");
        Ok(())
    }

    fn measure(&self, plan: &Experiment, cluster: Option<&Cluster>) -> anyhow::Result<Outcome> {
        let mut fleet =
            Fleet::open(&self.target.uris(cluster)?, self.load.layout(self.target.size))?;
        if self.target.prefill {
            let bar = progress_bar("filling", fleet.bytes(), "{binary_bytes_per_sec}");
            fleet.fill(|bytes| bar.set_position(bytes))?;
        }
        self.timing.prepare(cluster)?;
        let bar = progress_bar(
            "running",
            (plan.onset() + plan.duration).as_millis().clamped::<u64>(),
            "{msg}",
        );
        let mut outcome = plan.run(&mut fleet, cluster, |time, recent| {
            let (rate, p99, longest) = (2 * recent.count, recent.p99_ms, recent.max_ms);
            bar.set_message(format!("{rate:>7}/s  p99 {p99:>7.2} ms  longest {longest:>7.2} ms"));
            bar.set_position(time.as_millis().clamped::<u64>());
        })?;
        drop(bar);
        if self.target.read_back {
            let bar = progress_bar("checking", fleet.bytes(), "{binary_bytes_per_sec}");
            outcome.report.add_failures(&fleet.read_back(|bytes| bar.set_position(bytes))?);
        }
        Ok(outcome)
    }

    fn publish(&self, outcome: &Outcome, options: &Options) -> anyhow::Result<()> {
        let json = serde_json::to_string(outcome)? + "\n";
        if options.json {
            print(&json)?;
        } else {
            print(outcome)?;
        }
        for (path, text) in [(&self.output, json), (&self.plot, outcome.plot().to_string())] {
            if let Some(path) = path {
                fs::write(path, text)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        let failures = outcome.report.tally.failures();
        ensure!(
            failures == 0,
            "{failures} requests failed: {}",
            outcome.report.complaints.join("; ")
        );
        Ok(())
    }
}

impl Target {
    fn cluster(&self, options: &Options, injects: bool) -> anyhow::Result<Option<Cluster>> {
        let program = std::env::current_exe()?;
        let Some(nodes) = self.nodes else {
            return Ok(options
                .cluster
                .as_ref()
                .map(|dir| Cluster::attach(&program, dir))
                .transpose()?);
        };
        let built_in = if injects { Injector::BuiltIn } else { Injector::None };
        let throwaway = cluster::Options {
            nodes,
            gateways: self.gateways.get(),
            disk_size: self.disk_size,
            injector: self.fuse.clone().map_or(built_in, Injector::Fuse),
            up_args: self.up.iter().flat_map(|it| it.split_whitespace()).map(Into::into).collect(),
            ..cluster::Options::new(program)
        };
        Ok(Some(throwaway.start()?))
    }

    fn uris(&self, cluster: Option<&Cluster>) -> anyhow::Result<Vec<String>> {
        if !self.uris.is_empty() {
            return Ok(self.uris.clone());
        }
        let names = self.names();
        let mut gateways = self.gateway.clone();
        if let Some(cluster) = cluster.filter(|_| gateways.is_empty()) {
            gateways = cluster.gateways();
        }
        ensure!(
            !gateways.is_empty(),
            "no gateway to load: give --gateway, URIs, --nodes, or a --cluster that `ballast up` runs"
        );
        let spread = names.iter().zip(gateways.iter().cycle());
        Ok(spread.map(|(name, it)| export_uri(it, name)).collect())
    }

    fn names(&self) -> Vec<String> {
        let count = if self.uris.is_empty() { self.volumes.get() } else { 0 };
        (0..count).map(|n| format!("{}-{n}", self.prefix)).collect()
    }

    /// Returns the names of those that the cluster lacked.
    fn create(&self, cluster: &Cluster, must_be_new: bool) -> anyhow::Result<Vec<String>> {
        let mut missing = self.names();
        if !missing.is_empty() {
            let listed: Vec<serde_json::Value> = cluster.json("volume list")?;
            let present: BTreeSet<_> = listed.iter().filter_map(|it| it["name"].as_str()).collect();
            let taken = missing.iter().find(|name| present.contains(name.as_str()));
            if let Some(name) = taken.filter(|_| must_be_new) {
                bail!(
                    "{name} exists already, and this would destroy what it holds; choose another \
                     --prefix, or add --overwrite if you mean to"
                );
            }
            missing.retain(|name| !present.contains(name.as_str()));
        }
        for names in missing.chunks(CREATED_AT_ONCE) {
            cluster.run(&format!("volume create {} --size {}", names.join(" "), self.size))?;
        }
        Ok(missing)
    }

    /// Another cluster's gateway would lead to that cluster's volumes of the same names.
    fn check_gateways(&self, options: &Options) -> anyhow::Result<()> {
        for (gateway, name) in self.gateway.iter().zip(self.names()) {
            options.route(&options.client()?, gateway)?.open::<()>(&name)?;
        }
        Ok(())
    }

    /// Volumes that gave a wrong answer are evidence, and are kept.
    fn clear_up(&self, cluster: &Cluster, created: &[String], is_sound: bool) {
        let (Some(first), Some(last), None) = (created.first(), created.last(), self.nodes) else {
            return;
        };
        let delete =
            |names: &[String]| cluster.run(&format!("volume delete --yes {}", names.join(" ")));
        let is_wanted = self.keep || self.prefill || !is_sound;
        if is_wanted || !created.chunks(CREATED_AT_ONCE).all(|names| delete(names).is_ok()) {
            note(format!(
                "The volumes {first} to {last} are kept. `ballast volume delete` frees their space."
            ));
        }
    }
}

impl Load {
    fn workload(&self) -> anyhow::Result<Workload> {
        ensure!((0.0..=10.0).contains(&self.skew), "--skew must be from 0 to 10");
        ensure!((0.0..1.0).contains(&self.offset_skew), "--offset-skew must be from 0 to below 1");
        ensure!((1.0..=1000.0).contains(&self.bursts), "--bursts must be from 1 to 1000");
        Ok(Workload {
            pace: self.peak.map_or(Pace::Rate(self.rate.into()), |depth| Pace::Depth(depth.get())),
            write_share: f64::from(self.writes) / 100.0,
            sizes: self.sizes.0.clone(),
            volume_skew: self.skew,
            offset_skew: self.offset_skew,
            burst_factor: self.bursts,
            lull: None,
            batch: self.batch.get(),
            sequential: self.sequential,
            trims: false,
            seed: self.seed,
        })
    }

    fn layout(&self, span: u64) -> Layout {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let needed = (f64::from(self.rate) / RATE_PER_THREAD).clamped::<usize>() + 2;
        let enough = if self.peak.is_some() { cores / 4 } else { needed.min(cores / 2) };
        let threads = self.threads.map_or(enough.max(1), NonZeroUsize::get);
        Layout { connections: self.connections.get(), threads, span }
    }
}

impl Timing {
    fn experiment(&self, workload: Workload) -> anyhow::Result<Experiment> {
        let Self { warm_up, healthy, duration, until_clean, .. } = *self;
        ensure!(!duration.is_zero() && !healthy.is_zero(), "a window cannot be empty");
        let mut steps = self.at.clone();
        steps.sort_by_key(|(time, _)| *time);
        Ok(Experiment { workload, warm_up, healthy, duration, steps, until_clean })
    }

    fn injects(&self) -> bool {
        !self.at.is_empty() || !self.before.is_empty()
    }

    fn prepare(&self, cluster: Option<&Cluster>) -> cluster::Result<()> {
        self.before.iter().try_for_each(|action| action.perform(cluster))?;
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(self.start_at.unwrap_or(0));
        std::thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
        Ok(())
    }
}

fn progress_bar(doing: &str, length: u64, detail: &str) -> ProgressBar {
    let style =
        ProgressStyle::with_template(&format!("{doing:<9}{{bar:24}} {{elapsed:>3}} {detail}"));
    ProgressBar::new(length).with_style(style.expect("a valid template"))
}

fn parse_sizes(text: &str) -> anyhow::Result<Sizes> {
    let parse = |item: &str| {
        let (size, weight) = item.split_once(':').unwrap_or((item, "1"));
        let (size, weight) = (parse_size(size)?, weight.parse::<std::num::NonZeroU32>()?);
        let fits = size.is_multiple_of(512) && (512..=32 << 20).contains(&size);
        ensure!(fits, "a size is a multiple of 512 bytes, up to 32M");
        Ok((size.clamped::<u32>(), weight.get()))
    };
    let text = if text == "mixed" { MIXED_SIZES } else { text };
    text.split(',').map(parse).collect::<Result<_, _>>().map(Sizes)
}

fn parse_step(text: &str) -> anyhow::Result<(Duration, Action)> {
    let (time, action) = text.trim().split_once(' ').context("write a time, then an action")?;
    Ok((parse_time(time).map_err(anyhow::Error::msg)?, action.parse().map_err(anyhow::Error::msg)?))
}
