//! The shapes that the fail-slow studies found, and their innocent doubles.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::NodeId;

use super::Rig;
use crate::load::{Load, Profile};
use crate::world::{Cut, Dice, DiskFault, Port, Route, gateway, micros, millis, seconds};

/// One way in which a cluster can be sick, or seem so.
pub struct Shape {
    /// What tables and tests call it.
    pub name: &'static str,
    /// Called every few milliseconds with the incident's age, which is at first zero.
    pub inject: fn(&mut Rig, Duration),
}

/// A shape that is set up once, at the onset.
macro_rules! shape {
    ($name:literal, |$rig:ident| $body:expr) => {
        Shape {
            name: $name,
            inject: |$rig, age| {
                if age.is_zero() {
                    $body;
                }
            },
        }
    };
}

const SLOW: Duration = millis(50);

/// Every shape.
pub const SHAPES: &[Shape] = &[
    shape!("slow", |rig| rig.sicken(DiskFault::Slow(SLOW))),
    shape!("mild", |rig| rig
        .sicken(DiskFault::Slow(rig.cluster.spec.disk.write.floor * 3 + millis(1)))),
    shape!("decay", |rig| rig.sicken(DiskFault::Decay { delay: SLOW, over: seconds(40) })),
    shape!("some operations", |rig| rig
        .sicken(DiskFault::Sometimes { share: 0.05, delay: SLOW * 2 })),
    shape!("few operations", |rig| rig
        .sicken(DiskFault::Sometimes { share: 0.003, delay: SLOW * 2 })),
    shape!("only reads", |rig| rig.sicken(DiskFault::SlowReads(SLOW))),
    shape!("only writes", |rig| rig.sicken(DiskFault::SlowWrites(SLOW))),
    shape!("stop and go", |rig| rig
        .sicken(DiskFault::StopAndGo { stop: millis(100), go: millis(900) })),
    shape!("stop now and then", |rig| rig
        .sicken(DiskFault::StopAndGo { stop: millis(200), go: millis(2300) })),
    shape!("short stalls", |rig| rig
        .sicken(DiskFault::Sometimes { share: 0.005, delay: millis(20) })),
    shape!("bandwidth collapse", |rig| rig
        .sicken(DiskFault::Throttled { bytes_per_second: 2 << 20 })),
    shape!("hang", |rig| rig.sicken(DiskFault::Hang)),
    shape!("errors", |rig| rig.sicken(DiskFault::Errors { reads: 0.05, writes: 0.05 })),
    shape!("read errors", |rig| rig.sicken(DiskFault::Errors { reads: 0.1, writes: 0.0 })),
    shape!("alternating", |rig| rig.sicken(DiskFault::Alternating {
        delay: SLOW,
        bad: millis(50),
        good: millis(50)
    })),
    shape!("slow link", |rig| {
        let patient = rig.blame();
        rig.cluster.network.port(patient).delay = millis(10);
    }),
    shape!("slow link, no writes", |rig| {
        let patient = rig.blame();
        rig.cluster.network.port(patient).delay = millis(25);
        rig.load.profile.write_share = 0.0;
    }),
    shape!("lossy link", |rig| {
        let patient = rig.blame();
        rig.cluster.network.port(patient).packet_loss = 0.02;
    }),
    shape!("lossy link, quick TCP", |rig| {
        let patient = rig.blame();
        *rig.cluster.network.port(patient) = lossy(0.05);
    }),
    shape!("slightly lossy link", |rig| {
        let patient = rig.blame();
        *rig.cluster.network.port(patient) = lossy(0.01);
    }),
    shape!("slow path to gateway", |rig| {
        rig.cluster.network.path(gateway(0), rig.patient).delay = millis(10)
    }),
    shape!("lossy path to gateway", |rig| {
        *rig.cluster.network.path(gateway(0), rig.patient) = lossy(0.05)
    }),
    shape!("slow path to node", |rig| {
        let other = rig.another();
        rig.cluster.network.path(other, rig.patient).delay = millis(10);
    }),
    shape!("lossy path to node", |rig| {
        let other = rig.another();
        *rig.cluster.network.path(other, rig.patient) = lossy(0.05);
    }),
    shape!("lossy gateway", |rig| *rig.cluster.network.port(gateway(0)) = lossy(0.05)),
    shape!("all lossy", |rig| for node in rig.cluster.nodes().collect::<Vec<_>>() {
        *rig.cluster.network.port(node) = lossy(0.005);
    }),
    shape!("starved processor", |rig| {
        let patient = rig.blame();
        let cpu = rig.cluster.cpu(patient);
        cpu.wake = cpu.wake.with_spikes(0.1, millis(80));
    }),
    shape!("two at once", |rig| {
        rig.sicken(DiskFault::Slow(SLOW));
        rig.patient = rig.another();
        rig.sicken(DiskFault::Slow(SLOW));
    }),
    Shape { name: "one after another", inject: one_after_another },
    Shape { name: "a hang after two mild", inject: hang_after_two_mild },
    Shape { name: "bursts", inject: bursts },
    Shape { name: "overload", inject: overload },
    Shape { name: "hot node", inject: hot_node },
    shape!("all slow", |rig| rig.afflict_all(DiskFault::Slow(SLOW))),
    shape!("all a little slow", |rig| rig.afflict_all(DiskFault::Slow(millis(2)))),
    shape!("all sometimes slow", |rig| rig
        .afflict_all(DiskFault::Sometimes { share: 0.003, delay: SLOW })),
    shape!("all rarely slow", |rig| rig
        .afflict_all(DiskFault::Sometimes { share: 0.0001, delay: SLOW * 2 })),
    shape!("slow gateway", |rig| rig.cluster.network.port(gateway(0)).delay = millis(100)),
    Shape { name: "one hiccup", inject: one_hiccup },
    Shape { name: "pause", inject: pause },
    Shape { name: "no fault", inject: |_, _| {} },
    shape!("killed", |rig| rig.cluster.kill(rig.patient)),
    shape!("cut off", |rig| rig.cluster.isolate(rig.patient, Cut::Drops)),
    shape!("cut off from its peers", |rig| for other in rig.cluster.nodes().collect::<Vec<_>>() {
        rig.cluster.cut(Route::between(other, rig.patient), Cut::Drops);
        rig.cluster.cut(Route::between(rig.patient, other), Cut::Drops);
    }),
    shape!("one long stall", |rig| rig
        .cluster
        .afflict(rig.patient, Some(DiskFault::StopAndGo { stop: seconds(1), go: seconds(3600) }))),
    Shape { name: "stalls each second", inject: |rig, age| stalls(rig, age, 1) },
    Shape { name: "stalls thrice a second", inject: |rig, age| stalls(rig, age, 3) },
    Shape { name: "a quarter in turn", inject: a_quarter_in_turn },
];

fn lossy(packet_loss: f64) -> Port {
    Port { packet_loss, quick_recovery: Some(millis(6)), ..Port::default() }
}

impl Rig {
    /// Gives each disk a slow spell about every twenty seconds, of any length up to `longest`, as on
    /// machines that are shared with strangers. To be called at each step.
    pub fn hiccup(&mut self, age: Duration, longest: Duration) {
        let (second, within) = (age.as_secs(), millis(age.subsec_millis().into()));
        for node in self.cluster.nodes().filter(|it| !self.sick.contains(it)).collect::<Vec<_>>() {
            let mut dice =
                Dice::new(self.cluster.spec.seed << 40 | second << 16 | u64::from(node.0));
            let (start, length) =
                (dice.up_to(seconds(1) - longest), dice.any_scale(millis(10), longest));
            let delay = dice.any_scale(millis(10), length);
            let is_slow =
                dice.chance(0.05) && (start..start + length - delay + millis(5)).contains(&within);
            self.cluster.afflict(node, is_slow.then_some(DiskFault::Slow(delay)));
        }
    }

    fn blame(&mut self) -> NodeId {
        self.sick.push(self.patient);
        self.patient
    }

    /// Gives the patient's disk a fault, for which it deserves a verdict.
    pub fn sicken(&mut self, disk_fault: DiskFault) {
        let patient = self.blame();
        self.cluster.afflict(patient, Some(disk_fault));
    }

    /// A node other than the patient.
    pub fn another(&self) -> NodeId {
        self.cluster.nodes().find(|node| *node != self.patient).expect("there are several")
    }

    fn next_patient(&self) -> NodeId {
        self.cluster.nodes().find(|node| !self.sick.contains(node)).expect("one is still well")
    }

    fn afflict_all(&mut self, disk_fault: DiskFault) {
        for node in self.cluster.nodes().collect::<Vec<_>>() {
            self.cluster.afflict(node, Some(disk_fault));
        }
    }

    fn limit_disks(&mut self, operations_per_second: u64) {
        for node in self.cluster.nodes().collect::<Vec<_>>() {
            let model = &mut self.cluster.disk_mut(node).model;
            model.operations_per_second = Some(operations_per_second);
            model.bytes_per_second = Some(operations_per_second * 10_000);
        }
    }
}

/// The sickness moves on to another disk every five seconds, but stays with the third.
fn one_after_another(rig: &mut Rig, age: Duration) {
    if rig.sick.len() < 3 && age >= seconds(5) * rig.sick.len().exact::<u32>() {
        rig.cluster.afflict(rig.patient, None);
        rig.patient = rig.next_patient();
        rig.sicken(DiskFault::Slow(SLOW));
    }
}

/// Every two seconds another disk turns slow, until a quarter of them are.
fn a_quarter_in_turn(rig: &mut Rig, age: Duration) {
    let sick = rig.sick.len().exact::<u32>();
    if sick < rig.cluster.spec.nodes / 4 && age >= seconds(2) * sick {
        rig.patient = rig.next_patient();
        rig.sicken(DiskFault::Slow(SLOW));
    }
}

/// In each second, so many random disks or processes stall for 10 to 300 ms.
fn stalls(rig: &mut Rig, age: Duration, each_second: u64) {
    const MAX_STALL: Duration = millis(300);
    let nodes: Vec<_> = rig.cluster.nodes().collect();
    let (mut hung, mut paused) = (Vec::new(), Vec::new());
    for stall in age.as_secs() * each_second..(age.as_secs() + 1) * each_second {
        let mut dice = Dice::new(rig.cluster.spec.seed << 32 | stall);
        let start = seconds(age.as_secs()) + dice.up_to(seconds(1) - MAX_STALL - millis(5));
        if (start..start + millis(10) + dice.up_to(MAX_STALL - millis(10))).contains(&age) {
            if dice.chance(0.5) { &mut hung } else { &mut paused }.push(dice.pick(&nodes));
        }
    }
    for node in nodes {
        if hung.contains(&node) != rig.cluster.disk(node).is_ill() {
            rig.cluster.afflict(node, hung.contains(&node).then_some(DiskFault::Hang));
        }
        if paused.contains(&node) { rig.cluster.pause(node) } else { rig.cluster.resume(node) }
    }
}

/// The first two fill the places for sidelined nodes.
fn hang_after_two_mild(rig: &mut Rig, age: Duration) {
    let mild = DiskFault::Slow(rig.cluster.spec.disk.write.floor * 3 + millis(1));
    let course = [(seconds(0), mild), (seconds(0), mild), (seconds(3), DiskFault::Hang)];
    if let Some((_, disk_fault)) = course.get(rig.sick.len()).filter(|(onset, _)| age >= *onset) {
        rig.patient = rig.next_patient();
        rig.sicken(*disk_fault);
    }
}

fn bursts(rig: &mut Rig, age: Duration) {
    let is_burst = age.as_millis() % 2000 < 200;
    (rig.load.profile.requests_per_second, rig.load.profile.burst) =
        if is_burst { (20_000.0, 32) } else { (2000.0, 1) };
}

/// The load rises until the busiest disks, and then all of them, cannot keep up.
fn overload(rig: &mut Rig, age: Duration) {
    if age.is_zero() {
        rig.limit_disks(2500);
    }
    rig.load.profile.requests_per_second = 3000.0 + 1000.0 * (age.as_secs_f64() % 10.0);
}

/// Everything goes to one chunk, so three disks are saturated and the rest idle.
fn hot_node(rig: &mut Rig, age: Duration) {
    if age.is_zero() {
        rig.limit_disks(2500);
        let profile = Profile { volumes: 1, chunks_per_volume: 1, ..rig.load.profile.clone() };
        rig.load.drain(&mut rig.cluster);
        rig.load = Load::attach(&mut rig.cluster, Profile { blocks_per_chunk: 1024, ..profile });
    }
}

fn one_hiccup(rig: &mut Rig, age: Duration) {
    if age.is_zero() {
        let once = DiskFault::StopAndGo { stop: millis(150), go: seconds(3600) };
        rig.cluster.afflict(rig.patient, Some(once));
    }
}

/// For a tenth of a second, and later for three seconds.
fn pause(rig: &mut Rig, age: Duration) {
    let pauses = [micros(0)..millis(100), seconds(1)..seconds(4)];
    if !pauses.iter().any(|pause| pause.contains(&age)) {
        rig.cluster.resume(rig.patient);
    } else {
        rig.cluster.pause(rig.patient);
    }
}
