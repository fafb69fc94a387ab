//! Decides when faults strike, whom, and for how long.
//!
//! Guests send a burst just before each fault and just after its end, so that few requests are
//! spent on a cluster at peace. An *ambush* waits for a message of some kind, and strikes its
//! sender or receiver while it is on the wire: that reaches the short windows inside peering,
//! promotion and catch-up, which a fault at a random time would nearly always miss.

use std::collections::BTreeMap;

use ballast_map::{ChunkKey, NodeId, Peer, Time};

use super::damage::{Damage, Saboteur, TwoImages, rot_everywhere};
use super::lags::Lags;
use super::operator::{Chore, Operator};
use super::outage::{Outage, Remedy};
use super::workload::Workload;
use super::{Mix, Room};
use crate::world::{Agenda, Cluster, Dice, Route, micros, millis};

/// The messages that mark a protocol's delicate moments.
pub(super) const DELICATE: [&str; 20] = [
    "Report",
    "Pull",
    "Pulled",
    "Adopt",
    "Learn",
    "Append",
    "Ack",
    "Written",
    "Promote",
    "Steps",
    "AskChunks",
    "AskSums",
    "AskData",
    "Answer",
    "Confirm",
    "Confirmed",
    "Fence",
    "Release",
    "Attached",
    "Welcome",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fault {
    Outage(Outage),
    Damage(Damage),
    Chore(Chore),
    RotEverywhere,
    /// Only ever at the start of a round.
    TwoOldDisks,
}

enum Plan {
    Choose,
    Strike,
    Remedy(Remedy),
    Audit,
    ImageTwo,
    RollBackTwo(Box<TwoImages>),
}

pub(super) struct Nemesis {
    pub struck: BTreeMap<Fault, u64>,
    pub saboteur: Saboteur,
    pub operator: Operator,
    pub lags: Lags,
    mix: Mix,
    dice: Dice,
    plans: Agenda<Plan>,
    /// The faults that have yet to end.
    in_force: usize,
}

impl Nemesis {
    pub fn new(cluster: &mut Cluster, mix: &Mix, mut dice: Dice) -> Self {
        Self {
            struck: BTreeMap::new(),
            saboteur: Saboteur::new(dice.fork()),
            operator: Operator::new(cluster, mix, dice.fork()),
            lags: Lags::new(mix.lags, dice.fork()),
            mix: mix.clone(),
            dice,
            plans: Agenda::default(),
            in_force: 0,
        }
    }

    pub fn begin_round(&mut self, cluster: &mut Cluster) {
        self.saboteur.choose_victims(cluster);
        let has_old_disks =
            self.mix.faults.iter().any(|it| it.0 == Fault::Damage(Damage::SlightlyOldDisk));
        let opens_with_two = has_old_disks && self.mix.room == Room::Ample && self.dice.chance(0.5);
        let first = if opens_with_two { Plan::ImageTwo } else { Plan::Choose };
        self.plans.add(cluster.now() + self.dice.up_to(self.mix.fault_gap), first);
        for _ in 0..3 {
            self.plans.add(cluster.now() + self.dice.up_to(self.mix.round), Plan::Audit);
        }
    }

    /// Ends every fault that is still in force.
    pub fn end_round(&mut self, cluster: &mut Cluster) {
        while let Some((_, plan)) = self.plans.pop(Time::NEVER) {
            if let Plan::Remedy(remedy) = plan {
                remedy.apply(cluster);
            }
        }
        self.in_force = 0;
        self.lags.end_round(cluster);
    }

    pub fn next_due(&self) -> Time {
        self.plans.next_due().min(self.lags.next_due())
    }

    pub fn act(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        self.lags.act(cluster, workload);
        while let Some((_, plan)) = self.plans.pop(cluster.now()) {
            match plan {
                Plan::Choose => self.choose(cluster, workload),
                Plan::Strike => {
                    let (one, other) = (self.anyone(cluster), self.anyone(cluster));
                    self.strike(cluster, workload, one, other);
                    if self.dice.chance(0.25) {
                        self.strike(cluster, workload, other, one);
                    }
                }
                Plan::Remedy(remedy) => {
                    self.in_force -= 1;
                    remedy.apply(cluster);
                    workload.burst(cluster);
                }
                Plan::ImageTwo => {
                    let images = self.saboteur.image_two(cluster).map(Box::new);
                    workload.burst(cluster);
                    let later = cluster.now() + self.dice.any_scale(millis(1), millis(256));
                    self.plans.add(later, images.map_or(Plan::Choose, Plan::RollBackTwo));
                }
                Plan::RollBackTwo(images) => self.roll_back_two(cluster, *images),
                Plan::Audit => {
                    let node = self.dice.pick_from(cluster.nodes()).expect("there are nodes");
                    cluster.audit(node);
                }
            }
        }
    }

    /// The message that an ambush waited for has left.
    pub fn spring(&mut self, cluster: &mut Cluster, workload: &mut Workload, from: Peer, to: Peer) {
        if let (Peer::Node(node), true) = (from, self.dice.chance(0.2)) {
            cluster.audit(node);
        }
        workload.burst(cluster);
        let (one, other) = self.dice.pick(&[(from, to), (to, from)]);
        let one = if self.dice.chance(0.2) { self.anyone(cluster) } else { one };
        self.strike(cluster, workload, one, other);
        if self.dice.chance(self.mix.ambushes / 2.0) {
            self.lay_ambush(cluster);
        }
    }

    fn choose(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        // Not before, since two disks may go back only while every group has three copies.
        self.lags.begin(cluster.now());
        self.plans.add(cluster.now() + self.dice.exponential(self.mix.fault_gap), Plan::Choose);
        if self.dice.chance(self.mix.ambushes) {
            self.lay_ambush(cluster);
        } else {
            workload.burst(cluster);
            let round_trip = 4 * (self.mix.spec.link.spread + self.mix.spec.disk.write.spread);
            self.plans
                .add(cluster.now() + self.dice.any_scale(micros(10), round_trip), Plan::Strike);
        }
    }

    /// No other fault has struck yet, so each group's third member has all that the two forget.
    fn roll_back_two(&mut self, cluster: &mut Cluster, images: TwoImages) {
        if let Some(remedy) = self.saboteur.roll_back_two(cluster, images) {
            *self.struck.entry(Fault::TwoOldDisks).or_default() += 1;
            self.plans.add(cluster.now() + self.dice.up_to(self.mix.round), Plan::Remedy(remedy));
            self.in_force += 1;
        }
        self.plans.add(cluster.now() + self.dice.up_to(self.mix.fault_gap), Plan::Choose);
    }

    fn lay_ambush(&mut self, cluster: &mut Cluster) {
        cluster.watch(Route::default().only(self.dice.pick(&DELICATE)));
    }

    fn strike(&mut self, cluster: &mut Cluster, workload: &mut Workload, one: Peer, other: Peer) {
        let Some(fault) = self.dice.weighted(&self.mix.faults) else { return };
        if self.in_force >= self.mix.max_at_once {
            return;
        }
        *self.struck.entry(fault).or_default() += 1;
        let remedy = match fault {
            Fault::Outage(outage) => outage.inflict(cluster, one, other, &mut self.dice),
            Fault::Damage(damage) => self.saboteur.inflict(cluster, damage),
            Fault::RotEverywhere => {
                rot_everywhere(cluster, &mut self.dice);
                None
            }
            Fault::TwoOldDisks => None,
            Fault::Chore(chore) => {
                self.operator.perform(cluster, workload, chore);
                None
            }
        };
        if let Some(remedy) = remedy {
            // Some must be too short for anyone to notice, but most should outlast a timeout.
            let shortest = self.dice.pick(&[micros(200), millis(100), self.mix.longest_fault / 2]);
            let lasts = match remedy {
                Remedy::RollBack(..) => self.dice.any_scale(millis(1), millis(256)),
                _ => self.dice.any_scale(shortest, self.mix.longest_fault),
            };
            self.plans.add(cluster.now() + lasts, Plan::Remedy(remedy));
            self.in_force += 1;
        }
    }

    fn anyone(&mut self, cluster: &Cluster) -> Peer {
        let (role, busy) = (self.dice.below(10), busy_members(cluster, &mut self.dice));
        let fits = |peer: &Peer| match peer {
            Peer::Node(id) => role < 2 || role < 6 && busy.contains(id),
            Peer::Gateway(_) => role == 6 || role == 7,
            Peer::Monitor(id) => {
                role == 8 || role == 9 && cluster.leader().is_none_or(|it| it == *id)
            }
        };
        self.dice.pick_from(cluster.peers().filter(fits)).expect("each role has a process")
    }
}

/// The members and learners of some group that has been written to, or at first of any.
pub(super) fn busy_members(cluster: &Cluster, dice: &mut Dice) -> Vec<NodeId> {
    let key: Option<ChunkKey> = dice.pick_from(cluster.ledger.written_chunks());
    let (map, first) = (cluster.map(), cluster.map().groups.iter().next());
    let group = key.map_or(first, |key| map.group(map.group_of(key))).expect("there are groups");
    group.acting.iter().copied().chain(group.learners.iter().map(|it| it.node)).collect()
}
