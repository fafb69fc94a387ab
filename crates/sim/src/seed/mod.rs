//! One number decides a whole run: the cluster, the workload, which faults are in play, and when.
//!
//! A run is one or two rounds. In each, faults strike while guests work; then everything is put
//! right, and the cluster must answer every request and converge.

mod damage;
mod dismantle;
mod flaws;
mod floods;
mod heal;
mod lags;
mod last_copy;
mod losses;
mod mix;
mod nemesis;
mod operator;
mod outage;
mod padding;
mod restore;
mod search;
mod shipped;
mod threads;
mod upgrade;
mod vms;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::Time;
use ballast_monitor::admin::{Order, Setting};

use crate::world::{Cluster, Dice, Forger, Notice, Program, Trace};
use floods::Flood;
pub use mix::{Mix, Room};
use nemesis::Nemesis;
pub use search::{Failure, Summary, search};
use upgrade::Upgrade;
use vms::Vms;
use workload::Workload;

/// The share of seeds in which a neighbour floods.
const FLOODED: f64 = 0.2;
/// The share of the seeds over the real transport in which processes restart at new addresses.
const RENUMBERED: f64 = 0.5;
/// The share of them in which the links between switches have faults.
const FLAWED: f64 = 0.5;
/// The share of the seeds with ample room, and no nodes lost for good, that end with a last copy.
const WITH_LAST_COPY: f64 = 0.5;

/// What a run that passed did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The same for the same seed and code.
    pub digest: u64,
    /// How much simulated time it took.
    pub simulated: Duration,
    /// How many requests the guests made.
    pub requests: usize,
    /// How many times a group's acting set changed.
    pub acting_changes: u64,
    /// How often each fault struck, and each kind of message was sent.
    pub reached: BTreeMap<String, u64>,
}

/// This seed and all higher ones run the real transport: see [`Spec::datagrams`](crate::world::Spec).
pub const FIRST_DATAGRAM_SEED: u64 = 1_000_000_000_000;

/// Seeds come in runs of this many, and those of every second run take snapshots and make clones.
pub const FIRST_SNAPSHOT_SEED: u64 = FIRST_DATAGRAM_SEED / 2;

/// From here to [`FIRST_SNAPSHOT_SEED`], seeds have a real cluster's limits, and small disks.
pub const FIRST_SHIPPED_SEED: u64 = FIRST_SNAPSHOT_SEED / 2;

/// From here to [`FIRST_SHIPPED_SEED`], and as far into each later run of seeds, every cluster is full
/// or tiny, and keeps its reserve for second copies.
pub const FIRST_RESERVE_SEED: u64 = FIRST_SHIPPED_SEED / 2;

/// From here to [`FIRST_RESERVE_SEED`], and as far into each later run of seeds, VMs are replaced and
/// keep coming back.
pub const FIRST_VM_SEED: u64 = FIRST_RESERVE_SEED / 2;

/// Those from here on also have two lanes, reloads, clients on TCP, and more deeds.
pub const FIRST_VARIED_VM_SEED: u64 = FIRST_VM_SEED + 1_000_000_000;

/// In those from here on, each round ends with a restore of the monitors.
pub const FIRST_RESTORE_SEED: u64 = FIRST_VM_SEED + 10_000_000_000;

/// From here to [`FIRST_VM_SEED`], and as far into each later run of seeds, the nodes of a rack are one
/// process, and volumes keep changing lanes.
pub const FIRST_CREW_SEED: u64 = FIRST_VM_SEED / 2;

/// This seed plus a lower one is that seed's run, with ample room, and with a rolling upgrade.
pub const FIRST_UPGRADE_SEED: u64 = 1000 * FIRST_DATAGRAM_SEED;

/// This seed plus one that is below the upgrades' is that seed's mix, in a cluster of two or three pools.
pub const FIRST_POOL_SEED: u64 = FIRST_UPGRADE_SEED / 2;

/// Panics if the seed breaks an invariant.
pub fn run(seed: u64, mut trace: Trace) -> Report {
    let mut upgrade = (seed >= FIRST_UPGRADE_SEED).then(|| Upgrade::new(Dice::new(seed)));
    let seed = seed % FIRST_UPGRADE_SEED;
    let pool_dice = (seed >= FIRST_POOL_SEED).then(|| Dice::new(seed));
    let seed = seed % FIRST_POOL_SEED;
    let mut dice = Dice::new(seed);
    if (FIRST_SHIPPED_SEED..FIRST_SNAPSHOT_SEED).contains(&seed) {
        return report(&shipped::run(dice, trace), std::iter::empty());
    }
    let keeps_room =
        (FIRST_RESERVE_SEED..FIRST_SHIPPED_SEED).contains(&(seed % FIRST_SNAPSHOT_SEED));
    let has_vms = upgrade.is_none()
        && (FIRST_VM_SEED..FIRST_RESERVE_SEED).contains(&(seed % FIRST_SNAPSHOT_SEED));
    let has_crews = upgrade.is_none()
        && (FIRST_CREW_SEED..FIRST_VM_SEED).contains(&(seed % FIRST_SNAPSHOT_SEED));
    let mut mix = if upgrade.is_some() {
        Mix { rounds: upgrade::ROUNDS, ..Mix::with_room(&mut dice, Room::Ample) }
    } else if has_vms {
        let mut mix = Mix::with_room(&mut dice, Room::Ample);
        mix.add_vms(&mut dice);
        mix
    } else if has_crews {
        threads::draw_mix(&mut dice)
    } else if keeps_room {
        let room = dice.pick(&[Room::Full, Room::Full, Room::Tiny]);
        Mix::with_room(&mut dice, room)
    } else {
        Mix::draw(&mut dice)
    };
    if seed >= FIRST_DATAGRAM_SEED {
        mix.spec.datagrams = Some(dice.pick(&[1472, 8972, ballast_transport::MAX_DATAGRAM]));
    }
    if seed / FIRST_SNAPSHOT_SEED % 2 == 1 {
        mix.add_snapshots(&mut dice);
    }
    let has_restores = has_vms && seed % FIRST_SNAPSHOT_SEED >= FIRST_RESTORE_SEED;
    if has_restores {
        restore::leave_out_removals(&mut mix);
    }
    pool_dice.into_iter().for_each(|dice| mix.add_pools(dice));
    trace.note(Time(0), format_args!("{mix:?}"));
    let program = if upgrade.is_some() { Program::Previous } else { Program::This };
    let mut cluster = Cluster::running(program, mix.spec.clone(), trace);
    cluster.settle();
    if mix.room == Room::Ample && mix.spec.max_retained_bytes == mix::ROOMY {
        cluster.expect_cheap_returns();
    }
    if mix.room != Room::Ample && !keeps_room {
        // Or few of these clusters would ever have a disk that is really full.
        cluster.order(Order::Set(Setting::KeepRoom(false)));
    }
    if mix.room == Room::Full {
        padding::fill(&mut cluster, &mix, &mut dice);
    }
    let mut workload = Workload::new(&mut cluster, &mix, dice.fork());
    let mut nemesis = Nemesis::new(&mut cluster, &mix, dice.fork());
    let mut flood_dice = Dice::new(!seed);
    let has_floods = mix.room == Room::Ample && flood_dice.chance(FLOODED);
    let mut address_dice = Dice::new(seed.reverse_bits());
    if mix.spec.datagrams.is_some() && address_dice.chance(RENUMBERED) {
        cluster.renumber_at_restarts(address_dice);
    }
    let mut flaw_dice = Dice::new(seed.swap_bytes());
    let has_flaws = mix.spec.datagrams.is_some() && flaw_dice.chance(FLAWED);
    let mut vm_deeds = BTreeSet::new();
    let is_varied = has_vms && seed % FIRST_SNAPSHOT_SEED >= FIRST_VARIED_VM_SEED;
    if is_varied {
        cluster.add_second_lanes();
    }
    if has_crews {
        cluster.add_second_threads();
        workload.mover = Some(threads::Mover::new(&mix, dice.fork()));
    }
    for round in 0..mix.rounds {
        if has_crews {
            threads::form_crews(&mut cluster);
        }
        workload.vms = has_vms.then(|| Vms::new(&mut cluster, dice.fork(), round));
        workload.vms.iter_mut().filter(|_| is_varied).for_each(Vms::vary);
        let flood = has_floods.then(|| Flood::new(&mut cluster, &mix, flood_dice.fork(), round));
        if has_restores {
            workload.vms.iter_mut().for_each(Vms::keep_volume);
            workload.backup = Some(restore::Backup::take(&mut cluster, &workload, dice.fork()));
        }
        upgrade.iter_mut().for_each(|it| it.begin_round(&cluster, round, mix.round));
        if has_flaws {
            flaws::plan(&mut cluster, mix.round, &mut flaw_dice);
        }
        storm(&mut cluster, &mut workload, &mut nemesis, flood, upgrade.as_mut(), mix.round);
        let heal = if mix.room == Room::Tiny { heal::heal_as_far_as_it_fits } else { heal::heal };
        heal(&mut cluster, &mut workload, &mut nemesis);
        vm_deeds.extend(workload.vms.take().into_iter().flat_map(|vms| vms.reached));
        upgrade.iter_mut().for_each(|it| it.end_round(&mut cluster, round));
    }
    cluster.history.check();
    if has_crews {
        // What follows counts each node that it loses.
        Vec::from_iter(cluster.nodes()).into_iter().for_each(|it| cluster.form_crew(&[it]));
    }
    if mix.room != Room::Tiny && dice.chance(0.2) {
        losses::lose_two_nodes(&mut cluster, &mut dice);
    } else if mix.room == Room::Ample && dice.chance(WITH_LAST_COPY) {
        last_copy::outlive_rot(&mut cluster, dice.fork());
    }

    let faults = nemesis.struck.iter().map(|(fault, count)| (format!("fault {fault:?}"), *count));
    let lags = (nemesis.lags.count > 0).then(|| ("fault Lag".to_owned(), nemesis.lags.count));
    let floods = has_floods.then(|| ("fault Flood".to_owned(), 1));
    let moves = cluster.has_renumbered().then(|| ("fault NewAddress".to_owned(), 1));
    let flaws = (cluster.network.fabric.harmed > 0).then(|| ("fault Flaw".to_owned(), 1));
    let faults = faults.chain(flaws);
    let deeds = workload.archive.done.iter().map(|deed| (format!("deed {deed:?}"), 1));
    let deeds = deeds.chain(vm_deeds.into_iter().map(|deed| (format!("vm {deed}"), 1)));
    let journeys = workload.mover.iter().flat_map(|it| &it.reached);
    let deeds = deeds.chain(journeys.map(|(it, count)| (format!("lanes {it}"), *count)));
    let steps = upgrade.iter().flat_map(|it| &it.reached).map(|it| (format!("upgrade {it}"), 1));
    report(&cluster, faults.chain(deeds).chain(steps).chain(lags).chain(floods).chain(moves))
}

fn report(cluster: &Cluster, reached: impl Iterator<Item = (String, u64)>) -> Report {
    let kinds = cluster.traffic.by_kind.iter();
    let messages = kinds.map(|(kind, tally)| (format!("message {kind}"), tally.messages));
    let (readmitted, refused) = cluster.returns_of_lost_guests();
    let guests = [("guest Readmitted", readmitted), ("guest Barred", refused)].into_iter();
    let guests = guests.filter(|(_, count)| *count > 0).map(|(it, count)| (it.to_owned(), count));
    Report {
        digest: cluster.trace.digest(),
        simulated: cluster.now() - Time(0),
        requests: cluster.history.requests().len(),
        acting_changes: cluster.ledger.acting_changes,
        reached: reached.chain(messages).chain(guests).collect(),
    }
}

/// One round of the seed's faults, with lies among its messages. Nothing is promised of the answers.
pub fn run_forged(seed: u64, forger: Forger) {
    let mut dice = Dice::new(seed);
    let mix = Mix::draw(&mut dice);
    let mut cluster = Cluster::serving(mix.spec.clone());
    let mut workload = Workload::new(&mut cluster, &mix, dice.fork());
    let mut nemesis = Nemesis::new(&mut cluster, &mix, dice.fork());
    cluster.forger = Some(forger);
    storm(&mut cluster, &mut workload, &mut nemesis, None, None, mix.round);
}

fn storm(
    cluster: &mut Cluster,
    workload: &mut Workload,
    nemesis: &mut Nemesis,
    mut flood: Option<Flood>,
    mut upgrade: Option<&mut Upgrade>,
    length: Duration,
) {
    let end = cluster.now() + length;
    nemesis.begin_round(cluster);
    while cluster.now() < end {
        let due = flood.as_ref().map_or(end, |flood| flood.next_due().min(end));
        let due = upgrade.as_ref().map_or(due, |upgrade| upgrade.next_due().min(due));
        match cluster.step(workload.next_due().min(nemesis.next_due()).min(due)) {
            Some(Notice::Sent { from, to }) => nemesis.spring(cluster, workload, from, to),
            Some(Notice::Answered(number)) => workload.answered(cluster, number),
            Some(Notice::Connection(connection)) => workload.changed(cluster, connection),
            None => {
                nemesis.act(cluster, workload);
                upgrade.iter_mut().for_each(|upgrade| upgrade.act(cluster));
                workload.act(cluster);
                flood.iter_mut().for_each(|flood| flood.act(cluster));
            }
        }
    }
}
