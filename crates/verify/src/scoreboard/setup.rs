//! Brings a cluster and its volumes to the state in which an incident finds them.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use super::incident::{Hardware, Incident, Load};
use super::play::Settings;
use crate::bench::{CHUNK, Fleet, Layout, Pace, Workload};
use crate::big_groups::BigGroups;
use crate::cluster::{Cluster, DelayLine, Injector, Options};
use crate::nbd::{Command, Connection};
use crate::pattern::BLOCK;

/// How many volumes share the work of filling the indexes.
const FILLERS: usize = 16;
const MIB: u64 = 1 << 20;
const GB: u64 = 1_000_000_000;
/// How much of a disk `full_disks_gb` takes. The rest is the store's own, or kept back for repair.
const FULL_PERCENT: u64 = 95;
/// How many writes each volume has in flight while the indexes are filled.
const FILL_DEPTH: usize = 32;
const FILL_PATIENCE: Duration = Duration::from_secs(60);
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(3);
const MIN_DISK_SIZE: u64 = 4 << 30;
/// Lengths and their weights.
const MIXED_SIZES: [(u32, u32); 6] =
    [(512, 5), (4 << 10, 60), (8 << 10, 10), (16 << 10, 12), (64 << 10, 10), (256 << 10, 3)];
/// The peak is taken over this window of a closed loop.
const PEAK_WINDOW: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// The generator's threads for the usual load, and for one near the peak.
const FEW_THREADS: usize = 2;
pub const MANY_THREADS: usize = 8;
/// The most requests a second that the few threads are asked for.
const FEW_THREADS_RATE: f64 = 20_000.0;

/// Starts the incident's cluster.
pub fn start(incident: &Incident, settings: &Settings) -> anyhow::Result<Cluster> {
    let flooded = incident.flood.map_or(0, |flood| flood.volumes as u64 * flood.volume_mib);
    let big = incident.big_groups as u64 * incident.big_group_mib * MIB;
    let mut stored = 3 * (incident.volumes as u64 * incident.volume_mib + flooded) * MIB;
    let fullest = stored / incident.nodes as u64 + big;
    stored += 3 * big;
    let mut options = Options {
        nodes: incident.nodes,
        gateways: incident.flood.map_or(0, |flood| flood.gateway) + 1,
        disk_size: (2 * fullest).next_multiple_of(CHUNK).max(MIN_DISK_SIZE),
        injector: if incident.built_in_injector {
            Injector::BuiltIn
        } else {
            Injector::Fuse(settings.fault_disk.clone())
        },
        up_args: Vec::from_iter(incident.racks.map(|racks| format!("--racks={racks}"))),
        monitor_disks: incident.monitor_disks,
        first_orders: first_orders(incident),
        ..Options::new(&settings.binary)
    };
    if let Some(gb) = incident.full_disks_gb {
        options.disk_size = (options.disk_size + gb * GB).next_multiple_of(CHUNK);
        // The block itself, its checksums, and the journals and indexes that it passes through.
        stored += incident.nodes as u64 * (gb * GB / CHUNK) * 2 * BLOCK as u64;
    }
    if incident.hardware == Hardware::RealDisk {
        options.scratch = "/var/tmp".into();
    } else {
        // A rebuild adds one node's share.
        let (needed, free) = (stored + stored / incident.nodes as u64 + big, available_memory()?);
        let gib = |bytes: u64| bytes >> 30;
        ensure!(
            needed < free,
            "it needs {} GiB of memory, and {} are free",
            gib(needed),
            gib(free)
        );
    }
    let cluster = options.start()?;
    // Every run ends with these, so find out now if they cannot be done.
    cluster.heal_links().and(cluster.restore_links()).context("it needs nftables and iproute2")?;
    Ok(cluster)
}

fn first_orders(incident: &Incident) -> Vec<(String, String)> {
    let all = (0..incident.nodes).map(|node| (format!("node-{node}"), "latency 5".into()));
    let mut orders = Vec::from_iter(all.filter(|_| incident.hardware == Hardware::SlowDisks));
    for (nodes, order) in &incident.disks {
        orders.extend(nodes.split(',').map(|node| (node.into(), order.clone())));
    }
    orders
}

/// Writes one block to each chunk of volumes that nearly fill three disks of `gb`.
pub fn fill_indexes(cluster: &Cluster, gb: u64) -> anyhow::Result<()> {
    let chunks = gb * GB / 100 * FULL_PERCENT / CHUNK / FILLERS as u64;
    let fill = |volume: &usize| {
        let uri = cluster.create_volume(&format!("filler-{volume}"), chunks * CHUNK)?;
        let (mut connection, mut left) = (Connection::open(&uri)?, 0..chunks);
        let (block, mut last_answer) = (u32::try_from(BLOCK)?, Instant::now());
        while !left.is_empty() || connection.in_flight() > 0 {
            for chunk in left.by_ref().take(FILL_DEPTH - connection.in_flight()) {
                rand::fill(connection.submit(Command::Write, chunk * CHUNK, block, ()));
            }
            connection.send()?;
            connection.wait(FILL_PATIENCE)?;
            let mut error = None;
            connection.receive(|(), reply| {
                (error, last_answer) = (error.or(reply.err()), Instant::now())
            })?;
            ensure!(error.is_none(), "filling the indexes met the error {error:?}");
            ensure!(last_answer.elapsed() < FILL_PATIENCE, "filling the indexes got no answer");
        }
        Ok(())
    };
    crate::in_parallel(&Vec::from_iter(0..FILLERS), FILLERS, fill).into_iter().collect()
}

fn available_memory() -> anyhow::Result<u64> {
    let text = fs::read_to_string("/proc/meminfo")?;
    let line = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok());
    Ok(kib.context("/proc/meminfo does not say what is available")? << 10)
}

/// Volumes of one kind, on one gateway.
pub struct Volumes<'a> {
    pub prefix: &'a str,
    pub count: usize,
    pub mib: u64,
    pub gateway: usize,
}

impl Volumes<'_> {
    /// Those whose latency is scored.
    pub fn tenants(incident: &Incident) -> Self {
        Self { prefix: "tenant", count: incident.volumes, mib: incident.volume_mib, gateway: 0 }
    }

    fn name(&self, volume: usize) -> String {
        format!("{}-{volume}", self.prefix)
    }

    /// Creates, opens and fills them.
    pub fn create(&self, cluster: &Cluster) -> anyhow::Result<Fleet> {
        let mut fleet = self.create_empty(cluster)?;
        fleet.fill(drop)?;
        Ok(fleet)
    }

    pub fn create_empty(&self, cluster: &Cluster) -> anyhow::Result<Fleet> {
        self.make(cluster, &format!("volume create --size {}M", self.mib))
    }

    /// Fills an image, and makes them as its clones.
    pub fn create_clones(&self, cluster: &Cluster) -> anyhow::Result<Fleet> {
        let image = Volumes { prefix: "image", count: 1, ..*self }.create(cluster)?;
        cluster.run("snapshot create image-0@golden")?;
        let mut fleet = self.make(cluster, "volume clone image-0@golden")?;
        fleet.inherit(&image);
        Ok(fleet)
    }

    /// Fills an incident's big groups, and returns them with the members of the first.
    pub fn enlarge(
        &self,
        cluster: &Cluster,
        incident: &Incident,
    ) -> anyhow::Result<(BigGroups, Vec<String>)> {
        if incident.big_groups == 0 {
            return Ok(Default::default());
        }
        // A tenant of middling weight, since the busiest would make all figures its own.
        let first = cluster.locate(&self.name(self.count / 8), 0)?;
        let (mut groups, mut places) = (vec![first.group], self.places().into_iter());
        while groups.len() < incident.big_groups {
            let (volume, chunk) = places.next().context("too few groups can be made big")?;
            let other = cluster.locate(&self.name(volume), chunk * CHUNK)?;
            let shared = first.acting.iter().filter(|node| other.acting.contains(node));
            if shared.eq(&first.acting[..1]) && !groups.contains(&other.group) {
                groups.push(other.group);
            }
        }
        Ok((BigGroups::fill(cluster, &groups, incident.big_group_mib * MIB)?, first.acting))
    }

    /// Every volume's number with each of its chunks'.
    fn places(&self) -> Vec<(usize, u64)> {
        let chunks = |volume| (0..self.mib * MIB / CHUNK).map(move |chunk| (volume, chunk));
        (0..self.count).flat_map(chunks).collect()
    }

    /// Gives `command` their names, and opens them.
    fn make(&self, cluster: &Cluster, command: &str) -> anyhow::Result<Fleet> {
        let names: Vec<_> = (0..self.count).map(|volume| self.name(volume)).collect();
        cluster.run(&format!("{command} {}", names.join(" ")))?;
        let uris: Vec<_> = names.iter().map(|name| cluster.uri(self.gateway, name)).collect();
        Ok(Fleet::open(&uris, Layout { threads: MANY_THREADS, ..Layout::default() })?)
    }

    /// Has `fleet` time apart its requests to groups that have two or more of `sick`.
    pub fn set_apart(
        &self,
        cluster: &Cluster,
        fleet: &mut Fleet,
        sick: &[String],
    ) -> anyhow::Result<()> {
        let places = self.places();
        let locate =
            |(volume, chunk): &(usize, u64)| cluster.acting(&self.name(*volume), chunk * CHUNK);
        let acting_sets = crate::in_parallel(&places, MANY_THREADS, locate);
        for ((volume, chunk), acting) in places.into_iter().zip(acting_sets) {
            if acting?.iter().filter(|node| sick.contains(node)).count() >= 2 {
                fleet.set_apart(volume, chunk);
            }
        }
        Ok(())
    }
}

impl Hardware {
    /// Imposes what was left out while the volumes were filled. Keep what this returns.
    pub(super) fn impose(self, cluster: &Cluster) -> anyhow::Result<Option<DelayLine>> {
        match self {
            Self::Memory | Self::RealDisk | Self::SlowDisks => {}
            Self::Ssd => cluster.set_latency(0.5)?,
            Self::Limited => {
                for node in cluster.names("node") {
                    cluster.disk_fault(&node, "limit 200 20000")?;
                }
            }
            Self::SlowNetwork => return Ok(Some(cluster.lengthen_links(SLOW_ROUND_TRIP)?)),
        }
        Ok(None)
    }
}

impl Load {
    /// `peak` is the cluster's, if it was measured.
    pub(super) fn workload(&self, peak: Option<f64>, onset: Duration, seed: u64) -> Workload {
        let rate = self.peak_share.zip(peak).map_or(self.rate, |(share, peak)| share * peak);
        let usual = Workload::default();
        let sizes = if self.mixed_sizes { MIXED_SIZES.into() } else { usual.sizes.clone() };
        let lull = Some((onset.as_secs_f64(), self.rises_from)).filter(|it| it.1 != 1.0);
        Workload { pace: Pace::Rate(rate), sizes, burst_factor: self.bursts, lull, seed, ..usual }
    }

    /// How many threads the generator needs. Each stays awake for its arrivals, at the cluster's expense.
    pub(super) fn threads(&self) -> usize {
        if self.peak_share.is_some() || self.rate > FEW_THREADS_RATE {
            let processors = std::thread::available_parallelism().map_or(1, usize::from);
            (processors / 4).clamp(FEW_THREADS, MANY_THREADS)
        } else {
            FEW_THREADS
        }
    }
}

/// The requests a second that the cluster serves in a closed loop, with the tenants' mix.
pub fn measure_peak(fleet: &mut Fleet, depth: usize) -> anyhow::Result<f64> {
    let workload = Workload { pace: Pace::Depth(depth), ..Workload::default() };
    let (record, ()) = fleet.run(&workload, |control| control.sleep_until(PEAK_WINDOW.end))?;
    ensure!(record.tally().failures() == 0, "at the peak: {}", record.complaints().join("; "));
    Ok(record.answered_in(&PEAK_WINDOW) as f64
        / (PEAK_WINDOW.end - PEAK_WINDOW.start).as_secs_f64())
}
