//! Where the network or the processors are overloaded, going by the false alarms raised there.
//!
//! A dead node, a paused one and a cut link stay silent. Overload makes silences that end by
//! themselves, and so shows how long a silence there may last without meaning anything. Nodes share
//! links and processors with their failure domain, so that is the place that is given the benefit.
//! Each alarm has two ends, and is put down to the one that is at odds with more places: a machine
//! that is struggling does not make the monitor patient with those that it talks to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time, mix};

use crate::state::State;

/// How long a false alarm is remembered.
const MEMORY: Duration = Duration::from_secs(10);
/// A silence may last this many times as long as the false alarms did.
const MARGIN: u32 = 3;
/// No place's record has more entries of a kind.
const MAX_KEPT: usize = 64;

/// What may be overloaded as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// By a hash of its name.
    Domain(u64),
    Gateway(u64),
    Monitors,
}

impl Place {
    pub fn of(state: &State, peer: Peer) -> Self {
        match peer {
            Peer::Node(node) => {
                let name = state.nodes.get(&node).map_or("", |it| state.domain_of(it));
                Self::Domain(name.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte))))
            }
            Peer::Gateway(gateway) => Self::Gateway(gateway.number.into()),
            Peer::Monitor(_) => Self::Monitors,
        }
    }
}

#[derive(Default)]
pub struct Strain {
    places: BTreeMap<Place, Record>,
    /// The nodes that there were when they were last counted, and their domains.
    census: (usize, usize),
    /// As of the last review.
    everywhere: Duration,
    strained_domains: usize,
}

#[derive(Default)]
struct Record {
    /// The other ends of its false alarms, whoever was to blame, and when.
    opponents: BTreeMap<Place, Time>,
    /// The longest that each node was falsely missed for which this place is to blame, and when.
    alarms: BTreeMap<NodeId, (Time, Duration)>,
    /// As of the last review.
    strain: Duration,
}

impl Record {
    /// Returns how many places it is now at odds with.
    fn oppose(&mut self, now: Time, other: Place) -> usize {
        if self.opponents.len() < MAX_KEPT || self.opponents.contains_key(&other) {
            self.opponents.insert(other, now);
        }
        self.opponents.len()
    }

    fn blame(&mut self, now: Time, node: NodeId, lasted: Duration) {
        let has_room = self.alarms.len() < MAX_KEPT;
        if self.alarms.get(&node).map_or(has_room, |(_, longest)| lasted >= *longest) {
            self.alarms.insert(node, (now, lasted));
        }
    }

    fn lengths(&self) -> impl Iterator<Item = Duration> {
        self.alarms.values().map(|(_, lasted)| *lasted)
    }
}

impl Strain {
    /// `accuser` heard nothing from `accused` for so long, and then did.
    pub fn hear_false_alarm(
        &mut self,
        now: Time,
        state: &State,
        (accuser, accused): (Peer, NodeId),
        lasted: Duration,
    ) {
        let [from, to] = [accuser, Peer::Node(accused)].map(|peer| Place::of(state, peer));
        let [from_odds, to_odds] = [(from, to), (to, from)]
            .map(|(place, other)| self.places.entry(place).or_default().oppose(now, other));
        let (place, node) = match accuser {
            _ if to_odds > from_odds => (to, accused),
            _ if to_odds == from_odds => return,
            Peer::Node(accuser) => (from, accuser),
            _ => (from, accused),
        };
        self.places.entry(place).or_default().blame(now, node, lasted);
    }

    /// The monitor's own inquiry was answered this late.
    pub fn hear_slow_answer(&mut self, now: Time, state: &State, node: NodeId, took: Duration) {
        let place = Place::of(state, Peer::Node(node));
        self.places.entry(place).or_default().blame(now, node, took);
    }

    pub fn review(&mut self, now: Time, state: &State) {
        self.places.retain(|_, record| {
            record.opponents.retain(|_, at| now - *at < MEMORY);
            record.alarms.retain(|_, (at, _)| now - *at < MEMORY);
            record.strain = longest_but(1, record.lengths()) * MARGIN;
            !(record.opponents.is_empty() && record.alarms.is_empty())
        });
        if self.census.0 != state.nodes.len() {
            let domains: BTreeSet<_> = state.nodes.values().map(|it| state.domain_of(it)).collect();
            self.census = (state.nodes.len(), domains.len());
        }
        let domains = || self.places.iter().filter(|(place, _)| matches!(place, Place::Domain(_)));
        let worst = domains().filter_map(|(_, record)| record.lengths().max());
        self.everywhere = longest_but(self.always_unwell(), worst) * MARGIN;
        self.strained_domains = domains().filter(|(_, record)| record.alarms.len() > 1).count();
    }

    /// How long a silence may mean nothing wherever it is, because so many places have had them.
    pub fn everywhere(&self) -> Duration {
        self.everywhere
    }

    /// The same in one place. It is zero unless two nodes have been missed: one may have been paused.
    pub fn at(&self, place: Place) -> Duration {
        self.places.get(&place).map_or(Duration::ZERO, |it| it.strain)
    }

    /// Whether the cluster as a whole is overloaded.
    pub fn is_widespread(&self) -> bool {
        self.strained_domains > self.always_unwell().max(self.census.1 / 3)
    }

    /// Whether so many places are more than a failure and the machines that are always struggling.
    pub fn are_many(&self, places: impl Iterator<Item = Place>) -> bool {
        places.collect::<BTreeSet<_>>().len() > self.always_unwell() + 1
    }

    /// In a large fleet some machine is always struggling. So many domains say nothing of the rest.
    fn always_unwell(&self) -> usize {
        let (nodes, domains) = self.census;
        1 + (nodes / 50).min(domains / 10)
    }
}

/// The longest of those that are left without the `skipped` longest.
pub fn longest_but(skipped: usize, lengths: impl Iterator<Item = Duration>) -> Duration {
    let mut lengths: Vec<_> = lengths.collect();
    lengths.sort_unstable_by(|a, b| b.cmp(a));
    lengths.get(skipped).copied().unwrap_or_default()
}
