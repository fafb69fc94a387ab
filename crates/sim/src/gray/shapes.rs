//! The shapes that the fail-slow studies found, and their innocent doubles.

use std::time::Duration;

use ballast_map::NodeId;

use super::Ward;
use crate::load::{Load, Profile};
use crate::world::{Ailment, Cut, Dice, Port, Route, gateway, micros, millis, seconds};

pub struct Shape {
    pub name: &'static str,
    /// Called every few milliseconds with the incident's age, which is at first zero.
    pub inject: fn(&mut Ward, Duration),
}

/// A shape that is set up once, at the onset.
macro_rules! shape {
    ($name:literal, |$ward:ident| $body:expr) => {
        Shape {
            name: $name,
            inject: |$ward, age| {
                if age.is_zero() {
                    $body;
                }
            },
        }
    };
}

const SLOW: Duration = millis(50);

pub const SHAPES: &[Shape] = &[
    shape!("slow", |ward| ward.sicken(Ailment::Slow(SLOW))),
    shape!("mild", |ward| ward
        .sicken(Ailment::Slow(ward.cluster.spec.disk.write.floor * 3 + millis(1)))),
    shape!("decay", |ward| ward.sicken(Ailment::Decay { delay: SLOW, over: seconds(40) })),
    shape!("some operations", |ward| ward
        .sicken(Ailment::Sometimes { share: 0.05, delay: SLOW * 2 })),
    shape!("few operations", |ward| ward
        .sicken(Ailment::Sometimes { share: 0.003, delay: SLOW * 2 })),
    shape!("only reads", |ward| ward.sicken(Ailment::SlowReads(SLOW))),
    shape!("only writes", |ward| ward.sicken(Ailment::SlowWrites(SLOW))),
    shape!("stop and go", |ward| ward
        .sicken(Ailment::StopAndGo { stop: millis(100), go: millis(900) })),
    shape!("stop now and then", |ward| ward
        .sicken(Ailment::StopAndGo { stop: millis(200), go: millis(2300) })),
    shape!("short stalls", |ward| ward
        .sicken(Ailment::Sometimes { share: 0.005, delay: millis(20) })),
    shape!("bandwidth collapse", |ward| ward
        .sicken(Ailment::Throttled { bytes_per_second: 2 << 20 })),
    shape!("hang", |ward| ward.sicken(Ailment::Hang)),
    shape!("errors", |ward| ward.sicken(Ailment::Errors { reads: 0.05, writes: 0.05 })),
    shape!("read errors", |ward| ward.sicken(Ailment::Errors { reads: 0.1, writes: 0.0 })),
    shape!("alternating", |ward| ward.sicken(Ailment::Alternating {
        delay: SLOW,
        bad: millis(50),
        good: millis(50)
    })),
    shape!("slow link", |ward| {
        let patient = ward.blame();
        ward.cluster.network.port(patient).delay = millis(10);
    }),
    shape!("slow link, no writes", |ward| {
        let patient = ward.blame();
        ward.cluster.network.port(patient).delay = millis(25);
        ward.load.profile.write_share = 0.0;
    }),
    shape!("lossy link", |ward| {
        let patient = ward.blame();
        ward.cluster.network.port(patient).packet_loss = 0.02;
    }),
    shape!("lossy link, quick TCP", |ward| {
        let patient = ward.blame();
        *ward.cluster.network.port(patient) = lossy(0.05);
    }),
    shape!("slightly lossy link", |ward| {
        let patient = ward.blame();
        *ward.cluster.network.port(patient) = lossy(0.01);
    }),
    shape!("slow path to gateway", |ward| {
        ward.cluster.network.path(gateway(0), ward.patient).delay = millis(10)
    }),
    shape!("lossy path to gateway", |ward| {
        *ward.cluster.network.path(gateway(0), ward.patient) = lossy(0.05)
    }),
    shape!("slow path to node", |ward| {
        let other = ward.another();
        ward.cluster.network.path(other, ward.patient).delay = millis(10);
    }),
    shape!("lossy path to node", |ward| {
        let other = ward.another();
        *ward.cluster.network.path(other, ward.patient) = lossy(0.05);
    }),
    shape!("lossy gateway", |ward| *ward.cluster.network.port(gateway(0)) = lossy(0.05)),
    shape!("all lossy", |ward| for node in ward.cluster.nodes().collect::<Vec<_>>() {
        *ward.cluster.network.port(node) = lossy(0.005);
    }),
    shape!("starved processor", |ward| {
        let patient = ward.blame();
        let cpu = ward.cluster.cpu(patient);
        cpu.wake = cpu.wake.with_spikes(0.1, millis(80));
    }),
    shape!("two at once", |ward| {
        ward.sicken(Ailment::Slow(SLOW));
        ward.patient = ward.another();
        ward.sicken(Ailment::Slow(SLOW));
    }),
    Shape { name: "one after another", inject: one_after_another },
    Shape { name: "a hang after two mild", inject: hang_after_two_mild },
    Shape { name: "bursts", inject: bursts },
    Shape { name: "overload", inject: overload },
    Shape { name: "hot node", inject: hot_node },
    shape!("all slow", |ward| ward.afflict_all(Ailment::Slow(SLOW))),
    shape!("all a little slow", |ward| ward.afflict_all(Ailment::Slow(millis(2)))),
    shape!("all sometimes slow", |ward| ward
        .afflict_all(Ailment::Sometimes { share: 0.003, delay: SLOW })),
    shape!("all rarely slow", |ward| ward
        .afflict_all(Ailment::Sometimes { share: 0.0001, delay: SLOW * 2 })),
    shape!("slow gateway", |ward| ward.cluster.network.port(gateway(0)).delay = millis(100)),
    Shape { name: "one hiccup", inject: one_hiccup },
    Shape { name: "pause", inject: pause },
    Shape { name: "no fault", inject: |_, _| {} },
    shape!("killed", |ward| ward.cluster.kill(ward.patient)),
    shape!("cut off", |ward| ward.cluster.isolate(ward.patient, Cut::Drops)),
    shape!(
        "cut off from its peers",
        |ward| for other in ward.cluster.nodes().collect::<Vec<_>>() {
            ward.cluster.cut(Route::between(other, ward.patient), Cut::Drops);
            ward.cluster.cut(Route::between(ward.patient, other), Cut::Drops);
        }
    ),
    shape!("one long stall", |ward| ward
        .cluster
        .afflict(ward.patient, Some(Ailment::StopAndGo { stop: seconds(1), go: seconds(3600) }))),
    Shape { name: "stalls each second", inject: |ward, age| stalls(ward, age, 1) },
    Shape { name: "stalls thrice a second", inject: |ward, age| stalls(ward, age, 3) },
    Shape { name: "a quarter in turn", inject: a_quarter_in_turn },
];

fn lossy(packet_loss: f64) -> Port {
    Port { packet_loss, quick_recovery: Some(millis(6)), ..Port::default() }
}

impl Ward {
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
            self.cluster.afflict(node, is_slow.then_some(Ailment::Slow(delay)));
        }
    }

    fn blame(&mut self) -> NodeId {
        self.sick.push(self.patient);
        self.patient
    }

    pub fn sicken(&mut self, ailment: Ailment) {
        let patient = self.blame();
        self.cluster.afflict(patient, Some(ailment));
    }

    pub fn another(&self) -> NodeId {
        self.cluster.nodes().find(|node| *node != self.patient).expect("there are several")
    }

    fn next_patient(&self) -> NodeId {
        self.cluster.nodes().find(|node| !self.sick.contains(node)).expect("one is still well")
    }

    fn afflict_all(&mut self, ailment: Ailment) {
        for node in self.cluster.nodes().collect::<Vec<_>>() {
            self.cluster.afflict(node, Some(ailment));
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
fn one_after_another(ward: &mut Ward, age: Duration) {
    if ward.sick.len() < 3 && age >= seconds(5) * ward.sick.len() as u32 {
        ward.cluster.afflict(ward.patient, None);
        ward.patient = ward.next_patient();
        ward.sicken(Ailment::Slow(SLOW));
    }
}

/// Every two seconds another disk turns slow, until a quarter of them are.
fn a_quarter_in_turn(ward: &mut Ward, age: Duration) {
    let sick = ward.sick.len() as u32;
    if sick < ward.cluster.spec.nodes / 4 && age >= seconds(2) * sick {
        ward.patient = ward.next_patient();
        ward.sicken(Ailment::Slow(SLOW));
    }
}

/// In each second, so many random disks or processes stall for 10 to 300 ms.
fn stalls(ward: &mut Ward, age: Duration, each_second: u64) {
    const LONGEST: Duration = millis(300);
    let nodes: Vec<_> = ward.cluster.nodes().collect();
    let (mut hung, mut paused) = (Vec::new(), Vec::new());
    for stall in age.as_secs() * each_second..(age.as_secs() + 1) * each_second {
        let mut dice = Dice::new(ward.cluster.spec.seed << 32 | stall);
        let start = seconds(age.as_secs()) + dice.up_to(seconds(1) - LONGEST - millis(5));
        if (start..start + millis(10) + dice.up_to(LONGEST - millis(10))).contains(&age) {
            if dice.chance(0.5) { &mut hung } else { &mut paused }.push(dice.pick(&nodes));
        }
    }
    for node in nodes {
        if hung.contains(&node) != ward.cluster.disk(node).is_ill() {
            ward.cluster.afflict(node, hung.contains(&node).then_some(Ailment::Hang));
        }
        if paused.contains(&node) { ward.cluster.pause(node) } else { ward.cluster.resume(node) }
    }
}

/// The first two fill the places for sidelined nodes.
fn hang_after_two_mild(ward: &mut Ward, age: Duration) {
    let mild = Ailment::Slow(ward.cluster.spec.disk.write.floor * 3 + millis(1));
    let course = [(seconds(0), mild), (seconds(0), mild), (seconds(3), Ailment::Hang)];
    if let Some((_, ailment)) = course.get(ward.sick.len()).filter(|(onset, _)| age >= *onset) {
        ward.patient = ward.next_patient();
        ward.sicken(*ailment);
    }
}

fn bursts(ward: &mut Ward, age: Duration) {
    let is_burst = age.as_millis() % 2000 < 200;
    (ward.load.profile.requests_per_second, ward.load.profile.burst) =
        if is_burst { (20_000.0, 32) } else { (2000.0, 1) };
}

/// The load rises until the busiest disks, and then all of them, cannot keep up.
fn overload(ward: &mut Ward, age: Duration) {
    if age.is_zero() {
        ward.limit_disks(2500);
    }
    ward.load.profile.requests_per_second = 3000.0 + 1000.0 * (age.as_secs_f64() % 10.0);
}

/// Everything goes to one chunk, so three disks are saturated and the rest idle.
fn hot_node(ward: &mut Ward, age: Duration) {
    if age.is_zero() {
        ward.limit_disks(2500);
        let profile = Profile { volumes: 1, chunks_per_volume: 1, ..ward.load.profile.clone() };
        ward.load.drain(&mut ward.cluster);
        ward.load = Load::attach(&mut ward.cluster, Profile { blocks_per_chunk: 1024, ..profile });
    }
}

fn one_hiccup(ward: &mut Ward, age: Duration) {
    if age.is_zero() {
        let once = Ailment::StopAndGo { stop: millis(150), go: seconds(3600) };
        ward.cluster.afflict(ward.patient, Some(once));
    }
}

/// For a tenth of a second, and later for three seconds.
fn pause(ward: &mut Ward, age: Duration) {
    let pauses = [micros(0)..millis(100), seconds(1)..seconds(4)];
    if !pauses.iter().any(|pause| pause.contains(&age)) {
        ward.cluster.resume(ward.patient);
    } else {
        ward.cluster.pause(ward.patient);
    }
}
