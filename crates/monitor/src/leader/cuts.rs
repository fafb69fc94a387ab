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
use super::strain::Place;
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
        self.quarrels.entry(to).or_default().entry(from).or_insert(fresh).last_complaint = now;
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

    pub fn decide(&mut self, world: &World, liveness: &Liveness, commands: &mut Vec<Command>) {
        let now = world.now;
        let strain = |peer| liveness.strain().at(Place::of(world.state, peer));
        let count = UPROAR.0 + world.state.nodes.len() / NODES_TO_A_QUARREL;
        // A few strained machines explain their own quarrels.
        let counts = |peer| liveness.strain().is_widespread() || strain(peer).is_zero();
        if self.has_unrelated_quarrels(count, counts) {
            self.uproar_size = self.uproar(now).unwrap_or(0).max(self.quarrels.len() as u32);
            self.uproar_until = now + UPROAR.1;
        }
        let proof = self.uproar(now).map_or(liveness.patience() * 2 / 3, |_| LONGEST_PROOF);
        for &(from, to) in &world.state.cuts {
            let past = self.past.entry((from, to)).or_default();
            if now - past.last_complaint >= FIRST_HOLD * (1 << past.times_healed) {
                past.times_healed = (past.times_healed + 1).min(MOST_DOUBLINGS);
                commands.push(Command::Cut { from, to, healed: true });
            }
        }
        self.past.retain(|_, past| now - past.last_complaint < MEMORY);
        let is_due = self.quarrels.values().flat_map(BTreeMap::values).any(|it| it.lasted >= proof);
        let hotspots = if is_due { self.hotspots(world.state) } else { BTreeSet::new() };
        let excused = |peer| {
            let is_hot = hotspots.contains(&Place::of(world.state, peer));
            (strain(peer) * UNLUCKIEST).clamp(PROOF_IN_HOTSPOT * is_hot.into(), LONGEST_PROOF)
        };
        self.quarrels.retain(|&to, quarrels| {
            quarrels.retain(|&from, quarrel| {
                let is_proven = quarrel.lasted >= proof
                    && quarrel.lasted >= excused(from).max(excused(Peer::Node(to)));
                if is_proven {
                    self.past.entry((from, to)).or_default().last_complaint = now;
                    commands.push(Command::Cut { from, to, healed: false });
                }
                !is_proven && now - quarrel.last_complaint < REPEAT
            });
            !quarrels.is_empty()
        });
    }
}
