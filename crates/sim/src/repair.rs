//! Promise 5 on hardware of many kinds: what a repair costs tenants, and how long it takes.

use std::fmt;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Time};
use ballast_monitor::admin::{NodeOrder, Order, Setting};

use crate::load::{Load, Profile, Samples};
use crate::world::{Cluster, Cpu, Dice, DiskModel, Latency, Spec, micros, millis, seconds};

const VICTIM: NodeId = NodeId(3);
pub(crate) const DISK_BYTES: u64 = 4 << 30;
const WINDOW: Duration = Duration::from_secs(10);
const ABSENCE: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(900);

/// What makes data move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// A node dies, and its copies are made again.
    Rebuild,
    /// A node is drained.
    Drain,
    /// A node is added.
    Add,
    /// A node dies, and is started again after 40 s.
    Return,
}

/// What the nodes' disks are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Hardware {
    /// 200 MiB and 20,000 operations a second.
    Usual,
    /// The same, but still for 5 ms for each 2 MiB of new data.
    Thin,
    /// 50 MiB and 20,000 operations a second.
    Narrow,
    /// 20 MiB and 2,000 operations a second.
    Slow,
    /// 100 MiB but only 1,000 operations a second, each of which takes 0.5 ms more.
    Scarce,
    /// The same, but served in turn.
    Weak,
    /// 400 MiB and 6,000 operations a second, served in turn, each of which takes 0.2 ms more.
    Flash,
    /// 1,000 MiB and 50,000 operations a second, served in turn.
    Fast,
    /// Each operation takes 20 ms, however many there are.
    Distant,
    /// Unlimited disks, behind links of 300 Mbit/s.
    Links,
    /// Disks that take no time, so that the processors are the limit.
    Memory,
    /// The usual disks, in virtual machines whose threads wake late and unevenly.
    Virtual,
    /// The same, on hosts that now and then have other work for a while.
    Erratic,
}

/// One repair under load.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// What makes data move.
    pub case: Case,
    /// What the nodes' disks are like.
    pub hardware: Hardware,
    /// The tenants' rate, over all volumes.
    pub requests_per_second: f64,
    /// The share of their requests that are writes.
    pub write_share: f64,
    /// Of 4 MiB, in each of 16 volumes.
    pub chunks: u64,
    /// Decides every chance in the run.
    pub seed: u64,
}

/// Each ratio is of the p99 to that before the repair.
pub struct Outcome {
    /// The p99 before the repair.
    pub healthy: Duration,
    /// Over the whole repair.
    pub during: f64,
    /// In its worst window.
    pub worst_window: f64,
    /// Once it is over, with a node more or fewer.
    pub after: f64,
    /// How much was copied.
    pub mib: u64,
    /// How long that took.
    pub took: Duration,
    /// How many times a node was sidelined, though none is sick.
    pub sidelined: u32,
}

impl Hardware {
    /// Gives a node this hardware.
    pub fn install(self, cluster: &mut Cluster, node: NodeId) {
        let limited = |mib: u64, operations| DiskModel {
            bytes_per_second: Some(mib << 20),
            operations_per_second: Some(operations),
            ..DiskModel::default()
        };
        let in_turn = |latency, mib, operations| {
            let DiskModel { read, write, .. } = DiskModel::around(latency);
            DiskModel { read, write, serves_in_turn: true, ..limited(mib, operations) }
        };
        cluster.disk_mut(node).model = match self {
            Self::Usual => limited(200, 20_000),
            Self::Thin => DiskModel { growth: millis(5), ..limited(200, 20_000) },
            Self::Narrow => limited(50, 20_000),
            Self::Slow => limited(20, 2000),
            Self::Scarce => {
                let DiskModel { read, write, .. } = DiskModel::around(micros(500));
                DiskModel { read, write, ..limited(100, 1000) }
            }
            Self::Weak => in_turn(micros(500), 100, 1000),
            Self::Flash => in_turn(micros(200), 400, 6000),
            Self::Fast => in_turn(micros(100), 1000, 50_000),
            Self::Distant => DiskModel::around(millis(20)),
            Self::Links => {
                cluster.network.port(node).bytes_per_second = Some(300_000_000 / 8);
                DiskModel::default()
            }
            Self::Virtual | Self::Erratic => {
                let uneven = |floor, spread| Latency { floor, spread, ..Latency::default() };
                let wake = uneven(micros(20), micros(60)).with_spikes(0.0003, millis(2));
                *cluster.cpu(node) = Cpu { wake, each_input: micros(8) };
                let latency = uneven(micros(80), micros(100));
                DiskModel { read: latency, write: latency, ..limited(200, 20_000) }
            }
            Self::Memory => {
                cluster.cpu(node).each_input = micros(6);
                DiskModel::around(micros(1))
            }
        };
    }

    /// Decides what the next [`STEP`] is like.
    fn vary(self, cluster: &mut Cluster, dice: &mut Dice) {
        if self == Self::Erratic {
            let share = if dice.chance(0.1) { 0.01 } else { 0.0003 };
            for node in cluster.nodes().collect::<Vec<_>>() {
                let wake = &mut cluster.cpu(node).wake;
                *wake = wake.with_spikes(share, millis(3));
            }
        }
    }
}

impl Trial {
    /// Builds the cluster, measures it healthy, and then through the repair.
    pub fn run(self) -> Outcome {
        let (mut cluster, mut load) = self.prepare();
        let mut dice = Dice::new(self.seed).fork();
        let mut run = |cluster: &mut Cluster, time: Duration| {
            let step = |_| {
                self.hardware.vary(cluster, &mut dice);
                load.run(cluster, STEP).0
            };
            Samples(
                (0..time.div_duration_f64(STEP).ceil().clamped::<u32>()).flat_map(step).collect(),
            )
        };
        run(&mut cluster, seconds(2));
        let healthy = run(&mut cluster, self.healthy_time()).quantile(0.99);
        let ratio = |samples: &Samples| samples.quantile(0.99).div_duration_f64(healthy);
        let copied = |cluster: &mut Cluster| cluster.status().map_or(0, |it| it.bytes_copied);

        let before = copied(&mut cluster);
        match self.case {
            Case::Rebuild => {
                cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));
                cluster.kill(VICTIM);
            }
            Case::Drain => cluster.order_node(VICTIM, NodeOrder::Drain),
            Case::Add => cluster.order_node(VICTIM, NodeOrder::Undrain),
            Case::Return => {
                cluster.kill(VICTIM);
                run(&mut cluster, ABSENCE);
                cluster.start(VICTIM);
            }
        }
        // The failover is another matter.
        run(&mut cluster, millis(200));
        let (start, mut samples) = (cluster.now(), Samples::default());
        while !cluster.is_clean() {
            assert!(cluster.now() - start < PATIENCE, "{self:?} does not end");
            samples.0.extend(run(&mut cluster, STEP).0);
        }
        let took = cluster.now() - start;
        let after = ratio(&run(&mut cluster, seconds(2)));
        load.drain(&mut cluster);
        cluster.history.check();

        let worst_window = windows(&samples, start, took).map(|it| ratio(&it)).fold(0.0, f64::max);
        let mib = (copied(&mut cluster) - before) >> 20;
        let nodes = cluster.status().expect("there is a quorum").nodes;
        let sidelined = nodes.iter().map(|node| node.times_sidelined).sum();
        Outcome { healthy, during: ratio(&samples), worst_window, after, mib, took, sidelined }
    }

    /// The cluster with its volumes filled, and its tenants, before anything has happened.
    pub fn prepare(self) -> (Cluster, Load) {
        let Self { requests_per_second, write_share, chunks, seed, .. } = self;
        let store = ballast_store::Config::for_disk(DISK_BYTES);
        let max_retained_bytes = ballast_node::retained_bytes_for(DISK_BYTES);
        let sizes = Spec { disk_bytes: DISK_BYTES, store, max_retained_bytes, ..Spec::default() };
        let spec = Spec { seed, nodes: 9, ..sizes };
        let mut cluster = Cluster::serving(spec);
        if self.case == Case::Add {
            cluster.order_node(VICTIM, NodeOrder::Drain);
            cluster.settle();
        }
        let shape =
            Profile { chunks_per_volume: chunks, blocks_per_chunk: 1024, ..Profile::default() };
        let mut load =
            Load::attach(&mut cluster, Profile { requests_per_second, write_share, ..shape });
        load.prefill(&mut cluster);
        cluster.run_for(seconds(3));
        for node in cluster.nodes().collect::<Vec<_>>() {
            self.hardware.install(&mut cluster, node);
        }
        (cluster, load)
    }

    fn healthy_time(self) -> Duration {
        let least = seconds(if self.hardware == Hardware::Erratic { 15 } else { 3 });
        Duration::from_secs_f64(20_000.0 / self.requests_per_second).max(least)
    }
}

/// What is left over at the end joins the last of them.
fn windows(samples: &Samples, start: Time, took: Duration) -> impl Iterator<Item = Samples> {
    let last = took.div_duration_f64(WINDOW).clamped::<u32>().saturating_sub(1);
    let number = move |at: Time| (at - start).div_duration_f64(WINDOW).clamped::<u32>().min(last);
    (0..=last).map(move |window| samples.filter(|it| number(it.scheduled) == window))
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { healthy, during, worst_window, after, mib, took, sidelined } = self;
        write!(f, "{mib} MiB in {took:.1?} = {:.0} MiB/s; ", *mib as f64 / took.as_secs_f64())?;
        write!(f, "p99 {healthy:.2?} at first, {during:.2}x during, ")?;
        write!(f, "{worst_window:.2}x in the worst 10 s, {after:.2}x after; {sidelined} sidelined")
    }
}
