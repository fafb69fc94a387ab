//! Finds the pairs that cannot talk though both can talk to the monitor.
//!
//! A cut is a complaint that goes on while the accused answers the monitor's inquiries. It is healed
//! when the complaints have stopped for a while, which doubles each time that it comes back.
//!
//! Moving primaries would add to the load of an overloaded machine, so a cut must outlast the
//! [strain](super::strain) at both its ends. A cold start has had no false alarms to go by yet, but shows as suspicions between
//! many unrelated pairs at once. In such a *storm* every cut must last longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Peer, Time};

use super::liveness::Liveness;
use super::strain::{Place, Strain};
use crate::leader::World;
use crate::state::{Command, State};

/// A complaint that is not repeated within this long is over.
const REPEAT: Duration = Duration::from_millis(400);
/// This many suspicions with no party in common make a storm, which lasts this long after them. It
/// takes one more for each `NODES_PER_SUSPICION`, since in a large fleet there are always some.
const STORM: (usize, Duration) = (3, Duration::from_secs(2));
const NODES_PER_SUSPICION: usize = 50;
const MAX_PROOF: Duration = Duration::from_secs(12);
/// A cut is looked for on every link, so it must outlast the unluckiest: this many times the strain.
const UNLUCKIEST: u32 = 4;
/// How long a [hotspot](Cuts::hotspots) is given to show whether its silences end by themselves.
const PROOF_IN_HOTSPOT: Duration = Duration::from_millis(1500);
/// More accusers of one node would add work, and no knowledge. They are heard as places fall free.
const MAX_ACCUSERS: usize = 8;
/// Cuts are made and healed in batches, which are this much further apart for each one that stands.
const REST_FOR_EACH_CUT: Duration = Duration::from_millis(5);
const FIRST_HOLD: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 6;
/// How long a pair's past cuts count against it.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Cuts {
    /// By accused, then accuser.
    suspicions: BTreeMap<NodeId, BTreeMap<Peer, Suspicion>>,
    past: BTreeMap<(Peer, NodeId), Past>,
    storm_until: Time,
    /// The most nodes that have been accused at once in this storm.
    storm_size: u32,
    last_batch: Time,
}

struct Suspicion {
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
        let fresh = Suspicion { last_complaint: now, answered: None, lasted: Duration::ZERO };
        let suspicions = self.suspicions.entry(to).or_default();
        if suspicions.len() < MAX_ACCUSERS || suspicions.contains_key(&from) {
            suspicions.entry(from).or_insert(fresh).last_complaint = now;
        }
        false
    }

    /// Says whether the complaint had yet to be taken for a cut.
    pub fn hear_retraction(&mut self, world: &World, from: Peer, to: NodeId) -> bool {
        self.suspicions.get_mut(&to).map(|suspicions| suspicions.remove(&from));
        !world.state.cuts.contains(&(from, to))
    }

    /// An accused node has answered an inquiry.
    pub fn hear_answer(&mut self, now: Time, node: NodeId) {
        for suspicion in self.suspicions.get_mut(&node).into_iter().flat_map(BTreeMap::values_mut) {
            let answered = *suspicion.answered.get_or_insert(now);
            suspicion.lasted = suspicion.last_complaint - answered;
        }
    }

    /// How many nodes the present storm involves, if there is one.
    pub fn storm(&self, now: Time) -> Option<u32> {
        (now < self.storm_until).then_some(self.storm_size)
    }

    /// Only those whose accused has shown itself alive count: many nodes may really die at once.
    fn has_unrelated_suspicions(&self, count: usize, counts: impl Fn(Peer) -> bool) -> bool {
        let mut parties = BTreeSet::new();
        self.suspicions.iter().filter(|(to, _)| counts(Peer::Node(**to))).any(
            |(&to, suspicions)| {
                let mut accusers =
                    suspicions.iter().filter(|(from, it)| it.answered.is_some() && counts(**from));
                if !parties.contains(&Peer::Node(to))
                    && let Some((&from, _)) = accusers.find(|(from, _)| !parties.contains(*from))
                {
                    parties.extend([from, Peer::Node(to)]);
                }
                parties.len() >= 2 * count
            },
        )
    }

    /// The domains in which several nodes are at odds with several other places. That is how
    /// overload begins, before any complaint has been withdrawn.
    fn hotspots(&self, state: &State) -> BTreeSet<Place> {
        let mut at_odds = BTreeMap::<Place, (BTreeSet<NodeId>, BTreeSet<Place>)>::new();
        for (&to, suspicions) in &self.suspicions {
            for (&from, _) in
                suspicions.iter().filter(|(_, suspicion)| suspicion.answered.is_some())
            {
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
        self.watch_for_storm(world, liveness.strain());
        let rest = (REST_FOR_EACH_CUT * world.state.cuts.len().clamped::<u32>()).min(FIRST_HOLD);
        if !is_behind && now - self.last_batch >= rest {
            self.heal(world, commands);
            self.prove(world, liveness, commands);
        }
        if commands.len() > before {
            self.last_batch = now;
        }
        self.suspicions.retain(|_, suspicions| {
            suspicions.retain(|_, suspicion| now - suspicion.last_complaint < REPEAT);
            !suspicions.is_empty()
        });
    }

    fn watch_for_storm(&mut self, world: &World, strain: &Strain) {
        let count = STORM.0 + world.state.nodes.len() / NODES_PER_SUSPICION;
        // A few strained machines explain their own suspicions.
        let counts =
            |peer| strain.is_widespread() || strain.at(Place::of(world.state, peer)).is_zero();
        if self.has_unrelated_suspicions(count, counts) {
            self.storm_size =
                self.storm(world.now).unwrap_or(0).max(self.suspicions.len().clamped::<u32>());
            self.storm_until = world.now + STORM.1;
        }
    }

    fn heal(&mut self, world: &World, commands: &mut Vec<Command>) {
        for &(from, to) in &world.state.cuts {
            let past = self.past.entry((from, to)).or_default();
            if world.now - past.last_complaint >= FIRST_HOLD * (1 << past.times_healed) {
                past.times_healed = (past.times_healed + 1).min(MAX_DOUBLINGS);
                commands.push(Command::Cut { from, to, healed: true });
            }
        }
        self.past.retain(|_, past| world.now - past.last_complaint < MEMORY);
    }

    fn prove(&mut self, world: &World, liveness: &Liveness, commands: &mut Vec<Command>) {
        let proof = self.storm(world.now).map_or(liveness.patience() * 2 / 3, |_| MAX_PROOF);
        if self.suspicions.values().flat_map(BTreeMap::values).all(|it| it.lasted < proof) {
            return;
        }
        let hotspots = self.hotspots(world.state);
        let excused = |peer| {
            let place = Place::of(world.state, peer);
            let least = PROOF_IN_HOTSPOT * hotspots.contains(&place).into();
            (liveness.strain().at(place) * UNLUCKIEST).clamp(least, MAX_PROOF)
        };
        for (&to, suspicions) in &mut self.suspicions {
            let is_proven = |&from: &Peer, suspicion: &mut Suspicion| {
                suspicion.lasted >= proof
                    && suspicion.lasted >= excused(from).max(excused(to.into()))
            };
            for (from, _) in suspicions.extract_if(.., is_proven) {
                self.past.entry((from, to)).or_default().last_complaint = world.now;
                commands.push(Command::Cut { from, to, healed: false });
            }
        }
    }
}
