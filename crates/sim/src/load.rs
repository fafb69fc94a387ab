//! An open-loop load that times each request from its scheduled arrival, to compare policies.
//!
//! ```
//! use ballast_map::NodeId;
//! use ballast_sim::load::{Load, Profile};
//! use ballast_sim::world::{DiskFault, Cluster, Spec, millis, seconds};
//!
//! let mut cluster = Cluster::serving(Spec { nodes: 9, ..Spec::default() });
//! let mut load = Load::attach(&mut cluster, Profile::default());
//! let healthy = load.run(&mut cluster, seconds(1));
//! cluster.afflict(NodeId(4), Some(DiskFault::Slow(millis(50))));
//! let incident = load.run(&mut cluster, seconds(1));
//! println!("{:?} against {:?}", incident.worst_volume(0.99, 100), healthy.quantile(0.99));
//! cluster.history.check();
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{CHUNK_BLOCKS, CHUNK_SIZE, GatewayId, Time};
use ballast_monitor::admin::{NewVolume, Order};
use ballast_wire::MAX_BLOCKS;

use crate::check::{BLOCK_SECTORS, Intent, RequestNumber};
use crate::world::{Cluster, Connection, ConnectionState, Dice, Notice, gateway, seconds};

/// The volumes are fixed once attached. The rest may be changed between runs.
#[derive(Clone, Debug)]
pub struct Profile {
    /// They are dealt round the gateways.
    pub volumes: usize,
    /// The size of each volume.
    pub chunks_per_volume: u64,
    /// How much of each chunk is used. The simulator keeps three copies of it in memory.
    pub blocks_per_chunk: u64,
    /// Arrivals are Poisson.
    pub requests_per_second: f64,
    /// How many requests arrive together.
    pub burst: u32,
    /// The share of requests that are writes.
    pub write_share: f64,
    /// The size of each request.
    pub blocks_per_request: u64,
    /// Volume `n` gets `1 / (n + 1)` of the first one's traffic, rather than as much.
    pub skewed: bool,
}

impl Default for Profile {
    fn default() -> Self {
        Self {
            volumes: 16,
            chunks_per_volume: 32,
            blocks_per_chunk: 4,
            requests_per_second: 4000.0,
            burst: 1,
            write_share: 0.7,
            blocks_per_request: 1,
            skewed: true,
        }
    }
}

/// A volume that always keeps so many requests outstanding.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// What its requests do.
    pub intent: Intent,
    /// The size of each.
    pub blocks: u64,
    /// How many it keeps outstanding.
    pub depth: usize,
    /// Each request follows the last, rather than falling anywhere.
    pub sequential: bool,
    /// The size of the volume.
    pub chunks: u64,
    /// How much of each chunk is used.
    pub blocks_per_chunk: u64,
}

/// A flood's progress through its volume.
struct Flooder {
    flood: Flood,
    sent: u64,
    is_running: bool,
}

/// One request that has been answered.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Its volume's place in the load.
    pub volume: usize,
    /// What it did.
    pub intent: Intent,
    /// When it was due.
    pub scheduled: Time,
    /// How long after that it was answered.
    pub latency: Duration,
}

/// In order of completion.
#[derive(Clone, Debug, Default)]
pub struct Samples(pub Vec<Sample>);

/// Tenants at work on a cluster.
pub struct Load {
    /// What they ask for.
    pub profile: Profile,
    dice: Dice,
    connections: Vec<Connection>,
    /// For each volume, the arrivals that its gateway has had no room for.
    queued: Vec<VecDeque<(Sample, Range<u64>)>>,
    under_way: BTreeMap<RequestNumber, Sample>,
    /// By volume. They come after those of the profile.
    floods: BTreeMap<usize, Flooder>,
}

impl Load {
    /// Makes the volumes, and opens them.
    pub fn attach(cluster: &mut Cluster, profile: Profile) -> Self {
        let first = cluster.live_connections().count();
        let names: Vec<_> = (first..first + profile.volumes).map(|n| format!("load-{n}")).collect();
        let size = profile.chunks_per_volume * CHUNK_SIZE;
        for batch in names.chunks(1000) {
            let new = |name: &String| NewVolume { name: name.clone(), size, shared: false };
            cluster.order(Order::CreateVolumes(batch.iter().map(new).collect()));
        }
        let gateways = (0..cluster.spec.gateways).cycle().map(gateway);
        let connections: Vec<_> =
            gateways.zip(&names).map(|(id, name)| cluster.connect(id, name)).collect();
        let is_open =
            |cluster: &Cluster, it: &Connection| *cluster.state_of(*it) == ConnectionState::Open;
        let opened = cluster
            .run_until(seconds(60), |cluster| connections.iter().all(|it| is_open(cluster, it)));
        assert!(opened, "the volumes did not open");
        let (dice, queued) =
            (Dice::new(cluster.spec.seed).fork(), vec![VecDeque::new(); profile.volumes]);
        Self {
            profile,
            dice,
            connections,
            queued,
            under_way: BTreeMap::new(),
            floods: BTreeMap::new(),
        }
    }

    /// Makes and opens a volume for a flood, and returns its number. It is filled if it will be read.
    pub fn add_flood(&mut self, cluster: &mut Cluster, gateway: GatewayId, flood: Flood) -> usize {
        let volume = self.connections.len();
        let name = format!("flood-{volume}");
        cluster.create_volume(&name, flood.chunks * CHUNK_SIZE, false);
        self.connections.push(cluster.open(gateway, &name));
        self.queued.push(VecDeque::new());
        let blocks = if flood.intent == Intent::Read { flood.blocks_per_chunk } else { 1 };
        for chunk in 0..flood.chunks {
            self.arrive(cluster, volume, Intent::Write, sectors(chunk, 0, blocks));
            self.drain(cluster);
        }
        self.floods.insert(volume, Flooder { flood, sent: 0, is_running: false });
        volume
    }

    /// Starts every flood. They go on until [`Load::drain`].
    pub fn start_floods(&mut self, cluster: &mut Cluster) {
        self.floods.values_mut().for_each(|flooder| flooder.is_running = true);
        let depths: Vec<_> = self.floods.iter().map(|(at, it)| (*at, it.flood.depth)).collect();
        for (volume, depth) in depths {
            (0..depth).for_each(|_| self.feed_flood(cluster, volume));
        }
    }

    fn feed_flood(&mut self, cluster: &mut Cluster, volume: usize) {
        let Some(flooder) = self.floods.get_mut(&volume).filter(|it| it.is_running) else { return };
        let Flood { intent, blocks, sequential, chunks, blocks_per_chunk, .. } = flooder.flood;
        let per_chunk = blocks_per_chunk / blocks;
        let place = if sequential { flooder.sent } else { self.dice.any() } % (chunks * per_chunk);
        flooder.sent += 1;
        let sectors = sectors(place / per_chunk, place % per_chunk * blocks, blocks);
        self.arrive(cluster, volume, intent, sectors);
    }

    /// Writes every block that the load uses.
    pub fn prefill(&mut self, cluster: &mut Cluster) {
        let Profile { chunks_per_volume, blocks_per_chunk, .. } = self.profile;
        for chunk in 0..chunks_per_volume {
            for first in (0..blocks_per_chunk).step_by(MAX_BLOCKS.into()) {
                let sectors =
                    sectors(chunk, first, (blocks_per_chunk - first).min(MAX_BLOCKS.into()));
                (0..self.profile.volumes)
                    .for_each(|it| self.arrive(cluster, it, Intent::Write, sectors.clone()));
                self.drain(cluster);
            }
        }
    }

    /// The requests that were answered meanwhile. Others stay under way, for a later run or drain.
    pub fn run(&mut self, cluster: &mut Cluster, duration: Duration) -> Samples {
        let (end, mut samples) = (cluster.now() + duration, Samples::default());
        let gap = Duration::from_secs_f64(
            f64::from(self.profile.burst) / self.profile.requests_per_second,
        );
        loop {
            let arrival = cluster.now() + self.dice.exponential(gap);
            while let Some(notice) = cluster.step(arrival.min(end)) {
                samples.0.extend(self.handle(cluster, notice));
            }
            if arrival > end {
                return samples;
            }
            let volume = self.draw_volume();
            for _ in 0..self.profile.burst {
                let (intent, sectors) = self.draw_request();
                self.arrive(cluster, volume, intent, sectors);
            }
        }
    }

    /// Waits for the requests that are under way, with no new arrivals.
    pub fn drain(&mut self, cluster: &mut Cluster) -> Samples {
        self.floods.values_mut().for_each(|flooder| flooder.is_running = false);
        let (limit, mut samples) = (cluster.now() + seconds(600), Samples::default());
        while !self.under_way.is_empty() {
            let notice = cluster.step(limit).expect("every request is answered in the end");
            samples.0.extend(self.handle(cluster, notice));
        }
        samples
    }

    fn draw_volume(&mut self) -> usize {
        if !self.profile.skewed {
            return self.dice.below(self.profile.volumes);
        }
        let weights = (0..self.profile.volumes).map(|n| (n, (1 << 30) / (n as u64 + 1)));
        self.dice.weighted(&weights.collect::<Vec<_>>()).expect("there are volumes")
    }

    fn draw_request(&mut self) -> (Intent, Range<u64>) {
        let Profile {
            chunks_per_volume, blocks_per_chunk, blocks_per_request, write_share, ..
        } = self.profile;
        let chunk = self.dice.among(0..=chunks_per_volume - 1);
        let first = self.dice.among(0..=blocks_per_chunk - blocks_per_request);
        let intent = if self.dice.chance(write_share) { Intent::Write } else { Intent::Read };
        (intent, sectors(chunk, first, blocks_per_request))
    }

    fn arrive(
        &mut self,
        cluster: &mut Cluster,
        volume: usize,
        intent: Intent,
        sectors: Range<u64>,
    ) {
        let sample = Sample { volume, intent, scheduled: cluster.now(), latency: Duration::ZERO };
        self.queued[volume].push_back((sample, sectors));
        self.submit_queued(cluster, volume);
    }

    fn submit_queued(&mut self, cluster: &mut Cluster, volume: usize) {
        let connection = self.connections[volume];
        while cluster.has_room(connection)
            && let Some((sample, sectors)) = self.queued[volume].pop_front()
        {
            self.under_way.insert(cluster.submit(connection, sample.intent, sectors), sample);
        }
    }

    fn handle(&mut self, cluster: &mut Cluster, notice: Notice) -> Option<Sample> {
        let Notice::Answered(number) = notice else { return None };
        let sample = self.under_way.remove(&number)?;
        let request = cluster.history.request(number);
        let end = request.done().unwrap_or_else(|| panic!("an error reached a guest: {request}"));
        self.submit_queued(cluster, sample.volume);
        self.feed_flood(cluster, sample.volume);
        Some(Sample { latency: end - sample.scheduled, ..sample })
    }
}

fn sectors(chunk: u64, first: u64, blocks: u64) -> Range<u64> {
    let block = chunk * u64::from(CHUNK_BLOCKS) + first;
    block * BLOCK_SECTORS..(block + blocks) * BLOCK_SECTORS
}

impl Samples {
    /// The samples that pass a test.
    pub fn filter(&self, keep: impl Fn(&Sample) -> bool) -> Self {
        Self(self.0.iter().copied().filter(keep).collect())
    }

    /// Zero if there are no samples. A quantile of one is the longest stall.
    pub fn quantile(&self, q: f64) -> Duration {
        let mut latencies: Vec<_> = self.0.iter().map(|sample| sample.latency).collect();
        let Some(last) = latencies.len().checked_sub(1) else { return Duration::ZERO };
        *latencies.select_nth_unstable((last as f64 * q).ceil().clamped::<usize>()).1
    }

    /// The highest quantile of any volume with at least `fewest` samples.
    pub fn worst_volume(&self, q: f64, fewest: usize) -> Duration {
        let mut volumes: BTreeMap<usize, Self> = BTreeMap::new();
        self.0.iter().for_each(|sample| volumes.entry(sample.volume).or_default().0.push(*sample));
        let counted = volumes.values().filter(|samples| samples.0.len() >= fewest);
        counted.map(|samples| samples.quantile(q)).max().unwrap_or_default()
    }
}
