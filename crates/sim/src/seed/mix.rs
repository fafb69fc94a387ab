//! What a seed decides before its run begins.
//!
//! Most seeds leave out most faults and most sorts of request. A bug that needs three things to
//! coincide turns up far sooner in a run that has only those three than in one that has everything.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::SEGMENT_BLOCKS;

use super::damage::Damage;
use super::lags::Pattern;
use super::nemesis::Fault;
use super::operator::Chore;
use super::outage::Outage;
use super::workload::{Deed, Shape};
use crate::world::{Cpu, Dice, DiskModel, Latency, Spec, micros, millis, seconds};

/// How many of the guests' chunks fit on each disk: the fewest of which a node holds some back, both
/// for repair and from it.
const CHUNKS: u32 = 64;

/// Retained entries never overflow this.
pub(super) const ROOMY: usize = usize::MAX;

/// How much space the disks have to spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// More than the guests can use.
    Ample,
    /// A volume of padding leaves room for only a few more chunks, until the faults are over.
    Full,
    /// The disks have room for a few chunks each. The groups may never fit, so the cluster need not converge.
    Tiny,
}

/// All that a seed has decided about its run.
#[derive(Clone, Debug)]
pub struct Mix {
    /// The cluster.
    pub spec: Spec,
    /// How full it is.
    pub room: Room,
    /// How long a node may be away before it is rebuilt.
    pub rebuild_after: Duration,
    /// How many times faults strike and the cluster must then heal.
    pub rounds: u32,
    /// How long the faults of each round go on.
    pub round: Duration,

    pub(super) faults: Vec<(Fault, u64)>,
    /// The mean time between faults.
    pub fault_gap: Duration,
    /// How long one may last.
    pub longest_fault: Duration,
    /// How many may be in force together.
    pub max_at_once: usize,
    /// The share of faults that wait for some message, and strike as it leaves.
    pub ambushes: f64,
    /// Nothing if only the real detector orders them.
    pub lags: Option<Pattern>,

    /// How many volumes the guests use.
    pub volumes: usize,
    /// The share of them that several gateways may open.
    pub shared: f64,
    /// The size of each.
    pub chunks: u64,
    /// How many blocks at the end of each chunk the guests use.
    pub window: u64,
    pub(super) shapes: Vec<(Shape, u64)>,
    /// The mean time between a guest's bursts.
    pub burst_gap: Duration,
    /// The most requests in one.
    pub longest_burst: u64,
    /// The share of bursts before which a guest hangs up or moves.
    pub churn: f64,

    /// What is done with snapshots, and how often. Empty in a seed that has none.
    pub(super) deeds: Vec<(Deed, u64)>,
    /// The mean time between orders about snapshots.
    pub deed_gap: Duration,
}

impl Mix {
    /// Each pool has as many nodes as the whole cluster would have had. In some, none is the default.
    pub fn add_pools(&mut self, mut dice: Dice) {
        let (each, (pools, unnamed)) =
            (self.spec.nodes, dice.pick(&[(2, 1), (2, 1), (2, 0), (3, 1)]));
        self.spec.pools = (unnamed..pools).map(|at| at * each..(at + 1) * each).collect();
        (self.spec.nodes, self.spec.scatters_volumes) = (pools * each, true);
    }

    /// Decides a run.
    pub fn draw(dice: &mut Dice) -> Self {
        let rooms = [(Room::Ample, 86), (Room::Full, 10), (Room::Tiny, 4)];
        let room = dice.weighted(&rooms).expect("they have weights");
        Self::with_room(dice, room)
    }

    /// Decides all but the room.
    pub fn with_room(dice: &mut Dice, room: Room) -> Self {
        let (tight, is_tiny) = (room != Room::Ample, room == Room::Tiny);
        let chunks = if is_tiny { dice.among(3..=8).exact::<u32>() } else { CHUNKS };
        let window = dice.pick(&[1, 1, 2, 2, 4, 4, 12, 80]);
        let round = dice.any_scale(seconds(1), seconds(16));
        let longest_burst = dice.pick(&[2, 4, 8, 24]);
        Self {
            spec: draw_spec(dice, chunks * segments_per_chunk(window)),
            room,
            rebuild_after: dice.pick(&[millis(100), seconds(1), seconds(3), seconds(300)]),
            rounds: if is_tiny { 1 } else { dice.pick(&[1, 1, 1, 2]) },
            round,
            faults: draw_faults(dice, tight),
            fault_gap: round / dice.pick(&[6, 12, 25, 50]),
            longest_fault: dice.pick(&[millis(300), seconds(2), seconds(8), seconds(16)]),
            max_at_once: dice.pick(&[1, 2, 2, 3, 3, 5, 8]),
            ambushes: dice.pick(&[0.0, 0.3, 0.7]),
            volumes: dice.pick(&[1, 1, 2, 3]),
            shared: dice.pick(&[0.0, 0.0, 0.5, 1.0]),
            chunks: dice.pick(if tight { &[4, 8, 12] } else { &[1, 2, 5] }),
            window,
            shapes: draw_shapes(dice),
            burst_gap: round / dice.pick(&[100, 300, 600]) * longest_burst.exact::<u32>() / 2,
            longest_burst,
            churn: dice.pick(&[0.0, 0.02, 0.2]),
            deeds: Vec::new(),
            deed_gap: round,
            lags: dice.chance(0.6).then(|| Pattern::draw(dice, round)),
        }
    }

    /// Makes room for takeovers: several gateways, and rounds that outlast a few leases.
    pub fn add_vms(&mut self, dice: &mut Dice) {
        let longer = dice.any_scale(seconds(10), seconds(40));
        (self.fault_gap, self.burst_gap) = (longer / dice.pick(&[6, 12, 25, 50]), longer / 20);
        self.round = longer;
        self.spec.gateways = self.spec.gateways.max(dice.pick(&[2, 3]));
        self.faults.retain(|(fault, _)| *fault != Fault::RotEverywhere);
    }

    /// Disks that are meant to have ample room are given enough for the layers too.
    pub fn add_snapshots(&mut self, dice: &mut Dice) {
        self.deeds = some_of(dice, &Deed::ALL);
        self.deeds.extend([(Deed::Create, 8), (Deed::Read, 6)]);
        self.deed_gap = self.round / dice.pick(&[15, 40, 100]);
        if self.room == Room::Ample {
            let segments = 4 * CHUNKS * segments_per_chunk(self.window);
            self.spec.disk_bytes = self.spec.store.disk_bytes_for(segments);
        }
    }
}

/// Guests use a window at the end of each chunk, and the first blocks of the next.
pub(super) fn segments_per_chunk(window: u64) -> u32 {
    window.div_ceil(SEGMENT_BLOCKS.into()).exact::<u32>() + 1
}

fn draw_spec(dice: &mut Dice, segments: u32) -> Spec {
    let latency = |dice: &mut Dice, least, most| {
        let mean = dice.any_scale(least, most);
        let usual = Latency { floor: mean / 4, spread: mean, ..Latency::default() };
        usual.with_spikes(dice.pick(&[0.0, 0.01]), mean * 20)
    };
    let service = latency(dice, micros(40), millis(5));
    let store = ballast_store::Config::tiny();
    let nodes = dice.pick(&[3, 4, 4, 5, 5, 6, 7]);
    let shape = Spec {
        seed: dice.any(),
        monitors: dice.pick(&[1, 3, 3, 3, 5]),
        nodes,
        gateways: dice.pick(&[1, 2, 2, 3]),
        racks: if nodes > 3 { dice.pick(&[0, 0, 0, 3, 4]) } else { 0 },
        max_copies_per_node: dice.pick(&[1, 2, 3, 4, 6, 8]),
        ..Spec::default()
    };
    // A spare draw, so that the seeds that once failed keep their clusters and their faults.
    dice.below(3);
    Spec {
        disk_bytes: store.disk_bytes_for(segments),
        sector_size: dice.pick(&[512, 4096]),
        store,
        max_retained_bytes: dice.pick(&[0, 16 << 10, 256 << 10, ROOMY, ROOMY, ROOMY]),
        always_names_stragglers: shape.seed.is_multiple_of(2),
        disk: DiskModel { read: service, write: service, ..DiskModel::default() },
        save: latency(dice, micros(100), millis(8)),
        link: latency(dice, micros(20), millis(2)),
        cpu: Cpu { wake: latency(dice, micros(5), micros(320)), each_input: micros(2) },
        datagrams: None,
        ..shape
    }
}

fn draw_faults(dice: &mut Dice, tight: bool) -> Vec<(Fault, u64)> {
    let outages = Outage::ALL.map(|(outage, weight)| (Fault::Outage(outage), weight));
    let mut faults = some_of(dice, &outages);
    if dice.chance(0.6) {
        faults.extend(some_of(dice, &Damage::ALL.map(|damage| (Fault::Damage(damage), 2))));
    }
    if dice.chance(0.7) {
        faults.extend(some_of(dice, &Chore::ALL.map(|chore| (Fault::Chore(chore), 2))));
    }
    if dice.chance(0.05) && !tight {
        faults.push((Fault::RotEverywhere, 6));
    }
    if faults.iter().any(|(fault, _)| matches!(fault, Fault::Damage(_))) {
        faults.retain(|(fault, _)| *fault != Fault::Chore(Chore::DeclareLost));
    }
    faults
}

fn draw_shapes(dice: &mut Dice) -> Vec<(Shape, u64)> {
    let mut shapes = some_of(dice, &Shape::ALL);
    shapes.extend([(Shape::ReadBlock, 8), (Shape::WriteBlock, dice.pick(&[1, 8]))]);
    shapes
}

pub(super) fn some_of<T: Clone>(dice: &mut Dice, all: &[(T, u64)]) -> Vec<(T, u64)> {
    let share = dice.pick(&[0.15, 0.3, 0.6, 1.0]);
    let mut chosen: Vec<_> = all.iter().filter(|_| dice.chance(share)).cloned().collect();
    chosen.iter_mut().for_each(|(_, weight)| *weight *= dice.among(1..=4));
    chosen
}
