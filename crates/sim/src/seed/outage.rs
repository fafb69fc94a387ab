//! Faults that may cost time but never data, and so may come in any number and combination.

use ballast_cast::Cast;
use ballast_map::{MonitorId, NodeId, Peer};

use super::nemesis::{DELICATE, busy_members};
use crate::world::{Cluster, Conditions, Cpu, Cut, Dice, DiskFault, Latency, Port, Route};
use crate::world::{Image, gateway, micros, millis, seconds};

/// How far a clock may run fast or slow, in parts in a million. Real ones are within 500.
const MAX_DRIFT: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outage {
    Kill,
    PowerOff,
    Pause,
    Terminate,
    /// Some nodes stop in good order, with nobody to relieve them, and lose their markers.
    Reboot,
    /// Every process loses its power at once.
    Blackout,
    AllMonitorsDown,
    Isolate,
    /// A process can only send, or only hear.
    OneWay,
    /// Between two processes, one way or both.
    CutPair,
    /// A process reaches everyone but the monitors.
    CutFromMonitors,
    Partition,
    /// A gateway and some members of one group are cut off together, and go on among themselves.
    Strand,
    /// Some processes hear of no new map.
    Dark,
    /// Messages of one kind only.
    CutKind,
    ResetLink,
    /// Loss, duplication and reordering on every link.
    Storm,
    /// One process is many seconds behind with all its messages, and copies come later still.
    Swamp,
    BadPort,
    Drift,
    StarvedCpu,
    SlowDisk,
    /// The leader's, half the time.
    SlowMonitorDisk,
    WriteErrors,
}

pub(super) enum Remedy {
    Start(Vec<Peer>),
    /// Whether or not it is still up.
    Restart(NodeId),
    Reboot(Vec<NodeId>),
    Resume(Peer),
    Mend(Vec<Route>),
    Calm,
    Port(Peer),
    /// Both of those.
    Drain(Peer),
    Cpu(Peer),
    Cure(NodeId),
    CureMonitor(MonitorId),
    /// The node goes back to this image, and the others restart with it.
    RollBack(NodeId, Box<Image>, Vec<NodeId>),
}

impl Outage {
    pub const ALL: [(Self, u64); 24] = [
        (Self::Kill, 8),
        (Self::PowerOff, 6),
        (Self::Pause, 6),
        (Self::Terminate, 1),
        (Self::Reboot, 2),
        (Self::Blackout, 1),
        (Self::AllMonitorsDown, 1),
        (Self::Isolate, 4),
        (Self::OneWay, 3),
        (Self::CutPair, 4),
        (Self::CutFromMonitors, 3),
        (Self::Partition, 3),
        (Self::Strand, 5),
        (Self::Dark, 3),
        (Self::CutKind, 4),
        (Self::ResetLink, 2),
        (Self::Storm, 5),
        (Self::Swamp, 2),
        (Self::BadPort, 1),
        (Self::Drift, 1),
        (Self::StarvedCpu, 1),
        (Self::SlowDisk, 4),
        (Self::SlowMonitorDisk, 3),
        (Self::WriteErrors, 1),
    ];

    pub fn inflict(
        self,
        cluster: &mut Cluster,
        one: Peer,
        other: Peer,
        dice: &mut Dice,
    ) -> Option<Remedy> {
        let node = if let Peer::Node(id) = one { Some(id) } else { None };
        let monitors: Vec<Peer> = cluster.monitors().map(Peer::from).collect();
        match self {
            Self::Kill => stop(cluster, vec![one], Cluster::kill),
            Self::PowerOff => stop(cluster, vec![one], Cluster::power_off),
            Self::Blackout => stop(cluster, cluster.peers().collect(), Cluster::power_off),
            Self::AllMonitorsDown => stop(cluster, monitors, Cluster::kill),
            Self::Pause => {
                cluster.pause(one);
                Some(Remedy::Resume(one))
            }
            Self::Terminate => {
                cluster.terminate(node?);
                Some(Remedy::Restart(node?))
            }
            Self::Reboot => {
                let nodes = cluster.nodes().filter(|it| Some(*it) == node || dice.chance(0.4));
                let nodes: Vec<_> = nodes.collect();
                nodes.iter().for_each(|node| cluster.stop_cleanly(*node));
                Some(Remedy::Reboot(nodes))
            }
            Self::Isolate => cut(cluster, dice, vec![Route::out_of(one), Route::towards(one)]),
            Self::OneWay => {
                let route = dice.pick(&[Route::out_of(one), Route::towards(one)]);
                cut(cluster, dice, vec![route])
            }
            Self::CutPair => sever(cluster, dice, &[one], &[other]),
            Self::CutFromMonitors => sever(cluster, dice, &[one], &monitors),
            Self::Partition => {
                let (near, far): (Vec<_>, Vec<_>) = cluster.peers().partition(|_| dice.chance(0.4));
                sever(cluster, dice, &near, &far)
            }
            Self::Strand => {
                let members = busy_members(cluster, dice).into_iter().map(Peer::from);
                let mut near: Vec<_> = members.filter(|_| dice.chance(0.6)).collect();
                near.push(
                    gateway(dice.below(cluster.spec.gateways as usize).exact::<u32>()).into(),
                );
                let far: Vec<_> = cluster.peers().filter(|peer| !near.contains(peer)).collect();
                sever(cluster, dice, &near, &far)
            }
            Self::Dark => {
                let chosen = cluster.peers().filter(|peer| *peer == one || dice.chance(0.3));
                let routes = chosen
                    .flat_map(|it| ["Steps", "Whole"].map(|kind| Route::towards(it).only(kind)));
                let routes = routes.collect();
                cut(cluster, dice, routes)
            }
            Self::CutKind => {
                let route = dice.pick(&[Route::out_of(one), Route::towards(one), Route::default()]);
                let route = route.only(dice.pick(&DELICATE));
                cut(cluster, dice, vec![route])
            }
            Self::ResetLink => {
                cluster.break_link(one, other);
                None
            }
            Self::Storm => {
                cluster.network.conditions = storm(dice);
                Some(Remedy::Calm)
            }
            Self::Swamp => {
                cluster.network.port(one).delay = dice.any_scale(millis(500), seconds(32));
                cluster.network.conditions =
                    Conditions { longest_delay: seconds(64), ..storm(dice) };
                Some(Remedy::Drain(one))
            }
            Self::BadPort => {
                *cluster.network.port(one) = bad_port(dice);
                Some(Remedy::Port(one))
            }
            Self::Drift => {
                cluster.drift(
                    one,
                    dice.among(0..=2 * MAX_DRIFT).exact::<i32>() - MAX_DRIFT.exact::<i32>(),
                );
                None
            }
            Self::StarvedCpu => {
                let wake = Latency::around(dice.any_scale(millis(1), millis(128)));
                *cluster.cpu(one) = Cpu { wake, each_input: micros(100) };
                Some(Remedy::Cpu(one))
            }
            Self::SlowDisk => {
                cluster.afflict(node?, Some(slowness(dice)));
                Some(Remedy::Cure(node?))
            }
            Self::SlowMonitorDisk => {
                let leader = cluster.leader().filter(|_| dice.chance(0.5));
                let monitor = leader.or_else(|| dice.pick_from(cluster.monitors()))?;
                cluster.afflict_monitor(monitor, Some(slowness(dice)));
                Some(Remedy::CureMonitor(monitor))
            }
            Self::WriteErrors => {
                let writes = dice.pick(&[0.02, 0.3, 1.0]);
                cluster.afflict(node?, Some(DiskFault::Errors { reads: 0.0, writes }));
                Some(Remedy::Cure(node?))
            }
        }
    }
}

impl Remedy {
    pub fn apply(self, cluster: &mut Cluster) {
        match self {
            Self::Start(peers) => peers.into_iter().for_each(|peer| cluster.start(peer)),
            Self::Restart(node) => {
                cluster.kill(node);
                cluster.start(node);
            }
            Self::Reboot(nodes) => {
                nodes.iter().for_each(|node| cluster.power_off(*node));
                nodes.into_iter().for_each(|node| cluster.start(node));
            }
            Self::RollBack(node, image, others) => {
                others.iter().for_each(|other| cluster.power_off(*other));
                cluster.replace_disk(node, Some(*image));
                others.into_iter().chain([node]).for_each(|node| cluster.start(node));
            }
            Self::Resume(peer) => cluster.resume(peer),
            Self::Mend(routes) => routes.into_iter().for_each(|route| cluster.mend(route)),
            Self::Calm => cluster.network.conditions = Conditions::default(),
            Self::Port(peer) => *cluster.network.port(peer) = Port::default(),
            Self::Drain(peer) => {
                Self::Calm.apply(cluster);
                Self::Port(peer).apply(cluster);
            }
            Self::Cpu(peer) => *cluster.cpu(peer) = cluster.spec.cpu,
            Self::CureMonitor(monitor) => cluster.afflict_monitor(monitor, None),
            Self::Cure(node) => {
                cluster.afflict(node, None);
                // The daemon does this by itself, after a pause.
                if cluster.node(node).is_some_and(|node| node.store().is_faulty()) {
                    Self::Restart(node).apply(cluster);
                }
            }
        }
    }
}

fn stop(cluster: &mut Cluster, peers: Vec<Peer>, how: fn(&mut Cluster, Peer)) -> Option<Remedy> {
    peers.iter().for_each(|peer| how(cluster, *peer));
    Some(Remedy::Start(peers))
}

fn sever(cluster: &mut Cluster, dice: &mut Dice, near: &[Peer], far: &[Peer]) -> Option<Remedy> {
    let (outward, inward) = dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
    let pairs = near.iter().flat_map(|near| far.iter().map(move |far| (*near, *far)));
    let routes = pairs.filter(|(near, far)| near != far).flat_map(|(near, far)| {
        [outward.then(|| Route::between(near, far)), inward.then(|| Route::between(far, near))]
    });
    cut(cluster, dice, routes.flatten().collect())
}

fn cut(cluster: &mut Cluster, dice: &mut Dice, routes: Vec<Route>) -> Option<Remedy> {
    let cut = dice.pick(&[Cut::Drops, Cut::Holds]);
    routes.iter().for_each(|route| cluster.cut(*route, cut));
    Some(Remedy::Mend(routes))
}

fn storm(dice: &mut Dice) -> Conditions {
    let shares = [0.0, 0.01, 0.1, 0.3];
    Conditions {
        lost: dice.pick(&shares),
        duplicated: dice.pick(&shares),
        straggling: dice.pick(&shares),
        longest_delay: dice.pick(&[millis(2), millis(200), seconds(8)]),
    }
}

fn bad_port(dice: &mut Dice) -> Port {
    Port {
        quick_recovery: None,
        delay: dice.any_scale(micros(500), millis(64)),
        packet_loss: dice.pick(&[0.0, 0.05]),
        bytes_per_second: dice.pick(&[None, Some(4 << 20)]),
        is_fair: false,
    }
}

fn slowness(dice: &mut Dice) -> DiskFault {
    let delay = dice.any_scale(millis(4), millis(512));
    dice.pick(&[
        DiskFault::Hang,
        DiskFault::Slow(delay),
        DiskFault::SlowReads(delay),
        DiskFault::SlowWrites(delay),
        DiskFault::Sometimes { share: 0.2, delay },
        DiskFault::StopAndGo { stop: delay, go: millis(50) },
        DiskFault::Throttled { bytes_per_second: 2 << 20 },
    ])
}
