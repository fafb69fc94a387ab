//! How much more a fleet sends in each kind of trouble than when it is calm.

use std::collections::BTreeSet;
use std::time::Duration;

use ballast_map::{NodeId, Peer};

use crate::load::{Load, Profile, Samples};
use crate::world::{Cluster, Dice, DiskFault, Spec, Traffic, millis, seconds};

const RACKS: u32 = 15;
const STEP: Duration = millis(2);
/// Each disk or rack stops once in this long, for a time in this range.
const BETWEEN_STOPS: Duration = seconds(20);
const STOP: (Duration, Duration) = (millis(10), millis(100));

/// Something that makes requests late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Nothing does.
    Calm,
    /// Every disk stops for a moment, now and then.
    DisksStall,
    /// So do all the nodes of a rack together.
    RacksStall,
    /// Every node and gateway often waits for a processor.
    Starvation,
    /// One disk hangs.
    HungDisk,
    /// One rack stops, and says nothing.
    SilentRack,
    /// One rack's nodes are killed, and start again halfway through.
    RestartedRack,
}

impl Trouble {
    /// Every kind.
    pub const ALL: [Self; 7] = [
        Self::Calm,
        Self::DisksStall,
        Self::RacksStall,
        Self::Starvation,
        Self::HungDisk,
        Self::SilentRack,
        Self::RestartedRack,
    ];
}

/// What happened in the meantime.
pub struct Outcome {
    /// All that was sent.
    pub traffic: Traffic,
    /// The tenants' requests.
    pub samples: Samples,
    /// How many leaves began.
    pub leaves: u32,
}

/// A cluster under load, in which each gateway uses many nodes.
pub struct Fleet {
    cluster: Cluster,
    load: Load,
    dice: Dice,
}

impl Fleet {
    /// Starts it, and runs the load until all have learnt what is usual.
    pub fn new(seed: u64, nodes: u32, gateways: u32, requests_per_second: f64) -> Self {
        let (datagrams, shipped) = (Some(8972), Spec::as_shipped(nodes, 1 << 30));
        let mut cluster =
            Cluster::serving(Spec { seed, gateways, racks: RACKS, datagrams, ..shipped });
        let profile = Profile {
            volumes: gateways as usize,
            chunks_per_volume: 8,
            blocks_per_chunk: 1,
            requests_per_second,
            skewed: false,
            ..Profile::default()
        };
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        cluster.run_for(seconds(3));
        load.run(&mut cluster, seconds(2));
        Self { cluster, load, dice: Dice::new(seed) }
    }

    /// Has the trouble for so long, and checks every answer.
    pub fn suffer(mut self, trouble: Trouble, length: Duration) -> Outcome {
        let (leaves, mut samples) = (self.leaves(), Samples::default());
        self.cluster.traffic = Traffic::default();
        self.begin(trouble);
        let (began, mut stops) = (self.cluster.now(), BTreeSet::new());
        while self.cluster.now() - began < length {
            let now = self.cluster.now();
            for (_, node) in stops.extract_if(.., |(until, _)| *until <= now) {
                self.cluster.afflict(node, None);
                self.cluster.resume(node);
            }
            let until = now + STOP.0 + self.dice.up_to(STOP.1 - STOP.0);
            stops.extend(self.stop_some(trouble).into_iter().map(|node| (until, node)));
            if trouble == Trouble::RestartedRack && now - began >= length / 2 {
                let dead = self.rack(0).into_iter().filter(|it| !self.cluster.is_up(*it));
                Vec::from_iter(dead).into_iter().for_each(|node| self.cluster.start(node));
            }
            samples.0.extend(self.load.run(&mut self.cluster, STEP).0);
        }
        let traffic = std::mem::take(&mut self.cluster.traffic);
        for (_, node) in stops {
            self.cluster.afflict(node, None);
            self.cluster.resume(node);
        }
        samples.0.extend(self.load.drain(&mut self.cluster).0);
        self.cluster.history.check();
        Outcome { traffic, samples, leaves: self.leaves() - leaves }
    }

    fn begin(&mut self, trouble: Trouble) {
        let (rack, cluster) = (self.rack(0), &mut self.cluster);
        match trouble {
            Trouble::Starvation => {
                let peers = cluster.peers().filter(|it| !matches!(it, Peer::Monitor(_)));
                for peer in Vec::from_iter(peers) {
                    let cpu = cluster.cpu(peer);
                    cpu.wake = cpu.wake.with_spikes(0.2, millis(60));
                }
            }
            Trouble::HungDisk => cluster.afflict(rack[0], Some(DiskFault::Hang)),
            Trouble::SilentRack => rack.into_iter().for_each(|node| cluster.pause(node)),
            Trouble::RestartedRack => rack.into_iter().for_each(|node| cluster.kill(node)),
            Trouble::Calm | Trouble::DisksStall | Trouble::RacksStall => {}
        }
    }

    /// Returns the nodes that stop in this step.
    fn stop_some(&mut self, trouble: Trouble) -> Vec<NodeId> {
        let chance_of = |count: u32| f64::from(count) * STEP.div_duration_f64(BETWEEN_STOPS);
        let node = self.dice.pick_from(self.cluster.nodes()).expect("there are nodes");
        match trouble {
            Trouble::DisksStall if self.dice.chance(chance_of(self.cluster.spec.nodes)) => {
                self.cluster.afflict(node, Some(DiskFault::Hang));
                vec![node]
            }
            Trouble::RacksStall if self.dice.chance(chance_of(RACKS)) => {
                let rack = self.rack(node.0 % RACKS);
                rack.iter().for_each(|node| self.cluster.pause(*node));
                rack
            }
            _ => Vec::new(),
        }
    }

    fn rack(&self, number: u32) -> Vec<NodeId> {
        self.cluster.nodes().filter(|node| node.0 % RACKS == number).collect()
    }

    fn leaves(&mut self) -> u32 {
        let status = self.cluster.status().expect("there is a quorum");
        status.nodes.iter().map(|node| node.times_lagging).sum()
    }
}
