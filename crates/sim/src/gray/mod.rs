//! Gray failures, and healthy troubles that look like them, to hold the detector against.

mod shapes;

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, NodeState, Time};
use ballast_monitor::admin::{Event, EventKind, Query, Reply, Request};

pub use self::shapes::{SHAPES, Shape};
use crate::load::{Load, Profile, Samples};
use crate::world::{Cluster, DiskModel, Latency, Spec, Trace, micros, millis, name_of, seconds};

/// How often the map is looked at.
const STEP: Duration = millis(5);

/// What a healthy cluster's disks and links are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hardware {
    /// Disks of 100 µs, and a round trip of 0.1 ms.
    Fast,
    /// Disks of 5 ms.
    SlowDisks,
    /// A round trip of 3 ms, with a tail.
    SlowNetwork,
    /// Fast, but every disk and process now and then loses some milliseconds.
    Noisy,
    /// A crowded host, on which that happens several times a second.
    Crowded,
    /// Disks of 200 µs, but every third has taken 1 ms from its first day.
    Mixed,
}

/// A cluster under load, with a node picked to suffer.
pub struct Rig {
    /// The cluster.
    pub cluster: Cluster,
    /// What it runs on.
    pub hardware: Hardware,
    /// Its tenants.
    pub load: Load,
    /// The node that a shape makes sick.
    pub patient: NodeId,
    /// The nodes that deserve a verdict.
    pub sick: Vec<NodeId>,
}

/// What the detector made of an incident, and what tenants saw.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// How many nodes deserved a verdict.
    pub sick: u32,
    /// How many of them got one.
    pub caught: u32,
    /// Verdicts on sick nodes after the first.
    pub flaps: u32,
    /// The monitor's reason for each verdict on a healthy node.
    pub false_verdicts: Vec<String>,
    /// How often primaries were moved to avoid a path.
    pub detours: u32,
    /// From the onset until every sick node was sidelined.
    pub detection: Option<Duration>,
    /// For how long some group had to keep a sidelined member.
    pub kept_sick: Duration,
    /// Against the healthy cluster: the worst volume's p99, and the fleet's p99.9.
    pub p99_ratio: f64,
    /// The fleet's p99.9, against the healthy cluster's.
    pub p999_ratio: f64,
    /// The fleet's p99, against the healthy cluster's.
    pub fleet_p99_ratio: f64,
    /// The share of requests that took over twice the healthy p99.
    pub late_share: f64,
    /// The share of groups with under three acting members, over the whole incident.
    pub two_copies: f64,
    /// The latency of the slowest request.
    pub longest_stall: Duration,
    /// The share of reads that were sent to a second member.
    pub hedged_share: f64,
}

impl Hardware {
    /// Every kind.
    pub const ALL: [Self; 6] =
        [Self::Fast, Self::SlowDisks, Self::SlowNetwork, Self::Noisy, Self::Crowded, Self::Mixed];

    fn spec(self, seed: u64, nodes: u32) -> Spec {
        let mut spec = Spec { seed, nodes, ..Spec::default() };
        if nodes < 9 {
            spec.disk_bytes *= 4;
            spec.store = ballast_store::Config::for_disk(spec.disk_bytes);
        }
        match self {
            Self::Fast => {}
            Self::Mixed => spec.disk = DiskModel::around(micros(200)),
            Self::SlowDisks => spec.disk = DiskModel::around(millis(5)),
            Self::SlowNetwork => {
                spec.link = Latency::around(micros(1500)).with_spikes(0.01, millis(4))
            }
            Self::Noisy => {
                spec.disk.read = spec.disk.read.with_spikes(0.0002, millis(20));
                spec.disk.write = spec.disk.write.with_spikes(0.0002, millis(20));
                spec.cpu.wake = spec.cpu.wake.with_spikes(0.002, millis(4));
            }
            Self::Crowded => {
                spec.disk.read = spec.disk.read.with_spikes(0.003, millis(6));
                spec.disk.write = spec.disk.write.with_spikes(0.003, millis(6));
                spec.cpu.wake = spec.cpu.wake.with_spikes(0.002, millis(3));
            }
        }
        spec
    }
}

impl Rig {
    /// Starts a cluster of so many nodes, and attaches the load's volumes.
    pub fn new(hardware: Hardware, seed: u64, nodes: u32, profile: Profile) -> Self {
        let mut cluster = Cluster::new(hardware.spec(seed, nodes), Trace::default());
        if hardware == Hardware::Mixed {
            for node in cluster.nodes().step_by(3).collect::<Vec<_>>() {
                cluster.disk_mut(node).model = DiskModel::around(millis(1));
            }
        }
        cluster.settle();
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        load.run(&mut cluster, seconds(1));
        let patient =
            cluster.nodes().nth((seed % u64::from(nodes)).exact::<usize>()).expect("it exists");
        Self { cluster, hardware, load, patient, sick: Vec::new() }
    }

    /// Whether the map has the node sidelined now.
    pub fn is_sidelined(&self, node: NodeId) -> bool {
        self.cluster.map().state_of(node) == NodeState::Sidelined
    }

    /// Whether no write waits for `node`.
    pub fn is_dropped(&self, node: NodeId) -> bool {
        self.cluster.map().groups.iter().all(|group| !group.acting.contains(&node))
    }

    fn keeps_sick_member(&self) -> bool {
        let mut members = self.cluster.map().groups.iter().flat_map(|group| &group.acting);
        members.any(|node| self.is_sidelined(*node))
    }

    fn share_on_two_copies(&self) -> f64 {
        let groups = &self.cluster.map().groups;
        groups.iter().filter(|group| !group.acting.is_full()).count() as f64 / groups.len() as f64
    }

    /// Runs the load, calls `each_step` with the time since the start, and returns the samples.
    pub fn run(
        &mut self,
        length: Duration,
        mut each_step: impl FnMut(&mut Self, Duration),
    ) -> Samples {
        let (start, mut samples) = (self.cluster.now(), Samples::default());
        while self.cluster.now() - start < length {
            each_step(self, self.cluster.now() - start);
            samples.0.extend(self.load.run(&mut self.cluster, STEP).0);
        }
        samples
    }

    /// Every sidelining so far.
    pub fn verdicts(&mut self) -> Vec<Event> {
        self.events(EventKind::Sidelined)
    }

    /// The monitors' events of one kind.
    pub fn events(&mut self, kind: EventKind) -> Vec<Event> {
        let answer = self.cluster.ask(Request::Query(Query::Events { after: 0 }));
        let Ok(Reply::Events(events)) = answer else { panic!("the monitors answered {answer:?}") };
        events.into_iter().filter(|event| event.kind == kind).collect()
    }

    /// Measures the healthy cluster, and then an incident of `length`.
    pub fn suffer(&mut self, shape: &Shape, length: Duration) -> Outcome {
        let healthy = self.run(length.min(seconds(10)), |_, _| {});
        let (onset, mut detected) = (self.cluster.now(), None::<Time>);
        let (mut kept_sick, mut two_copies) = (Duration::ZERO, Duration::ZERO);
        let counters = self.cluster.gateway(crate::world::gateway(0)).expect("it is up").counters();
        let mut incident = self.run(length, |rig, age| {
            (shape.inject)(rig, age);
            kept_sick += STEP * u32::from(rig.keeps_sick_member());
            two_copies += STEP.mul_f64(rig.share_on_two_copies());
            if !rig.sick.is_empty() && rig.sick.iter().all(|node| rig.is_sidelined(*node)) {
                detected.get_or_insert(rig.cluster.now());
            }
        });
        self.cluster.afflict(self.patient, None);
        incident.0.extend(self.load.drain(&mut self.cluster).0);
        self.cluster.history.check();
        let ratio =
            |of: &dyn Fn(&Samples) -> Duration| of(&incident).div_duration_f64(of(&healthy));
        let bar = healthy.quantile(0.99) * 2;
        let mut outcome = Outcome {
            sick: self.sick.len().exact::<u32>(),
            detection: detected.map(|time| time - onset),
            kept_sick,
            detours: self.events(EventKind::Detour).len().exact::<u32>(),
            p99_ratio: ratio(&|samples| samples.worst_volume(0.99, 300)),
            p999_ratio: ratio(&|samples| samples.quantile(0.999)),
            fleet_p99_ratio: ratio(&|samples| samples.quantile(0.99)),
            late_share: incident.filter(|it| it.latency > bar).0.len() as f64
                / incident.0.len() as f64,
            two_copies: two_copies.div_duration_f64(length),
            longest_stall: incident.quantile(1.0),
            hedged_share: counters.hedges as f64 / counters.reads as f64,
            ..Outcome::default()
        };
        let verdicts = self.verdicts();
        for node in &self.sick {
            let times =
                verdicts.iter().filter(|it| it.subject == name_of(*node)).count().exact::<u32>();
            outcome.caught += times.min(1);
            outcome.flaps += times.saturating_sub(1);
        }
        let is_false = |it: &Event| self.sick.iter().all(|node| name_of(*node) != it.subject);
        let describe = |it: Event| {
            format!(
                "{} at {} ms: {}",
                it.subject,
                it.unix_ms.saturating_sub(onset.0 / 1_000_000),
                it.detail
            )
        };
        outcome.false_verdicts = verdicts.into_iter().filter(is_false).map(describe).collect();
        outcome
    }
}
