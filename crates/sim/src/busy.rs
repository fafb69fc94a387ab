//! Repairs and floods on disks that set the peak, as `big-*` plays them on real processes.
//!
//! The disks serve one operation at a time. Thirty-two skewed volumes are the quiet tenants, and one
//! group, in which they have nothing, is big. A dead node's load is taken off, as in a large fleet.

use std::fmt;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, CHUNK_SIZE, ChunkKey, GroupId, NodeId, SEGMENT_BLOCKS};
use ballast_monitor::admin::{Order, Setting};

use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use crate::load::{Flood, Load, Profile, Samples};
use crate::repair::Hardware;
use crate::world::{Cluster, Cpu, Latency, Spec, gateway, micros, millis, seconds};

const STEP: Duration = millis(100);
const MIB: f64 = (1 << 20) as f64;
const QUIET: usize = 32;

/// What happens to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// A member of the big group dies, and its copy is made again.
    Rebuild,
    /// Two members of the big group die.
    LastCopy,
    /// A node is away for longer than its peers keep its log. Writes seldom share a chunk.
    Return,
    /// Four volumes write 1 MiB at a time.
    LargeFloods,
    /// Eight volumes write 4 KiB at a time.
    SmallFloods,
    /// One volume writes 4 KiB at a time, all in one chunk.
    HotChunk,
}

/// One case under load.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// What happens.
    pub case: Case,
    /// What the nodes' disks are like.
    pub hardware: Hardware,
    /// The quiet tenants' rate, in percent of the peak. Fast disks get that of flash.
    pub percent: f64,
    /// The size of the big group.
    pub mib: u64,
    /// The longest that the case is watched.
    pub length: Duration,
    /// Decides every chance in the run.
    pub seed: u64,
}

/// What a [`Trial`] found.
pub struct Outcome {
    /// The quiet tenants' p99 beforehand.
    pub healthy: Duration,
    /// Their p99 during the case, against that.
    pub during: f64,
    /// Their longest wait.
    pub longest: Duration,
    /// What the node under repair was brought, or what the floods wrote, in a second.
    pub blocks_per_second: f64,
    /// How long the case was watched.
    pub took: Duration,
    /// The shares of that time for which one disk served appends, reads, checkpoints and repair.
    /// It is the one under repair, or else the first.
    pub disk: [f64; 4],
}

impl Outcome {
    /// [`Self::blocks_per_second`], in MiB.
    pub fn mib_per_second(&self) -> f64 {
        self.blocks_per_second * BLOCK_SIZE as f64 / MIB
    }
}

/// A cluster at work.
struct Rig {
    trial: Trial,
    cluster: Cluster,
    load: Load,
    healthy: Duration,
}

impl Trial {
    /// Builds the cluster, measures it healthy, and then through the case.
    pub fn run(self) -> Outcome {
        let mut rig = Rig::new(self);
        let outcome = match self.case {
            Case::Rebuild | Case::LastCopy => rig.lose_members(),
            Case::Return => rig.stay_away(),
            Case::LargeFloods => rig.flood(4, 256, 8, 8),
            Case::SmallFloods => rig.flood(8, 1, 32, 32),
            Case::HotChunk => rig.flood(1, 1, 128, 1),
        };
        rig.load.drain(&mut rig.cluster);
        rig.cluster.history.check();
        outcome
    }

    /// The nodes, the size of their disks, and their peak of requests on real processes.
    fn size(self) -> (u32, u64, f64) {
        match self.hardware {
            Hardware::Weak => (12, 4 << 30, 5200.0),
            Hardware::Fast => (6, 16 << 30, 16_700.0),
            _ => (6, 8 << 30, 16_700.0),
        }
    }
}

impl Rig {
    fn new(trial: Trial) -> Self {
        let (nodes, disk_bytes, peak) = trial.size();
        let wake = Latency { floor: micros(20), spread: micros(60), ..Latency::default() };
        let cpu = Cpu { wake, each_input: micros(8) };
        let spec =
            Spec { seed: trial.seed, gateways: 2, cpu, ..Spec::as_shipped(nodes, disk_bytes) };
        let mut cluster = Cluster::serving(spec);
        let (chunks_per_volume, blocks_per_chunk) =
            if trial.case == Case::Return { (512, 2) } else { (32, 64) };
        let requests_per_second = (peak * trial.percent / 100.0).max(1e-3);
        let shape = Profile { chunks_per_volume, blocks_per_chunk, ..Profile::default() };
        let mut load =
            Load::attach(&mut cluster, Profile { volumes: QUIET, requests_per_second, ..shape });
        load.prefill(&mut cluster);
        Self { trial, cluster, load, healthy: Duration::ZERO }
    }

    /// Slows the disks, and takes the healthy p99.
    fn warm_up(&mut self) {
        self.cluster.run_for(seconds(2));
        for node in self.cluster.nodes().collect::<Vec<_>>() {
            self.trial.hardware.install(&mut self.cluster, node);
        }
        let span = seconds(if self.trial.hardware == Hardware::Weak { 8 } else { 5 });
        self.load.run(&mut self.cluster, span);
        self.healthy = self.load.run(&mut self.cluster, span).quantile(0.99);
    }

    fn lose_members(&mut self) -> Outcome {
        let group = self.fill_big_group();
        self.warm_up();
        let members = self.cluster.map().groups[group].acting.clone();
        if self.trial.case == Case::Rebuild {
            self.cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        } else {
            self.kill(members[0]);
            self.load.run(&mut self.cluster, seconds(3));
        }
        self.kill(members[1]);
        let learner = |cluster: &Cluster| {
            let mut involved = cluster.nodes().filter(|it| !members.contains(it));
            involved.find(|it| cluster.map().groups[group].involves(*it))
        };
        // The failover is another matter, and so are the small groups that have stalled too.
        self.load.run(&mut self.cluster, millis(1500));
        while learner(&self.cluster).is_none() {
            self.load.run(&mut self.cluster, STEP);
        }
        let node = learner(&self.cluster).expect("it was waited for");
        self.watch_repair(node, |cluster| cluster.map().groups[group].acting.contains(&node))
    }

    fn stay_away(&mut self) -> Outcome {
        let (node, rate) = (NodeId(1), self.load.profile.requests_per_second);
        self.warm_up();
        self.kill(node);
        self.load.run(&mut self.cluster, seconds(40));
        self.cluster.start(node);
        self.load.profile.requests_per_second = rate;
        self.load.run(&mut self.cluster, STEP);
        self.watch_repair(node, Cluster::is_clean)
    }

    fn flood(&mut self, volumes: usize, blocks: u64, depth: usize, chunks: u64) -> Outcome {
        let sequential = blocks > 1;
        let blocks_per_chunk = if sequential || chunks == 1 { 1024 } else { 64 };
        let intent = Intent::Write;
        let flood = Flood { intent, blocks, depth, sequential, chunks, blocks_per_chunk };
        for _ in 0..volumes {
            self.load.add_flood(&mut self.cluster, gateway(1), flood);
        }
        self.warm_up();
        self.load.start_floods(&mut self.cluster);
        self.load.run(&mut self.cluster, millis(700));
        self.watch(
            NodeId(0),
            |_| false,
            |_, samples| blocks * samples.0.iter().filter(|it| it.volume >= QUIET).count() as u64,
        )
    }

    fn watch_repair(&mut self, node: NodeId, is_over: impl Fn(&Cluster) -> bool) -> Outcome {
        let before = self.cluster.disk(node).repaired_blocks();
        self.watch(node, is_over, |cluster, _| cluster.disk(node).repaired_blocks() - before)
    }

    fn watch(
        &mut self,
        node: NodeId,
        is_over: impl Fn(&Cluster) -> bool,
        blocks: impl Fn(&Cluster, &Samples) -> u64,
    ) -> Outcome {
        let Self { cluster, load, healthy, trial } = self;
        let (start, before, mut samples) =
            (cluster.now(), cluster.disk(node).served, Samples::default());
        while !is_over(cluster) && cluster.now() - start < trial.length {
            samples.0.extend(load.run(cluster, STEP).0);
        }
        let (took, served) = (cluster.now() - start, cluster.disk(node).served);
        let quiet = samples.filter(|it| it.volume < QUIET);
        Outcome {
            healthy: *healthy,
            during: quiet.quantile(0.99).div_duration_f64(*healthy),
            longest: quiet.quantile(1.0),
            blocks_per_second: blocks(cluster, &samples) as f64 / took.as_secs_f64(),
            took,
            disk: std::array::from_fn(|it| (served[it] - before[it]).div_duration_f64(took)),
        }
    }

    fn kill(&mut self, node: NodeId) {
        let up = self.cluster.nodes().filter(|it| self.cluster.is_up(*it)).count() as f64;
        self.load.profile.requests_per_second *= (up - 1.0) / up;
        self.cluster.kill(node);
    }

    /// Fills a group that holds nothing yet.
    fn fill_big_group(&mut self) -> GroupId {
        let cluster = &mut self.cluster;
        let keys_in = |cluster: &Cluster, group: GroupId| -> Vec<ChunkKey> {
            let primary = cluster.map().groups[group].primary();
            let store = cluster.node(primary).expect("it is up").store();
            store.chunks(group, None).map(|(key, _)| key).collect()
        };
        cluster.create_volume("big", 4 << 40, false);
        let big = cluster.open(gateway(1), "big");
        cluster.perform(big, Intent::Write, 0..8);
        let groups: Vec<_> = cluster.map().all_groups().map(|(id, _)| id).collect();
        let mut groups = groups.into_iter();
        let keys = groups.clone().flat_map(|group| keys_in(cluster, group));
        let first = keys.max_by_key(|key| key.volume).expect("it was written");
        let group =
            groups.find(|it| keys_in(cluster, *it).is_empty()).expect("some group is empty");
        let is_in_group =
            |&index: &u32| cluster.map().group_of(ChunkKey { index, ..first }) == group;
        let count = (self.trial.mib << 20) / CHUNK_SIZE;
        let chunks: Vec<_> = (0..).filter(is_in_group).take(count.exact()).collect();
        // As on an aged disk, a chunk's segments lie apart, and each has another page of checksums.
        let size = u64::from(SEGMENT_BLOCKS) * BLOCK_SECTORS;
        for offset in (0..CHUNK_SECTORS).step_by(size.exact()) {
            for start in chunks.iter().map(|it| u64::from(*it) * CHUNK_SECTORS + offset) {
                cluster.perform(big, Intent::Write, start..start + size);
            }
        }
        group
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { healthy, during, longest, blocks_per_second, took, disk } = self;
        let [appends, reads, checkpoints, repair] = disk.map(|it| 100.0 * it);
        write!(
            f,
            "{:.1} MiB/s ({blocks_per_second:.0} blocks) for {took:.1?}; ",
            self.mib_per_second()
        )?;
        write!(
            f,
            "p99 {healthy:.2?} at first, {during:.2}x during, longest {longest:.1?}; disk: appends {appends:.0}%, "
        )?;
        write!(f, "reads {reads:.0}%, checkpoints {checkpoints:.0}%, repair {repair:.0}%")
    }
}
