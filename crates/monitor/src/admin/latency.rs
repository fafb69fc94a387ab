//! A volume's latency over the last day, as an operator sees it. Scripts depend on the field names.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A sample is slow if its p99 or its longest request has reached these, whatever is usual.
const SLOW_P99_MS: f64 = 10.0;
const SLOW_REQUEST_MS: f64 = 100.0;
/// It is also slow if its p99 is over the target, and so many times the volume's usual one.
const TARGET_P99_MS: f64 = 2.0;
const UNUSUAL: f64 = 4.0;

/// All that the gateways remember of one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyHistory {
    /// Oldest first. A time at which no request ended has none.
    pub samples: Vec<LatencySample>,
    /// Each run of slow samples with one cause and culprit, as one sample with the worst of their latencies.
    pub spells: Vec<LatencySample>,
    /// The p99 that the volume stays within for half of its busy time.
    pub usual_p99_ms: f64,
    /// Gateways that have the volume open and did not answer, so that their part is missing.
    pub silent: Vec<String>,
}

/// The requests that ended on one gateway in some time. Latencies include any wait for the volume's limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencySample {
    /// When that time began, by the gateway's clock, in milliseconds since 1970.
    pub unix_ms: u64,
    /// How long it is: a second if it is recent, and otherwise a minute.
    pub seconds: u64,
    /// The gateway's name.
    pub gateway: String,
    /// How many requests there were.
    pub requests: u64,
    /// Their median latency.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// The longest.
    pub max_ms: f64,
    /// Where the most of the late requests' time went. Nothing unless the sample is slow.
    pub cause: Option<Cause>,
    /// How much of their time that was.
    pub cause_percent: Option<u8>,
    /// The node or volume behind the cause, if one stands out.
    pub culprit: Option<String>,
}

/// What slow requests waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The volume's own limit.
    Limit,
    /// A node that was slow or silent. With no culprit, the disks in general.
    Node,
    /// Disks that another volume kept busy.
    Neighbour,
    /// Disks that repair kept busy.
    Repair,
    /// A group that took no writes. The culprit is a member that it lacked.
    Stalled,
    /// The gateway did not run, or held the requests back for a snapshot or a hand-over.
    Gateway,
    /// Nobody accounts for the time. It passed between the gateway and the node that is the culprit.
    Unknown,
    /// The gateway had used up its processor quota.
    Throttled,
}

impl LatencySample {
    /// When its time ended, in milliseconds since 1970.
    pub fn end_ms(&self) -> u64 {
        self.unix_ms + 1000 * self.seconds
    }

    fn is_slow(&self, usual_p99_ms: f64) -> bool {
        self.p99_ms >= (UNUSUAL * usual_p99_ms).clamp(TARGET_P99_MS, SLOW_P99_MS)
            || self.max_ms >= SLOW_REQUEST_MS
    }

    /// A gateway's seconds drift against the clock, so one is skipped now and then.
    fn goes_on_in(&self, next: &Self) -> bool {
        (self.cause, &self.culprit) == (next.cause, &next.culprit)
            && next.unix_ms <= self.end_ms() + 1000
    }

    fn absorb(&mut self, next: &Self) {
        self.seconds = (next.end_ms().max(self.end_ms()) - self.unix_ms) / 1000;
        self.requests += next.requests;
        self.p50_ms = self.p50_ms.max(next.p50_ms);
        self.p99_ms = self.p99_ms.max(next.p99_ms);
        self.max_ms = self.max_ms.max(next.max_ms);
        self.cause_percent = self.cause_percent.min(next.cause_percent);
    }
}

impl LatencyHistory {
    /// Takes samples in any order, each with a cause if any of its requests was late.
    pub(crate) fn of(mut samples: Vec<LatencySample>, silent: Vec<String>) -> Self {
        samples.sort_by_key(|sample| sample.unix_ms);
        let usual_p99_ms = usual_p99_ms(&samples);
        let mut spells: Vec<LatencySample> = Vec::new();
        for sample in &mut samples {
            if sample.cause.is_none() || !sample.is_slow(usual_p99_ms) {
                (sample.cause, sample.cause_percent, sample.culprit) = (None, None, None);
                continue;
            }
            match spells.iter_mut().rfind(|spell| spell.gateway == sample.gateway) {
                Some(spell) if spell.goes_on_in(sample) => spell.absorb(sample),
                _ => spells.push(sample.clone()),
            }
        }
        Self { samples, spells, usual_p99_ms, silent }
    }
}

fn usual_p99_ms(samples: &[LatencySample]) -> f64 {
    let mut tails: Vec<_> = samples.iter().map(|sample| (sample.p99_ms, sample.seconds)).collect();
    tails.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut left = tails.iter().map(|(_, seconds)| seconds).sum::<u64>().div_ceil(2);
    let median = tails.into_iter().find(|(_, seconds)| {
        left = left.saturating_sub(*seconds);
        left == 0
    });
    median.map_or(0.0, |(p99_ms, _)| p99_ms)
}
