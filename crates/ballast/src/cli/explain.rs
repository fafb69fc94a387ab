//! `ballast volume explain`: when a volume was slow, and why.

use std::collections::BTreeSet;

use ballast_cast::Cast;
use ballast_daemon::api::Client;
use ballast_daemon::units::{count, show_micros, show_seconds};
use ballast_monitor::admin::{Cause, LatencyHistory, LatencySample};

use super::Options;
use super::moment::Moment;
use super::output::table;
use crate::output::note;

/// How far either side of `--at` is shown. A tenant's clock and memory are not exact.
const AROUND_MS: u64 = 5 * 60 * 1000;
const MAX_SPELLS: usize = 20;

#[derive(clap::Args)]
pub struct Explain {
    name: String,
    /// Show all within five minutes of this: 14:02 or 2027-01-08T14:02 in UTC, or how long ago, such as 2h
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
}

impl Explain {
    pub fn run(self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let Self { name, at } = self;
        let mut history: LatencyHistory = client.get(&["latency", &name])?;
        for gateway in &history.silent {
            note(format!(
                "warning: {gateway} has {name} open and did not answer, so its part is missing"
            ));
        }
        let Some(at) = at else {
            return options.show(&history.samples, |_| summary(&name, &history));
        };
        history.samples.retain(|it| {
            it.unix_ms <= at.unix_ms + AROUND_MS && at.unix_ms < it.end_ms() + AROUND_MS
        });
        options.show(&history.samples, |samples| match samples[..] {
            [] => format!("No gateway remembers a request of {name} within five minutes of {at}."),
            _ => list(samples.iter()),
        })
    }
}

fn summary(name: &str, history: &LatencyHistory) -> String {
    let LatencyHistory { samples, spells, usual_p99_ms, .. } = history;
    let Some(first) = samples.first() else {
        return format!("No gateway remembers a request of {name} in the last day.");
    };
    let gateways = BTreeSet::from_iter(samples.iter().map(|it| it.gateway.as_str()));
    let overall = format!(
        "Since {}, {name} has made {} through {}.\nIts usual p99 is {}, and its longest request took {}.",
        Moment { unix_ms: first.unix_ms },
        count(samples.iter().map(|it| it.requests).sum::<u64>().clamped(), "request"),
        Vec::from_iter(gateways).join(", "),
        show_millis(*usual_p99_ms),
        show_millis(samples.iter().map(|it| it.max_ms).fold(0.0, f64::max)),
    );
    if spells.is_empty() {
        return format!("{overall} It has had no slow spell.");
    }
    let harm = |spell: &LatencySample| spell.max_ms + spell.p99_ms * spell.seconds as f64;
    let mut worst = Vec::from_iter(spells);
    worst.sort_by(|one, other| harm(other).total_cmp(&harm(one)));
    worst.truncate(MAX_SPELLS);
    worst.sort_by_key(|spell| spell.unix_ms);
    let which = if worst.len() < spells.len() { ", of which these are the worst" } else { "" };
    format!(
        "{overall}\nIt has had {}{which}. `--at TIME` shows more of any.\n\n{}",
        count(spells.len(), "slow spell"),
        list(worst.into_iter())
    )
}

fn list<'a>(samples: impl Iterator<Item = &'a LatencySample>) -> String {
    let row = |it: &LatencySample| {
        let (from, [p99, longest]) =
            (Moment { unix_ms: it.unix_ms }, [it.p99_ms, it.max_ms].map(show_millis));
        [from.to_string(), show_seconds(it.seconds), it.requests.to_string(), p99, longest, why(it)]
    };
    table(["FROM", "FOR", "REQUESTS", "p99", "LONGEST", "WAITING FOR"], samples.map(row))
}

fn why(sample: &LatencySample) -> String {
    let culprit = |otherwise| sample.culprit.as_deref().unwrap_or(otherwise);
    match sample.cause {
        None => String::new(),
        Some(Cause::Limit) => "its own limit".into(),
        Some(Cause::Node) => culprit("the disks in general").into(),
        Some(Cause::Neighbour) => format!("disks that {} kept busy", culprit("other volumes")),
        Some(Cause::Repair) => "disks that repair kept busy".into(),
        Some(Cause::Stalled) => {
            format!("a group that had stalled without {}", culprit("some of its members"))
        }
        Some(Cause::Gateway) => format!("its gateway, {}", sample.gateway),
        Some(Cause::Throttled) => {
            format!("its gateway, {}, which was throttled by its processor quota", sample.gateway)
        }
        Some(Cause::Unknown) => {
            format!("something unknown between {} and {}", sample.gateway, culprit("the nodes"))
        }
    }
}

fn show_millis(millis: f64) -> String {
    show_micros((millis * 1000.0).round().clamped::<u64>())
}
