//! Nodes and hosts that have stopped, going by those who wait for them. The leader times nobody here.
//!
//! A primary names the one copy that a write still waits for, and a node names its own disk. One that is
//! named from two places gets a leave, unless it answers before the roll call is over. That is a control
//! in every one of its groups, so no queue that all share can convict it, and no excuse is needed.
//! If two nodes of a host are named, all of that host's are suspected together.
//!
//! Roll calls and leaves come out of a budget, of which a longer wait may spend more. So however many
//! short stops there are, they only raise the bar, and one that lasts is soon over it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Time};
use ballast_wire::leave::Leave;
use ballast_wire::{Allowance, Budget, Delay, Message, Outbox, Price, Straggling};

use super::Health;
use crate::leader::Place;
use crate::state::{Command, State};

/// What each ping of a roll call costs, and what it costs to give every node one leave.
const PING: Duration = Duration::from_micros(400);
const LEAVE_FOR_ALL: Duration = Duration::from_secs(12);
/// The shortest wait may follow so many others at once. A longer one may spend so many times its length more.
const BURST: u32 = 3;
const WAIT_IS_WORTH: u32 = 30;
/// No leave is worth asking for until a write has waited for the first of these, and for so many usual
/// acknowledgements, which is about what the leave itself takes.
const LEAST_WAIT: (Duration, u32) = (Duration::from_millis(10), 8);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// No report is believed beyond this.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// A suspect is pinged again after the first of these, or after so many of the leader's own round trips.
const PING_AGAIN: (Duration, u32) = (Duration::from_millis(100), 4);

#[derive(Default)]
pub struct Stops {
    suspects: BTreeMap<NodeId, Suspect>,
    budget: Budget,
}

/// A node that has not answered since it was named.
struct Suspect {
    first_pinged: Time,
    last_pinged: Time,
    /// When the longest wait for it began.
    since: Time,
    /// The first two that others have named it from.
    places: Vec<Place>,
    accusers: BTreeSet<NodeId>,
    /// It has said so itself. A ping then shows nothing, and it must answer a probe.
    has_stopped_disk: bool,
    /// Its leave has been paid for.
    is_called: bool,
}

impl Stops {
    /// Whether `node` is to be on leave.
    pub fn has(&self, node: NodeId) -> bool {
        self.suspects.get(&node).is_some_and(|it| it.is_called)
    }

    pub fn suspects(&self) -> Vec<NodeId> {
        self.suspects.keys().copied().collect()
    }

    pub fn has_named(&self, accuser: NodeId, node: NodeId) -> bool {
        self.suspects.get(&node).is_some_and(|it| it.accusers.contains(&accuser))
    }

    /// For how long `node` has been awaited, if it has not answered since it was named.
    pub fn silence(&self, now: Time, node: NodeId) -> Option<Duration> {
        self.suspects.get(&node).map(|it| now - it.since)
    }

    /// Says whether the node was to be on leave.
    pub fn acquit(&mut self, node: NodeId) -> bool {
        self.suspects.remove(&node).is_some_and(|it| it.is_called)
    }

    /// A slow link delays a probe too, so its answer clears only a disk.
    pub fn handle_probed(&mut self, node: NodeId) {
        if self.suspects.get(&node).is_some_and(|it| it.has_stopped_disk) {
            self.acquit(node);
        }
    }

    /// One that is found down meanwhile stays a suspect, so that it must be prompt before it acts again.
    pub fn tick(&mut self, now: Time, state: &State, round_trip: Duration, out: &mut Outbox) {
        let (map, gap) = (&state.map, PING_AGAIN.0.max(round_trip * PING_AGAIN.1));
        self.suspects.retain(|node, _| {
            map.settings.isolation && (map.is_alive(*node) || map.is_lagging(*node))
        });
        for (&node, suspect) in &mut self.suspects {
            // Until it is on leave any answer will do, so only a lost ping needs another.
            let waited = suspect.last_pinged - suspect.first_pinged;
            let gap = if map.is_lagging(node) { gap } else { gap.max(waited) };
            if !map.is_alive(node) {
                (suspect.is_called, suspect.has_stopped_disk) = (true, false);
            } else if !suspect.has_stopped_disk && now - suspect.last_pinged >= gap {
                suspect.last_pinged = now;
                ping(now, node, out);
            }
        }
    }

    fn suspect(&mut self, now: Time, node: NodeId, out: &mut Outbox) -> &mut Suspect {
        self.suspects.entry(node).or_insert_with(|| {
            ping(now, node, out);
            Suspect {
                first_pinged: now,
                last_pinged: now,
                since: now,
                places: Vec::new(),
                accusers: BTreeSet::new(),
                has_stopped_disk: false,
                is_called: false,
            }
        })
    }

    /// Pays for the leaves of the hosts against which there is a case, those awaited longest first.
    fn call(&mut self, now: Time, state: &State, least: Duration, out: &mut Outbox) {
        let mut by_host: BTreeMap<&str, Vec<(NodeId, &Suspect)>> = BTreeMap::new();
        for (&id, suspect) in self.suspects.iter().filter(|(_, it)| !it.is_called) {
            let host = state.nodes.get(&id).map_or("", |node| &node.host);
            by_host.entry(host).or_default().push((id, suspect));
        }
        let mut cases: Vec<_> = by_host.values().flat_map(|it| cases_against(it)).collect();
        cases.sort_unstable();
        for (since, accused) in cases.into_iter().filter(|(since, _)| now - *since >= least) {
            let nodes = accused.nodes(state);
            let cost = cost_of(state, &nodes);
            if !self.budget.take(now, Price { cost, savings: savings(cost, now - since) }) {
                return;
            }
            nodes.into_iter().for_each(|node| self.suspect(now, node, out).is_called = true);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Accused {
    Node(NodeId),
    HostOf(NodeId),
}

impl Accused {
    fn nodes(self, state: &State) -> Vec<NodeId> {
        match self {
            Self::Node(node) => vec![node],
            Self::HostOf(node) => {
                let host = state.nodes.get(&node).map(|it| &it.host);
                let own = state.nodes_in(state.map.pool_of(node));
                own.filter(|(_, it)| Some(&it.host) == host)
                    .map(|(id, _)| id)
                    .filter(|id| state.map.is_alive(*id))
                    .collect()
            }
        }
    }
}

/// Whom there is a case against among one host's `suspects`, and since when they have been awaited.
fn cases_against(suspects: &[(NodeId, &Suspect)]) -> Vec<(Time, Accused)> {
    let silent = || suspects.iter().filter(|(_, it)| !it.has_stopped_disk);
    let mut places = silent().flat_map(|(_, it)| &it.places);
    let has_two_places = places.next().is_some_and(|first| places.any(|other| other != first));
    match silent().map(|(node, it)| (it.since, Accused::HostOf(*node))).min() {
        Some(case) if has_two_places && silent().count() > 1 => vec![case],
        _ => {
            let borne_out = suspects.iter().filter(|(_, it)| it.places.len() > 1);
            borne_out.map(|(node, it)| (it.since, Accused::Node(*node))).collect()
        }
    }
}

/// How much of a budget may be spent for a wait of this length.
pub(super) fn savings(cost: Duration, waited: Duration) -> Duration {
    cost * BURST + waited * WAIT_IS_WORTH
}

/// What it costs to give these nodes a leave each.
pub(super) fn cost_of(state: &State, nodes: &[NodeId]) -> Duration {
    let fleet = state.nodes.len().max(1);
    let witnesses: usize = nodes.iter().map(|node| 2 * state.map.groups_of(*node).len()).sum();
    let share = nodes.len() as f64 / fleet as f64;
    (PING * witnesses.min(fleet).clamped()).max(LEAVE_FOR_ALL.mul_f64(share))
}

fn ping(now: Time, node: NodeId, out: &mut Outbox) {
    out.push_back((node.into(), Message::Ping { token: now.0 }));
}

impl Health {
    /// Where tenants take all that the fleet can give, the busiest node's queue looks like a stop, and its
    /// leave helps nobody. Probes can tell the two apart, but only in a fleet that is small enough for them.
    fn leaves_it_to_probes(&self, state: &State) -> bool {
        self.is_overloaded() && !Allowance::is_scarce(&state.map)
    }

    /// `accuser` is waiting for each of these now.
    pub fn handle_stragglers(
        &mut self,
        now: Time,
        state: &State,
        (accuser, report): (NodeId, Vec<Straggling>),
        out: &mut Outbox,
    ) {
        if self.leaves_it_to_probes(state) {
            return;
        }
        let (map, place) = (&state.map, Place::of(state, accuser.into()));
        for Straggling { node, waited } in report.into_iter().take(Delay::MAX_IN_REPORT) {
            if !map.settings.isolation || !map.is_alive(node) || map.pool_of(node) != self.pool {
                continue;
            }
            let waited = waited.min(LONGEST_WAIT);
            if node != accuser {
                self.records.entry(node).and_modify(|it| it.case.hear_straggled(now, waited));
                self.holds.hear(now, state, node, place, waited);
            }
            let suspect = self.stops.suspect(now, node, out);
            suspect.since = suspect.since.min(now - waited);
            // One that is out already costs nothing more.
            suspect.is_called |= self.holds.has(node) && !self.released.contains_key(&node);
            suspect.accusers.insert(accuser);
            self.has_news |= !suspect.is_called;
            if node == accuser {
                // The disk of a host that is starved seems to stop too.
                suspect.has_stopped_disk |= !suspect.is_called;
                self.probes.start(now, state, node, out);
            } else if suspect.places.len() < 2 && !suspect.places.contains(&place) {
                suspect.places.push(place);
            }
            self.give_way(now, state, node);
        }
    }

    /// Once it is on leave, a node must answer one ping before the next is sent. One with a queue of
    /// seconds answers them all in the end.
    pub fn handle_pong(&mut self, now: Time, state: &State, node: NodeId, token: u64) {
        let is_answer = |it: &Suspect| {
            let is_out = it.is_called && state.map.is_lagging(node);
            !it.has_stopped_disk
                && Time(token) >= if is_out { it.last_pinged } else { it.first_pinged }
        };
        if self.stops.suspects.get(&node).is_some_and(is_answer)
            && self.stops.acquit(node)
            && self.records.contains_key(&node)
        {
            self.note_change(now, state, node);
        }
    }

    /// Proposes the leaves of those that have stopped or are held, which the roll call then holds back.
    pub fn decide_stops(
        &mut self,
        now: Time,
        state: &State,
        commands: &mut Vec<Command>,
        out: &mut Outbox,
    ) {
        let least = (self.norms.ack * LEAST_WAIT.1).clamp(LEAST_WAIT.0, MOST_PATIENCE);
        if !self.leaves_it_to_probes(state) {
            self.stops.call(now, state, least, out);
        }
        let called = self.stops.suspects.keys().copied().filter(|node| self.stops.has(*node));
        let due = called.chain(self.holds.nodes().filter(|node| !self.stops.has(*node)));
        for node in due.filter(|node| self.change_of(now, state, *node) == Some(true)) {
            commands.extend(Leave::of(&state.map, node).map(|it| Command::Leave(node, it)));
        }
    }
}
