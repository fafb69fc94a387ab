//! Finds the pairs that cannot talk though both can talk to the monitor.
//!
//! A cut is a complaint that goes on while the accused answers the monitor's inquiries. It is healed
//! when the complaints have stopped for a while, which doubles each time that it comes back.
//!
//! Moving primaries would add to the load of an overloaded machine, so a cut must outlast the
//! [strain](super::strain) at both its ends. A cold start has had no false alarms to go by yet, but shows as quarrels between
//! many unrelated pairs at once. In such an *uproar* every cut must last longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};

use super::World;
use super::liveness::Liveness;
use super::strain::{Place, Strain};
use crate::state::{Command, State};

/// A complaint that is not repeated within this long is over.
const REPEAT: Duration = Duration::from_millis(400);
/// This many quarrels with no party in common make an uproar, which lasts this long after them. It
/// takes one more for each `NODES_TO_A_QUARREL`, since in a large fleet there are always some.
const UPROAR: (usize, Duration) = (3, Duration::from_secs(2));
const NODES_TO_A_QUARREL: usize = 50;
const LONGEST_PROOF: Duration = Duration::from_secs(12);
/// A cut is looked for on every link, so it must outlast the unluckiest: this many times the strain.
const UNLUCKIEST: u32 = 4;
/// How long a [hotspot](Cuts::hotspots) is given to show whether its silences end by themselves.
const PROOF_IN_HOTSPOT: Duration = Duration::from_millis(1500);
/// More accusers of one node would add work, and no knowledge. They are heard as places fall free.
const MOST_ACCUSERS: usize = 8;
/// Cuts are made and healed in batches, which are this much further apart for each one that stands.
const REST_FOR_EACH_CUT: Duration = Duration::from_millis(5);
const FIRST_HOLD: Duration = Duration::from_secs(3);
const MOST_DOUBLINGS: u32 = 6;
/// How long a pair's past cuts count against it.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Cuts {
    /// By accused, then accuser.
    quarrels: BTreeMap<NodeId, BTreeMap<Peer, Quarrel>>,
    past: BTreeMap<(Peer, NodeId), Past>,
    uproar_until: Time,
    /// The most nodes that have been accused at once in this uproar.
    uproar_size: u32,
    last_batch: Time,
}

struct Quarrel {
    last_complaint: Time,
    /// When the accused first answered the monitor.
    answered: Option<Time>,
    /// For how long the complaints had gone on after that, when it last answered.
    lasted: Duration,
}

#[derive(Default)]
struct Past {
    last_complaint: Time,
    times_healed: u32,
}

impl Cuts {
    /// Says whether the complaint is explained by a cut that is already known.
    pub fn hear_complaint(&mut self, world: &World, from: Peer, to: NodeId) -> bool {
        let now = world.now;
        if world.state.cuts.contains(&(from, to)) {
            self.past.entry((from, to)).or_default().last_complaint = now;
            return true;
        }
        let fresh = Quarrel { last_complaint: now, answered: None, lasted: Duration::ZERO };
        let quarrels = self.quarrels.entry(to).or_default();
        if quarrels.len() < MOST_ACCUSERS || quarrels.contains_key(&from) {
            quarrels.entry(from).or_insert(fresh).last_complaint = now;
        }
        false
    }

    /// Says whether the complaint had yet to be taken for a cut.
    pub fn hear_retraction(&mut self, world: &World, from: Peer, to: NodeId) -> bool {
        self.quarrels.get_mut(&to).map(|quarrels| quarrels.remove(&from));
        !world.state.cuts.contains(&(from, to))
    }

    /// An accused node has answered an inquiry.
    pub fn hear_answer(&mut self, now: Time, node: NodeId) {
        for quarrel in self.quarrels.get_mut(&node).into_iter().flat_map(BTreeMap::values_mut) {
            let answered = *quarrel.answered.get_or_insert(now);
            quarrel.lasted = quarrel.last_complaint - answered;
        }
    }

    /// How many nodes the present uproar involves, if there is one.
    pub fn uproar(&self, now: Time) -> Option<u32> {
        (now < self.uproar_until).then_some(self.uproar_size)
    }

    /// Only those whose accused has shown itself alive count: many nodes may really die at once.
    fn has_unrelated_quarrels(&self, count: usize, counts: impl Fn(Peer) -> bool) -> bool {
        let mut parties = BTreeSet::new();
        self.quarrels.iter().filter(|(to, _)| counts(Peer::Node(**to))).any(|(&to, quarrels)| {
            let mut accusers =
                quarrels.iter().filter(|(from, it)| it.answered.is_some() && counts(**from));
            if !parties.contains(&Peer::Node(to))
                && let Some((&from, _)) = accusers.find(|(from, _)| !parties.contains(*from))
            {
                parties.extend([from, Peer::Node(to)]);
            }
            parties.len() >= 2 * count
        })
    }

    /// The domains in which several nodes are at odds with several other places. That is how
    /// overload begins, before any complaint has been withdrawn.
    fn hotspots(&self, state: &State) -> BTreeSet<Place> {
        let mut at_odds = BTreeMap::<Place, (BTreeSet<NodeId>, BTreeSet<Place>)>::new();
        for (&to, quarrels) in &self.quarrels {
            for (&from, _) in quarrels.iter().filter(|(_, quarrel)| quarrel.answered.is_some()) {
                for (end, other) in [(from, Peer::Node(to)), (Peer::Node(to), from)] {
                    let Peer::Node(node) = end else { continue };
                    let (nodes, others) = at_odds.entry(Place::of(state, end)).or_default();
                    nodes.insert(node);
                    others.insert(Place::of(state, other));
                }
            }
        }
        at_odds.retain(|_, (nodes, others)| nodes.len() > 1 && others.len() > 1);
        at_odds.into_keys().collect()
    }

    /// A leader that `is_behind` has yet to read the latest complaints and retractions, so it waits.
    pub fn decide(
        &mut self,
        world: &World,
        liveness: &Liveness,
        is_behind: bool,
        commands: &mut Vec<Command>,
    ) {
        let (now, before) = (world.now, commands.len());
        self.watch_for_uproar(world, liveness.strain());
        let rest = (REST_FOR_EACH_CUT * world.state.cuts.len() as u32).min(FIRST_HOLD);
        if !is_behind && now - self.last_batch >= rest {
            self.heal(world, commands);
            self.prove(world, liveness, commands);
        }
        if commands.len() > before {
            self.last_batch = now;
        }
        self.quarrels.retain(|_, quarrels| {
            quarrels.retain(|_, quarrel| now - quarrel.last_complaint < REPEAT);
            !quarrels.is_empty()
        });
    }

    fn watch_for_uproar(&mut self, world: &World, strain: &Strain) {
        let count = UPROAR.0 + world.state.nodes.len() / NODES_TO_A_QUARREL;
        // A few strained machines explain their own quarrels.
        let counts =
            |peer| strain.is_widespread() || strain.at(Place::of(world.state, peer)).is_zero();
        if self.has_unrelated_quarrels(count, counts) {
            self.uproar_size = self.uproar(world.now).unwrap_or(0).max(self.quarrels.len() as u32);
            self.uproar_until = world.now + UPROAR.1;
        }
    }

    fn heal(&mut self, world: &World, commands: &mut Vec<Command>) {
        for &(from, to) in &world.state.cuts {
            let past = self.past.entry((from, to)).or_default();
            if world.now - past.last_complaint >= FIRST_HOLD * (1 << past.times_healed) {
                past.times_healed = (past.times_healed + 1).min(MOST_DOUBLINGS);
                commands.push(Command::Cut { from, to, healed: true });
            }
        }
        self.past.retain(|_, past| world.now - past.last_complaint < MEMORY);
    }

    fn prove(&mut self, world: &World, liveness: &Liveness, commands: &mut Vec<Command>) {
        let proof = self.uproar(world.now).map_or(liveness.patience() * 2 / 3, |_| LONGEST_PROOF);
        if self.quarrels.values().flat_map(BTreeMap::values).all(|it| it.lasted < proof) {
            return;
        }
        let hotspots = self.hotspots(world.state);
        let excused = |peer| {
            let place = Place::of(world.state, peer);
            let least = PROOF_IN_HOTSPOT * hotspots.contains(&place).into();
            (liveness.strain().at(place) * UNLUCKIEST).clamp(least, LONGEST_PROOF)
        };
        for (&to, quarrels) in &mut self.quarrels {
            let is_proven = |&from: &Peer, quarrel: &mut Quarrel| {
                quarrel.lasted >= proof && quarrel.lasted >= excused(from).max(excused(to.into()))
            };
            for (from, _) in quarrels.extract_if(.., is_proven) {
                self.past.entry((from, to)).or_default().last_complaint = world.now;
                commands.push(Command::Cut { from, to, healed: false });
            }
        }
    }
}
