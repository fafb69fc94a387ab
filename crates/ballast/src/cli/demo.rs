//! `ballast demo`: the same hiccups and the same sick disk twice, first with isolation off and then with it on.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use ballast_cast::Cast;
use ballast_monitor::admin::Explanation;
use ballast_verify::bench::{Experiment, Figures, Fleet, Layout, Outcome, Pace, Workload};
use ballast_verify::cluster::{self, Action, Cluster, Injector};
use ballast_verify::plot::{Axis, Plot, Series};
use serde_json::json;

use super::Options;
use crate::output::{note, print};

const NODES: usize = 9;
const VOLUMES: usize = 16;
const VOLUME_BYTES: u64 = 16 << 20;
const SICK_NODE: &str = "node-3";
const HICCUP: Duration = Duration::from_millis(100);
const HEALTHY: Duration = Duration::from_secs(4);
/// A bar is this many characters longer for each tenfold of latency.
const BAR_PER_DECADE: f64 = 14.0;

#[derive(clap::Args)]
pub struct Demo {
    /// Requests a second, 70% of them writes
    #[arg(long, default_value_t = 4000)]
    rate: u32,
    /// How long disks hiccup, and how long one is then slow, each time
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Where to draw the plot, as SVG
    #[arg(long, value_name = "FILE", default_value = "demo.svg", value_parser = super::report::path)]
    plot: PathBuf,
}

impl Demo {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let say = |text: &str| {
            if options.json { note(text) } else { _ = print(format_args!("{text}\n")) }
        };
        say(&format!("Starting a throwaway cluster of {NODES} nodes, with {VOLUMES} volumes..."));
        let (cluster, mut fleet) = start()?;
        let off = self.act(&cluster, &mut fleet, "off", say)?;
        let on = self.act(&cluster, &mut fleet, "on", say)?;
        let verdict: Explanation = cluster.json(&format!("node explain {SICK_NODE}"))?;
        say(&format!("\n$ ballast node explain {SICK_NODE}\n{}", super::node::explain(&verdict)));

        fs::write(&self.plot, self.draw(&off, &on).to_string())
            .with_context(|| format!("cannot write {}", self.plot.display()))?;
        let figures = json!({ "isolation_off": off, "isolation_on": on, "plot": self.plot });
        options.show(&figures, |_| {
            let plot = self.plot.display();
            format!("{}{}The plot is in {plot}.", summary("off", &off), summary("on", &on))
        })
    }

    fn act(
        &self,
        cluster: &Cluster,
        fleet: &mut Fleet,
        isolation: &str,
        say: impl Fn(&str) + Sync,
    ) -> anyhow::Result<Outcome> {
        cluster.disk_fault(SICK_NODE, "heal")?;
        cluster.run(&format!("config set isolation {isolation}"))?;
        let sickens = Duration::from_secs(self.seconds);
        let experiment = Experiment {
            workload: Workload { pace: Pace::Rate(self.rate.into()), ..Workload::default() },
            warm_up: Duration::from_secs(2),
            healthy: HEALTHY,
            duration: sickens * 2,
            steps: self.steps()?,
            until_clean: false,
        };
        say(&format!("\nIsolation {isolation}. The p99 of all tenants' requests, as it happens:"));
        let mut news = vec![
            (sickens, format!("the disk of {SICK_NODE} turns 50 ms slow")),
            (Duration::ZERO, "disks take turns to stall for a tenth of a second".into()),
        ];
        let outcome = experiment.run(fleet, Some(cluster), |time, recent| {
            if let Some((_, text)) = news.pop_if(|(at, _)| time > experiment.onset() + *at + HICCUP)
            {
                say(&format!("         -- {text} --"));
            }
            say(&live_line(time, &recent));
        })?;
        ensure!(outcome.report.tally.failures() == 0, "{}", outcome.report.complaints.join("; "));
        Ok(outcome)
    }

    /// A hiccup of another disk in each second, and then the sickness.
    fn steps(&self) -> anyhow::Result<Vec<(Duration, Action)>> {
        let mut steps = Vec::new();
        for (second, node) in (0..self.seconds).map(Duration::from_secs).zip((0..NODES).cycle()) {
            steps.push((second, format!("disk node-{node} stall")));
            steps.push((second + HICCUP, format!("disk node-{node} heal")));
        }
        steps.push((Duration::from_secs(self.seconds), format!("disk {SICK_NODE} slow 50 50 1")));
        let parse = |(at, words): (_, String)| Ok((at, words.parse().map_err(anyhow::Error::msg)?));
        steps.into_iter().map(parse).collect()
    }

    fn draw(&self, off: &Outcome, on: &Outcome) -> Plot {
        let series = |label: &str, outcome: &Outcome| {
            let onset = outcome.report.measured.start_s;
            let points =
                outcome.report.timeline.iter().map(|it| (it.start_s - onset, it.all.p99_ms));
            let points = points.filter(|(time, _)| *time >= -HEALTHY.as_secs_f64()).collect();
            Series { label: label.into(), points }
        };
        let title = format!("Tenants' p99 on {NODES} disks, at {} requests a second", self.rate);
        Plot {
            series: vec![series("isolation off", off), series("isolation on", on)],
            x: Axis::linear("seconds since the first hiccup"),
            marks: vec![(0.0, "hiccups".into()), (self.seconds as f64, "a slow disk".into())],
            ..Plot::latency_over_time(&title)
        }
    }
}

fn start() -> anyhow::Result<(Cluster, Fleet)> {
    let program = std::env::current_exe()?;
    let (nodes, injector, disk_size) = (NODES, Injector::BuiltIn, 1 << 30);
    let cluster = cluster::Options { nodes, injector, disk_size, ..cluster::Options::new(program) }
        .start()?;
    let create = |number| cluster.create_volume(&format!("tenant-{number}"), VOLUME_BYTES);
    let uris: Vec<_> = (0..VOLUMES).map(create).collect::<Result<_, _>>()?;
    let mut fleet = Fleet::open(&uris, Layout::default())?;
    fleet.fill(|_| {})?;
    Ok((cluster, fleet))
}

fn live_line(time: Duration, recent: &Figures) -> String {
    let length =
        ((recent.p99_ms * 10.0).log10() * BAR_PER_DECADE).clamp(1.0, 56.0).clamped::<usize>();
    format!("{:5.1} s {:8.2} ms {}", time.as_secs_f64(), recent.p99_ms, "█".repeat(length))
}

fn summary(isolation: &str, outcome: &Outcome) -> String {
    let before = outcome.report.incident.as_ref().map_or(0.0, |it| it.healthy.fleet.all.p99_ms);
    let Figures { p99_ms, late_share, .. } = outcome.report.measured.fleet.all;
    format!(
        "Isolation {isolation:3}: p99 went from {before:.2} ms to {p99_ms:.2} ms, onset included, and {:.2}% of requests took over 2 ms.\n",
        late_share * 100.0
    )
}
