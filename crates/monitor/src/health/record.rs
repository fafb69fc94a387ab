//! All that the leader has heard from one node, and about it.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::Histogram;
use ballast_wire::vitals::{self, MOST_HARM, Vitals};

use super::hiccups::{self, Hiccups};
use super::load::{self, Excuse, Load, Output, Rates};
use super::series::{Fading, Reading, SPANS, Series};

/// What a failed read counts as.
const ERROR_HARM: Duration = Duration::from_millis(25);
/// Late acknowledgements open a trial at this many seconds of harm, and thrice the typical node's.
pub const LATENESS: f64 = 0.02;
/// The cluster is overloaded when the typical node's is this much.
const OVERLOAD: f64 = 0.25;
/// The percentiles that an operator sees cover between one and two of these.
const SHOWN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Reads,
    Writes,
}

pub const KINDS: [Kind; 2] = [Kind::Reads, Kind::Writes];

#[derive(Default)]
pub struct Record {
    pub heard: Time,
    disk: [Series; 2],
    hiccups: [Hiccups; 2],
    pub load: Load,
    pub excuse: Excuse,
    pub errors: Fading,
    /// The harm that each primary or gateway has put down to its late answers.
    pub accusers: BTreeMap<Peer, Fading>,
    /// The last waits for acknowledgements that it reported, and when.
    pub acks: (Time, Vec<(NodeId, Duration)>),
    pub was_out: bool,
    /// Since when it has been faultless, while it is on probation.
    pub clean_since: Option<Time>,
    /// When its disk was last seen to be gravely ill, and how long its waits were then.
    pub was_grave: Option<(Time, Duration)>,
    /// When a verdict on it was last proposed.
    pub judged: Option<Time>,
    shown: [[Histogram; 2]; 2],
    shown_since: Time,
}

/// What is ordinary in this cluster just now: the median over its nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Norms {
    medians: [Duration; 2],
    pub rates: Rates,
    /// The most that a disk of the panel is doing without being slow.
    prompt_output: Output,
    pub lateness: f64,
    /// That of a disk, over the middle span.
    harm: f64,
    /// See [`hiccups`].
    pub hiccup: Duration,
}

impl Record {
    pub fn series(&self, kind: Kind) -> &Series {
        &self.disk[kind as usize]
    }

    pub fn record_disk(&mut self, now: Time, vitals: &Vitals, norms: &Norms, is_suspect: bool) {
        self.heard = now;
        if !vitals.acks.is_empty() {
            self.acks = (now, vitals.acks.clone());
        }
        let is_troubled = is_suspect && self.is_hurting(now, norms);
        self.load.record(now, vitals.window, &vitals.effort, is_troubled);
        self.excuse = self.load.excuse(now, norms.rates);
        let is_outworked = self.load.output(now).is_below(norms.prompt_output);
        if now - self.shown_since >= SHOWN {
            self.shown = [Default::default(), std::mem::take(&mut self.shown[0])];
            self.shown_since = now;
        }
        for (kind, timing) in [&vitals.reads, &vitals.writes].into_iter().enumerate() {
            // Until the cluster's norm is known, a node is held to its own.
            let usual = Some(norms.medians[kind]).filter(|usual| !usual.is_zero());
            let bar = vitals::bar(usual.unwrap_or(timing.waits.quantile(0.5)));
            let least = load::excused_in_overload(bar) * u32::from(norms.lateness > OVERLOAD);
            let excused = self.excuse.for_disk(timing.ahead, norms.rates).max(least);
            let excused_median =
                self.excuse.for_median(timing.ahead, norms.rates, is_outworked).max(least);
            let reading = Reading { window: vitals.window, bar, excused, excused_median };
            self.disk[kind].record(now, timing, reading);
            self.hiccups[kind].record(now, &timing.waits, reading);
            self.shown[0][kind].add(&timing.waits);
        }
        self.errors.add(now, SPANS[2], vitals.read_errors.into());
        self.disk[Kind::Reads as usize].penalize(now, ERROR_HARM * vitals.read_errors.min(100));
    }

    /// Whether tenants feel it now, for whatever reason. A trial may go on long after they did.
    fn is_hurting(&self, now: Time, norms: &Norms) -> bool {
        let is_slow = self.disk.iter().any(|series| !series.slow_for.is_zero());
        is_slow || self.harm(now) >= LATENESS || self.is_late(now, norms)
    }

    fn harm(&self, now: Time) -> f64 {
        self.disk.iter().map(|series| series.totals(now, 1).harm).fold(0.0, f64::max)
    }

    fn longest_hiccup(&self, now: Time) -> Duration {
        self.hiccups.iter().map(|it| it.longest(now)).max().unwrap_or_default()
    }

    pub fn is_late(&self, now: Time, norms: &Norms) -> bool {
        self.lateness(now) >= LATENESS + 3.0 * norms.lateness
    }

    pub fn note_grave(&mut self, now: Time) {
        let wait = self.disk.iter().map(Series::present_wait).max().unwrap_or_default();
        self.was_grave = Some((now, wait));
    }

    /// How long its waits are, if it is gravely ill, and otherwise zero.
    pub fn gravity(&self, now: Time) -> Duration {
        let recent = self.was_grave.filter(|(then, _)| now - *then < SPANS[1]);
        recent.map_or(Duration::ZERO, |(_, wait)| wait)
    }

    /// How much harm others have lately put down to it, in seconds.
    pub fn lateness(&self, now: Time) -> f64 {
        self.accusers.values().map(|harm| harm.get(now, SPANS[1])).sum()
    }

    /// The node that most of that comes from, if there is one.
    pub fn chief_accuser(&self, now: Time) -> Option<Peer> {
        let half = self.lateness(now) / 2.0;
        let chief = self.accusers.iter().find(|(_, harm)| harm.get(now, SPANS[1]) > half);
        chief.map(|(accuser, _)| *accuser).filter(|accuser| matches!(accuser, Peer::Node(_)))
    }

    pub fn recent_waits(&self, kind: Kind) -> Histogram {
        let mut waits = self.shown[0][kind as usize].clone();
        waits.add(&self.shown[1][kind as usize]);
        waits
    }

    /// Starts its probation over, if it is on one. What did so must not do so again.
    pub fn relapse(&mut self, now: Time) {
        if let Some(since) = &mut self.clean_since {
            (*since, self.disk) = (now, Default::default());
        }
    }

    /// Wipes the slate.
    pub fn forgive(&mut self) {
        (self.disk, self.errors) = Default::default();
        self.accusers.clear();
        (self.clean_since, self.judged) = (None, None);
    }

    pub fn review(&mut self, now: Time, norms: &Norms) {
        let is_shared = norms.harm > MOST_HARM.as_secs_f64() / 2.0;
        self.hiccups.iter_mut().for_each(|hiccups| hiccups.review(now, is_shared));
        // An operator will want to know who accused a node that is out.
        self.accusers
            .retain(|_, harm| self.clean_since.is_some() || harm.get(now, SPANS[1]) > 1e-4);
    }
}

impl Norms {
    /// What a disk can do at its peak is taken from the `panel`, whose disks are tried in each trial.
    /// Those of the rest may have been idle since the day that they did better.
    pub fn of(now: Time, records: &[&Record], panel: &[&Record]) -> Self {
        let median_of = |records: &[&Record], value: &dyn Fn(&Record) -> f64| {
            let mut values: Vec<f64> = records.iter().map(|record| value(record)).collect();
            // Of the last two nodes, the slower must not be its own norm.
            let middle = values.len().saturating_sub(1) / 2;
            if values.is_empty() {
                0.0
            } else {
                *values.select_nth_unstable_by(middle, f64::total_cmp).1
            }
        };
        let median = |value: &dyn Fn(&Record) -> f64| median_of(records, value);
        let rate = |records, value: fn(Rates) -> f64| {
            median_of(records, &|record| value(record.load.rates(record.heard)))
        };
        let medians = KINDS.map(|kind| {
            Duration::from_secs_f64(median(&|record| record.series(kind).median.as_secs_f64()))
        });
        let prompt = panel.iter().filter(|record| {
            let mut disk = record.disk.iter().zip(medians);
            disk.all(|(series, usual)| series.median <= vitals::bar(usual))
        });
        let outputs = prompt.map(|record| record.load.output(record.heard));
        Self {
            medians,
            prompt_output: outputs.fold(Output::default(), Output::max),
            rates: Rates {
                peak_operations: rate(panel, |rates| rates.peak_operations),
                peak_bytes: rate(panel, |rates| rates.peak_bytes),
                demand: rate(records, |rates| rates.demand),
                cpu: rate(records, |rates| rates.cpu),
            },
            lateness: median(&|record| record.lateness(now)),
            harm: median(&|record| record.harm(now)),
            hiccup: hiccups::usual(records.iter().map(|record| record.longest_hiccup(now))),
        }
    }
}
