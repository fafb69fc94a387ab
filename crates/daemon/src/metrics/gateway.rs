//! A gateway's metrics: its lanes' counts, added up.

use std::cmp::Reverse;

use ballast_gateway::{Counters, Gateway, Latencies, VolumeStats};
use ballast_runtime::Counters as TransportCounters;

use super::{Page, describe_transport};

/// Only so many volumes get series of their own: those that have done the most.
const MAX_VOLUMES: usize = 500;

#[derive(Clone, Default)]
pub struct LaneSnapshot {
    latencies: Latencies,
    counters: Counters,
    transport: TransportCounters,
    volumes: Vec<(String, VolumeStats)>,
}

impl LaneSnapshot {
    pub fn of(gateway: &Gateway, transport: TransportCounters) -> Self {
        Self {
            latencies: gateway.latencies().clone(),
            counters: gateway.counters(),
            transport,
            volumes: gateway.volumes().map(|(name, stats)| (name.to_owned(), *stats)).collect(),
        }
    }

    /// Takes in the counts of a lane that has ended.
    pub fn add(&mut self, other: &Self) {
        self.latencies.reads.add(&other.latencies.reads);
        self.latencies.writes.add(&other.latencies.writes);
        self.latencies.limited.add(&other.latencies.limited);
        self.counters += other.counters;
        self.transport += other.transport;
    }
}

type Count<T> = (&'static str, &'static str, fn(&T) -> u64);

const COUNTERS: [Count<Counters>; 5] = [
    ("gateway_cached_reads_total", "Reads of clones' parents served from memory.", |it| {
        it.cached_reads
    }),
    ("gateway_hedges_total", "Reads sent to a second member.", |it| it.hedges),
    ("gateway_confirmed_reads_total", "Reads made without a lease.", |it| it.confirmed_reads),
    ("gateway_retries_total", "Requests sent again.", |it| it.retries),
    ("gateway_bad_answers_total", "Damaged answers, none of them served.", |it| it.bad_answers),
];

const FOR_EACH_VOLUME: [Count<VolumeStats>; 5] = [
    ("volume_reads_total", "Reads answered.", |it| it.reads),
    ("volume_writes_total", "Writes and trims answered.", |it| it.writes),
    ("volume_bytes_total", "Bytes read and written.", |it| it.bytes),
    ("volume_late_total", "Requests that took over 2 ms, besides any wait for the limit.", |it| {
        it.late
    }),
    ("volume_errors_total", "Requests that failed.", |it| it.errors),
];

pub fn describe(lanes: Vec<LaneSnapshot>) -> Page {
    let mut page = Page::default();
    let mut sum = LaneSnapshot::default();
    lanes.iter().for_each(|lane| sum.add(lane));
    let all = &sum.latencies;
    page.family(
        "gateway_request_duration_seconds",
        "From a guest's request to its answer, less any wait for its limit.",
    )
    .histogram(&[("kind", "read")], &all.reads)
    .histogram(&[("kind", "write")], &all.writes);
    page.family(
        "gateway_limit_wait_duration_seconds",
        "The waits of requests that were held to their volume's limit.",
    )
    .histogram(&[], &all.limited);
    for (name, help, count) in COUNTERS {
        page.single(name, help, count(&sum.counters));
    }
    describe_transport(&mut page, [&sum.transport].into_iter());

    let mut volumes: Vec<_> = lanes.into_iter().flat_map(|lane| lane.volumes).collect();
    page.single("gateway_open_volumes", "Volumes attached here.", volumes.len());
    volumes.sort_by_key(|(_, stats)| Reverse(stats.reads + stats.writes));
    for (name, help, count) in FOR_EACH_VOLUME {
        page.family(name, help);
        for (volume, stats) in volumes.iter().take(MAX_VOLUMES) {
            page.sample(&[("volume", volume)], count(stats));
        }
    }
    page.family("volume_limit_wait_seconds_total", "How long requests have waited for the limit.");
    for (volume, stats) in volumes.iter().take(MAX_VOLUMES) {
        page.sample(&[("volume", volume)], stats.limited.as_secs_f64());
    }
    page
}
