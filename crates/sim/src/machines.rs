//! A fleet of virtual machines on hosts that are shared with strangers, which stop them now and then.
//!
//! Each machine has several nodes and one gateway. The network and the stops are modelled on the run on
//! 128 machines in `journal/where-the-time-goes.md`.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Peer, Time};
use ballast_monitor::admin::{Order, Setting};

use crate::load::{Load, Profile, Samples};
use crate::world::{Cluster, Dice, Latency, Spec, Traffic, gateway, micros, millis};

const STEP: Duration = millis(1);

/// What a fleet is like.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    /// Decides every chance.
    pub seed: u64,
    /// How many machines there are, each in a rack of its own.
    pub machines: u32,
    /// How many nodes each has.
    pub nodes_on_each: u32,
    /// How many machines are starved: they are stopped for a third of the time, some times for a second.
    pub starved: u32,
    /// What is added to the time of each machine's packets, in spells that take up a twentieth of the time.
    pub jitter: Duration,
    /// The requests a second of each machine's gateway.
    pub rate: f64,
    /// How long a monitor takes over each message. With more, a small fleet loads its leader as a large one does.
    pub monitor_cost: Duration,
    /// Whether slow nodes are left out.
    pub isolation: bool,
}

/// What happened in one stretch of time.
pub struct Outcome {
    /// Each gateway's requests, but for a silent machine's.
    pub samples: Vec<Samples>,
    /// All that was sent.
    pub traffic: Traffic,
    /// How many leaves began.
    pub leaves: u32,
    /// The average share of groups with under three acting members.
    pub two_copies: f64,
}

impl Outcome {
    /// A quantile of the latencies on the median machine.
    pub fn on_median_machine(&self, quantile: f64) -> Duration {
        let mut each: Vec<_> = self.samples.iter().map(|it| it.quantile(quantile)).collect();
        each.sort_unstable();
        each[each.len() / 2]
    }
}

/// Such a fleet, under load.
pub struct Machines {
    /// The cluster.
    pub cluster: Cluster,
    site: Site,
    load: Load,
    dice: Dice,
    /// For each machine: whether it is stopped, and until when it stays as it is.
    spells: Vec<(bool, Time)>,
    /// The same for whether its packets are delayed.
    delays: Vec<(bool, Time)>,
}

impl Machines {
    /// Starts it. Its processes take some seconds of load to learn what is usual.
    pub fn new(site: Site) -> Self {
        let Site { seed, machines, .. } = site;
        let shipped = Spec::as_shipped(machines * site.nodes_on_each, 1 << 30);
        let link = Latency { floor: micros(400), spread: micros(350), ..Latency::default() };
        let mut cluster = Cluster::serving(Spec {
            seed,
            gateways: machines,
            racks: machines,
            hosts: machines,
            always_names_stragglers: true,
            link: link.with_spikes(0.003, millis(4)),
            ..shipped
        });
        cluster.order(Order::Set(Setting::Isolation(site.isolation)));
        let profile = Profile {
            volumes: machines.exact(),
            chunks_per_volume: 256,
            blocks_per_chunk: 1,
            requests_per_second: site.rate * f64::from(machines),
            skewed: false,
            ..Profile::default()
        };
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        for peer in Vec::from_iter(cluster.peers()) {
            let cpu = cluster.cpu(peer);
            cpu.wake = Latency::around(micros(60)).with_spikes(0.002, millis(3));
            if matches!(peer, Peer::Monitor(_)) {
                cpu.each_input = site.monitor_cost;
            }
        }
        let spells = vec![(true, Time(0)); machines.exact()];
        Self { cluster, site, load, dice: Dice::new(seed), delays: spells.clone(), spells }
    }

    /// The nodes of one machine.
    pub fn nodes_of(&self, machine: u32) -> Vec<NodeId> {
        self.cluster.nodes().filter(|node| node.0 % self.site.machines == machine).collect()
    }

    /// Stops the nodes of the last machine, which is not starved, until the run ends.
    pub fn silence_one(&mut self) {
        let nodes = self.nodes_of(self.site.machines - 1);
        nodes.into_iter().for_each(|node| self.cluster.pause(node));
        self.spells.pop();
    }

    /// Runs the load, and waits for the last of its requests.
    pub fn run(&mut self, length: Duration) -> Outcome {
        let (leaves, began) = (self.leaves(), self.cluster.now());
        let (mut samples, mut two_copies) = (Samples::default(), 0.0);
        self.cluster.traffic = Traffic::default();
        while self.cluster.now() - began < length {
            for machine in 0..self.spells.len().exact() {
                self.stop_or_go(machine);
                self.delay_or_not(machine);
            }
            samples.0.extend(self.load.run(&mut self.cluster, STEP).0);
            let groups = &self.cluster.map().groups;
            let short = groups.iter().filter(|group| !group.acting.is_full()).count();
            two_copies += short as f64 / groups.len() as f64 * STEP.div_duration_f64(length);
        }
        let traffic = std::mem::take(&mut self.cluster.traffic);
        (0..self.spells.len()).for_each(|machine| self.set_stopped(machine.exact(), false));
        samples.0.extend(self.load.drain(&mut self.cluster).0);
        self.cluster.history.check();
        let of_machine = |machine| samples.filter(|it| it.volume == machine);
        let samples = (0..self.spells.len()).map(of_machine).collect();
        Outcome { samples, traffic, leaves: self.leaves() - leaves, two_copies }
    }

    fn stop_or_go(&mut self, machine: u32) {
        let (now, (was_stopped, until)) = (self.cluster.now(), self.spells[machine as usize]);
        if now < until {
            return;
        }
        let dice = &mut self.dice;
        let length = match (was_stopped, machine < self.site.starved) {
            (true, false) => dice.exponential(millis(250)),
            (true, true) => dice.exponential(millis(50)),
            (false, false) => dice.any_scale(micros(500), millis(8)),
            (false, true) if dice.chance(0.01) => dice.any_scale(millis(64), millis(1024)),
            (false, true) => dice.any_scale(millis(2), millis(64)),
        };
        self.spells[machine as usize] = (!was_stopped, now + length);
        self.set_stopped(machine, !was_stopped);
    }

    fn delay_or_not(&mut self, machine: u32) {
        let (now, (was_delayed, until)) = (self.cluster.now(), self.delays[machine as usize]);
        if now < until || self.site.jitter.is_zero() {
            return;
        }
        let (length, delay) = match was_delayed {
            true => (self.dice.exponential(millis(8000)), Duration::ZERO),
            false => (millis(200) + self.dice.up_to(millis(400)), self.site.jitter),
        };
        self.delays[machine as usize] = (!was_delayed, now + length);
        for node in self.nodes_of(machine) {
            self.cluster.network.port(node).delay = delay;
        }
    }

    fn set_stopped(&mut self, machine: u32, is_stopped: bool) {
        let nodes = self.nodes_of(machine).into_iter().map(Peer::Node);
        for peer in nodes.chain([gateway(machine).into()]) {
            if is_stopped { self.cluster.pause(peer) } else { self.cluster.resume(peer) }
        }
    }

    fn leaves(&mut self) -> u32 {
        let status = self.cluster.status().expect("there is a quorum");
        status.nodes.iter().map(|node| node.times_lagging).sum()
    }
}
