//! What tenants see, as their gateways report it. It is only ever shown, never acted on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, SEGMENT_SIZE, Time, VolumeId};
use ballast_wire::{Histogram, Traffic, VolumeTraffic};

use super::World;
use crate::admin::{Activity, SpaceSample, TenantSample, VolumeActivity};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_KEPT: usize = 600;
/// A lane reports each second while it is busy, so one that has been quiet this long is idle.
const FRESH: Duration = Duration::from_millis(1500);
const VOLUMES_SHOWN: usize = 50;
/// Space is sampled this often at first, and then half as often each time the samples fill their room.
const SPACE_EVERY: Duration = Duration::from_secs(5);
/// Until they are this far apart, when they cover about a day.
const MAX_SPACE_EVERY: Duration = Duration::from_secs(160);

#[derive(Default)]
pub struct Tenants {
    latest: BTreeMap<GatewayId, (Time, Vec<VolumeTraffic>, u64)>,
    unsampled: Histogram,
    next_sample: Time,
    history: VecDeque<TenantSample>,
    space: VecDeque<SpaceSample>,
    space_every: Duration,
    next_space: Time,
}

impl Tenants {
    pub fn hear(&mut self, now: Time, gateway: GatewayId, traffic: Traffic) {
        self.unsampled.add(&traffic.latency);
        self.latest.insert(gateway, (now, traffic.volumes, traffic.latency.count()));
    }

    pub fn sample(&mut self, world: &World) {
        if world.now < self.next_sample {
            return;
        }
        self.next_sample = world.now + SAMPLE_EVERY;
        self.sample_space(world);
        self.latest.retain(|_, (heard, ..)| world.now - *heard < FRESH);
        let latency = take(&mut self.unsampled);
        if latency.count() == 0 {
            return;
        }
        if self.history.len() == SAMPLES_KEPT {
            self.history.pop_front();
        }
        let counts = self.latest.values().map(|(.., count)| *count);
        let micros = |quantile| latency.quantile(quantile).as_micros().clamped::<u32>();
        self.history.push_back(TenantSample {
            // The middle of what it covers: reports tell of the second before they arrive.
            unix_ms: world.unix_ms.saturating_sub(SAMPLE_EVERY.as_millis().clamped::<u64>()),
            operations_per_second: counts.fold(0, u64::saturating_add),
            bytes_per_second: self.volumes().map(|it| it.bytes).fold(0, u64::saturating_add),
            p50_us: micros(0.5),
            p99_us: micros(0.99),
            p999_us: micros(0.999),
        });
    }

    fn sample_space(&mut self, world: &World) {
        if world.now < self.next_space {
            return;
        }
        self.space_every = self.space_every.max(SPACE_EVERY);
        if self.space.len() == SAMPLES_KEPT && self.space_every < MAX_SPACE_EVERY {
            self.space = self.space.iter().copied().step_by(2).collect();
            self.space_every *= 2;
        } else if self.space.len() == SAMPLES_KEPT {
            self.space.pop_front();
        }
        self.next_space = world.now + self.space_every;
        self.space.push_back(space(world));
    }

    fn volumes(&self) -> impl Iterator<Item = &VolumeTraffic> {
        self.latest.values().flat_map(|(_, volumes, _)| volumes)
    }

    /// A shared volume is shown as its busiest gateway sees it.
    pub fn of_volume(&self, world: &World, volume: VolumeId) -> Option<VolumeActivity> {
        describe(
            world,
            self.volumes().filter(|it| it.volume == volume).max_by_key(|it| requests(it))?,
        )
    }

    pub fn activity(&self, world: &World) -> Activity {
        let mut volumes: Vec<_> = self.volumes().collect();
        let mut first_by = |rank: fn(&VolumeTraffic) -> u64| {
            volumes.sort_unstable_by_key(|it| (Reverse(rank(it)), it.volume));
            volumes.iter().filter_map(|it| describe(world, it)).take(VOLUMES_SHOWN).collect()
        };
        Activity {
            now: self.history.back().copied().filter(|_| !self.latest.is_empty()),
            history: self.history.iter().copied().collect(),
            space: self.space.iter().copied().chain([space(world)]).collect(),
            busiest: first_by(requests),
            slowest: first_by(|it| it.p99_us.into()),
        }
    }
}

fn space(world: &World) -> SpaceSample {
    let nodes = || world.state.nodes.values();
    let bytes = |segments: u32| u64::from(segments) * SEGMENT_SIZE;
    SpaceSample {
        unix_ms: world.unix_ms,
        used_bytes: nodes().map(|node| bytes(node.progress.used_segments)).sum(),
        capacity_bytes: nodes().map(|node| bytes(node.capacity_segments)).sum(),
    }
}

fn requests(traffic: &VolumeTraffic) -> u64 {
    u64::from(traffic.reads) + u64::from(traffic.writes)
}

fn describe(world: &World, traffic: &VolumeTraffic) -> Option<VolumeActivity> {
    let VolumeTraffic { volume, reads, writes, bytes, p50_us, p99_us, limited_us } = *traffic;
    let name = world.state.catalogue.get(volume)?.name.clone();
    Some(VolumeActivity { name, reads, writes, bytes, p50_us, p99_us, limited_us })
}
